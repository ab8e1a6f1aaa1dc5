//! How a node takes its settings, starts and stops, seen from outside. The registry stands for every role.

use std::fs;
use std::process::Command;

use anabranch_processes::{Port, Process};
use tempfile::TempDir;

/// `anabranch registry`, run in `folder` with `file` as its settings.
fn registry(folder: &TempDir, file: &str) -> Command {
    fs::write(folder.path().join("settings.toml"), file).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_anabranch"));
    command.current_dir(folder).args(["registry", "--config", "settings.toml"]);
    command
}

fn serving(command: Command) -> Process {
    let mut node = Process::start_node(command).unwrap();
    node.listening().unwrap();
    node
}

#[track_caller]
fn assert_fails_saying(command: &mut Command, text: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)) && said.contains(text), "{}: {said}", output.status);
    assert!(output.stdout.is_empty());
}

#[test]
fn a_flag_beats_a_variable_which_beats_a_table_which_beats_the_top_of_the_file() {
    for (rank, winner) in ["top", "table", "variable", "flag"].into_iter().enumerate() {
        let folder = TempDir::new().unwrap();
        let table = if rank >= 1 { "data-dir = 'table'" } else { "threads = 2" };
        let mut command = registry(&folder, &format!("data-dir = 'top'\n[registry]\n{table}"));
        command.envs((rank >= 2).then_some(("ANABRANCH_DATA_DIR", "variable")));
        command.args((rank >= 3).then_some("--data-dir=flag"));
        let _node = serving(command);
        assert!(folder.path().join(winner).is_dir(), "{winner}");
    }
}

#[test]
fn an_unknown_or_unreadable_setting_is_an_error_wherever_it_is() {
    let folder = TempDir::new().unwrap();
    let with = |line| registry(&folder, &format!("data-dir = 'data'\n{line}"));
    assert_fails_saying(with("").arg("--treads=2"), "--treads");
    assert_fails_saying(with("").env("ANABRANCH_TREADS", "2"), "ANABRANCH_TREADS is not a setting");
    assert_fails_saying(&mut with("treads = 2"), "`treads` is not a setting");
    assert_fails_saying(&mut with("[registry]\ntreads = 2"), "`treads` is not a setting of `registry`");
    assert_fails_saying(&mut with("[regisrty]"), "[regisrty] is not a command");
    assert_fails_saying(&mut with("threads = 'many'"), "invalid value 'many' for '--threads");
    assert_fails_saying(&mut with("threads ="), "settings.toml");
    assert_fails_saying(&mut registry(&folder, ""), "--data-dir");
}

#[test]
fn a_folder_or_port_in_use_is_refused_and_its_owner_is_unharmed() {
    let (folder, port) = (TempDir::new().unwrap(), Port::reserve().unwrap());
    let with = |data| registry(&folder, &format!("data-dir = '{data}'\nlisten = '{}'", port.address()));
    let mut owner = serving(with("data"));
    assert_fails_saying(&mut with("data"), "the data folder data is in use");
    assert_fails_saying(&mut with("other"), &format!("cannot listen on {}", port.address()));
    assert!(owner.terminate().unwrap().success());
    serving(with("data"));
}

#[test]
fn a_node_starts_beside_kubernetes_services_that_share_its_name() {
    let folder = TempDir::new().unwrap();
    let mut command = registry(&folder, "data-dir = 'data'");
    for service in ["ANABRANCH", "ANABRANCH_LOG_SERVER"] {
        for (name, value) in [
            ("SERVICE_HOST", "127.0.0.1"),
            ("SERVICE_PORT", "7400"),
            ("SERVICE_PORT_HTTP_API", "7400"),
            ("PORT", "tcp://127.0.0.1:7400"),
            ("PORT_7400_UDP", "udp://127.0.0.1:7400"),
            ("PORT_7400_TCP_PROTO", "tcp"),
            ("PORT_7400_TCP_PORT", "7400"),
            ("PORT_7400_TCP_ADDR", "127.0.0.1"),
        ] {
            command.env(format!("{service}_{name}"), value);
        }
    }
    serving(command);
}
