//! Finds a log again from what its servers hold, when a stale registry lacks any of its ledgers or truncations.
//!
//! This is only for a cluster that is read-only. A log that went back to what its record says would name objects that
//! have been deleted, and disagree with the other logs. So it always goes forward to its newest state.
//!
//! The entries are put in order by `line`. The replay starts at the last whole snapshot. That is at or
//! after the true checkpoint, so it meets nothing that a takeover had left out and a truncation has since uncovered.

use std::ops::Range;
use std::time::Duration;

use anabranch_model::{LogId, Lsn, OwnerEpoch, Result};
use anabranch_registry::records::{Ledger, LogRecord, LostDisk};
use anabranch_wire::calls::log_server::{GetReplicaStatus, Parts};

use crate::batch::{begins_snapshot, ends_snapshot};
use crate::line::{Lines, Stretch};
use crate::lost_disk::not_declared_lost;
use crate::read::LedgerRead;
use crate::settings::LEAST_QUORUM;
use crate::survey::Answers;
use crate::{LogClient, Wait};

const RETRY_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Rediscovered {
    /// Oldest first, and never empty. The last is closed at `end`.
    pub ledgers: Vec<Ledger>,
    pub checkpoint: Lsn,
    pub end: Lsn,
}

/// Gives `None` if `record` names all that the servers have of the log, or they have no snapshot to start from. A log
/// without a ledger on record would then begin again, empty, so that waits for as long as any server holds part of it.
pub(crate) async fn rediscover(
    client: &LogClient,
    log: LogId,
    record: &LogRecord,
    waiting: &(dyn Fn(Wait) + Sync),
) -> Result<Option<Rediscovered>> {
    loop {
        client.roster_known().await;
        let answers = client.survey_all(GetReplicaStatus::of(log), usize::MAX).await;
        let line = match choose_line(client, log, &answers).await {
            Ok(line) => line,
            Err(error) => {
                waiting(Wait::Unreadable(error));
                client.env.sleep(RETRY_AFTER).await;
                continue;
            }
        };
        // The log may have moved to any server, and what is settled here is settled for good.
        let silent = client.roster().keys().filter(|it| !answers.contains_key(*it)).cloned().collect();
        let silent = not_declared_lost(&client.registry, silent).await?;
        // Servers that have missed a truncation still have the log's start. One of any quorum has what came later, unless
        // it has lost its disk or gone back to an old one. Only a member that has not restarted can have done neither.
        let members = record.ledgers.last().map_or(&[][..], |open| &open.members);
        let sound = members
            .iter()
            .filter(|it| answers.get(&it.server).is_some_and(|now| now.identity == it.identity));
        let others = client.roster().len().saturating_sub(sound.count());
        let reaches_start = line.first().is_some_and(|(_, entries)| entries.start <= record.start);
        // A log that began after the backup has no ledger on record, so all of it must be found again.
        let is_unrecorded = record.ledgers.is_empty();
        let has_all = reaches_start && !is_unrecorded && (silent.is_empty() || others < LEAST_QUORUM);
        // A later owner has ended the record's ledger, even if all that is left of its own is detached.
        let open = record.ledgers.last().map(|it| it.number);
        let has_gone_on =
            line.last().map(|(ledger, _)| *ledger) > open || last_owner(&answers) > open.map(|it| it.owner());
        if has_all && !has_gone_on {
            return Ok(None);
        }
        let beginning = reaches_start.then_some(record.checkpoint);
        match silent.first().filter(|_| !has_all) {
            Some(server) => waiting(Wait::Salvage(format!(
                "log server {server}, which may have what is left of the log. Start it, or run `{}`",
                LostDisk::COMMAND
            ))),
            None if answers.is_empty() => waiting(Wait::Salvage("log servers".into())),
            None => match find_checkpoint(client, log, &line, &answers, beginning).await {
                Ok(None) if is_unrecorded && !line.is_empty() => waiting(Wait::Salvage(format!(
                    "a log server with its first entry or a whole snapshot: those that answer have only entries from {} on",
                    line[0].1.start
                ))),
                Ok(found) => return Ok(found),
                Err(error) => waiting(Wait::Unreadable(error)),
            },
        }
        client.env.sleep(RETRY_AFTER).await;
    }
}

fn last_owner(answers: &Answers) -> Option<OwnerEpoch> {
    answers.values().filter_map(|it| Some(it.held.last()?.0.owner())).max()
}

async fn choose_line(client: &LogClient, log: LogId, answers: &Answers) -> Result<Vec<Stretch>> {
    let (held, last) = (answers.values().flat_map(|it| it.held.iter().cloned()), last_owner(answers));
    // A server knows how far a ledger was acknowledged only once it holds some of it. If none knows, nothing is detached.
    let acknowledged = answers.values().filter_map(|it| {
        let (ledger, acknowledged) = it.latest?;
        (it.held.last()?.0 == ledger && Some(ledger.owner()) == last).then_some(acknowledged)
    });
    let Lines { detached, attached } = Lines::of(held, acknowledged.max().unwrap_or(Lsn(u64::MAX)));
    for line in detached {
        if find_checkpoint(client, log, &line, answers, None).await?.is_some() {
            return Ok(line);
        }
    }
    Ok(attached)
}

/// A log that has no snapshot is replayed from its `beginning`, if that is given.
async fn find_checkpoint(
    client: &LogClient,
    log: LogId,
    line: &[Stretch],
    answers: &Answers,
    beginning: Option<Lsn>,
) -> Result<Option<Rediscovered>> {
    let (mut ledgers, mut snapshot, mut next) = (Vec::new(), LastSnapshot::default(), Lsn(0));
    for &(number, Range { start, end }) in line {
        let holders = answers.iter().filter(|(_, it)| it.held.iter().any(|(ledger, _)| *ledger == number));
        let servers = Vec::from_iter(holders.map(|(server, _)| server.clone()));
        let source = LedgerRead { client, log, ledger: number, servers };
        next = start;
        while next < end {
            for entry in source.read(next..end, Parts::Heads, u64::MAX).await? {
                snapshot.note(next, &entry.head);
                next = next.next();
            }
        }
        // Who its members were is lost with the registry, and matters only while a ledger is open.
        let (copies, stand_ins) = (client.settings.copies, source.servers);
        ledgers.push(Ledger { number, first: start, copies, members: Vec::new(), stand_ins });
    }
    Ok(snapshot.start().or(beginning).map(|checkpoint| Rediscovered { ledgers, checkpoint, end: next }))
}

/// Finds the last whole snapshot among consecutive entries.
#[derive(Default)]
pub struct LastSnapshot {
    begun: Option<Lsn>,
    whole: Option<Lsn>,
}

impl LastSnapshot {
    pub fn note(&mut self, lsn: Lsn, head: &[u8]) {
        self.begun = begins_snapshot(head).then_some(lsn).or(self.begun);
        self.whole = self.begun.filter(|_| ends_snapshot(head)).or(self.whole);
    }

    pub fn start(&self) -> Option<Lsn> {
        self.whole
    }
}
