//! Finds out whether a stream's head has passed any events. It may also have passed only segments without events.

use anabranch_model::{Epoch, Error, KeyRange, Offset, Place, Position, Result};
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

/// Refuses the position of a time if events of that time or later may have expired. Their times are not recorded, so only
/// an earlier event that is still kept shows that none has.
pub async fn require_none_since(source: &Stream, time: &Position) -> Result<()> {
    let head = source.head().await?;
    if head.places.iter().any(Place::is_compacted) {
        return Ok(());
    }
    let beginning = beginning_of(source).await?;
    match first_after(source, &beginning, &head).await {
        Ok(None) if position::keys(&beginning) != [KeyRange::ALL] => {}
        Ok(Some(_)) | Err(Error::Truncated { .. }) => {}
        other => return other.map(drop),
    }
    if !position::is_behind(time, &head) && first_between(source, &head, time.clone()).await?.is_some() {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "retention may have removed events of that time or later, since {} keeps none that is earlier; give a later \
         time, or start or reset the group at the head, to go on with the events that are kept",
        source.name()
    )))
}

async fn first_between(source: &Stream, from: &Position, until: Position) -> Result<Option<StoredEvent>> {
    let (from, until) = (Start::At(from.clone()), Some(until));
    source.reader(ReadOptions { from, until, ..ReadOptions::default() }).await?.next_event().await
}
