//! Which nodes are sick, judged from the links that their observers report. See [`anabranch_wire::links`].
//!
//! One bad link accuses both of its ends, so a verdict needs most of a node's links, and needs the cluster's other
//! links to be good. That is why nothing is concluded when all are slow. A verdict then explains the node's bad
//! links, which stop counting against their other ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anabranch_wire::calls::health::{Component, LinkKind, LinkReport, Verdict};

use crate::Settings;

/// A link *complains* if its mean delay over one report interval passes this, plus a multiple of what is usual.
const TOLERATED_DELAY: Duration = Duration::from_millis(5);
const USUAL_FACTOR: u32 = 3;
/// It complains twice of this many times as much. Stalls that are long and seldom would otherwise take long to count.
const SEVERE_FACTOR: u32 = 4;
const COMPLAINTS_KEPT_FOR: Duration = Duration::from_secs(5);
/// One hiccup draws a complaint from each of a node's three observers, and two small hiccups are forgiven, or one large.
const TOLERATED_COMPLAINTS: f64 = 6.0;
/// Each of its links may also complain this many times as often as the cluster's others do.
const NOISE_FACTOR: f64 = 6.0;
/// Where links commonly complain more often than this, a short silence means little.
const CALM_COMPLAINTS: f64 = 1.0;
/// Object stores now and then take a second over one request.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Health {
    report_interval: Duration,
    observers: BTreeMap<Component, Observer>,
}

struct Observer {
    reported: Instant,
    links: Vec<Link>,
}

struct Link {
    report: LinkReport,
    overdue: Duration,
    /// The report's totals at the start of the present interval.
    start: (Instant, u64, Duration),
    /// The mean over the last interval that had samples.
    delay: Option<Duration>,
    complaints: VecDeque<(Instant, Duration)>,
    /// When it last had a call unanswered for a whole interval.
    stalled: Option<Instant>,
}

/// A link, with its observer.
#[derive(Clone, Copy)]
struct Edge<'a> {
    observer: &'a Component,
    reported: Instant,
    link: &'a Link,
}

/// The links that count at one moment.
pub struct Evidence<'a> {
    edges: Vec<Edge<'a>>,
    silence_timeout: Duration,
}

impl Health {
    pub fn new(settings: &Settings) -> Self {
        Self { report_interval: settings.report_interval, observers: BTreeMap::new() }
    }

    /// Returns whether any link is overdue, and so whether a verdict may be urgent.
    pub fn record(&mut self, observer: Component, reports: &[LinkReport], now: Instant) -> bool {
        let mut before = self.observers.remove(&observer).map(|it| it.links).unwrap_or_default();
        let mut usual = BTreeMap::new();
        let links = Vec::from_iter(reports.iter().map(|report| {
            let is_same = |link: &mut Link| {
                link.report.subject == report.subject && link.report.samples <= report.samples
            };
            let mut link = before.extract_if(.., is_same).next().unwrap_or_else(|| Link::new(report, now));
            (link.report, link.overdue) = (report.clone(), report.overdue(reports));
            link.stalled = (report.unanswered_age >= Some(self.report_interval))
                .then_some(now)
                .or(link.stalled.filter(|&at| now < at + COMPLAINTS_KEPT_FOR));
            link.complaints.retain(|&(at, _)| now < at + COMPLAINTS_KEPT_FOR);
            if let Some(delay) = link.end_interval(self.report_interval, now) {
                let kind = report.subject.link_kind();
                let usual = *usual.entry(kind).or_insert_with(|| usual_delay(self.links(), kind));
                let degrees = [delay, delay / SEVERE_FACTOR].into_iter().filter(|it| is_late(*it, usual));
                link.complaints.extend(degrees.map(|_| (now, delay)));
            }
            link
        }));
        let is_urgent = links.iter().any(|link| !link.overdue.is_zero());
        self.observers.insert(observer, Observer { reported: now, links });
        is_urgent
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        self.observers.values().flat_map(|observer| &observer.links)
    }

    /// Hosts report several times in each `silence_timeout`, so one that has not is no observer just now.
    pub fn evidence(&mut self, silence_timeout: Duration, now: Instant) -> Evidence<'_> {
        self.observers.retain(|_, observer| now < observer.reported + COMPLAINTS_KEPT_FOR);
        let present = self.observers.iter().filter(|(_, it)| now < it.reported + silence_timeout);
        let edges = present.flat_map(|(observer, &Observer { reported, ref links })| {
            links.iter().map(move |link| Edge { observer, reported, link })
        });
        Evidence { edges: edges.collect(), silence_timeout }
    }
}

impl Link {
    fn new(report: &LinkReport, now: Instant) -> Self {
        let (overdue, delay, complaints, stalled) = Default::default();
        Self {
            report: report.clone(),
            overdue,
            start: (now, report.samples, report.waited),
            delay,
            complaints,
            stalled,
        }
    }

    /// Returns the interval's mean delay, if it is over.
    fn end_interval(&mut self, interval: Duration, now: Instant) -> Option<Duration> {
        let ((began, samples, waited), report) = (self.start, &self.report);
        if now < began + interval || report.samples == samples {
            return None;
        }
        self.start = (now, report.samples, report.waited);
        self.delay = Some(report.waited.saturating_sub(waited).div_f64((report.samples - samples) as f64));
        self.delay
    }
}

/// The lower quartile, since in a cluster of three most links have the sick node at one end.
fn usual_delay<'a>(links: impl Iterator<Item = &'a Link>, kind: LinkKind) -> Duration {
    let of_kind = links.filter(|link| link.report.subject.link_kind() == kind);
    let mut delays = Vec::from_iter(of_kind.filter_map(|link| link.delay));
    delays.sort_unstable();
    delays.get(delays.len() / 4).copied().unwrap_or_default()
}

impl Edge<'_> {
    fn subject(&self) -> &Component {
        &self.link.report.subject
    }

    fn kind(&self) -> LinkKind {
        self.subject().link_kind()
    }

    fn touches(&self, node: &Component) -> bool {
        self.observer == node || self.subject() == node
    }

    fn ago(&self, age: Option<Duration>) -> Option<Instant> {
        self.reported.checked_sub(age?)
    }
}

/// Whether more than half of `edges` pass `test`, and at least `least` do.
fn most<'a>(edges: &[Edge<'a>], least: usize, test: impl Fn(&Edge<'a>) -> bool) -> bool {
    let passed = edges.iter().filter(|edge| test(edge)).count();
    passed >= least && 2 * passed > edges.len()
}

impl<'a> Evidence<'a> {
    /// The nodes with anything against them, the most accused first.
    pub fn accused(&self) -> Vec<Component> {
        let mut counts = BTreeMap::<_, (usize, usize)>::new();
        for edge @ Edge { link, .. } in &self.edges {
            let is_waiting = link.report.unanswered_age.is_some_and(|age| age > self.silence_timeout / 3);
            if is_waiting || !link.complaints.is_empty() {
                for node in [edge.observer, edge.subject()] {
                    let (waits, complaints) = counts.entry(node).or_default();
                    (*waits, *complaints) =
                        (*waits + usize::from(is_waiting), *complaints + link.complaints.len());
                }
            }
        }
        let mut accused = Vec::from_iter(counts);
        accused.sort_by_key(|&(_, counts)| Reverse(counts));
        accused.into_iter().map(|(node, _)| node.clone()).collect()
    }

    /// Leaves out the links between `node` and those that are already `sick`.
    pub fn verdict(&self, node: &Component, sick: &BTreeSet<Component>) -> Option<Verdict> {
        let (own, others): (Vec<_>, Vec<_>) = self.without(sick, node).partition(|edge| edge.touches(node));
        let (inbound, outbound): (Vec<_>, Vec<_>) = own.into_iter().partition(|edge| edge.subject() == node);
        let background = Background::of(&others, node);
        let is_cut_off = |kind, timeout| {
            let of_kind = Vec::from_iter(outbound.iter().copied().filter(|it| it.kind() == kind));
            most(&of_kind, 1, |edge| is_alone_in_waiting(edge, &others, timeout))
        };
        // A few connections can stall by chance, so it takes twice as long unless nothing at all is heard from it.
        let is_unheard =
            outbound.is_empty() && inbound.iter().all(|it| it.link.overdue >= self.silence_timeout / 2);
        let timeout = if is_unheard { self.silence_timeout } else { 2 * self.silence_timeout };
        if background.complaints < CALM_COMPLAINTS && most(&inbound, 2, |edge| edge.link.overdue >= timeout) {
            Some(Verdict::Silent)
        } else if is_cut_off(LinkKind::Appends, 2 * self.silence_timeout) {
            Some(Verdict::CutOffFromLogServers)
        } else if is_cut_off(LinkKind::Storage, STORAGE_TIMEOUT) {
            Some(Verdict::CutOffFromStorage)
        } else {
            slowness(&inbound, &outbound, &background)
        }
    }

    /// Whether most of its observers have lately had nothing at all against it. Only then is a verdict lifted.
    pub fn is_prompt(&self, node: &Component, sick: &BTreeSet<Component>) -> bool {
        let inbound = Vec::from_iter(self.without(sick, node).filter(|edge| edge.subject() == node));
        !most(&inbound, 1, |edge| self.accuses(edge)) && self.verdict(node, sick).is_none()
    }

    /// How many observers have lately had anything against it.
    pub fn accusers(&self, node: &Component) -> usize {
        self.edges.iter().filter(|edge| edge.subject() == node && self.accuses(edge)).count()
    }

    fn accuses(&self, Edge { link, .. }: &Edge<'_>) -> bool {
        !link.complaints.is_empty() || link.overdue >= self.silence_timeout / 3
    }

    /// Whether it is on its way to being found silent, so that a successor should prepare.
    pub fn is_suspect(&self, node: &Component) -> bool {
        let inbound = Vec::from_iter(self.edges.iter().copied().filter(|edge| edge.subject() == node));
        most(&inbound, 2, |edge| edge.link.overdue >= self.silence_timeout / 3)
    }

    fn without(&self, sick: &BTreeSet<Component>, except: &Component) -> impl Iterator<Item = Edge<'a>> {
        let is_well = move |node: &Component| node == except || !sick.contains(node);
        self.edges.iter().copied().filter(move |edge| is_well(edge.observer) && is_well(edge.subject()))
    }
}

/// How many hosts, and how many log servers, may be slow at once among so many hosts. If more are, the trouble is the cluster's.
pub fn most_slow_nodes(hosts: usize) -> usize {
    hosts.max(1).ilog2() as usize
}

/// How the rest of the cluster is doing, on a link's average.
struct Background {
    complaints: f64,
    delay: Duration,
}

impl Background {
    /// Leaves out the nodes that draw the most complaints, as many as may be slow at the same time as `node`.
    fn of(others: &[Edge<'_>], node: &Component) -> Self {
        let timed =
            || others.iter().filter(|edge| edge.link.delay.is_some() && edge.kind() != LinkKind::Storage);
        let mut drawn = BTreeMap::<_, usize>::new();
        timed().for_each(|edge| *drawn.entry(edge.subject()).or_default() += edge.link.complaints.len());
        let nodes = others.iter().map(|edge| edge.observer).chain([node]);
        let limit =
            most_slow_nodes(BTreeSet::from_iter(nodes.filter(|it| matches!(it, Component::Host(_)))).len());
        let worst = [LinkKind::Probes, LinkKind::Appends].into_iter().flat_map(|kind| {
            let mut nodes = Vec::from_iter(drawn.iter().filter(|(it, _)| it.link_kind() == kind));
            nodes.sort_by_key(|&(_, complaints)| Reverse(complaints));
            nodes
                .into_iter()
                .map(|(node, _)| *node)
                .take(limit.saturating_sub(usize::from(node.link_kind() == kind)))
        });
        let worst = BTreeSet::from_iter(worst);
        let rest =
            || timed().filter(|edge| !worst.contains(edge.observer) && !worst.contains(edge.subject()));
        let alike = || rest().filter(|edge| edge.kind() == node.link_kind());
        let complaints = |edge: &Edge<'_>| edge.link.complaints.len() as f64;
        Self {
            // A small cluster has too few links of one kind to go by, and in a large one the others would dilute them.
            complaints: mean(alike().map(complaints)).max(mean(rest().map(complaints))),
            delay: Duration::from_secs_f64(mean(
                alike().filter_map(|it| it.link.delay).map(|it| it.as_secs_f64()),
            )),
        }
    }
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0, 0.0), |(count, sum), value| (count + 1, sum + value));
    sum / f64::from(count.max(1))
}

/// Whether a link has waited for `timeout`, while its subject went on answering most of its other observers.
///
/// One that has lately been stalled itself is no witness, since after an outage they come back one by one.
fn is_alone_in_waiting(edge: &Edge<'_>, others: &[Edge<'_>], timeout: Duration) -> bool {
    let Some(since) = edge.ago(edge.link.report.unanswered_age.filter(|age| *age >= timeout)) else {
        return false;
    };
    let witnesses = Vec::from_iter(others.iter().copied().filter(|other| other.subject() == edge.subject()));
    most(&witnesses, 1, |it| {
        it.link.stalled.is_none() && it.ago(it.link.report.answered_age) >= Some(since + timeout / 2)
    })
}

/// A host's own probes count too, since a bad network delays both. Its appends do not: they grow with its load.
fn slowness(inbound: &[Edge<'_>], outbound: &[Edge<'_>], background: &Background) -> Option<Verdict> {
    let probes = outbound.iter().filter(|edge| edge.kind() == LinkKind::Probes);
    let links = Vec::from_iter(inbound.iter().chain(probes).map(|edge| edge.link));
    let mut delays = Vec::from_iter(links.iter().flat_map(|link| &link.complaints).map(|&(_, delay)| delay));
    delays.sort_unstable();
    let (delay, usual) = (*delays.get(delays.len() / 2)?, background.delay);
    let tolerated = TOLERATED_COMPLAINTS + NOISE_FACTOR * background.complaints * links.len() as f64;
    let is_slow = delays.len() as f64 > tolerated
        && is_late(delay, usual)
        && most(inbound, 2, |edge| !edge.link.complaints.is_empty());
    is_slow.then_some(Verdict::Slow { delay, usual })
}

fn is_late(delay: Duration, usual: Duration) -> bool {
    delay > TOLERATED_DELAY + USUAL_FACTOR * usual
}
