//! Keeps one of a cluster's hosts from starting on the registry of a copy.
//!
//! A host has no disk, so it belongs to whichever registry it is started with. If that is a copy's, the original's clients would
//! go on calling its address, and only the copy would get what they wrote.
//!
//! So a host returns only to log servers that it has known, and one of those must show that it uses this registry. Release
//! 0.2.0 recorded none, and then only the running hosts and controllers of either cluster can show the mistake.

use std::convert::Infallible;
use std::future::ready;
use std::time::Duration;

use anabranch_ledger::{LogClient, Node};
use anabranch_model::{Address, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::{HostRecord, LogServerRecord};
use anabranch_registry::{KnownServers, Registry, SessionNonce};
use anabranch_wire::calls::health::Probe;
use anabranch_wire::calls::log_server::{FindNonce, NonceSearch};
use anabranch_wire::rpc::{Peer, PeerSettings, Registration};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::Settings;

/// Each reads the registry to answer, so a large cluster's servers are asked a few at a time.
const ASKED_AT_ONCE: usize = 5;
const ASK_AGAIN_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));
/// Every host writes its record when a server comes or moves, so those of a large cluster take many changes together.
const RECORD_PAUSE_PER_SERVER: Duration = Duration::from_millis(50);

const IF_MOVED: &str = "Check where --registry leads. If the log servers have all been moved or replaced, start this host once with --accept-moved-log-servers";

/// Gives the log servers that the host knew when it last ran.
pub(crate) async fn require_own_registry(
    env: &Env,
    node: &Node,
    registry: &Registry,
    logs: &LogClient,
    settings: &Settings,
) -> Result<KnownServers> {
    let own = *logs.registration().get().expect("the host has listed its boot");
    let confirm = async {
        let known = KnownServers::read(registry, &node.name, &node.address).await?;
        if known.has_quorum() && !settings.accepts_moved_log_servers {
            await_known_server(env, &node.address, registry, logs, &known, settings).await?;
        }
        Ok(known)
    };
    let outcome = futures::try_join!(confirm, require_no_objection(env, node, own, registry, logs, settings));
    if outcome.is_err() {
        registry.withdraw_boot(&node.name, &node.address, own.boot).await?;
    }
    outcome.map(|(known, ())| known)
}

/// The registry's fork guard must be running, so that the servers which this follows are never a copy's.
pub(crate) async fn record_log_servers(
    env: &Env,
    node: Node,
    registry: Registry,
    logs: LogClient,
    mut known: KnownServers,
) -> Result<Infallible> {
    let mut servers = Vec::new();
    loop {
        logs.await_other_log_servers(&servers).await;
        servers = logs.log_servers();
        if std::mem::replace(&mut known, KnownServers::new(&servers)) != known {
            known.write(&registry, &node.name, &node.address).await?;
            env.sleep(RECORD_PAUSE_PER_SERVER * servers.len() as u32).await;
        }
    }
}

/// Returns once a `known` server has found a nonce that this host has written to its registry.
async fn await_known_server(
    env: &Env,
    address: &Address,
    registry: &Registry,
    logs: &LogClient,
    known: &KnownServers,
    &Settings { rpc_timeout, .. }: &Settings,
) -> Result<()> {
    let question = FindNonce { node: address.clone(), nonce: env.secret() };
    let nonce = SessionNonce(question.nonce);
    let ask = async |server: LogServerRecord| {
        let settings = PeerSettings { cluster: Some(logs.cluster()), rpc_timeout };
        let peer = Peer::new(env, server.address.clone(), settings);
        let call = peer.expect_boot(server.identity.boot).call_as_any_node().call(&question);
        (
            server.name,
            env.timeout(rpc_timeout, call).await.and_then(Result::ok).unwrap_or(NonceSearch::Unknown),
        )
    };
    let (listed, ()) =
        futures::try_join!(registry.list_patiently::<LogServerRecord>(), registry.put(address, &nonce))?;
    let mut listed = Vec::from_iter(listed.entries.into_iter().map(|(_, it)| it.value));
    let (mut backoff, mut warn_at) =
        (Backoff::new(ASK_AGAIN_AFTER.0, ASK_AGAIN_AFTER.1), Some(env.now() + rpc_timeout));
    loop {
        let mut servers = Vec::from_iter(listed.iter().filter(|it| known.includes(it)).cloned());
        if servers.is_empty() {
            return Err(Error::Invalid(format!(
                "no log server is where it was when this host last ran, so this registry may be a copy's. {IF_MOVED}"
            )));
        }
        if warn_at.take_if(|it| env.now() >= *it).is_some() {
            tracing::warn!(
                "the host waits until a log server that it has known confirms its registry. {IF_MOVED}"
            );
        }
        servers.sort_by_cached_key(|_| env.random());
        let answers = FuturesUnordered::from_iter(servers.into_iter().take(ASKED_AT_ONCE).map(&ask));
        let round = async {
            let answer = answers.filter(|(_, it)| ready(*it != NonceSearch::Unknown)).next().await;
            if answer.is_none() {
                backoff.wait(env).await;
            }
            answer
        };
        let answer = tokio::select! {
            biased;
            answer = round => answer,
            servers = await_other_servers(logs, &listed) => {
                listed = servers;
                continue;
            }
        };
        match answer {
            Some((_, NonceSearch::Found)) => return Ok(()),
            // A restore of this registry would have taken the nonce too.
            Some((server, _)) => match registry.get_patiently::<SessionNonce>(address).await? {
                Some(it) if it.value == nonce => {
                    return Err(refusal(format!("log server {server} runs with another registry")));
                }
                _ => registry.put(address, &nonce).await?,
            },
            None => {}
        }
    }
}

async fn await_other_servers(logs: &LogClient, listed: &[LogServerRecord]) -> Vec<LogServerRecord> {
    // The list is empty until it has been read.
    logs.await_other_log_servers(&[]).await;
    logs.await_other_log_servers(listed).await;
    logs.log_servers()
}

/// It calls no one unless this host or another node has changed its address.
async fn require_no_objection(
    env: &Env,
    Node { name, address, .. }: &Node,
    own: Registration,
    registry: &Registry,
    logs: &LogClient,
    &Settings { rpc_timeout, .. }: &Settings,
) -> Result<()> {
    let Some(listed) = registry.get_patiently::<HostRecord>(name).await? else { return Ok(()) };
    // A node answers only if its own registry lists the caller.
    let admits = async |at: &Address, caller: Registration, boot| {
        let peer = Peer::new(env, at.clone(), PeerSettings { cluster: Some(logs.cluster()), rpc_timeout });
        if let Some(boot) = boot {
            peer.expect_boot(boot);
        }
        env.timeout(rpc_timeout, peer.call_as(caller).call(&Probe)).await == Some(Ok(()))
    };

    // A copy's registry at first names the original's hosts. They deny this process, so the copy's own hosts can start.
    let twin = &listed.value;
    if twin.address != *address && admits(&twin.address, own, Some(twin.boot)).await {
        return Err(refusal(format!("host {name} is running at {}", twin.address)));
    }

    let Some(last) = registry.boot_before(name, address, own).await? else { return Ok(()) };
    let since = (twin.address == *address).then_some(listed.revision);
    let is_originals = async |at: Address| {
        let knows_last = admits(&at, last, None).await;
        // A node that has denied one stranger takes seconds over the next, so its silence counts too.
        (knows_last && !admits(&at, own, None).await).then_some(at)
    };
    let former = registry.addresses_left_since(since).await?.into_iter().filter(|it| it != address);
    let Some(original) = join_all(former.map(is_originals)).await.into_iter().flatten().next() else {
        return Ok(());
    };
    Err(refusal(format!(
        "the cluster that last had this address is running at {original} with another registry"
    )))
}

fn refusal(evidence: String) -> Error {
    Error::Invalid(format!(
        "{evidence}, so this registry may be a copy's. Check where --registry leads, or give this host a name and an \
         address of its own, or stop that node first"
    ))
}
