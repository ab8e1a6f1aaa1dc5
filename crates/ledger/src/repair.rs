//! Brings closed ledgers back to their full number of copies, unasked.
//!
//! A server that is there but short is given what it lacks. One that is away, is draining, takes no copies or shares
//! a machine with another holder gets a stand-in, and so does one that shares a zone while another zone has no copy. A
//! stand-in is named in the registry before it is given anything, so that no copy is ever out of a reader's sight.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Error, Lsn, NodeName, Result};
use anabranch_registry::records::{Ledger, LogRecord, Member};
use anabranch_wire::calls::log_server::{Parts, SpaceClass};

use crate::copier::Copier;
use crate::ensemble::{Candidate, is_cramped};
use crate::failure_domains::quorum_stays;
use crate::ranges::{holds_all, missing_from};
use crate::shared::Shared;
use crate::survey::Answers;
use crate::{FailureDomains, LogClient, LogReader, Stopped};

/// A server that takes this long over one batch of copies is left until the next round.
const COPY_TIMEOUTS: u32 = 10;

pub(crate) async fn keep_copies(log: &Arc<Shared>) -> Result<Infallible, Stopped> {
    let LogClient { env, settings, .. } = &log.client;
    let (mut short_since, mut refusals) = (BTreeMap::new(), Refusals::default());
    loop {
        env.sleep_roughly(settings.upkeep_interval).await;
        let record = log.record();
        short_since.retain(|number, _| record.ledgers.iter().any(|ledger| ledger.number == *number));
        if record.closed_ledgers().next().is_none() {
            continue;
        }
        // One survey serves the whole round, since each waits for every server that is away. Servers that are far
        // along the ring are asked only once the near ones have failed to make good a ledger.
        let near = BTreeSet::from_iter(record.servers().cloned().chain(log.client.nearest_servers()));
        let is_overdue = |since: &Instant| env.now() >= *since + 2 * settings.repair_after;
        let answers = match short_since.values().any(is_overdue) {
            true => log.client.survey_all(log.survey_request(), usize::MAX).await,
            false => log.client.survey(log.survey_request(), Vec::from_iter(near), usize::MAX).await,
        };
        let is_sound = |server: &&NodeName| log.client.is_staying(server) && !log.client.is_avoided(server);
        let zones = log.client.zones_of(answers.keys().filter(is_sound));
        refusals.begin_round();
        for (ledger, entries) in record.closed_ledgers() {
            let is_whole = |server: &&NodeName| {
                answers.get(*server).is_some_and(|held| holds_all(held, ledger.number, entries.clone()))
            };
            let holders = || ledger.servers().filter(|it| log.client.is_staying(it)).filter(is_whole);
            let whole = log.client.machines_of(holders());
            let is_spread = log.client.spread_of(holders()) >= zones.min(ledger.copies);
            let is_at_risk = !quorum_stays(&log.client.roster(), ledger.copies, holders());
            if whole >= ledger.copies && is_spread && !is_at_risk {
                short_since.remove(&ledger.number);
                continue;
            }
            let since = *short_since.entry(ledger.number).or_insert(env.now());
            if is_at_risk || env.now() >= since + settings.repair_after {
                repair(log, ledger, entries, &answers, &mut refusals).await?;
            }
        }
    }
}

/// Servers that answer surveys but take no copies, as with a disk that is stuck or full.
#[derive(Default)]
struct Refusals {
    since: BTreeMap<NodeName, Instant>,
    /// Each failure can take long, so a server gets one in a round.
    this_round: BTreeSet<NodeName>,
}

impl Refusals {
    /// Forgets the servers that did not fail in the last round.
    fn begin_round(&mut self) {
        let failed = std::mem::take(&mut self.this_round);
        self.since.retain(|server, _| failed.contains(server));
    }

    fn note(&mut self, server: &NodeName, tried_at: Instant) {
        self.this_round.insert(server.clone());
        self.since.entry(server.clone()).or_insert(tried_at);
    }

    fn is_lasting(&self, server: &NodeName, client: &LogClient) -> bool {
        self.since.get(server).is_some_and(|since| client.env.now() >= *since + client.settings.repair_after)
    }
}

enum Unfilled {
    Unreadable(Error),
    Refused(Error),
}

async fn repair(
    log: &Arc<Shared>,
    ledger: &Ledger,
    entries: Range<Lsn>,
    answers: &Answers,
    refusals: &mut Refusals,
) -> Result<(), Stopped> {
    let client = &log.client;
    let mut usable = answers.clone();
    usable.retain(|server, holdings| {
        let is_whole = || holds_all(holdings, ledger.number, entries.clone());
        client.is_staying(server) && (!refusals.is_lasting(server, client) || is_whole())
    });
    add_stand_ins(log, ledger, &usable).await?;
    // A copy on a draining server counts for nothing, and a slow disk is a likely reason for the drain.
    let staying = ledger.servers().filter(|server| client.is_staying(server));
    for (server, holdings) in staying.filter_map(|server| Some((server, answers.get(server)?))) {
        let member = Member { server: server.clone(), identity: holdings.identity };
        for gap in missing_from(holdings, ledger.number, entries.clone()) {
            if refusals.this_round.contains(server) {
                break;
            }
            let began = client.env.now();
            let error = match fill(log, ledger, &member, gap).await {
                Ok(()) => {
                    refusals.since.remove(server);
                    continue;
                }
                Err(Unfilled::Unreadable(error)) => error,
                Err(Unfilled::Refused(error)) => {
                    refusals.note(server, began);
                    error
                }
            };
            tracing::warn!(log = %log.id, %server, %error, "cannot repair a ledger yet");
        }
    }
    Ok(())
}

/// Names enough stand-ins for the ledger to have a `usable` server on a machine for each copy, in as many zones
/// as can be. The next round fills them.
async fn add_stand_ins(log: &Shared, ledger: &Ledger, usable: &Answers) -> Result<(), Stopped> {
    let client = &log.client;
    let is_holder = |server: &NodeName| ledger.servers().any(|holder| holder == server);
    let mut candidates = client.candidates(usable);
    candidates.retain(|it| is_holder(&it.member.server) || !is_cramped(it.room));
    let cost = |it: &Candidate, in_zone| {
        let is_new = !is_holder(&it.member.server);
        (is_new && it.sick, in_zone, is_new)
    };
    let domains = FailureDomains::new(ledger.copies, client.roster().values().map(|it| &it.zone));
    let mut chosen =
        FailureDomains::machines_only(ledger.copies).spread(candidates.clone(), Candidate::place, cost);
    if !domains.is_quorum(chosen.iter().map(Candidate::place)) {
        // A sick server in another zone is better than none.
        let mut others = domains.spread(candidates, Candidate::place, cost);
        others.retain(|other| chosen.iter().all(|it| it.member != other.member));
        chosen.extend(others);
    }
    let added = Vec::from_iter(chosen.into_iter().map(|it| it.member.server).filter(|it| !is_holder(it)));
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

async fn fill(
    log: &Arc<Shared>,
    ledger: &Ledger,
    target: &Member,
    mut gap: Range<Lsn>,
) -> Result<(), Unfilled> {
    let client = &log.client;
    let copier = Copier {
        client,
        log: log.id,
        owner: log.epoch,
        ledger: ledger.number,
        acknowledged: ledger.first,
        space_class: SpaceClass::Data,
    };
    loop {
        gap.start = gap.start.max(log.record().start);
        if gap.is_empty() {
            return Ok(());
        }
        let entries =
            LogReader::new(log).read(gap.clone(), Parts::Whole).await.map_err(Unfilled::Unreadable)?;
        let sent = client
            .env
            .timeout(client.settings.rpc_timeout * COPY_TIMEOUTS, copier.send(target, &entries))
            .await;
        sent.unwrap_or_else(|| Err(Error::Unavailable("the server is too slow".into())))
            .map_err(Unfilled::Refused)?;
        client.env.count("ledger_repaired");
        gap.start += entries.len() as u64;
    }
}
