//! For a Kafka listener: follows one key's hash through every scale, and tells how far it is even when that has no events.
//!
//! Where the stream has been compacted it reads what the base has kept, and is told of no deletion that it has missed.

use anabranch_model::{Error, Offset, Place, Result, StreamId};
use anabranch_wire::calls::control::{BasePart, GetBase};

use super::cursor::Leg;
use super::subscription::LegReader;
use super::{StoredEvent, base};
use crate::Stream;
use crate::transport::Wait;

pub struct KeyReader {
    stream: Stream,
    place: Place,
    window_bytes: u32,
    leg: Option<LegReader>,
    /// The base that it last read, and where that ends.
    base: Option<(StreamId, Place)>,
    losses_passed: u64,
}

impl KeyReader {
    /// The place must have one hash.
    pub fn new(stream: &Stream, from: Place, window_bytes: u32) -> Self {
        Self { stream: stream.clone(), place: from, window_bytes, leg: None, base: None, losses_passed: 0 }
    }

    /// Just after all that has been returned.
    pub fn place(&self) -> Place {
        self.place
    }

    /// How often it has stepped over an accepted loss. A call that does so gives no events.
    pub fn losses_passed(&self) -> u64 {
        self.losses_passed
    }

    /// The next events of one segment or of the base, or none if only the place has moved. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<StoredEvent>> {
        if self.place.is_compacted() {
            return Box::pin(self.next_in_base()).await;
        }
        match self.next_in_segment().await {
            Err(truncated @ Error::Truncated { .. }) => {
                self.leg = None;
                Box::pin(self.find_part()).await?.ok_or(truncated)?;
                (self.place, self.base) = (self.place.into_base(), None);
                Ok(Vec::new())
            }
            read => read,
        }
    }

    async fn next_in_segment(&mut self) -> Result<Vec<StoredEvent>> {
        let Self { stream, place, window_bytes, leg, .. } = self;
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
        self.losses_passed += u64::from(delivery.passes_loss);
        if let Some(successors) = delivery.successors {
            let segment =
                successors.into_iter().find(|it| it.range.covers(place.range)).ok_or_else(malformed)?;
            (*place, *leg) = (Place { segment, offset: Offset(0), ..*place }, None);
        }
        Ok(delivery.events.into())
    }

    async fn next_in_base(&mut self) -> Result<Vec<StoredEvent>> {
        let (Some(leg), Some((_, end))) = (&mut self.leg, self.base) else {
            // A leg ends early only when its base has been replaced.
            let found =
                self.find_part().await?.filter(|(id, _)| self.base.is_none_or(|(last, _)| last != *id));
            let (id, part) =
                found.ok_or_else(|| Error::Unavailable("the compacted events cannot be found".into()))?;
            let leg = base::leg_in(&part, &self.place);
            self.leg = Some(LegReader::new(self.stream.hosts(), id, leg, self.window_bytes, None));
            self.base = Some((id, Place { range: self.place.range, ..part.cut }));
            return Ok(Vec::new());
        };
        let mut events = match leg.next().await {
            Ok(Some(delivery)) => {
                self.losses_passed += u64::from(delivery.passes_loss);
                Vec::from(delivery.events)
            }
            Ok(None) => {
                (self.place, self.leg) = (end, None);
                Vec::new()
            }
            Err(Error::NotFound(_)) => {
                self.leg = None;
                Vec::new()
            }
            Err(error) => return Err(error),
        };
        events.iter_mut().try_for_each(base::restore_origin)?;
        events.retain(|event| event.id() >= self.place.next_id());
        self.place = events.last().map_or(self.place, |last| self.place.moved_in_base(last.id().successor()));
        Ok(events)
    }

    /// `None` unless its place is in the compacted part.
    async fn find_part(&self) -> Result<Option<(StreamId, BasePart)>> {
        let request = GetBase { stream: self.stream.id(), keys: self.place.range };
        let found = self.stream.hosts().query_until(&request, None, Wait::Suspicious).await?;
        let found = found.filter(|found| base::places_in(found, &self.place).is_some());
        Ok(found.and_then(|found| Some((found.id, base::parts_for(&found, &self.place).next()?.0.clone()))))
    }
}
