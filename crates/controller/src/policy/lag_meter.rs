//! Turns a group's lag in bytes into events and seconds, from what hosts have reported to this leader.
//!
//! The store counts only bytes. So events are estimated by their mean size, and age by when each segment was seen to
//! reach a length. The age is that of the group's worst place, so that one stuck worker among thousands shows.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{Offset, SegmentId, StreamId};
use anabranch_wire::calls::control::{GroupDescription, SourceDescription};

use crate::state::{MAX_STEPS, Streams};
use crate::tuning::LAG_SAMPLES;

#[derive(Default)]
pub struct LagMeter {
    now: Duration,
    growth: BTreeMap<SegmentId, Growth>,
    /// The events and bytes that each stream has been seen to take.
    written: BTreeMap<StreamId, (u64, u64)>,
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

    /// A time by which there was an event at `offset`.
    fn passed_by(&self, offset: Offset) -> Option<u64> {
        self.0.get(self.0.partition_point(|sample| sample.1 <= offset)).map(|sample| sample.0)
    }
}

impl LagMeter {
    pub fn begin_sample(&mut self, span: Duration, streams: &Streams) {
        self.now += span;
        self.growth.retain(|&segment, _| streams.segment(segment).is_some());
        self.written.retain(|&stream, _| streams.get(stream).is_ok());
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

    pub fn estimate(&self, groups: &mut [GroupDescription], streams: &Streams) {
        let mut steps_left = MAX_STEPS;
        for group in groups {
            let sources = group.sources();
            let places =
                sources.iter().flat_map(|source| streams.next_places(&source.position, &mut steps_left));
            let oldest_s =
                places.filter_map(|(segment, offset)| self.growth.get(&segment)?.passed_by(offset)).min();
            group.lag_seconds = oldest_s.map_or(0, |oldest_s| self.now.as_secs() - oldest_s);
            group.lag_events = sources.iter().map(|source| self.events_behind(source)).sum();
        }
    }

    fn events_behind(&self, source: &SourceDescription) -> Option<u64> {
        if source.lag_bytes == 0 {
            return Some(0);
        }
        let &(events, bytes) = self.written.get(&source.position.stream).filter(|written| written.1 > 0)?;
        Some((source.lag_bytes as f64 * events as f64 / bytes as f64).round() as u64)
    }
}

#[test]
fn an_age_is_never_overstated_and_is_at_least_half_the_truth_even_after_a_day() {
    let mut growth = Growth::default();
    (1..=86_400).for_each(|second| growth.note(second, Offset(second)));
    for age in [0, 5, 60, 600, 3600, 80_000] {
        let found = 86_400 - growth.passed_by(Offset(86_400 - age - 1)).unwrap();
        assert!((age / 2..=age).contains(&found), "{found} for {age}");
    }
    assert_eq!(growth.passed_by(Offset(86_400)), None);
}
