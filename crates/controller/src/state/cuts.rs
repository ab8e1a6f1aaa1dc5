//! Cuts under way.
//!
//! A cut is one record, which queues a measurement of each segment. Every transaction's merges are queued by one
//! record too, so they lie all before the cut or all after it.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Resource::{MetadataBytes, TransactionBytes};
use anabranch_model::{
    ContainerId, Cut, Error, KeyRange, Offset, OrderNumber, Place, Position, Result, StreamId,
};
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

use super::accounts::{Bill, Purpose, bytes_of};
use super::retention::Milestone;
use super::{Bounds, Change, Owner, Record, State, Stream};
use crate::Limits;

/// What a cut takes while it is under way: for each stream, and for each segment, with the order to measure it.
const POSITION_BYTES: u64 = 64;
const PLACE_BYTES: u64 = 64;
/// Cuts may take one part in this many of what transactions may. Beyond that, a stream has one at a time.
const CUTS_SHARE: u64 = 4;
/// How many a stream may have while its owner is in each quarter of its `metadata-bytes`. With 64, events outlive their
/// retention by about 3%.
const MILESTONES_BY_QUARTER: [usize; 3] = [usize::MAX, 64, 8];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId(pub u64);

#[derive(Default, Serialize, Deserialize)]
pub struct Cuts {
    last: CutId,
    pending: BTreeMap<CutId, PendingCut>,
    orders: BTreeMap<(ContainerId, OrderNumber), CutId>,
}

#[derive(Serialize, Deserialize)]
struct PendingCut {
    /// Each stream's position, with the milestone that it will be once measured.
    positions: Vec<(Position, Milestone)>,
    /// Which place of which position each container is measuring.
    unmeasured: BTreeMap<ContainerId, Vec<(usize, usize)>>,
    retention_cuts: usize,
    bill: Bill,
}

impl Cuts {
    /// The cut that was last begun.
    pub fn last(&self) -> CutId {
        self.last
    }

    /// Those that have yet to be measured.
    pub fn orders_of(&self, cut: CutId) -> impl Iterator<Item = (ContainerId, OrderNumber)> {
        self.orders.iter().filter(move |(_, it)| **it == cut).map(|(order, _)| *order)
    }

    /// The streams that have a cut under way which needs no other stream, and will give retention a milestone.
    pub fn under_way_alone(&self) -> BTreeSet<StreamId> {
        let alone = self.pending.values().filter_map(|cut| match &cut.positions[..] {
            [(position, _)] => position.require_covers(KeyRange::ALL).is_ok().then_some(position.stream),
            _ => None,
        });
        alone.collect()
    }

    /// Whether the owner has one under way of only these streams. Whatever that waits for, a cut of them all would too.
    fn is_under_way_within(&self, streams: &[StreamId], owner: &Owner) -> bool {
        let streams = BTreeSet::from_iter(streams);
        let is_within = |cut: &PendingCut| cut.positions.iter().all(|(it, _)| streams.contains(&it.stream));
        let mut no_wider = self.pending.values().filter(|cut| cut.positions.len() <= streams.len());
        no_wider.any(|cut| cut.bill.owner == *owner && is_within(cut))
    }
}

impl Stream {
    fn too_many_cuts(&self) -> Error {
        let count: usize = self.cuts_under_way.values().sum();
        Error::Unavailable(format!("{count} cuts of {} are under way", self.name))
    }

    fn end_cut(&mut self, owner: &Owner) {
        let count = self.cuts_under_way.get_mut(owner).expect("a pending cut is counted");
        *count -= 1;
        if *count == 0 {
            self.cuts_under_way.remove(owner);
        }
    }
}

impl State {
    #[cfg(test)]
    pub fn admit_cut(&self, streams: &[StreamId], bounds: &Bounds) -> Result<Record> {
        self.admit_cut_of(streams, KeyRange::ALL, bounds)
    }

    /// The streams must be published.
    pub fn admit_cut_of(&self, streams: &[StreamId], keys: KeyRange, bounds: &Bounds) -> Result<Record> {
        let owner = bounds.client();
        self.require_cuttable(streams, keys, &bounds.limits)?;
        let bytes = self.cut_bytes(streams, keys, &owner);
        let ((own_bytes, all_bytes), (own_room, all_room)) =
            (self.accounts.cuts_of(&owner), bounds.room_for_cuts(&owner));
        let is_in_own_room = own_bytes + bytes <= own_room && all_bytes + bytes <= all_room;
        if !is_in_own_room {
            self.accounts.require(&owner, (TransactionBytes, bytes), Purpose::Cut, bounds)?;
        }
        // The cuts that crowd a stream may all be waiting for another, which this one does not need.
        let may_overtake =
            || (is_in_own_room || streams.len() == 1) && !self.cuts.is_under_way_within(streams, &owner);
        match self.crowded_by_cuts(streams, &owner, bytes, bounds) {
            Some(stream) if !may_overtake() => Err(stream.too_many_cuts()),
            _ => Ok(self.cut_record(streams, keys, owner, bounds)),
        }
    }

    /// A cut stays until it is measured, even if its caller has given up. Those that wait for a stuck container must leave
    /// room for transactions, and for cuts of other streams. Beyond their share, each client has one cut of a stream at a time.
    fn crowded_by_cuts(
        &self,
        streams: &[StreamId],
        owner: &Owner,
        bytes: u64,
        bounds: &Bounds,
    ) -> Option<&Stream> {
        let (own_bytes, all_bytes) = self.accounts.cuts_of(owner);
        let fits = own_bytes + bytes <= bounds.most(owner, TransactionBytes) / CUTS_SHARE
            && all_bytes + bytes <= bounds.limits.total(TransactionBytes) / CUTS_SHARE;
        let limit = if fits { bounds.limits.cuts_under_way } else { 1 };
        let mut streams = streams.iter().filter_map(|&id| self.streams.get(id).ok());
        streams.find(|it| it.cuts_under_way.get(owner).is_some_and(|count| *count >= limit))
    }

    #[cfg(test)]
    pub fn admit_retention_cut(&self, stream: &Stream, bounds: &Bounds) -> Option<Record> {
        self.admit_retention_cuts([stream], bounds).pop()
    }

    /// Retention frees room, so no quota holds it up. Nor does a cut of several streams, which may wait for another.
    pub fn admit_retention_cuts<'a>(
        &self,
        streams: impl IntoIterator<Item = &'a Stream>,
        bounds: &Bounds,
    ) -> Vec<Record> {
        let under_way = self.cuts.under_way_alone();
        let due = streams.into_iter().filter(|stream| {
            stream.has_retention()
                && stream.is_published()
                && !under_way.contains(&stream.id())
                && self.require_cuttable(&[stream.id()], KeyRange::ALL, &bounds.limits).is_ok()
        });
        due.map(|it| self.cut_record(&[it.id()], KeyRange::ALL, it.owner().clone(), bounds)).collect()
    }

    fn cut_record(&self, streams: &[StreamId], keys: KeyRange, owner: Owner, bounds: &Bounds) -> Record {
        let retained =
            streams.iter().filter_map(|&id| self.streams.get(id).ok()).filter(|it| it.has_retention());
        let retention_cuts = retained
            .map(|it| self.most_milestones(it, bounds))
            .fold(bounds.limits.retention_cuts, usize::min);
        Record::Cut { streams: streams.to_vec(), retention_cuts, owner, keys }
    }

    /// Fewer milestones only make retention coarser, so they give way long before a stream, a scale or a group would be
    /// refused. A stream that has more than this keeps them until they expire, and gains none.
    fn most_milestones(&self, stream: &Stream, bounds: &Bounds) -> usize {
        let is_under = |quarters| self.accounts.is_under(stream.owner(), MetadataBytes, quarters, bounds);
        (1..).zip(MILESTONES_BY_QUARTER).find(|&(quarters, _)| is_under(quarters)).map_or(0, |(_, most)| most)
    }

    fn cut_bytes(&self, streams: &[StreamId], keys: KeyRange, owner: &Owner) -> u64 {
        let streams = streams.iter().filter_map(|&id| self.streams.get(id).ok());
        let positions =
            streams.map(|stream| POSITION_BYTES + PLACE_BYTES * stream.latest.overlapping(keys).len() as u64);
        bytes_of(owner) + positions.sum::<u64>()
    }

    fn require_cuttable(&self, streams: &[StreamId], keys: KeyRange, limits: &Limits) -> Result<()> {
        if streams.is_empty() || streams.iter().collect::<BTreeSet<_>>().len() < streams.len() {
            return Err(Error::Invalid("a cut is of one or more streams, each named once".into()));
        }
        for &stream in streams {
            let Stream { latest, .. } = self.streams.get(stream)?;
            self.queues.require_room(
                Some(stream),
                latest.overlapping(keys).iter().map(|segment| segment.container),
                limits,
            )?;
        }
        Ok(())
    }

    pub(super) fn begin_cut(
        &mut self,
        streams: &[StreamId],
        keys: KeyRange,
        retention_cuts: usize,
        owner: Owner,
    ) {
        let (bytes, mut bill) = (self.cut_bytes(streams, keys, &owner), Bill::new(owner));
        self.accounts.set(&mut bill, TransactionBytes, bytes);
        *self.accounts.cut_bytes.entry(bill.owner.clone()).or_default() += bytes;
        let mut cut = PendingCut { positions: Vec::new(), unmeasured: BTreeMap::new(), retention_cuts, bill };
        for (index, &id) in streams.iter().enumerate() {
            let stream = self.streams.stream_mut(id);
            assert!(stream.is_published(), "a predecessor could still grow behind this cut");
            *stream.cuts_under_way.entry(cut.bill.owner.clone()).or_default() += 1;
            let mut places = Vec::new();
            for &segment in stream.latest.overlapping(keys) {
                cut.unmeasured.entry(segment.container).or_default().push((index, places.len()));
                places.push(Place { range: segment.range, segment, offset: Offset(0) });
            }
            cut.positions.push((Position { cluster: None, stream: id, places }, Milestone::opening(stream)));
        }
        let id = CutId(self.cuts.last.0 + 1);
        for (&container, places) in &cut.unmeasured {
            let segments =
                places.iter().map(|&(index, place)| cut.positions[index].0.places[place].segment.id);
            let order = self.queues.push(container, Order::Measure { segments: segments.collect() });
            self.cuts.orders.insert((container, order), id);
        }
        self.cuts.last = id;
        self.cuts.pending.insert(id, cut);
    }

    pub(super) fn note_measured(
        &mut self,
        container: ContainerId,
        order: OrderNumber,
        lengths: impl Iterator<Item = Offset>,
    ) {
        let id = self.cuts.orders.remove(&(container, order)).expect("a measurement is for a cut");
        let mut cut = self.cuts.pending.remove(&id).expect("a cut is kept until it is measured");
        for ((index, place), length) in cut.unmeasured.remove(&container).into_iter().flatten().zip(lengths) {
            cut.positions[index].0.places[place].offset = length;
        }
        if !cut.unmeasured.is_empty() {
            self.cuts.pending.insert(id, cut);
            return;
        }
        let held = self.accounts.cut_bytes.get_mut(&cut.bill.owner).expect("a pending cut is counted");
        *held -= cut.bill.get(TransactionBytes);
        if *held == 0 {
            self.accounts.cut_bytes.remove(&cut.bill.owner);
        }
        self.accounts.clear(&mut cut.bill);
        // A deletion cancels merges and measurements alike, so what was measured of that stream means nothing. A segment
        // that has been forgotten cannot be told from one of those.
        let all_exist = cut.positions.iter().try_for_each(|(position, opening)| {
            let Stream { name, expired, .. } = self.streams.get(position.stream)?;
            let too_late = || Error::Unavailable(format!("segments of {name} expired while the cut waited"));
            (opening.epoch >= expired.first_epoch).then_some(()).ok_or_else(too_late)
        });
        let mut positions = Vec::new();
        for (position, opening) in cut.positions {
            if let Some(stream) = self.streams.find_mut(position.stream) {
                stream.end_cut(&cut.bill.owner);
                if position.require_covers(KeyRange::ALL).is_ok() {
                    stream.note_milestone(
                        opening.advanced_to(&position, self.clock.uptime),
                        cut.retention_cuts,
                    );
                }
                self.charge_stream(position.stream);
            }
            positions.push(position);
        }
        self.changes.push(Change::Cut(id, all_exist.map(|()| Cut { positions })));
    }
}
