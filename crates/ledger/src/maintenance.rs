//! Keeps the registry and the servers up to date with the log's start and its snapshots' size, and notices what an idle log would miss.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anabranch_model::Lsn;
use anabranch_registry::records::LogRecord;
use anabranch_wire::calls::health::Component;
use anabranch_wire::calls::log_server::ReplicaStatus;

use crate::Stopped;
use crate::ranges::holds_all;
use crate::shared::Shared;
use crate::window::{Follower, Health};

/// The registry is told of one part in this many more than a snapshot needs, so that it is seldom told again.
const HEADROOM_SHARE: u64 = 8;
/// A write to the registry costs as much as hundreds of appends, so truncations wait while the room is sure to last.
const FASTEST_FILLING_BYTES_PER_S: f64 = 3e9;

/// Servers that are short of room, and keep asking for truncations, are surveyed so many times as often. They ask for
/// their older half, so a small log could otherwise take no more than that in each interval.
const HURRIED_SURVEYS: u32 = 10;
/// That ends so many intervals after their last new request, so a log that stays full costs no more than any other.
const HURRIED_INTERVALS: u32 = 3;

/// Servers hear of a truncation only once it is in the record, which a takeover goes by.
pub(crate) async fn write_truncations(log: &Shared) -> Result<Infallible, Stopped> {
    let mut wanted = log.wanted_truncation.subscribe();
    loop {
        let (start, checkpoint) = *wanted.borrow_and_update();
        let (record, snapshot_bytes) = (log.record(), log.snapshot_bytes.load(Relaxed));
        let deletions = log.deletions.load(Relaxed);
        let has_grown = snapshot_bytes > record.snapshot_bytes || deletions > record.deletions;
        if (start, checkpoint) != (record.start, record.checkpoint) || has_grown {
            let change = |record: &mut LogRecord| {
                (record.start, record.checkpoint) = (start, checkpoint);
                record.snapshot_bytes = snapshot_bytes + snapshot_bytes / HEADROOM_SHARE;
                record.deletions = deletions;
            };
            log.update(&mut *log.ownership.lock().await, change).await?;
            let room_lasts = log.progress.borrow().room.free_bytes as f64 / FASTEST_FILLING_BYTES_PER_S;
            log.client
                .env
                .sleep(Duration::from_secs_f64(room_lasts).min(log.client.settings.upkeep_interval))
                .await;
        }
        log.client.env.timeout_roughly(log.client.settings.upkeep_interval, wanted.changed()).await;
    }
}

pub(crate) async fn survey_servers(log: &Shared) -> Result<Infallible, Stopped> {
    let client = &log.client;
    let mut records = log.record.subscribe();
    let (mut last_surveyed, mut hurried_until) = (BTreeSet::new(), client.env.now());
    let mut level = client.env.level().get();
    loop {
        // An idle owner must wake too, and take the snapshot that retires the last release's entries.
        if std::mem::replace(&mut level, client.env.level().get()) != level {
            log.progress.send_modify(|_| ());
        }
        let record = records.borrow_and_update().clone();
        let (ledger, first, followers, acknowledged) = {
            let window = log.window.lock();
            let open = window.newest_ledger();
            (open.number, open.first.max(record.start), open.followers.clone(), window.acknowledged())
        };
        // A server whose last ledger has just been truncated is told that, once.
        let holders: BTreeSet<_> =
            record.servers().chain(followers.iter().map(|one| &one.member.server)).cloned().collect();
        let servers: Vec<_> = holders.union(&last_surveyed).cloned().collect();
        let (sent, request) = (client.env.now(), log.survey_request());
        log.announced_bytes.store(request.snapshot_bytes, Relaxed);
        let answers = client.survey(request, servers, usize::MAX).await;
        for Follower { member, .. } in &followers {
            let is_answered = answers.contains_key(&member.server);
            client.links.record(&Component::LogServer(member.server.clone()), sent, is_answered);
        }

        if let Some(epoch) =
            answers.values().map(|holdings| holdings.fence).max().filter(|epoch| *epoch > log.epoch)
        {
            return Err(Stopped::Superseded(epoch));
        }
        log.look_for_hole(acknowledged, &answers);
        // The log may have been truncated further while the survey was out.
        let first = first.max(log.record().start);
        for before in &followers {
            let holdings = answers.get(&before.member.server);
            let health = judge(before, holdings, |holdings, until| holds_all(holdings, ledger, first..until));
            log.change_window(|window| {
                if let Some(follower) = window.follower(ledger, &before.member.server) {
                    follower.set_health(health);
                    follower.room = holdings.map_or(follower.room, |holdings| holdings.room);
                }
            });
        }
        let pinned_before = answers.values().filter_map(|holdings| holdings.pinned_before).max();
        let is_new = log.progress.send_if_modified(|progress| {
            std::mem::replace(&mut progress.pinned_before, pinned_before) != pinned_before
        });
        let (now, interval) = (client.env.now(), client.settings.upkeep_interval);
        if is_new && answers.values().any(|it| it.room.free_bytes < it.room.total_bytes / 2) {
            hurried_until = now + interval * HURRIED_INTERVALS;
        }
        let pause = if now < hurried_until { interval / HURRIED_SURVEYS } else { interval };
        *log.silent.lock() = holders.iter().filter(|server| !answers.contains_key(server)).cloned().collect();
        last_surveyed = holders;
        tokio::select! {
            biased;
            _ = client.env.timeout_roughly(pause, records.changed()) => {}
            () = log.outgrown.notified() => {}
        }
    }
}

/// What a survey's answer says of a member, as it was when the survey was sent.
fn judge(
    follower: &Follower,
    holdings: Option<&ReplicaStatus>,
    holds_up_to: impl Fn(&ReplicaStatus, Lsn) -> bool,
) -> Health {
    match holdings {
        None => Health::OutOfTouch,
        Some(holdings) if holdings.identity != follower.member.identity => Health::Broken,
        Some(holdings) if !holds_up_to(holdings, follower.durable) => Health::Broken,
        Some(_) => Health::Well,
    }
}
