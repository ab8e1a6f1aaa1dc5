//! What each observer has lately reported of its links. See [`anabranch_wire::links`].
//!
//! A link *complains* of each report interval in which its mean delay was well above what is usual.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anabranch_wire::calls::health::{Component, LinkKind, LinkReport};

use super::evidence::{Edge, Evidence};
use crate::Settings;

/// A delay is late if it passes this, plus a multiple of what is usual. That is about what a p99 can absorb.
const TOLERATED_DELAY: Duration = Duration::from_millis(5);
const USUAL_FACTOR: u32 = 3;
/// A link complains twice of this many times as much. Stalls that are long and seldom would otherwise take long to count.
const SEVERE_FACTOR: u32 = 4;
const COMPLAINTS_KEPT_FOR: Duration = Duration::from_secs(5);
/// A host is short of CPU if its timers were late by more than [`TOLERATED_DELAY`] in so many recent intervals. Fewer
/// may be hiccups.
const LATE_INTERVALS: usize = 3;
/// That is remembered until the complaints that it caused have been forgotten by all.
const SHORTAGE_KEPT_FOR: Duration = COMPLAINTS_KEPT_FOR;
/// A scheduler favours the processes that mostly sleep, so one with work to do may wait this many times as long as a timer.
const SHORTAGE_FACTOR: u32 = 64;
/// However short of CPU the cluster is, a node that has really failed is found this much later at most.
const LONGEST_SHORTAGE_GRACE: Duration = Duration::from_secs(2);

pub struct Health {
    report_interval: Duration,
    observers: BTreeMap<Component, Observer>,
}

struct Observer {
    reported: Instant,
    links: Vec<Link>,
    /// How late its timers have lately been while it was short of CPU, and when. Each is less than the one before.
    shortage: VecDeque<(Duration, Instant)>,
    /// The same for a shortage that may just have begun, since a node is found silent within one interval.
    onset: Option<(Duration, Instant)>,
}

pub(super) struct Link {
    pub report: LinkReport,
    /// See [`LinkReport::overdue`].
    pub overdue: Duration,
    /// The mean of each recent interval that had samples, and of those that it complained of.
    pub delays: VecDeque<(Instant, Duration)>,
    pub complaints: VecDeque<(Instant, Duration)>,
    /// When it last had a call unanswered for a whole interval, if that was lately.
    pub stalled: Option<Instant>,
    /// The report's totals at the start of the present interval.
    start: (Instant, u64, Duration),
}

pub(super) fn is_late(delay: Duration, usual: Duration) -> bool {
    delay > TOLERATED_DELAY + USUAL_FACTOR * usual
}

impl Health {
    pub fn new(settings: &Settings) -> Self {
        Self { report_interval: settings.report_interval, observers: BTreeMap::new() }
    }

    /// Returns the longest that any of these links is overdue.
    pub fn record(&mut self, observer: Component, reports: &[LinkReport], now: Instant) -> Duration {
        let (mut before, mut shortage, onset) =
            self.observers.remove(&observer).map(|it| (it.links, it.shortage, it.onset)).unwrap_or_default();
        let lateness = before.iter().find_map(|link| link.lateness_until(reports));
        let onset = lateness.map(|it| (it, now)).or(onset.filter(|&(_, at)| now < at + self.report_interval));
        let (mut usual, is_recent) = (BTreeMap::new(), |at: Instant| now < at + COMPLAINTS_KEPT_FOR);
        let links = Vec::from_iter(reports.iter().map(|report| {
            let is_same = |link: &mut Link| {
                link.report.subject == report.subject && link.report.samples <= report.samples
            };
            let mut link = before.extract_if(.., is_same).next().unwrap_or_else(|| Link::new(report, now));
            (link.report, link.overdue) = (report.clone(), report.overdue(reports));
            let is_stalled = report.unanswered_age >= Some(self.report_interval);
            link.stalled = is_stalled.then_some(now).or(link.stalled.filter(|&at| is_recent(at)));
            link.delays.retain(|&(at, _)| is_recent(at));
            link.complaints.retain(|&(at, _)| is_recent(at));
            if let Some(delay) =
                link.end_interval(self.report_interval, now).filter(|it| *it > TOLERATED_DELAY)
            {
                let kind = report.subject.link_kind();
                let usual = *usual.entry(kind).or_insert_with(|| self.usual_delay(kind));
                let degrees = [delay, delay / SEVERE_FACTOR].into_iter().filter(|it| is_late(*it, usual));
                link.complaints.extend(degrees.map(|_| (now, delay)));
            }
            link
        }));
        let overdue = links.iter().map(|link| link.overdue).max().unwrap_or_default();
        self.observers.retain(|_, observer| is_recent(observer.reported));
        let lateness = links.iter().find_map(Link::lasting_lateness);
        shortage.retain(|&(earlier, at)| now < at + SHORTAGE_KEPT_FOR && Some(earlier) > lateness);
        shortage.extend(lateness.map(|it| (it, now)));
        self.observers.insert(observer, Observer { reported: now, links, shortage, onset });
        overdue
    }

    /// How much longer than usual any node may keep others waiting, because most hosts are short of CPU.
    ///
    /// Whichever node was last unlucky then stands out, and to move its load would only leave the others shorter.
    pub fn shortage_grace(&self) -> Duration {
        let hosts = self.observers.iter().filter(|(node, _)| matches!(node, Component::Host(_)));
        let mut lateness = Vec::from_iter(
            hosts.map(|(_, it)| it.shortage.front().copied().max(it.onset).map_or(Duration::ZERO, |it| it.0)),
        );
        lateness.sort_unstable();
        let median = lateness.get(lateness.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        (median * SHORTAGE_FACTOR).min(LONGEST_SHORTAGE_GRACE)
    }

    /// The lower quartile, since in a cluster of three most links have the sick node at one end.
    fn usual_delay(&self, kind: LinkKind) -> Duration {
        let links = self.observers.values().flat_map(|observer| &observer.links);
        let mut delays = Vec::from_iter(
            links
                .filter(|it| it.report.subject.link_kind() == kind)
                .filter_map(|it| Some(it.delays.back()?.1)),
        );
        delays.sort_unstable();
        delays.get(delays.len() / 4).copied().unwrap_or_default()
    }

    /// Hosts report several times in each `silence_timeout`, so one that has not is no observer just now.
    pub fn evidence(
        &self,
        sick: BTreeSet<Component>,
        silence_timeout: Duration,
        now: Instant,
    ) -> Evidence<'_> {
        let grace = self.shortage_grace();
        let silence_timeout = silence_timeout + grace;
        let present = self.observers.iter().filter(|(_, it)| now < it.reported + silence_timeout);
        let edges = present.flat_map(|(observer, &Observer { reported, ref links, .. })| {
            links.iter().map(move |link| Edge { observer, reported, link })
        });
        Evidence::new(&Vec::from_iter(edges), sick, silence_timeout, grace)
    }
}

impl Link {
    fn new(report: &LinkReport, now: Instant) -> Self {
        let (overdue, delays, complaints, stalled) = Default::default();
        let start = (now, report.samples, report.waited);
        Self { report: report.clone(), overdue, delays, complaints, stalled, start }
    }

    /// `None` unless these are the observer's own timers, and they keep being late.
    fn lasting_lateness(&self) -> Option<Duration> {
        (self.report.subject == Component::Timers).then_some(())?;
        let mut late = Vec::from_iter(self.delays.iter().map(|it| it.1).filter(|it| *it > TOLERATED_DELAY));
        late.sort_unstable();
        late.into_iter().nth_back(LATE_INTERVALS - 1)
    }

    /// `None` unless these are the observer's own timers, and they were late between its last report and `next`.
    fn lateness_until(&self, next: &[LinkReport]) -> Option<Duration> {
        let last = Some(&self.report).filter(|it| it.subject == Component::Timers)?;
        let next = next.iter().find(|it| it.subject == last.subject && it.samples > last.samples)?;
        let mean = next.waited.saturating_sub(last.waited).div_f64((next.samples - last.samples) as f64);
        Some(mean).filter(|it| *it > TOLERATED_DELAY)
    }

    /// Returns the interval's mean delay, if it is over.
    fn end_interval(&mut self, interval: Duration, now: Instant) -> Option<Duration> {
        let ((began, samples, waited), report) = (self.start, &self.report);
        if now < began + interval || report.samples == samples {
            return None;
        }
        self.start = (now, report.samples, report.waited);
        let delay = report.waited.saturating_sub(waited).div_f64((report.samples - samples) as f64);
        self.delays.push_back((now, delay));
        Some(delay)
    }
}
