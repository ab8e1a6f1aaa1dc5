//! A full etcd keeps a restarted controller from leading. Whoever asks for the status must be told of etcd.

use std::process::Command;

use anabranch_platform::Env;
use anabranch_processes::{Flags, Launcher, Port, Role};
use tempfile::TempDir;

use crate::registry::lone_etcd::{LoneEtcd, location};

const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_full_etcd_when_the_only_controller_has_restarted() -> anyhow::Result<()> {
    let (env, folder, mut ports) = (&Env::real(), TempDir::new()?, Vec::new());
    let (member, long_term) = (&Port::reserve_among(&mut ports)?, TempDir::new()?);
    let _etcd =
        LoneEtcd::start(env, &folder.path().join("etcd"), member, &["--quota-backend-bytes=2000000"]).await;
    let launcher = Launcher {
        binary: BINARY.into(),
        folder: folder.path().into(),
        registry: format!("etcd://{member}"),
        long_term: long_term.path().display().to_string(),
        flags: Flags::from([(Role::LogServer, vec!["--budget=64MB".into()])]),
        zones: 1,
        port_as_group: false,
    };
    let mut start = |role, index| {
        let mut node = launcher.start(role, index, Port::reserve_among(&mut ports)?)?;
        node.wait_until_serving().map(|()| node)
    };
    let _log_servers = [start(Role::LogServer, 0)?, start(Role::LogServer, 1)?, start(Role::LogServer, 2)?];
    let (host, mut controller) = (start(Role::Host, 0)?, start(Role::Controller, 0)?);
    launcher.init(&[])?;
    let run = |words: &str| {
        Command::new(BINARY).args(words.split(' ')).args(["--connect", host.address.as_str()]).output()
    };
    assert!(run("status --wait=120s")?.status.success());

    let filler = location([member]).backend(env);
    while filler.health().fault.is_none_or(|it| it.kind != anabranch_registry::RegistryFaultKind::Full) {
        let expected = filler.get("filler").await.ok().flatten().map(|found| found.revision);
        filler.swap("filler", expected, Some(vec![0; 100_000].into())).await.ok();
    }
    controller.restart()?;

    for command in ["status --wait=8s", "node wait --wait=8s"] {
        let output = run(command)?;
        let complaint = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && complaint.contains("the registry is full"), "{complaint}");
    }
    Ok(())
}
