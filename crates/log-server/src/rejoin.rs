//! Keeps a server that is not on the disk that it last ran on from joining, unless every log can do without that disk.
//!
//! The disk may be gone, or only not mounted, and nothing here can tell which. A server that joins disowns the other disk,
//! and takes entries that would vanish if that one came back. For a minority that is one failed disk, which logs survive.
//! So the others must vouch for every log, and a server that waits here vouches for nothing, since it answers no one.
//! It changes neither its disk nor its mark, so its own disk can return as if it had only been stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClusterId, LogId, NodeName, Result};
use anabranch_platform::{Env, HealthReport};
use anabranch_registry::Registry;
use anabranch_registry::records::{JournalMark, LogRecord, LogServerRecord, LostDisk, Member};
use anabranch_wire::calls::log_server::{GetReplicaStatus, ReplicaStatus};
use anabranch_wire::rpc::{PeerSettings, Peers};
use futures::future::join_all;
use rangemap::RangeSet;

use crate::Settings;

const RPC_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Returns once the server's last disk is not needed, or is declared lost. Calls `waiting` if that is not at once.
///
/// If the only doubt is that the server last ran on another host, that is `last_host`.
pub async fn await_clearance(
    env: &Env,
    registry: &Registry,
    cluster: ClusterId,
    Settings { name, address, .. }: &Settings,
    last_host: Option<&str>,
    waiting: &(dyn Fn() + Sync),
) -> Result<()> {
    // Or the servers of the cluster that this one was copied from could vouch for the logs.
    let own = Arc::new(registry.register_own_boot(name, address).await?.into());
    let peers = Peers::of_node(env, PeerSettings { cluster: Some(cluster), rpc_timeout: RPC_TIMEOUT }, &own);
    let mut last_needed_by = None;
    while !is_declared_lost(registry, name).await? {
        let Some(log) = first_log_in_need(registry, &peers, name).await? else { break };
        if last_needed_by.replace(log) != Some(log) {
            let (doubt, remedy) = match last_host {
                Some(host) => {
                    (format!("it last ran on {host}, so its folder may be a snapshot"), if_moved_from(host))
                }
                None => (
                    "its folder is empty, old, or not the one that it last ran on".into(),
                    format!("If that disk is gone for good, run `{} {name}`", LostDisk::COMMAND),
                ),
            };
            let obstacle = format!(
                "{doubt}, and the other log servers cannot vouch for log {log}. Start them, and start this one on its own \
                 disk. {remedy}"
            );
            report_wait(env, obstacle, waiting);
        }
        env.sleep(RETRY_AFTER).await;
    }
    Ok(())
}

pub fn report_wait(env: &Env, obstacle: String, waiting: &(dyn Fn() + Sync)) {
    tracing::warn!("the log server waits, and has written nothing: {obstacle}");
    env.count("log_server_waited_for_its_disk");
    let health_report = move || HealthReport { obstacles: vec![obstacle.clone()], ..Default::default() };
    env.metrics().examine_with(move || Some(health_report()));
    waiting();
}

fn if_moved_from(host: &str) -> String {
    format!(
        "If that process has stopped, and this is its disk as it then was, start this one with `--moved-from {host}`"
    )
}

async fn is_declared_lost(registry: &Registry, name: &NodeName) -> Result<bool> {
    let Some(lost) = registry.get_patiently::<LostDisk>(name).await? else { return Ok(false) };
    let mark = registry.get_patiently::<JournalMark>(name).await?;
    Ok(mark.is_some_and(|mark| mark.value.number == lost.value.mark))
}

/// Logs that never used this server count too, or they would roll to it when their own servers are on empty folders.
async fn first_log_in_need(registry: &Registry, peers: &Peers, name: &NodeName) -> Result<Option<LogId>> {
    let servers = registry.list_patiently::<LogServerRecord>().await?.entries;
    let others = Vec::from_iter(servers.into_iter().map(|(_, it)| it.value).filter(|it| it.name != *name));
    let mut checks = Vec::new();
    for (log, stored) in registry.list_patiently::<LogRecord>().await?.entries {
        let (log, others) = (log.parse()?, &others);
        checks.push(async move {
            let answers = survey(peers, others, log, &stored.value).await;
            (!is_intact(&stored.value, &answers)).then_some(log)
        });
    }
    Ok(join_all(checks).await.into_iter().flatten().next())
}

async fn survey(
    peers: &Peers,
    servers: &[LogServerRecord],
    log: LogId,
    record: &LogRecord,
) -> BTreeMap<NodeName, ReplicaStatus> {
    // A server takes a survey for a sign of the log's owner, and so does not look up where the log starts.
    let survey = &GetReplicaStatus { start: record.log_start(), ..GetReplicaStatus::of(log) };
    let holders = BTreeSet::from_iter(record.servers());
    let calls = servers.iter().filter(|server| holders.contains(&server.name)).map(|server| async move {
        let peer = peers.node(&server.name, &server.address);
        let holdings = peer.expect_boot(server.identity.boot).call(survey).await.ok()?;
        (holdings.identity == server.identity).then(|| (server.name.clone(), holdings))
    });
    join_all(calls).await.into_iter().flatten().collect()
}

/// Whether those who answered have every entry of the closed ledgers, and could prove where the open one ends.
fn is_intact(record: &LogRecord, answers: &BTreeMap<NodeName, ReplicaStatus>) -> bool {
    let Some(open) = record.ledgers.last() else { return true };
    let is_unbroken = |Member { server, identity }: &&Member| {
        answers.get(server).is_some_and(|holdings| holdings.identity.lineage == identity.lineage)
    };
    let doubted = open.members.len() - open.members.iter().filter(is_unbroken).count();
    doubted <= open.copies / 2
        && record.closed_ledgers().all(|(ledger, entries)| {
            let runs = ledger.servers().filter_map(|server| answers.get(server)).flat_map(|it| &it.held);
            let held = runs.filter(|(of, run)| *of == ledger.number && !run.is_empty());
            entries.is_empty()
                || RangeSet::from_iter(held.map(|(_, run)| run.clone())).gaps(&entries).next().is_none()
        })
}
