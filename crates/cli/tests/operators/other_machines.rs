//! A whole cluster is started with its log servers at other addresses, as after a restore, and the runbook's step for that.

use std::process::Command;

use anabranch_processes::Role;
use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::BINARY;
use crate::operators::rig::{copy_folder, fill, start_all, start_on, stop_all, wait_until_tiered};

#[test]
fn a_cluster_that_starts_on_other_machines_tiers_once_its_storage_is_claimed() -> Result<()> {
    let storage = TempDir::new()?;
    let mut site = start_on(storage.path())?;
    let before = fill(&site, "before")?;
    wait_until_tiered(&site)?;

    stop_all(&mut site)?;
    let mut launcher = site.cluster.launcher.clone();
    launcher.flags.entry(Role::Host).or_default().push("--accept-moved-log-servers".into());
    for node in &mut site.cluster.nodes {
        if node.role == Role::LogServer {
            *node = launcher.start(node.role, node.index, format!("127.0.0.2:{}", node.port()).parse()?)?;
            node.wait_until_serving()?;
        } else if node.role == Role::Host {
            *node = launcher.start(node.role, node.index, node.address.clone())?;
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

/// The paths and the addresses stay the same.
#[test]
fn a_cluster_whose_log_servers_start_on_copies_of_their_files_tiers_once_its_storage_is_claimed() -> Result<()>
{
    let (storage, backup) = (TempDir::new()?, TempDir::new()?);
    let mut site = start_on(storage.path())?;
    let before = fill(&site, "before")?;
    wait_until_tiered(&site)?;

    stop_all(&mut site)?;
    let launcher = site.cluster.launcher.clone();
    for node in site.cluster.nodes.iter().filter(|it| it.role == Role::LogServer) {
        let (folder, kept) = (launcher.folder.join(&node.name), backup.path().join(&node.name));
        copy_folder(&folder, &kept)?;
        std::fs::rename(&folder, folder.with_extension("original"))?;
        copy_folder(&kept, &folder)?;
    }
    assert_eq!(start_all(&mut site), [""; 0]);
    let is_named = tokio::sync::Notify::new();
    let whole = site.client.wait_until_whole(1, |pending| {
        pending.iter().filter(|it| it.contains("unclaimed")).for_each(|_| is_named.notify_one());
    });
    site.run(async {
        tokio::select! {
            biased;
            whole = whole => anyhow::bail!("with nothing to tier yet, waiting for a whole cluster gave {whole:?}"),
            () = is_named.notified() => Ok(()),
        }
    })?;
    let after = fill(&site, "after")?;
    site.wait_for_containers("the reason to be shown", |all| {
        all.iter().any(|it| it.tiering_error.as_ref().is_some_and(|it| it.contains("unclaimed")))
    })?;

    let words =
        ["node", "claim-storage", "--strict=true", "--skip-challenge", "--registry", &launcher.registry];
    let claimed = Command::new(BINARY).args(words).output()?;
    ensure!(claimed.status.success(), "{claimed:?}");
    wait_until_tiered(&site)?;
    before.check(&site)?;
    after.check(&site)
}
