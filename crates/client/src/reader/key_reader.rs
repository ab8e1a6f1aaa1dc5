//! For a Kafka listener: follows one key's hash through every scale, and tells how far it is even when that has no events.

use anabranch_model::{Error, Offset, Place, Result};

use super::StoredEvent;
use super::cursor::Leg;
use super::subscription::LegReader;
use crate::Stream;

pub struct KeyReader {
    stream: Stream,
    place: Place,
    window_bytes: u32,
    leg: Option<LegReader>,
}

impl KeyReader {
    /// The place must have one hash, and the stream must never have been compacted.
    pub fn new(stream: &Stream, from: Place, window_bytes: u32) -> Self {
        Self { stream: stream.clone(), place: from, window_bytes, leg: None }
    }

    /// Just after all that has been returned.
    pub fn place(&self) -> Place {
        self.place
    }

    /// The next events of one segment, or none if only the place has moved. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<StoredEvent>> {
        let Self { stream, place, window_bytes, leg } = self;
        let open = || {
            LegReader::new(
                stream.hosts(),
                stream.id(),
                Leg { from: *place, until: None },
                *window_bytes,
                None,
            )
        };
        let malformed = || Error::Malformed("a segment has ended without a successor for a key".into());
        let delivery = leg.get_or_insert_with(open).next().await?.ok_or_else(malformed)?;
        place.offset = delivery.next;
        if let Some(successors) = delivery.successors {
            let segment =
                successors.into_iter().find(|it| it.range.covers(place.range)).ok_or_else(malformed)?;
            (*place, *leg) = (Place { segment, offset: Offset(0), ..*place }, None);
        }
        Ok(delivery.events.into())
    }
}
