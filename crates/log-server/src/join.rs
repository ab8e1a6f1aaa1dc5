//! Keeps a new server out of the cluster until enough of the others would refuse a registry from before it came.
//!
//! Such a registry does not name it, so a takeover would not miss it, though a log had gone on there. But a takeover
//! that has no witness waits while a quorum of the named servers is silent, or while one is and another has restarted.
//! So it is enough that servers on two machines would refuse, even if one of those loses its disks.
//!
//! Nor does a takeover miss a server that is declared lost, unless another has restarted since. So one witness of its return
//! is enough, and keeps two such servers from making a quorum unseen.
//!
//! The servers that `anabranch init` named need not join, since every registry that has the cluster names them.
//!
//! The new server has made its own first mark by now, and a takeover on any later registry does miss it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClusterId, NodeName, Result};
use anabranch_platform::{Env, HealthReport};
use anabranch_registry::records::{LEAST_QUORUM, LogServerRecord, LostDisk};
use anabranch_registry::{MarkHistory, Marks, Registry};
use anabranch_wire::rpc::{PeerSettings, Peers};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Settings;
use crate::rejoin::is_declared_lost;

const RPC_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A server that runs makes a mark well within this.
const USUAL_WAIT: Duration = Duration::from_secs(5);

/// Returns once enough of the other servers, or all that are not declared lost, have made a new mark. Calls `waiting` if
/// that takes long.
pub async fn await_witnesses(
    env: &Env,
    registry: &Registry,
    cluster: ClusterId,
    Settings { name, address, .. }: &Settings,
    waiting: &(dyn Fn() + Sync),
) -> Result<()> {
    let is_named = registry.get_patiently::<LogServerRecord>(name).await?.is_some()
        || named_servers(registry).await?.contains_key(name);
    if is_named && !is_declared_since_its_start(registry, name).await? {
        return Ok(());
    }
    let (needed, news) =
        if is_named { (1, "has returned after being declared lost") } else { (LEAST_QUORUM, "is new") };
    let own = Arc::new(registry.register_own_boot(name, address).await?.into());
    let peers = Peers::of_node(env, PeerSettings { cluster: Some(cluster), rpc_timeout: RPC_TIMEOUT }, &own);
    let (before, began) = (Marks::read(registry).await?, env.now());
    let makes_mark = async |it: &LogServerRecord| {
        before.are_passed_by(env, &peers, it).await.then(|| (it.name.clone(), it.machine.clone()))
    };
    let (mut witnesses, mut last_awaited) = (BTreeMap::new(), Vec::new());
    loop {
        let servers = named_servers(registry).await?.into_values();
        let mut candidates = Vec::new();
        for server in servers.filter(|it| !witnesses.contains_key(&it.name)) {
            if !(is_named && is_declared_since_its_start(registry, &server.name).await?) {
                candidates.push(server);
            }
        }
        let mut marks = FuturesUnordered::from_iter(candidates.iter().map(&makes_mark));
        while let Some(witness) = marks.next().await {
            witnesses.extend(witness);
            if BTreeSet::from_iter(witnesses.values()).len() >= needed {
                return Ok(());
            }
        }
        drop(marks);
        let mut awaited = Vec::new();
        for LogServerRecord { name, .. } in candidates {
            if !witnesses.contains_key(&name) && !is_declared_lost(registry, &name).await? {
                awaited.push(name);
            }
        }
        if awaited.is_empty() {
            return Ok(());
        }
        if env.now() > began + USUAL_WAIT && awaited != last_awaited {
            report_wait(env, news, &awaited);
            waiting();
            last_awaited = awaited;
        }
        env.sleep(RETRY_AFTER).await;
    }
}

/// A server registers only once it has its witnesses, so this holds through a crash while it waits for them.
async fn is_declared_since_its_start(registry: &Registry, name: &NodeName) -> Result<bool> {
    let Some(declaration) = registry.get_patiently::<LostDisk>(name).await? else { return Ok(false) };
    let record = registry.get_patiently::<LogServerRecord>(name).await?;
    // The record's revision would not do, since a drain writes it too.
    let history = MarkHistory::read(registry, name).await?;
    Ok(record.is_none_or(|it| history.last_before(it.value.identity.boot) < declaration.value.mark))
}

/// The founders are read first, so that one which registers meanwhile is not missed.
async fn named_servers(registry: &Registry) -> Result<BTreeMap<NodeName, LogServerRecord>> {
    let founders = registry.unregistered_founders().await?.into_iter();
    let registered = registry.list_patiently::<LogServerRecord>().await?.entries.into_iter();
    Ok(founders.chain(registered.map(|(_, it)| it.value)).map(|it| (it.name.clone(), it)).collect())
}

fn report_wait(env: &Env, news: &str, awaited: &[NodeName]) {
    let obstacle = format!(
        "it {news}, and joins once enough of the other log servers have noted that. Start {}, or run `{}` for one \
         that is gone for good",
        Vec::from_iter(awaited.iter().map(NodeName::as_str)).join(", "),
        LostDisk::COMMAND
    );
    tracing::warn!("the log server waits: {obstacle}");
    let health_report = move || HealthReport { obstacles: vec![obstacle.clone()], ..Default::default() };
    env.metrics().examine_with(move || Some(health_report()));
}
