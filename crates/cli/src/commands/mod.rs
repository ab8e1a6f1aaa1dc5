//! One module for each subcommand.

mod controller;
mod file_store;
mod host;
mod registry;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Runs the embedded registry, which stands in for etcd in a small cluster
    Registry(registry::Settings),
    /// Runs a host, which owns segments and serves clients
    Host(host::Settings),
    /// Runs a controller, which leads or stands by
    Controller(controller::Settings),
    /// Runs an instance of the file store, which simulates shared long-term storage on a local disk
    FileStore(file_store::Settings),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Registry(settings) => registry::run(&settings),
            Self::Host(settings) => host::run(&settings),
            Self::Controller(settings) => controller::run(&settings),
            Self::FileStore(settings) => file_store::run(&settings),
        }
    }
}
