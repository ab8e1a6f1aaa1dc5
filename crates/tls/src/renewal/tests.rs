use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;

use super::*;
use crate::Authority;

fn running() -> (TempDir, Authority, PathBuf, NodeCerts) {
    let folder = TempDir::new().unwrap();
    let authority = Authority::open(folder.path()).unwrap();
    let own = authority.issue(&["a"]).unwrap();
    let certs = NodeCerts::load(&own).unwrap();
    (folder, authority, own, certs)
}

fn copy(files: &[&str], from: PathBuf, to: &Path) {
    files.iter().for_each(|file| _ = fs::copy(from.join(file), to.join(file)).unwrap());
}

#[test]
fn files_with_which_the_node_would_not_be_trusted_are_not_taken() {
    const OWN: &[&str] = &[CERTIFICATE_FILE, KEY_FILE];
    let elsewhere = TempDir::new().unwrap();
    let foreign = || Authority::open(elsewhere.path()).unwrap().issue(&["a"]).unwrap();
    let (_folder, authority, own, certs) = running();
    let mishaps: [(&dyn Fn(), &str); 8] = [
        (&|| fs::remove_file(own.join(KEY_FILE)).unwrap(), "holds no key"),
        (&|| fs::write(own.join(CERTIFICATE_FILE), "").unwrap(), "holds no certificate"),
        (&|| fs::write(own.join(CA_FILE), "-----BEGIN CERTIFICATE-----\nMIIB").unwrap(), "ca.pem"),
        (&|| copy(&[KEY_FILE], foreign(), &own), "KeyMismatch"),
        (&|| copy(OWN, authority.issue(&["b"]).unwrap(), &own), "does not name a,"),
        (&|| copy(OWN, foreign(), &own), "ca.pem does not vouch for it"),
        (&|| copy(&[CERTIFICATE_FILE, KEY_FILE, CA_FILE], foreign(), &own), "another authority"),
        (&|| _ = authority.issue_for(&["a"], time::Duration::HOUR).unwrap(), "expired"),
    ];
    let before = certs.certificates.get().chain.clone();
    for (mishap, reason) in mishaps {
        authority.issue(&["a"]).unwrap();
        mishap();
        let error = certs.renew(Some("a")).unwrap_err().to_string();
        assert!(error.contains(reason) && certs.certificates.get().chain == before, "{reason}: {error}");
    }
}

#[test]
fn a_renewal_reaches_credentials_that_were_taken_before_it_however_an_editor_has_saved_the_files() {
    let (_folder, authority, own, certs) = running();
    let saves: [fn(String) -> Vec<u8>; 4] = [
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
        |text| text.trim_end().into(),
        |text| format!("\nsubject=a\n{text}\n\n").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    let credentials = certs.credentials();
    for save in saves {
        let before = credentials.config.get();
        authority.issue(&["a"]).unwrap();
        for file in [CA_FILE, CERTIFICATE_FILE, KEY_FILE].map(|it| own.join(it)) {
            fs::write(&file, save(fs::read_to_string(&file).unwrap())).unwrap();
        }
        certs.renew(Some("a")).unwrap();
        assert!(!Arc::ptr_eq(&before, &credentials.config.get()));
    }
}
