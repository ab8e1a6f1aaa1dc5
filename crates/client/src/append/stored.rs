//! What a name's containers have said of it, and what follows for each of its numbers.

use std::collections::BTreeMap;

use anabranch_model::{ContainerId, Sequence};
use anabranch_wire::calls::control::History;
use anabranch_wire::calls::events::{Counter, Registration};
use anabranch_wire::used_numbers::Series;

use super::registration::Place;

/// A series with fewer steps is looked up number by number. That leaves few to be searched in turn.
const SHORT_SERIES_STEPS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Number {
    Used,
    /// When the containers were asked. Only a term keeps it so, and without one its container will not let it be taken for used.
    Unused,
    /// Only a [lookup](super::lookup) can tell.
    Old,
}

/// An anonymous writer has nothing here.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// Consecutive used numbers, with both their ends. They are in order, and have gaps between them.
    ranges: Vec<(Sequence, Sequence)>,
    /// The other used numbers.
    long_series: Vec<Series>,
    /// The containers that have left out old numbers, each with the highest of those.
    evicted: Vec<(Place, Sequence)>,
    pub highest: Option<Sequence>,
    /// The number of the highest term, if an opening needs one of its own to store anything.
    pub term_to_outbid: Option<u64>,
    pub next_counters: BTreeMap<ContainerId, u64>,
    /// This opening's, if the containers were fenced.
    pub counters: Vec<(ContainerId, Counter)>,
}

impl Stored {
    pub fn new(
        registrations: &[(ContainerId, Registration)],
        History { segments, forgotten_keys }: &History,
    ) -> Self {
        let all = || registrations.iter().map(|(_, it)| it);
        let series = || all().flat_map(|it| it.used.series());
        let highest = series().map(Series::last).max();
        let term = all().map(|it| it.term.number).max().unwrap_or(0);
        let term_to_outbid = (term > 0 || segments.len() + forgotten_keys.len() > 1).then_some(term);

        let evicted =
            registrations.iter().map(|(container, it)| ((*container, it.anchor), it.used.evicted_through()));

        let (ranges, long_series) = index(series());
        Self {
            ranges,
            long_series,
            evicted: evicted.filter(|(_, through)| *through > Sequence(0)).collect(),
            highest,
            term_to_outbid,
            next_counters: registrations
                .iter()
                .map(|(container, it)| (*container, it.next_counter))
                .collect(),
            counters: registrations
                .iter()
                .filter_map(|(container, it)| Some((*container, it.counter?)))
                .collect(),
        }
    }

    /// The memory that its numbers take.
    pub fn bytes(&self) -> usize {
        self.ranges.capacity() * size_of::<(Sequence, Sequence)>()
            + self.long_series.capacity() * size_of::<Series>()
    }

    pub fn judge(&self, sequence: Sequence) -> Number {
        if Some(sequence) > self.highest {
            return Number::Unused;
        }
        if self.range_through(sequence).is_some()
            || self.long_series.iter().any(|series| series.contains(sequence))
        {
            Number::Used
        } else if self.places_for(sequence).next().is_some() {
            Number::Old
        } else {
            Number::Unused
        }
    }

    /// The containers that may have this among their old numbers.
    pub fn places_for(&self, sequence: Sequence) -> impl Iterator<Item = Place> {
        self.evicted.iter().filter(move |(_, through)| sequence <= *through).map(|(place, _)| *place)
    }

    /// The consecutive used numbers that end with this one.
    pub fn range_through(&self, last: Sequence) -> Option<Series> {
        let (first, _) = self.ranges.get(self.ranges.partition_point(|(_, through)| *through < last))?;
        (*first <= last).then(|| Series::between(*first, last, 1))
    }
}

fn index(all: impl Iterator<Item = Series>) -> (Vec<(Sequence, Sequence)>, Vec<Series>) {
    let (mut ranges, mut long_series) = (Vec::new(), Vec::new());
    for series in all {
        match series {
            Series { step: 1, .. } => ranges.push((series.first, series.last())),
            Series { steps: ..SHORT_SERIES_STEPS, .. } => ranges.extend(series.numbers().map(|it| (it, it))),
            _ => long_series.push(series),
        }
    }
    ranges.sort_unstable();
    ranges.dedup_by(|next, range| {
        let touches = next.0.0 <= range.1.0.saturating_add(1);
        range.1 = if touches { range.1.max(next.1) } else { range.1 };
        touches
    });
    (ranges, long_series)
}

#[cfg(test)]
mod tests {
    use anabranch_model::{KeyRange, Segment, SegmentId};

    use super::*;

    /// All the segments of an old map may be forgotten. Without a term, it would send to several at once.
    #[test]
    fn an_opening_needs_a_term_though_only_the_first_segment_is_remembered() {
        let (container, range) = (ContainerId(0), KeyRange::ALL);
        let segments = vec![Segment { id: SegmentId(1), container, range }];
        let history = History { segments, forgotten_keys: vec![(container, range)] };
        assert_eq!(Stored::new(&[], &history).term_to_outbid, Some(0));
    }
}
