//! How many events a stage is given at once.
//!
//! A worker can commit only between batches. So a batch holds what the stage would get through, at the pace of its last
//! one, in half the time that is left to the commit. The first has one event, and each may be twice as large as the last.
//!
//! A batch that takes far longer than that may cost its transaction, and would again. So the worker commits what came
//! before it, and then takes its events one at a time.

use std::ops::Range;
use std::time::Duration;

use super::WorkerOptions;
use crate::tuning::{BATCHES_PER_MEMBER_TIMEOUT, BATCHES_PER_TRANSACTION_TIMEOUT};

/// A batch that the stage has finished.
#[derive(Clone, Copy)]
pub struct Timed {
    pub events: usize,
    pub took: Duration,
}

pub struct BatchSize {
    max_events: usize,
    /// How long a batch should take at most, and how long it may if a smaller one would be little quicker.
    pub usual_limit: Duration,
    hard_limit: Duration,
    grown_to_events: usize,
    last: Timed,
    /// Since the last batch of one event. Part of a batch's cost may not depend on its size, and that is at most this.
    quickest: Duration,
    /// A batch that takes longer than this may have cost its transaction.
    overrun_limit: Duration,
    /// The transaction's first such batch.
    overrun: Option<Overrun>,
    /// Events come one at a time until this much has been committed.
    singly_bytes: usize,
}

pub struct Overrun {
    pub batch: Timed,
    /// Where it lay in the transaction's input.
    pub bytes: Range<usize>,
}

impl BatchSize {
    pub fn new(options: &WorkerOptions) -> Self {
        Self {
            max_events: options.max_batch_events,
            usual_limit: options.member_timeout / BATCHES_PER_MEMBER_TIMEOUT,
            hard_limit: options.transaction_timeout / BATCHES_PER_TRANSACTION_TIMEOUT,
            grown_to_events: 1,
            last: Timed { events: 1, took: Duration::ZERO },
            quickest: Duration::ZERO,
            overrun_limit: options.renew_after(),
            overrun: None,
            singly_bytes: 0,
        }
    }

    /// For the batch that follows `taken_bytes` of a transaction's input.
    pub fn events(&self, taken_bytes: usize, until_commit: Duration) -> usize {
        if taken_bytes < self.singly_bytes {
            return 1;
        }
        let time = (until_commit / 2).min(self.usual_limit).max(2 * self.quickest).min(self.hard_limit);
        let events = time.as_nanos() * self.last.events as u128;
        let events = events.checked_div(self.last.took.as_nanos()).unwrap_or(u128::MAX);
        events.clamp(1, self.grown_to_events as u128) as usize
    }

    pub fn record(&mut self, batch: Timed, bytes: Range<usize>) {
        self.quickest = if batch.events == 1 { batch.took } else { self.quickest.min(batch.took) };
        self.grown_to_events = self.grown_to_events.max(2 * batch.events).min(self.max_events);
        self.last = batch;
        if batch.took > self.overrun_limit {
            self.overrun.get_or_insert(Overrun { batch, bytes });
        }
    }

    pub fn on_commit(&mut self, taken_bytes: usize) {
        self.singly_bytes = self.singly_bytes.saturating_sub(taken_bytes);
    }

    /// Returns the batch that may have lost the transaction, if there was one.
    pub fn on_loss(&mut self) -> Option<Overrun> {
        self.overrun.take().inspect(|overrun| self.singly_bytes = overrun.bytes.end)
    }

    pub fn start_again(&mut self) {
        self.overrun = None;
    }
}
