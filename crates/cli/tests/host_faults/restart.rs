//! Hosts and controllers outlast an outage of the registry and of every log server, with no supervisor.

use std::fs;

use anabranch_client::StreamSettings;
use anabranch_drills::{Load, Shape, Site};
use anabranch_processes::{Plan, Role, wait_for};
use anyhow::{Result, ensure};

use crate::BINARY;

#[test]
fn a_node_that_needs_a_new_boot_restarts_within_its_own_process() -> Result<()> {
    let mut site = Site::start(BINARY, |plan| plan)?;
    let shape = Shape { writers: 20, payload_bytes: 100, events_per_s: Some(500), events: u64::MAX };
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    load.advance(100)?;
    site.restart(&[Role::Registry, Role::LogServer])?;
    // The load may go on without this host, so its progress does not show that the host has noticed.
    let log = site.cluster.node(Role::Host, 0).log.clone();
    wait_for("the restart", || {
        Ok(fs::read_to_string(&log)?.contains("this node must restart").then_some(()))
    })?;
    load.advance(2000)?;
    let host = site.cluster.node(Role::Host, 0);
    ensure!(host.process.ended()?.is_none(), "{}", host.last_words());
    load.stop(&site)?.check(&site)?;
    Ok(())
}

#[test]
fn a_node_restarts_as_the_program_that_it_was_though_its_file_has_been_installed_again() -> Result<()> {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let installed = folder.path().join("anabranch");
    fs::hard_link(BINARY, &installed)?;
    let mut site = Site::start(BINARY, |plan| Plan { binary: installed.clone(), ..plan })?;
    site.create_stream("events", StreamSettings::default())?;
    fs::remove_file(&installed)?;
    fs::hard_link(BINARY, &installed)?;
    site.restart(&[Role::Registry, Role::LogServer])?;
    let host = site.cluster.node(Role::Host, 0);
    let about = |id, what| fs::read_to_string(format!("/proc/{id}/{what}")).unwrap_or_default();
    wait_for("the restart, under the same name", || {
        ensure!(host.process.ended()?.is_none(), "{}", host.last_words());
        let id = host.process.id();
        Ok((about(id, "environ").contains("RESTARTED") && about(id, "comm") == "anabranch\n").then_some(()))
    })?;
    site.create_stream("later", StreamSettings::default()).map(drop)
}
