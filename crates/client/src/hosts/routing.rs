//! Decides which host a request goes to.
//!
//! Everything goes to the *home* host, which relays it, until a container's traffic is heavy enough to be worth a
//! socket to its owner. A host that has failed gets no more requests until it has answered again, so nothing waits
//! for the same frozen host twice. So it must be asked: an owner is when a request would go to it, and any other when
//! the home gives errors and no host is left to turn to. Hosts that join become the homes of their share of clients.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ContainerId};
use anabranch_wire::calls::events::Routes;
use rustc_hash::{FxHashMap, FxHashSet};

const TRAFFIC_WINDOW: Duration = Duration::from_secs(1);
/// Traffic is heavy once one window has held 16 calls, or their worth in bytes.
const CALL_WORTH_BYTES: usize = 16 << 10;
const HEAVY_BYTES: usize = 16 * CALL_WORTH_BYTES;

pub struct Routing {
    seeds: Vec<Address>,
    version: u64,
    /// Those that are up, by the latest routes.
    hosts: Vec<Address>,
    owners: FxHashMap<ContainerId, Address>,
    home: Option<Address>,
    home_errors: Option<Errors>,
    /// When each failed, or was last checked on.
    failed: BTreeMap<Address, Instant>,
    traffic: FxHashMap<ContainerId, Traffic>,
}

/// A run of errors that came through the home, whichever that was.
#[derive(Clone, Copy)]
struct Errors {
    first: Instant,
    at_this_home_since: Instant,
    latest: Instant,
}

struct Traffic {
    since: Instant,
    bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Owner {
    At(Address),
    /// It has failed, and it is time to see whether it answers again.
    WorthChecking(Address),
    Failed,
    Unknown,
}

impl Routing {
    pub fn new(seeds: Vec<Address>) -> Self {
        Self {
            seeds,
            version: 0,
            hosts: Vec::new(),
            owners: FxHashMap::default(),
            home: None,
            home_errors: None,
            failed: BTreeMap::new(),
            traffic: FxHashMap::default(),
        }
    }

    pub fn home(&mut self, dice: impl FnOnce() -> u64) -> Address {
        if self.home.is_none() {
            self.home = self.choose(|_| true, dice());
        }
        self.home.clone().expect("a client has at least one address")
    }

    /// A wanted host that is up, at random. Failing that a seed, and failing that the one that failed longest ago.
    pub fn choose(&self, wanted: impl Fn(&Address) -> bool, dice: u64) -> Option<Address> {
        let pick = |among: &[Address]| {
            let sound: Vec<_> = among.iter().filter(|host| wanted(host) && !self.has_failed(host)).collect();
            sound.get(dice as usize % sound.len().max(1)).copied().cloned()
        };
        pick(&self.hosts).or_else(|| pick(&self.seeds)).or_else(|| {
            let all = self.hosts.iter().chain(&self.seeds).filter(|host| wanted(host));
            all.min_by_key(|host| self.failed.get(host)).cloned()
        })
    }

    /// Whether a host is up and answering, as far as is known.
    pub fn is_sound(&self, host: &Address) -> bool {
        self.hosts.contains(host) && !self.has_failed(host)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn supposed_owner(&self, container: ContainerId) -> Option<&Address> {
        self.owners.get(&container)
    }

    /// The containers of the other hosts that are not known to have failed.
    pub fn apart_from(&self, container: ContainerId) -> Vec<ContainerId> {
        let is_apart = |host| Some(host) != self.owners.get(&container) && !self.has_failed(host);
        self.owners.iter().filter(|(_, host)| is_apart(host)).map(|(&other, _)| other).collect()
    }

    pub fn owner(&mut self, container: ContainerId, now: Instant, check_every: Duration) -> Owner {
        let Some(owner) = self.owners.get(&container) else { return Owner::Unknown };
        match self.failed.get_mut(owner) {
            None => Owner::At(owner.clone()),
            Some(checked) if now < *checked + check_every => Owner::Failed,
            Some(checked) => {
                *checked = now;
                Owner::WorthChecking(owner.clone())
            }
        }
    }

    /// If every host but the home has failed, the one that is due to be asked whether it answers again.
    pub fn next_to_check(&mut self, now: Instant, check_every: Duration) -> Option<Address> {
        let others = self.hosts.iter().filter(|host| Some(*host) != self.home.as_ref());
        let host = others.min_by_key(|host| self.failed.get(host))?;
        let checked = self.failed.get_mut(host).filter(|checked| now >= **checked + check_every)?;
        *checked = now;
        Some(host.clone())
    }

    /// Counts a call, and tells whether the container's traffic has ever been heavy.
    pub fn is_heavy_with(&mut self, container: ContainerId, bytes: usize, now: Instant) -> bool {
        let traffic = self.traffic.entry(container).or_insert(Traffic { since: now, bytes: 0 });
        if traffic.bytes < HEAVY_BYTES {
            if now >= traffic.since + TRAFFIC_WINDOW {
                *traffic = Traffic { since: now, bytes: 0 };
            }
            traffic.bytes += bytes.max(CALL_WORTH_BYTES);
        }
        traffic.bytes >= HEAVY_BYTES
    }

    /// Draws a host from `routes`, before they are learnt. If it is new it becomes the home, and the old one is given.
    pub fn consider_moving(&mut self, routes: &Routes, dice: u64) -> Option<Address> {
        let (drawn, _) = routes.hosts.get(dice as usize % routes.hosts.len().max(1))?;
        let is_new = routes.version > self.version && !self.hosts.is_empty() && !self.hosts.contains(drawn);
        (is_new && !self.has_failed(drawn)).then(|| self.home.replace(drawn.clone()))?
    }

    /// Gives the hosts that have gone down. Routes without hosts come from a cluster that is starting.
    pub fn learn(&mut self, routes: &Routes) -> Vec<Address> {
        if routes.version < self.version || routes.hosts.is_empty() {
            return Vec::new();
        }
        self.version = routes.version;
        self.owners.clear();
        for (host, containers) in &routes.hosts {
            self.owners.extend(containers.iter().map(|&container| (container, host.clone())));
        }
        let mut gone = std::mem::take(&mut self.hosts);
        self.hosts = routes.hosts.iter().map(|(host, _)| host.clone()).collect();
        let up: FxHashSet<_> = self.hosts.iter().collect();
        gone.retain(|host| !up.contains(host));
        gone
    }

    pub fn disown(&mut self, container: ContainerId) {
        self.owners.remove(&container);
    }

    pub fn is_home(&self, host: &Address) -> bool {
        self.home.as_ref() == Some(host)
    }

    pub fn leave_home(&mut self) {
        self.home = None;
    }

    pub fn note_failure(&mut self, host: &Address, now: Instant) {
        self.failed.insert(host.clone(), now);
        self.home.take_if(|home| home == host);
    }

    /// A home that answers, but for `limit` with one error after another, may be cut off from what the others can
    /// reach. If the next is no better, the trouble is probably everyone's, so each gets as long as all before it.
    /// One that the routes leave out, such as a drained seed, gets no time. Tells whether it has been given up.
    pub fn note_error_at(&mut self, host: &Address, now: Instant, limit: Duration, dice: u64) -> bool {
        if self.home.as_ref() != Some(host) {
            return false;
        }
        let run = self.home_errors.filter(|run| now < run.latest + limit);
        let (first, since) = run.map_or((now, now), |run| (run.first, run.at_this_home_since));
        let is_due = !self.hosts.contains(host) || now >= since + limit.max(since - first);
        let other =
            is_due.then(|| self.choose(|other| other != host && self.is_sound(other), dice)).flatten();
        let at_this_home_since = if other.is_some() { now } else { since };
        self.home_errors = Some(Errors { first, at_this_home_since, latest: now });
        other.map(|other| self.home = Some(other)).is_some()
    }

    pub fn has_home_erred_within(&self, now: Instant, span: Duration) -> bool {
        self.home_errors.is_some_and(|run| now < run.latest + span)
    }

    pub fn has_just_begun_to_err(&self, host: &Address, now: Instant, span: Duration) -> bool {
        self.home.as_ref() == Some(host)
            && self.home_errors.is_some_and(|run| now < run.at_this_home_since + span)
    }

    pub fn note_answer(&mut self, host: &Address) {
        self.failed.remove(host);
    }

    /// Whether its failure would be news. The home may have failed before, if all have.
    pub fn relies_on(&self, host: &Address) -> bool {
        !self.has_failed(host) || self.home.as_ref() == Some(host)
    }

    pub fn has_failed(&self, host: &Address) -> bool {
        self.failed.contains_key(host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SECOND, some_instant};

    const FIRST: ContainerId = ContainerId(0);

    fn address(name: &str) -> Address {
        format!("{name}:1").parse().unwrap()
    }

    fn routes(version: u64, names: &[&str]) -> Routes {
        let hosts = (0..).zip(names).map(|(id, name)| (address(name), vec![ContainerId(id)])).collect();
        Routes { version, hosts, ..Routes::default() }
    }

    fn routing() -> Routing {
        let mut routing = Routing::new(vec![address("seed")]);
        routing.learn(&routes(1, &["a", "b"]));
        routing
    }

    #[test]
    fn the_home_moves_on_through_hosts_then_seeds_then_the_oldest_failure() {
        let (mut routing, start) = (routing(), some_instant());
        for (turn, name) in (0..).zip(["a", "b", "seed", "a", "b"]) {
            assert_eq!(routing.home(|| 0), address(name));
            assert_eq!(routing.home(|| 1), address(name));
            routing.note_failure(&address(name), start + SECOND * turn);
        }
    }

    #[test]
    fn a_home_that_keeps_answering_with_errors_is_given_up() {
        let (mut routing, start) = (routing(), some_instant());
        let home = routing.home(|| 0);
        let given_up =
            [0, 10, 11, 12].map(|at| routing.note_error_at(&home, start + SECOND * at, SECOND * 2, 0));
        assert_eq!((given_up, routing.home(|| 0)), ([false, false, false, true], address("b")));
    }

    #[test]
    fn homes_are_given_up_ever_more_seldom_while_all_answer_with_errors() {
        let (mut routing, start) = (routing(), some_instant());
        let moves = (0..40).filter(|at| {
            let home = routing.home(|| 0);
            routing.note_error_at(&home, start + SECOND * *at, SECOND * 2, 0)
        });
        assert_eq!(moves.collect::<Vec<_>>(), [2, 4, 8, 16, 32]);
    }

    #[test]
    fn an_owner_that_failed_is_not_used_until_it_has_answered() {
        let (mut routing, now) = (routing(), some_instant());
        routing.note_failure(&address("a"), now);
        routing.learn(&routes(2, &["a", "b"]));
        assert_eq!(routing.owner(FIRST, now, SECOND), Owner::Failed);
        assert_eq!(routing.owner(FIRST, now + SECOND, SECOND), Owner::WorthChecking(address("a")));
        assert_eq!(routing.owner(FIRST, now + SECOND, SECOND), Owner::Failed);
        routing.note_answer(&address("a"));
        assert_eq!(routing.owner(FIRST, now + SECOND, SECOND), Owner::At(address("a")));
    }

    #[test]
    fn older_routes_are_ignored_and_newer_ones_name_who_went_down() {
        let mut routing = routing();
        assert_eq!(routing.learn(&routes(3, &["b"])), [address("a")]);
        assert_eq!(routing.learn(&routes(2, &["a"])), []);
        assert_eq!(routing.supposed_owner(FIRST), Some(&address("b")));
    }

    #[test]
    fn a_terminal_stays_light_for_ever_and_a_burst_is_heavy_for_good() {
        let (mut routing, start) = (routing(), some_instant());
        assert!((0..1000).all(|turn| !routing.is_heavy_with(FIRST, 1000, start + SECOND / 10 * turn)));
        assert!(routing.is_heavy_with(FIRST, 1 << 20, start + SECOND * 200));
        assert!(routing.is_heavy_with(FIRST, 1, start + SECOND * 900));
    }
}
