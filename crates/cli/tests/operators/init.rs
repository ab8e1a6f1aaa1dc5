//! A cluster's first start, node by node, as the deployment guide has it.

use std::path::Path;
use std::process::Command;

use anabranch_processes::{Flags, Launcher, Node, Port, Role, wait_for};
use anabranch_tls::Authority;
use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::BINARY;

const PLACES: [(Role, usize); 6] = [
    (Role::Registry, 0),
    (Role::Host, 0),
    (Role::Controller, 0),
    (Role::LogServer, 0),
    (Role::LogServer, 1),
    (Role::LogServer, 2),
];

fn start_nodes(folder: &Path, ports: &[Port], certs: Option<&Path>) -> Result<Vec<Node>> {
    let secure = Vec::from_iter(certs.map(|it| format!("--certs={}", it.display())));
    let mut flags = Flags::from(Role::ALL.map(|role| (role, secure.clone())));
    flags.entry(Role::LogServer).or_default().push("--budget=256MB".into());
    std::fs::create_dir_all(folder.join("history"))?;
    let launcher = Launcher {
        binary: BINARY.into(),
        folder: folder.into(),
        registry: ports[0].address().to_string(),
        long_term: folder.join("history").display().to_string(),
        flags,
        zones: 1,
        port_as_group: false,
    };
    let start = |((role, index), port): ((Role, usize), &Port)| {
        let mut node = launcher.start(role, index, port.address())?;
        node.wait_until_serving().map(|()| node)
    };
    PLACES.into_iter().zip(ports).map(start).collect()
}

fn first_start(secure: bool) -> Result<()> {
    let folder = TempDir::new()?;
    let ports = PLACES.iter().map(|_| Port::reserve()).collect::<Result<Vec<_>>>()?;
    let certs =
        secure.then(|| Authority::open(&folder.path().join("certs"))?.issue(&["localhost"])).transpose()?;
    let expect = |words: &str, code: i32, text: &str| {
        let mut command = Command::new(BINARY);
        command.args(words.split(' ')).env("ANABRANCH_REGISTRY", ports[0].address().as_str());
        command.env("ANABRANCH_CONNECT", ports[1].address().as_str());
        let output = command.envs(certs.iter().map(|it| ("ANABRANCH_CERTS", it))).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(
            output.status.code() == Some(code) && said.contains(text),
            "{words}: {}: {said}",
            output.status
        );
        Ok(())
    };
    let mut nodes = start_nodes(folder.path(), &ports, certs.as_deref())?;
    for node in &nodes[1..] {
        wait_for("a node to name the step", || {
            Ok(node.last_words().contains("`anabranch init`").then_some(()))
        })?;
    }
    expect("status --wait 3s", 3, "`anabranch init`")?;
    expect(
        "init --copies 5 --wait 60s",
        0,
        "with the log servers log-server-0, log-server-1, log-server-2.",
    )?;
    expect("stream create events", 0, "")?;
    expect("init", 0, "already holds cluster")?;
    expect("stream list", 0, "events")?;

    // The registry is lost, and then the log servers' disks are too.
    nodes.iter_mut().try_for_each(|node| node.process.kill())?;
    nodes[0].wipe()?;
    nodes.iter_mut().try_for_each(Node::restart)?;
    expect("init --share-storage", 1, "belongs to cluster")?;
    nodes[3..].iter_mut().try_for_each(Node::wipe)?;
    expect(
        "init --share-storage --wait 8s",
        4,
        "gave up waiting for log servers on 2 machines; 0 have answered",
    )?;
    nodes[3..].iter_mut().try_for_each(Node::restart)?;
    expect("init", 1, "--share-storage")?;
    expect("init --share-storage --json", 0, r#""state":"created""#)?;
    expect("node wait", 0, "whole")
}

#[test]
fn nodes_wait_for_init_which_runs_once_and_refuses_to_replace_a_lost_registry() -> Result<()> {
    first_start(false)
}

#[test]
fn init_creates_a_secure_cluster_too() -> Result<()> {
    first_start(true)
}
