//! Finds out whether a stream's head has passed any events. It may also have passed only segments without events.

use anabranch_model::{CommitNumber, Epoch, Error, KeyRange, Offset, Place, Position, Result, Timestamp};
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
    match latest_expired(stream.last_shared_commit, stream.latest_expired) {
        Some(latest) if time > latest && !position::is_behind(start, &head) => Ok(()),
        Some(_) => Err(refusal(source, "give a later time, or")),
        None => Err(refusal(source, "it is older than release 0.3.0, so no time is known to be safe;")),
    }
}

/// No expired event has a later time. That is not known of a stream from before such times were recorded, which has no
/// `last_shared_commit` either: its record lacks the events that had been sealed or removed by then, however they were dated.
fn latest_expired(
    last_shared_commit: Option<CommitNumber>,
    recorded: Option<Timestamp>,
) -> Option<Timestamp> {
    last_shared_commit.map(|_| recorded.unwrap_or_default())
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

fn refusal(source: &Stream, advice: &str) -> Error {
    Error::Invalid(format!(
        "retention may have removed events of that time or later from {}; {advice} start or reset the \
         group at the head or at that time's position, to go on with the events that are kept",
        source.name()
    ))
}

async fn first_between(source: &Stream, from: &Position, until: Position) -> Result<Option<StoredEvent>> {
    let (from, until) = (Start::At(from.clone()), Some(until));
    source.reader(ReadOptions { from, until, ..ReadOptions::default() }).await?.next_event().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_is_safe_in_a_stream_whose_earliest_events_have_no_recorded_times() {
        let (tracked, recorded) = (Some(CommitNumber(0)), Some(Timestamp(7)));
        assert_eq!([recorded, None].map(|it| latest_expired(None, it)), [None, None]);
        assert_eq!([recorded, None].map(|it| latest_expired(tracked, it)), [recorded, Some(Timestamp(0))]);
    }
}
