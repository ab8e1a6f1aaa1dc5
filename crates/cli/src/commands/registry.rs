//! `anabranch registry`.

use std::path::PathBuf;

use anabranch_http::monitor;
use anabranch_registry::embedded::{self, DiskStore};
use anyhow::Result;
use clap::Args;

use crate::node::{NodeArgs, announce};

#[derive(Args)]
pub struct Settings {
    /// Where to keep the registry. Losing this folder loses the cluster
    #[arg(long, value_name = "FOLDER")]
    data_dir: PathBuf,

    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    let store = DiskStore::open(&settings.data_dir)?;
    settings.node.run(async |env| {
        let listener = settings.node.listen(&env).await?;
        settings.node.serve_http(&env, None, monitor::plain_routes(&env)).await?;
        announce(&listener.address());
        Ok(embedded::serve(&env, store, listener).await?)
    })
}
