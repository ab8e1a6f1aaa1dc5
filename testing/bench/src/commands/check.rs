//! `anabranch-bench check`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;

use crate::check::check;
use crate::history::History;

#[derive(Args)]
pub struct Check {
    #[arg(value_name = "HISTORY_DIR")]
    history: PathBuf,
}

impl Check {
    pub fn run(self) -> Result<bool> {
        let (workload, history) = History::load(&[self.history])?;
        let verdict = check(&workload, &history);
        let (violations, sent) = (verdict.findings.violations(), history.sent.len() as u64);
        violations.iter().for_each(|violation| println!("VIOLATION {violation}"));
        println!("{} of {sent} events verified", verdict.events_verified);
        Ok(violations.is_empty() && verdict.events_verified == sent)
    }
}
