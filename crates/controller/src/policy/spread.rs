//! Chooses containers for segments.
//!
//! First, each stream is spread evenly, because streams peak at different times. Ties go to the least loaded
//! container. Neighbouring ranges stay together, so that whoever reads a range of keys talks to few hosts.

use std::collections::BTreeMap;

use anabranch_model::{ContainerId, Error, KeyRange, Result, Segment};

use super::Meter;
use crate::state::{Site, Stream, Streams};

/// An idle segment counts as this much load, so that new streams are spread before they have any.
const IDLE_BYTES_PER_S: f64 = 100e3;

#[derive(Default)]
pub struct Spread {
    loads: BTreeMap<ContainerId, f64>,
}

/// How many of one stream's segments each container that is in use has.
type Counts = BTreeMap<ContainerId, usize>;

impl Spread {
    pub fn measure(streams: &Streams, meter: &Meter) -> Self {
        let mut spread = Self::default();
        for segment in streams.iter().flat_map(|stream| &stream.latest.segments) {
            spread.add(segment.container, weight(segment, meter));
        }
        spread
    }

    pub fn load(&self, container: ContainerId) -> f64 {
        self.loads.get(&container).copied().unwrap_or_default()
    }

    /// `ranges` are in key order. They replace those of a stream's `segments` that they overlap.
    pub fn place(
        &mut self,
        ranges: &[KeyRange],
        segments: &[Segment],
        in_use: &[ContainerId],
    ) -> Result<Vec<Site>> {
        let replaced = |segment: &&Segment| {
            let next = ranges.partition_point(|range| range.end() <= segment.range.start());
            ranges.get(next).is_some_and(|range| range.overlaps(segment.range))
        };
        let mut counts = count(segments.iter().filter(|segment| !replaced(segment)), in_use);
        let mut chosen = Vec::new();
        for _ in ranges {
            let emptiest =
                self.emptiest(&counts).ok_or_else(|| Error::Unavailable("no host has joined yet".into()))?;
            *counts.entry(emptiest).or_default() += 1;
            self.add(emptiest, IDLE_BYTES_PER_S);
            chosen.push(emptiest);
        }
        chosen.sort_unstable();
        Ok(ranges.iter().copied().zip(chosen).collect())
    }

    /// The successors that would spread a stream as well as if it were new, in key order.
    pub fn even_out(&mut self, stream: &Stream, in_use: &[ContainerId], meter: &Meter) -> Vec<Site> {
        let mut counts = count(stream.latest.segments.iter(), in_use);
        let mut moved = Vec::new();
        for segment in &stream.latest.segments {
            let (from, weight) = (segment.container, weight(segment, meter));
            let Some(to) = self.emptiest(&counts) else { break };
            let mean = stream.latest.segments.len() / counts.len();
            let worthwhile = counts.get(&from).is_none_or(|&held| {
                let lightens = self.load(from) - self.load(to) >= 2.0 * weight;
                held > mean && (held >= counts[&to] + 2 || (held > counts[&to] && lightens))
            });
            if worthwhile {
                counts.entry(from).and_modify(|held| *held -= 1);
                counts.entry(to).and_modify(|held| *held += 1);
                self.add(from, -weight);
                self.add(to, weight);
                moved.push((segment.range, to));
            }
        }
        let mut containers: Vec<_> = moved.iter().map(|&(_, to)| to).collect();
        containers.sort_unstable();
        moved.into_iter().map(|(range, _)| range).zip(containers).collect()
    }

    fn emptiest(&self, counts: &Counts) -> Option<ContainerId> {
        let by_load = |a, b| self.load(a).total_cmp(&self.load(b));
        counts
            .iter()
            .min_by(|a, b| a.1.cmp(b.1).then_with(|| by_load(*a.0, *b.0)))
            .map(|(&container, _)| container)
    }

    fn add(&mut self, container: ContainerId, load: f64) {
        *self.loads.entry(container).or_default() += load;
    }
}

fn count<'a>(segments: impl Iterator<Item = &'a Segment>, in_use: &[ContainerId]) -> Counts {
    let mut counts: Counts = in_use.iter().map(|&container| (container, 0)).collect();
    for segment in segments {
        counts.entry(segment.container).and_modify(|held| *held += 1);
    }
    counts
}

fn weight(segment: &Segment, meter: &Meter) -> f64 {
    IDLE_BYTES_PER_S + meter.reading(segment.id).bytes_per_s
}
