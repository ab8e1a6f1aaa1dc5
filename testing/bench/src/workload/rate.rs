//! The terminals' total rate over time: linear between rows, and constant after the last.

use std::ops::RangeInclusive;

#[derive(Clone, Debug)]
pub struct Rate {
    rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug)]
struct Row {
    at_s: f64,
    events_per_s: f64,
    /// Until the next row.
    slope: f64,
    events_before: f64,
}

impl Rate {
    /// Takes times and rates. The times ascend from 0, and two that are equal make a step.
    pub fn new(points: &[(f64, f64)]) -> Self {
        let (mut rows, mut events_before) = (Vec::new(), 0.0);
        for (index, &(at_s, events_per_s)) in points.iter().enumerate() {
            let (next_s, next_per_s) = points.get(index + 1).copied().unwrap_or((at_s, events_per_s));
            let slope = if next_s > at_s { (next_per_s - events_per_s) / (next_s - at_s) } else { 0.0 };
            rows.push(Row { at_s, events_per_s, slope, events_before });
            events_before += (next_s - at_s) * (events_per_s + next_per_s) / 2.0;
        }
        Self { rows }
    }

    pub fn at(&self, time_s: f64) -> f64 {
        let row = self.row_at(time_s);
        row.events_per_s + row.slope * (time_s - row.at_s)
    }

    /// How many events are expected before `time_s`.
    pub fn events_before(&self, time_s: f64) -> f64 {
        let row = self.row_at(time_s);
        row.events_before + (time_s - row.at_s) * (row.events_per_s + self.at(time_s)) / 2.0
    }

    /// The inverse of [`Rate::events_before`]. It is infinite if the load ends before that many.
    pub fn time_of(&self, events: f64) -> f64 {
        let row = self.rows[self.rows.partition_point(|row| row.events_before <= events) - 1];
        let rest = events - row.events_before;
        let rate_then = (row.events_per_s.powi(2) + 2.0 * row.slope * rest).max(0.0).sqrt();
        if rest == 0.0 { row.at_s } else { row.at_s + 2.0 * rest / (row.events_per_s + rate_then) }
    }

    /// The lowest and the highest rate in a span.
    pub fn extremes(&self, span_s: RangeInclusive<f64>) -> (f64, f64) {
        let corners = self.rows.windows(2).filter(|pair| span_s.contains(&pair[1].at_s)).flat_map(|pair| {
            [pair[0].events_per_s + pair[0].slope * (pair[1].at_s - pair[0].at_s), pair[1].events_per_s]
        });
        let rates = corners.chain([self.at(*span_s.start()), self.at(*span_s.end())]);
        rates.fold((f64::INFINITY, 0.0), |(low, high), rate| (rate.min(low), rate.max(high)))
    }

    fn row_at(&self, time_s: f64) -> Row {
        self.rows[self.rows.partition_point(|row| row.at_s <= time_s) - 1]
    }
}
