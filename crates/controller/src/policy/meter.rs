//! Turns hosts' running counts into each segment's rate, and keeps the sizes that they report.
//!
//! A sample visits the segments that have any rate, and a few of the idle ones in rotation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::{ContainerId, Offset, OwnerEpoch, Segment, SegmentId, StreamId, Timestamp};
use anabranch_wire::calls::control::GroupDescription;
use anabranch_wire::calls::orders::{ContainerReport, SegmentReport};

use super::lag_meter::LagMeter;
use super::rotation::Rotation;
use crate::state::{State, Stream, Streams};

/// The part of a smoothed rate that the latest sample makes up.
const SMOOTHING: f64 = 0.1;
/// A lasting rate is the mean of about this many samples, so that a stage's bursts hardly show in it.
const LASTING_SAMPLES: u64 = 60;
/// A segment is idle once its rates have fallen below these. After a single small event that takes twenty samples.
const IDLE_BELOW_EVENTS_PER_S: f64 = 0.01;
const IDLE_BELOW_BYTES_PER_S: f64 = 100.0;

pub struct Meter {
    /// Segments up to this one were counting before this leader was there to see it.
    inherited: SegmentId,
    gauges: BTreeMap<SegmentId, Gauge>,
    /// All others read zero, and have counted nothing since the last sample.
    active: BTreeSet<SegmentId>,
    rotation: Rotation<SegmentId>,
    samples: u64,
    /// What each container has in long-term storage, according to the latest owner that has said.
    stored: BTreeMap<ContainerId, (OwnerEpoch, BTreeMap<StreamId, u64>)>,
    /// Whether any container has said so since the last sample, and in it.
    is_throttled: bool,
    was_throttled: bool,
    pub lag: LagMeter,
}

struct Gauge {
    owner: OwnerEpoch,
    latest: SegmentReport,
    /// Since the last sample.
    events: u64,
    bytes: u64,
    grown_bytes: u64,
    /// How many samples had been taken when it was first reported.
    samples_before: u64,
    reading: Reading,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// In the last sample alone.
    pub sampled_events_per_s: f64,
    /// What was appended, shadows included, and what became readable.
    pub sampled_bytes: (u64, u64),
    pub events_per_s: f64,
    pub bytes_per_s: f64,
    pub lasting_bytes_per_s: f64,
    /// Whether that is the mean of enough samples to be trusted.
    pub is_known: bool,
    pub hottest_key_share: f64,
}

impl Gauge {
    /// The lasting rate is the mean of so many `samples`. Tells whether the segment is still active.
    fn sample(&mut self, span: Duration, samples: u64) -> bool {
        let Self { latest, events, bytes, grown_bytes, reading, .. } = self;
        let has_counted = *events + *bytes + *grown_bytes > 0;
        let rate = |count: &mut u64| std::mem::take(count) as f64 / span.as_secs_f64();
        reading.sampled_bytes = (*bytes, std::mem::take(grown_bytes));
        reading.sampled_events_per_s = rate(events);
        reading.events_per_s += SMOOTHING * (reading.sampled_events_per_s - reading.events_per_s);
        let bytes_per_s = rate(bytes);
        reading.bytes_per_s += SMOOTHING * (bytes_per_s - reading.bytes_per_s);
        reading.lasting_bytes_per_s += (bytes_per_s - reading.lasting_bytes_per_s) / samples as f64;
        let is_active = has_counted
            || reading.events_per_s >= IDLE_BELOW_EVENTS_PER_S
            || reading.lasting_bytes_per_s.max(reading.bytes_per_s) >= IDLE_BELOW_BYTES_PER_S;
        if !is_active {
            *reading = Reading::default();
        }
        reading.hottest_key_share = latest.hottest_key_share.into();
        is_active
    }
}

impl Meter {
    pub fn new(streams: &Streams) -> Self {
        Self {
            inherited: streams.last_segment(),
            gauges: BTreeMap::new(),
            active: BTreeSet::new(),
            rotation: Rotation::default(),
            samples: 0,
            stored: BTreeMap::new(),
            is_throttled: false,
            was_throttled: false,
            lag: LagMeter::default(),
        }
    }

    pub fn note(&mut self, container: &ContainerReport) {
        self.is_throttled |= container.throttled;
        if let Some(stored_bytes) = &container.stored_bytes
            && self.stored.get(&container.container).is_none_or(|(owner, _)| *owner <= container.epoch)
        {
            self.stored.insert(container.container, (container.epoch, stored_bytes.clone()));
        }
        for &report in &container.segments {
            let nothing = SegmentReport { events: 0, bytes: 0, ..report };
            let gauge = self.gauges.entry(report.segment).or_insert_with(|| {
                self.active.extend((report.length > Offset(0)).then_some(report.segment));
                let latest = if report.segment <= self.inherited { report } else { nothing };
                Gauge {
                    owner: container.epoch,
                    latest,
                    events: 0,
                    bytes: 0,
                    grown_bytes: 0,
                    samples_before: self.samples,
                    reading: Reading::default(),
                }
            });
            if container.epoch >= gauge.owner {
                let before = if container.epoch == gauge.owner { gauge.latest } else { nothing };
                gauge.events += report.events.saturating_sub(before.events);
                gauge.bytes += report.bytes.saturating_sub(before.bytes);
                gauge.grown_bytes += report.length.0.saturating_sub(gauge.latest.length.0);
                (gauge.owner, gauge.latest) = (container.epoch, report);
                self.active
                    .extend((gauge.events + gauge.bytes + gauge.grown_bytes > 0).then_some(report.segment));
            }
        }
    }

    /// Ends a sample that lasted for `span`.
    pub fn sample(&mut self, span: Duration, streams: &Streams) {
        self.was_throttled = std::mem::take(&mut self.is_throttled);
        self.lag.begin_sample(span, streams);
        self.samples += 1;
        let mut visited = std::mem::take(&mut self.active);
        visited.extend(self.rotation.turn(&self.gauges));
        for segment in visited {
            let (Some(gauge), life) = (self.gauges.get_mut(&segment), streams.segment(segment)) else {
                continue;
            };
            if let Some(life) = life {
                let length = life.final_length().unwrap_or(gauge.latest.length);
                self.lag.note(life.stream, segment, length, (gauge.events, gauge.bytes));
            }
            if life.is_none_or(|life| life.final_length().is_some()) {
                self.gauges.remove(&segment);
            } else if gauge.sample(span, LASTING_SAMPLES.min(self.samples - gauge.samples_before)) {
                self.active.insert(segment);
            }
        }
    }

    /// The segments of streams' latest epochs that have any load.
    pub fn active<'a>(&'a self, streams: &'a Streams) -> impl Iterator<Item = (&'a Segment, Reading)> {
        self.active.iter().filter_map(|&id| Some((streams.latest_segment(id)?, self.reading(id))))
    }

    pub fn was_throttled(&self) -> bool {
        self.was_throttled
    }

    pub fn reading(&self, segment: SegmentId) -> Reading {
        let is_known = |gauge: &Gauge| self.samples - gauge.samples_before >= LASTING_SAMPLES;
        self.gauges
            .get(&segment)
            .map(|it| Reading { is_known: is_known(it), ..it.reading })
            .unwrap_or_default()
    }

    /// As last reported by all containers. `None` until each that is `needed` has reported.
    pub fn stored_bytes(
        &self,
        stream: StreamId,
        needed: impl IntoIterator<Item = ContainerId>,
    ) -> Option<u64> {
        let is_known = needed.into_iter().all(|container| self.stored.contains_key(&container));
        is_known.then(|| self.stored.values().filter_map(|(_, streams)| streams.get(&stream)).sum())
    }

    /// Adds the commits that are yet to be merged, and the lag in events and seconds. No group is shown as caught up until
    /// hosts have said where its sources end.
    pub fn complete_lag(&self, groups: &mut [GroupDescription], state: &State, wall: Timestamp) {
        let streams = &state.streams;
        state.add_members_lag(groups, |segment| self.length(segment, streams));
        state.add_unmerged_lag(groups);
        self.mark_unknown_lags(groups, streams);
        self.lag.estimate(groups, streams, wall);
        for group in groups.iter_mut().filter(|group| group.is_lag_unknown) {
            (group.lag_bytes, group.lag_events) = (group.lag_bytes.max(1), None);
        }
    }

    pub fn mark_unknown_lags(&self, groups: &mut [GroupDescription], streams: &Streams) {
        let is_unreported = |id| {
            id <= self.inherited
                && !self.gauges.contains_key(&id)
                && streams.segment(id).is_some_and(|life| life.final_length().is_none())
        };
        let lacks_a_report = |stream: &Stream| {
            let mut maps = stream.published.iter().chain([&stream.latest]);
            maps.any(|map| map.segments.iter().any(|segment| is_unreported(segment.id)))
        };
        let mut verdicts = BTreeMap::new();
        for group in groups {
            group.is_lag_unknown =
                group.sources().iter().map(|source| source.position.stream).any(|id| {
                    *verdicts.entry(id).or_insert_with(|| streams.get(id).is_ok_and(lacks_a_report))
                });
        }
    }

    /// Exact for a sealed segment, and otherwise as last reported.
    pub fn length(&self, segment: SegmentId, streams: &Streams) -> Offset {
        let sealed = streams.segment(segment).and_then(|life| life.final_length());
        sealed.or_else(|| Some(self.gauges.get(&segment)?.latest.length)).unwrap_or_default()
    }
}
