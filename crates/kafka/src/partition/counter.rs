//! Reads one partition, and gives each batch its offsets.

use std::sync::Arc;

use anabranch_client::KeyReader;
use anabranch_model::{Error, EventId, Place, Result, Segment};
use anabranch_records::{Batch, OffsetCounter, Sender, StoredBatch};
use serde::{Deserialize, Serialize};

use super::gaps::Gaps;

/// Pairs a place in a partition with the offset at which all its earlier batches end. It stays true for ever.
///
/// In the compacted part the offset may be lower, since each batch there says where it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub offset: i64,
    pub place: Place,
}

impl Checkpoint {
    /// A later checkpoint of the partition has a higher one.
    pub fn rank(&self) -> EventId {
        self.place.next_id()
    }
}

pub struct Counted {
    /// Just before it.
    pub from: Checkpoint,
    /// With its first offset filled in.
    pub batch: Batch,
    pub link: Option<u64>,
    pub sender: Sender,
}

pub struct Counter {
    reader: KeyReader,
    gaps: Arc<Gaps>,
    offsets: OffsetCounter,
    /// The reader's, unless that has just passed a loss.
    place: Place,
    losses_passed: u64,
}

impl Counter {
    pub fn new(gaps: &Arc<Gaps>, from: Checkpoint, window_bytes: u32) -> Self {
        let (reader, offsets) =
            (KeyReader::new(&gaps.stream, from.place, window_bytes), gaps.counter(from.offset));
        Self { reader, gaps: gaps.clone(), offsets, place: from.place, losses_passed: 0 }
    }

    /// Just after all that has been returned.
    pub fn reached(&self) -> Checkpoint {
        Checkpoint { offset: self.offsets.end(), place: self.place }
    }

    /// The next batches of one segment, or none if only the place has moved. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<Counted>> {
        let has_passed_loss = |it: &Self| it.losses_passed < it.reader.losses_passed();
        let events = if has_passed_loss(self) { Vec::new() } else { self.reader.next().await? };
        if has_passed_loss(self) {
            if !Box::pin(self.gaps.are_all()).await? {
                return Err(Error::Interrupted("a loss has been accepted since counting began".into()));
            }
            self.losses_passed = self.reader.losses_passed();
        }
        let place = std::mem::replace(&mut self.place, self.reader.place());
        let count = |event: anabranch_client::StoredEvent| {
            let StoredBatch { batch, link, sender, .. } = StoredBatch::from_event(&event)?;
            let segment = Segment { id: event.segment, ..place.segment };
            let from = Checkpoint {
                offset: self.offsets.end(),
                place: Place { segment, offset: event.offset, ..place },
            };
            let batch = batch.at_offset(self.offsets.count(event.id(), &batch));
            Some(Counted { from, batch, link, sender })
        };
        Ok(events.into_iter().filter_map(count).collect())
    }
}
