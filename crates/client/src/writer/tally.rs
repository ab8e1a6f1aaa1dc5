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
use anabranch_wire::calls::events::{COUNTERS_PER_NAME, Counter, Mark, Sequenced};

use super::lane::Pending;
use super::queue::Fates;

pub struct Tally {
    pub id: OpeningId,
    /// The number of each container's next counter when the writer was opened. None of ours is lower.
    first_counters: BTreeMap<ContainerId, u64>,
    /// The latest that each container has given.
    counters: BTreeMap<ContainerId, Counter>,
    stored: u64,
    /// Events that were skipped, and that we cannot have stored. This shows them before all answers are in.
    unsent: u64,
    /// Acknowledged events that we may have stored, though no counter that we have heard of includes them.
    unaccounted: u64,
    /// When its latest term began, the highest event that a dropped counter of ours may have counted.
    dropped_through: Sequence,
}

impl Tally {
    pub fn new(id: OpeningId, first_counters: BTreeMap<ContainerId, u64>) -> Self {
        let (counters, dropped_through) = Default::default();
        Self { id, first_counters, counters, stored: 0, unsent: 0, unaccounted: 0, dropped_through }
    }

    /// Takes the counters of all the containers that were fenced for a new term. They include all that its earlier
    /// terms have stored.
    pub fn note_term(&mut self, counters: &[(ContainerId, Counter)]) {
        for &(container, counter) in counters {
            self.hear(container, counter);
            if !self.has_lost_none(container, counter) {
                self.dropped_through = self.dropped_through.max(counter.dropped_through);
            }
        }
    }

    /// Counts an event whose number was found used. If an earlier term has sent it, that may be what used it.
    pub fn note_found_stored(&mut self, pending: &Pending) {
        match pending.may_be_stored() {
            true => self.unaccounted += u64::from(pending.sequence <= self.dropped_through),
            false => self.unsent += 1,
        }
    }

    fn has_lost_none(&self, container: ContainerId, counter: Counter) -> bool {
        counter.number <= self.first_counters.get(&container).copied().unwrap_or(0) + COUNTERS_PER_NAME
    }

    /// Takes the answer to `append`, which acknowledges the events that are `saved`.
    pub fn note_answer(&mut self, container: ContainerId, append: &Sequenced, mark: Mark, saved: &[Pending]) {
        let counter = mark.counter.filter(|counter| self.hear(container, *counter));
        for pending in saved {
            let is_stored_now = mark.stored && pending.sequence >= append.first;
            let is_accounted_for = counter.is_some_and(|counter| {
                let has_lost_none = self.has_lost_none(container, counter);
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
