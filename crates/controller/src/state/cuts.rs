//! Cuts under way.
//!
//! A cut is one record, which queues a measurement of each segment. Every transaction's merges are queued by one
//! record too, so they lie all before the cut or all after it.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{ContainerId, Cut, Error, Offset, OrderNumber, Place, Position, Result, StreamId};
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

use super::retention::Milestone;
use super::{Change, Record, State, Stream};
use crate::Limits;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId(u64);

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
}

impl Cuts {
    /// The cut that was last begun.
    pub fn last(&self) -> CutId {
        self.last
    }
}

impl State {
    /// The streams must be published.
    pub fn admit_cut(&self, streams: &[StreamId], limits: &Limits) -> Result<Record> {
        if streams.is_empty() || streams.iter().collect::<BTreeSet<_>>().len() < streams.len() {
            return Err(Error::Invalid("a cut is of one or more streams, each named once".into()));
        }
        for &stream in streams {
            let Stream { name, latest, cuts_under_way, .. } = self.streams.get(stream)?;
            if *cuts_under_way >= limits.cuts_under_way {
                return Err(Error::Unavailable(format!("{cuts_under_way} cuts of {name} are under way")));
            }
            self.queues.require_room(latest.segments.iter().map(|segment| segment.container), limits)?;
        }
        Ok(Record::Cut { streams: streams.to_vec(), retention_cuts: limits.retention_cuts })
    }

    pub(super) fn begin_cut(&mut self, streams: &[StreamId], retention_cuts: usize) {
        let mut cut = PendingCut { positions: Vec::new(), unmeasured: BTreeMap::new(), retention_cuts };
        for (index, &id) in streams.iter().enumerate() {
            let stream = self.streams.stream_mut(id);
            assert!(stream.is_published(), "a predecessor could still grow behind this cut");
            stream.cuts_under_way += 1;
            let mut places = Vec::new();
            for &segment in &stream.latest.segments {
                cut.unmeasured.entry(segment.container).or_default().push((index, places.len()));
                places.push(Place { range: segment.range, segment, offset: Offset(0) });
            }
            cut.positions.push((Position { stream: id, places }, Milestone::opening(stream)));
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
        let mut positions = Vec::new();
        for (position, opening) in cut.positions {
            if let Some(stream) = self.streams.find_mut(position.stream) {
                stream.cuts_under_way -= 1;
                stream.note_milestone(opening.advanced_to(&position, self.clock.uptime), cut.retention_cuts);
            }
            positions.push(position);
        }
        self.changes.push(Change::Cut(id, Cut { positions }));
    }
}
