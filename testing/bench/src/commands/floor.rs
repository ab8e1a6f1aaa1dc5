//! `anabranch-bench floor`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;

use super::args::WorkloadArgs;
use super::output::publish;
use super::raise_file_limit;
use crate::{floor, scratch};

#[derive(Args)]
pub struct Floor {
    #[command(flatten)]
    workload: WorkloadArgs,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,

    /// Where to write the bytes, in a folder that is deleted afterwards. By default, the temporary folder
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Floor {
    pub fn run(self) -> Result<()> {
        let workload = self.workload.read()?;
        ensure!(workload.client_machines == 0, "the floor is for one machine");
        raise_file_limit()?;
        let folder = scratch::create(&self.dir.unwrap_or_else(std::env::temp_dir))?;
        publish(&floor::Floor::measure(&workload, &folder)?, self.report.as_deref())
    }
}
