//! `anabranch controller`.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::time::Duration;

use anabranch_http::monitor;
use anabranch_http::page::{self, Lookout};
use anabranch_wire::calls::releases::ServerRole;
use anyhow::Result;
use clap::Args;

use crate::logs::LogArgs;
use crate::node::{NodeArgs, RegistryArgs, announce, while_current};
use crate::units;

/// One for the state, and one for the connections.
const MOST_THREADS: NonZeroUsize = NonZeroUsize::new(2).unwrap();

#[derive(Args)]
pub struct Settings {
    /// How long a host or the leader may be silent before it is given a last chance. Three eighths of it are
    /// enough if several hosts agree. By default, 800ms
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    patience: Option<Duration>,

    /// The most hosts that may be relieved of their containers for being sick. With 0, a host keeps them until it is
    /// down. By default there is only the limit that the runbook describes
    #[arg(long, value_name = "COUNT")]
    max_sick_hosts: Option<usize>,

    /// How long a transaction's outcome can be asked for. By default, 10m
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    outcome_memory: Option<Duration>,

    /// How long a host must be down before segments are moved out of its containers. By default, 2m
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    retire_time: Option<Duration>,

    /// How long a host must be much hotter than the others before segments are moved off it. By default, 30s
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    shed_after: Option<Duration>,

    /// The most that all clients' metadata-bytes, and again their transaction-bytes, may come to. A twelfth of the log
    /// servers' budget is a limit too. By default, 96MiB
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    max_state: Option<u64>,

    /// How much may be committed to one container and not yet merged, before commits to the streams that have most of
    /// it wait. By default, 1GiB
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    max_unmerged: Option<u64>,

    #[command(flatten)]
    logs: LogArgs,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    let defaults = anabranch_controller::Settings::default();
    let chosen = anabranch_controller::Settings {
        rpc_timeout: settings.patience.unwrap_or(defaults.rpc_timeout),
        max_sick_hosts: settings.max_sick_hosts.unwrap_or(defaults.max_sick_hosts),
        outcome_memory: settings.outcome_memory.unwrap_or(defaults.outcome_memory),
        retire_time: settings.retire_time.unwrap_or(defaults.retire_time),
        shed_after: settings.shed_after.unwrap_or(defaults.shed_after),
        limits: anabranch_controller::Limits {
            metadata_bytes: settings.max_state.unwrap_or(defaults.limits.metadata_bytes),
            transaction_bytes: settings.max_state.unwrap_or(defaults.limits.transaction_bytes),
            // With nothing unmerged, a commit must be let in.
            unmerged_bytes: settings.max_unmerged.unwrap_or(defaults.limits.unmerged_bytes).max(1),
            ..defaults.limits
        },
        log: settings.logs.settings(),
        ..defaults
    };
    settings.node.run_on_cores(MOST_THREADS, async |env, _| -> Result<Infallible> {
        #[cfg(target_os = "linux")]
        anabranch_memory::headroom::keep_under_load(&env, &[anabranch_platform::Timing::Commit]);
        let listener = settings.node.listen(&env).await?;
        let node = settings.logs.owner_at(settings.node.advertised(&*listener)?)?;
        let registry = settings
            .registry
            .connect_from(&env, node.zone.as_ref())
            .for_node(ServerRole::Controller, &node.name);
        let _access_log = env.spawn(registry.clone().log_direct_commands());
        let lookout = Lookout::new(&env, registry.clone());
        settings
            .node
            .serve_http(
                &env,
                Some(&registry),
                page::routes(lookout.clone()).merge(monitor::routes(&env, Some(lookout))),
            )
            .await?;
        announce(&listener.address());
        // The main future has a turn after every few dozen tasks. A busy leader's turns would starve its connections.
        let controller = env.spawn({
            let (env, registry) = (env.clone(), registry.clone());
            async move { anabranch_controller::run(&env, registry, listener, node, chosen).await }
        });
        while_current(&registry, async { Err(controller.await.into()) }).await
    })
}
