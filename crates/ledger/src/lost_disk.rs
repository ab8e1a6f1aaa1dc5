//! An operator's word that a log server's data is gone for good. Nothing else lets a takeover give that data up.
//!
//! It needs only the registry, since the controller's own log may be among those that wait. It names the ledgers that it
//! is about, so it says nothing of later ones. It lapses if the server turns out to have its disk after all, since those
//! ledgers may then stay open, and the server go on acknowledging entries, for any length of time.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{Error, LogId, NodeName, Result};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::{JournalMark, Ledger, LogRecord, LogServerRecord, LostDisk, Member};
use anabranch_wire::calls::log_server::{GetReplicaStatus, Identity};
use anabranch_wire::rpc::{PeerSettings, Peers};

const RPC_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives the logs whose takeovers will no longer wait for `server`. Refuses if it is running, and has lost nothing.
#[anabranch_platform::boxed]
pub async fn declare_lost(env: &Env, registry: &Registry, server: &NodeName) -> Result<Vec<LogId>> {
    let mark = registry.get_patiently::<JournalMark>(server).await?;
    let mark = mark.ok_or_else(|| Error::NotFound(format!("log server {server}")))?.value.number;
    let logs = registry.list_patiently::<LogRecord>().await?.entries;
    let answer = ask_identity(env, registry, server).await?;
    if answer.is_none() {
        let latest = registry.get_patiently::<JournalMark>(server).await?;
        if latest.is_some_and(|latest| latest.value.number != mark) {
            return Err(Error::Invalid(format!(
                "log server {server} cannot be reached from here, but has just written to the registry; nothing has \
                 been changed. If its data is really gone, stop it and run this again"
            )));
        }
    }
    let mut ledgers = Vec::new();
    for (log, record) in logs {
        let Some(open) = record.value.ledgers.last() else { continue };
        let Some(member) = open.members.iter().find(|member| member.server == *server) else { continue };
        if answer.is_none_or(|now| now.lineage != member.identity.lineage) {
            ledgers.push((log.parse()?, open.number));
        }
    }
    if answer.is_some() && ledgers.is_empty() {
        return Err(Error::Invalid(format!(
            "log server {server} answers, and no takeover doubts its disk; nothing has been changed"
        )));
    }
    let declaration = LostDisk { mark, ledgers };
    // An equal one is written again, because its revision says which restarts it came after.
    registry.put(server, &declaration).await?;
    Ok(declaration.ledgers.into_iter().map(|(log, _)| log).collect())
}

/// The members without which `ledger` may be ended.
pub(crate) async fn lost_members(
    registry: &Registry,
    log: LogId,
    ledger: &Ledger,
) -> Result<BTreeSet<NodeName>> {
    let mut lost = BTreeSet::new();
    for (name, declaration) in registry.list::<LostDisk>().await?.entries {
        let LostDisk { mark: declared_at, ledgers } = declaration.value;
        let member = ledger.members.iter().find(|member| member.server.as_str() == name);
        let Some(Member { server, identity }) = member.filter(|_| ledgers.contains(&(log, ledger.number)))
        else {
            continue;
        };
        let mark = registry.get::<JournalMark>(server).await?.map(|mark| mark.value);
        if !mark.is_some_and(|mark| mark.number > declared_at && mark.identity.lineage == identity.lineage) {
            lost.insert(server.clone());
        }
    }
    Ok(lost)
}

/// Those of `servers` that have not been declared lost, or have written to the registry since.
pub(crate) async fn not_declared_lost(
    registry: &Registry,
    mut servers: Vec<NodeName>,
) -> Result<Vec<NodeName>> {
    let lost = LostDisk::servers(registry).await?;
    servers.retain(|server| !lost.contains(server));
    Ok(servers)
}

/// The servers whose declarations were made before the last start of a server that `has_answered`.
///
/// Such a server may have returned and made a quorum with that one, in a time that both that one and the registry have lost.
pub(crate) async fn declared_before_a_start(
    registry: &Registry,
    has_answered: impl Fn(&NodeName) -> bool,
) -> Result<BTreeSet<NodeName>> {
    let (declarations, servers) = futures::try_join!(
        registry.list_patiently::<LostDisk>(),
        registry.list_patiently::<LogServerRecord>()
    )?;
    let records = servers.entries.into_iter().filter(|(_, it)| has_answered(&it.value.name));
    // Each start writes the server's record.
    let last_start = records.map(|(_, it)| it.revision).max();
    let earlier = declarations.entries.into_iter().filter(|(_, it)| Some(it.revision) < last_start);
    earlier.map(|(name, _)| name.parse()).collect()
}

/// Gives `None` if the server does not answer.
async fn ask_identity(env: &Env, registry: &Registry, server: &NodeName) -> Result<Option<Identity>> {
    let Some(record) = registry.get_patiently::<LogServerRecord>(server).await? else { return Ok(None) };
    let peers =
        Peers::new(env, PeerSettings { cluster: Some(registry.cluster().await?), rpc_timeout: RPC_TIMEOUT });
    let answer = peers.get(&record.value.address).call(&GetReplicaStatus::of(LogId::Controller)).await;
    Ok(answer.ok().map(|holdings| holdings.identity).filter(|identity| *identity == record.value.identity))
}
