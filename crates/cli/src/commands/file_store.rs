//! `anabranch file-store`.

use std::path::PathBuf;
use std::time::Duration;

use anabranch_http::monitor;
use anabranch_model::Address;
use anabranch_storage::file_store::{self, Conditions, DiskBackend, FileStore};
use anyhow::{Context, Result};
use clap::{Args, Subcommand};

use crate::node::{NodeArgs, announce};
use crate::units;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Settings {
    #[command(subcommand)]
    change: Option<Change>,

    /// Where to keep this instance's objects. There is no other copy of them
    #[arg(long, value_name = "FOLDER", required = true)]
    data_dir: Option<PathBuf>,

    #[command(flatten)]
    conditions: ConditionArgs,

    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Subcommand)]
enum Change {
    /// Changes how a running store behaves. What is not given goes back to normal
    Set {
        /// The store's instances, which share the cap equally
        #[arg(required = true, value_delimiter = ',', value_parser = units::item::<Address>, value_name = "HOST:PORT")]
        instances: Vec<Address>,

        #[command(flatten)]
        conditions: ConditionArgs,
    },
}

#[derive(Args)]
struct ConditionArgs {
    /// The most to write in a second, such as 50MB. 0 holds all writes. Reads are never capped
    #[arg(long, value_parser = units::bytes, value_name = "BYTES")]
    write_cap: Option<u64>,

    /// How much longer every call takes
    #[arg(long, value_parser = units::duration, default_value = "0s", value_name = "DURATION")]
    latency: Duration,

    /// Fail every call
    #[arg(long)]
    outage: bool,
}

impl ConditionArgs {
    fn get(&self) -> Conditions {
        Conditions { write_bytes_per_s: self.write_cap, latency: self.latency, outage: self.outage }
    }
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.node.run(async |env| {
        if let Some(Change::Set { instances, conditions }) = &settings.change {
            return Ok(FileStore::new(&env, instances).set_conditions(conditions.get()).await?);
        }
        let folder = settings.data_dir.as_ref().context("--data-dir is needed")?;
        let backend =
            DiskBackend::open(folder).with_context(|| format!("cannot use {}", folder.display()))?;
        let listener = settings.node.listen(&env).await?;
        settings.node.serve_http(&env, None, monitor::plain_routes(&env)).await?;
        announce(&listener.address());
        match file_store::serve(&env, backend, settings.conditions.get(), listener).await {}
    })
}
