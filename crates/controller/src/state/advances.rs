//! Moves a group's committed position: only from where it is, only forward, and only for the member that holds the keys.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anabranch_model::Resource::MetadataBytes;
use anabranch_model::{AbortReason, Position, Result, StreamId};
use anabranch_wire::calls::control::Advance;
use rangemap::RangeSet;

use super::accounts::Purpose;
use super::groups::FRAGMENT_BYTES;
use super::position::{MAX_STEPS, Spots, moves_forward, span, spots_of, spots_within, to_spots};
use super::{Bounds, Owner, State};

/// Why a transaction's advances cannot be committed.
pub enum Conflict {
    Certain(AbortReason),
    /// Two positions may yet prove the same, once the lengths of this stream's sealed segments are known.
    UntilPublished(StreamId),
}

impl State {
    pub(super) fn check_advances<'a>(
        &self,
        advances: impl Iterator<Item = &'a Advance>,
    ) -> Result<(), Conflict> {
        const CONFLICT: Conflict = Conflict::Certain(AbortReason::PositionConflict);
        const TOO_LONG: Conflict = Conflict::Certain(AbortReason::TooManyPieces);
        let (mut moved, mut steps_left) = (BTreeMap::<_, RangeSet<u64>>::new(), MAX_STEPS);
        for Advance { member, from, to } in advances {
            let holder =
                self.groups.member(member).map_err(|_| Conflict::Certain(AbortReason::MemberReplaced))?;
            let stream = from.stream;
            let committed = self.groups.groups[&member.group].committed_in(stream).ok_or(CONFLICT)?;
            let renewed = |position| self.renewed(position).map_err(|_| CONFLICT);
            let (from, to) = (&*renewed(from)?, &*renewed(to)?);
            for position in [from, to] {
                self.streams.require_position(stream, position).map_err(|_| CONFLICT)?;
            }
            let moved = moved.entry((&member.group, stream)).or_default();
            for place in &from.places {
                if !holder.holds(place.range) || moved.overlaps(&span(place.range)) {
                    return Err(CONFLICT);
                }
                moved.insert(span(place.range));
            }
            let committed = from.places.iter().flat_map(|place| spots_within(committed, place.range));
            let (committed, from, to) =
                (to_spots(committed), to_spots(spots_of(from)), to_spots(spots_of(to)));
            if follows(&committed, &from, &to) {
                continue;
            }
            let mut meaning = |spots| self.streams.meaning(spots, &mut steps_left).ok_or(TOO_LONG);
            if !follows(&meaning(&committed)?, &meaning(&from)?, &meaning(&to)?) {
                let published = self.streams.get(stream).is_ok_and(|stream| stream.is_published());
                return Err(if published { CONFLICT } else { Conflict::UntilPublished(stream) });
            }
        }
        Ok(())
    }

    /// For advances that have been checked, and so do not overlap. They need room only to add places.
    pub(super) fn require_room_to_advance<'a>(
        &self,
        advances: impl Iterator<Item = &'a Advance>,
        committer: &Owner,
        bounds: &Bounds,
    ) -> Result<()> {
        let mut moved = BTreeMap::<_, Spots>::new();
        for Advance { member, to, .. } in advances {
            let to = self.renewed(to)?;
            moved
                .entry((&member.group, to.stream))
                .or_default()
                .extend(spots_of(&to).map(|it| (span(it.0), it.1)));
        }
        let mut added = BTreeMap::<_, u64>::new();
        for (&(name, stream), spots) in &moved {
            let group = &self.groups.groups[name];
            let committed = group.committed_in(stream).expect("the advances have been checked");
            let (mut before, mut after) = (0, spots.len());
            for keys in spots.iter().map(|(keys, _)| keys.clone()).collect::<RangeSet<_>>() {
                for (old, _) in committed.overlapping(&keys) {
                    before += 1;
                    after += usize::from(old.start < keys.start) + usize::from(old.end > keys.end);
                }
            }
            *added.entry(&group.bill.owner).or_default() += after.saturating_sub(before) as u64;
        }
        added.into_iter().try_for_each(|(owner, places)| {
            let purpose = Purpose::Continue.in_group(owner, committer);
            self.accounts.require(owner, (MetadataBytes, FRAGMENT_BYTES * places), purpose, bounds)
        })
    }

    pub(super) fn advance(&mut self, advance: &Advance) {
        let to = self.renewed(&advance.to).expect("a commit's advances have been checked");
        let group = self.groups.group_mut(&advance.member.group);
        group.committed_mut(to.stream).extend(spots_of(&to).map(|(range, spot)| (span(range), spot)));
        group.forget_passed_skips();
        self.groups
            .find_mut(&advance.member)
            .into_iter()
            .for_each(|it| it.last_commit = Some(self.clock.wall));
        self.charge_group(&advance.member.group);
    }

    /// A worker may commit while some of its keys are on their way through forgotten segments. To refuse that would send
    /// it back to where it must pass them again.
    fn renewed<'a>(&self, position: &'a Position) -> Result<Cow<'a, Position>> {
        self.streams.renewed(self.streams.get(position.stream)?, position)
    }
}

fn follows(committed: &Spots, from: &Spots, to: &Spots) -> bool {
    from.iter().eq(committed.iter()) && moves_forward(from, to)
}
