//! Reads the compacted part of a stream.
//!
//! Events keep their ids in a base, and lie in that order. So a place means the same in every base, and a reader whose
//! base is replaced only looks for the same id in the next. It gets no event twice, and misses only superseded ones.

use anabranch_model::{CommitNumber, Error, Event, EventId, Place, Position, Result, codec};
use anabranch_wire::calls::control::{Base, BasePart};
use bytes::BytesMut;
use tokio::sync::mpsc;

use super::StoredEvent;
use super::cursor::Leg;
use super::subscription::{LegReader, Tag, VerifiedDelivery};

/// The event as it lies in a base: with its id and its commit in its trailer.
pub fn with_origin(event: &StoredEvent, buffer: &mut BytesMut, scratch: &mut Vec<u8>) -> Event {
    scratch.clear();
    codec::encode_into(&(event.id(), event.commit), scratch);
    event.with_trailer(buffer, scratch)
}

/// Makes an event that was read from a base say where it was first stored.
pub fn restore_origin(event: &mut StoredEvent) -> Result<()> {
    let (id, commit): (EventId, Option<CommitNumber>) = codec::decode(event.trailer())?;
    (event.segment, event.offset, event.commit) = (id.segment, id.offset, commit);
    Ok(())
}

/// The stretch of a part's own segment that has all that follows `place`, which must be within the part's keys.
pub fn leg_in(part: &BasePart, place: &Place) -> Leg {
    let offset = part.contents.seek(place.next_id());
    Leg {
        from: Place { range: place.range, segment: part.segment, offset },
        until: Some(part.contents.length),
    }
}

/// The parts that have any of a place's keys, each with the place for those keys.
pub fn parts_for<'a>(base: &'a Base, place: &'a Place) -> impl Iterator<Item = (&'a BasePart, Place)> {
    let first = base.parts.partition_point(|part| part.cut.range.end() <= place.range.start());
    let narrow = |part: &'a BasePart| {
        Some((part, Place { range: part.cut.range.intersection(place.range)?, ..*place }))
    };
    base.parts[first..].iter().map_while(narrow)
}

/// A place as one for each part, or `None` if it is not before the base's cut.
pub fn places_in(base: &Base, place: &Place) -> Option<Vec<Place>> {
    parts_for(base, place)
        .map(|(part, place)| (place.next_id() < part.cut.next_id()).then_some(place))
        .collect()
}

/// How many passes there had been when this was the stream's head, if any.
pub fn passes_before(head: &Position) -> Option<u32> {
    head.places.iter().map(Place::began_after_pass).max().filter(|passes| *passes > 0)
}

/// Refuses a place after which a pass has removed an event.
pub fn require_intact_from(base: &Base, place: &Place) -> Result<()> {
    let thinned = parts_for(base, place).find(|(part, place)| !part.is_intact_from(place));
    thinned.map_or(Ok(()), |(part, _)| Err(part.truncated()))
}

/// Takes one place through one part.
pub struct BaseLeg {
    pub events: LegReader,
    pub from: Place,
    /// The part's cut, or the place before that at which the reader is to stop.
    pub end: Place,
    /// Is given if the part has an event past `end`. That may have replaced one before it, which the reader has missed.
    pub overtaken: Error,
    pub tag: Tag,
    pub deliveries: mpsc::Sender<(Tag, Result<VerifiedDelivery>)>,
}

impl BaseLeg {
    pub async fn run(mut self) {
        if let Err(error) = self.deliver().await {
            self.deliveries.send((self.tag, Err(error))).await.ok();
        }
    }

    async fn deliver(&mut self) -> Result<()> {
        let mut next = self.from.next_id();
        while let Some(mut verified) = self.events.next().await? {
            let events = &mut verified.events;
            events.iter_mut().try_for_each(restore_origin)?;
            events.drain(..events.partition_point(|event| event.id() < next));
            let wanted = events.partition_point(|event| event.id() < self.end.next_id());
            let is_overtaken = wanted < events.len();
            events.truncate(wanted);
            if let Some(last) = events.back() {
                next = last.id().successor();
            }
            verified.ends_leg &= !is_overtaken;
            verified.place_after =
                Some(if verified.ends_leg { self.end } else { self.from.moved_in_base(next) });
            self.deliveries.send((self.tag, Ok(verified))).await.ok();
            if is_overtaken {
                return Err(self.overtaken.clone());
            }
        }
        Ok(())
    }
}
