//! Tells a read that has failed from an entry that is lost.
//!
//! An error from the disk says nothing of the bytes, which may be the only copy. So the entry is still held, and is read
//! again whenever it is asked for. It counts as damaged, and is repaired from others, only once the failure has lasted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::journal::Position;

/// Twice the time after which Linux resets a disk that does not answer.
const LASTING: Duration = Duration::from_secs(60);
/// An entry that nobody has asked for again by then has most likely been truncated.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// When each entry first failed, unless it has been read since.
#[derive(Default)]
pub struct FailedReads(BTreeMap<Position, Instant>);

impl FailedReads {
    pub fn note_success(&mut self, places: impl Iterator<Item = Position>) {
        if !self.0.is_empty() {
            places.for_each(|place| _ = self.0.remove(&place));
        }
    }

    /// Tells whether the failure has lasted.
    pub fn note_failure(&mut self, place: Position, now: Instant) -> bool {
        while let Some(oldest) = self.0.first_entry().filter(|it| now > *it.get() + FORGOTTEN_AFTER) {
            oldest.remove();
        }
        now >= *self.0.entry(place).or_insert(now) + LASTING
    }
}
