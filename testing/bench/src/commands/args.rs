//! Flags that several commands take.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;

use crate::history::Store;
use crate::scratch;
use crate::servers::Registry;
use crate::store::Address;
use crate::workload::{Source, Workload};

#[cfg(not(feature = "kafka"))]
pub const NO_KAFKA: &str = "this build has no Kafka client; `make build-kafka` makes one that has";

#[derive(Args)]
pub struct WorkloadArgs {
    #[arg(value_name = "WORKLOAD.toml")]
    pub workload: PathBuf,

    /// Multiplies the rates in `load` and `autoscale`
    #[arg(long, default_value = "1", value_name = "F")]
    pub load_factor: f64,

    /// Overrides the workload's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
}

impl WorkloadArgs {
    pub fn read(&self) -> Result<Arc<Workload>> {
        let read = || {
            let toml = anabranch_platform::text::read_file(&self.workload)?;
            Workload::new(Source { toml, load_factor: self.load_factor, seed: self.seed })
        };
        read().map(Arc::new).with_context(|| format!("cannot use {}", self.workload.display()))
    }
}

#[derive(Args)]
pub struct SiteArgs {
    /// Where the servers keep their data, in a folder that is deleted afterwards. By default, the temporary folder
    #[arg(long)]
    pub dir: Option<PathBuf>,

    #[arg(long, value_enum, default_value_t)]
    pub registry: Registry,
}

impl SiteArgs {
    pub fn folder(&self) -> Result<PathBuf> {
        scratch::create(&self.dir.clone().unwrap_or_else(std::env::temp_dir))
    }
}

#[derive(Args)]
pub struct StoreArgs {
    #[arg(long, value_enum, default_value_t)]
    pub store: Store,

    /// Overrides a line of testing/bench/kafka/settings.properties, or adds one
    #[cfg(feature = "kafka")]
    #[arg(long, value_name = "KEY=VALUE")]
    pub kafka_set: Vec<String>,
}

#[derive(Args)]
pub struct PartArgs {
    #[command(flatten)]
    pub workload: WorkloadArgs,

    /// Which machine of its kind this is, from 0
    #[arg(long)]
    pub index: u32,

    /// Where the first load part listens
    #[arg(long, value_name = "HOST:PORT")]
    pub director: Address,

    /// Where to put this part's history, in a folder named for the part
    #[arg(long, value_name = "DIR")]
    pub history: PathBuf,

    /// Secures the cluster, with a folder that `anabranch certs` has made for all the storage machines
    #[arg(long, value_name = "FOLDER")]
    pub certs: Option<PathBuf>,
}
