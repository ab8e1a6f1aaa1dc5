//! Has a worker flush whenever its transaction grows to twice the size that the store has been seen to take.
//!
//! A store says that it is throttling only once its log is full, and a worker that suddenly finds a backlog could have
//! tens of megabytes in hand by then. Its commit would wait for minutes. A worker whose load is steady never flushes
//! for this, after its first transaction.

use crate::tuning::UNCHECKED_GROWTH_BYTES;

#[derive(Default)]
pub struct Growth {
    taken_bytes: usize,
    /// The size of the last transaction that committed, or of this one when it was last flushed for having grown.
    proven_bytes: usize,
}

impl Growth {
    pub fn take(&mut self, bytes: usize) {
        self.taken_bytes += bytes;
    }

    pub fn wants_flush(&self) -> bool {
        self.taken_bytes >= UNCHECKED_GROWTH_BYTES.max(2 * self.proven_bytes)
    }

    pub fn on_stored(&mut self) {
        self.proven_bytes = self.taken_bytes;
    }

    pub fn start_again(&mut self) {
        self.taken_bytes = 0;
    }
}
