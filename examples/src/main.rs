//! `make demo`.

use std::process::ExitCode;
use std::time::Duration;

use anabranch_examples::{Pace, demo};
use anyhow::anyhow;
use clap::Parser;

const PACE: Pace =
    Pace { commit_every: Duration::from_secs(2), commits_per_scene: 6, quiet_events_per_s: 2000 };

/// Starts a cluster in a temporary folder, and audits a fraud pipeline through scales and a crash. It takes about a minute
#[derive(Parser)]
#[command(name = "anabranch-demo", version)]
struct Arguments {}

#[tokio::main]
async fn main() -> ExitCode {
    Arguments::parse();
    let anabranch = std::env::current_exe().expect("a program has a path").with_file_name("anabranch");
    let outcome = tokio::select! {
        outcome = demo(&anabranch, PACE) => outcome,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("stopped before the audit")),
    };
    outcome
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
