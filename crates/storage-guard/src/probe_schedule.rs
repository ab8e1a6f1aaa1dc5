//! Says when a host probes long-term storage. Each probe may be charged for, so an idle host makes next to none.
//!
//! A host probes often while it uses the storage, has events for it, or has *doubts*: its last probe failed, or found the
//! storage replaced. The few hosts that it observes then probe too. So the controller learns whether the storage answers
//! others, and trouble that all share is passed round the cluster from the first host that meets it.
//!
//! An object that has just been put shows more than a probe would, so without doubts it puts the next one off.
//!
//! Storage with many places is probed a few places at a time, in turn. A doubt names its place, which then comes first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use anabranch_platform::Env;
use anabranch_wire::calls::health::PlacesReport;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::tuning::{
    IDLE_STORAGE_PROBE_INTERVAL, PLACE_PROVEN_AFTER, PLACES_ASKED_FREELY, STORAGE_PROBE_INTERVAL,
};

#[derive(Default)]
pub struct ProbeSchedule {
    places: Mutex<Places>,
    wanted: Notify,
    due: Notify,
}

#[derive(Default)]
struct Places {
    count: usize,
    next_in_turn: usize,
    /// Those that the last probe asked out of turn.
    pressing: BTreeSet<usize>,
    /// The first and the latest of such a place's answers in a row.
    reached: BTreeMap<usize, Range<Instant>>,
    /// Those of the last probe that have failed, or have yet to answer.
    unanswered: BTreeSet<usize>,
    /// This host or an observer has met trouble there since the last probe.
    suspect: Option<usize>,
    last_suspect: usize,
    doubted: Option<usize>,
    last_put: Option<Instant>,
}

impl ProbeSchedule {
    /// Has a probe made once `STORAGE_PROBE_INTERVAL` has passed since the last.
    pub fn probe_soon(&self) {
        self.wanted.notify_one();
    }

    pub fn probe_now(&self) {
        self.due.notify_one();
    }

    /// As [`ProbeSchedule::probe_soon`], and the probe asks this place.
    pub fn suspect(&self, place: usize) {
        let mut places = self.places.lock();
        (places.suspect, places.last_suspect) = (Some(place), place);
        self.probe_soon();
    }

    /// The place that this host has doubts of.
    pub fn doubted(&self) -> Option<usize> {
        self.places.lock().doubted
    }

    /// Gives those of so many places that a probe should ask now.
    pub fn begin(&self, count: usize) -> BTreeSet<usize> {
        let mut places = self.places.lock();
        let pressing = places.unanswered.first().copied().into_iter().chain(places.suspect.take());
        let mut asked = BTreeSet::from_iter(pressing.filter(|it| *it < count));
        (places.count, places.pressing) = (count, asked.clone());
        while asked.len() < count.min(PLACES_ASKED_FREELY) {
            places.next_in_turn = (places.next_in_turn + 1) % count;
            asked.insert(places.next_in_turn);
        }
        places.unanswered.clone_from(&asked);
        asked
    }

    pub fn on_put(&self, now: Instant) {
        self.places.lock().last_put = Some(now);
    }

    fn needless_until(&self) -> Option<Instant> {
        let places = self.places.lock();
        Some(places.last_put.filter(|_| places.suspect.is_none())? + STORAGE_PROBE_INTERVAL)
    }

    /// A probe ends at its first failure.
    pub fn on_outcome(&self, place: usize, is_answered: bool, now: Instant) {
        let mut places = self.places.lock();
        places.unanswered.retain(|it| if is_answered { *it != place } else { *it == place });
        places.reached.retain(|it, run| now < run.end + PLACE_PROVEN_AFTER && (is_answered || *it != place));
        if is_answered && places.pressing.contains(&place) {
            places.reached.entry(place).or_insert(now..now).end = now;
        }
    }

    /// `None` if each probe speaks for the whole storage.
    pub fn report(&self, now: Instant) -> Option<PlacesReport> {
        let places = self.places.lock();
        let proven = places.reached.iter().filter(|(_, run)| run.end - run.start >= PLACE_PROVEN_AFTER);
        (places.count > PLACES_ASKED_FREELY).then(|| PlacesReport {
            doubted: places.doubted.map(|place| place as u32),
            reached: proven.map(|(&place, run)| (place as u32, now - run.end)).collect(),
        })
    }

    /// Takes the outcome of a probe, and returns when the next is due.
    pub async fn await_next(&self, env: &Env, has_doubts: bool) {
        let follows_doubts = {
            let mut places = self.places.lock();
            let doubted =
                has_doubts.then(|| places.unanswered.first().copied().unwrap_or(places.last_suspect));
            std::mem::replace(&mut places.doubted, doubted).or(doubted).is_some()
        };
        if follows_doubts {
            self.probe_soon();
        }
        let wanted = async {
            env.sleep(STORAGE_PROBE_INTERVAL).await;
            self.wanted.notified().await;
            while let Some(until) = self.needless_until().filter(|it| !follows_doubts && *it > env.now()) {
                env.timeout(until - env.now(), self.wanted.notified()).await;
            }
        };
        tokio::select! {
            biased;
            () = self.due.notified() => {}
            _ = env.timeout(IDLE_STORAGE_PROBE_INTERVAL, wanted) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    #[test]
    fn a_place_that_has_only_just_returned_is_not_said_to_be_reached() {
        let (schedule, mut now) = (ProbeSchedule::default(), World::run(0, async |world| world.env().now()));
        let probe = |is_answered| {
            now += STORAGE_PROBE_INTERVAL;
            schedule.suspect(7);
            schedule.begin(40);
            schedule.on_outcome(7, is_answered, now);
            schedule.report(now).unwrap().reached.len()
        };
        assert_eq!([true, true, true, true, false, true].map(probe), [0, 0, 0, 1, 0, 0]);
    }
}
