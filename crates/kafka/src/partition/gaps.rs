//! The offsets that restores and accepted losses have skipped in a partition, and what clients are told of them.
//!
//! A partition ends just past its last record, since many clients wait for the record at the last offset. So a gap shows
//! only once a record lies behind it. Until then a consumer that had got into the gap waits there.

use std::sync::Arc;

use anabranch_client::{Restarts, Stream};
use anabranch_model::{Error, GapCause, OffsetGap, Result};
use anabranch_records::{Batch, OffsetCounter, Partition};

use super::Followed;
use super::counter::Checkpoint;
use crate::topics::{Age, Topic, Topics};

/// As they were when a follower began. It is replaced if the topic gets more.
pub struct Gaps {
    topics: Arc<Topics>,
    pub stream: Stream,
    partition: Partition,
    own: Vec<OffsetGap>,
    restarts: Restarts,
    /// Of the whole topic's.
    pub count: usize,
}

impl Gaps {
    pub fn new(
        topics: &Arc<Topics>,
        Topic { stream, description, .. }: &Topic,
        partition: Partition,
    ) -> Arc<Self> {
        let own = description.all_gaps().filter(|gap| gap.is_in(partition.index())).collect();
        let (restarts, count) = (description.restarts.clone(), description.gaps.len());
        Arc::new(Self { topics: topics.clone(), stream: stream.clone(), partition, own, restarts, count })
    }

    pub fn counter(&self, end: i64) -> OffsetCounter {
        OffsetCounter::new(self.partition, self.own.iter().copied(), end)
    }

    /// Asks the controller.
    pub async fn are_all(&self) -> Result<bool> {
        let topic = self.topics.get(self.stream.name().as_str(), Age::Current).await;
        let topic =
            topic.map_err(|_| Error::Unavailable("the topic cannot be looked up at present".into()))?;
        Ok(topic.description.gaps.len() == self.count)
    }

    /// Where the last gap before this place ends, or 0.
    pub fn least_offset_at(&self, at: Checkpoint) -> i64 {
        self.counter(0).least_offset_at(at.rank())
    }

    /// What clients are told of a partition that has been counted up to here.
    pub fn shown_end(&self, end: Checkpoint) -> i64 {
        end.offset.max(self.restarts.least_offset_in(end.place.segment.id))
    }

    fn of_restores(&self) -> impl Iterator<Item = &OffsetGap> {
        self.own.iter().filter(|gap| gap.cause == GapCause::Restore)
    }
}

impl Followed {
    /// What the next record gets, as far as the partition has been counted. Only a gap puts that past the end.
    pub fn next_offset(&self) -> i64 {
        let end = self.state.lock().log.end;
        end.offset.max(self.gaps.least_offset_at(end))
    }

    /// The offsets from the last record's to the end of a restore's gap that has no record behind it. Usually there are none.
    pub fn skipped_by_restore(&self) -> std::ops::Range<i64> {
        let end = self.state.lock().log.end;
        let passed = self.gaps.of_restores().filter(|gap| gap.from <= end.rank());
        end.offset..passed.map(|gap| gap.next_offset).fold(end.offset, i64::max)
    }

    /// Whether a consumer can have come to this offset only by reading records that a restore has lost. It may also say so
    /// if a pass has since removed all from the record before it up to the restore.
    pub async fn is_beyond_backup(&self, offset: i64) -> Result<bool> {
        let gap_ends = self.gaps.of_restores().map(|gap| gap.next_offset);
        let Some(gap_end) = gap_ends.filter(|end| offset < *end).min() else { return Ok(false) };
        // The first read leaves its scan to the fetch, and usually settles it.
        for from in [offset, offset - 1] {
            let mut is_kept = false;
            let look = |batch: &Batch| {
                is_kept = batch.first_offset() < gap_end;
                false
            };
            self.read_stored(from, look).await?;
            if is_kept {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Takes a consumer to `end` from an earlier offset, if no record lies between.
pub fn empty_batch_before(end: i64) -> Batch {
    Batch::gap(1).at_offset(end - 1)
}
