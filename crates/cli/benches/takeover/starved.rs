//! Eighty hosts and all their servers get four cores for a minute. All are slow then, so no takeover can help, and each
//! adds to the work. The clients keep the machine's other cores.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use anabranch_drills::{Load, Shape, Site};
use anabranch_processes::{Plan, Role};
use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::BINARY;

const HOSTS: usize = 80;
const CORES: usize = 4;
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// More than one host in ten would be a cascade.
const MOST_TAKEOVERS: u64 = HOSTS as u64 / 10;
const MOST_IDLE_SHARE: f64 = 0.05;
const WRITES: Shape =
    Shape { writers: 5000, payload_bytes: 200, events_per_s: Some(40_000), events: u64::MAX };
const COMMITS: Shape = Shape { writers: 200, events_per_s: Some(4000), ..WRITES };

pub fn run() -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let few = cores.get(..CORES).context("this machine has too few cores")?;
    let site = Site::start(BINARY, |plan| {
        Plan { hosts: HOSTS, ..plan }
            .flag(Role::LogServer, "--budget=256MB")
            .flag(Role::Host, "--memory=256MB")
    })?;
    let stream = |name| site.run(site.client.create_stream(name, 2 * HOSTS as u32, Default::default()));
    site.wait_until_whole()?;
    let loads = [
        Load::start(&site, &stream("writes")?, WRITES),
        Load::start_committing(&site, &stream("commits")?, COMMITS),
    ];

    println!(
        "{:10}{:>8}{:>11}{:>10}{:>15}{:>16}",
        "cores", "second", "takeovers", "events/s", "longest write", "longest commit"
    );
    watch(&site, &loads, &cores, Duration::from_secs(10))?;
    let (before, [idle_before, all_before]) = (site.takeovers()?, ticks(few)?);
    watch(&site, &loads, few, Duration::from_secs(60))?;
    let [idle, all] = ticks(few)?;
    watch(&site, &loads, &cores, Duration::from_secs(20))?;
    let (takeovers, idle_share) = (site.takeovers()? - before, (idle - idle_before) / (all - all_before));
    println!(
        "{HOSTS} hosts on {CORES} cores, which were {:.1}% idle: {takeovers} takeovers (target: {MOST_TAKEOVERS} at most)",
        100.0 * idle_share
    );

    loads.iter().for_each(Load::wind_down);
    loads.into_iter().try_for_each(|load| load.stop(&site)?.check(&site))?;
    ensure!(idle_share <= MOST_IDLE_SHARE, "the load did not starve the cluster");
    ensure!(takeovers <= MOST_TAKEOVERS, "takeovers cascaded");
    Ok(())
}

/// Confines every node to `cores`, and prints what happens for `span`.
fn watch(site: &Site, [writes, commits]: &[Load; 2], cores: &[usize], span: Duration) -> Result<()> {
    let list = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    for node in &site.cluster.nodes {
        let mut taskset = Command::new("taskset");
        taskset.args(["--all-tasks", "--cpu-list", "--pid", &list, &node.process.id().to_string()]);
        ensure!(taskset.stdout(Stdio::null()).status()?.success(), "{} could not be confined", node.name);
    }
    let look = || anyhow::Ok((site.takeovers()?, writes.acknowledged(), site.env.now()));
    let (began, mut last) = (site.env.now(), look()?);
    while site.env.now() < began + span {
        site.run(site.env.sleep(LOOK_EVERY).map(anyhow::Ok))?;
        let next = look()?;
        println!(
            "{:<10}{:8}{:11}{:10.0}{:>15.0?}{:>16.0?}",
            cores.len(),
            (next.2 - began).as_secs(),
            next.0 - last.0,
            (next.1 - last.1) as f64 / (next.2 - last.2).as_secs_f64(),
            writes.take_longest_wait(),
            commits.take_longest_wait(),
        );
        last = next;
    }
    Ok(())
}

/// For how long these cores have been idle, and for how long they have run at all.
fn ticks(cores: &[usize]) -> Result<[f64; 2]> {
    const IDLE_COLUMN: usize = 3;
    let (stat, mut sums) = (fs::read_to_string("/proc/stat")?, [0.0; 2]);
    for core in cores {
        let line = stat
            .lines()
            .find_map(|line| line.strip_prefix(&format!("cpu{core} ")))
            .context("a core is not listed")?;
        let columns = line.split_whitespace().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        sums = [sums[0] + columns[IDLE_COLUMN], sums[1] + columns.iter().sum::<f64>()];
    }
    Ok(sums)
}
