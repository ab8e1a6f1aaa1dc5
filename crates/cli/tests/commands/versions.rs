//! What users and operators are told when two builds meet.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;

use anabranch_model::formats::{CONTAINER_LOG, PROTOCOL, STORED};
use anabranch_platform::Env;
use anabranch_processes::{Plan, Role, wait_for};
use anabranch_registry::Location;

use crate::shell::{Shell, numbers};

/// The newest that this build does not speak.
const OLDER: u8 = PROTOCOL.version - 3;
const HELLO_BYTES: usize = 24;
const NODES: [(Role, usize); 3] = [(Role::Host, 1), (Role::Controller, 3), (Role::LogServer, 3)];

fn hello(version: u8) -> Vec<u8> {
    [&b"anabrnch"[..], &u32::from(version).to_le_bytes(), &[0; 12]].concat()
}

/// Answers as a node of an older build would, until the test ends.
fn serve_older_protocol(address: &str) -> String {
    let listener = TcpListener::bind(address).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let greet = |mut caller: TcpStream| {
        caller.write_all(&hello(OLDER))?;
        std::io::copy(&mut caller, &mut std::io::sink())
    };
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|caller| drop(std::thread::spawn(move || greet(caller))))
    });
    address
}

fn mismatch(sender: &str) -> String {
    let ours = PROTOCOL.version;
    format!("the protocol of {sender} has version {OLDER}, but this build supports version {ours}")
}

fn one_host(plan: Plan) -> Plan {
    Plan { hosts: 1, ..plan }
}

#[test]
fn commands_and_nodes_that_call_an_older_build_stop_and_say_so() {
    let address = serve_older_protocol("127.0.0.1:0");
    let shell = Shell::at(&address);
    let node = format!("--name n --listen 127.0.0.1:0 --registry {address}");
    for command in [
        "status",
        "write s",
        "read s",
        "node wait",
        &format!("host {node} --long-term objects"),
        &format!("controller {node}"),
        &format!("log-server {node} --data-dir journal"),
    ] {
        let output = shell.output(b"event", command);
        let said = String::from_utf8_lossy(&output.stderr);
        let last = said.lines().last().unwrap_or_default();
        assert!(!output.status.success() && last.contains(&mismatch(&address)), "{command}: {said}");
    }
}

#[test]
fn a_caller_of_an_older_build_is_told_the_hosts_version_and_is_logged() {
    let mut shell = Shell::with_plan(&[], one_host);
    let (mut caller, mut answer) = (TcpStream::connect(&shell.hosts).unwrap(), [0; HELLO_BYTES]);
    caller.write_all(&hello(OLDER)).and_then(|()| caller.read_exact(&mut answer)).unwrap();
    assert_eq!(answer[..12], hello(PROTOCOL.version - 1)[..12], "the middle one of the three that it speaks");
    assert_eq!(answer[15] & 0b11, 1, "it speaks one later version");
    let log = shell.node(Role::Host, 0).log.clone();
    wait_for("a warning", || Ok(fs::read_to_string(&log)?.contains(&mismatch("the caller")).then_some(())))
        .unwrap();
}

/// The writer's small events go by datagram, which a host of another build ignores.
#[test]
fn a_writer_a_reader_and_the_controller_say_so_when_their_host_comes_back_as_an_older_build() {
    let mut shell = Shell::with_plan(&["s"], one_host);
    let (mut writer, mut reader) = (shell.start("write s"), shell.start("read s --follow"));
    let (mut input, mut read) = (writer.0.stdin.take().unwrap(), reader.lines());
    for event in ["1", "2", "3"] {
        writeln!(input, "{event}").unwrap();
        assert_eq!(read.next().unwrap(), event);
    }
    shell.node(Role::Host, 0).process.kill().unwrap();
    let expected = mismatch(&serve_older_protocol(&shell.hosts));
    // It may have stopped already, if the last acknowledgement was lost.
    writeln!(input, "4").ok();
    drop(input);
    for mut command in [writer, reader] {
        let last = command.complaints().last().unwrap();
        assert!(!command.0.wait().unwrap().success() && last.contains(&expected), "{last}");
    }
    let logs = [0, 1, 2].map(|index| shell.node(Role::Controller, index).log.clone());
    let has_warned = |log| fs::read_to_string(log).unwrap().contains(&expected);
    wait_for("a warning", || Ok(logs.iter().any(has_warned).then_some(()))).unwrap();
}

#[test]
fn no_node_starts_or_changes_anything_in_a_cluster_whose_data_has_an_older_format() {
    let mut shell = Shell::with_plan(&["s"], one_host);
    shell.pipe(numbers(0..10), "write s");
    let nodes = || NODES.into_iter().flat_map(|(role, count)| (0..count).map(move |index| (role, index)));
    nodes().for_each(|(role, index)| shell.node(role, index).process.kill().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let location = Location::Embedded(shell.node(Role::Registry, 0).address.clone());
    let registry = runtime.block_on(async { location.backend(&Env::real()) });
    // The versions end the record.
    let set_version = |version| {
        let found = runtime.block_on(registry.get("cluster/id")).unwrap().unwrap();
        let mut record = found.value.to_vec();
        let from_end = STORED.iter().rev().position(|format| format.name == CONTAINER_LOG.name).unwrap();
        *record.iter_mut().nth_back(from_end).unwrap() = version;
        runtime.block_on(registry.swap("cluster/id", Some(found.revision), Some(record.into()))).unwrap();
    };
    set_version(CONTAINER_LOG.version - 1);

    let journal = shell.node(Role::LogServer, 0).folder.clone();
    let stored = || {
        let files = fs::read_dir(&journal).unwrap().map(Result::unwrap);
        let files = files.map(|file| (file.path(), file.metadata().unwrap().modified().unwrap()));
        (runtime.block_on(registry.list("")).unwrap().entries, BTreeMap::<PathBuf, _>::from_iter(files))
    };
    let before = stored();
    for (role, _) in NODES {
        let node = shell.node(role, 0);
        node.process.restart().unwrap();
        wait_for("the node to stop", || node.process.ended()).unwrap();
        let said = node.last_words();
        let expected = format!("the format of a container's log has version {}", CONTAINER_LOG.version - 1);
        assert!(said.contains(&expected), "{role:?}: {said}");
    }
    assert_eq!(stored(), before);

    set_version(CONTAINER_LOG.version);
    nodes().rev().for_each(|(role, index)| shell.node(role, index).restart().unwrap());
    assert_eq!(shell.run("read s"), numbers(0..10).trim_end());
}
