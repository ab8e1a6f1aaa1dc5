//! Turns a group's lag in bytes into events and seconds, from what hosts have reported to this leader.
//!
//! The store counts only bytes. So events are estimated by their mean size, and age by when each segment was seen to
//! reach a length. The age is that of the group's worst place, so that one stuck worker among thousands shows.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{Offset, Position, SegmentId, StreamId, Timestamp};
use anabranch_wire::calls::control::{GroupDescription, SourceDescription};

use super::rotation::Rotation;
use crate::state::{BacklogEnd, Backlogs, MAX_STEPS, Record, State, Streams, part_of};
use crate::tuning::{LAG_LOGGED_FROM, LAG_SAMPLES, MAX_LOGGED_BACKLOGS};

#[derive(Default)]
pub struct LagMeter {
    now: Duration,
    growth: BTreeMap<SegmentId, Growth>,
    /// The events and bytes that each stream has been seen to take.
    written: BTreeMap<StreamId, (u64, u64)>,
    rotations: (Rotation<SegmentId>, Rotation<StreamId>),
    /// The oldest of each group. A new leader begins with those in the log.
    pub backlogs: Backlogs,
}

/// Lengths that a segment had reached by some times, in seconds. Both ascend.
#[derive(Default)]
struct Growth(Vec<(u64, Offset)>);

impl Growth {
    /// The gaps that are left grow in proportion to their age, so an age is off by about the same share however long it is.
    fn note(&mut self, now_s: u64, length: Offset) {
        let samples = &mut self.0;
        if length > samples.last().map_or(Offset(0), |last| last.1) {
            samples.push((now_s, length));
        }
        if samples.len() >= LAG_SAMPLES {
            let gap =
                |at: &usize| 1000 * (samples[at + 1].0 - samples[at - 1].0) / (now_s - samples[*at].0 + 1);
            let least_missed = (1..samples.len() - 1).min_by_key(gap).expect("there are several");
            samples.remove(least_missed);
        }
    }

    /// A time by which there was an event at `offset`, and the length then.
    fn first_past(&self, offset: Offset) -> Option<(u64, Offset)> {
        self.0.get(self.0.partition_point(|sample| sample.1 <= offset)).copied()
    }
}

fn positions_behind(group: &GroupDescription) -> Vec<Position> {
    let behind = group.sources().into_iter().filter(|source| source.lag_bytes > 0 || group.is_lag_unknown);
    behind.map(|source| source.position).collect()
}

fn age(since: Timestamp, now: Timestamp) -> Duration {
    Duration::from_micros(now.0.saturating_sub(since.0))
}

impl LagMeter {
    pub fn begin_sample(&mut self, span: Duration, streams: &Streams) {
        self.now += span;
        self.rotations.0.retain(&mut self.growth, |segment| streams.segment(segment).is_some());
        self.rotations.1.retain(&mut self.written, |stream| streams.get(stream).is_ok());
    }

    pub fn note(
        &mut self,
        stream: StreamId,
        segment: SegmentId,
        length: Offset,
        (events, bytes): (u64, u64),
    ) {
        self.growth.entry(segment).or_default().note(self.now.as_secs(), length);
        let written = self.written.entry(stream).or_default();
        *written = (written.0 + events, written.1 + bytes);
    }

    pub fn estimate(&self, groups: &mut [GroupDescription], streams: &Streams, wall: Timestamp) {
        let mut steps_left = MAX_STEPS;
        for group in groups {
            let behind = positions_behind(group);
            let mut seconds = |positions: &[Position]| {
                let oldest = self.oldest_backlog(positions, streams, wall, &mut steps_left);
                oldest.map_or(0, |(_, since)| age(since, wall).as_secs())
            };
            group.lag_seconds = seconds(&behind);
            for member in group.members.iter_mut().filter(|member| member.lag_bytes > 0) {
                member.lag_seconds =
                    seconds(&Vec::from_iter(behind.iter().map(|it| part_of(it, &member.ranges))));
            }
            group.lag_events = group.sources().iter().map(|source| self.events_behind(source)).sum();
        }
    }

    /// Notes where each group is furthest behind. Gives what the next leader must know, if the log lacks any of it.
    pub fn follow_groups(
        &mut self,
        groups: &[GroupDescription],
        state: &State,
        wall: Timestamp,
    ) -> Option<Record> {
        let mut steps_left = MAX_STEPS;
        let oldest =
            |group| self.oldest_backlog(&positions_behind(group), &state.streams, wall, &mut steps_left);
        self.backlogs = groups.iter().filter_map(oldest).collect();
        let mut old = Vec::from_iter(self.backlogs.clone());
        old.retain(|(_, since)| age(*since, wall) >= LAG_LOGGED_FROM);
        old.sort_by_key(|(_, since)| *since);
        old.truncate(MAX_LOGGED_BACKLOGS);
        let is_new = old.iter().any(|(end, _)| !state.backlogs.contains_key(end));
        is_new.then(|| Record::Backlogs(old.into_iter().collect()))
    }

    fn oldest_backlog(
        &self,
        positions: &[Position],
        streams: &Streams,
        wall: Timestamp,
        steps_left: &mut usize,
    ) -> Option<(BacklogEnd, Timestamp)> {
        let of_source = |position: &Position| {
            let (stream, places) = (position.stream, streams.next_places(position, steps_left).into_iter());
            places.filter_map(move |(segment, offset)| self.backlog((stream, segment, offset), streams, wall))
        };
        positions.iter().flat_map(of_source).min_by_key(|(_, since)| *since)
    }

    /// The earliest evidence that anything follows a place.
    fn backlog(
        &self,
        (stream, segment, offset): (StreamId, SegmentId, Offset),
        streams: &Streams,
        wall: Timestamp,
    ) -> Option<(BacklogEnd, Timestamp)> {
        let next = (stream, segment, Offset(offset.0.saturating_add(1)));
        let noted = self.backlogs.range(next..=(stream, segment, Offset(u64::MAX))).next();
        let sampled = self.growth.get(&segment).and_then(|it| it.first_past(offset)).map(|(at_s, length)| {
            let age = Duration::from_secs(self.now.as_secs() - at_s);
            ((stream, segment, length), Timestamp(wall.0.saturating_sub(age.as_micros() as u64)))
        });
        // Only a place in a base names a segment that does not exist.
        let is_behind =
            streams.segment(segment).is_none_or(|it| offset < it.final_length().unwrap_or(it.start));
        let all = [noted.map(|(end, since)| (*end, *since)), sampled, is_behind.then_some((next, wall))];
        all.into_iter().flatten().min_by_key(|(_, since)| *since)
    }

    fn events_behind(&self, source: &SourceDescription) -> Option<u64> {
        if source.lag_bytes == 0 {
            return Some(0);
        }
        Some(events_in(source.lag_bytes, self.mean_event_bytes(source.position.stream)?))
    }

    /// `None` if this leader has seen none written.
    pub fn mean_event_bytes(&self, stream: StreamId) -> Option<f64> {
        let &(events, bytes) = self.written.get(&stream).filter(|written| written.0 > 0)?;
        Some(bytes as f64 / events as f64)
    }
}

/// At least one, since a lag of 0 in any unit means that a group has caught up.
pub fn events_in(bytes: u64, mean_event_bytes: f64) -> u64 {
    ((bytes as f64 / mean_event_bytes).round() as u64).max(1)
}

#[test]
fn an_age_is_never_overstated_and_is_at_least_half_the_truth_even_after_a_day() {
    let mut growth = Growth::default();
    (1..=86_400).for_each(|second| growth.note(second, Offset(second)));
    for age in [0, 5, 60, 600, 3600, 80_000] {
        let found = 86_400 - growth.first_past(Offset(86_400 - age - 1)).unwrap().0;
        assert!((age / 2..=age).contains(&found), "{found} for {age}");
    }
    assert_eq!(growth.first_past(Offset(86_400)), None);
}
