//! `anabranch host`.

use std::num::NonZeroUsize;
use std::time::Duration;

use anabranch_http::{api, monitor};
use anabranch_memory::allocator;
use anabranch_storage::Location;
use anabranch_wire::calls::releases::ServerRole;
use anyhow::{Result, ensure};
use clap::{Args, value_parser};

use crate::kafka::KafkaArgs;
use crate::logs::LogArgs;
use crate::node::{NodeArgs, RegistryArgs, announce, while_current};
use crate::{memory_limit, units};

const MIN_MEMORY_BYTES: u64 = 100_000_000;
/// A host with less has no room for what the allocator would hold to save CPU.
const AMPLE_MEMORY_BYTES: u64 = 500_000_000;
/// The allocator keeps free memory for each thread, so a small host has few by default.
const MEMORY_BYTES_PER_THREAD: u64 = 500_000_000;
/// A host's containers could not keep more of them busy.
const MOST_THREADS: u64 = 32;
/// Each costs a look at its socket in every beat. Datagrams and connections have this many each, so they can fill those threads.
const MOST_SHARDS: usize = 16;

#[derive(Args)]
pub struct Settings {
    /// Long-term storage: a directory, s3://bucket/prefix, or file-store://host:port,host:port
    #[arg(long, value_name = "LOCATION")]
    long_term: Location,

    /// The most memory to use. By default, 4GB, or two thirds of its container's limit if that is less
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    memory: Option<u64>,

    /// How many containers to have. If the host fails, each can go to a different one. Each can fill a core, and none is
    /// ever removed
    #[arg(long, default_value = "2", value_parser = value_parser!(u32).range(1..=64))]
    containers: u32,

    /// The longest that an append waits to share a write to the log. By default, 10ms. While the host feeds a stage that
    /// commits often, the wait is halved until it is at most an eighth of that stage's interval, but not below 1ms
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    gather: Option<Duration>,

    /// How long a quiet stream's events stay in the log before they are tiered. By default, 10s
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    tier_after: Option<Duration>,

    /// Store new objects uncompressed. That saves CPU if the storage compresses by itself
    #[arg(long)]
    no_compression: bool,

    /// How much each container reads back from long-term storage in a second, to look for damage. By default, 4MB. With 0
    /// it reads nothing back
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    scrub_rate: Option<u64>,

    /// How often each container begins to read all its objects back, unless that takes longer. By default, 24h
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    scrub_interval: Option<Duration>,

    /// How long an anonymous writer's retries can be checked. By default, 1h
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    marks_for: Option<Duration>,

    /// The most anonymous writers that a container remembers, and named ones that it accepts. By default, 400000, or
    /// one for every 2KB of --memory or of a log server's --budget if that is fewer. A named one needs 24KB of the budget
    #[arg(long, value_name = "COUNT")]
    max_writers: Option<usize>,

    /// Start even if no log server is where it was when this host last ran. A copy's registry looks the same, so give this
    /// only for the first start after a move
    #[arg(long)]
    accept_moved_log_servers: bool,

    #[command(flatten)]
    kafka: KafkaArgs,

    #[command(flatten)]
    logs: LogArgs,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    let defaults = anabranch_host::Settings { log: settings.logs.settings(), ..Default::default() };
    let (usual_bytes, limit_bytes) = (defaults.memory_bytes, memory_limit::limit_bytes());
    let default_bytes = memory_limit::fitted(usual_bytes, limit_bytes).max(MIN_MEMORY_BYTES);
    let memory_bytes = settings.memory.unwrap_or(default_bytes);
    let defaults = defaults.within(memory_bytes - settings.kafka.memory_bytes(memory_bytes));
    let chosen = anabranch_host::Settings {
        containers: settings.containers,
        accepts_moved_log_servers: settings.accept_moved_log_servers,
        gather: settings.gather.unwrap_or(defaults.gather),
        relay_gather: settings.gather.unwrap_or(defaults.relay_gather),
        tier_after: settings.tier_after.unwrap_or(defaults.tier_after),
        compresses_objects: !settings.no_compression,
        scrub_bytes_per_second: settings.scrub_rate.unwrap_or(defaults.scrub_bytes_per_second),
        scrub_interval: settings.scrub_interval.unwrap_or(defaults.scrub_interval),
        marks_for: settings.marks_for.unwrap_or(defaults.marks_for),
        max_writers: settings.max_writers.unwrap_or(defaults.max_writers),
        ..defaults
    };
    ensure!(memory_bytes >= MIN_MEMORY_BYTES, "a host needs --memory of at least 100MB");
    ensure!(chosen.scrub_interval >= Duration::from_secs(1), "--scrub-interval must be at least 1s");
    if memory_bytes < AMPLE_MEMORY_BYTES {
        allocator::spare_memory();
    }
    let most_threads = (memory_bytes / MEMORY_BYTES_PER_THREAD).min(MOST_THREADS) as usize;
    let most_threads = NonZeroUsize::new(most_threads).unwrap_or(NonZeroUsize::MIN);
    settings.node.run_on_cores(most_threads, async |env, threads| {
        match limit_bytes {
            Some(limit_bytes) if memory_bytes > limit_bytes => {
                tracing::warn!(
                    memory_bytes,
                    limit_bytes,
                    "--memory is more than this process may use, so it may be killed"
                );
            }
            _ if memory_bytes < usual_bytes && settings.memory.is_none() => {
                tracing::info!(memory_bytes, limit_bytes, "--memory is lowered to fit this process's limit");
            }
            _ => {}
        }
        #[cfg(target_os = "linux")]
        if memory_bytes >= 2 * AMPLE_MEMORY_BYTES {
            use anabranch_platform::Timing::{Acknowledgement, TransactionWrite};
            anabranch_memory::headroom::keep_under_load(&env, &[Acknowledgement, TransactionWrite]);
        }
        let storage = settings.long_term.connect_despite_outage(&env).await?;
        let listener = settings.node.listen(&env).await?;
        let node = settings.logs.owner_at(settings.node.advertised(&*listener)?)?;
        let registry =
            settings.registry.connect_from(&env, node.zone.as_ref()).for_node(ServerRole::Host, &node.name);
        let routes = api::routes(&env, node.address.clone(), &registry).merge(monitor::routes(&env, None));
        settings.node.serve_http(&env, Some(&registry), routes).await?;
        crate::compactor::start(&node, settings.node.certs().cloned(), memory_bytes)?;
        let kafka =
            settings.kafka.start((&env, &registry), &settings.node, &node.address, memory_bytes).await?;
        let chosen = anabranch_host::Settings { kafka, shards: threads.min(MOST_SHARDS), ..chosen };
        announce(&listener.address());
        let host = anabranch_host::run(&env, node, registry.clone(), storage, listener, chosen);
        while_current(&registry, async { Ok(host.await?) }).await
    })
}
