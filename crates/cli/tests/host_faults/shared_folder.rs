//! Two clusters that are given one folder as their long-term storage.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anabranch_client::StreamSettings;
use anabranch_drills::{Load, Shape, Site, Written};
use anabranch_processes::{Plan, Role, wait_for};
use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::BINARY;

const SHAPE: Shape = Shape { writers: 20, payload_bytes: 100, events_per_s: None, events: 500 };

/// Starts a cluster, and waits until its stream is all in `folder`.
fn start_and_fill(folder: &Path) -> Result<(Site, Written)> {
    let long_term = Some(folder.display().to_string());
    let site = Site::start(BINARY, |plan| Plan { long_term, ..plan }.flag(Role::Host, "--tier-after=200ms"))?;
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, SHAPE);
    load.reach(SHAPE.events)?;
    let written = load.stop(&site)?;
    // A report from before the last write might show no backlog.
    site.wait_for_containers("tiering", |all| {
        all.iter().map(|it| it.appended.events).sum::<u64>() >= written.events
            && all.iter().all(|it| it.backlog_bytes == 0)
    })?;
    Ok((site, written))
}

/// All but the badges.
fn files(folder: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut found = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { [path].into() });
    }
    found.retain(|path| !path.to_string_lossy().contains("/badges/"));
    Ok(found)
}

#[test]
fn each_cluster_collects_what_its_own_killed_hosts_left_half_written_and_nothing_of_the_others() -> Result<()>
{
    let folder = TempDir::new()?;
    let (mut first, first_wrote) = start_and_fill(folder.path())?;
    // It collects nothing until it is restarted.
    (0..3).try_for_each(|index| first.host(index).kill())?;
    let objects = files(folder.path())?;
    // What a kill leaves in the middle of the next upload.
    let object = objects.first().expect("one is tiered");
    let name = object.file_name().expect("it is a file").to_string_lossy();
    let (_, maker) = name.split_once('-').expect("a name ends with its maker");
    let half_written = object.with_file_name(format!("000000000999-{maker}#1"));
    fs::write(&half_written, "half")?;
    let firsts = files(folder.path())?;

    let (mut second, second_wrote) = start_and_fill(folder.path())?;
    second.restart(&[Role::Host])?;
    second_wrote.check(&second)?;
    second.run(async { second.client.stream("events").await?.delete().await })?;
    let is_collected = || Ok((files(folder.path())? == firsts).then_some(()));
    wait_for("only the first cluster's files to remain", is_collected)?;
    drop(second);

    (0..3).try_for_each(|index| first.cluster.node(Role::Host, index).restart())?;
    wait_for("the half-written object to go", || Ok((!half_written.exists()).then_some(())))?;
    ensure!(files(folder.path())? == objects, "an object has gone with it");
    first_wrote.check(&first)
}
