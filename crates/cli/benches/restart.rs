//! What planned moves cost, in a rolling restart, in drains and at a host's return: `make bench-restart`.
//!
//! A stall is the longest that any event of a steady load waited for its acknowledgement. The first line, for which
//! nothing is done, shows how much of that is the machine's. Every event is read back and checked.

use std::time::Duration;

use anabranch_client::NodeRole;
use anabranch_drills::{Load, Maintenance, Shape, Site};
use anabranch_processes::{Plan, Role};
use anabranch_storage::file_store::Conditions;
use anyhow::{Context, Result, ensure};
use futures::FutureExt;

const LIMIT: Duration = Duration::from_millis(50);
/// The one step that is not planned. It is there so that a host can return.
const CRASH: &str = "crash";
const CRASH_LIMIT: Duration = Duration::from_secs(1);
const QUIET_TIME: Duration = Duration::from_secs(10);
const BACKLOG: Shape = Shape { writers: 16, payload_bytes: 1000, events_per_s: None, events: 2_000_000 };

type Stalls = Vec<(String, Duration)>;

fn main() -> Result<()> {
    let misses =
        report("with no backlog", without_backlog()?) + report("with 2 GB of backlog", with_backlog()?);
    ensure!(misses == 0, "{misses} steps missed the target");
    Ok(())
}

/// Returns the number of steps that missed their limit.
fn report(case: &str, stalls: Stalls) -> usize {
    let is_miss =
        |(step, stall): &(String, Duration)| *stall > if step == CRASH { CRASH_LIMIT } else { LIMIT };
    for line @ (step, stall) in &stalls {
        println!("{step:24}{stall:>8.0?}{}", if is_miss(line) { "  missed" } else { "" });
    }
    let planned = stalls.iter().filter(|(step, _)| step != CRASH).map(|(_, stall)| *stall);
    println!("longest planned stall {case}: {:.0?} (target: {LIMIT:?})\n", planned.max().unwrap_or_default());
    stalls.iter().filter(|line| is_miss(line)).count()
}

fn start(log_budget: &str) -> Result<Site> {
    let plan = |plan| Plan { hosts: 4, ..plan }.flag(Role::LogServer, format!("--budget={log_budget}"));
    Site::start(env!("CARGO_BIN_EXE_anabranch"), plan)
}

/// Moves a host's container away and back in each way that there is.
fn move_about(site: Site, host: usize) -> Result<Maintenance> {
    let mut work = Maintenance::begin(site)?;
    work.step("nothing", |site| site.run(site.env.sleep(QUIET_TIME).map(anyhow::Ok)))?;
    work.drain_and_stop(NodeRole::Host, host)?;
    work.start_and_undrain(NodeRole::Host, host)?;
    work.step(CRASH, |site| site.host(host).kill().and_then(|()| site.wait_until_replaced(host)))?;
    work.step("return", |site| {
        site.cluster.node(Role::Host, host).restart().and_then(|()| site.wait_until_whole())
    })?;
    work.restart_each_node()?;
    Ok(work)
}

fn without_backlog() -> Result<Stalls> {
    let mut work = move_about(start("1GB")?, 0)?;
    work.drain_and_stop(NodeRole::Host, 1)?;
    work.remove(NodeRole::Host, 1)?;
    work.drain_and_stop(NodeRole::LogServer, 0)?;
    work.start_and_undrain(NodeRole::LogServer, 0)?;
    work.drain_and_stop(NodeRole::LogServer, 1)?;
    work.remove(NodeRole::LogServer, 1)?;
    work.finish()
}

/// Long-term storage is down, and the backlog is all in one container, which also has its share of the steady load.
fn with_backlog() -> Result<Stalls> {
    let site = start("12GB")?;
    site.set_storage(Conditions { outage: true, ..Conditions::default() })?;
    let load =
        Load::start(&site, &site.run(site.client.create_stream("backlog", 1, Default::default()))?, BACKLOG);
    load.reach(BACKLOG.events)?;
    let backlog = load.stop(&site)?;
    let hosts = site.run(site.client.status())?.hosts;
    let fullest =
        hosts.iter().max_by_key(|host| host.containers.iter().map(|it| it.backlog_bytes).sum::<u64>());
    let host =
        site.nodes(Role::Host).position(|node| fullest.is_some_and(|it| it.name.as_str() == node.name));
    let work = move_about(site, host.context("no host has the backlog")?)?;
    backlog.check(&work.site).and(work.finish())
}
