//! Reads one partition, and gives each batch its offsets.

use anabranch_client::{KeyReader, Restarts, Stream};
use anabranch_model::{EventId, Place, Result, Segment};
use anabranch_records::{Batch, Sender, StoredBatch};
use serde::{Deserialize, Serialize};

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
    restarts: Restarts,
    offset: i64,
}

impl Counter {
    pub fn new(stream: &Stream, restarts: &Restarts, from: Checkpoint, window_bytes: u32) -> Self {
        let reader = KeyReader::new(stream, from.place, window_bytes);
        Self { reader, restarts: restarts.clone(), offset: from.offset }
    }

    /// Just after all that has been returned.
    pub fn reached(&self) -> Checkpoint {
        Checkpoint { offset: self.offset, place: self.reader.place() }
    }

    /// Whether it has yet to step over the offsets that a restore has skipped just here.
    pub fn is_before_gap(&self) -> bool {
        self.offset < self.least_offset()
    }

    fn least_offset(&self) -> i64 {
        self.restarts.least_offset_in(self.reader.place().segment.id)
    }

    /// An empty batch at the gap's end takes a consumer over it, from wherever inside it the lost records had left it.
    fn cross_gap(&mut self) -> Option<Counted> {
        let from = Some(self.reached()).filter(|_| self.is_before_gap())?;
        self.offset = self.least_offset();
        Some(Counted {
            from,
            batch: Batch::gap(1).at_offset(self.offset - 1),
            link: None,
            sender: Sender::default(),
        })
    }

    /// The next batches of one segment, or none if only the place has moved. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<Counted>> {
        if let Some(gap) = self.cross_gap() {
            return Ok(vec![gap]);
        }
        let place = self.reader.place();
        let count = |event: anabranch_client::StoredEvent| {
            let stored = StoredBatch::from_event(&event)?;
            let segment = Segment { id: event.segment, ..place.segment };
            let from =
                Checkpoint { offset: self.offset, place: Place { segment, offset: event.offset, ..place } };
            let batch = stored.batch.at_offset(stored.first_offset_after(self.offset));
            self.offset = batch.end_offset();
            Some(Counted { from, batch, link: stored.link, sender: stored.sender })
        };
        let mut counted = Vec::from_iter(self.reader.next().await?.into_iter().filter_map(count));
        counted.extend(self.cross_gap());
        Ok(counted)
    }
}
