//! An append that waits for its outcome.
//!
//! Each append holds a slot in its batch's answer. The answer leaves when the last slot is filled or dropped, so
//! nothing can be left unanswered.

use std::sync::Arc;
use std::time::Instant;

use anabranch_container_state::CheckedEvents;
use anabranch_model::{Error, Result, Timestamp};
use anabranch_wire::calls::events::{Append, Outcome, Written};
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};

use crate::tuning::{LONGEST_HELD_ANSWER, PENDING_OVERHEAD_BYTES};

pub struct Pending {
    pub append: Append,
    pub events: Bytes,
    pub slot: Slot,
    /// Only the container's own host checks the events.
    checked: Option<Result<CheckedEvents>>,
    /// `events` keeps no more memory than its own.
    is_detached: bool,
}

impl Pending {
    pub fn new(append: Append, events: Bytes, slot: Slot) -> Self {
        Self { append, events, slot, checked: None, is_detached: false }
    }

    pub(crate) fn check(&mut self) {
        self.checked = Some(CheckedEvents::of(&self.append, &self.events));
    }

    pub(crate) fn checked(&self) -> Result<&CheckedEvents, &Error> {
        self.checked.as_ref().expect("an append is checked as it is submitted").as_ref()
    }

    /// For one that will wait. It would otherwise keep all of its connection's read buffer, which may be thousands of times its size.
    pub(crate) fn detach(&mut self) {
        if !std::mem::replace(&mut self.is_detached, true) {
            self.events = Bytes::copy_from_slice(&self.events);
        }
    }

    pub fn held_bytes(&self) -> u64 {
        self.events.len() as u64 + PENDING_OVERHEAD_BYTES
    }
}

/// Dropping it says that the outcome is unknown.
pub struct Slot {
    answer: Arc<Mutex<Answer>>,
    index: usize,
}

impl Slot {
    pub fn new(answer: &Arc<Mutex<Answer>>, index: usize) -> Self {
        Self { answer: answer.clone(), index }
    }

    #[cfg(test)]
    pub fn unheard() -> Self {
        Self { answer: Answer::new(1, Timestamp(0), drop), index: 0 }
    }

    pub fn fill(self, outcome: Outcome) {
        self.answer.lock().outcomes[self.index] = Some(outcome);
    }

    pub fn fail(self, error: Error) {
        self.fill(Outcome::Failed(error));
    }

    pub fn note_passed_throttle(&self, now: Instant) {
        self.answer.lock().begun.get_or_insert(now);
    }

    /// Whether it has for too long kept the writers of its call's earlier appends from hearing of those.
    pub fn holds_up_answer(&self, now: Instant) -> bool {
        self.answer.lock().begun.is_some_and(|begun| now >= begun + LONGEST_HELD_ANSWER)
    }

    /// Passes on the time at the host that the append was relayed to.
    pub fn raise_clock(&self, stamp: Timestamp) {
        let mut answer = self.answer.lock();
        answer.stamp = answer.stamp.max(stamp);
    }

    /// Says that the container takes no earlier stamp from this append's caller.
    pub fn raise_stamp(&self, stamp: Timestamp) {
        let mut answer = self.answer.lock();
        if stamp > answer.stamp {
            answer.later_stamps.push((self.index as u32, stamp));
        }
    }
}

/// Most have one append, and then take one allocation.
pub struct Answer<Deliver: FnMut(Written) + ?Sized = dyn FnMut(Written) + Send> {
    outcomes: SmallVec<[Option<Outcome>; 1]>,
    stamp: Timestamp,
    later_stamps: Vec<(u32, Timestamp)>,
    /// When the throttle first let one of its appends through.
    begun: Option<Instant>,
    deliver: Deliver,
}

impl Answer {
    pub fn new(
        appends: usize,
        stamp: Timestamp,
        deliver: impl FnOnce(Written) + Send + 'static,
    ) -> Arc<Mutex<Self>> {
        let mut once = Some(deliver);
        let deliver = move |written| once.take().expect("an answer is dropped once")(written);
        Arc::new(Mutex::new(Answer {
            outcomes: smallvec![None; appends],
            stamp,
            later_stamps: Vec::new(),
            begun: None,
            deliver,
        }))
    }
}

impl<Deliver: FnMut(Written) + ?Sized> Drop for Answer<Deliver> {
    fn drop(&mut self) {
        let unknown =
            || Outcome::Failed(Error::Interrupted("the container lost its log's quorum, or moved".into()));
        let outcomes = self.outcomes.drain(..).map(|outcome| outcome.unwrap_or_else(unknown)).collect();
        let written =
            Written { outcomes, stamp: self.stamp, later_stamps: std::mem::take(&mut self.later_stamps) };
        (self.deliver)(written);
    }
}
