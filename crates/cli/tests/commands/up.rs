use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anabranch_processes::{Plan, Port, Role, wait_for};

use crate::shell::{BINARY, Running, Shell, numbers};

fn up(shell: &Shell, hosts: usize) -> Running {
    fs::write(shell.folder.path().join("small.toml"), "[log-server]\nbudget = '512MiB'").unwrap();
    let mut up = shell.start(&format!("up --config small.toml --hosts {hosts} --listen {}", shell.hosts));
    let mut lines = up.lines();
    let greeting = lines.next().unwrap_or_else(|| up.complaints().collect());
    assert_eq!(greeting, format!("Anabranch is ready at {}", shell.hosts));
    let offered = lines.next().unwrap();
    let urls: Vec<_> = offered.split([' ', ',']).filter(|word| word.starts_with("http://")).collect();
    let served = Command::new("curl").arg("-sf").args(&urls).output().unwrap().stdout;
    assert!(
        ["\"streams\"", "<html"].iter().all(|part| String::from_utf8_lossy(&served).contains(part)),
        "{offered}"
    );
    up
}

/// The ids of the nodes that run as `role`, or of them all.
fn nodes(up: &Running, role: Option<&str>) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{}/task", up.0.id())).unwrap();
    let children =
        threads.filter_map(|thread| fs::read_to_string(thread.unwrap().path().join("children")).ok());
    let has_role = |id: &u32| {
        let command = fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap_or_default();
        role.is_none() || command.split('\0').nth(1) == role
    };
    children.collect::<String>().split_whitespace().map(|id| id.parse().unwrap()).filter(has_role).collect()
}

fn signal(name: &str, id: u32) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{name} {id}")]).status().unwrap().success());
}

#[test]
fn ctrl_c_stops_every_node_and_the_data_is_there_again_even_with_fewer_hosts() {
    let port = Port::reserve().unwrap();
    let shell = Shell::at(port.address());
    let mut first = up(&shell, 5);
    shell.run("stream create s --segments 16");
    shell.pipe(numbers(0..200).replace('\n', ",x\n"), "write s --key-separator ,");
    let ids = nodes(&first, None);
    assert_eq!(ids.len(), 1 + 1 + 5 + 5 + 3);
    signal("INT", first.0.id());
    assert!(first.0.wait().unwrap().success());
    assert!(ids.iter().all(|id| !Path::new(&format!("/proc/{id}")).exists()));

    let _second = up(&shell, 1);
    assert_eq!(shell.run("read s").lines().count(), 200);
}

#[test]
fn a_stream_that_is_deleted_after_a_restart_leaves_the_storage() {
    let port = Port::reserve().unwrap();
    let shell = Shell::at(port.address());
    let storage = shell.folder.path().join("anabranch-data/file-store-0");
    let has_objects = || {
        fs::read_dir(&storage)
            .unwrap()
            .any(|it| it.unwrap().file_name().to_string_lossy().contains("+stream-"))
    };
    let mut first = up(&shell, 1);
    shell.run("stream create s");
    shell.pipe("event", "write s");
    wait_for("an object", || Ok(has_objects().then_some(()))).unwrap();
    signal("INT", first.0.id());
    assert!(first.0.wait().unwrap().success());

    let _second = up(&shell, 1);
    shell.run("stream delete s");
    wait_for("the object's deletion", || Ok((!has_objects()).then_some(()))).unwrap();
}

#[test]
fn a_node_that_dies_is_reported_and_restarted() {
    let port = Port::reserve().unwrap();
    let shell = Shell::at(port.address());
    let mut up = up(&shell, 1);
    shell.run("stream create s");
    shell.pipe("kept", "write s");
    assert_eq!(nodes(&up, Some("log-server")).len(), 3);
    signal("KILL", nodes(&up, Some("host"))[0]);
    let mut complaints = up.complaints();
    assert!(complaints.any(|line| line.starts_with("host-0 ended (signal: 9")));
    wait_for("the host", || Ok(shell.output(b"", "status").status.success().then_some(()))).unwrap();
    assert_eq!(shell.run("read s"), "kept");

    shell.fails("", "up --listen 127.0.0.1:0", "already in use; stop the other process");
}

#[test]
fn commands_find_every_host_that_up_starts_by_default_and_need_only_one() {
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    let shell = Shell::at(ports.each_ref().map(|port| port.address().to_string()).join(","));
    for command in ["up", "status"] {
        assert!(
            shell.run(&format!("{command} --help")).contains("localhost:7400,localhost:7410,localhost:7420")
        );
    }
    let up = up(&shell, 3);
    shell.run("stream create s");
    let is_first = |id: &u32| fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap().contains("host-0");
    let first = nodes(&up, Some("host")).into_iter().find(is_first).unwrap();
    // Or it would start the host again.
    signal("STOP", up.0.id());
    signal("KILL", first);
    shell.pipe("kept", "write s");
    assert_eq!(shell.run("read s"), "kept");
    signal("CONT", up.0.id());
}

#[test]
fn a_busy_port_is_a_clear_error() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap();
    Shell::at(address).fails("", &format!("up --listen {address}"), "choose another port with --listen");
}

#[test]
fn a_cluster_is_whole_with_fewer_hosts_than_before_and_then_with_more() {
    let port = Port::reserve().unwrap();
    let shell = Shell::at(port.address());
    for hosts in [2, 1, 2] {
        let mut up = up(&shell, hosts);
        assert_eq!(shell.json("status")[0]["hosts"].as_array().unwrap().len(), hosts);
        shell.run("node wait");
        assert!(!shell.run("status").contains("drain"));
        signal("INT", up.0.id());
        assert!(up.0.wait().unwrap().success());
    }
}

#[test]
fn the_printed_commands_can_be_pasted_whatever_the_folders_are_called() {
    let (port, odd) = (Port::reserve().unwrap(), "Ann's $work;touch RAN;*");
    let shell = Shell::at(port.address());
    let program = shell.folder.path().join(format!("{odd}.bin"));
    std::os::unix::fs::symlink(BINARY, &program).unwrap();
    let mut command = shell.command(&format!("up --secure --hosts 1 --listen {}", shell.hosts));
    command.arg0(program).args(["--data-dir", odd]).env("ANABRANCH_BUDGET", "512MiB");
    let mut up = Running(command.spawn().unwrap());
    let printed = up.lines().skip_while(|line| !line.starts_with("  ")).take_while(|line| !line.is_empty());
    let script = Vec::from_iter(printed).join("\n");
    let pasted = Command::new("sh").args(["-ec", &script]).current_dir(&shell.folder).output().unwrap();
    assert!(
        pasted.status.success() && String::from_utf8_lossy(&pasted.stdout).contains("hello"),
        "{pasted:?}"
    );
    assert!(!shell.folder.path().join("RAN").exists());
}

#[test]
fn no_node_draws_a_port_that_another_has_been_given() {
    let (folder, seed) = (tempfile::tempdir().unwrap(), fastrand::get_seed());
    let first_hosts = vec![Port::reserve().unwrap().address()];
    fastrand::seed(seed);
    let plan = Plan { hosts: 1, first_hosts, ..Plan::new(BINARY, folder.path()) };
    plan.flag(Role::LogServer, "--budget=512MiB").start().unwrap();
}
