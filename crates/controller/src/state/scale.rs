//! Splits and merges.
//!
//! A scale is two records. The *plan* has the successors created, and changes nothing that a client can see. The
//! second queues the predecessors' seals behind every earlier merge. Its epoch is *published* when all of those orders
//! are obeyed. Until then the stream takes no other scale or cut. Commits go to the successors from the second record
//! on, which is safe because a reader comes to a successor only at its predecessor's sealed end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use anabranch_model::{Error, KeyRange, Offset, Result, Segment, SegmentId, StreamId, StreamMap};
use anabranch_wire::calls::control::{RequestId, ScalePlan};
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

use super::accounts::bytes_of;
use super::streams::{Seal, require_segment_count};
use super::{Change, Record, Site, State, Stream};
use crate::Limits;

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub(super) request_id: Option<RequestId>,
    /// In key order.
    pub(super) successors: Vec<Segment>,
    uncreated: usize,
}

impl Stream {
    pub(super) fn has_created_plan(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.uncreated == 0)
    }

    /// A seal waits behind its segment's pulls. Writers of the segments that were sealed at once would stall meanwhile,
    /// so an open stream's seals are not logged until it has none.
    pub fn admit_seals(&self) -> Option<Record> {
        (self.has_created_plan() && !(self.is_open && self.pulling > 0)).then(|| Record::Scale(self.id()))
    }

    /// The epoch that its plan would make, once all of that has been created.
    fn coming(&self) -> Option<StreamMap> {
        let plan = self.plan.as_ref().filter(|plan| plan.uncreated == 0)?;
        let planned = self.in_next_epoch(plan.successors.clone());
        let kept = self.latest.segments.iter().filter(|it| planned.overlapping(it.range).is_empty());
        Some(self.in_next_epoch(kept.chain(&plan.successors).copied().collect()))
    }

    fn in_next_epoch(&self, mut segments: Vec<Segment>) -> StreamMap {
        segments.sort_unstable_by_key(|segment| segment.range);
        StreamMap { stream: self.id(), epoch: self.latest.epoch.next(), segments }
    }

    /// The ranges of the segments that `plan` creates, in key order. There are none if it changes nothing.
    pub fn successors(&self, plan: &ScalePlan, limits: &Limits) -> Result<Vec<KeyRange>> {
        match plan {
            ScalePlan::To(count) => {
                require_segment_count(*count as usize, limits)?;
                Ok(self.lacking(reach(self.ranges(), *count as usize)))
            }
            ScalePlan::Replace { seal, ranges } => {
                let mut ranges = ranges.clone();
                ranges.sort_unstable();
                if ranges.is_empty() || coalesce(&ranges) != coalesce(&self.ranges_of(seal)?) {
                    let rule =
                        "the new ranges must cover just what the sealed segments did, with no gap or overlap";
                    return Err(Error::Invalid(rule.into()));
                }
                require_segment_count(self.latest.segments.len() - seal.len() + ranges.len(), limits)?;
                Ok(ranges)
            }
        }
    }

    pub fn ranges(&self) -> Vec<KeyRange> {
        self.latest.segments.iter().map(|segment| segment.range).collect()
    }

    /// Those of `ranges` that are not a segment's already.
    pub fn lacking(&self, mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
        ranges.retain(|&range| self.latest.overlapping(range)[0].range != range);
        ranges
    }

    fn ranges_of(&self, segments: &[SegmentId]) -> Result<Vec<KeyRange>> {
        let named: BTreeSet<_> = segments.iter().collect();
        let found = self.latest.segments.iter().filter(|segment| named.contains(&segment.id));
        let ranges: Vec<_> = found.map(|segment| segment.range).collect();
        if ranges.len() != segments.len() {
            let (name, epoch) = (&self.name, self.latest.epoch);
            return Err(Error::Invalid(format!(
                "only segments of {name}'s epoch {epoch} can be sealed, each once"
            )));
        }
        Ok(ranges)
    }
}

impl State {
    pub(super) fn plan_scale(&mut self, id: StreamId, request_id: Option<RequestId>, sites: &[Site]) {
        let name = self.streams.stream_mut(id).name.clone();
        let is_open = self.streams.stream_mut(id).is_open;
        let plan = Plan {
            request_id,
            successors: self.create_segments(id, &name, sites, is_open),
            uncreated: sites.len(),
        };
        let stream = self.streams.stream_mut(id);
        assert!(stream.may_scale(), "a stream has one scale under way at most");
        stream.plan = Some(plan);
        self.charge_stream(id);
    }

    pub(super) fn scale(&mut self, id: StreamId) {
        let stream = self.streams.stream_mut(id);
        let new = Arc::new(stream.coming().expect("a scale has been planned"));
        let Plan { successors, .. } = stream.plan.take().expect("a scale has been planned");
        let old = std::mem::replace(&mut stream.latest, new.clone());
        assert_eq!(coalesce(&stream.ranges()), [KeyRange::ALL], "an epoch covers every key once");
        let replaced: Vec<_> = old.segments.iter().filter(|&&it| new.overlapping(it.range) != [it]).collect();
        stream.steps_left = replaced.len();
        stream.epochs.push(self.clock.wall);
        stream.segments.extend(successors.iter().map(|segment| segment.id));
        stream.containers.extend(successors.iter().map(|segment| segment.container));
        self.streams.enrol(id, new.epoch, &successors);

        for segment in replaced {
            let successors = new.overlapping(segment.range).to_vec();
            self.streams.stream_mut(id).successors_bytes += bytes_of(&successors);
            let life = self.streams.segment_mut(segment.id).expect("a stream's segments exist");
            life.seal = Some(Seal { epoch: new.epoch, successors: successors.clone(), length: None });
            self.queues.push(segment.container, Order::Seal { segment: segment.id, successors });
        }
        self.charge_stream(id);
        self.groups.note_scaled(id);
        self.changes.push(Change::Stream(id));
    }

    pub(super) fn note_sealed(&mut self, segment: SegmentId, length: Offset) {
        let Some(life) = self.streams.segment_mut(segment) else { return };
        life.seal.as_mut().expect("a seal was ordered").length = Some(length);
        let stream = life.stream;
        self.streams.stream_mut(stream).sealed_bytes += length.0;
        self.note_scale_step(stream);
    }

    pub(super) fn note_scale_step(&mut self, id: StreamId) {
        let Some(stream) = self.streams.find_mut(id) else { return };
        let steps_left = stream.plan.as_mut().map_or(&mut stream.steps_left, |plan| &mut plan.uncreated);
        *steps_left -= 1;
        if *steps_left == 0 {
            stream.published = Some(stream.latest.clone());
            let waiting = std::mem::take(&mut stream.awaiting_publication);
            self.note_published(id, waiting);
            self.changes.push(Change::Stream(id));
        }
    }
}

/// Joins each range to the one before it if they meet. Gaps and overlaps stay as breaks.
fn coalesce(ranges: &[KeyRange]) -> Vec<KeyRange> {
    let runs = ranges.chunk_by(|a, b| a.end() == b.start());
    runs.filter_map(|run| KeyRange::new(run[0].start(), run[run.len() - 1].end())).collect()
}

/// See [`ScalePlan::To`].
fn reach(ranges: Vec<KeyRange>, count: usize) -> Vec<KeyRange> {
    let entry = |range: KeyRange| (range.width(), Reverse(range));
    let mut widest: BinaryHeap<_> = ranges.into_iter().map(entry).collect();
    while widest.len() < count {
        let (_, Reverse(range)) = widest.pop().expect("there is a range");
        widest.extend(range.divide(2).map(entry));
    }
    let ranges = widest.into_iter().map(|(width, Reverse(range))| (range, width as f64));
    merge_cheapest(ranges.collect(), count, f64::INFINITY)
}

/// Merges the neighbours that cost least together, lowest keys first on a tie, until only `count` ranges are left
/// or the next merge would cost more than `max_cost`. No cost may be negative.
pub fn merge_cheapest(ranges: Vec<(KeyRange, f64)>, count: usize, max_cost: f64) -> Vec<KeyRange> {
    let mut by_start: BTreeMap<_, _> = ranges.into_iter().map(|it| (it.0.start(), it)).collect();
    // The pair that meets at a key. The bits of a cost are in the same order as it is.
    let pair_at = |by_start: &BTreeMap<u64, (KeyRange, f64)>, key: u64| {
        let cost = by_start.range(..key).next_back()?.1.1 + by_start.get(&key)?.1;
        Some(Reverse((cost.to_bits(), key)))
    };
    let mut cheapest: BinaryHeap<_> = by_start.keys().filter_map(|&key| pair_at(&by_start, key)).collect();
    while by_start.len() > count
        && let Some(pair @ Reverse((cost, key))) = cheapest.pop()
        && f64::from_bits(cost) <= max_cost
    {
        if pair_at(&by_start, key) != Some(pair) {
            continue;
        }
        let (right, _) = by_start.remove(&key).expect("it is in a pair");
        let (_, left) = by_start.range_mut(..key).next_back().expect("it is in a pair");
        let merged = left.0.join(right).expect("neighbours meet");
        *left = (merged, f64::from_bits(cost));
        cheapest.extend([merged.start(), merged.end()].into_iter().filter_map(|key| pair_at(&by_start, key)));
    }
    by_start.into_values().map(|(range, _)| range).collect()
}
