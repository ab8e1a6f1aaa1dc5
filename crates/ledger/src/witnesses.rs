//! Keeps owners from acting on a registry that has gone back in time.
//!
//! Every answer to a survey or a fence says what the registry has confirmed to that server. The answers are
//! remembered, because a server that finds the registry stale exits, and the only ones left may be those that have not
//! noticed yet.
//!
//! A ledger's members may have been down or cut off for all the time that the registry lacks, while the log went on with
//! others. So a takeover that finds no witness of that time must hear from enough other servers to meet one of those.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{BootId, LedgerNumber, LogId, Lsn, NodeName, OwnerEpoch, Result};
use anabranch_registry::records::{Ledger, Member};
use anabranch_registry::{Marks, Registry};
use anabranch_wire::calls::log_server::{ConfirmedMarks, Holdings, Recency, StillOpen, Survey};
use parking_lot::Mutex;

use crate::LogClient;
use crate::lost_disk::not_declared_lost;
use crate::settings::quorum;
use crate::survey::Answers;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What each log server last said. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Witnesses {
    marks: Arc<Mutex<BTreeMap<NodeName, ConfirmedMarks>>>,
    uptimes: Arc<Mutex<BTreeMap<NodeName, (BootId, Duration)>>>,
}

impl Witnesses {
    pub fn note(&self, server: &NodeName, confirmed: ConfirmedMarks) {
        self.marks.lock().insert(server.clone(), confirmed);
    }

    pub fn note_holdings(&self, server: &NodeName, holdings: &Holdings) {
        self.note(server, holdings.confirmed);
        self.uptimes.lock().insert(server.clone(), (holdings.identity.boot, holdings.recency.uptime));
    }

    pub fn still_open(&self, ledger: &Ledger) -> StillOpen {
        let uptimes = self.uptimes.lock();
        let as_of = ledger.members.iter().filter_map(|member| uptimes.get(&member.server).copied());
        StillOpen { ledger: ledger.number, as_of: as_of.collect() }
    }

    /// Fails if the registry lacks something that it has confirmed. Waits for it for as long as it takes.
    pub async fn require_current(&self, registry: &Registry) -> Result<()> {
        // What is heard during the read may be later than the read.
        let heard = self.marks.lock().clone();
        let marks = Marks::read(registry).await?;
        heard.iter().try_for_each(|(server, confirmed)| marks.require(server, *confirmed))
    }
}

/// Whether some server has kept reading the registry since `ledger` was last known to be open. Had the log gone on in
/// a time that the registry lacks, that server would have seen the marks of that time.
fn is_witnessed(ledger: &Ledger, answers: &Answers) -> bool {
    let age = |member: &Member| {
        let recency = answers.get(&member.server).filter(|now| now.identity == member.identity)?.recency;
        // The ledger is bound to this boot, so it was open at some time since.
        Some(recency.still_open.filter(|it| it.0 == ledger.number).map_or(recency.uptime, |it| it.1))
    };
    let read_for = answers.values().map(|it| it.recency.registry_read_for).max().unwrap_or_default();
    ledger.members.iter().filter_map(age).any(|age| age <= read_for.saturating_add(Recency::LONGEST_GAP))
}

/// Whether a `quorum` of servers have kept reading the registry ever since they first started. Had a log begun in a time
/// that the registry lacks, they would have seen the marks of that time.
fn is_first_start(quorum: usize, answers: &Answers) -> bool {
    let has_seen_all = |Holdings { identity, recency, .. }: &&Holdings| {
        identity.is_first_boot()
            && recency.uptime <= recency.registry_read_for.saturating_add(Recency::LONGEST_GAP)
    };
    answers.values().filter(has_seen_all).count() >= quorum
}

/// Whether `answers` are enough for a log to begin, so that [`await_witness`] need ask no one.
pub(crate) fn may_begin(client: &LogClient, answers: &Answers) -> bool {
    let needed = quorum(client.settings.copies);
    is_first_start(needed, answers)
        || client.roster().keys().filter(|it| !answers.contains_key(*it)).count() < needed
}

/// Returns once `ledger` [is witnessed](is_witnessed), or the log has none in a [first start](is_first_start), or too few servers are silent to have acknowledged an entry by
/// themselves, or all of those are declared lost. Until then it tells `waiting` which are awaited. A server that knows
/// the registry to be stale does not start, and so stays among them. Gives the answers that it has had.
pub(crate) async fn await_witness(
    client: &LogClient,
    log: LogId,
    ledger: Option<&Ledger>,
    waiting: impl Fn(Vec<NodeName>),
) -> Result<Answers> {
    let (env, needed) = (&client.env, quorum(ledger.map_or(client.settings.copies, |it| it.copies)));
    let suffice = |it: &_| ledger.map_or_else(|| is_first_start(needed, it), |open| is_witnessed(open, it));
    let mut heard = Answers::new();
    // Only if the prompt answers are not enough does it wait for the slow ones.
    let mut enough = needed;
    loop {
        let servers = client.roster().keys().cloned().collect();
        let answers = client.survey_until(Survey::of(log), servers, enough, suffice).await;
        let has_witness = suffice(&answers);
        heard.extend(answers);
        let silent = Vec::from_iter(client.roster().keys().filter(|it| !heard.contains_key(*it)).cloned());
        // A process that has yet to read the list of servers has heard none.
        if has_witness || (silent.len() < needed && !client.roster().is_empty()) {
            return Ok(heard);
        }
        if std::mem::replace(&mut enough, usize::MAX) == usize::MAX {
            let silent = not_declared_lost(&client.registry, silent).await?;
            // A server that is declared lost may have made a quorum with any that is not.
            // A cluster that can only be read is known to have a stale registry.
            if (silent.is_empty() && !heard.is_empty()) || client.find_salvage().await?.is_some() {
                return Ok(heard);
            }
            waiting(silent);
            env.sleep(RETRY_AFTER).await;
        }
    }
}

/// Entries that a server has in a ledger which the registry lacks.
pub(crate) struct Stray {
    pub server: NodeName,
    pub ledger: LedgerNumber,
    pub entries: Range<Lsn>,
}

/// The entries that follow the `end` of `open` in its owner's later ledgers, in order, if no witness vouches for it.
///
/// Either the registry never took the roll, or it has lost it and they may have been acknowledged. Keeping them is right
/// in both cases, since an owner gives every ledger the same entries. If the log is known to have gone back, none is kept.
pub(crate) fn find_strays(open: &Ledger, mut end: Lsn, answers: &Answers) -> Vec<Stray> {
    let mut latest = answers.values().filter_map(|holdings| holdings.latest);
    if is_witnessed(open, answers) || latest.any(|latest| shows_loss(open, end, latest)) {
        return Vec::new();
    }
    let runs = answers.iter().flat_map(|(server, it)| it.held.iter().map(move |run| (server, run)));
    let later = runs.filter(|(_, (ledger, _))| *ledger > open.number);
    let next = || {
        let holders = later.clone().filter(|(_, (_, run))| run.contains(&end));
        let (server, (ledger, run)) = holders.max_by_key(|(_, (_, run))| run.end)?;
        let entries = std::mem::replace(&mut end, run.end)..run.end;
        Some(Stray { server: server.clone(), ledger: *ledger, entries })
    };
    std::iter::from_fn(next).collect()
}

/// An owner's first ledger is in the registry before it has any entry. A roll that the registry never took leaves a later
/// ledger, but all that it acknowledged is also in `open`.
fn shows_loss(open: &Ledger, end: Lsn, (ledger, acknowledged): (LedgerNumber, Lsn)) -> bool {
    ledger.owner() > open.number.owner() || (ledger > open.number && acknowledged > end)
}

/// Says so if a server has a ledger which [shows](shows_loss) that the log went on after `open`, or any if none is open.
///
/// The ledger of an owner after `epoch` shows only that this one has been superseded.
pub(crate) fn find_lost_ledger<'a>(
    open: Option<&Ledger>,
    end: Lsn,
    epoch: OwnerEpoch,
    answers: impl IntoIterator<Item = (&'a NodeName, &'a Holdings)>,
) -> Option<String> {
    answers.into_iter().find_map(|(server, holdings)| {
        let (ledger, acknowledged) = holdings.latest?;
        (ledger.owner() <= epoch && open.is_none_or(|open| shows_loss(open, end, (ledger, acknowledged))))
            .then(|| format!("log server {server} has entries in ledger {ledger}, which the registry lacks"))
    })
}
