//! How much a worker reads for one transaction.
//!
//! There is no limit until transactions keep failing. A worker with a backlog reads faster than a throttled store takes
//! its output, so it would otherwise make the same transaction, too large to store in time, for ever.

use anabranch_model::{AbortReason, Error};

/// A failure leaves one part in this many.
const CUT: usize = 4;

#[derive(Default)]
pub struct Ration {
    limit_bytes: Option<usize>,
    taken_bytes: usize,
    failed_last_time: bool,
}

impl Ration {
    pub fn left_bytes(&self) -> usize {
        self.limit_bytes.map_or(usize::MAX, |limit| limit.saturating_sub(self.taken_bytes))
    }

    pub fn take(&mut self, bytes: usize) {
        self.taken_bytes += bytes;
    }

    pub fn note_commit(&mut self) {
        let limit_bytes = (self.left_bytes() == 0).then_some(2 * self.taken_bytes);
        *self = Self { limit_bytes, ..Self::default() };
    }

    pub fn note_failure(&mut self, error: &Error) {
        // These have nothing to do with its size.
        if let Error::Aborted {
            reason: AbortReason::MemberReplaced | AbortReason::PositionConflict, ..
        } = error
        {
            return;
        }
        if std::mem::replace(&mut self.failed_last_time, true) && self.taken_bytes > 0 {
            self.limit_bytes = Some(self.taken_bytes.div_ceil(CUT));
        }
    }

    pub fn start_again(&mut self) {
        self.taken_bytes = 0;
    }
}
