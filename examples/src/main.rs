//! `make demo`.

use std::time::Duration;

use anabranch_examples::{Pace, demo};
use anyhow::{Result, bail};

const PACE: Pace =
    Pace { commit_every: Duration::from_secs(2), commits_per_scene: 6, quiet_events_per_s: 2000 };

#[tokio::main]
async fn main() -> Result<()> {
    let anabranch = std::env::current_exe()?.with_file_name("anabranch");
    tokio::select! {
        outcome = demo(&anabranch, PACE) => outcome,
        _ = tokio::signal::ctrl_c() => bail!("stopped before the audit"),
    }
}
