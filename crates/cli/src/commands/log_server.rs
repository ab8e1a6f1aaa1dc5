//! `anabranch log-server`.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Once};

use anabranch_http::monitor;
use anabranch_log_server::LogServer;
use anabranch_model::{Machine, NodeName, Zone};
use anabranch_platform::RealDisk;
use anabranch_wire::calls::releases::ServerRole;
use anyhow::{Context, Result};
use clap::Args;

use crate::node::{NodeArgs, RegistryArgs, announce, while_current};
use crate::units;

#[derive(Args)]
pub struct Settings {
    /// Unique among the cluster's log servers, and the same at every start
    #[arg(long)]
    name: NodeName,

    /// What it fails together with. No two copies of an entry share a machine. By default, the server's name
    #[arg(long)]
    machine: Option<Machine>,

    /// The machines that may fail together with this one, such as an availability zone. Logs spread their copies over zones
    #[arg(long)]
    zone: Option<Zone>,

    /// Where to keep the journal
    #[arg(long, value_name = "FOLDER")]
    data_dir: PathBuf,

    /// The host name or IP address that this server advertised before its folder was moved here. Give it only if the server stopped there first, and never for a snapshot
    #[arg(long, value_name = "HOST")]
    moved_from: Option<String>,

    /// The most that the folder may hold. By default, a quarter of the free disk, between 256MB and 16GB, and enough for eight files
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    budget: Option<u64>,

    /// The size of a new journal's files. By default, 32MiB, or whatever gives 32 to 512 files in the budget
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    journal_file_size: Option<u64>,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    let context = || format!("cannot serve from {}", settings.data_dir.display());
    let disk = RealDisk::lock(&settings.data_dir).with_context(context)?;
    let default_budget_bytes = anabranch_log_server::Settings::default_budget_bytes(disk.available_bytes()?);
    settings.node.run_with_standby(async |env| -> Result<Infallible> {
        let mut listener = settings.node.listen(&env).await?;
        let chosen = anabranch_log_server::Settings {
            name: settings.name.clone(),
            machine: settings.machine.clone().map_or_else(|| settings.name.as_str().parse(), Ok)?,
            zone: settings.zone.clone(),
            address: settings.node.advertised(&*listener)?,
            moved_from: settings.moved_from.clone(),
            budget_bytes: settings.budget.unwrap_or(default_budget_bytes),
            is_budget_default: settings.budget.is_none(),
            file_bytes: settings.journal_file_size,
            least_files: anabranch_log_server::Settings::LEAST_FILES,
        };
        let registry = settings
            .registry
            .connect_from(&env, settings.zone.as_ref())
            .for_node(ServerRole::LogServer, &settings.name);
        settings.node.serve_http(&env, Some(&registry), monitor::routes(&env, None)).await?;
        // Whoever starts servers one after another must get on to those that this one waits for.
        let (announced, address) = (Once::new(), listener.address());
        let announce = || announced.call_once(|| announce(&address));
        let server =
            LogServer::start(&env, Arc::new(disk), registry.clone(), &mut *listener, chosen, &announce)
                .await
                .with_context(context)?;
        announce();
        while_current(&registry, async { Err(env.spawn(server.serve(listener)).await.into()) }).await
    })
}
