//! A stream's head, and how it moves on.
//!
//! The head only ever moves to a cut, so no transaction is kept in part. What lies before it is truncated a round
//! later, so a reader that has just been told the head has time to start from it. If a reader group still needs
//! it, as after an abort, a limit of age waits for the group, but not for long.

use std::collections::VecDeque;
use std::time::Duration;

use anabranch_model::{
    Epoch, Error, Offset, Place, Position, Result, Retention, Segment, SegmentId, StreamId, Timestamp,
};
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

use super::accounts::bytes_of;
use super::position::{MAX_STEPS, Spot, spots_of, spots_within, to_spots};
use super::topics::Topic;
use super::{Record, State, Stream, Streams, Uptime};
use crate::tuning::RETENTION_OVERDUE_AFTER;

/// A stream of very many segments keeps fewer milestones, so that they have no more offsets than this.
const MAX_MILESTONE_OFFSETS: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
pub struct Retained {
    head: Milestone,
    /// The segments of the head's epoch, in key order, and those that it has passed since the last truncation. With
    /// these, no record has to go through all that the stream has ever had.
    head_segments: Vec<SegmentId>,
    passed: Vec<SegmentId>,
    /// How many of the stream's segments had been created by the head's epoch.
    reached: usize,
    /// All before the head has been truncated.
    truncated: bool,
    pub(super) truncated_bytes: u64,
    /// Past the head, oldest first.
    milestones: VecDeque<Milestone>,
    /// Of the head and the milestones.
    pub(super) encoded_bytes: u64,
    /// The latest time of any event that a cut or a seal has measured.
    pub(super) latest_measured: Option<Timestamp>,
}

/// A cut that the head may move to.
#[derive(Default, Serialize, Deserialize)]
pub struct Milestone {
    /// Every event before it was readable by then.
    pub(super) at: Uptime,
    pub(super) epoch: Epoch,
    /// In the epoch's segments, in key order.
    offsets: Vec<Offset>,
    /// All that the stream ever took before it.
    bytes: u64,
    /// No event before it has a later time, of those whose times have been reported.
    latest: Option<Timestamp>,
}

impl Retained {
    pub(super) fn from_the_start(segments: &[Segment]) -> Self {
        let head = Milestone { offsets: vec![Offset(0); segments.len()], ..Milestone::default() };
        Self {
            encoded_bytes: head.charged_bytes(),
            head,
            head_segments: segments.iter().map(|segment| segment.id).collect(),
            passed: Vec::new(),
            reached: segments.len(),
            truncated: true,
            truncated_bytes: 0,
            milestones: VecDeque::new(),
            latest_measured: None,
        }
    }

    pub(super) fn note_forgotten(&mut self, segments: usize) {
        self.reached -= segments;
    }

    /// All that the stream ever took before its head.
    pub(super) fn head_bytes(&self) -> u64 {
        self.head.bytes
    }

    /// The head and the milestones, oldest first.
    fn cuts(&self) -> impl DoubleEndedIterator<Item = &Milestone> {
        [&self.head].into_iter().chain(&self.milestones)
    }

    pub(super) fn drop_milestones(&mut self) {
        self.milestones.clear();
        self.encoded_bytes = self.head.charged_bytes();
    }

    fn newest(&self) -> &Milestone {
        self.milestones.back().unwrap_or(&self.head)
    }

    /// How many milestones the head may pass.
    fn expired(&self, limits: Retention, now: Uptime) -> usize {
        self.milestones.partition_point(|milestone| milestone.has_expired(limits, self.newest().bytes, now))
    }
}

impl Milestone {
    /// Whether all before it may go, in a stream that has taken `written_bytes`.
    fn has_expired(&self, Retention { age, bytes }: Retention, written_bytes: u64, now: Uptime) -> bool {
        age.is_some_and(|age| now.since(self.at) >= age)
            || bytes.is_some_and(|bytes| written_bytes - self.bytes >= bytes)
    }

    /// The start of a published stream's present segments.
    pub(super) fn opening(stream: &Stream) -> Self {
        Self { epoch: stream.latest.epoch, bytes: stream.sealed_bytes, ..Self::default() }
    }

    pub(super) fn advanced_to(self, position: &Position, at: Uptime) -> Self {
        let offsets = position.places.iter().map(|place| place.offset).collect();
        Self { at, epoch: self.epoch, offsets, bytes: self.bytes_before(position), latest: None }
    }

    /// All that the stream ever took before a position in this opening's segments.
    pub(super) fn bytes_before(&self, position: &Position) -> u64 {
        self.bytes + position.places.iter().map(|place| place.offset.0).sum::<u64>()
    }

    /// It leaves out `latest`, since release 0.2.0's milestones were charged without that.
    fn charged_bytes(&self) -> u64 {
        bytes_of(&(self.at, self.epoch, &self.offsets, self.bytes))
    }
}

impl Stream {
    pub fn has_retention(&self) -> bool {
        self.settings.retention != Retention::default()
            || self.topic.as_ref().is_some_and(Topic::has_deleted_records)
    }

    /// Those by which the controller moves the head unasked. It cannot know a topic's offsets.
    fn own_limits(&self) -> Retention {
        if self.topic.is_some() { Retention::default() } else { self.settings.retention }
    }

    /// Whether either of these limits is new, or lower than its own.
    pub fn is_limited_further_by(&self, Retention { age, bytes }: Retention) -> bool {
        let own = self.settings.retention;
        age.is_some_and(|age| own.age.is_none_or(|own| age < own))
            || bytes.is_some_and(|bytes| own.bytes.is_none_or(|own| bytes < own))
    }

    /// Whether its head can move on, or there is something before that to truncate.
    pub fn has_expired_events(&self, now: Uptime) -> bool {
        !self.retained.truncated || self.retained.expired(self.own_limits(), now) > 0
    }

    /// The same, at any time to come, without another cut.
    pub fn has_events_to_expire(&self) -> bool {
        !self.retained.truncated || !self.retained.milestones.is_empty()
    }

    /// Whether it has a limit of age, and no cut past its head that could reach that age.
    pub fn lacks_a_cut_to_expire(&self) -> bool {
        self.settings.retention.age.is_some() && self.retained.milestones.is_empty()
    }

    /// All that it ever took before the newest of retention's cuts.
    pub fn cut_bytes(&self) -> u64 {
        self.retained.newest().bytes
    }

    pub fn latest_expired(&self) -> Option<Timestamp> {
        self.retained.head.latest
    }

    pub(super) fn head_places(&self) -> usize {
        self.retained.head.offsets.len()
    }

    /// Past `limit`, drops the milestone that leaves the shortest gap, which keeps them evenly spaced.
    pub(super) fn note_milestone(&mut self, milestone: Milestone, limit: usize) {
        // A later epoch counts even without events, or an idle stream's old segments would never expire.
        let newest = self.retained.newest();
        if !self.has_retention() || (milestone.bytes, milestone.epoch) <= (newest.bytes, newest.epoch) {
            return;
        }
        let limit = limit.min(MAX_MILESTONE_OFFSETS / milestone.offsets.len());
        let Retained { milestones, encoded_bytes, latest_measured, .. } = &mut self.retained;
        *encoded_bytes += milestone.charged_bytes();
        milestones.push_back(Milestone { latest: *latest_measured, ..milestone });
        let gap = |&at: &usize| milestones[at + 1].at.since(milestones[at - 1].at);
        if milestones.len() > limit
            && let Some(crowded) = (1..milestones.len() - 1).min_by_key(gap)
        {
            *encoded_bytes -= milestones.remove(crowded).map_or(0, |dropped| dropped.charged_bytes());
        }
    }
}

impl Streams {
    pub fn head(&self, stream: &Stream) -> Position {
        match stream.compacted.head() {
            Some(place) => Position { cluster: None, stream: stream.id(), places: vec![place] },
            None => self.uncompacted_head(stream),
        }
    }

    /// Where the oldest events are that still lie in the stream's own segments.
    pub(super) fn uncompacted_head(&self, stream: &Stream) -> Position {
        let Retained { head, head_segments, .. } = &stream.retained;
        let places = self.lives(head_segments).map(|life| life.segment).zip(&head.offsets);
        let places = places.map(|(segment, &offset)| Place { range: segment.range, segment, offset });
        Position { cluster: None, stream: stream.id(), places: places.collect() }
    }

    /// Whether it has events past the newest of retention's cuts.
    pub fn has_uncut_events(&self, stream: &Stream, length: impl Fn(SegmentId) -> Offset) -> bool {
        self.written_bytes(stream, length) > stream.cut_bytes()
    }

    /// Whether another cut would be a milestone, by the lengths that are known.
    pub fn has_grown_since_cut(&self, stream: &Stream, length: impl Fn(SegmentId) -> Offset) -> bool {
        stream.latest.epoch > stream.retained.newest().epoch || self.has_uncut_events(stream, length)
    }

    /// Where these limits would put the head now, unless they let nothing go.
    pub(super) fn head_under(
        &self,
        stream: &Stream,
        limits: Retention,
        written_bytes: u64,
        now: Uptime,
    ) -> Option<Position> {
        let written_bytes = written_bytes.max(stream.retained.newest().bytes);
        let head = stream.retained.cuts().rfind(|cut| cut.has_expired(limits, written_bytes, now))?;
        Some(self.position_of(stream, head))
    }

    /// The cuts that the head could move to now, newest first, each with the number of milestones that it would pass.
    pub(super) fn expired_cuts(
        &self,
        stream: &Stream,
        limits: Retention,
        now: Uptime,
    ) -> impl Iterator<Item = (usize, Position)> {
        let retained = &stream.retained;
        let expired = if retained.truncated { retained.expired(limits, now) } else { 0 };
        (0..expired)
            .rev()
            .map(move |index| (index + 1, self.position_of(stream, &retained.milestones[index])))
    }

    /// The first, the second, the fourth and so on, and the last, of the cuts that only a topic's limit of bytes lets go.
    pub(super) fn oversize_cuts(&self, stream: &Stream, now: Uptime) -> Vec<Position> {
        let retained = &stream.retained;
        let [certain, possible] =
            [stream.limits_of_the_whole(), stream.applied_limits()].map(|it| retained.expired(it, now));
        let counts = (certain + 1..=possible)
            .filter(|count| (count - certain).is_power_of_two() || *count == possible);
        let counts = counts.filter(|_| retained.truncated);
        counts.map(|count| self.position_of(stream, &retained.milestones[count - 1])).collect()
    }

    /// Why a topic has long held more than its limits allow, if it has. `kept_bytes` gives what it holds.
    pub fn why_over_limit(
        &self,
        stream: &Stream,
        kept_bytes: impl FnOnce() -> u64,
        now: Uptime,
    ) -> Option<String> {
        let Retained { head, milestones, .. } = &stream.topic.as_ref().map(|_| &stream.retained)?;
        let overdue = |it: &&Milestone| now.since(it.at).checked_sub(RETENTION_OVERDUE_AFTER);
        if stream
            .settings
            .retention
            .age
            .is_some_and(|age| milestones.front().as_ref().and_then(overdue) >= Some(age))
        {
            return Some(
                "has records past its limit of age, since no host's Kafka listener has counted them".into(),
            );
        }
        let (limit, why) = stream.asked_bytes()?;
        let held = match stream.compacted.is_in_use() {
            true => kept_bytes(),
            false => {
                let settled = milestones.iter().rfind(|it| overdue(it).is_some())?;
                // One cut's worth is always over the limit, unless the limit cannot take even that.
                settled.bytes
                    - if stream.applied_limits().bytes.is_some() { milestones[0].bytes } else { head.bytes }
            }
        };
        (held / 2 > limit).then(|| format!("holds over twice its limit of {limit} bytes, since {why}"))
    }

    /// The first, the second, the fourth and so on of the cuts that the head could move to, if all before them were deleted.
    pub(super) fn spaced_cuts(&self, stream: &Stream) -> impl Iterator<Item = (usize, Position)> {
        let retained = &stream.retained;
        let counts = (0..).map(|power| 1 << power);
        (counts.take_while(|count| retained.truncated && *count <= retained.milestones.len()))
            .map(move |count| (count, self.position_of(stream, &retained.milestones[count - 1])))
    }

    /// The oldest of retention's cuts that is younger than `age`.
    pub(super) fn first_cut_within(&self, stream: &Stream, age: Duration, now: Uptime) -> Option<Position> {
        stream.retained.cuts().find(|cut| now.since(cut.at) < age).map(|cut| self.position_of(stream, cut))
    }

    fn position_of(&self, stream: &Stream, Milestone { epoch, offsets, .. }: &Milestone) -> Position {
        let created = self.history(stream).take_while(|life| life.created <= *epoch);
        let active = created.filter(|life| life.seal.as_ref().is_none_or(|seal| seal.epoch > *epoch));
        let mut segments = Vec::from_iter(active.map(|life| life.segment));
        segments.sort_unstable_by_key(|segment| segment.range);
        let place = |(segment, &offset): (Segment, _)| Place { range: segment.range, segment, offset };
        Position {
            cluster: None,
            stream: stream.id(),
            places: segments.into_iter().zip(offsets).map(place).collect(),
        }
    }

    /// Refuses a valid position that the head has passed, even if its events have yet to be truncated.
    pub(super) fn require_kept(&self, position: &Position) -> Result<()> {
        let (stream, mut steps_left) = (self.get(position.stream)?, MAX_STEPS);
        if stream.compacted.has_base() {
            return Ok(());
        }
        let spots = to_spots(spots_of(position));
        let is_passed = |head: &Place| {
            let head_alone = Position { places: vec![*head], ..*position };
            self.is_behind(&to_spots(spots_within(&spots, head.range)), &head_alone, &mut steps_left)
        };
        match self.head(stream).places.into_iter().find(is_passed) {
            Some(head) => Err(Error::Truncated { segment: head.segment.id, head: head.offset }),
            None => Ok(()),
        }
    }

    /// The segments that have events before the head, oldest first, each with where those end.
    fn before_head(&self, stream: &Stream) -> Vec<(Segment, Offset)> {
        let Retained { head, head_segments, passed, .. } = &stream.retained;
        let passed = self.lives(passed).map(|life| {
            (life, life.final_length().expect("a cut is taken only once every earlier seal is obeyed"))
        });
        let ends = passed.chain(self.lives(head_segments).zip(head.offsets.iter().copied()));
        let mut expired =
            Vec::from_iter(ends.filter_map(|(life, end)| (end > life.start).then_some((life.segment, end))));
        expired.sort_unstable_by_key(|(segment, _)| segment.id);
        expired
    }

    /// Brings the head's segments up to date with its epoch.
    fn follow_head(&mut self, id: StreamId) {
        let stream = self.get(id).expect("an admitted record names a stream that exists");
        let (epoch, later) = (stream.retained.head.epoch, &stream.segments[stream.retained.reached..]);
        let created = self.lives(later).take_while(|life| life.created <= epoch);
        let (passed, mut head): (Vec<_>, Vec<_>) =
            (self.lives(&stream.retained.head_segments).chain(created))
                .partition(|life| life.seal.as_ref().is_some_and(|seal| seal.epoch <= epoch));
        head.sort_unstable_by_key(|life| life.segment.range);
        let [passed, head]: [Vec<_>; 2] =
            [passed, head].map(|lives| lives.iter().map(|life| life.segment.id).collect());
        let retained = &mut self.stream_mut(id).retained;
        retained.reached += passed.len() + head.len() - retained.head_segments.len();
        (retained.passed, retained.head_segments) = (passed, head);
    }
}

impl State {
    /// Gives no record if it would do nothing, or should wait.
    pub fn admit_retain(&self, stream: &Stream, now: Uptime, patience: Duration) -> Option<Record> {
        let (retention, retained) = (stream.settings.retention, &stream.retained);
        if retained.truncated {
            return stream.has_expired_events(now).then(|| Record::Retain(stream.id()));
        }
        // If every limit has been lifted since the head moved, nothing is a reason to stop waiting.
        let age = retention.age.or(stream.compacted.has_base().then_some(Duration::ZERO));
        let may_wait =
            retention.bytes.is_none_or(|bytes| retained.newest().bytes - retained.head.bytes < bytes)
                && age.is_none_or(|age| now.since(retained.head.at) < age.saturating_add(patience));
        (!(may_wait && self.may_need_expired(stream))).then(|| Record::Retain(stream.id()))
    }

    /// For events that are past their age only by `time_since`, since the clock has stopped on a full log. No group can commit
    /// meanwhile, so the head passes none. `time_since` is given a cut's time, and all that the stream ever took before it.
    pub fn admit_retain_ahead(
        &self,
        stream: &Stream,
        time_since: impl Fn(Uptime, u64) -> Duration,
    ) -> Option<Record> {
        let milestones = self.expired_ahead(stream, stream.own_limits().age?, time_since);
        (milestones > 0).then(|| Record::RetainAhead { stream: stream.id(), milestones })
    }

    /// The same for a topic, whose listener must count up to the cut first. They are as [`Streams::expired_cuts`] gives them.
    pub fn cuts_expired_ahead<'a>(
        &'a self,
        stream: &'a Stream,
        time_since: impl Fn(Uptime, u64) -> Duration,
    ) -> impl Iterator<Item = (usize, Position)> {
        let expired =
            stream.settings.retention.age.map_or(0, |age| self.expired_ahead(stream, age, time_since));
        let cut = move |count: usize| {
            (count, self.streams.position_of(stream, &stream.retained.milestones[count - 1]))
        };
        (1..=expired).rev().map(cut)
    }

    fn expired_ahead(
        &self,
        stream: &Stream,
        age: Duration,
        time_since: impl Fn(Uptime, u64) -> Duration,
    ) -> usize {
        let mut steps_left = MAX_STEPS;
        stream.retained.milestones.partition_point(|milestone| {
            stream.retained.truncated && time_since(milestone.at, milestone.bytes) >= age && {
                let cut = self.streams.position_of(stream, milestone);
                let mut positions = self.groups.positions_in(stream.id());
                !positions.any(|committed| self.streams.is_behind(committed, &cut, &mut steps_left))
            }
        })
    }

    /// Whether some group has yet to commit events that lie before the head. If that is too much work to find out, it
    /// is taken to be so, which only delays the truncation a little.
    pub(super) fn may_need_expired(&self, stream: &Stream) -> bool {
        let expired = self.streams.before_head(stream);
        let comparisons = self.groups.positions_in(stream.id()).flat_map(|committed| {
            expired.iter().flat_map(move |&(segment, offset)| {
                let end = Spot { segment: segment.id, offset };
                spots_within(committed, segment.range).map(move |(_, spot)| spot < end)
            })
        });
        comparisons.enumerate().any(|(count, is_short)| is_short || count >= MAX_STEPS)
    }

    /// For a stream without retention. What lies before its present head cannot wait any longer.
    pub(super) fn move_head(&mut self, id: StreamId, head: Milestone) {
        self.retain(id, 0);
        let retained = &mut self.streams.stream_mut(id).retained;
        (retained.head, retained.truncated) = (head, false);
        retained.drop_milestones();
        self.streams.follow_head(id);
    }

    /// The head passes at least so many milestones.
    pub(super) fn retain(&mut self, id: StreamId, milestones: usize) {
        let stream = self.streams.get(id).expect("an admitted record names a stream that exists");
        let mut truncated_bytes = 0;
        for (segment, offset) in self.streams.before_head(stream) {
            let life = self.streams.segment_mut(segment.id).expect("a stream's segments exist");
            truncated_bytes += offset.0 - std::mem::replace(&mut life.start, offset).0;
            self.queues.push(segment.container, Order::Truncate { segment: segment.id, offset });
        }
        let stream = self.streams.stream_mut(id);
        let (limits, Stream { retained, expired, .. }) = (stream.own_limits(), stream);
        expired.note_truncated_before(retained.head.epoch, self.clock.uptime);
        let expired = retained.expired(limits, self.clock.uptime).max(milestones);
        retained.truncated = expired == 0;
        retained.truncated_bytes += truncated_bytes;
        for head in retained.milestones.drain(..expired) {
            retained.encoded_bytes -= std::mem::replace(&mut retained.head, head).charged_bytes();
        }
        self.streams.follow_head(id);
        self.charge_stream(id);
    }
}
