//! Keeps owners from acting on a registry that has gone back in time.
//!
//! Every answer to a survey or a fence says what the registry has confirmed to that server. The answers are
//! remembered, because a server that finds the registry stale exits, and the only ones left may be those that have not
//! noticed yet.
//!
//! A ledger's members may have been down or cut off for all the time that the registry lacks, while the log went on with
//! others. So a takeover that finds no witness of that time must hear from enough other servers to meet one of those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{BootId, LogId, Lsn, NodeName, OwnerEpoch, Result};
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

/// Returns once `ledger` [is witnessed](is_witnessed), or too few servers are silent to have acknowledged an entry by
/// themselves, or all of those are declared lost. Until then it tells `waiting` which are awaited. A server that knows
/// the registry to be stale does not start, and so stays among them. Gives the answers that it has had.
pub(crate) async fn await_witness(
    client: &LogClient,
    log: LogId,
    ledger: &Ledger,
    waiting: impl Fn(Vec<NodeName>),
) -> Result<Answers> {
    let (env, needed) = (&client.env, quorum(ledger.copies));
    let mut heard = Answers::new();
    // Only if the prompt answers are not enough does it wait for the slow ones.
    let mut enough = needed;
    loop {
        let (servers, suffice) =
            (client.roster().keys().cloned().collect(), |it: &_| is_witnessed(ledger, it));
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

/// Says so if a server has been told, in a later ledger than `open`, of acknowledged entries from its `end` on.
///
/// A roll that the registry never took leaves a later ledger too, but all that it acknowledged is also in `open`.
/// The ledger of an owner after `epoch` shows only that this one has been superseded.
pub(crate) fn find_lost_ledger<'a>(
    open: &Ledger,
    end: Lsn,
    epoch: OwnerEpoch,
    answers: impl IntoIterator<Item = (&'a NodeName, &'a Holdings)>,
) -> Option<String> {
    answers.into_iter().find_map(|(server, holdings)| {
        let (ledger, acknowledged) = holdings.latest?;
        (ledger > open.number && ledger.owner() <= epoch && acknowledged > end).then(|| {
            format!(
                "log server {server} has acknowledged entries in ledger {ledger}, which the registry lacks"
            )
        })
    })
}
