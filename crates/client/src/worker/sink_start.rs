//! What a sink's empty row stands for: the place where its group was made, or the head that a reset has replaced it by.
//!
//! A database that was restored from before the sink ran has empty rows too. So a start that retention has passed is an
//! error, and never becomes the present head. Compaction keeps every key's value, so there the head is the beginning.

use anabranch_model::{Error, EventId, GroupName, Place, Position, Result};
use anabranch_wire::calls::control::ListGroups;

use crate::reader::time::Head;
use crate::{Stream, expired, position};

pub async fn look_up(source: &Stream, group: &GroupName) -> Result<Position> {
    let described = source.hosts().query(&ListGroups { only: Some(group.clone()) }).await?.pop();
    let described = described.ok_or_else(|| Error::NotFound(format!("group {group}")))?;
    let (head, beginning) = (source.head().await?, expired::beginning_of(source).await?);
    let start = described.start.unwrap_or_else(|| beginning.clone());
    if start.places.is_empty() {
        return Err(Error::Invalid(format!(
            "group {group} is from release 0.1.0, which did not record where it started, so a sink's rows cannot be \
             empty; stop its workers, and reset the group to the head, or delete it to give another start"
        )));
    }
    if !head.places.iter().any(Place::is_compacted) {
        // Expired events are held only for a group that has yet to read them.
        let passed = expired::first_after(source, &start, &head).await?;
        let Some(going) = passed.filter(|_| position::differ(&start, &described.position)) else {
            return Ok(start);
        };
        let place = head.places.iter().find(|it| it.range.contains(going.key_hash()));
        let Place { segment, offset, .. } = place.expect("a head has every key");
        return Err(Error::Truncated { segment: segment.id, head: *offset });
    }
    let was_head = start.places.iter().all(|it| it.is_compacted() && it.next_id() == EventId::default());
    if was_head || !position::differ(&start, &beginning) {
        return Ok(Position { cluster: None, ..head });
    }
    if let Some(base) = Head::of(source).await?.base {
        start.places.iter().try_for_each(|place| base.horizon.require_no_missed_deletion(place))?;
    }
    Ok(start)
}
