//! How many events a stage is given at once.
//!
//! A worker can commit only between batches. So a batch holds what the stage would get through, at the pace of its last
//! one, in half the time that is left to the commit. The first has one event, and each may be twice as large as the last.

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
        }
    }

    pub fn events(&self, until_commit: Duration) -> usize {
        let time = (until_commit / 2).min(self.usual_limit).max(2 * self.quickest).min(self.hard_limit);
        let events = time.as_nanos() * self.last.events as u128;
        let events = events.checked_div(self.last.took.as_nanos()).unwrap_or(u128::MAX);
        events.clamp(1, self.grown_to_events as u128) as usize
    }

    pub fn record(&mut self, batch: Timed) {
        self.quickest = if batch.events == 1 { batch.took } else { self.quickest.min(batch.took) };
        self.grown_to_events = self.grown_to_events.max(2 * batch.events).min(self.max_events);
        self.last = batch;
    }
}
