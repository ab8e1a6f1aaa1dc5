//! Finds out whether a stream's head has passed any events. It may also have passed only segments without events.

use anabranch_model::{Epoch, Error, KeyRange, Offset, Place, Position, Result, Timestamp};
use anabranch_wire::calls::control::GetSegments;

use crate::reader::time::Found;
use crate::{ReadOptions, Start, StoredEvent, Stream, position};

/// It has every key, since the first segments are never forgotten.
pub async fn beginning_of(source: &Stream) -> Result<Position> {
    let first = source.hosts().query(&GetSegments { stream: source.id(), through: Epoch(0) }).await?;
    let places =
        first.segments.into_iter().map(|segment| Place { range: segment.range, segment, offset: Offset(0) });
    Ok(Position { places: Found::first_of(places.collect()), ..position::nowhere(source.id()) })
}

/// An event between `start` and the head. It fails as truncated if those have been removed already.
pub async fn first_after(source: &Stream, start: &Position, head: &Position) -> Result<Option<StoredEvent>> {
    if !position::is_behind(start, head) {
        return Ok(None);
    }
    let mut places = [&start.places[..], &head.places].concat();
    places.sort_by_key(|place| std::cmp::Reverse(place.next_id()));
    first_between(source, start, Position { places: Found::first_of(places), ..*head }).await
}

/// Refuses `time`, whose position is `start`, unless every event that has expired is known to be dated earlier.
pub async fn require_none_since(source: &Stream, time: Timestamp, start: &Position) -> Result<()> {
    let Some(head) = head_past_events(source).await? else { return Ok(()) };
    let stream = source.describe().await?;
    let latest_expired = match stream.last_shared_commit {
        Some(_) => stream.latest_expired.or(Some(Timestamp(0))),
        // The stream is older than the record of its events' times, which lacks the segments that were sealed by then.
        None => stream.latest_expired.zip(stream.head_time).map(|(dated, stored)| dated.max(stored)),
    };
    let is_safe = latest_expired.is_some_and(|latest| time > latest) && !position::is_behind(start, &head);
    is_safe.then_some(()).ok_or_else(|| refusal(source))
}

/// The head, if retention may have moved it past any event.
async fn head_past_events(source: &Stream) -> Result<Option<Position>> {
    let head = source.head().await?;
    if head.places.iter().any(Place::is_compacted) {
        return Ok(None);
    }
    let beginning = beginning_of(source).await?;
    match first_after(source, &beginning, &head).await {
        Ok(None) if position::keys(&beginning) == [KeyRange::ALL] => Ok(None),
        Ok(_) | Err(Error::Truncated { .. }) => Ok(Some(head)),
        Err(error) => Err(error),
    }
}

fn refusal(source: &Stream) -> Error {
    Error::Invalid(format!(
        "retention may have removed events of that time or later from {}; give a later time, or start or reset the \
         group at the head or at that time's position, to go on with the events that are kept",
        source.name()
    ))
}

async fn first_between(source: &Stream, from: &Position, until: Position) -> Result<Option<StoredEvent>> {
    let (from, until) = (Start::At(from.clone()), Some(until));
    source.reader(ReadOptions { from, until, ..ReadOptions::default() }).await?.next_event().await
}
