//! The client's copy of the routes, and its choice of a gateway.
//!
//! What is not sent as a datagram goes to the *gateway*, a host that relays it, until a container's traffic is heavy
//! enough to be worth a socket to its owner. The gateway is changed when it is lost, leaves the routes, or keeps
//! answering with errors. Hosts that join become the gateways of their share of clients.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anabranch_model::{Address, ContainerId};
use anabranch_wire::routes::{RouteChanges, RouteMap};
use rustc_hash::FxHashMap;

use super::health::Health;
use crate::tuning::{
    CALL_WORTH_BYTES, FORMER_HOSTS, HEAVY_BYTES_PER_SECOND, LONGEST_PAUSE, MAX_TIMEOUT_FACTOR,
};

pub struct Routing {
    seeds: Vec<Address>,
    /// The latest to have left the routes.
    former_hosts: VecDeque<Address>,
    version: u64,
    routes: RouteMap,
    owners: FxHashMap<ContainerId, Address>,
    /// The version in which each container last got another owner, or its owner another boot. Most never have.
    moved_in: FxHashMap<ContainerId, u64>,
    /// The version in which a gateway last left the routes.
    gateway_left_in: u64,
    gateway: Option<Address>,
    gateway_errors: Option<Errors>,
    traffic: FxHashMap<ContainerId, Traffic>,
}

/// A run of errors that came through the gateway, whichever that was.
#[derive(Clone, Copy)]
struct Errors {
    first: Instant,
    at_this_gateway_since: Instant,
    latest: Instant,
}

/// A leaky bucket, which stays full once it has filled.
enum Traffic {
    Light { empty_at: Instant },
    Heavy,
}

impl Routing {
    pub fn new(seeds: Vec<Address>) -> Self {
        Self {
            seeds,
            former_hosts: VecDeque::new(),
            version: 0,
            routes: RouteMap::default(),
            owners: FxHashMap::default(),
            moved_in: FxHashMap::default(),
            gateway_left_in: 0,
            gateway: None,
            gateway_errors: None,
            traffic: FxHashMap::default(),
        }
    }

    pub fn routes(&self) -> &RouteMap {
        &self.routes
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Those that are up, by the latest routes.
    pub fn hosts(&self) -> impl Iterator<Item = &Address> + Clone {
        self.routes.hosts().keys()
    }

    /// Every address at which a host of the cluster may be.
    pub fn known_addresses(&self) -> BTreeSet<&Address> {
        self.hosts().chain(&self.seeds).chain(&self.former_hosts).collect()
    }

    pub fn lists(&self, host: &Address) -> bool {
        self.routes.hosts().contains_key(host)
    }

    /// False while the routes list no host, as when a cluster is starting.
    pub fn lists_only_others_than_seeds(&self) -> bool {
        self.hosts().next().is_some() && !self.seeds.iter().any(|seed| self.lists(seed))
    }

    pub fn owner(&self, container: ContainerId) -> Option<&Address> {
        self.owners.get(&container)
    }

    /// The same for all containers of one host, which is known by the first of them.
    pub fn host_key(&self, container: ContainerId) -> ContainerId {
        let route = self.owner(container).and_then(|host| self.routes.hosts().get(host));
        route.and_then(|it| it.containers.first()).copied().unwrap_or(container)
    }

    pub fn gateway(&mut self, health: &Health, dice: impl FnOnce() -> u64) -> Address {
        if self.gateway.is_none() {
            self.gateway = self.choose(health, |_| true, dice());
        }
        self.gateway.clone().expect("a client has at least one address")
    }

    /// A wanted host that is up, at random. Failing that a seed, and failing that the one that failed longest ago.
    pub fn choose(&self, health: &Health, wanted: impl Fn(&Address) -> bool, dice: u64) -> Option<Address> {
        let is_sound = |host: &&Address| wanted(host) && !health.has_failed(host);
        let all = self.hosts().chain(&self.seeds).filter(|host| wanted(host) && !health.is_unproven(host));
        pick(self.hosts().filter(is_sound), dice)
            .or_else(|| pick(self.seeds.iter().filter(is_sound), dice))
            .or_else(|| all.min_by_key(|host| health.next_probe(host)).cloned())
    }

    /// The containers of the other hosts that are not known to have failed.
    pub fn apart_from(&self, container: ContainerId, health: &Health) -> Vec<ContainerId> {
        let is_apart = |host| Some(host) != self.owners.get(&container) && !health.has_failed(host);
        self.owners.iter().filter(|(_, host)| is_apart(host)).map(|(&other, _)| other).collect()
    }

    /// Counts a call, and tells whether the container's traffic has ever been heavy.
    pub fn is_heavy_with(&mut self, container: ContainerId, bytes: usize, now: Instant) -> bool {
        let traffic = self.traffic.entry(container).or_insert(Traffic::Light { empty_at: now });
        if let Traffic::Light { empty_at } = traffic {
            let seconds = bytes.max(CALL_WORTH_BYTES) as f64 / HEAVY_BYTES_PER_SECOND as f64;
            *empty_at = now.max(*empty_at) + Duration::from_secs_f64(seconds);
            if *empty_at >= now + Duration::from_secs(1) {
                *traffic = Traffic::Heavy;
            }
        }
        matches!(traffic, Traffic::Heavy)
    }

    /// Whether they lead from the client's routes to later ones.
    pub fn is_news(&self, version: u64, changes: &RouteChanges) -> bool {
        version > self.version && self.routes.is_completed_by(changes)
    }

    /// Whether routes later than `version` have given a request to a container, or to the controller, another way to go.
    pub fn has_new_way(&self, container: Option<ContainerId>, version: u64) -> bool {
        self.gateway_left_in > version || container.and_then(|id| self.moved_in.get(&id)) > Some(&version)
    }

    pub fn learn(&mut self, version: u64, changes: &RouteChanges) {
        for (host, route) in changes.hosts.iter().filter(|_| self.version > 0) {
            let Some(route) = route else {
                if self.gateway.take_if(|gateway| gateway == host).is_some() {
                    self.gateway_left_in = version;
                }
                continue;
            };
            let former = self.routes.hosts().get(host).filter(|former| former.boot == route.boot);
            let gained =
                route.containers.iter().filter(|id| former.is_none_or(|it| !it.containers.contains(id)));
            self.moved_in.extend(gained.map(|&id| (id, version)));
        }
        for former in changes.hosts.iter().filter_map(|(host, _)| self.routes.hosts().get(host)) {
            former.containers.iter().for_each(|container| _ = self.owners.remove(container));
        }
        for (host, route) in &changes.hosts {
            self.owners.extend(route.iter().flat_map(|it| &it.containers).map(|&id| (id, host.clone())));
        }
        for (host, _) in changes.hosts.iter().filter(|(_, route)| route.is_none()) {
            self.former_hosts.retain(|former| former != host);
            self.former_hosts.push_front(host.clone());
        }
        self.former_hosts.truncate(FORMER_HOSTS);
        self.routes.apply(changes);
        self.version = version;
    }

    pub fn has_gateway(&self) -> bool {
        self.gateway.is_some()
    }

    pub fn is_gateway(&self, host: &Address) -> bool {
        self.gateway.as_ref() == Some(host)
    }

    /// Returns the former one. With `None`, another is chosen when it is needed.
    pub fn replace_gateway(&mut self, gateway: Option<Address>) -> Option<Address> {
        std::mem::replace(&mut self.gateway, gateway)
    }

    /// Records an error that came through the gateway, for a request that was `sent` then. Returns whether to leave it.
    ///
    /// One that answers, but for a `timeout` with one error after another, may be cut off from what the others can
    /// reach. If the next is no better, the trouble is probably everyone's, so each gets as long as all before it.
    pub fn on_gateway_error(&mut self, sent: Instant, now: Instant, timeout: Duration) -> bool {
        // Tries come further apart as trouble lasts.
        let goes_on =
            |run: &Errors| sent < run.latest + timeout + (run.latest - run.first).min(LONGEST_PAUSE.1);
        let earlier = self.gateway_errors.filter(goes_on);
        let fresh = Errors { first: sent, at_this_gateway_since: sent, latest: now };
        let run = self.gateway_errors.insert(Errors { latest: now, ..earlier.unwrap_or(fresh) });
        let allowed = (run.at_this_gateway_since - run.first).clamp(timeout, timeout * MAX_TIMEOUT_FACTOR);
        earlier.is_some() && now >= run.at_this_gateway_since + allowed
    }

    /// Whether errors have lasted so long, and no other gateway has been tried yet.
    pub fn has_first_gateway_erred_for(&self, span: Duration, now: Instant) -> bool {
        self.gateway_errors
            .is_some_and(|run| run.at_this_gateway_since == run.first && now >= run.first + span)
    }

    pub fn leave_erring_gateway(&mut self, other: Address, now: Instant) {
        self.gateway = Some(other);
        self.gateway_errors.iter_mut().for_each(|run| run.at_this_gateway_since = now);
    }
}

pub fn pick<'a>(hosts: impl Iterator<Item = &'a Address>, dice: u64) -> Option<Address> {
    let hosts = Vec::from_iter(hosts);
    hosts.get(dice as usize % hosts.len().max(1)).copied().cloned()
}

#[cfg(test)]
mod tests {
    use anabranch_wire::routes::Routes;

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
        routing.learn(1, &routing.routes().changes_to(&routes(1, &["a", "b"])));
        routing
    }

    #[test]
    fn the_gateway_moves_on_through_hosts_then_seeds_then_the_oldest_failure() {
        let (mut routing, mut health, start) = (routing(), Health::new(SECOND), some_instant());
        for (turn, name) in (0..).zip(["a", "b", "seed", "a", "b"]) {
            assert_eq!(routing.gateway(&health, || 0), address(name));
            assert_eq!(routing.gateway(&health, || 1), address(name));
            health.on_connection_lost(&routing.replace_gateway(None).unwrap(), start + SECOND * turn);
        }
    }

    fn seconds_at_which_gateways_are_left(errors_at: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let (mut routing, start) = (routing(), some_instant());
        let moves = errors_at.into_iter().filter(|at| {
            let now = start + SECOND * *at;
            let is_due = routing.on_gateway_error(now, now, SECOND * 2);
            is_due.then(|| routing.leave_erring_gateway(address("b"), now)).is_some()
        });
        moves.collect()
    }

    #[test]
    fn a_gateway_that_keeps_answering_with_errors_is_given_up() {
        assert_eq!(seconds_at_which_gateways_are_left([0, 10, 11, 12]), [12]);
    }

    #[test]
    fn gateways_are_given_up_ever_more_seldom_while_all_answer_with_errors_but_never_kept_for_long() {
        assert_eq!(seconds_at_which_gateways_are_left(0..70), [2, 4, 8, 16, 32, 48, 64]);
    }

    #[test]
    fn only_its_own_move_or_the_loss_of_the_gateway_gives_a_request_a_new_way() {
        let mut routing = routing();
        routing.replace_gateway(Some(address("a")));
        let new_ways =
            [(2, &["a", "b", "c"][..]), (3, &["a", "c"]), (4, &["b", "c"])].map(|(version, hosts)| {
                routing.learn(version, &routing.routes().changes_to(&routes(version, hosts)));
                [None, Some(FIRST), Some(ContainerId(1))]
                    .map(|target| routing.has_new_way(target, version - 1))
            });
        assert_eq!(new_ways, [[false; 3], [false, false, true], [true; 3]]);
    }

    #[test]
    fn older_routes_are_ignored() {
        let mut routing = routing();
        let later = routing.routes().changes_to(&routes(3, &["b"]));
        assert!(routing.is_news(3, &later));
        routing.learn(3, &later);
        assert!(!routing.is_news(2, &routing.routes().changes_to(&routes(2, &["a"]))));
        assert_eq!(routing.owner(FIRST), Some(&address("b")));
    }

    #[test]
    fn a_busy_second_does_not_make_a_terminal_heavy_but_a_lasting_rate_does() {
        let (mut routing, start) = (routing(), some_instant());
        let mut is_heavy_at = |turn: u32| routing.is_heavy_with(FIRST, 1000, start + SECOND / 25 * turn);
        assert!(!(0..25).any(&mut is_heavy_at) && (25..50).any(is_heavy_at));
    }

    #[test]
    fn a_terminal_stays_light_for_ever_and_a_burst_is_heavy_for_good() {
        let (mut routing, start) = (routing(), some_instant());
        assert!((0..1000).all(|turn| !routing.is_heavy_with(FIRST, 1000, start + SECOND / 10 * turn)));
        assert!(routing.is_heavy_with(FIRST, 1 << 20, start + SECOND * 200));
        assert!(routing.is_heavy_with(FIRST, 1, start + SECOND * 900));
    }
}
