//! Checks the keys that a reader starts past its limit, however that start was made.
//!
//! A time is looked for among the events that are kept. So a start may be that late only because a pass has removed the
//! events before the limit, and no read would then find that out.

use anabranch_model::{Error, KeyRange, Place, Result};
use anabranch_wire::calls::control::{Base, BasePart, GetBase};
use futures::{StreamExt, TryStreamExt, stream};

use super::base::{leg_in, parts_for, restore_origin};
use super::cursor::Cursor;
use super::subscription::LegReader;
use crate::Stream;
use crate::tuning::{MIN_READ_WINDOW_BYTES, SEGMENTS_SEARCHED_AT_ONCE};

pub fn is_late(cursor: &Cursor) -> bool {
    !passed_limits(cursor).is_empty()
}

/// Moves the cursor's limit past the base if `may_go_later`, and otherwise refuses a limit that the base has overtaken.
pub async fn settle_limit(
    stream: &Stream,
    cursor: &mut Cursor,
    keys: KeyRange,
    may_go_later: bool,
) -> Result<()> {
    let mut replaced = None;
    while let Some(base) = stream.hosts().query(&GetBase { stream: stream.id(), keys }).await? {
        if may_go_later {
            cursor.stop_no_sooner_than(&Vec::from_iter(base.parts.iter().map(|part| part.cut)));
        }
        match require_not_overtaken(stream, &base, &passed_limits(cursor)).await {
            Err(Error::NotFound(_)) if replaced.replace(base.id) != Some(base.id) => {}
            outcome => return outcome,
        }
    }
    Ok(())
}

/// In a base, a start just at its limit counts too, since the event there may have replaced one before it.
fn passed_limits(cursor: &Cursor) -> Vec<Place> {
    let has_passed = |place: &Place, limit: &Place| {
        limit.next_id() < place.next_id() || (place.is_compacted() && limit.next_id() == place.next_id())
    };
    let parts = cursor.position().places.iter().flat_map(|place| cursor.split_by_limit(*place));
    parts.filter_map(|(place, limit)| limit.filter(|limit| has_passed(&place, limit))).collect()
}

async fn require_not_overtaken(stream: &Stream, base: &Base, limits: &[Place]) -> Result<()> {
    let mut checks = Vec::new();
    for (part, limit) in limits.iter().flat_map(|limit| parts_for(base, limit)) {
        base.horizon.require_no_missed_deletion(&limit)?;
        if limit.next_id() < part.cut.next_id() {
            checks.push(require_none_from(stream, base, part, limit));
        }
    }
    stream::iter(checks).buffered(SEGMENTS_SEARCHED_AT_ONCE).try_collect().await
}

/// An event past the limit may have replaced one before it.
async fn require_none_from(stream: &Stream, base: &Base, part: &BasePart, limit: Place) -> Result<()> {
    let mut rest = LegReader::new(stream.hosts(), base.id, leg_in(part, &limit), MIN_READ_WINDOW_BYTES, None);
    while let Some(mut verified) = rest.next().await? {
        if let Some(event) = verified.events.back_mut() {
            restore_origin(event)?;
            if event.id() >= limit.next_id() {
                return Err(part.truncated());
            }
        }
    }
    Ok(())
}
