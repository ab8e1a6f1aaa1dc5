//! The faults do what they say, and nothing is left behind.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use anabranch_processes::{Etcd, Port, Process, wait_for};
use anyhow::Result;

const ID_FILE: &str = "FROZEN_CHILD_ID_FILE";

fn shell(script: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", script]);
    command
}

fn sleeper() -> Process {
    Process::start(shell("exec sleep 1000")).unwrap()
}

/// The kernel's letter for a process's state, unless it is dead.
fn state(id: u32) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|state| *state != 'Z')
}

#[test]
fn a_process_can_be_frozen_resumed_restarted_and_terminated() -> Result<()> {
    let mut process = sleeper();
    let first = process.id();
    process.freeze()?;
    assert_eq!(state(first), Some('T'));
    process.resume()?;
    wait_for("it to wake", || Ok((state(first) == Some('S')).then_some(())))?;
    process.restart()?;
    assert_eq!(state(first), None);
    process.freeze()?;
    assert_eq!(process.terminate()?.signal(), Some(15));
    assert!(process.freeze().is_err());
    Ok(())
}

#[test]
fn a_process_outlives_the_thread_that_started_it_but_not_its_guard() -> Result<()> {
    let mut process = std::thread::spawn(sleeper).join().unwrap();
    let id = process.id();
    process.freeze()?;
    assert_eq!(state(id), Some('T'));
    drop(process);
    assert_eq!(state(id), None);
    Ok(())
}

/// Runs itself again, to play the parent.
#[test]
fn a_frozen_process_dies_with_a_parent_that_is_killed() -> Result<()> {
    if let Some(id_file) = std::env::var_os(ID_FILE) {
        let mut child = sleeper();
        child.freeze()?;
        fs::write(id_file, child.id().to_string())?;
        return child.wait().map(drop);
    }
    let id_file = tempfile::NamedTempFile::new()?;
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("dies_with_a_parent").env(ID_FILE, id_file.path());
    let mut parent = Process::start(command)?;
    let child = wait_for("the child's id", || Ok(fs::read_to_string(&id_file)?.parse().ok()))?;
    assert_eq!(state(child), Some('T'));
    parent.kill()?;
    wait_for("the child to die", || Ok(state(child).is_none().then_some(())))
}

#[test]
fn a_node_says_where_it_listens_or_how_it_ended() -> Result<()> {
    assert_eq!(Process::start_node(shell("echo listening on a:1"))?.listening()?.as_str(), "a:1");
    let error = Process::start_node(shell("exit 3"))?.listening().unwrap_err();
    assert!(error.to_string().contains("exit status: 3"), "{error}");
    Ok(())
}

#[test]
fn reserved_ports_all_differ() -> Result<()> {
    let ports = (0..600).map(|_| Port::reserve()).collect::<Result<Vec<_>>>()?;
    assert_eq!(ports.iter().map(Port::address).collect::<BTreeSet<_>>().len(), ports.len());
    Ok(())
}

#[test]
fn etcd_replaces_a_killed_leader_and_takes_it_back() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut etcd = Etcd::start(folder.path())?;
    let first = etcd.leader()?;
    etcd.member(first).kill()?;
    assert_ne!(etcd.leader()?, first);
    etcd.member(first).restart()?;
    etcd.wait_until_healthy()
}
