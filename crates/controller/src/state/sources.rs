//! The streams that a group reads, and where it is in each.
//!
//! All streams hash keys alike. So a group with several sources has one holder for each key, who gets that key's events
//! from all of them, and a position in each source, which moves by the same rules as a lone one.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Resource::MetadataBytes;
use anabranch_model::{
    Error, GroupName, KeyRange, MAX_SOURCES, Offset, Position, Result, SegmentId, StreamId,
};
use anabranch_wire::calls::control::{GroupDescription, ResetGroup, Rewind, SourceDescription, StateReset};

use super::accounts::Purpose;
use super::groups::{FRAGMENT_BYTES, Group};
use super::lag::Unread;
use super::position::{Spots, span, spots_of, spots_within, to_spots};
use super::{Bounds, Record, State};

impl Group {
    pub fn sources(&self) -> impl Iterator<Item = (StreamId, &Spots)> {
        [(self.stream, &self.committed)]
            .into_iter()
            .chain(self.other_sources.iter().map(|(&id, it)| (id, it)))
    }

    pub fn committed_in(&self, stream: StreamId) -> Option<&Spots> {
        if stream == self.stream { Some(&self.committed) } else { self.other_sources.get(&stream) }
    }

    pub fn committed_mut(&mut self, stream: StreamId) -> &mut Spots {
        assert!(self.committed_in(stream).is_some(), "an admitted position is in one of its group's sources");
        self.other_sources.get_mut(&stream).unwrap_or(&mut self.committed)
    }

    pub fn places(&self) -> usize {
        self.sources().map(|(_, spots)| spots.len()).sum()
    }
}

impl State {
    /// Requires these to be just the group's sources, in any order, or ones that a new group may have.
    pub(super) fn require_sources(&self, name: &GroupName, given: &[StreamId]) -> Result<()> {
        let distinct = BTreeSet::from_iter(given.iter().copied());
        if given.len() > MAX_SOURCES.min(distinct.len()) {
            return Err(Error::Invalid(format!(
                "a group reads up to {MAX_SOURCES} streams, each named once"
            )));
        }
        let Some(group) = self.groups.groups.get(name) else { return Ok(()) };
        if distinct == group.inputs().collect() {
            return Ok(());
        }
        let names =
            Vec::from_iter(group.inputs().filter_map(|id| Some(self.streams.get(id).ok()?.name.as_str())));
        Err(Error::Invalid(format!("group {name} reads {}", names.join(" and "))))
    }

    /// Checks a position that a group is to start from, and gives the form to keep.
    pub(super) fn admit_start(
        &self,
        name: &GroupName,
        stream: StreamId,
        start: &Position,
        bounds: &Bounds,
    ) -> Result<Position> {
        let start = self.streams.renewed(self.streams.get(stream)?, start)?;
        self.streams.require_position(stream, &start)?;
        let keys: u64 = start.places.iter().map(|place| place.range.width()).sum();
        if keys != KeyRange::ALL.width() || start.places.len() > bounds.limits.pieces / 4 {
            return Err(Error::Invalid(format!(
                "group {name} must start at a position that covers every key"
            )));
        }
        Ok(start.into_owned())
    }

    /// `None` is the head.
    pub(super) fn starting_spots(&self, stream: StreamId, start: Option<Position>) -> Spots {
        let head = || self.streams.head(self.streams.get(stream).expect("it was admitted"));
        to_spots(spots_of(&start.unwrap_or_else(head)))
    }

    pub fn admit_reset(&self, request: &ResetGroup, bounds: &Bounds) -> Result<Record> {
        let ResetGroup { group: name, to, state, .. } = request;
        let group = self.groups.groups.get(name).ok_or_else(|| Error::NotFound(format!("group {name}")))?;
        group.require_not_loading(name)?;
        group.require_stopped(name)?;
        if group.changelog.is_some() && state.is_none() {
            return Err(Error::Invalid(format!(
                "group {name} has keyed state, which goes with its present position; say whether to keep that, so that \
                 events which are read again count twice, or to clear it"
            )));
        }
        self.require_sources(name, &Vec::from_iter(to.iter().map(|position| position.stream)))?;
        let to: Vec<_> =
            to.iter().map(|it| self.admit_start(name, it.stream, it, bounds)).collect::<Result<_>>()?;
        to.iter().try_for_each(|position| self.streams.require_kept(position))?;
        let sets_start = request.is_to_head && to.iter().any(|it| self.replaces_start(group, it));
        let copies = |it: &Position| 1 + usize::from(sets_start && it.stream == group.stream);
        let held =
            group.places() + group.start.as_ref().filter(|_| sets_start).map_or(0, |it| it.places.len());
        let added = to.iter().map(|it| copies(it) * it.places.len()).sum::<usize>().saturating_sub(held);
        let more = (MetadataBytes, FRAGMENT_BYTES * added as u64);
        self.accounts.require(&group.bill.owner, more, Purpose::Start, bounds)?;
        Ok(Record::ResetGroup {
            group: name.clone(),
            to,
            clears_state: *state == Some(StateReset::Clear),
            sets_start,
            clears_skips: true,
        })
    }

    /// Only the head replaces a start, and only one that is lost or was not recorded. So no reset, nor the one that undoes
    /// it, makes a sink with empty rows pass over events that are kept.
    fn replaces_start(&self, group: &Group, to: &Position) -> bool {
        let stream = self.streams.get(group.stream).expect("a stream outlives its groups");
        let is_lost = |start| {
            self.streams.renewed(stream, start).and_then(|it| self.streams.require_kept(&it)).is_err()
        };
        to.stream == group.stream
            && to_spots(spots_of(to)).iter().eq(self.starting_spots(group.stream, None).iter())
            && group.start.as_ref().is_none_or(is_lost)
    }

    /// Takes each key back to the given place, unless it is no further on than that.
    pub fn admit_rewind(&self, Rewind { member, to }: &Rewind, bounds: &Bounds) -> Result<Option<Record>> {
        let (holder, name) = (self.groups.member(member)?, &member.group);
        let group = &self.groups.groups[name];
        let refusal = || {
            Error::Invalid(format!("a member can take back only its own keys, if group {name} has no state"))
        };
        let committed = group.committed_in(to.stream).ok_or_else(refusal)?;
        let to = self.streams.renewed(self.streams.get(to.stream)?, to)?;
        self.streams.require_position(to.stream, &to)?;
        if group.changelog.is_some() || !to.places.iter().all(|place| holder.holds(place.range)) {
            return Err(refusal());
        }
        let mut rewound = committed.clone();
        for (keys, spot) in spots_of(&to) {
            rewound
                .extend(spots_within(committed, keys).map(|(keys, present)| (span(keys), present.min(spot))));
        }
        let more = (MetadataBytes, FRAGMENT_BYTES * rewound.len().saturating_sub(committed.len()) as u64);
        let purpose = Purpose::Continue.in_group(&group.bill.owner, &bounds.client());
        self.accounts.require(&group.bill.owner, more, purpose, bounds)?;
        let to = vec![self.streams.position(to.stream, spots_within(&rewound, KeyRange::ALL))];
        Ok(rewound.iter().ne(committed.iter()).then(|| Record::ResetGroup {
            group: name.clone(),
            to,
            clears_state: false,
            sets_start: false,
            clears_skips: false,
        }))
    }

    pub(super) fn reset_group(
        &mut self,
        name: &GroupName,
        to: &[Position],
        clears_state: bool,
        sets_start: bool,
    ) {
        let group = self.groups.group_mut(name);
        for position in to {
            *group.committed_mut(position.stream) = to_spots(spots_of(position));
            if sets_start && position.stream == group.stream {
                group.start = Some(Position { cluster: None, ..position.clone() });
            }
        }
        group.forget_passed_skips();
        if clears_state {
            (group.changelog, group.initial_state) = (None, None);
        }
        self.charge_group(name);
    }

    /// Only the leader can add the lag in events and seconds.
    pub fn describe_groups(
        &self,
        is_wanted: impl Fn(&GroupName) -> bool,
        length: impl Fn(SegmentId) -> Offset,
    ) -> Vec<GroupDescription> {
        let (mut unread, names) = (BTreeMap::new(), self.groups.groups.keys().filter(|name| is_wanted(name)));
        names.map(|name| self.describe_group(name, &[], &mut unread, &length)).collect()
    }

    /// The group as it would be after a reset that has been admitted.
    pub fn describe_reset(&self, reset: &Record, length: impl Fn(SegmentId) -> Offset) -> GroupDescription {
        let Record::ResetGroup { group, to, clears_state, sets_start, clears_skips } = reset else {
            unreachable!("it is a reset")
        };
        let mut description = self.describe_group(group, to, &mut BTreeMap::new(), length);
        description.changelog.take_if(|_| *clears_state);
        description.skipped.retain(|_| !clears_skips);
        if *sets_start {
            description.start = Some(description.position.clone());
        }
        description
    }

    fn describe_group<'a>(
        &'a self,
        name: &GroupName,
        moved_to: &[Position],
        unread: &mut BTreeMap<StreamId, Unread<'a>>,
        length: impl Fn(SegmentId) -> Offset,
    ) -> GroupDescription {
        let group = &self.groups.groups[name];
        let describe = |(id, committed)| {
            let stream = self.streams.get(id).expect("a stream outlives its groups");
            let moved = moved_to.iter().find(|position| position.stream == id).cloned();
            let position =
                moved.unwrap_or_else(|| self.streams.position(id, spots_within(committed, KeyRange::ALL)));
            let unread = unread.entry(id).or_insert_with(|| Unread::new(&self.streams, stream));
            SourceDescription {
                stream: stream.name.clone(),
                lag_bytes: unread.bytes_after(&position, &length),
                position,
            }
        };
        let mut sources = Vec::from_iter(group.sources().map(describe));
        let lag_bytes = sources.iter().map(|source| source.lag_bytes).sum();
        let SourceDescription { stream, position, .. } = sources.remove(0);
        GroupDescription {
            name: name.clone(),
            stream,
            position,
            start: group.describe_start(),
            other_sources: sources,
            lag_bytes,
            lag_events: None,
            lag_seconds: 0,
            is_lag_unknown: false,
            members: group.describe_members(),
            skipped: group.skips.within(|_| true),
            loading_from: group.loading_from().and_then(|id| Some(self.streams.get(id).ok()?.name.clone())),
            changelog: group.changelog.and_then(|id| Some(self.streams.get(id).ok()?.name.clone())),
        }
    }
}
