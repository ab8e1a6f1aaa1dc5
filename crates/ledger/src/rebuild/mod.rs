//! Finds a log again from what its servers hold, when the registry has been lost.
//!
//! Every server has restarted by then, so no owner can add to it. [`rediscover`] only reads. It takes the latest `line` that
//! can be replayed and has every body which its state needs. [`settle`] then does as a takeover does: it brings the last
//! entries to a quorum, and closes their ledger.

mod line;
mod settle;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anabranch_model::{Error, LogId, Lsn, NodeName, OwnerEpoch, Result};
use anabranch_registry::rebuild::PlannedLog;
use anabranch_registry::records::{Ledger, LogServerRecord};
use anabranch_wire::calls::log_server::{Entry, HeldLedger, ListLedgers, Parts};
use anabranch_wire::rpc::Call;
use futures::future::join_all;
use tokio::sync::watch;

use self::line::{Stretch, lines};
pub use self::settle::settle;
use crate::batch::{begins_snapshot, ends_snapshot};
use crate::ensemble::{on_distinct_machines, ring};
use crate::ownership::is_of_salvage;
use crate::read::LedgerRead;
use crate::replay::Replay;
use crate::{LogClient, StateMachine, Stopped, heads};

/// Owners that stored nothing have left no trace, but their epochs are in request ids. No outage has so many in a row.
const UNSEEN_OWNERS: u64 = 1024;
/// A snapshot is looked for backwards, among so many heads at a time.
const HEADS_AT_ONCE: u64 = 256;

/// What each server that has answered has on its disk.
pub type Holdings = BTreeMap<NodeName, Vec<HeldLedger>>;

pub struct Rediscovered<M> {
    pub state: M,
    pub log: PlannedLog,
    /// The entries from its end up to here were acknowledged, and cannot be had.
    pub lost_until: Option<Lsn>,
    /// Each of these has stored an entry past its end, which damage has cut off from the rest.
    pub servers_with_more: BTreeSet<NodeName>,
    /// An owner has taken it over in a read-only cluster, and may have left entries out.
    pub has_been_salvaged: bool,
}

impl<M> Rediscovered<M> {
    pub fn map<T>(self, summarize: impl FnOnce(M) -> T) -> Rediscovered<T> {
        let Self { state, log, lost_until, servers_with_more, has_been_salvaged } = self;
        Rediscovered { state: summarize(state), log, lost_until, servers_with_more, has_been_salvaged }
    }
}

impl LogClient {
    /// A client of just these servers, whatever the registry lists.
    #[must_use]
    pub fn with_servers(&self, servers: impl IntoIterator<Item = LogServerRecord>) -> Self {
        let mut client = self.clone();
        (_, client.roster) =
            watch::channel(Arc::new(servers.into_iter().map(|it| (it.name.clone(), it)).collect()));
        client
    }

    pub async fn call_server<C: Call>(&self, server: &NodeName, call: &C) -> Result<C::Reply> {
        self.bulk_peer(server)?.call(call).await
    }

    pub async fn list_ledgers(&self) -> Holdings {
        let ask = async |server: &NodeName| {
            Some((server.clone(), self.call_server(server, &ListLedgers).await.ok()?))
        };
        join_all(self.roster().keys().map(ask)).await.into_iter().flatten().collect()
    }
}

/// `oldest_body` gives the oldest entry whose body a state refers to. After an error that is no refusal, it is worth trying
/// again with fresh `holdings`, since a server stops holding an entry that it has found damaged.
pub async fn rediscover<M: StateMachine>(
    client: &LogClient,
    log: LogId,
    holdings: &Holdings,
    oldest_body: impl Fn(&M) -> Option<Lsn>,
) -> Result<Rediscovered<M>> {
    let held = holdings.iter().flat_map(|(server, all)| all.iter().map(move |it| (server, it)));
    let search = Search { client, log, held: held.filter(|(_, it)| it.log == log).collect() };
    let ledgers = || search.held.iter().map(|(_, it)| *it);
    let acknowledged = ledgers().map(|it| it.acknowledged).max().unwrap_or_default();
    let epoch = OwnerEpoch(ledgers().map(|it| it.number.owner().0).max().unwrap_or(0) + UNSEEN_OWNERS);

    let (mut line, mut replay, mut checkpoint) = (Vec::new(), Replay::from_checkpoint(Lsn(0)), Lsn(0));
    for candidate in lines(ledgers()) {
        let Some(first) = search.find_checkpoint(&candidate).await? else { continue };
        let replayed = search.replay::<M>(&candidate, first).await?;
        let start = oldest_body(&replayed.state).map_or(first, |it| it.min(first));
        if start >= candidate[0].1.start {
            (line, replay, checkpoint) = (within(&candidate, start..replayed.next), replayed, first);
            break;
        }
    }
    let (end, owner) = (replay.next, line.last().map(|(ledger, _)| ledger.owner()));
    // What has one copy must prove readable now, while the log can still be ended before it.
    for (ledger, mut entries) in within(&line, acknowledged..end) {
        while !entries.is_empty() {
            entries.start +=
                search.read(&[(ledger, entries.clone())], entries.clone(), Parts::Whole).await?.len() as u64;
        }
    }
    let has_more = |it: &HeldLedger| it.end > end && Some(it.number.owner()) >= owner;
    let servers_with_more =
        search.held.iter().filter(|(_, it)| has_more(it)).map(|(server, _)| (*server).clone()).collect();
    let (state, snapshots) = replay.finish(checkpoint);
    Ok(Rediscovered {
        state,
        lost_until: (acknowledged > end).then_some(acknowledged),
        servers_with_more,
        has_been_salvaged: ledgers().any(|it| is_of_salvage(it.number)),
        log: PlannedLog {
            id: log,
            epoch,
            ledgers: line.iter().map(|stretch| search.ledger_of(stretch, acknowledged)).collect(),
            checkpoint,
            acknowledged: acknowledged.min(end),
            end,
            snapshot_bytes: snapshots.bytes_of_next(),
        },
    })
}

/// The part of `line` that has these entries.
fn within(line: &[Stretch], wanted: Range<Lsn>) -> Vec<Stretch> {
    let clip = |(ledger, it): &Stretch| (*ledger, it.start.max(wanted.start)..it.end.min(wanted.end));
    line.iter().map(clip).filter(|(_, entries)| !entries.is_empty()).collect()
}

struct Search<'a> {
    client: &'a LogClient,
    log: LogId,
    held: Vec<(&'a NodeName, &'a HeldLedger)>,
}

impl Search<'_> {
    /// Where the last whole snapshot begins, or else the log itself if the line goes back so far.
    async fn find_checkpoint(&self, line: &[Stretch]) -> Result<Option<Lsn>> {
        let (start, mut end, mut is_whole) = (line[0].1.start, line[line.len() - 1].1.end, false);
        while end > start {
            let (first, mut labels) = (start.max(Lsn(end.0.saturating_sub(HEADS_AT_ONCE))), Vec::new());
            while first + (labels.len() as u64) < end {
                let entries = self.read(line, first + labels.len() as u64..end, Parts::Heads).await?;
                labels.extend(
                    entries
                        .iter()
                        .map(|it| (it.info.lsn, begins_snapshot(&it.head), ends_snapshot(&it.head))),
                );
            }
            for (lsn, begins, ends) in labels.into_iter().rev() {
                is_whole |= ends;
                if is_whole && begins {
                    return Ok(Some(lsn));
                }
            }
            end = first;
        }
        Ok((start == Lsn(0)).then_some(start))
    }

    async fn replay<M: StateMachine>(&self, line: &[Stretch], checkpoint: Lsn) -> Result<Replay<M>> {
        let (mut replay, entries) =
            (Replay::from_checkpoint(checkpoint), checkpoint..line[line.len() - 1].1.end);
        let read = async |unread| Ok(self.read(line, unread, Parts::Heads).await?);
        match heads::for_each(entries, &read, |entry| replay.add(&self.client.env, &entry)).await {
            Ok(()) => Ok(replay),
            Err(Stopped::Failed(error)) => Err(error),
            Err(stopped) => Err(Error::Damaged(format!("log {} cannot be replayed: {stopped}", self.log))),
        }
    }

    /// Gives one or more from the start of `entries`.
    async fn read(&self, line: &[Stretch], entries: Range<Lsn>, parts: Parts) -> Result<Vec<Entry>> {
        let (ledger, entries) = within(line, entries).swap_remove(0);
        let servers = self.holders_of(&(ledger, entries.start..entries.start.next()));
        LedgerRead { client: self.client, log: self.log, ledger, servers }
            .read(entries, parts, u64::MAX)
            .await
    }

    /// Those that have any of it.
    fn holders_of(&self, (ledger, entries): &Stretch) -> Vec<NodeName> {
        let overlaps = |run: &Range<Lsn>| run.start < entries.end && entries.start < run.end;
        let holders = self.held.iter().filter(|(_, it)| it.number == *ledger && it.held.iter().any(overlaps));
        holders.map(|(server, _)| (*server).clone()).collect()
    }

    /// Who its members were is lost with the registry, and matters only while a ledger is open. One whose entries may lack a
    /// quorum gets stand-ins to give them to.
    fn ledger_of(&self, stretch: &Stretch, acknowledged: Lsn) -> Ledger {
        let (copies, roster, mut stand_ins) =
            (self.client.settings.copies, self.client.roster(), self.holders_of(stretch));
        if stretch.1.end > acknowledged {
            let mut servers = ring(&roster, &BTreeSet::new(), &self.client.node);
            servers.sort_by_key(|it| !stand_ins.contains(&it.name));
            for server in on_distinct_machines(servers, |it| it.machine.clone()).into_iter().take(copies) {
                stand_ins.extend((!stand_ins.contains(&server.name)).then(|| server.name.clone()));
            }
        }
        Ledger { number: stretch.0, first: stretch.1.start, copies, members: Vec::new(), stand_ins }
    }
}
