//! Decides when a partition takes up a producer that it does not know, in the middle of its sequence numbers.
//!
//! The producer may have been forgotten. Or it may be new, with its first batch still waiting at another listener, and then
//! this one must not be stored ahead of that. A client retries its batches in order, from the oldest that has had no
//! answer. So the batch is turned away once, and stored when it comes again with no earlier one before it.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_records::{Producer, Sender};

use crate::tuning::RESUMPTIONS_KEPT_FOR;

#[derive(Default)]
pub struct Resuming {
    /// The epoch and the first number of each producer's earliest batch that has been turned away.
    earliest: BTreeMap<i64, (i16, i32)>,
    since: Option<Instant>,
}

impl Resuming {
    pub fn len(&self) -> usize {
        self.earliest.len()
    }

    pub fn has(&self, batch: Producer, sender: Sender) -> bool {
        self.earliest.contains_key(&id_of(batch, sender))
    }

    pub fn has_come_again(&self, batch: Producer, sender: Sender) -> bool {
        self.earliest.get(&id_of(batch, sender)) == Some(&(batch.epoch, batch.first))
    }

    pub fn note_turned_away(&mut self, batch: Producer, sender: Sender, now: Instant) {
        let (epoch, first) = self.earliest.entry(id_of(batch, sender)).or_insert((batch.epoch, batch.first));
        if batch.epoch != *epoch || super::records_between(batch.first, *first).is_some() {
            (*epoch, *first) = (batch.epoch, batch.first);
        }
        self.since.get_or_insert(now);
    }

    pub fn note_counted(&mut self, batch: Producer, sender: Sender) {
        self.earliest.remove(&id_of(batch, sender));
    }

    /// That costs those which are still trying one more retry.
    pub fn clear_if_old(&mut self, now: Instant) {
        if self.since.take_if(|since| now >= *since + RESUMPTIONS_KEPT_FOR).is_some() {
            self.earliest.clear();
        }
    }
}

fn id_of(batch: Producer, sender: Sender) -> i64 {
    sender.scoped_id.unwrap_or(batch.id)
}
