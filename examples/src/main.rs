//! `make demo`.

use std::process::ExitCode;
use std::time::Duration;

use anabranch_examples::{Pace, demo};
use anyhow::anyhow;

const PACE: Pace =
    Pace { commit_every: Duration::from_secs(2), commits_per_scene: 6, quiet_events_per_s: 2000 };

#[tokio::main]
async fn main() -> ExitCode {
    let anabranch = std::env::current_exe().expect("a program has a path").with_file_name("anabranch");
    let outcome = tokio::select! {
        outcome = demo(&anabranch, PACE) => outcome,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("stopped before the audit")),
    };
    outcome
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
