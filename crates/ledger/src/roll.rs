//! Moves the log to a new ledger whenever a better set of servers exists.
//!
//! A roll begins only once the keepers and the registry have answered. Appends then go to both ledgers until they have the
//! new one. So a roll that keeps a quorum of the old members costs no stall, even if they fail in the middle of it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Lsn, NodeName};
use anabranch_platform::Task;
use anabranch_registry::records::{Ledger, LogRecord, LogServerRecord};
use anabranch_wire::calls::log_server::GetReplicaStatus;
use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};

use crate::ensemble::{Candidate, choose, is_better, is_cramped};
use crate::ranges::holds_all;
use crate::shared::Shared;
use crate::survey::Answers;

use crate::window::{Follower, Health};
use crate::{LogClient, Stopped, replicator};

/// A server that fails to keep up again and again is shunned for up to this many upkeep intervals.
const MAX_SHUN_INTERVALS: u32 = 16;
/// A server may leave this many ledgers short before it must wait longer to be tried again.
const TOLERATED_SHORT_LEDGERS: usize = 3;
/// With the usual interval, that comes to about twelve days.
const MAX_PROBATION_DOUBLINGS: usize = 20;
/// Keeps a flapping server from flooding the registry with rolls.
const LOOKS_PER_INTERVAL: u32 = 20;

pub(crate) async fn keep_best_servers(
    log: &Arc<Shared>,
    mut feeds: Vec<Task>,
) -> Result<Infallible, Stopped> {
    let LogClient { env, settings, .. } = &log.client;
    let (mut roster, mut avoided) = (log.client.roster.clone(), log.client.avoided.subscribe());
    let mut shunned = Shunned::default();
    let mut next_tick = env.now();
    // The entry that was waiting at the last roll, and how long the next ledger gets if it is waiting still.
    let (mut resent, mut grace) = (None, settings.upkeep_interval);
    admit_members(log).await?;
    loop {
        if env.now() >= next_tick {
            next_tick = env.rough_deadline(settings.upkeep_interval);
            let stalled = log.window.lock().tick();
            stalled.into_iter().for_each(|server| shunned.add(server, env.now(), settings.upkeep_interval));
        }
        if let Some(chosen) = find_better(log, &mut shunned).await {
            roll(log, chosen, &mut feeds).await?;
            let oldest = log.window.lock().oldest_unacknowledged();
            match std::mem::replace(&mut resent, oldest).filter(|lsn| Some(*lsn) == oldest) {
                Some(lsn) => {
                    let began = env.now();
                    grace = (grace * 2).min(settings.upkeep_interval * MAX_SHUN_INTERVALS);
                    await_entry(log, lsn, grace).await;
                    shunned.prolong(env.now() - began);
                }
                None => grace = settings.upkeep_interval,
            }
        }
        env.sleep(settings.upkeep_interval / LOOKS_PER_INTERVAL).await;
        tokio::select! {
            biased;
            () = log.troubled.notified() => {}
            _ = roster.changed() => {}
            _ = avoided.changed() => {}
            () = env.sleep_until(next_tick) => {}
        }
    }
}

/// Each roll sends what is unacknowledged again, and servers must store it again. If that is slow and not stuck, more
/// rolls only lengthen their queues. So they get `grace` to store it, for as long as a quorum of them is in touch.
async fn await_entry(log: &Shared, lsn: Lsn, grace: Duration) {
    let mut progress = log.progress.subscribe();
    let settled = progress.wait_for(|progress| progress.acknowledged > lsn || !progress.has_quorum);
    log.client.env.timeout(grace, settled).await;
}

async fn find_better(log: &Shared, shunned: &mut Shunned) -> Option<Vec<Candidate>> {
    let client = &log.client;
    let (env, copies) = (&client.env, client.settings.copies);
    let followers = || log.window.lock().newest_ledger().followers.clone();
    let note_enough = |are_enough| {
        log.progress.send_if_modified(|it| {
            std::mem::replace(&mut it.has_servers_to_roll_to, are_enough) != are_enough
        })
    };
    if is_ideal(client, &followers(), shunned) {
        note_enough(true);
        return None;
    }
    let acknowledged = log.window.lock().acknowledged();
    let answers = survey_for_better(log, &followers(), shunned).await;
    log.look_for_hole(acknowledged, &answers);

    let followers = followers();
    for follower in followers.iter().filter(|follower| follower.health == Health::LeftBehind) {
        env.count("ledger_member_left_behind");
        shunned.add(follower.member.server.clone(), env.now(), client.settings.upkeep_interval);
    }
    shunned.check_disks(log, &answers);
    let mut answering = client.candidates_with(&answers, &followers);
    let record = log.record();
    let is_unproven = |server: &NodeName| {
        shunned.has_ever_failed(server)
            && shunned.failed_within(server, probation(client, &record, &answers, server), env.now())
    };
    let mut candidates = shunning(answering.clone(), |server| {
        shunned.contains(server, env.now()) || shunned.awaits_write(server) || is_unproven(server)
    });
    // Without a third copy, trouble at either of the others stalls the log. So a doubtful one is soon tried again.
    let fit = candidates.iter().filter(|candidate| !candidate.shunned);
    let domains = client.failure_domains();
    if domains.count(fit.map(Candidate::place)) < copies {
        let is_shunned = |server: &NodeName| {
            shunned.failed_within(server, client.settings.upkeep_interval, env.now()) || is_unproven(server)
        };
        // It only makes up the number, or servers that are stuck could keep out the few that work.
        answering.sort_by_key(|candidate| shunned.contains(&candidate.member.server, env.now()));
        candidates = shunning(answering, is_shunned);
    }
    let is_usable = |candidate: &&Candidate| {
        followers.iter().any(|follower| follower.member == candidate.member && !follower.health.is_final())
    };
    let usable: Vec<_> = candidates.iter().filter(is_usable).cloned().collect();
    let usable = domains.spread(usable, Candidate::place, Candidate::cost);
    let chosen = choose(candidates, domains);
    note_enough(chosen.is_some());
    if chosen.is_none() && domains.limits_zones() {
        give_up_crowded_members(log, &followers);
    }
    chosen.filter(|chosen| is_better(chosen, &usable, followers.len(), copies))
}

/// A ledger that was opened before the cluster had its third zone may have a quorum in one. With no servers to roll to,
/// it must stop acknowledging.
fn give_up_crowded_members(log: &Shared, followers: &[Follower]) {
    let roster = log.client.roster();
    let members =
        Vec::from_iter(followers.iter().filter_map(|it| Some((roster.get(&it.member.server)?, it.health))));
    let kept = log.client.failure_domains().spread(
        members.clone(),
        |(server, _)| (&server.machine, &server.zone),
        |(_, health), _| (health.is_final(), *health != Health::Well),
    );
    for (server, _) in members.iter().filter(|it| !kept.contains(it)) {
        log.change_window(|window| {
            if let Some(follower) = window.follower(window.newest_ledger().number, &server.name) {
                follower.set_health(Health::Broken);
            }
        });
    }
}

/// A ledger whose members are all sound can gain only by servers that come earlier in the ring, or are in another zone.
/// While a zone is down every log is short of members, and they must not all keep asking every server.
async fn survey_for_better(log: &Shared, followers: &[Follower], shunned: &Shunned) -> Answers {
    let (client, copies) = (&log.client, log.client.settings.copies);
    let domains = client.failure_domains();
    let sound = followers.iter().filter(|it| is_sound(client, it, shunned)).count();
    if sound >= if domains.limits_zones() { domains.quorum() } else { copies } {
        client.survey(log.survey_request(), client.nearest_servers(), copies).await
    } else {
        client.survey_all(log.survey_request(), copies).await
    }
}

fn is_sound(client: &LogClient, Follower { member, health, room, .. }: &Follower, shunned: &Shunned) -> bool {
    *health == Health::Well
        && !is_cramped(*room)
        && client.is_staying(&member.server)
        && !client.is_avoided(&member.server)
        && !shunned.contains(&member.server, client.env.now())
}

/// How long after a failure a server is left out. Each try of one that stores nothing adds ledgers to the record, so this
/// doubles with every ledger that it has left short. Repair keeps offering it those, so it ends soon after the disk works.
fn probation(client: &LogClient, record: &LogRecord, answers: &Answers, server: &NodeName) -> Duration {
    let Some(holdings) = answers.get(server) else { return Duration::ZERO };
    let short = record.closed_ledgers().filter(|(ledger, entries)| {
        ledger.members.iter().any(|member| member.server == *server)
            && !holds_all(holdings, ledger.number, entries.clone())
    });
    match short.count().saturating_sub(TOLERATED_SHORT_LEDGERS) {
        0 => Duration::ZERO,
        excess => client.settings.upkeep_interval * (1 << excess.min(MAX_PROBATION_DOUBLINGS)),
    }
}

/// Whether no survey could find anything better.
fn is_ideal(client: &LogClient, followers: &[Follower], shunned: &Shunned) -> bool {
    if !followers.iter().all(|follower| client.is_staying(&follower.member.server)) {
        return false;
    }
    client.preferred_servers().iter().all(|server| {
        followers.iter().any(|it| it.member.identity == server.identity && is_sound(client, it, shunned))
    })
}

fn shunning(mut candidates: Vec<Candidate>, is_shunned: impl Fn(&NodeName) -> bool) -> Vec<Candidate> {
    candidates.iter_mut().for_each(|candidate| candidate.shunned |= is_shunned(&candidate.member.server));
    candidates
}

async fn roll(log: &Arc<Shared>, chosen: Vec<Candidate>, feeds: &mut Vec<Task>) -> Result<(), Stopped> {
    let mut ownership = log.ownership.lock().await;
    let (members, rooms): (Vec<_>, _) =
        chosen.into_iter().map(|candidate| (candidate.member, candidate.room)).unzip();
    let (number, copies) = (ownership.next_ledger_number(), log.client.settings.copies);
    let waiting = log.warn_once("a roll");
    let check_registry = || log.client.marks.require_still_current(&log.client.registry).err_into();
    futures::try_join!(check_registry(), ownership.check_claim(&waiting))?;
    let ledger = log.change_window(|window| {
        let ledger = Ledger { number, first: window.acknowledged(), copies, members, stand_ins: Vec::new() };
        window.begin_roll(&ledger, rooms);
        ledger
    });
    let new_feeds = replicator::start(log, &ledger);
    let servers: Vec<_> = ledger.servers().cloned().collect();
    ownership.update(|record| record.ledgers.push(ledger), &waiting).await?;
    futures::try_join!(check_registry(), admit_members(log))?;
    log.record.send_replace(Arc::new(ownership.record().clone()));
    log.change_window(|window| window.finish_roll());
    *feeds = new_feeds;
    tracing::info!(log = %log.id, ?servers, "rolled to a new ledger");
    log.client.env.count("ledger_rolled");
    Ok(())
}

/// For a ledger that the registry has. The roster will not do, since it may not have heard of a drain yet.
async fn admit_members(log: &Shared) -> Result<(), Stopped> {
    let followers = log.window.lock().newest_ledger().followers.clone();
    let newcomers = followers.iter().filter(|follower| !follower.is_admitted);
    let reads = newcomers.map(|it| log.client.registry.get_patiently::<LogServerRecord>(&it.member.server));
    let records = try_join_all(reads).await?.into_iter().flatten().map(|it| it.value);
    let staying = Vec::from_iter(records.filter(|it| !it.draining).map(|it| it.name));
    log.change_window(|window| window.admit(&staying));
    Ok(())
}

/// Servers that have failed to keep up. Each relapse doubles how long one is avoided.
#[derive(Default)]
struct Shunned(BTreeMap<NodeName, Lapse>);

struct Lapse {
    at: Instant,
    span: Duration,
    /// Whether its disk has passed a check since.
    has_written: bool,
    check: Option<Task<bool>>,
}

impl Shunned {
    fn add(&mut self, server: NodeName, now: Instant, interval: Duration) {
        let longest = interval * MAX_SHUN_INTERVALS;
        let span = match self.0.get(&server) {
            Some(&Lapse { at, span, .. }) if now < at + span => span,
            Some(&Lapse { at, span, .. }) if now < at + span + longest => (span * 2).min(longest),
            _ => interval * 2,
        };
        self.0.insert(server, Lapse { at: now, span, has_written: false, check: None });
    }

    /// An idle log would never notice that it had gone back to a disk that hangs. No roll waits for these checks.
    fn check_disks(&mut self, log: &Shared, answers: &Answers) {
        for (server, lapse) in &mut self.0 {
            if let Some(has_passed) = lapse.check.as_mut().and_then(FutureExt::now_or_never) {
                (lapse.has_written, lapse.check) = (has_passed, None);
            }
            if !lapse.has_written && lapse.check.is_none() && answers.contains_key(server) {
                let (client, request) = (log.client.clone(), GetReplicaStatus::checked(log.id));
                let servers = vec![server.clone()];
                let check = async move { !client.survey(request, servers, usize::MAX).await.is_empty() };
                lapse.check = Some(log.client.env.spawn(check));
            }
        }
    }

    fn awaits_write(&self, server: &NodeName) -> bool {
        self.0.get(server).is_some_and(|lapse| !lapse.has_written)
    }

    /// Otherwise two sets of stuck servers could take turns for ever, each forgiven while the other was waited for.
    fn prolong(&mut self, by: Duration) {
        self.0.values_mut().for_each(|lapse| lapse.at += by);
    }

    fn contains(&self, server: &NodeName, now: Instant) -> bool {
        self.0.get(server).is_some_and(|lapse| now < lapse.at + lapse.span)
    }

    fn has_ever_failed(&self, server: &NodeName) -> bool {
        self.0.contains_key(server)
    }

    fn failed_within(&self, server: &NodeName, span: Duration, now: Instant) -> bool {
        self.0.get(server).is_some_and(|lapse| now < lapse.at + span)
    }
}
