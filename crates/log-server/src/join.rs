//! Keeps a new server out of the cluster until a quorum of the others would refuse a registry from before it came.
//!
//! Such a registry does not name it, so a takeover would not miss it, though a log had gone on there. But a takeover
//! that has no witness does wait to hear from one of any quorum of the servers that are named.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, NodeName, Result};
use anabranch_platform::{Checkup, Env};
use anabranch_registry::records::{LogRecord, LogServerRecord, LostDisk};
use anabranch_registry::{Marks, Registry};
use anabranch_wire::calls::log_server::MakeMark;
use anabranch_wire::rpc::{PeerSettings, Peers};
use futures::future::join_all;

use crate::Settings;
use crate::rejoin::is_declared_lost;

const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A server that runs makes a mark well within this.
const USUAL_WAIT: Duration = Duration::from_secs(5);

/// Returns once a quorum of the other servers, or all that are not declared lost, have made a new mark. Calls `waiting`
/// if that takes long.
///
/// A server `is_founder` if no log had a ledger as it began to start. It does not wait, though others were quicker.
pub async fn await_witnesses(
    env: &Env,
    registry: &Registry,
    cluster: ClusterId,
    Settings { name, address, .. }: &Settings,
    is_founder: bool,
    waiting: &(dyn Fn() + Sync),
) -> Result<()> {
    if registry.get_patiently::<LogServerRecord>(name).await?.is_some() {
        return Ok(());
    }
    let logs = registry.list_patiently::<LogRecord>().await?.entries;
    let quorums = logs.iter().filter_map(|(_, log)| log.value.ledgers.last()).map(|it| it.copies / 2 + 1);
    let Some(quorum) = quorums.max().filter(|_| !is_founder) else { return Ok(()) };
    let own = Arc::new(registry.register_boot(name, address, BootId(env.secret())).await?.into());
    let peers = Peers::of_node(env, PeerSettings { cluster: Some(cluster), patience: PATIENCE }, &own);
    let (before, began) = (Marks::read(registry).await?, env.now());
    let makes_mark = async |LogServerRecord { name, address, identity, .. }: &LogServerRecord| {
        let mark = peers.node(name, address).expect_boot(identity.boot).call(&MakeMark).await;
        mark.is_ok_and(|mark| before.of(name).is_none_or(|before| mark > before.number)).then(|| name.clone())
    };
    let (mut witnesses, mut last_awaited) = (BTreeSet::new(), Vec::new());
    loop {
        let servers = registry.list_patiently::<LogServerRecord>().await?.entries.into_iter();
        let servers = Vec::from_iter(servers.map(|it| it.1.value).filter(|it| !witnesses.contains(&it.name)));
        witnesses.extend(join_all(servers.iter().map(&makes_mark)).await.into_iter().flatten());
        if witnesses.len() >= quorum {
            return Ok(());
        }
        let mut awaited = Vec::new();
        for LogServerRecord { name, .. } in servers {
            if !witnesses.contains(&name) && !is_declared_lost(registry, &name).await? {
                awaited.push(name);
            }
        }
        if awaited.is_empty() {
            return Ok(());
        }
        if env.now() > began + USUAL_WAIT && awaited != last_awaited {
            report_wait(env, &awaited);
            waiting();
            last_awaited = awaited;
        }
        env.sleep(RETRY_AFTER).await;
    }
}

fn report_wait(env: &Env, awaited: &[NodeName]) {
    let obstacle = format!(
        "it is new, and joins once a quorum of the other log servers has noted that. Start {}, or run `{}` for one \
         that is gone for good",
        Vec::from_iter(awaited.iter().map(NodeName::as_str)).join(", "),
        LostDisk::COMMAND
    );
    tracing::warn!("the log server waits: {obstacle}");
    let checkup = move || Checkup { obstacles: vec![obstacle.clone()], readings: Vec::new() };
    env.vitals().examine_with(move || Some(checkup()));
}
