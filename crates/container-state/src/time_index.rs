//! The latest event time in each stretch of a segment or a shadow.
//!
//! Events have their writers' times, in any order. So the first that is late enough lies in the first stretch whose latest
//! is, and only that need be read. A time here may be too late, which costs a read, but is never too early.

use std::ops::Range;

use anabranch_model::Timestamp;
use serde::{Deserialize, Serialize};

use crate::tuning::{LEAST_TIMED_BYTES, TIMED_STRETCHES, TIMED_STRETCHES_ONCE_SEALED};

/// Stands for the times of events that were stored before any were noted.
pub const UNKNOWN: Timestamp = Timestamp(u64::MAX);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TimeIndex {
    /// Where each stretch ends, and its latest time.
    closed: Vec<(u64, Timestamp)>,
    /// Of all that follows those.
    latest: Timestamp,
}

impl TimeIndex {
    pub(super) fn unknown(length: u64) -> Self {
        Self { closed: vec![(length, UNKNOWN)], latest: Timestamp(0) }
    }

    /// Notes events that have just been added. `kept` is all that has not been truncated, with them.
    pub(super) fn add(&mut self, latest: Timestamp, kept: Range<u64>) {
        self.latest = self.latest.max(latest);
        let start = self.closed.last().map_or(kept.start, |(end, _)| *end);
        if kept.end.saturating_sub(start) >= stretch_bytes(&kept, TIMED_STRETCHES) {
            self.closed.push((kept.end, std::mem::take(&mut self.latest)));
            if self.closed.len() as u64 > 3 * TIMED_STRETCHES {
                self.coarsen(kept, TIMED_STRETCHES);
            }
        }
    }

    /// Notes that a run has been added, or its first `length` bytes. `kept` is as it was before.
    pub(super) fn add_run(&mut self, run: &Self, length: u64, kept: Range<u64>) {
        for &(end, latest) in run.closed.iter().chain([&(length, run.latest)]) {
            self.add(latest, kept.start..kept.end + end.min(length));
        }
    }

    pub(super) fn truncate(&mut self, head: u64) {
        self.closed.retain(|(end, _)| *end > head);
    }

    pub(super) fn seal(&mut self, kept: Range<u64>) {
        self.coarsen(kept, TIMED_STRETCHES_ONCE_SEALED);
        self.closed.shrink_to_fit();
    }

    /// The first part of `range` that may have an event of this time or later.
    pub fn first_stretch(&self, time: Timestamp, range: Range<u64>) -> Option<Range<u64>> {
        let mut start = range.start;
        for &(end, latest) in self.closed.iter().chain([&(range.end, self.latest)]) {
            let end = end.min(range.end);
            if start < end && latest >= time {
                return Some(start..end);
            }
            start = start.max(end);
        }
        None
    }

    /// No event in `range` has a later time.
    pub fn latest_in(&self, range: Range<u64>) -> Timestamp {
        self.times_in(range).max().unwrap_or_default()
    }

    /// The same, among the events whose times were noted.
    pub(super) fn latest_known_in(&self, range: Range<u64>) -> Timestamp {
        self.times_in(range).filter(|time| *time != UNKNOWN).max().unwrap_or_default()
    }

    fn times_in(&self, range: Range<u64>) -> impl Iterator<Item = Timestamp> {
        let place = |offset| self.closed.partition_point(|(end, _)| *end < offset);
        let (first, last) = (place(range.start + 1), place(range.end));
        let last_time = self.closed.get(last).map_or(self.latest, |(_, latest)| *latest);
        self.closed[first..last].iter().map(|(_, latest)| *latest).chain([last_time])
    }

    /// Joins neighbours that are small enough together, which leaves at most twice this many stretches.
    fn coarsen(&mut self, kept: Range<u64>, stretches: u64) {
        let (mut start, most_bytes) = (kept.start, stretch_bytes(&kept, stretches));
        self.closed.dedup_by(|next, earlier| {
            let fits = next.0 - start <= most_bytes;
            match fits {
                true => *earlier = (next.0, next.1.max(earlier.1)),
                false => start = earlier.0,
            }
            fits
        });
    }
}

fn stretch_bytes(kept: &Range<u64>, stretches: u64) -> u64 {
    LEAST_TIMED_BYTES.max((kept.end - kept.start) / stretches)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_late_append_is_in_the_first_stretch_and_both_the_index_and_that_stay_small() {
        let (mut rng, mut index, mut appends, mut length) =
            (fastrand::Rng::with_seed(1), TimeIndex::default(), Vec::new(), 0);
        while length < 20 << 30 {
            let (mut run, start) = (TimeIndex::default(), length);
            for _ in 0..[1, 1, 1, 500][rng.usize(..4)] {
                let time = Timestamp(appends.len() as u64 + rng.u64(..3000));
                appends.push((length, time));
                length += rng.u64(1..256 << 10);
                run.add(time, 0..length - start);
            }
            index.add_run(&run, length - start, 0..start);
        }
        for stretches in [TIMED_STRETCHES, TIMED_STRETCHES_ONCE_SEALED] {
            assert!(index.closed.len() as u64 <= 3 * stretches);
            for time in (0..appends.len() as u64 + 5000).step_by(997).map(Timestamp) {
                match (appends.iter().find(|it| it.1 >= time), index.first_stretch(time, 0..length)) {
                    (Some((offset, _)), Some(found)) => {
                        assert!(
                            found.contains(offset)
                                && found.end - found.start < length / stretches + (1 << 20)
                        )
                    }
                    (wanted, found) => assert_eq!((wanted, found), (None, None)),
                }
            }
            index.seal(0..length);
        }
    }
}
