//! What a client knows of each host's health: how long to wait for it, and whether to use it at all.
//!
//! There is one estimate of the round trip, and every timeout follows from it. It is shared by all hosts, because the
//! link that is congested is nearly always the client's own, and a low-rate writer hears from each of 80 hosts only
//! once in ten seconds. It rises at once and halves with each prompt answer, so a bad spell leaves no long timeouts.
//!
//! Each host has a circuit breaker for its connection and another for datagrams. While one is open, only probes go
//! that way. So nothing waits twice for the same frozen host, and no event is risked on a network that drops datagrams.

use std::ops::Range;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId};
use rustc_hash::FxHashMap;

use crate::tuning::{
    DATAGRAM_TRIES, ENQUIRIES_PER_TIMEOUT, HOSTS_CONSULTED, LATE_AFTER, LATE_FACTOR,
    LONGEST_FIREWALL_PROBE_PAUSE, LONGEST_PAUSE, LONGEST_PAUSE_PER_HOST, MAX_TIMEOUT_FACTOR, PROBE_INTERVAL,
    SLOW_PING, TROUBLE_MEMORY, WAITS_AVERAGED,
};

pub struct Health {
    /// The timeout on a quick network.
    base_timeout: Duration,
    round_trip: Duration,
    round_trip_expires: Option<Instant>,
    /// The host whose silence last made the round trip seem longer.
    last_timed_out: Option<Address>,
    /// Since the last prompt answer from any host.
    timeouts_in_a_row: usize,
    longest_pause: Duration,
    /// A moving mean of how long requests take, at all hosts.
    usual_wait: Duration,
    hosts: FxHashMap<Address, HostHealth>,
    /// Known from the first datagram that is answered. Until then, all hosts share one breaker.
    cluster: Option<ClusterId>,
    first_datagrams: Breaker,
    /// The seeds, and the one breaker for all other addresses, until one of those has answered.
    only_seeds: Option<(Vec<Address>, Breaker)>,
}

#[derive(Default)]
struct HostHealth {
    connection: Breaker,
    datagrams: Breaker,
    /// Writes in a row that were lost, each sent after the last loss was noticed, and when that was.
    losses: (u32, Option<Instant>),
    /// The gateway has failed to reach it, so during this time it gets a connection of its own.
    direct: Option<Range<Instant>>,
    is_pinged: bool,
    last_ping: Option<Instant>,
    /// How many fresh connections have been tried against one that is slow, and when it was last found slow.
    races: (u32, Option<Instant>),
}

#[derive(Default)]
struct Breaker {
    /// `None` while it is closed.
    next_probe: Option<Instant>,
    pause: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Circuit<T = ()> {
    Closed(T),
    /// The caller must send a probe.
    HalfOpen,
    Open,
}

impl Breaker {
    fn open(&mut self, now: Instant, longest_pause: Duration) {
        self.pause = (2 * self.pause).max(PROBE_INTERVAL).min(longest_pause);
        self.next_probe = Some(now + self.pause);
    }

    fn is_closed(&self) -> bool {
        self.next_probe.is_none()
    }

    fn admit_probe<T>(&mut self, now: Instant, longest_pause: Duration) -> Circuit<T> {
        if self.next_probe > Some(now) {
            return Circuit::Open;
        }
        self.open(now, longest_pause);
        Circuit::HalfOpen
    }
}

impl Health {
    pub fn new(base_timeout: Duration) -> Self {
        Self {
            base_timeout,
            round_trip: Duration::ZERO,
            round_trip_expires: None,
            last_timed_out: None,
            timeouts_in_a_row: 0,
            longest_pause: LONGEST_PAUSE.0,
            usual_wait: Duration::ZERO,
            hosts: FxHashMap::default(),
            cluster: None,
            first_datagrams: Breaker::default(),
            only_seeds: None,
        }
    }

    /// How long any answer may be on its way.
    pub fn round_trip_limit(&self, now: Instant) -> Duration {
        match self.round_trip_expires > Some(now) {
            true => (2 * self.round_trip).min(self.base_timeout * MAX_TIMEOUT_FACTOR),
            false => Duration::ZERO,
        }
    }

    /// How long a host that owes an answer may be silent.
    pub fn timeout(&self, now: Instant) -> Duration {
        self.round_trip_limit(now).max(self.base_timeout)
    }

    /// How long an answer to a datagram may take before the packet may have been lost.
    pub fn loss_timeout(&self, now: Instant) -> Duration {
        self.round_trip_limit(now).max(self.base_timeout / ENQUIRIES_PER_TIMEOUT)
    }

    /// How long a request waits before the routes are watched for it. Where all hosts are slow, that would be no news.
    pub fn late_after(&self, least: Duration) -> Duration {
        (LATE_FACTOR * self.usual_wait).clamp(least, SLOW_PING)
    }

    /// One long wait counts as no more than a late one, so a single host in trouble changes little.
    pub fn record_wait(&mut self, took: Duration) {
        let took = took.min(self.late_after(LATE_AFTER));
        self.usual_wait = (self.usual_wait * (WAITS_AVERAGED - 1) + took) / WAITS_AVERAGED;
    }

    pub fn timeout_factor(&self, now: Instant) -> u32 {
        self.timeout(now).div_duration_f32(self.base_timeout) as u32
    }

    /// The longest pause between tries at a host that is in trouble.
    pub fn longest_pause(&self) -> Duration {
        self.longest_pause
    }

    pub fn set_cluster_size(&mut self, hosts: usize) {
        self.longest_pause = (LONGEST_PAUSE_PER_HOST * hosts as u32).clamp(LONGEST_PAUSE.0, LONGEST_PAUSE.1);
    }

    /// A timeout counts as a round trip of that length, so each one in a row doubles the next.
    pub fn on_timeout(&mut self, host: &Address, timeout: Duration, now: Instant) {
        self.last_timed_out = Some(host.clone());
        self.timeouts_in_a_row += 1;
        self.record_round_trip(timeout, now);
    }

    /// Notes that a host has answered promptly, and returns whether the client had been cut off until then. What it has
    /// learnt meanwhile was of its own link, so that is forgotten. Datagrams may still be blocked, and are only probed.
    pub fn on_prompt_answer(&mut self, now: Instant) -> bool {
        let was_cut_off = std::mem::take(&mut self.timeouts_in_a_row) > HOSTS_CONSULTED;
        if was_cut_off {
            self.set_round_trip(Duration::ZERO, now);
            for host in self.hosts.values_mut() {
                host.connection = Breaker::default();
                host.datagrams.next_probe = host.datagrams.next_probe.map(|_| now);
            }
        }
        was_cut_off
    }

    /// If the last timeout was this host's, it was due to a real failure, and not to congestion.
    pub fn on_host_left(&mut self, host: &Address, now: Instant) {
        if self.last_timed_out.take_if(|it| it == host).is_some() {
            self.set_round_trip(Duration::ZERO, now);
        }
        self.on_connection_lost(host, now);
    }

    pub fn record_round_trip(&mut self, took: Duration, now: Instant) {
        self.set_round_trip(took.max(self.round_trip_limit(now) / 4), now);
    }

    /// A reply may have waited at the host, so it can show only that the round trip has become shorter.
    pub fn record_reply(&mut self, took: Duration, now: Instant) {
        if took < self.round_trip {
            self.record_round_trip(took, now);
        }
    }

    pub fn set_round_trip(&mut self, took: Duration, now: Instant) {
        self.round_trip = took.min(self.base_timeout * MAX_TIMEOUT_FACTOR);
        self.round_trip_expires = Some(now + self.round_trip + TROUBLE_MEMORY);
    }

    /// A host that joins the routes starts afresh.
    pub fn forget(&mut self, host: &Address) {
        self.hosts.remove(host);
    }

    pub fn trust_only(&mut self, seeds: &[Address], now: Instant) {
        self.only_seeds = Some((seeds.to_vec(), Breaker { next_probe: Some(now), pause: Duration::ZERO }));
    }

    pub fn trust_all(&mut self) {
        self.only_seeds = None;
    }

    pub fn trusts_only_seeds(&self) -> bool {
        self.only_seeds.is_some()
    }

    /// Such a host counts as failed.
    pub fn is_unproven(&self, host: &Address) -> bool {
        self.only_seeds.as_ref().is_some_and(|(seeds, _)| !seeds.contains(host))
    }

    pub fn has_failed(&self, host: &Address) -> bool {
        self.is_unproven(host) || self.next_probe(host).is_some()
    }

    /// Whether the client has itself found the host silent, by either transport.
    pub fn is_silent(&self, host: &Address) -> bool {
        self.hosts.get(host).is_some_and(|it| !it.connection.is_closed() || !it.datagrams.is_closed())
    }

    /// `None` for a host that has not failed.
    pub fn next_probe(&self, host: &Address) -> Option<Instant> {
        self.hosts.get(host)?.connection.next_probe
    }

    pub fn connection(&mut self, host: &Address, now: Instant) -> Circuit {
        if let Some((_, others)) = self.only_seeds.as_mut().filter(|(seeds, _)| !seeds.contains(host)) {
            return others.admit_probe(now, LONGEST_FIREWALL_PROBE_PAUSE);
        }
        match self.hosts.get_mut(host).filter(|it| !it.connection.is_closed()) {
            Some(failed) => failed.connection.admit_probe(now, self.base_timeout.max(self.longest_pause)),
            None => Circuit::Closed(()),
        }
    }

    pub fn on_connection_lost(&mut self, host: &Address, now: Instant) {
        let pause = self.base_timeout;
        self.host(host).connection.open(now, pause);
    }

    pub fn on_connection_answered(&mut self, host: &Address) {
        self.host(host).connection = Breaker::default();
    }

    /// An owner that has crashed leaves the routes within moments, and all its writers must not dial it meanwhile.
    pub fn on_relay_failed(&mut self, owner: &Address, sent: Instant, now: Instant) {
        let direct = &mut self.host(owner).direct;
        let from = direct.as_ref().filter(|it| now < it.end).map_or(sent + LATE_AFTER, |it| it.start);
        *direct = Some(from..now + TROUBLE_MEMORY);
    }

    pub fn direct_from(&self, owner: &Address) -> Option<Instant> {
        Some(self.hosts.get(owner)?.direct.as_ref()?.start)
    }

    /// `Some(false)` once, when the gateway should be tried again.
    pub fn needs_direct_connection(&mut self, owner: &Address, now: Instant) -> Option<bool> {
        let direct = &mut self.hosts.get_mut(owner)?.direct;
        direct.as_ref().filter(|it| now >= it.start)?;
        Some(direct.take_if(|it| now >= it.end).is_none())
    }

    /// When a ping may next be sent. `None` if one is under way, or has been sent since it was `wanted_at`.
    pub fn next_ping(&self, host: &Address, wanted_at: Instant) -> Option<Instant> {
        match self.hosts.get(host).and_then(|it| Some((it.is_pinged, it.last_ping?))) {
            Some((is_pinged, last)) => (!is_pinged && last < wanted_at).then(|| last + PROBE_INTERVAL),
            None => Some(wanted_at),
        }
    }

    /// Returns whether a ping is due, in which case [`Health::end_ping`] must follow.
    pub fn begin_ping(&mut self, host: &Address, now: Instant) -> bool {
        let is_due = self.next_ping(host, now).is_some_and(|at| at <= now);
        if is_due {
            let host = self.host(host);
            (host.is_pinged, host.last_ping) = (true, Some(now));
        }
        is_due
    }

    /// The host has just answered something else, which shows as much.
    pub fn skip_ping(&mut self, host: &Address, now: Instant) {
        self.host(host).last_ping = Some(now);
    }

    pub fn end_ping(&mut self, host: &Address) {
        self.host(host).is_pinged = false;
    }

    pub fn end_pings(&mut self) {
        self.hosts.values_mut().for_each(|host| host.is_pinged = false);
    }

    /// How long a ping may take before a fresh connection is tried. It doubles for as long as that is no lasting
    /// cure, since the link may simply be narrow, and a large message must be let through in the end.
    pub fn crawl_limit(&mut self, host: &Address, now: Instant) -> Duration {
        let (base_timeout, (races, slow_at)) = (self.base_timeout, &mut self.host(host).races);
        if slow_at.is_some_and(|at| now > at + TROUBLE_MEMORY) {
            *races = 0;
        }
        base_timeout.saturating_mul(2_u32.saturating_pow(*races))
    }

    pub fn on_slow_ping(&mut self, host: &Address, has_raced: bool, now: Instant) {
        let (races, slow_at) = &mut self.host(host).races;
        (*races, *slow_at) = (*races + u32::from(has_raced), Some(now));
    }

    pub fn datagrams(&mut self, host: &Address, now: Instant) -> Circuit<ClusterId> {
        match self.cluster_by_datagram(host) {
            Some(cluster) => Circuit::Closed(cluster),
            None if self.cluster.is_none() => {
                self.first_datagrams.admit_probe(now, LONGEST_FIREWALL_PROBE_PAUSE)
            }
            None => self.host(host).datagrams.admit_probe(now, LONGEST_FIREWALL_PROBE_PAUSE),
        }
    }

    /// `None` until a datagram has been answered.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// `None` unless datagrams are believed to reach the host.
    pub fn cluster_by_datagram(&self, host: &Address) -> Option<ClusterId> {
        self.cluster.filter(|_| self.hosts.get(host).is_none_or(|it| it.datagrams.is_closed()))
    }

    /// The pause stays as long as it was, since the network may carry probes and yet drop writes.
    pub fn on_probe_answered(&mut self, host: &Address, cluster: ClusterId) {
        if *self.cluster.get_or_insert(cluster) == cluster {
            self.host(host).datagrams.next_probe = None;
        }
    }

    pub fn on_datagram_answered(&mut self, host: &Address) {
        if let Some(host) = self.hosts.get_mut(host).filter(|it| it.datagrams.is_closed()) {
            (host.datagrams.pause, host.losses.0) = (Duration::ZERO, 0);
        }
    }

    pub fn on_datagram_lost(&mut self, host: &Address, sent: Instant, now: Instant) {
        let (losses, noticed_at) = &mut self.host(host).losses;
        if *noticed_at <= Some(sent) {
            (*losses, *noticed_at) = (*losses + 1, Some(now));
        }
        if *losses >= DATAGRAM_TRIES {
            self.stop_datagrams(host, now);
        }
    }

    pub fn stop_datagrams(&mut self, host: &Address, now: Instant) {
        let breaker = &mut self.host(host).datagrams;
        if breaker.is_closed() {
            breaker.open(now, LONGEST_FIREWALL_PROBE_PAUSE);
        }
    }

    fn host(&mut self, host: &Address) -> &mut HostHealth {
        self.hosts.entry(host.clone()).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SECOND, some_instant};

    const CLUSTER: ClusterId = ClusterId(7);

    fn start() -> (Health, Instant, [Address; 2]) {
        (Health::new(SECOND), some_instant(), ["a:1", "b:1"].map(|address| address.parse().unwrap()))
    }

    #[test]
    fn timeouts_in_a_row_double_up_to_a_limit_and_prompt_answers_or_time_undo_that() {
        let (mut health, now, _) = start();
        let mut after = |took: Option<Duration>| {
            health.record_round_trip(took.unwrap_or(health.timeout(now)), now);
            health.timeout_factor(now)
        };
        let prompt = Some(SECOND / 100);
        let factors = [None, None, None, None, prompt, prompt, prompt, prompt, None].map(&mut after);
        assert_eq!(factors, [2, 4, 8, 8, 4, 2, 1, 1, 2]);
        assert_eq!(health.timeout_factor(now + SECOND * 7), 1);
    }

    #[test]
    fn a_request_is_late_later_where_all_hosts_are_slow_but_not_where_one_is() {
        let late_after_ms = |waits_ms: &[u64]| {
            let (mut health, ..) = start();
            waits_ms.iter().cycle().take(200).for_each(|ms| health.record_wait(Duration::from_millis(*ms)));
            health.late_after(LATE_AFTER).as_millis()
        };
        assert_eq!([&[5, 5, 5, 5, 5000][..], &[40], &[5000]].map(late_after_ms), [50, 119, 250]);
    }

    #[test]
    fn a_reply_that_was_held_long_does_not_lengthen_the_timeout() {
        let (mut health, now, _) = start();
        health.record_reply(SECOND * 30, now);
        assert_eq!(health.timeout(now), SECOND);
    }

    #[test]
    fn a_host_that_failed_is_not_used_until_it_has_answered() {
        let (mut health, now, [host, _]) = start();
        health.on_connection_lost(&host, now);
        let circuits = [0, 1, 1, 2].map(|at| health.connection(&host, now + SECOND * at));
        assert_eq!(circuits, [Circuit::Open, Circuit::HalfOpen, Circuit::Open, Circuit::HalfOpen]);
        health.on_connection_answered(&host);
        assert_eq!(health.connection(&host, now), Circuit::Closed(()));
    }

    #[test]
    fn a_connection_that_stays_slow_is_raced_ever_more_seldom() {
        let (mut health, now, [host, _]) = start();
        let limits = [0, 1, 2, 60].map(|at| {
            let limit = health.crawl_limit(&host, now + SECOND * at);
            health.on_slow_ping(&host, true, now + SECOND * at);
            limit.as_secs()
        });
        assert_eq!(limits, [1, 2, 4, 1]);
    }

    #[test]
    fn a_network_that_drops_datagrams_is_probed_ever_more_seldom_and_never_given_an_event() {
        let (mut health, start, hosts) = start();
        let tries = (0..200).map(|at| (at, health.datagrams(&hosts[at as usize % 2], start + SECOND * at)));
        let tries: Vec<_> = tries.filter(|(_, circuit)| *circuit != Circuit::Open).collect();
        assert_eq!(tries, [0, 1, 3, 7, 15, 31, 63, 127, 191].map(|at| (at, Circuit::HalfOpen)));
    }

    #[test]
    fn a_host_that_answers_probes_but_no_writes_is_tried_ever_more_seldom_and_others_as_before() {
        let (mut health, start, [bad, good]) = start();
        health.on_probe_answered(&good, CLUSTER);
        let mut risked = Vec::new();
        for (at, now) in (0..120).map(|at| (at, start + SECOND * at)) {
            match health.datagrams(&bad, now) {
                Circuit::Closed(_) => {
                    risked.push(at);
                    // Several that were in flight together count once.
                    (0..5).for_each(|_| health.on_datagram_lost(&bad, now, now + SECOND / 10));
                }
                Circuit::HalfOpen => health.on_probe_answered(&bad, CLUSTER),
                Circuit::Open => {}
            }
            assert_eq!(health.datagrams(&good, now), Circuit::Closed(CLUSTER));
        }
        assert_eq!(risked, [0, 1, 2, 5, 11, 29, 95]);
    }

    #[test]
    fn a_host_of_another_cluster_gets_no_datagrams() {
        let (mut health, now, [ours, stranger]) = start();
        health.on_probe_answered(&ours, CLUSTER);
        health.stop_datagrams(&stranger, now);
        health.on_probe_answered(&stranger, ClusterId(8));
        assert_eq!(health.datagrams(&stranger, now), Circuit::Open);
    }
}
