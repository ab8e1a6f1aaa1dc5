//! Restarts, drains and removals of real processes under load. Each ends by reading back and checking every event.
//!
//! How long they stall writers is asserted in the simulator, and measured by `make bench-restart`.

use anabranch_client::NodeRole;
use anabranch_drills::{Maintenance, Site};
use anabranch_processes::{Plan, Role};
use anabranch_storage::file_store::Conditions;
use anyhow::{Result, ensure};

fn start(etcd: bool) -> Result<Site> {
    let plan = |plan| Plan { hosts: 4, etcd, ..plan }.flag(Role::LogServer, "--budget=1GB");
    Site::start(env!("CARGO_BIN_EXE_anabranch"), plan)
}

#[test]
fn a_rolling_restart_loses_nothing() -> Result<()> {
    let mut work = Maintenance::begin(start(false)?)?;
    work.restart_each_node()?;
    work.finish().map(drop)
}

#[test]
fn hosts_are_drained_undrained_and_removed_dead_or_alive() -> Result<()> {
    let mut work = Maintenance::begin(start(true)?)?;
    work.drain_and_stop(NodeRole::Host, 0)?;
    work.start_and_undrain(NodeRole::Host, 0)?;
    work.site.wait_until_even()?;
    work.remove(NodeRole::Host, 1)?;
    work.site.host(2).kill()?;
    work.remove(NodeRole::Host, 2)?;

    let hosts = work.site.run(work.site.client.status())?.hosts;
    let names = Vec::from_iter(hosts.iter().map(|host| host.name.as_str()));
    ensure!(names == ["host-0", "host-3"], "{names:?} remain");
    work.site.wait_until("the six segments to be shared evenly", |status| {
        status.hosts.iter().all(|host| host.containers.iter().map(|it| it.segments.len()).sum::<usize>() == 3)
    })?;
    work.finish().map(drop)
}

/// Nothing can be tiered, so every event is in the logs alone. Some logs began on just the servers that are wiped.
#[test]
fn events_outlive_all_the_log_servers_that_first_held_them() -> Result<()> {
    let site = start(false)?;
    site.set_storage(Conditions { outage: true, ..Conditions::default() })?;
    let mut work = Maintenance::begin(site)?;
    work.drain_and_stop(NodeRole::LogServer, 0)?;
    work.site.cluster.node(Role::LogServer, 0).wipe()?;
    work.start_and_undrain(NodeRole::LogServer, 0)?;
    work.site.cluster.node(Role::LogServer, 1).wipe()?;
    work.remove(NodeRole::LogServer, 1)?;
    work.drain_and_stop(NodeRole::LogServer, 2)?;
    work.site.cluster.node(Role::LogServer, 2).wipe()?;

    let client = &work.site.client;
    let refused = work.site.run(client.drain_node(NodeRole::LogServer, "log-server-3", |_| {}));
    ensure!(refused.is_err_and(|error| error.to_string().contains("a quorum needs")), "it was not refused");
    ensure!(work.site.run(client.status())?.log_servers.len() == 3, "the removed one is still listed");

    work.site.restart(&[Role::Host, Role::Controller])?;
    work.step("take over with cold caches", |_| Ok(()))?;
    work.finish().map(drop)
}
