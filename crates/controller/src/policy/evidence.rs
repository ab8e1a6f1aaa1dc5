//! Which nodes are sick, judged from all the links at one moment.
//!
//! One bad link accuses both of its ends, so a verdict needs most of a node's links, and needs the cluster's other
//! links to be good. That is why nothing is concluded when all are slow. A verdict then explains the node's bad
//! links, which stop counting against their other ends. So does an overload, for which there is no verdict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_wire::calls::health::{Component, LinkKind, PlacesReport, Verdict};
use anabranch_wire::links::SAMPLE_INTERVAL;
use rustc_hash::{FxHashMap, FxHashSet};

use super::confirmation::Tally;
use super::health::{Link, is_late};
use super::overload::Overload;
use crate::tuning::{GRAVE_DELAY, GRAVE_FACTOR};

/// For each observer, since a hiccup draws a complaint from each. Two small ones are forgiven, or one large.
const TOLERATED_COMPLAINTS: usize = 2;
/// With fewer, chance alone would too often reach what is tolerated.
const LEAST_OBSERVERS_COUNTED: usize = 3;
/// Each of a node's links may also complain this many times as often as the cluster's others do.
const NOISE_FACTOR: f64 = 6.0;
/// Where links commonly have more complaints than this, a short silence means little.
const CALM_COMPLAINTS: f64 = 1.0;
/// A node is suspected after this share of the timeout, which leaves its successor time to prepare.
pub const SUSPICIONS_PER_TIMEOUT: u32 = 3;
/// Storage that is overloaded for all may fail one host's probe, or two, by chance.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(6);
/// After this long, one host that storage answers is proof enough. The others' logs would in time stop all writes.
const LONG_STORAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// Timers that are later than this on average have met stalls.
const TIMER_NOISE: Duration = Duration::from_millis(2);
/// A probe waits through the stalls of both its ends, which may alternate, and a timer only through a part of one.
const STALL_FACTOR: u32 = 3;
/// Two nodes' complaints of one stall come within this time of each other.
const SAME_STALL: Duration = Duration::from_millis(500);
/// The links whose subjects can be found slow.
const TIMED: [LinkKind; 2] = [LinkKind::Probes, LinkKind::Appends];

/// How many hosts, and how many log servers, can be told apart as slow among so many hosts. If more are, the trouble
/// is the cluster's.
pub fn most_slow_nodes(hosts: usize) -> usize {
    hosts.max(1).ilog2() as usize
}

/// A link, with its observer.
#[derive(Clone, Copy)]
pub(super) struct Edge<'a> {
    pub observer: &'a Component,
    pub reported: Instant,
    pub link: &'a Link,
}

impl<'a> Edge<'a> {
    fn subject(&self) -> &'a Component {
        &self.link.report.subject
    }

    fn kind(&self) -> LinkKind {
        self.subject().link_kind()
    }

    fn complaints(&self) -> f64 {
        self.link.complaints.len() as f64
    }

    /// One that has lately been stalled itself is no witness, since after an outage they come back one by one.
    fn is_answered_after(&self, moment: Instant, waiting: &Self) -> bool {
        self.link.stalled.is_none() && self.last_answer(waiting) >= Some(moment)
    }

    /// From whatever keeps the other link `waiting`, which may be one place of the storage.
    fn last_answer(&self, waiting: &Self) -> Option<Instant> {
        self.ago(match self.places().zip(waiting.places()) {
            Some((own, theirs)) => own.reached.iter().find(|it| Some(it.0) == theirs.doubted).map(|it| it.1),
            None => self.link.report.answered_age,
        })
    }

    /// Whether it has tried whatever keeps the other link `waiting`.
    fn is_witness_for(&self, waiting: &Self) -> bool {
        self.last_answer(waiting).is_some()
            || self.places().zip(waiting.places()).is_none_or(|(own, theirs)| own.doubted == theirs.doubted)
    }

    fn places(&self) -> Option<&'a PlacesReport> {
        self.link.report.places.as_ref()
    }

    fn ago(&self, age: Option<Duration>) -> Option<Instant> {
        self.reported.checked_sub(age?)
    }
}

#[derive(Clone)]
pub struct Evidence<'a> {
    /// By subject, and by observer. Nothing depends on their order.
    inbound: FxHashMap<&'a Component, Vec<Edge<'a>>>,
    outbound: FxHashMap<&'a Component, Vec<Edge<'a>>>,
    backgrounds: BTreeMap<LinkKind, Background>,
    /// With those that are overloaded.
    sick: FxHashSet<Component>,
    overload: &'a Overload,
    /// The nodes that have given a sign of life within the silence timeout.
    heard: FxHashSet<&'a Component>,
    silence_timeout: Duration,
    /// The delay that most hosts' own stalls could have caused lately.
    common_stall: Duration,
    /// See [`super::Health::shortage_grace`]. The silence timeout includes it.
    shortage_grace: Duration,
}

/// How the cluster is doing apart from its few worst nodes, on a link's average.
#[derive(Clone, Copy, Default)]
struct Background {
    complaints: f64,
    delay: Duration,
}

impl<'a> Evidence<'a> {
    pub(super) fn new(
        edges: &[Edge<'a>],
        sick: BTreeSet<Component>,
        overload: &'a Overload,
        heard: FxHashSet<&'a Component>,
        silence_timeout: Duration,
        shortage_grace: Duration,
    ) -> Self {
        let sick = sick.into_iter().chain(overload.nodes.iter().cloned()).collect();
        let (inbound, outbound, backgrounds) = Default::default();
        let mut evidence = Self {
            inbound,
            outbound,
            backgrounds,
            sick,
            overload,
            heard,
            silence_timeout,
            common_stall: Duration::ZERO,
            shortage_grace,
        };
        for &edge in edges {
            evidence.inbound.entry(edge.subject()).or_default().push(edge);
        }
        for own in edges.chunk_by(|a, b| std::ptr::eq(a.observer, b.observer)) {
            evidence.outbound.entry(own[0].observer).or_default().extend(own);
        }
        let worst = evidence.worst_nodes();
        let counts = |node| !worst.contains(node) && !evidence.sick.contains(node);
        let is_timed = |edge: &&Edge<'_>| !edge.link.delays.is_empty();
        let rest = Vec::from_iter(
            edges.iter().filter(is_timed).filter(|it| counts(it.observer) && counts(it.subject())),
        );
        let of_kind = |kind| rest.iter().filter(move |edge| edge.kind() == kind);
        let delay = |kind| mean(of_kind(kind).flat_map(|it| &it.link.delays).map(|(_, it)| it.as_secs_f64()));
        // A small cluster has too few links of one kind to go by, and in a large one the others would dilute them.
        let least_complaints = mean(TIMED.into_iter().flat_map(of_kind).map(|it| it.complaints()));
        let background = |kind| {
            let complaints = mean(of_kind(kind).map(|it| it.complaints())).max(least_complaints);
            (
                kind,
                Background {
                    complaints,
                    delay: Duration::from_secs_f64(delay(kind).max(delay(LinkKind::Timers))),
                },
            )
        };
        evidence.backgrounds = TIMED.map(background).into();
        let worst_lateness = |edge: &Edge<'_>| edge.link.delays.iter().map(|it| it.1).max();
        let mut lateness = Vec::from_iter(of_kind(LinkKind::Timers).filter_map(|it| worst_lateness(it)));
        lateness.sort_unstable();
        let median = lateness.get(lateness.len().saturating_sub(1) / 2).filter(|it| **it > TIMER_NOISE);
        evidence.common_stall = median.map_or(Duration::ZERO, |it| *it * STALL_FACTOR);
        evidence
    }

    /// Of each kind, as many as could be slow at once.
    fn worst_nodes(&self) -> FxHashSet<&'a Component> {
        let limit =
            most_slow_nodes(self.inbound.keys().filter(|it| matches!(it, Component::Host(_))).count());
        let of_kind = |kind| {
            let nodes =
                self.inbound.iter().filter(|(it, _)| it.link_kind() == kind && !self.sick.contains(it));
            // Those against it count twice, so that a host which watches two slow ones does not take the place of either.
            let against = |edges: &[Edge<'_>]| edges.iter().map(|it| it.link.complaints.len()).sum::<usize>();
            let mut drawn = Vec::from_iter(
                nodes.map(|(&node, edges)| (Reverse(self.complaints_at(node) + against(edges)), node)),
            );
            drawn.sort_unstable();
            drawn.into_iter().take(limit).map(|(_, node)| node)
        };
        TIMED.into_iter().flat_map(of_kind).collect()
    }

    /// Those of its own probes count too, or they would pass for the background against which it is judged.
    fn complaints_at(&self, node: &Component) -> usize {
        let own = self.outbound.get(node).into_iter().flatten().filter(|it| it.kind() == LinkKind::Probes);
        self.inbound.get(node).into_iter().flatten().chain(own).map(|it| it.link.complaints.len()).sum()
    }

    /// From now on its links count only against itself.
    pub fn convict(&mut self, node: Component) {
        self.sick.insert(node);
    }

    /// As if every node that deserves a verdict had one. The limit on verdicts may spare a slow node, whose own delay
    /// would then keep those that it watches from being found well.
    pub fn without_sick_observers(&self) -> Self {
        let mut evidence = self.clone();
        for node in self.accused() {
            if !evidence.sick.contains(node) && evidence.verdict(node).is_some() {
                evidence.convict(node.clone());
            }
        }
        evidence
    }

    fn inbound(&self, node: &Component) -> Vec<Edge<'a>> {
        self.inbound
            .get(node)
            .into_iter()
            .flatten()
            .copied()
            .filter(|it| !self.sick.contains(it.observer))
            .collect()
    }

    fn outbound(&self, node: &Component, kind: LinkKind) -> Vec<Edge<'a>> {
        let edges = self.outbound.get(node).into_iter().flatten().copied();
        edges.filter(|it| it.kind() == kind && !self.sick.contains(it.subject())).collect()
    }

    fn background(&self, node: &Component) -> Background {
        self.backgrounds.get(&node.link_kind()).copied().unwrap_or_default()
    }

    fn suspicion_timeout(&self) -> Duration {
        self.silence_timeout / SUSPICIONS_PER_TIMEOUT
    }

    /// The nodes with anything against them, the most accused first.
    pub fn accused(&self) -> Vec<&'a Component> {
        let mut counts = FxHashMap::<_, (usize, usize)>::default();
        for edge @ Edge { link, .. } in self.inbound.values().flatten() {
            let is_waiting = link.report.unanswered_age > Some(self.suspicion_timeout());
            if is_waiting || !link.complaints.is_empty() {
                for node in [edge.observer, edge.subject()] {
                    let (waits, complaints) = counts.entry(node).or_default();
                    *waits += usize::from(is_waiting);
                    *complaints += link.complaints.len();
                }
            }
        }
        let mut accused = Vec::from_iter(counts);
        accused.sort_unstable_by_key(|&(node, counts)| (Reverse(counts), node));
        accused.into_iter().map(|(node, _)| node).collect()
    }

    pub fn verdict(&self, node: &Component) -> Option<Verdict> {
        let is_cut_off =
            |kind, timeout| most(&self.outbound(node, kind), 1, |edge| self.waits_alone(edge, timeout));
        if self.overload.nodes.contains(node) {
            self.has_long_lacked_storage(node).then_some(Verdict::CutOffFromStorage)
        } else if self.is_silent(node) {
            Some(Verdict::Silent)
        } else if is_cut_off(LinkKind::Appends, 2 * self.silence_timeout) {
            Some(Verdict::CutOffFromLogServers)
        } else if is_cut_off(LinkKind::Storage, STORAGE_TIMEOUT) || self.has_long_lacked_storage(node) {
            Some(Verdict::CutOffFromStorage)
        } else {
            self.slowness(node)
        }
    }

    /// Whether long-term storage keeps it waiting, and has promptly answered another host meanwhile. That is too little
    /// for a verdict.
    pub fn waits_for_storage(&self, node: &Component) -> bool {
        most(&self.outbound(node, LinkKind::Storage), 1, |edge| {
            let age = edge.link.report.unanswered_age.filter(|age| *age >= 2 * self.silence_timeout);
            let Some(since) = edge.ago(age) else { return false };
            // Hosts probe it together after a move. If it is slow for all, the first to be answered is no better off.
            self.inbound(&Component::Storage).iter().any(|it| {
                let sent = it.last_answer(edge).filter(|_| it.link.stalled.is_none());
                sent.is_some_and(|sent| sent + self.suspicion_timeout() >= since)
            })
        })
    }

    /// How many log servers keep it waiting, though they have answered another node since. Too few for a verdict may still
    /// keep it from taking a log over.
    pub fn lost_log_servers(&self, node: &Component) -> usize {
        let is_lost = |edge: &&Edge<'_>| {
            let age = edge.link.report.unanswered_age.filter(|age| *age >= self.silence_timeout);
            let Some(since) = edge.ago(age).filter(|_| edge.kind() == LinkKind::Appends) else {
                return false;
            };
            let mut others = self.inbound.get(edge.subject()).into_iter().flatten();
            others.any(|it| it.ago(it.link.report.answered_age) >= Some(since + self.suspicion_timeout()))
        };
        self.outbound.get(node).into_iter().flatten().filter(is_lost).count()
    }

    pub fn have_all_long_lacked_storage(&self) -> bool {
        let has_long_waited = |edge: &Edge<'_>| edge.link.report.unanswered_age >= Some(STORAGE_TIMEOUT);
        self.inbound.get(&Component::Storage).is_some_and(|edges| edges.iter().all(has_long_waited))
    }

    fn has_long_lacked_storage(&self, node: &Component) -> bool {
        most(&self.outbound(node, LinkKind::Storage), 1, |edge| {
            let age = edge.link.report.unanswered_age.filter(|age| *age >= LONG_STORAGE_TIMEOUT);
            let Some(since) = edge.ago(age) else { return false };
            // An answer is proof, whatever else is wrong with the host that got it.
            let mut witnesses = self.inbound.get(&Component::Storage).into_iter().flatten();
            witnesses.any(|it| it.is_answered_after(since + LONG_STORAGE_TIMEOUT / 2, edge))
        })
    }

    /// A few connections can stall by chance, so this takes twice as long unless nothing at all is heard from the node.
    ///
    /// A node that stops does so toward all at once. A link that was already waiting while the node answered later calls
    /// has stalled by itself, and is no reason for haste.
    fn is_silent(&self, node: &Component) -> bool {
        let inbound = self.inbound(node);
        let is_unheard = !self.outbound.contains_key(node)
            && !self.heard.contains(node)
            && inbound.iter().all(|it| it.link.overdue >= self.suspicion_timeout());
        let last_answered = inbound.iter().filter_map(|it| it.ago(it.link.report.answered_age)).max();
        let is_overtaken = |edge: &Edge<'_>| {
            edge.ago(edge.link.report.unanswered_age)
                .is_some_and(|since| Some(since + SAMPLE_INTERVAL) < last_answered)
        };
        let timeout = |edge: &Edge<'_>| {
            if is_unheard && !is_overtaken(edge) { self.silence_timeout } else { 2 * self.silence_timeout }
        };
        self.is_calm(node) && most(&inbound, 2, |edge| edge.link.overdue >= timeout(edge))
    }

    /// Whether a link has waited for `timeout`, while its subject went on answering most of its other observers.
    fn waits_alone(&self, edge: &Edge<'_>, timeout: Duration) -> bool {
        let Some(since) = edge.ago(edge.link.report.unanswered_age.filter(|age| *age >= timeout)) else {
            return false;
        };
        let mut witnesses = self.inbound(edge.subject());
        witnesses.retain(|it| it.observer != edge.observer && it.is_witness_for(edge));
        most(&witnesses, 1, |it| it.is_answered_after(since + timeout / 2, edge))
    }

    /// A host's own probes count too, since a bad network delays both. Its appends do not: they grow with its load.
    fn timed_links(&self, node: &Component) -> Vec<Edge<'a>> {
        [self.inbound(node), self.outbound(node, LinkKind::Probes)].concat()
    }

    fn slowness(&self, node: &Component) -> Option<Verdict> {
        let delay = self.suspected_delay(node).filter(|&delay| self.is_confirmed(node, delay))?;
        Some(Verdict::Slow { delay, usual: self.background(node).delay })
    }

    /// When its own timers were late. Those that waited for it at about those times are not to blame.
    fn stalls(&self, node: &Component) -> Vec<Instant> {
        self.outbound(node, LinkKind::Timers)
            .iter()
            .flat_map(|it| &it.link.complaints)
            .map(|it| it.0)
            .collect()
    }

    /// What its links typically complain of, if that is bad enough to be worth a move.
    fn suspected_delay(&self, node: &Component) -> Option<Duration> {
        let (inbound, edges, background) =
            (self.inbound(node), self.timed_links(node), self.background(node));
        let mut delays = Vec::from_iter(edges.iter().filter(|it| it.complaints() > 0.0).flat_map(|edge| {
            let stalls = if edge.subject() == node { Vec::new() } else { self.stalls(edge.subject()) };
            let is_its_own = move |at: Instant| stalls.iter().all(|&it| at.max(it) - at.min(it) > SAME_STALL);
            edge.link.complaints.iter().filter(move |it| is_its_own(it.0)).map(|&(_, delay)| delay)
        }));
        delays.sort_unstable();
        let (delay, usual) = (*delays.get(delays.len() / 2)?, background.delay);
        let hiccups = TOLERATED_COMPLAINTS * inbound.len().max(LEAST_OBSERVERS_COUNTED);
        let tolerated = hiccups as f64 + NOISE_FACTOR * background.complaints * edges.len() as f64;
        let is_slow = delays.len() as f64 > tolerated
            && edges.iter().any(has_lasted)
            && delay > self.shortage_grace
            && (self.overload.pressed.is_empty() || delay > (GRAVE_FACTOR * usual).min(GRAVE_DELAY))
            && is_late(delay, usual.max(self.common_stall))
            && [&inbound, &edges].iter().any(|edges| most(edges, 2, |it| self.accuses(it)));
        is_slow.then_some(delay)
    }

    /// Whether answers that take `delay` are clearly more common on a suspect's links than on those of other nodes.
    fn is_confirmed(&self, suspect: &Component, delay: Duration) -> bool {
        let edges = self.timed_links(suspect);
        let Some(since) = edges.iter().filter_map(|it| Some(it.link.complaints.front()?.0)).min() else {
            return false;
        };
        let tally = |edge: &Edge<'_>| edge.link.tally(since, delay);
        // No network makes a node's own timers late, so it has then confirmed its stalls itself.
        if self.outbound(suspect, LinkKind::Timers).iter().any(|it| has_lasted(it) && tally(it).late > 0) {
            return true;
        }
        let mut suspects = self.worst_nodes();
        suspects.retain(|it| self.suspected_delay(it).is_some());
        let is_sound = |node| node != suspect && !suspects.contains(node) && !self.sick.contains(node);
        let control = |kinds: &[LinkKind]| {
            let sound =
                self.inbound.values().flatten().filter(|it| is_sound(it.observer) && is_sound(it.subject()));
            sound.filter(|it| kinds.contains(&it.kind())).map(tally).sum()
        };
        // Links of the other kind cross the same network, but may have delays of their own.
        let own: Tally = edges.iter().map(tally).sum();
        own.is_clearly_worse_than(control(&TIMED))
            || own.is_clearly_worse_than(control(&[suspect.link_kind()]))
    }

    /// Whether a link is doing plainly worse than the background, though perhaps not badly enough for a verdict.
    fn accuses(&self, edge: &Edge<'_>) -> bool {
        edge.complaints() > NOISE_FACTOR / 2.0 * self.background(edge.subject()).complaints
            || edge.link.overdue >= self.suspicion_timeout()
    }

    /// How many of its observers find it no worse than other nodes, and how many do not.
    pub fn votes(&self, node: &Component) -> Votes {
        let inbound = self.inbound(node);
        let against = inbound.iter().filter(|edge| self.accuses(edge)).count();
        Votes { in_favour: inbound.len() - against, against }
    }

    /// How many observers have long had no answer from it. One whose other probes are late too may be at fault itself.
    pub fn cut_links(&self, node: &Component) -> usize {
        let is_otherwise_well = |observer| {
            let mut others =
                self.outbound(observer, LinkKind::Probes).into_iter().filter(|it| it.subject() != node);
            others.all(|it| it.link.complaints.is_empty())
        };
        let is_cut =
            |it: &Edge<'a>| it.link.overdue >= 2 * self.silence_timeout && is_otherwise_well(it.observer);
        self.inbound(node).into_iter().filter(|it| self.is_calm(node) && is_cut(it)).count()
    }

    /// How many observers have long had no answer from it, whether or not their other links show that they are well.
    pub fn unanswered_links(&self, node: &Component) -> usize {
        let is_unanswered = |it: &&Edge<'a>| it.link.report.unanswered_age >= Some(2 * self.silence_timeout);
        self.inbound(node).iter().filter(is_unanswered).count()
    }

    /// Whether it has just answered some observer.
    pub fn is_answering(&self, node: &Component) -> bool {
        let is_recent = |age| age < self.suspicion_timeout();
        self.inbound(node).iter().any(|it| it.link.report.answered_age.is_some_and(is_recent))
    }

    /// How long it is keeping most of its observers waiting.
    pub fn delay(&self, node: &Component) -> Duration {
        let latest = |edge: &Edge<'_>| edge.link.delays.back().map_or(Duration::ZERO, |it| it.1);
        let mut delays = Vec::from_iter(self.inbound(node).iter().map(|it| it.link.overdue.max(latest(it))));
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    fn is_calm(&self, node: &Component) -> bool {
        self.background(node).complaints < CALM_COMPLAINTS
    }

    pub fn observing_hosts(&self) -> usize {
        self.outbound.keys().filter(|it| matches!(it, Component::Host(_))).count()
    }

    /// Whether it is on its way to being found silent, so that a successor should prepare.
    pub fn is_suspect(&self, node: &Component) -> bool {
        most(&self.inbound(node), 2, |edge| edge.link.overdue >= self.suspicion_timeout())
    }
}

pub struct Votes {
    pub in_favour: usize,
    pub against: usize,
}

impl Votes {
    pub fn are_in_favour(&self) -> bool {
        self.in_favour >= self.against
    }
}

/// Whether it has complained of several intervals. In a trouble's first, the other links may not have been reported yet.
fn has_lasted(edge: &Edge<'_>) -> bool {
    edge.link.complaints.front().map(|it| it.0) != edge.link.complaints.back().map(|it| it.0)
}

/// Whether more than half of `edges` pass `test`, and at least `least` do.
fn most<'a>(edges: &[Edge<'a>], least: usize, test: impl Fn(&Edge<'a>) -> bool) -> bool {
    let passed = edges.iter().filter(|edge| test(edge)).count();
    passed >= least && 2 * passed > edges.len()
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0, 0.0), |(count, sum), value| (count + 1, sum + value));
    sum / f64::from(count.max(1))
}
