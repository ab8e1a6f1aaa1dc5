//! Splits and merges.
//!
//! A scale is one record, which queues the successors' creation and the predecessors' seals behind every earlier
//! merge. Its epoch is *published* when all of those are obeyed. Until then the stream takes no other scale or cut,
//! and no commit into the scaled ranges is decided, so nothing can land in a successor while a predecessor is open.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_model::{Error, KeyRange, Offset, Result, SegmentId, StreamId, StreamMap};
use anabranch_wire::calls::control::{Attempt, ScalePlan};
use anabranch_wire::calls::orders::Order;

use super::streams::{Seal, require_segment_count};
use super::{Change, Site, State, Stream};
use crate::Limits;

impl Stream {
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
    pub(super) fn scale(&mut self, id: StreamId, attempt: Option<Attempt>, sites: &[Site]) {
        let stream = self.streams.stream_mut(id);
        assert!(stream.is_published(), "a stream has one unpublished epoch at most");
        let (old, epoch) = (stream.latest.clone(), stream.latest.epoch.next());
        let created = StreamMap { stream: id, epoch, segments: self.create_segments(id, epoch, sites) };
        let (mut segments, mut steps) = (created.segments.clone(), sites.len());
        for &segment in &old.segments {
            let successors = created.overlapping(segment.range).to_vec();
            if successors.is_empty() {
                segments.push(segment);
                continue;
            }
            let life = self.streams.segment_mut(segment.id).expect("a stream's segments exist");
            life.seal = Some(Seal { epoch, successors: successors.clone(), length: None });
            self.queues.push(segment.container, Order::Seal { segment: segment.id, successors });
            steps += 1;
        }
        segments.sort_unstable_by_key(|segment| segment.range);

        let stream = self.streams.stream_mut(id);
        stream.latest = Arc::new(StreamMap { stream: id, epoch, segments });
        assert_eq!(coalesce(&stream.ranges()), [KeyRange::ALL], "an epoch covers every key once");
        stream.steps_left = steps;
        stream.epochs.push((self.clock.wall, attempt));
        stream.segments.extend(created.segments.iter().map(|segment| segment.id));
        self.groups.note_scaled(id);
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
        stream.steps_left -= 1;
        if stream.is_published() {
            stream.published = Some(stream.latest.clone());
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
fn reach(mut ranges: Vec<KeyRange>, count: usize) -> Vec<KeyRange> {
    while ranges.len() < count {
        let widest = (0..ranges.len()).rev().max_by_key(|&at| ranges[at].width()).expect("there is a range");
        ranges.splice(widest..=widest, ranges[widest].divide(2));
    }
    merge_cheapest(
        ranges.into_iter().map(|range| (range, range.width() as f64)).collect(),
        count,
        f64::INFINITY,
    )
}

/// Merges the neighbours that cost least together, lowest keys first on a tie, until only `count` ranges are left
/// or the next merge would cost more than `max_cost`.
pub fn merge_cheapest(mut ranges: Vec<(KeyRange, f64)>, count: usize, max_cost: f64) -> Vec<KeyRange> {
    while ranges.len() > count {
        let pairs = ranges.windows(2).map(|pair| pair[0].1 + pair[1].1).enumerate();
        let cheapest = pairs.min_by(|a, b| a.1.total_cmp(&b.1)).filter(|&(_, cost)| cost <= max_cost);
        let Some((at, cost)) = cheapest else { break };
        let (next, _) = ranges.remove(at + 1);
        ranges[at] = (ranges[at].0.join(next).expect("neighbours meet"), cost);
    }
    ranges.into_iter().map(|(range, _)| range).collect()
}
