//! Brings closed ledgers back to their full number of copies, unasked.
//!
//! A server that is there but short is given what it lacks. One that is away or draining gets a stand-in, which is
//! named in the registry before it is given anything, so that no copy is ever out of a reader's sight.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use anabranch_model::{Error, Lsn, NodeName, Result};
use anabranch_registry::records::{Ledger, LogRecord, Member};
use anabranch_wire::calls::log_server::{Parts, Urgency};

use crate::copier::Copier;
use crate::log::Shared;
use crate::ranges::missing_from;
use crate::selection::{is_cramped, on_distinct_machines};
use crate::settings::quorum;
use crate::survey::Answers;
use crate::{LogClient, LogReader, Stopped};

/// A server that takes this long over one batch of copies is left until the next round.
const COPY_PATIENCES: u32 = 10;

pub(crate) async fn keep_copies(log: &Arc<Shared>) -> Result<Infallible, Stopped> {
    let LogClient { env, settings, .. } = &log.client;
    let mut short_since = BTreeMap::new();
    loop {
        env.sleep(settings.upkeep_interval).await;
        let record = log.record();
        short_since.retain(|number, _| record.ledgers.iter().any(|ledger| ledger.number == *number));
        if record.closed_ledgers().next().is_none() {
            continue;
        }
        // One survey serves the whole round, since each waits for every server that is away.
        let answers = log.client.survey_all(log.survey_request(), usize::MAX).await;
        for (ledger, entries) in record.closed_ledgers() {
            let is_whole = |server: &&NodeName| {
                answers
                    .get(*server)
                    .is_some_and(|held| missing_from(held, ledger.number, entries.clone()).is_empty())
            };
            let whole = ledger.servers().filter(|it| log.client.is_staying(it)).filter(is_whole).count();
            if whole >= ledger.copies {
                short_since.remove(&ledger.number);
                continue;
            }
            let since = *short_since.entry(ledger.number).or_insert(env.now());
            if whole < quorum(ledger.copies) || env.now() >= since + settings.repair_after {
                repair(log, ledger, entries, &answers).await?;
            }
        }
    }
}

async fn repair(
    log: &Arc<Shared>,
    ledger: &Ledger,
    entries: Range<Lsn>,
    answers: &Answers,
) -> Result<(), Stopped> {
    let present: Vec<_> =
        ledger.servers().filter_map(|server| Some((server, answers.get(server)?))).collect();
    if present.iter().filter(|(server, _)| log.client.is_staying(server)).count() < ledger.copies {
        add_stand_ins(log, ledger, answers).await?;
    }
    for (server, holdings) in present {
        let member = Member { server: server.clone(), identity: holdings.identity };
        for gap in missing_from(holdings, ledger.number, entries.clone()) {
            if let Err(error) = fill(log, ledger, &member, gap).await {
                tracing::warn!(log = %log.id, %server, %error, "cannot repair a ledger yet");
            }
        }
    }
    Ok(())
}

/// Names enough stand-ins to make up for the servers that are away or draining. The next round fills them.
async fn add_stand_ins(log: &Shared, ledger: &Ledger, answers: &Answers) -> Result<(), Stopped> {
    let client = &log.client;
    let is_new = |server: &NodeName| ledger.servers().all(|holder| holder != server);
    let roster = client.roster();
    let holders = ledger.servers().filter_map(|server| roster.get(server));
    let taken: Vec<_> = holders.filter(|holder| !holder.draining).map(|holder| &holder.machine).collect();
    let mut spares = client.candidates(answers);
    spares.retain(|spare| !spare.shunned);
    let wanted =
        ledger.copies.saturating_sub(spares.iter().filter(|spare| !is_new(&spare.member.server)).count());
    spares.retain(|spare| {
        is_new(&spare.member.server) && !taken.contains(&&spare.machine) && !is_cramped(spare.room)
    });
    let spares = on_distinct_machines(spares, |spare| spare.machine.clone());
    let added: Vec<_> = spares.into_iter().take(wanted).map(|spare| spare.member.server).collect();
    if added.is_empty() {
        return Ok(());
    }
    client.env.count("ledger_stand_in_added");
    let add = |record: &mut LogRecord| {
        if let Some(ledger) = record.ledgers.iter_mut().find(|known| known.number == ledger.number) {
            ledger.stand_ins.extend(added);
        }
    };
    log.update(&mut *log.ownership.lock().await, add).await
}

async fn fill(log: &Arc<Shared>, ledger: &Ledger, target: &Member, mut gap: Range<Lsn>) -> Result<()> {
    let client = &log.client;
    let copier = Copier {
        client,
        log: log.id,
        owner: log.epoch,
        ledger: ledger.number,
        acknowledged: ledger.first,
        urgency: Urgency::Data,
    };
    loop {
        gap.start = gap.start.max(log.record().start);
        if gap.is_empty() {
            return Ok(());
        }
        let entries = LogReader::new(log).read(gap.clone(), Parts::Whole).await?;
        let sent = client
            .env
            .timeout(client.settings.patience * COPY_PATIENCES, copier.send(target, &entries))
            .await;
        sent.unwrap_or_else(|| Err(Error::Unavailable("the server is too slow".into())))?;
        client.env.count("ledger_repaired");
        gap.start += entries.len() as u64;
    }
}
