//! How many events each opening of a name has stored.
//!
//! A mark says that an event is stored, but not by whom. A writer whose answer was lost learns that from its counter,
//! which is logged with the events and comes with every later answer.

use std::collections::VecDeque;

use anabranch_model::{OpeningId, Sequence};
use anabranch_wire::calls::events::{COUNTERS_PER_NAME, Counter};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Counters {
    /// Oldest first.
    kept: VecDeque<Entry>,
    dropped: u64,
    /// The highest event that any of those had counted.
    dropped_through: Sequence,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    opening: OpeningId,
    stored: u64,
    highest: Sequence,
    /// As it was when this began.
    dropped_through: Sequence,
}

impl Counters {
    pub fn next_number(&self) -> u64 {
        self.dropped + self.kept.len() as u64
    }

    pub fn of(&self, opening: OpeningId) -> Counter {
        match (self.dropped..).zip(&self.kept).find(|(_, entry)| entry.opening == opening) {
            Some((number, &Entry { stored, dropped_through, .. })) => {
                Counter { number, stored, dropped_through }
            }
            None => Counter { number: self.next_number(), stored: 0, dropped_through: self.dropped_through },
        }
    }

    /// Counts an append of so many `events`, of which `last` is the highest.
    pub fn add(&mut self, opening: OpeningId, events: u64, last: Sequence) {
        if let Some(entry) = self.kept.iter_mut().find(|entry| entry.opening == opening) {
            (entry.stored, entry.highest) = (entry.stored + events, entry.highest.max(last));
            return;
        }
        let entry = Entry { opening, stored: events, highest: last, dropped_through: self.dropped_through };
        if self.kept.len() as u64 == COUNTERS_PER_NAME
            && let Some(oldest) = self.kept.pop_front()
        {
            (self.dropped, self.dropped_through) =
                (self.dropped + 1, self.dropped_through.max(oldest.highest));
        }
        self.kept.reserve_exact(1);
        self.kept.push_back(entry);
    }
}
