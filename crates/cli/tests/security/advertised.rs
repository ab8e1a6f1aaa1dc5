//! A secure node must tell others an address that its certificate names.

use std::process::Command;

use anabranch_tls::Authority;
use tempfile::TempDir;

#[test]
fn a_node_whose_certificate_lacks_its_address_says_so_and_stops() {
    let folder = TempDir::new().unwrap();
    let certs = Authority::open(folder.path()).unwrap().issue(&["localhost"]).unwrap();
    let mut node = Command::new("timeout");
    node.args(["120", env!("CARGO_BIN_EXE_anabranch"), "controller", "--name=c", "--machine=m"]);
    node.args(["--listen=127.0.0.2:0", "--registry=127.0.0.1:1", "--certs"]).arg(certs);
    let said = String::from_utf8(node.output().unwrap().stderr).unwrap();
    assert!(said.contains("at 127.0.0.2, which its certificate does not name"), "{said}");
}
