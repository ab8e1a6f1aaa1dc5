//! The one rule that gives batches their offsets. Listeners, retention and passes of compaction all count with it.
//!
//! A batch begins at the highest of these:
//!
//! | where | why |
//! | --- | --- |
//! | the batch before it ended | So everyone who counts from the same place gets the same offsets. |
//! | it says that it begins | A pass writes that into each batch that it keeps. A listener stores what it expects, which is too low only if another writer came between. |
//! | a gap before it ends | A restore or an accepted loss has taken batches that can no longer be counted. |

use anabranch_model::{EventId, OffsetGap};

use crate::{Batch, Partition};

/// Takes one partition's batches, in order.
#[derive(Clone)]
pub struct OffsetCounter {
    gaps: Vec<OffsetGap>,
    end: i64,
}

impl OffsetCounter {
    /// It takes all the topic's `gaps`, and the offset at which the partition's earlier batches end.
    pub fn new(partition: Partition, gaps: impl IntoIterator<Item = OffsetGap>, end: i64) -> Self {
        Self { gaps: gaps.into_iter().filter(|gap| gap.is_in(partition.index())).collect(), end }
    }

    /// Gives the first offset of the batch in this event.
    pub fn count(&mut self, id: EventId, batch: &Batch) -> i64 {
        let stored = Some(batch.first_offset()).filter(|it| *it <= OffsetGap::MAX_OFFSET);
        let first = self.end.max(stored.unwrap_or(0)).max(self.least_offset_at(id));
        self.end = first.saturating_add(batch.offsets());
        first
    }

    /// Just past the last batch. A gap counts only once a batch lies behind it.
    pub fn end(&self) -> i64 {
        self.end
    }

    /// Where the last gap before this event ends, or 0.
    pub fn least_offset_at(&self, id: EventId) -> i64 {
        self.gaps.iter().filter(|gap| gap.from <= id).map(|gap| gap.next_offset).fold(0, i64::max)
    }
}
