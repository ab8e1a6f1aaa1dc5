//! Reads one partition, and gives each batch its offsets.

use anabranch_client::{KeyReader, Stream};
use anabranch_model::{EventId, Place, Result};
use anabranch_records::{Batch, StoredBatch};
use serde::{Deserialize, Serialize};

/// Pairs a place in a partition with the offset at which all its earlier batches end. It stays true for ever.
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
}

pub struct Counter {
    reader: KeyReader,
    offset: i64,
}

impl Counter {
    pub fn new(stream: &Stream, from: Checkpoint, window_bytes: u32) -> Self {
        Self { reader: KeyReader::new(stream, from.place, window_bytes), offset: from.offset }
    }

    /// Just after all that has been returned.
    pub fn reached(&self) -> Checkpoint {
        Checkpoint { offset: self.offset, place: self.reader.place() }
    }

    /// The next batches of one segment, or none if only the place has moved. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<Counted>> {
        let place = self.reader.place();
        let count = |event: anabranch_client::StoredEvent| {
            let stored = StoredBatch::from_event(&event)?;
            let from = Checkpoint { offset: self.offset, place: Place { offset: event.offset, ..place } };
            let batch = stored.batch.at_offset(stored.first_offset_after(self.offset));
            self.offset = batch.end_offset();
            Some(Counted { from, batch, link: stored.link })
        };
        Ok(self.reader.next().await?.into_iter().filter_map(count).collect())
    }
}
