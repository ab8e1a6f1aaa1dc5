//! A whole cluster is started with its log servers at other addresses, as after a restore, and the runbook's step for that.

use std::process::Command;

use anabranch_processes::Role;
use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::BINARY;
use crate::rig::{fill, start_on, stop_all, wait_until_tiered};

#[test]
fn a_cluster_that_starts_on_other_machines_tiers_once_its_storage_is_claimed() -> Result<()> {
    let storage = TempDir::new()?;
    let mut site = start_on(storage.path())?;
    let before = fill(&site, "before")?;
    wait_until_tiered(&site)?;

    stop_all(&mut site)?;
    let launcher = site.cluster.launcher.clone();
    for node in &mut site.cluster.nodes {
        if node.role == Role::LogServer {
            *node = launcher.start(node.role, node.index, format!("127.0.0.2:{}", node.port()).parse()?)?;
            node.wait_until_serving()?;
        } else {
            node.restart()?;
        }
    }
    let after = fill(&site, "after")?;
    site.wait_for_containers("the reason to be shown", |all| {
        all.iter().any(|it| it.tiering_error.as_ref().is_some_and(|it| it.contains("unclaimed")))
    })?;

    let claimed =
        Command::new(BINARY).args(["node", "claim-storage", "--registry", &launcher.registry]).output()?;
    ensure!(claimed.status.success(), "{claimed:?}");
    wait_until_tiered(&site)?;
    before.check(&site)?;
    after.check(&site)
}
