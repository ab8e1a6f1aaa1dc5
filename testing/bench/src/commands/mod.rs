//! The subcommands. Each tells whether what it judged has passed.

mod args;
#[cfg(feature = "kafka")]
mod brokers;
mod check;
mod floor;
mod lead;
mod load;
mod merge;
mod output;
mod plain;
mod run;
mod servers;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;

/// Runs the exactly-once pipeline against real processes, with faults, and checks every event.
///
/// Exits with 0 for a pass, 1 for a miss, and 2 where it could not run.
#[derive(Parser)]
#[command(name = "anabranch-bench", version)]
pub enum Command {
    /// Runs a workload on this machine
    Run(run::Run),
    /// Judges a recorded history against the promises
    Check(check::Check),
    /// Measures what it costs only to move a workload's bytes through sockets and synced files
    Floor(floor::Floor),
    /// Measures plain writes of 1 KB events in large batches, as fast as the store takes them
    Plain(plain::Plain),
    /// Runs three Kafka brokers for another benchmark: prints their addresses, and ends when stdin does
    #[cfg(feature = "kafka")]
    Brokers(args::StoreArgs),
    #[command(hide = true)]
    FloorServer { folder: PathBuf },
    /// For a run on many machines: runs one storage machine's servers, and their faults
    Servers(servers::Servers),
    /// For a run on many machines: runs one client machine's share of the load. The first also directs the run
    Load(load::Load),
    /// Merges the histories of a run's parts, and judges them as one
    Merge(merge::Merge),
}

impl Command {
    pub fn run(self) -> Result<bool> {
        match self {
            Self::Run(run) => run.run(),
            Self::Check(check) => check.run(),
            Self::Floor(floor) => floor.run().map(|()| true),
            Self::Plain(plain) => plain.run(),
            #[cfg(feature = "kafka")]
            Self::Brokers(store) => brokers::run(store).map(|()| true),
            Self::FloorServer { folder } => crate::floor::server::run(&folder).map(|()| true),
            Self::Servers(servers) => servers.run().map(|()| true),
            Self::Load(load) => load.run().map(|()| true),
            Self::Merge(merge) => merge.run(),
        }
    }
}

fn raise_file_limit() -> Result<u64> {
    anabranch_platform::raise_descriptor_limit(1 << 20).context("cannot raise the limit on open files")
}
