//! Works out how many of a named writer's events this opening of it stored, and how many it skipped.
//!
//! Each container counts what the opening has stored there, and every answer brings that [`Counter`]. An event is
//! acknowledged only by an answer from after it was stored. So once all are acknowledged, the counters add up to what
//! the opening stored and the rest were skipped, whichever answers were lost, repeated or overtaken.
//!
//! A container keeps only a few counters for a name. An event that a dropped one may have counted unheard is in neither
//! count. Both counts are thus lower bounds at all times, and they are exact when they add up to what is acknowledged.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_model::{ContainerId, OpeningId, Sequence};
use anabranch_wire::calls::events::{COUNTERS_PER_NAME, Counter, Mark, Opening, Sequenced};
use anabranch_wire::used_numbers::UsedNumbers;

use super::lane::Pending;
use super::queue::Fates;

pub struct Tally {
    id: OpeningId,
    /// The numbers of the latest events that it has been given.
    pub written: UsedNumbers,
    /// The number of each container's next counter when the writer was opened. None of ours is lower.
    first_counters: BTreeMap<ContainerId, u64>,
    /// The latest that each container has given.
    counters: BTreeMap<ContainerId, Counter>,
    stored: u64,
    /// Events that were skipped without being sent. This shows them before all answers are in.
    unsent: u64,
    /// Acknowledged events that we may have stored, though no counter that we have heard of includes them.
    unaccounted: u64,
}

impl Tally {
    pub fn new(id: OpeningId, first_counters: BTreeMap<ContainerId, u64>) -> Self {
        let (written, counters) = Default::default();
        Self { id, written, first_counters, counters, stored: 0, unsent: 0, unaccounted: 0 }
    }

    /// For an append that says that all events up to the one numbered `acknowledged` are stored.
    pub fn opening(&self, acknowledged: Sequence) -> Opening {
        Opening { id: self.id, used_from: self.written.start_of(acknowledged).unwrap_or(acknowledged) }
    }

    /// Counts an event that was known to be stored without being sent.
    pub fn note_found_stored(&mut self) {
        self.unsent += 1;
    }

    /// Takes the answer to `append`, which acknowledges the events that are `saved`.
    pub fn note_answer(&mut self, container: ContainerId, append: &Sequenced, mark: Mark, saved: &[Pending]) {
        let counter = mark.counter.filter(|counter| self.hear(container, *counter));
        let first_counter = self.first_counters.get(&container).copied().unwrap_or(0);
        for pending in saved {
            let is_stored_now = mark.stored && pending.sequence >= append.first;
            let is_accounted_for = counter.is_some_and(|counter| {
                let has_lost_none = counter.number <= first_counter + COUNTERS_PER_NAME;
                is_stored_now || has_lost_none || pending.sequence > counter.dropped_through
            });
            self.unaccounted += u64::from(!is_accounted_for && (is_stored_now || pending.may_be_stored()));
        }
    }

    /// Returns false for a counter that a later one has replaced, since what that had reached is no longer kept.
    fn hear(&mut self, container: ContainerId, counter: Counter) -> bool {
        if counter.stored == 0 {
            return true;
        }
        let known = self.counters.entry(container).or_default();
        if counter.number < known.number {
            return false;
        }
        let before = if counter.number == known.number { known.stored } else { 0 };
        self.stored += counter.stored.saturating_sub(before);
        *known = Counter { stored: counter.stored.max(before), ..counter };
        true
    }

    pub fn publish(&self, fates: &Fates) {
        let not_ours = fates.saved.load(Relaxed).saturating_sub(self.stored + self.unaccounted);
        fates.stored.store(self.stored, Relaxed);
        fates.skipped.fetch_max(not_ours.max(self.unsent), Relaxed);
    }
}
