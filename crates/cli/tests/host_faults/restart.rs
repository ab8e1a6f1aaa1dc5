//! Hosts and controllers outlast an outage of the registry and of every log server, with no supervisor.

use std::fs;

use anabranch_client::StreamSettings;
use anabranch_drills::{Load, Shape, Site};
use anabranch_processes::{Role, wait_for};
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
