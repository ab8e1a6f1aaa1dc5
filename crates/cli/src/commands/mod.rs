//! One module for each subcommand.

mod registry;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Runs the embedded registry, which stands in for etcd in a small cluster
    Registry(registry::Settings),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Registry(settings) => registry::run(&settings),
        }
    }
}
