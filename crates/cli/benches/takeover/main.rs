//! What a host's failure costs, and whether that grows with backlog or history: `make bench-takeover`.
//!
//! A stall is the longest that any event of a steady load waited for its acknowledgement. Every event is read back
//! and checked. Name the parts to run (`stalls`, `history`, `writers`, `starved`), or none for all.
//! `history` takes 25 GB of disk.

mod starved;

use std::time::Duration;

use anabranch_client::StreamSettings;
use anabranch_drills::{Load, Shape, Site, Written};
use anabranch_processes::{Plan, Role};
use anabranch_storage::file_store::Conditions;
use anyhow::Result;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");
const GB: u64 = 1_000_000_000;
const STEADY: Shape =
    Shape { writers: 1000, payload_bytes: 1000, events_per_s: Some(2000), events: u64::MAX };

type Part = (&'static str, fn() -> Result<()>);
const PARTS: [Part; 4] =
    [("stalls", stalls), ("history", history), ("writers", short_lived_writers), ("starved", starved::run)];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Freeze,
}

fn main() -> Result<()> {
    let wanted: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    let is_wanted = |(name, _): &&Part| wanted.is_empty() || wanted.iter().any(|word| word == name);
    PARTS.iter().filter(is_wanted).try_for_each(|(_, run)| run())
}

/// Two hosts, so that the one that fails has half of all that is written.
fn start(log_bytes: u64, memory_bytes: u64) -> Result<Site> {
    Site::start(BINARY, |plan| {
        Plan { hosts: 2, ..plan }
            .flag(Role::LogServer, format!("--budget={log_bytes}"))
            .flag(Role::Host, format!("--memory={memory_bytes}"))
    })
}

fn start_load(site: &Site, stream: &str, shape: Shape) -> Result<Load> {
    Ok(Load::start(site, &site.create_stream(stream, StreamSettings::default())?, shape))
}

fn pour(site: &Site, stream: &str, bytes: u64) -> Result<Written> {
    let events = bytes / STEADY.payload_bytes as u64;
    let load = start_load(site, stream, Shape { writers: 16, events_per_s: None, events, ..STEADY })?;
    load.reach(events)?;
    load.stop(site)
}

/// Fails host 0, and brings it back. Gives the stall from the failure, and the one from its return.
fn stall(site: &mut Site, load: &Load, fault: Fault) -> Result<(Duration, Duration)> {
    load.advance(2000)?;
    load.take_longest_wait();
    match fault {
        Fault::Crash => site.host(0).kill()?,
        Fault::Freeze => site.host(0).freeze()?,
    }
    load.advance(4000)?;
    let failure = load.take_longest_wait();
    match fault {
        Fault::Crash => site.cluster.node(Role::Host, 0).restart()?,
        Fault::Freeze => site.host(0).resume()?,
    }
    site.wait_until_even()?;
    load.advance(2000)?;
    Ok((failure, load.take_longest_wait()))
}

fn stalls() -> Result<()> {
    for backlog_bytes in [0, 2 * GB] {
        let mut site = start(12 * GB, 4 * GB)?;
        site.set_storage(Conditions { outage: backlog_bytes > 0, ..Conditions::default() })?;
        let backlog = pour(&site, "backlog", 2 * backlog_bytes)?;
        let load = start_load(&site, "steady", STEADY)?;
        for fault in [Fault::Crash, Fault::Freeze] {
            let (failure, handback) = stall(&mut site, &load, fault)?;
            let gb = backlog_bytes / GB;
            println!(
                "{fault:?} with {gb} GB of backlog: stall {failure:.2?} (target: 3s), on return {handback:.2?}"
            );
        }
        load.stop(&site)?.check(&site)?;
        backlog.check(&site)?;
    }
    Ok(())
}

/// The cache is small enough for the first gigabyte to fill it, so that any growth after that is the index's.
fn history() -> Result<()> {
    const CRASHES: usize = 5;
    let mut site = start(3 * GB / 2, GB / 2)?;
    let steady = start_load(&site, "steady", STEADY)?;
    let mut histories = Vec::new();
    for (gb, more) in [(1, 1), (20, 19)] {
        histories.push(pour(&site, &format!("until-{gb}"), more * GB)?);
        let peak_mb = site.host(0).peak_memory_bytes()? / 1_000_000;
        let objects = site.objects()?;
        let average_mb =
            objects.iter().map(|(_, bytes)| bytes).sum::<u64>() as f64 / objects.len() as f64 / 1e6;
        let stalls = (0..CRASHES).map(|_| Ok(stall(&mut site, &steady, Fault::Crash)?.0));
        let mut stalls = stalls.collect::<Result<Vec<_>>>()?;
        stalls.sort();
        let fresh_mb = site.host(0).memory_bytes()? / 1_000_000;
        println!(
            "after {gb} GB: objects average {average_mb:.1} MB (target: 8 MB), host's peak memory {peak_mb} MB"
        );
        println!(
            "  stall at a crash: median {:.0?} of {stalls:.0?}; {fresh_mb} MB after a takeover",
            stalls[CRASHES / 2]
        );
    }
    steady.stop(&site)?.check(&site)?;
    histories.iter().try_for_each(|written| written.check(&site))
}

fn short_lived_writers() -> Result<()> {
    const MILLION: u64 = 1_000_000;
    let mut site = start(2 * GB, GB / 2)?;
    let shape =
        Shape { writers: 8 * MILLION, payload_bytes: 8, events_per_s: Some(200_000), events: 8 * MILLION };
    let load = start_load(&site, "events", shape)?;
    for millions in 1..=shape.events / MILLION {
        load.reach(millions * MILLION)?;
        let (mb, wait) = (site.host(0).memory_bytes()? / MILLION, load.take_longest_wait());
        println!(
            "after {millions} million writers of one event each: host's memory {mb} MB, longest wait {wait:.2?}"
        );
    }
    load.stop(&site)?.check(&site)
}
