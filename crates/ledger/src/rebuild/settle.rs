//! Makes a log that has been found again as safe as one that a takeover has ended.

use std::ops::Range;

use anabranch_model::{Error, LedgerNumber, Lsn, NodeName, Result};
use anabranch_registry::rebuild::PlannedLog;
use anabranch_registry::records::{Ledger, LogRecord, Member, Owner};
use anabranch_wire::calls::log_server::{GetReplicaStatus, Parts, SpaceClass};
use futures::future::join_all;

use crate::LogClient;
use crate::copier::Copier;
use crate::ensemble::choose;
use crate::ranges::missing_from;
use crate::read::LedgerRead;
use crate::settings::quorum;
use crate::survey::Answers;

/// Gives the log's record, which ends in an empty ledger that the first owner takes over like any other. The servers must be
/// running. It may be repeated after any error.
pub async fn settle(client: &LogClient, log: &PlannedLog) -> Result<LogRecord> {
    let (number, copies) = (LedgerNumber::new(log.epoch, 1), client.settings.copies);
    let open = Ledger { number, first: log.end, copies, members: Vec::new(), stand_ins: Vec::new() };
    let ledgers = [&log.ledgers[..], &[open]].concat();
    let mut record = LogRecord {
        start: ledgers[0].first,
        checkpoint: log.checkpoint,
        snapshot_bytes: log.snapshot_bytes,
        ledgers,
        ..LogRecord::new(Owner::none(log.epoch))
    };
    let truncation = GetReplicaStatus { start: record.log_start(), ..GetReplicaStatus::of(log.id) };
    let answers = client.survey_all(GetReplicaStatus::of(log.id), usize::MAX).await;
    for (ledger, entries) in record.closed_ledgers() {
        let gaps =
            ledger.servers().filter_map(|it| answers.get(it)).fold(vec![entries.clone()], |gaps, held| {
                gaps.into_iter().flat_map(|gap| missing_from(held, ledger.number, gap)).collect()
            });
        if let Some(gap) = gaps.first() {
            return Err(Error::Unavailable(format!(
                "no log server answers with entry {} of log {}",
                gap.start, log.id
            )));
        }
        let tail = entries.start.max(log.acknowledged)..entries.end;
        if !tail.is_empty() {
            bring_to_quorum(client, log, ledger, tail, &answers, &truncation).await?;
        }
    }
    let answers = client.survey_all(truncation, usize::MAX).await;
    let too_few =
        || Error::Unavailable(format!("log {} needs log servers on {} machines", log.id, quorum(copies)));
    let chosen = choose(client.candidates(&answers), copies).ok_or_else(too_few)?;
    record.ledgers.last_mut().expect("one was opened").members =
        chosen.into_iter().map(|it| it.member).collect();
    Ok(record)
}

/// A server is told of the `truncation` early only if it takes no copies without. The log's start may rest on these very
/// entries, and a rebuild that had to begin again without them would need what lies before it.
async fn bring_to_quorum(
    client: &LogClient,
    log: &PlannedLog,
    ledger: &Ledger,
    entries: Range<Lsn>,
    answers: &Answers,
    truncation: &GetReplicaStatus,
) -> Result<()> {
    let source = LedgerRead { client, log: log.id, ledger: ledger.number, servers: ledger.stand_ins.clone() };
    let mut copies = Vec::new();
    while (copies.len() as u64) < entries.end - entries.start {
        copies.extend(
            source.read(entries.start + copies.len() as u64..entries.end, Parts::Whole, u64::MAX).await?,
        );
    }
    let copier = Copier {
        client,
        log: log.id,
        owner: log.epoch,
        ledger: ledger.number,
        acknowledged: log.acknowledged,
        space_class: SpaceClass::Reclaim,
    };
    let give = async |server: &NodeName| {
        let member = Member { server: server.clone(), identity: answers.get(server)?.identity };
        if copier.send(&member, &copies).await.is_err() {
            client.call_server(server, truncation).await.ok()?;
            copier.send(&member, &copies).await.ok()?;
        }
        Some(member.server)
    };
    let holders = join_all(ledger.servers().map(give)).await;
    if client.machines_of(holders.iter().flatten()) < quorum(ledger.copies) {
        return Err(Error::Unavailable(format!(
            "too few log servers take copies of the end of log {}",
            log.id
        )));
    }
    Ok(())
}
