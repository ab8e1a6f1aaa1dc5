//! Latency samples, and the rules for which of them count.

use std::ops::RangeInclusive;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;

use super::faults::Happened;
use crate::check::Txn;
use crate::history::{Answer, Attempt, History, Hit, Moment, Reader, Request, Target};
use crate::workload::{Grace, Workload};

const WARM_UP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Ack,
    Commit,
    Read,
    EndToEnd,
}

#[derive(Clone, Copy)]
struct Span {
    start: Moment,
    end: Moment,
}

impl Span {
    fn overlaps(self, window: &RangeInclusive<Moment>) -> bool {
        self.start <= *window.end() && *window.start() <= self.end
    }

    fn length(self) -> Moment {
        Moment(self.end.0.saturating_sub(self.start.0))
    }
}

/// Lengths in ascending order.
#[derive(Default)]
pub struct Lengths(Vec<Moment>);

impl Lengths {
    fn new(mut lengths: Vec<Moment>) -> Self {
        lengths.par_sort_unstable();
        Self(lengths)
    }

    /// By nearest rank. Zero if there are no samples.
    pub fn per_mille(&self, per_mille: usize) -> Duration {
        let rank = (self.0.len() * per_mille).div_ceil(1000);
        self.0.get(rank.saturating_sub(1)).map_or(Duration::ZERO, |length| length.time())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

pub struct Samples {
    pub counted: Lengths,
    /// The longest that counts as a stall.
    pub longest: Duration,
    /// For each second, all the samples that started in it, whether or not they count.
    pub timeline: Vec<Second>,
    /// How many ended in each second.
    pub ended: Vec<usize>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Second {
    pub samples: usize,
    pub p10_ms: f64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

pub fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

pub struct Sampler<'a> {
    pub workload: &'a Workload,
    pub history: &'a History,
    pub transactions: &'a [Txn],
    pub faults: &'a [Happened],
    /// Whatever was never answered had waited at least until now.
    pub end: Moment,
}

impl Sampler<'_> {
    pub fn samples(&self, kind: Kind) -> Samples {
        let spans = match kind {
            Kind::Ack => {
                self.history.sent.iter().map(|sent| self.span(sent.intended, sent.answered)).collect()
            }
            Kind::Commit => self.transactions.iter().filter_map(|txn| self.commit(txn)).collect(),
            Kind::Read | Kind::EndToEnd => self.deliveries(kind),
        };
        let windows = |grace: Grace| {
            let faults = self.faults.iter().filter(|fault| fault.grace == grace);
            faults.filter_map(|fault| fault.window.clone()).collect::<Vec<_>>()
        };
        let (mut outages, starts) = (windows(Grace::Outage), windows(Grace::Start));
        if matches!(kind, Kind::Commit | Kind::EndToEnd) {
            outages.extend(windows(Grace::Pipeline));
        }
        let measured = Moment::from(WARM_UP)..=self.workload.duration.into();
        let (mut counted, mut longest) = (Vec::new(), Moment(0));
        if kind == Kind::Ack && self.workload.terminals.cold_start {
            let early = spans.iter().filter(|span| span.start < *measured.start());
            longest = early.map(|span| span.length()).max().unwrap_or(longest);
        }
        for span in spans.iter().filter(|span| measured.contains(&span.start)) {
            if outages.iter().any(|window| span.overlaps(window)) {
                continue;
            }
            longest = longest.max(span.length());
            if kind == Kind::EndToEnd || !starts.iter().any(|window| span.overlaps(window)) {
                counted.push(span.length());
            }
        }
        Samples {
            counted: Lengths::new(counted),
            longest: longest.time(),
            timeline: timeline(&spans),
            ended: ended(&spans),
        }
    }

    fn span(&self, start: Moment, end: Moment) -> Span {
        Span { start, end: if end == Moment::NEVER { self.end } else { end } }
    }

    /// A shared transaction gives one sample, from its tick until the last of its workers has heard.
    fn commit(&self, txn: &Txn) -> Option<Span> {
        let ticked = || txn.attempts.iter().filter(|attempt| attempt.tick != Moment::NEVER);
        let waiting = |a: &Attempt| {
            a.answered == Moment::NEVER && matches!(a.request, Request::Commit | Request::Nothing)
        };
        let counts = |a: &Attempt| waiting(a) || (a.request, a.answer) == (Request::Commit, Answer::Ok);
        let span = self.span(ticked().map(|a| a.tick).min()?, ticked().map(|a| a.answered).max()?);
        let excuses = |hit: &Hit| {
            span.overlaps(&(hit.start..=hit.undone))
                && txn.attempts.iter().any(|a| hit.target == Target::Worker(a.worker))
        };
        (ticked().all(counts) && !self.history.notes.hits.iter().any(excuses)).then_some(span)
    }

    fn deliveries(&self, kind: Kind) -> Vec<Span> {
        let sent = &self.history.sent;
        let mut intended = vec![None; sent.iter().map(|sent| sent.event.0 as usize + 1).max().unwrap_or(0)];
        for sent in sent.iter().filter(|sent| kind == Kind::Read || !sent.direct) {
            intended[sent.event.0 as usize] = Some(sent.intended);
        }
        let readings = self.history.readings.iter().filter(|reading| match reading.reader {
            Reader::Tail(_) => kind == Kind::Read,
            Reader::Final => kind == Kind::EndToEnd,
            _ => false,
        });
        let seen = readings.flat_map(|reading| reading.events());
        seen.filter_map(|seen| Some(self.span((*intended.get(seen.event.0 as usize)?)?, seen.at))).collect()
    }
}

fn timeline(spans: &[Span]) -> Vec<Second> {
    let mut seconds = Vec::<Vec<Moment>>::new();
    for span in spans {
        let second = span.start.time().as_secs() as usize;
        seconds.resize_with(seconds.len().max(second + 1), Vec::new);
        seconds[second].push(span.length());
    }
    let summarise = |lengths: Lengths| {
        let [p10_ms, p50_ms, p90_ms, p99_ms, max_ms] =
            [100, 500, 900, 990, 1000].map(|per_mille| millis(lengths.per_mille(per_mille)));
        Second { samples: lengths.count(), p10_ms, p50_ms, p90_ms, p99_ms, max_ms }
    };
    seconds.into_par_iter().map(Lengths::new).map(summarise).collect()
}

fn ended(spans: &[Span]) -> Vec<usize> {
    let mut counts = Vec::new();
    for second in spans.iter().map(|span| span.end.time().as_secs() as usize) {
        counts.resize(counts.len().max(second + 1), 0);
        counts[second] += 1;
    }
    counts
}
