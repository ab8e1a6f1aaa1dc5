//! `anabranch-bench servers`.

use anyhow::Result;
use clap::Args;

use super::args::{PartArgs, SiteArgs};
use super::output::keep_logs;
use crate::history::{History, Part};
use crate::servers::{self, Machines, Site};
use crate::threads::block_on;

#[derive(Args)]
pub struct Servers {
    #[command(flatten)]
    part: PartArgs,

    #[command(flatten)]
    machines: Machines,

    #[command(flatten)]
    site: SiteArgs,
}

impl Servers {
    pub fn run(self) -> Result<()> {
        let PartArgs { workload, index, director, history, certs } = self.part;
        let (workload, folder, part) = (workload.read()?, self.site.folder()?, Part::Servers(index));
        let site = Site::one_of(
            &self.machines,
            index as usize,
            &workload,
            &folder,
            self.site.registry,
            certs.as_deref(),
        )?;
        let notes = block_on(servers::run(&workload, part, site, &director));
        let destination = history.join(part.to_string());
        keep_logs(&folder, &destination)?;
        History { notes: notes?, ..History::default() }.save(&workload, &destination)
    }
}
