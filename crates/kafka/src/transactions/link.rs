//! The link of a partition's chain in a shadow. It says how many records the transaction has there, and how many of those
//! its last batch has.
//!
//! kafkajs gives the sequence numbers of a batch whose reply was lost to its next, which may be shorter. The second number
//! keeps that from passing for a repeat, at any leader.

use std::ops::Range;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link(pub u64);

impl Link {
    /// Once these records are stored. A listener of release 0.4.0 reads a link as a count, so it gets no length.
    pub fn after(records: &Range<u32>, has_length: bool) -> Self {
        let length = if has_length { records.end - records.start } else { 0 };
        Self(u64::from(length) << 32 | u64::from(records.end))
    }

    pub fn records(self) -> u32 {
        self.0 as u32
    }

    /// Whether a batch of these records is one that has been stored.
    pub fn covers(self, batch: &Range<u32>) -> bool {
        let last = self.records() - (self.0 >> 32) as u32..self.records();
        batch.end <= last.start || *batch == last
    }
}

#[test]
fn a_batch_that_is_part_of_the_last_is_no_repeat() {
    let link = Link::after(&(4..8), true);
    assert_eq!(
        [0..4, 4..8, 4..5, 5..8, 4..9, 8..9].map(|it| link.covers(&it)),
        [true, true, false, false, false, false]
    );
    assert!(Link::after(&(4..8), false).covers(&(4..8)));
}
