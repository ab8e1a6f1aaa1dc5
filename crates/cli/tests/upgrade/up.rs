//! `anabranch up` needs no steps.

use std::fs;
use std::path::Path;
use std::process::Command;

use anabranch_processes::{Port, Process, wait_for};

use crate::upgrade::checks::Expected;
use crate::upgrade::fixture::{BINARY, BUDGET, unpack};

#[test]
fn up_upgrades_its_own_folder_once_and_says_so() {
    let (folder, port) = (unpack("cluster"), Port::reserve().unwrap());
    let (runtime, hosts) = (tokio::runtime::Runtime::new().unwrap(), [port.address()]);
    fs::write(folder.path().join("small.toml"), format!("[log-server]\nbudget = '{BUDGET}'")).unwrap();
    let up = || {
        let (mut command, log) = (Command::new(BINARY), folder.path().join("up.log"));
        let output = fs::File::create(&log).unwrap();
        command.args("up --secure --hosts 2 --config small.toml --data-dir . --listen".split(' '));
        command
            .arg(hosts[0].as_str())
            .current_dir(&folder)
            .stdout(output.try_clone().unwrap())
            .stderr(output);
        let mut process = Process::start(command).unwrap();
        let said = wait_for("the greeting", || {
            let said = fs::read_to_string(&log)?;
            anyhow::ensure!(process.ended()?.is_none(), "{said}");
            Ok(Some(said).filter(|it| it.contains("Anabranch is ready")))
        });
        (process, said.unwrap())
    };
    let (mut expected, (mut first, said)) = (Expected::load(folder.path()), up());
    assert!(said.contains("from release 0.1.0 to"), "{said}");
    runtime.block_on(expected.check_and_go_on(&hosts));
    assert!(first.terminate().unwrap().success());

    let (_second, said) = up();
    assert!(!said.contains("release 0.1.0"), "{said}");
    runtime.block_on(expected.check(&hosts));
}

fn assert_refused_without_security(folder: &Path) {
    let (mut command, log) = (Command::new(BINARY), folder.join("up.log"));
    let output = fs::File::create(&log).unwrap();
    command.args("up --data-dir . --listen 127.0.0.1:0".split(' '));
    command.current_dir(folder).stdout(output.try_clone().unwrap()).stderr(output);
    let mut process = Process::start(command).unwrap();
    let status = wait_for("the refusal", || {
        let said = fs::read_to_string(&log)?;
        anyhow::ensure!(!said.contains("Anabranch is ready"), "{said}");
        process.ended()
    });
    assert!(!status.unwrap().success());
    let said = fs::read_to_string(log).unwrap();
    assert!(said.contains("has been run with --secure") && !said.contains("Upgraded"), "{said}");
}

#[test]
fn up_does_not_serve_a_secure_folder_of_the_release_without_security() {
    assert_refused_without_security(unpack("cluster").path());
}

#[test]
fn up_does_not_take_restarts_of_nodes_for_a_start_without_security() {
    let folder = unpack("cluster");
    let path = |name: &str| folder.path().join(name);
    fs::create_dir_all(path("certs/localhost")).and(fs::create_dir_all(path("logs"))).unwrap();
    let certificate = fs::File::options().create(true).append(true).open(path("certs/localhost/node.pem"));
    certificate.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let start = "2027-01-02T09:17:50.816495Z  INFO anabranch_cli::node: serving HTTP\n";
    for node in ["host-0", "controller-0", "log-server-0"] {
        fs::write(path(&format!("logs/{node}.log")), start.repeat(2)).unwrap();
    }
    assert_refused_without_security(folder.path());
}
