//! `anabranch upgrade`, which takes a stopped cluster over from an earlier release, or ends a rolling upgrade.
//!
//! Either takes effect by one write, so it can be interrupted and run again at any point.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{Address, ClusterId, Error, Level, LogId, NodeName, ReleaseNumber};
use anabranch_platform::Env;
use anabranch_processes::Launcher;
use anabranch_registry::records::{Badge, ControllerRecord, HostRecord, LogRecord, LogServerRecord, Salvage};
use anabranch_registry::{Finalised, FoundCluster, Registry, ReleasedCluster};
use anabranch_storage::{Location, LongTerm};
use anabranch_wire::calls::health::Probe;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::join_all;
use serde_json::json;

use crate::connection::{ClientArgs, record_command};
use crate::node::RegistryArgs;
use crate::output::{Output, joined, note};
use crate::units;

/// A machine that is silent for this long counts as stopped. If it is not, its nodes stop once they read the registry.
const GREETING_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
#[command(
    after_help = "To come from release 0.3.0 or earlier, first stop every host, controller and log server. Keep etcd running, or \
                  run the embedded registry and any file stores with this program. Then run this, and start the nodes with \
                  this program. Clients of 0.3.0 may keep running.\n\n\
                  For a rolling upgrade, restart the nodes one at a time with the new program, and then run this with \
                  --finalise. Until then you can roll back.\n\n\
                  Either way, the old release's nodes refuse the cluster afterwards."
)]
pub struct Settings {
    /// Start to use this release's formats and features, once every node runs it. There is no way back
    #[arg(long, alias = "finalize")]
    finalise: bool,

    /// Nodes that last ran the old release, and are gone for good
    #[arg(long, requires = "finalise", value_delimiter = ',', value_parser = units::item::<NodeName>, value_name = "NAME,...")]
    forget: Vec<NodeName>,

    /// For a cluster of release 0.1.0: long-term storage, as the hosts are given it. It is only read, to check that it goes with the registry
    #[arg(long, value_name = "LOCATION")]
    long_term: Option<Location>,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run_as_node(async |env, output| {
        let registry = settings.registry.connect(env);
        if settings.finalise {
            return finalise(env, &registry, &settings.forget, output).await;
        }
        let cluster = match FoundCluster::in_registry(&registry).await? {
            FoundCluster::Released(cluster) => *cluster,
            FoundCluster::None => bail!("the registry holds no cluster; check --registry"),
            FoundCluster::Current(id) => {
                ensure!(
                    registry.builds().await?.0 == env.level().build.level,
                    "nothing was changed, since this upgrade needs no stop: restart each node with this program, and then add --finalise"
                );
                let text = format!("Cluster {id} needs no upgrade, so nothing was changed.");
                return output.show(&json!({ "state": "current", "cluster": id.to_string() }), text);
            }
        };
        let id = cluster.id();
        require_stopped(env, &registry, id).await?;
        let done = upgrade(env, cluster, &registry, settings.long_term.as_ref()).await?;
        let text = format!("{done} Start its nodes with this program.");
        output.confirm(&json!({ "state": "upgraded", "cluster": id.to_string() }), text)
    })
}

async fn finalise(env: &Env, registry: &Registry, gone: &[NodeName], output: Output) -> Result<()> {
    // A program that cannot run in the cluster must change nothing.
    registry.find_cluster().await?;
    let (_, nodes) = registry.builds().await?;
    if let Some(unknown) = gone.iter().find(|name| nodes.iter().all(|node| node.name != **name)) {
        note(format_args!("there is no node named {unknown}, or it has been forgotten already"));
    }
    registry.forget_for_finalising(gone).await?;
    let release = ReleaseNumber::THIS.to_string();
    match registry.finalise().await? {
        Finalised::Now => {
            record_command(env, registry, &format!("upgrade --finalise (release {release})")).await;
            let text = format!("Finalised the upgrade to release {release}.");
            output.confirm(&json!({ "state": "finalised", "release": release }), text)
        }
        Finalised::Already => {
            let text = format!("The cluster already uses the formats of release {release}.");
            output.show(&json!({ "state": "current", "release": release }), text)
        }
    }
}

/// For `anabranch up`, whose lock on its folder shows that the old release has stopped.
pub(super) async fn upgrade_if_released(
    env: &Env,
    registry: &Registry,
    launcher: &Launcher,
    finalises: bool,
) -> Result<()> {
    match FoundCluster::in_registry(registry).await? {
        FoundCluster::Released(cluster) => {
            let upgraded = upgrade(env, *cluster, registry, Some(&launcher.long_term.parse()?)).await;
            note(upgraded.context("cannot upgrade the data of an earlier release")?);
        }
        FoundCluster::Current(_) if !finalises => {
            if registry.builds().await?.0 < env.level().build.level {
                note(
                    "The last release can still run this folder, so this one's formats are not yet in use. \
                         To end the upgrade for good, start with --finalise.",
                );
            }
        }
        FoundCluster::Current(_) => {
            let (_, nodes) = registry.builds().await?;
            registry.forget_builds(nodes.into_iter().filter(|it| it.build != env.level().build)).await?;
            if registry.finalise().await? == Finalised::Now {
                note(format_args!("Finalised the upgrade to release {}.", ReleaseNumber::THIS));
            }
        }
        FoundCluster::None => {}
    }
    Ok(())
}

/// For a cluster that is known to have stopped. Says what it has done.
async fn upgrade(
    env: &Env,
    cluster: ReleasedCluster,
    registry: &Registry,
    storage: Option<&Location>,
) -> Result<String> {
    let (controller, container) = cluster.log_versions();
    ensure!(
        anabranch_controller::reads_released_log(controller) && anabranch_host::reads_released_log(container),
        "release {} is too new for this cluster, whose data has not been changed; upgrade one release at a time",
        ReleaseNumber::THIS
    );
    // A cluster that is being salvaged is known to have gone back, and leaves its storage as it is.
    if cluster.level() == Level(0) && registry.get_patiently::<Salvage>(Salvage::KEY).await?.is_none() {
        let storage =
            storage.context("nothing was changed, since a cluster of release 0.1.0 needs --long-term")?;
        require_matching_storage(&cluster, registry, &*storage.connect(env)?).await?;
    }
    let (id, old) = (cluster.id(), cluster.level().first_release());
    cluster.upgrade().await?;
    Ok(format!("Upgraded cluster {id} from release {old} to {}.", ReleaseNumber::THIS))
}

async fn require_stopped(env: &Env, registry: &Registry, cluster: ClusterId) -> Result<()> {
    let servers = registry.list_patiently::<LogServerRecord>().await?.entries.into_iter();
    let hosts = registry.list_patiently::<HostRecord>().await?.entries.into_iter();
    let controllers = registry.list_patiently::<ControllerRecord>().await?.entries.into_iter();
    let leader = registry.get_patiently::<LogRecord>(&LogId::Controller).await?.map(|it| it.value.owner);
    let nodes = servers.map(|(_, it)| (it.value.name, it.value.address));
    let nodes = nodes.chain(hosts.map(|(_, it)| (it.value.name, it.value.address)));
    let nodes = nodes.chain(controllers.map(|(_, it)| (it.value.name, it.value.address)));
    let nodes = BTreeSet::from_iter(nodes.chain(leader.map(|it| (it.node, it.address))));
    let if_running = async |(name, address): (NodeName, Address)| {
        is_old_node_at(env, &address, cluster).await.then(|| format!("{name} at {address}"))
    };
    let running = Vec::from_iter(join_all(nodes.into_iter().map(if_running)).await.into_iter().flatten());
    ensure!(
        running.is_empty(),
        "nothing was changed, since the old release is still running: stop {}, and run this again",
        joined(&running, ", ")
    );
    Ok(())
}

/// The address may since have gone to a node of another cluster, or to this release's registry.
async fn is_old_node_at(env: &Env, address: &Address, cluster: ClusterId) -> bool {
    let settings = PeerSettings { cluster: Some(cluster), rpc_timeout: 2 * GREETING_TIMEOUT };
    let peer = Peer::new(env, address.clone(), settings);
    match env.timeout(GREETING_TIMEOUT, peer.call(&Probe)).await {
        Some(answer) => matches!(answer, Err(Error::WrongVersion { .. })) || peer.has_older_server(),
        // The kernel still accepts connections for a process that is paused, though no TLS handshake would end.
        None => matches!(env.timeout(GREETING_TIMEOUT, Env::real().connect(address)).await, Some(Ok(_))),
    }
}

/// The objects of release 0.1.0 do not show whether the registry is older than they are. Only its receipts do.
async fn require_matching_storage(
    cluster: &ReleasedCluster,
    registry: &Registry,
    storage: &dyn LongTerm,
) -> Result<()> {
    let folder = format!("cluster-{}/badges/", cluster.id());
    let unreadable = "nothing was changed, since long-term storage cannot be read";
    let found = storage.list(&folder).await.context(unreadable)?;
    let receipt = storage.name_in_each_place(&format!("{folder}receipt")).swap_remove(0);
    if found.contains_key(&receipt) {
        // It has the number twice, so that a bad read shows.
        let contents = storage.get(&receipt, 0..16).await.context(unreadable)?;
        let number = contents.split_first_chunk().filter(|(first, second)| first == second);
        let (number, _) = number.with_context(|| {
            format!("nothing was changed, since {receipt} is damaged; if it stays so, delete it")
        })?;
        ensure!(
            u64::from_le_bytes(*number) <= cluster.last_receipt().await?,
            "nothing was changed, since long-term storage is newer than the registry: it has a receipt that this \
             registry never gave. Either the registry has been restored from a backup, or this cluster is a copy of \
             one that has used the same storage"
        );
    }
    if let Some(badge) = registry.get_patiently::<Badge>(Badge::KEY).await? {
        let Badge { generation, nonce } = badge.value;
        for name in storage.name_in_each_place(&format!("{folder}{generation:012}-{nonce:016x}")) {
            ensure!(
                found.contains_key(&name),
                "nothing was changed, since this is not the cluster's long-term storage, or is an old copy of it: it \
                 lacks {name}. Give --long-term as the hosts have it"
            );
        }
    }
    Ok(())
}
