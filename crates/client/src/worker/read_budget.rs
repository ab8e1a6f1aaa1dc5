//! How much a worker reads for one transaction.
//!
//! There is no limit until transactions fail. A worker would otherwise make the same transaction again, and lose it in
//! the same way, for ever:
//!
//! | what went wrong | what the worker does next |
//! | --- | --- |
//! | one batch took too long | commits what came before it, and takes that batch's events one at a time |
//! | two transactions in a row failed, as when a throttled store cannot take so much | reads a quarter as much |
//!
//! A limit doubles with each commit that reaches it, and ends with the first that does not.

use std::time::Duration;

use anabranch_model::{AbortReason, Error};

use super::batch_size::Timed;
use crate::tuning::READ_BUDGET_CUT;

pub struct ReadBudget {
    /// A batch that takes longer than this may have cost its transaction.
    batch_limit: Duration,
    limit_bytes: Option<usize>,
    taken_bytes: usize,
    failed_last_time: bool,
    /// The transaction's first batch that took too long.
    overrun: Option<Overrun>,
    /// Events come one at a time until this much has been committed.
    singly_bytes: usize,
}

struct Overrun {
    batch: Timed,
    /// Where it lay in the transaction's input.
    bytes: std::ops::Range<usize>,
}

impl ReadBudget {
    pub fn new(batch_limit: Duration) -> Self {
        Self {
            batch_limit,
            limit_bytes: None,
            taken_bytes: 0,
            failed_last_time: false,
            overrun: None,
            singly_bytes: 0,
        }
    }

    pub fn left_bytes(&self) -> usize {
        self.limit_bytes.map_or(usize::MAX, |limit| limit.saturating_sub(self.taken_bytes))
    }

    pub fn takes_events_singly(&self) -> bool {
        self.taken_bytes < self.singly_bytes
    }

    pub fn record(&mut self, batch: Timed, bytes: usize) {
        let bytes = self.taken_bytes..self.taken_bytes + bytes;
        self.taken_bytes = bytes.end;
        if batch.took > self.batch_limit {
            self.overrun.get_or_insert(Overrun { batch, bytes });
        }
    }

    pub fn on_commit(&mut self) {
        let limit_bytes = (self.left_bytes() == 0).then_some(2 * self.taken_bytes);
        let singly_bytes = self.singly_bytes.saturating_sub(self.taken_bytes);
        *self = Self { limit_bytes, singly_bytes, ..Self::new(self.batch_limit) };
    }

    /// Returns the batch that took too long, if there was one.
    pub fn on_failure(&mut self, error: &Error) -> Option<Timed> {
        // These have nothing to do with its size.
        if let Error::Aborted {
            reason: AbortReason::MemberReplaced | AbortReason::PositionConflict, ..
        } = error
        {
            return None;
        }
        let failed_last_time = std::mem::replace(&mut self.failed_last_time, true);
        if let Some(Overrun { batch, bytes }) = self.overrun.take() {
            (self.limit_bytes, self.singly_bytes) = (Some(bytes.start.max(1)), bytes.end);
            return Some(batch);
        }
        if failed_last_time && self.taken_bytes > 0 {
            self.limit_bytes = Some(self.taken_bytes.div_ceil(READ_BUDGET_CUT));
        }
        None
    }

    pub fn start_again(&mut self) {
        (self.taken_bytes, self.overrun) = (0, None);
    }
}
