//! Chooses a stream's key ranges from its load.
//!
//! Load is averaged over a window as long as the commit interval, so that a stage's burst counts the same at any
//! moment. A burst that comes early doubles a window for a moment, so splits go by load that has lasted a few
//! samples, or by half the latest window. Merges go by the busiest recent window, at a threshold far below.
//! Whatever the keys do, a stream is held to a few times the segments that its busiest recent window needed.
//! A stream that gets its events in rare commits is scaled at the next one, when there is nothing to pull.
//! History is kept by key range, and so outlives the segments that it was measured in. A long window is
//! kept in a few points, each the mean of several samples, so it costs no more time or memory than a short one.

use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use anabranch_model::{Autoscale, KeyRange};

use crate::state::merge_cheapest;

/// Each scale has open transactions' events copied, so there are this many samples between two, or else half a window.
const SAMPLES_BETWEEN_SCALES: usize = 3;
const MAX_WINDOW_POINTS: usize = 16;
/// For how many samples a window can hold one burst too many.
const JITTER_SAMPLES: usize = 2;
/// In targets. Once a segment is over this, all that are over their target are split.
const SPLIT_ABOVE: f64 = 1.5;
/// In targets. Neighbours that come to less than this together are merged.
const MERGE_BELOW: f64 = 0.7;
/// A segment in which one key has more than this share of the events gains too little from a split.
const HOT_KEY_SHARE: f64 = 2.0 / 3.0;
/// Merging waits until it would save one segment in this many.
const MERGE_WORTH_ONE_IN: usize = 8;
/// For each target of load. A stream with more segments than this comes down to half as many.
const MOST_SEGMENTS: f64 = 3.0;
/// A sample in which one part in this many of what was open became readable has had a commit.
const COMMITTED_ONE_IN: u64 = 8;

#[derive(Default)]
pub struct Autoscaler {
    /// The newest first, and two windows at most.
    points: VecDeque<Vec<Rates>>,
    /// The sum of the samples since the newest point, and their number.
    next_point: (Vec<Rates>, usize),
    window_points: usize,
    window_samples: usize,
    samples_since_scale: usize,
    /// What has gone into transactions since much was last committed, and in how many samples.
    open_bytes: u64,
    open_samples: usize,
    /// For how many more samples its commits count as rare.
    rare_for: usize,
}

/// A segment in one interval.
#[derive(Clone, Copy)]
pub struct Sample {
    pub range: KeyRange,
    pub events_per_s: f64,
    pub hottest_key_share: f64,
}

impl Sample {
    /// What a split could spread out.
    fn divisible_events_per_s(&self) -> f64 {
        let spread = if self.hottest_key_share > HOT_KEY_SHARE { 0.0 } else { 1.0 - self.hottest_key_share };
        self.events_per_s * spread
    }
}

/// Events a second, in a range of keys.
#[derive(Clone, Copy)]
struct Rates {
    range: KeyRange,
    all: f64,
    divisible: f64,
}

/// Loads are in targets.
struct Candidate {
    range: KeyRange,
    load: f64,
    peak_load: f64,
    divisible_load: f64,
}

impl Autoscaler {
    /// Notes how much was appended in a sample, and how much became readable.
    pub fn note_bytes(&mut self, appended: u64, readable: u64) {
        let open_bytes = self.open_bytes + appended;
        (self.open_bytes, self.open_samples) = match readable * COMMITTED_ONE_IN >= open_bytes {
            true => (0, 0),
            false => (open_bytes - readable, self.open_samples + 1),
        };
        let is_rare = self.open_samples >= JITTER_SAMPLES;
        self.rare_for = if is_rare { self.window_samples } else { self.rare_for.saturating_sub(1) };
    }

    /// Segments that are sealed at a commit never report how much it made readable.
    pub fn note_scale(&mut self) {
        (self.open_bytes, self.open_samples) = (0, 0);
    }

    /// Whether a scale should wait for the stream's next commit. It does so for the time to react at most.
    pub fn awaits_commit(&self) -> bool {
        self.rare_for > 0 && self.open_samples < self.window_samples * 3 / 2
    }

    /// Takes the next sample of every segment. Gives the ranges that the stream should have, if it should scale.
    pub fn step(
        &mut self,
        segments: &[Sample],
        goal: Autoscale,
        interval: Duration,
    ) -> Option<Vec<KeyRange>> {
        let window = Duration::from_secs(goal.react_s.into()) * 2 / 3;
        self.window_samples = (window.div_duration_f64(interval) as usize).max(JITTER_SAMPLES);
        self.samples_since_scale += 1;
        let ranges: Vec<_> = segments.iter().map(|segment| segment.range).collect();
        let has_new_point = self.record(segments, &ranges);
        if !has_new_point || self.samples_since_scale < SAMPLES_BETWEEN_SCALES.min(self.window_samples / 2) {
            return None;
        }
        let candidates = self.weigh(&ranges, goal);
        let (min, max) = (goal.min_segments as usize, goal.max_segments as usize);
        let needed = |load: f64| ((load / SPLIT_ABOVE).ceil() as usize).clamp(min, max);
        // Load that moves from range to range lasts in none of them.
        let whole = &self.weigh(&[KeyRange::ALL], goal)[0];
        let wanted = whole.peak_load.max(min as f64);
        let most = |share: f64| ((share * MOST_SEGMENTS * wanted).ceil() as usize).min(max);
        let ranges =
            if candidates.len() > if self.points.len() < self.window_points { max } else { most(1.0) } {
                Some(merge(&candidates, most(0.5), f64::INFINITY))
            } else {
                let max = most(1.0);
                let peak_load = candidates.iter().map(|it| it.peak_load).sum();
                split(&candidates, needed(whole.load), max)
                    .or_else(|| self.merge_if_worthwhile(&candidates, needed(peak_load), max))
            };
        ranges.inspect(|_| self.samples_since_scale = 0)
    }

    /// How many rates it holds. A step reads each twice at most.
    #[cfg(test)]
    pub fn size(&self) -> usize {
        self.points.iter().map(Vec::len).sum::<usize>() + self.next_point.0.len()
    }

    /// Returns whether the sample completes a point.
    fn record(&mut self, segments: &[Sample], ranges: &[KeyRange]) -> bool {
        let point_samples = self.window_samples.div_ceil(MAX_WINDOW_POINTS);
        self.window_points = self.window_samples / point_samples;
        let (mut sums, count) = (regroup(&self.next_point.0, ranges), self.next_point.1 + 1);
        for (sum, sample) in sums.iter_mut().zip(segments) {
            sum.all += sample.events_per_s;
            sum.divisible += sample.divisible_events_per_s();
        }
        if count < point_samples {
            self.next_point = (sums, count);
            return false;
        }
        for sum in &mut sums {
            (sum.all, sum.divisible) = (sum.all / count as f64, sum.divisible / count as f64);
        }
        self.next_point = Default::default();
        self.points.push_front(sums);
        self.points.truncate(2 * self.window_points);
        true
    }

    fn weigh(&self, ranges: &[KeyRange], goal: Autoscale) -> Vec<Candidate> {
        let points: Vec<_> = self.points.iter().map(|point| regroup(point, ranges)).collect();
        // The mean of each window, the newest first.
        let windows = |at: usize, rate: fn(&Rates) -> f64| {
            let (mut sums, width) = ([0.0; 2 * MAX_WINDOW_POINTS + 1], self.window_points);
            for age in 0..2 * width {
                sums[age + 1] = sums[age] + points.get(age).map_or(0.0, |point| rate(&point[at]));
            }
            let mean = |age: usize| (sums[age + width] - sums[age]) / width as f64 / goal.events_per_s;
            (0..=width).map(mean).collect::<Vec<_>>()
        };
        let lasting = |windows: &[f64]| {
            windows[..=JITTER_SAMPLES].iter().copied().fold(f64::INFINITY, f64::min).max(windows[0] / 2.0)
        };
        let candidate = |(at, &range)| {
            let all = windows(at, |rates| rates.all);
            Candidate {
                range,
                load: lasting(&all),
                peak_load: all.into_iter().fold(0.0, f64::max),
                divisible_load: lasting(&windows(at, |rates| rates.divisible)),
            }
        };
        ranges.iter().enumerate().map(candidate).collect()
    }

    fn merge_if_worthwhile(
        &self,
        candidates: &[Candidate],
        needed: usize,
        max: usize,
    ) -> Option<Vec<KeyRange>> {
        if self.points.len() < 2 * self.window_points {
            return None;
        }
        let ranges = merge(candidates, needed, MERGE_BELOW);
        let saved = candidates.len() - ranges.len();
        let split_lacks_room = candidates.len() >= max && candidates.iter().any(Candidate::is_overloaded);
        let worthwhile =
            saved * MERGE_WORTH_ONE_IN >= candidates.len() || ranges.len() == needed || split_lacks_room;
        (saved > 0 && worthwhile).then_some(ranges)
    }
}

impl Candidate {
    fn is_overloaded(&self) -> bool {
        self.divisible_load > SPLIT_ABOVE
    }
}

/// The same events in other ranges. Both are in key order. Events are taken to be spread evenly over each range's keys.
fn regroup(mut rates: &[Rates], ranges: &[KeyRange]) -> Vec<Rates> {
    let within = |&range: &KeyRange| {
        rates = &rates[rates.iter().take_while(|it| it.range.end() <= range.start()).count()..];
        let mut sum = Rates { range, all: 0.0, divisible: 0.0 };
        for (part, keys) in rates.iter().map_while(|it| Some((it, it.range.intersection(range)?))) {
            let share = keys.width() as f64 / part.range.width() as f64;
            sum.all += share * part.all;
            sum.divisible += share * part.divisible;
        }
        sum
    };
    ranges.iter().map(within).collect()
}

/// Halves the busiest ranges again and again, so that one step does all that is needed.
fn split(candidates: &[Candidate], needed: usize, max: usize) -> Option<Vec<KeyRange>> {
    if candidates.len() >= needed && !candidates.iter().any(Candidate::is_overloaded) {
        return None;
    }
    // Loads are never negative, so their bits are in the same order as they are.
    let entry =
        |range: KeyRange, load: f64| (range.width() > 1, cost(range, load).to_bits(), range, load.to_bits());
    let mut busiest: BinaryHeap<_> = candidates.iter().map(|it| entry(it.range, it.divisible_load)).collect();
    while busiest.len() < max {
        let &(_, _, range, load) = busiest.peek().filter(|(is_divisible, ..)| *is_divisible)?;
        let load = f64::from_bits(load);
        if load <= 1.0 && busiest.len() >= needed {
            break;
        }
        busiest.pop();
        busiest.extend(range.divide(2).map(|half| entry(half, load / 2.0)));
    }
    let mut ranges: Vec<_> = busiest.into_iter().map(|(_, _, range, _)| range).collect();
    ranges.sort_unstable();
    (ranges.len() > candidates.len()).then_some(ranges)
}

fn merge(candidates: &[Candidate], count: usize, max_load: f64) -> Vec<KeyRange> {
    merge_cheapest(
        candidates.iter().map(|it| (it.range, cost(it.range, it.peak_load))).collect(),
        count,
        max_load,
    )
}

/// Load, with width to break ties, so that an idle stream is divided evenly.
fn cost(range: KeyRange, load: f64) -> f64 {
    load + 0.01 * range.width() as f64 / KeyRange::ALL.width() as f64
}
