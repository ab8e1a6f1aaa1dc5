//! The registry is restored from a backup that the cluster has outlived.

use std::fs;
use std::path::Path;

use anabranch_client::StreamSettings;
use anabranch_drills::{Load, Shape, Site};
use anabranch_processes::{Role, wait_for};
use anabranch_registry::Location;
use anabranch_registry::records::JournalMark;
use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::BINARY;

const COMPLAINT: &str = "the registry is older than the cluster";

fn copy_files(from: &Path, to: &Path) -> Result<()> {
    for file in fs::read_dir(from)?.flatten() {
        fs::copy(file.path(), to.join(file.file_name()))?;
    }
    Ok(())
}

/// Restarts the registry, having done something to its folder.
fn meddle(site: &mut Site, act: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let registry = site.cluster.node(Role::Registry, 0);
    registry.process.kill()?;
    act(&registry.folder)?;
    registry.restart()
}

/// Each is on its server's disk by the time that the next is written.
fn wait_for_marks(site: &Site) -> Result<()> {
    let registry = Location::Embedded(site.cluster.addresses(Role::Registry).remove(0));
    let numbers = || {
        let marks = site.run(async { registry.connect(&site.env).list_patiently::<JournalMark>().await })?;
        anyhow::Ok(Vec::from_iter(marks.entries.iter().map(|(_, mark)| mark.value.number.0)))
    };
    let before = numbers()?;
    wait_for("marks", || Ok(numbers()?.iter().zip(&before).all(|(now, then)| *now > then + 1).then_some(())))
}

#[test]
fn log_servers_stop_and_stay_down_on_a_stale_registry_and_nothing_is_lost() -> Result<()> {
    let mut site = Site::start(BINARY, |plan| plan.flag(Role::Host, "--tier-after=200ms"))?;
    let shape = Shape { writers: 20, payload_bytes: 1000, events_per_s: Some(500), events: u64::MAX };
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    let (stale, latest) = (TempDir::new()?, TempDir::new()?);
    meddle(&mut site, |folder| copy_files(folder, stale.path()))?;
    site.restart(&[Role::Host])?;
    load.advance(100)?;
    wait_for_marks(&site)?;

    meddle(&mut site, |folder| {
        copy_files(folder, latest.path()).and_then(|()| copy_files(stale.path(), folder))
    })?;
    for index in 0..3 {
        let server = site.cluster.node(Role::LogServer, index);
        wait_for("a log server to stop", || server.process.ended())?;
        ensure!(server.last_words().contains(COMPLAINT), "{}", server.last_words());
        fs::write(&server.log, "")?;
        let refusal = server.restart().expect_err("it started on a stale registry");
        ensure!(format!("{refusal:#}").contains(COMPLAINT), "{refusal:#}");
    }

    meddle(&mut site, |folder| copy_files(latest.path(), folder))?;
    site.restart(&[Role::LogServer, Role::Host, Role::Controller])?;
    load.advance(100)?;
    load.stop(&site)?.check(&site)
}
