//! What a sink's empty row stands for: the place where its group was made, or to which it was last reset.
//!
//! A database that was restored from before the sink ran has empty rows too. So a start that retention has passed is an
//! error, and never becomes the present head. Compaction keeps every key's value, so there the head is the beginning.

use anabranch_model::{Epoch, Error, EventId, GroupName, Offset, Place, Position, Result};
use anabranch_wire::calls::control::{GetSegments, ListGroups};

use crate::reader::time::Found;
use crate::{ReadOptions, Start, Stream, position};

pub async fn look_up(source: &Stream, group: &GroupName) -> Result<Position> {
    let described = source.hosts().query(&ListGroups { only: Some(group.clone()) }).await?.pop();
    let stored = described.ok_or_else(|| Error::NotFound(format!("group {group}")))?.start;
    let (head, beginning) = (source.head().await?, beginning_of(source).await?);
    let start = stored.unwrap_or_else(|| beginning.clone());
    if start.places.is_empty() {
        return Err(Error::Invalid(format!(
            "group {group} is from release 0.1.0, which did not record where it started, so a sink's rows cannot be \
             empty; stop its workers, and reset the group to where the sink should start"
        )));
    }
    if !head.places.iter().any(Place::is_compacted) {
        return require_kept(source, &start, head).await.map(|()| start);
    }
    let was_head = start.places.iter().all(|it| it.is_compacted() && it.next_id() == EventId::default());
    Ok(if was_head || !position::differ(&start, &beginning) {
        Position { cluster: None, ..head }
    } else {
        start
    })
}

async fn beginning_of(source: &Stream) -> Result<Position> {
    let first = source.hosts().query(&GetSegments { stream: source.id(), through: Epoch(0) }).await?;
    let places =
        first.segments.into_iter().map(|segment| Place { range: segment.range, segment, offset: Offset(0) });
    Ok(Position { places: Found::first_of(places.collect()), ..position::nowhere(source.id()) })
}

/// The head may also have passed only segments without events.
async fn require_kept(source: &Stream, start: &Position, head: Position) -> Result<()> {
    if !position::is_behind(start, &head) {
        return Ok(());
    }
    let mut places = [&start.places[..], &head.places].concat();
    places.sort_by_key(|place| std::cmp::Reverse(place.next_id()));
    let (from, until) =
        (Start::At(start.clone()), Some(Position { places: Found::first_of(places), ..head }));
    match source.reader(ReadOptions { from, until, ..ReadOptions::default() }).await?.next_event().await? {
        Some(expired) => {
            let place = head.places.iter().find(|it| it.range.contains(expired.key_hash()));
            let Place { segment, offset, .. } = place.expect("a head has every key");
            Err(Error::Truncated { segment: segment.id, head: *offset })
        }
        None => Ok(()),
    }
}
