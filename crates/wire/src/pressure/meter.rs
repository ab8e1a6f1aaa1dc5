//! Works out a node's [`Pressure`] from the work that it takes in, and from how late its observers find it. No I/O.
//!
//! A flooded node and one whose machine has become slow look the same from outside. But only the first has more to do than
//! it has ever done in good time. So a load counts as *proven* once the node has carried it and has stayed prompt afterwards.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::tuning::*;
use crate::calls::health::{Load, Pressure, TOLERATED_DELAY, TimedProbe};

/// A node's totals since it started.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    pub requests: u64,
    pub cpu_time: Duration,
    pub containers: u32,
}

#[derive(Default)]
pub(super) struct LoadMeter {
    observers: BTreeMap<u64, Observer>,
    /// Those of the last [`PROOF_SPAN`], and one more.
    ticks: VecDeque<Tick>,
    /// The greatest in the present period, and in the one before it.
    proven: [Load; 2],
    /// Only prompt ticks count toward a period, so that a long overload does not wipe out what was proven.
    ticks_in_period: u32,
    /// The latest that its peers have told it.
    proven_by_peers: VecDeque<Load>,
    /// A delay up to this is put down to an overload of the whole cluster.
    pub common_delay: Duration,
    pressure: Option<Pressure>,
    idle_ticks: u32,
}

struct Observer {
    probed: Instant,
    mean_lateness: Duration,
    /// It depends on whether the observer was told that this node is idle.
    longest_gap: Duration,
}

struct Tick {
    at: Instant,
    work: Work,
    /// Over the [`LOAD_SPAN`] that ends here.
    load: Load,
    /// As most observers find it, which is enough for a verdict, and as the quickest does.
    delay: Duration,
    least_delay: Duration,
}

impl Observer {
    /// An observer sends its next probe only when it has the last one's answer, so a gap is a delay too.
    fn gap(&self, now: Instant) -> Option<Duration> {
        Some(now - self.probed).filter(|gap| *gap > self.longest_gap)
    }

    fn delay(&self, now: Instant) -> Duration {
        self.mean_lateness.max(self.gap(now).unwrap_or_default())
    }
}

impl Load {
    fn max(self, other: Self) -> Self {
        Self {
            containers: self.containers.max(other.containers),
            requests_per_s: self.requests_per_s.max(other.requests_per_s),
            cpu_percent: self.cpu_percent.max(other.cpu_percent),
        }
    }

    fn is_busy(self) -> bool {
        self.exceeds_in_work(Self::default())
    }

    fn exceeds_in_work(self, proven: Self) -> bool {
        let exceeds =
            |now, proven, factor, least| now >= least && f64::from(now) > factor * f64::from(proven);
        exceeds(self.requests_per_s, proven.requests_per_s, REQUESTS_FACTOR, LEAST_REQUESTS_PER_S)
            || exceeds(self.cpu_percent, proven.cpu_percent, CPU_FACTOR, LEAST_CPU_PERCENT)
    }

    /// A host that was nearly full can take in little more than before, whatever a further container brings.
    fn exceeds(self, proven: Self) -> bool {
        self.containers > proven.containers || self.exceeds_in_work(proven)
    }
}

impl LoadMeter {
    pub fn record_probe(&mut self, &TimedProbe { observer, lateness, .. }: &TimedProbe, now: Instant) {
        // Only here, so that a node which no probe reaches goes on missing them. Under pressure, an observer that is not
        // heard from has probably not left, and least of all while another finds the node late.
        let missed_for = if self.pressure.is_some() { PROOF_PERIOD } else { PROOF_SPAN };
        let finds_it_late =
            |it: &Observer| now < it.probed + PROOF_SPAN && it.mean_lateness > TOLERATED_DELAY;
        if self.pressure.is_none() || !self.observers.values().any(finds_it_late) {
            self.observers.retain(|_, it| now < it.probed + missed_for);
        }
        let before = self.observers.get(&observer).map_or(Duration::ZERO, |it| it.mean_lateness);
        let mean_lateness = (before * (PROBES_AVERAGED - 1) + lateness.min(PROOF_SPAN)) / PROBES_AVERAGED;
        if self.observers.len() < MOST_OBSERVERS || self.observers.contains_key(&observer) {
            let longest_gap = if self.is_idle() { LONGEST_IDLE_PROBE_GAP } else { LONGEST_PROBE_GAP };
            self.observers.insert(observer, Observer { probed: now, mean_lateness, longest_gap });
        }
    }

    pub fn record_peer(&mut self, proven: Load) {
        self.proven_by_peers.truncate(PEER_REPLIES_KEPT - 1);
        self.proven_by_peers.push_front(proven);
    }

    pub fn tick(&mut self, work: Work, now: Instant) {
        if self.observers.values().filter(|it| it.delay(now) <= TOLERATED_DELAY).count() >= PROMPT_OBSERVERS {
            self.observers.retain(|_, it| it.gap(now).is_none());
        }
        let mut delays = Vec::from_iter(self.observers.values().map(|it| it.delay(now)));
        delays.sort_unstable();
        let [least_delay, delay] =
            [0, delays.len().saturating_sub(1) / 2].map(|at| delays.get(at).copied().unwrap_or_default());
        let load = self.load(work, now);
        self.idle_ticks =
            if load.requests_per_s > IDLE_REQUESTS_PER_S { 0 } else { self.idle_ticks.saturating_add(1) };
        self.ticks.push_back(Tick { at: now, work, load, delay, least_delay });
        while self.ticks.get(1).is_some_and(|it| it.at + PROOF_SPAN <= now) {
            self.ticks.pop_front();
        }
        let delay = self.ticks.iter().map(|it| it.delay).max().unwrap_or_default();
        let peak = self.ticks.iter().map(|it| it.load).fold(Load::default(), Load::max);
        let least_delay = self.ticks.iter().map(|it| it.least_delay).max().unwrap_or_default();
        let is_late = delay > TOLERATED_DELAY;
        let is_common = delay < self.common_delay;
        let is_overloaded = is_common || peak.exceeds(self.proven().max(self.proven_by_most_peers()));
        // Without an overload to explain it, the observers that find it late may be at fault themselves.
        let delay = if is_overloaded { delay } else { least_delay };
        // Once requests have filled its queue, few may get through among the packets that are sent again.
        let has_cause = is_common || peak.is_busy() || self.pressure.is_some();
        self.pressure = (is_late && has_cause).then_some(Pressure { delay, is_overloaded });
        if !is_late && self.ticks[0].at + PROOF_SPAN <= now {
            self.prove(self.ticks[0].load);
        }
    }

    fn load(&self, work: Work, now: Instant) -> Load {
        let start = self.ticks.iter().rfind(|it| it.at + LOAD_SPAN <= now).or(self.ticks.front());
        let (since, before) = start.map_or((now, work), |it| (it.at, it.work));
        let span = (now - since).max(LOAD_SPAN);
        Load {
            containers: work.containers,
            requests_per_s: ((work.requests - before.requests) as f64 / span.as_secs_f64()) as u32,
            cpu_percent: (100.0 * work.cpu_time.saturating_sub(before.cpu_time).div_duration_f64(span))
                as u32,
        }
    }

    fn prove(&mut self, load: Load) {
        self.ticks_in_period += 1;
        if self.ticks_in_period * TICK > PROOF_PERIOD {
            (self.proven, self.ticks_in_period) = ([Load::default(), self.proven[0]], 0);
        }
        self.proven[0] = self.proven[0].max(load);
    }

    pub fn proven(&self) -> Load {
        self.proven[0].max(self.proven[1])
    }

    /// Hosts are meant to be alike. So one that was idle is not excused for failing under a load that its peers carry.
    fn proven_by_most_peers(&self) -> Load {
        let median = |part: fn(&Load) -> u32| {
            let mut values = Vec::from_iter(self.proven_by_peers.iter().map(part));
            values.sort_unstable();
            values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        Load {
            containers: median(|it| it.containers),
            requests_per_s: median(|it| it.requests_per_s),
            cpu_percent: median(|it| it.cpu_percent),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.idle_ticks * TICK >= IDLE_AFTER
    }

    pub fn pressure(&self) -> Option<Pressure> {
        self.pressure
    }

    /// Whether so many observers lack an answer that the node may soon be found silent.
    pub fn is_missed(&self, now: Instant) -> bool {
        2 * self.observers.values().filter(|it| it.gap(now).is_some()).count() > self.observers.len()
    }
}
