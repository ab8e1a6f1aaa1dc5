//! An independent check of Anabranch's promises, from the public documents and the public client alone.
//!
//! The load records what clients send and get back, a storm breaks the cluster meanwhile, and the checker judges the
//! record. The README lists each promise and how it is judged.
#![expect(clippy::disallowed_methods, reason = "real processes take real time")]

mod admin;
mod check;
mod chore;
mod cluster;
mod event;
mod extras;
mod kafka;
mod load;
mod lost_site;
mod record;
mod rights;
mod run;
mod scenario;
mod schedule;
mod storm;
mod stutter;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::load::{Access, Load, Mix};
use crate::record::Fact;

/// Judges a cluster from outside, by what its clients send and get back while it fails.
#[derive(Parser)]
enum Command {
    /// Starts a cluster, loads it, breaks it on a schedule, and judges the record
    Run(run::Run),
    /// Runs scripted faults that chance would not combine, each on a cluster of its own, and judges each record
    Scenarios(scenario::Scenarios),
    /// Destroys a cluster and its storage in a storm, restores its standby's backup, replays the outboxes, and checks each balance
    LostSite(lost_site::LostSite),
    /// Loads a cluster that someone else runs and breaks. Then it waits for progress, and reads everything back
    Load {
        #[command(flatten)]
        access: Access,
        /// A new folder for the record
        #[arg(long)]
        record: PathBuf,
        #[arg(long)]
        seconds: u64,
    },
    /// Judges a record against each promise. With --hosts it first reads everything back again, and judges by that
    Check {
        record: PathBuf,
        #[command(flatten)]
        access: Access,
    },
}

fn main() -> Result<ExitCode> {
    let passed = match Command::parse() {
        Command::Run(run) => run.passes()?,
        Command::Scenarios(scenarios) => scenarios.passes()?,
        Command::LostSite(runs) => runs.passes()?,
        Command::Load { access, record, seconds } => load(access, &record, Duration::from_secs(seconds))?,
        Command::Check { record, access } => check(access, &record)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn load(access: Access, record: &Path, span: Duration) -> Result<bool> {
    ensure!(!access.hosts.is_empty(), "give --hosts");
    ensure!(
        record::read(record).unwrap_or_default().is_empty(),
        "{} holds a record already",
        record.display()
    );
    let mut load = Load::start(access, record, fastrand::u64(..), Mix::Full)?;
    load.add_kafka()?;
    println!("The load is running.");
    std::thread::sleep(span);
    let progressed = load.require_progress(|_| Ok(()))?;
    load.finish()?;
    println!("The record is complete. Judge it with: anabranch-audit check {}", record.display());
    Ok(progressed)
}

fn check(access: Access, record: &Path) -> Result<bool> {
    if !access.hosts.is_empty() {
        let prefix = record::read(record)?.into_iter().find_map(|fact| match fact {
            Fact::Began { prefix } => Some(prefix),
            _ => None,
        });
        load::read_again(access, record, prefix.context("no load made this record")?)?;
    }
    let verdict = check::judge(&record::read(record)?);
    println!("{verdict}");
    Ok(verdict.passed())
}
