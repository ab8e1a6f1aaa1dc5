//! Works out which of a base's tombstones a later pass may remove. Readers from before those will be refused, so the
//! horizon reaches no further than they do.

use anabranch_model::{EventId, KeyRange, Place, Timestamp};
use anabranch_wire::calls::control::{PartContents, TombstoneHorizon};

use super::position::{Spot, spots_within, to_spots};

/// Scales leave a horizon with more places than its stream has. Past so many more, the pass's cut stands for them all.
const MAX_EXTRA_PLACES: usize = 1024;

/// For a pass with this number, which ended at this time. It is `None` if its parts have no tombstone.
pub fn after(
    last: &TombstoneHorizon,
    (pass, now): (u32, Timestamp),
    cut: &[Place],
    parts: &[PartContents],
) -> Option<TombstoneHorizon> {
    let Some(latest) = parts.iter().filter_map(|part| part.latest_tombstone).max() else {
        // Any tombstones are dated ahead, so a later pass must look at them again.
        return parts.iter().any(|part| part.tombstones_end.is_some()).then(|| last.clone());
    };
    let places = past_tombstones(&last.cut, cut, parts).filter(|it| it.len() <= cut.len() + MAX_EXTRA_PLACES);
    // One clock that is years ahead must not end all reads from a time.
    let latest = last.latest.max(Some(latest.min(now)));
    Some(TombstoneHorizon { pass, cut: places.unwrap_or_else(|| cut.to_vec()), latest })
}

/// For the pass that drops the tombstones. If the clock was ahead when they were counted, those from its future stay.
pub fn in_effect(last: &TombstoneHorizon, next: TombstoneHorizon, now: Timestamp) -> TombstoneHorizon {
    TombstoneHorizon { latest: last.latest.max(next.latest.min(Some(now))), ..next }
}

/// It is `None` if a part does not say where its tombstones are.
fn past_tombstones(last: &[Place], cut: &[Place], parts: &[PartContents]) -> Option<Vec<Place>> {
    let mut ends = Vec::from_iter(last.iter().map(|place| (place.next_id(), place.range)));
    for (place, part) in cut.iter().zip(parts).filter(|(_, part)| part.latest_tombstone.is_some()) {
        ends.push((part.tombstones_end?.min(place.next_id()), place.range));
    }
    ends.sort_unstable();
    let furthest = to_spots(
        ends.into_iter().map(|(EventId { segment, offset }, keys)| (keys, Spot { segment, offset })),
    );
    let place = |(keys, Spot { segment, offset })| Place::compacted(keys, EventId { segment, offset }, 0);
    Some(spots_within(&furthest, KeyRange::ALL).map(place).collect())
}

#[test]
fn a_horizon_that_was_dated_by_a_clock_that_was_ahead_takes_effect_only_up_to_the_present() {
    let at = |time| TombstoneHorizon { latest: Some(Timestamp(time)), ..TombstoneHorizon::default() };
    let latest = [(9000, 500), (300, 500), (300, 50)]
        .map(|(next, now)| in_effect(&at(100), at(next), Timestamp(now)).latest.map(|it| it.0));
    assert_eq!(latest, [Some(500), Some(300), Some(100)]);
}
