//! `anabranch-bench merge`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;

use super::output::judge;
use crate::history::History;

#[derive(Args)]
pub struct Merge {
    /// Folders that hold the parts, at any depth
    #[arg(required = true, value_name = "HISTORY_DIR")]
    histories: Vec<PathBuf>,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
}

impl Merge {
    pub fn run(self) -> Result<bool> {
        let (workload, history) = History::load(&self.histories)?;
        judge(&workload, &history, self.report.as_deref())
    }
}
