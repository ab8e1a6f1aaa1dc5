//! A stream's head, and how it moves on.
//!
//! The head only ever moves to a cut, so no transaction is kept in part. What lies before it is truncated a round
//! later, so a reader that has just been told the head has time to start from it. If a reader group still needs
//! it, as after an abort, a limit of age waits for the group, but not for long.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anabranch_model::{Epoch, Offset, Place, Position, Retention, Segment, StreamId};
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

use super::accounts::bytes_of;
use super::position::{MAX_STEPS, Spot, spots_within};
use super::{Record, State, Stream, Streams, Uptime};

/// A stream of very many segments keeps fewer milestones, so that they have no more offsets than this.
const MAX_MILESTONE_OFFSETS: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
pub struct Retained {
    head: Milestone,
    /// All before the head has been truncated.
    truncated: bool,
    /// Past the head, oldest first.
    milestones: VecDeque<Milestone>,
    /// Of the head and the milestones.
    pub(super) encoded_bytes: u64,
}

/// A cut that the head may move to.
#[derive(Default, Serialize, Deserialize)]
pub struct Milestone {
    /// Every event before it was readable by then.
    at: Uptime,
    epoch: Epoch,
    /// In the epoch's segments, in key order.
    offsets: Vec<Offset>,
    /// All that the stream ever took before it.
    bytes: u64,
}

impl Retained {
    pub(super) fn from_the_start(segments: usize) -> Self {
        let head = Milestone { offsets: vec![Offset(0); segments], ..Milestone::default() };
        Self { encoded_bytes: bytes_of(&head), head, truncated: true, milestones: VecDeque::new() }
    }

    fn newest(&self) -> &Milestone {
        self.milestones.back().unwrap_or(&self.head)
    }

    /// How many milestones the head may pass.
    fn expired(&self, Retention { age, bytes }: Retention, now: Uptime) -> usize {
        self.milestones.partition_point(|milestone| {
            age.is_some_and(|age| now.since(milestone.at) >= age)
                || bytes.is_some_and(|bytes| self.newest().bytes - milestone.bytes >= bytes)
        })
    }
}

impl Milestone {
    /// The start of a published stream's present segments.
    pub(super) fn opening(stream: &Stream) -> Self {
        Self { epoch: stream.latest.epoch, bytes: stream.sealed_bytes, ..Self::default() }
    }

    pub(super) fn advanced_to(self, position: &Position, at: Uptime) -> Self {
        let offsets: Vec<_> = position.places.iter().map(|place| place.offset).collect();
        let bytes = self.bytes + offsets.iter().map(|offset| offset.0).sum::<u64>();
        Self { at, epoch: self.epoch, offsets, bytes }
    }
}

impl Stream {
    pub fn has_retention(&self) -> bool {
        self.settings.retention != Retention::default()
    }

    /// Whether its head can move on, or there is something before that to truncate.
    pub fn has_expired_events(&self, now: Uptime) -> bool {
        !self.retained.truncated || self.retained.expired(self.settings.retention, now) > 0
    }

    pub(super) fn head_places(&self) -> usize {
        self.retained.head.offsets.len()
    }

    /// Past `limit`, drops the milestone that leaves the shortest gap, which keeps them evenly spaced.
    pub(super) fn note_milestone(&mut self, milestone: Milestone, limit: usize) {
        if !self.has_retention() || milestone.bytes <= self.retained.newest().bytes {
            return;
        }
        let limit = limit.min(MAX_MILESTONE_OFFSETS / milestone.offsets.len());
        let Retained { milestones, encoded_bytes, .. } = &mut self.retained;
        *encoded_bytes += bytes_of(&milestone);
        milestones.push_back(milestone);
        let gap = |&at: &usize| milestones[at + 1].at.since(milestones[at - 1].at);
        if milestones.len() > limit
            && let Some(crowded) = (1..milestones.len() - 1).min_by_key(gap)
        {
            *encoded_bytes -= milestones.remove(crowded).map_or(0, |dropped| bytes_of(&dropped));
        }
    }
}

impl Streams {
    pub fn head(&self, stream: &Stream) -> Position {
        let Milestone { epoch, offsets, .. } = &stream.retained.head;
        let mut segments: Vec<_> = (self.history(stream))
            .filter(|life| {
                life.created <= *epoch && life.seal.as_ref().is_none_or(|seal| seal.epoch > *epoch)
            })
            .map(|life| life.segment)
            .collect();
        segments.sort_unstable_by_key(|segment| segment.range);
        let places = segments.into_iter().zip(offsets);
        let places = places.map(|(segment, &offset)| Place { range: segment.range, segment, offset });
        Position { cluster: None, stream: stream.id(), places: places.collect() }
    }

    /// The segments that have events before the head, each with where those end.
    fn before_head(&self, stream: &Stream) -> Vec<(Segment, Offset)> {
        let head = self.head(stream).places.into_iter();
        let head: BTreeMap<_, _> = head.map(|place| (place.segment.id, place.offset)).collect();
        let expired = self.history(stream).filter_map(|life| {
            let passed = life.seal.as_ref().filter(|seal| seal.epoch <= stream.retained.head.epoch);
            let end = head.get(&life.segment.id).copied().or_else(|| passed?.length)?;
            (end > life.start).then_some((life.segment, end))
        });
        expired.collect()
    }
}

impl State {
    /// Gives no record if it would do nothing, or should wait.
    pub fn admit_retain(&self, stream: &Stream, now: Uptime, patience: Duration) -> Option<Record> {
        let (retention, retained) = (stream.settings.retention, &stream.retained);
        if retained.truncated {
            return stream.has_expired_events(now).then(|| Record::Retain(stream.id()));
        }
        let may_wait = retention.bytes.is_none()
            && retention.age.is_some_and(|age| now.since(retained.head.at) < age.saturating_add(patience));
        (!(may_wait && self.may_need_expired(stream))).then(|| Record::Retain(stream.id()))
    }

    /// Whether some group has yet to commit events that lie before the head. If that is too much work to find out, it
    /// is taken to be so, which only delays the truncation a little.
    fn may_need_expired(&self, stream: &Stream) -> bool {
        let expired = self.streams.before_head(stream);
        let comparisons = self.groups.positions_in(stream.id()).flat_map(|committed| {
            expired.iter().flat_map(move |&(segment, offset)| {
                let end = Spot { segment: segment.id, offset };
                spots_within(committed, segment.range).map(move |(_, spot)| spot < end)
            })
        });
        comparisons.enumerate().any(|(count, is_short)| is_short || count >= MAX_STEPS)
    }

    pub(super) fn retain(&mut self, id: StreamId) {
        let stream = self.streams.get(id).expect("an admitted record names a stream that exists");
        for (segment, offset) in self.streams.before_head(stream) {
            self.streams.segment_mut(segment.id).expect("a stream's segments exist").start = offset;
            self.queues.push(segment.container, Order::Truncate { segment: segment.id, offset });
        }
        let Stream { settings, retained, .. } = self.streams.stream_mut(id);
        let expired = retained.expired(settings.retention, self.clock.uptime);
        retained.truncated = expired == 0;
        for head in retained.milestones.drain(..expired) {
            retained.encoded_bytes -= bytes_of(&std::mem::replace(&mut retained.head, head));
        }
        self.charge_stream(id);
    }
}
