//! Keeps the routes fresh while a request is late or failing, and acts on them when they change.
//!
//! The client leaves a *watch* at a few hosts, each of which answers as soon as it has later routes. That is how it
//! finds out that a host is frozen or cut off: the servers judge that sooner and better than its own timeouts can.
//! There are several watches, since the hosts that hold them may be frozen or cut off too. However many requests are
//! in trouble, and for however long, they cost the same few packets.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_wire::calls::events::{RouteRefresh, WATCH_LASTS, WatchRoutes};
use anabranch_wire::routes::{RouteChanges, Routes};
use anabranch_wire::rpc::Peer;

use super::StoreClock;
use super::routing::pick;
use super::search::Search;
use super::{Hosts, State};
use crate::tuning::{HOSTS_CONSULTED, LATE_FLOOR, PROBE_INTERVAL, SLOW_PING, TROUBLE_MEMORY};

/// Whether a watch is worth a new connection, if it can go neither as a datagram nor by one that is open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Connect {
    /// All low-rate writers have the same trouble at once, and must not all open one.
    Never,
    /// The client's only connection is silent.
    ForThisWatch,
    /// The client has sockets to owners anyway. Such a watch never goes as a datagram, since nothing shows that one
    /// was lost, and a request that goes straight to a former owner fails until the routes are known.
    ForGood,
}

/// The watches for routes later than the client's.
#[derive(Default)]
pub struct Watches {
    /// Oldest first.
    live: Vec<Watch>,
    next_at: Option<Instant>,
    /// When the routes were last asked for because their changes did not fit in a datagram.
    fetched_at: Option<Instant>,
    pub search: Option<Search>,
}

struct Watch {
    host: Address,
    ends: Instant,
    is_at_silent_host: bool,
}

impl Watches {
    /// The watch at a host that has fallen silent will tell nothing, and must not take the place of one that would.
    pub fn discount(&mut self, silent: &Address) {
        self.live.iter_mut().filter(|it| it.host == *silent).for_each(|it| it.is_at_silent_host = true);
    }

    /// When there will be room for another, if there is none now. All hosts are silent to a client whose own link is
    /// down, so only so many watches are replaced.
    fn room_at(&mut self, now: Instant) -> Option<Instant> {
        self.live.retain(|it| it.ends > now);
        let of_use = self.live.iter().filter(|it| !it.is_at_silent_host).count();
        let is_full = of_use >= HOSTS_CONSULTED || self.live.len() >= 2 * HOSTS_CONSULTED;
        self.live.first().filter(|_| is_full).map(|it| it.ends)
    }
}

impl Hosts {
    /// Leaves another watch, at a host other than `suspect` if possible, unless there are enough. Returns when to
    /// call this again, if the trouble lasts.
    pub(super) fn refresh_routes(self: &Arc<Self>, suspect: &Address, connect: Connect) -> Instant {
        let (mut state, now) = (self.state.lock(), self.env.now());
        let due = state.watches.room_at(now).max(state.watches.next_at);
        let due = due.map_or(state.offline_until, |due| due.max(state.offline_until));
        if now < due {
            return due;
        }
        let has_datagrams =
            connect != Connect::ForGood && state.health.cluster().is_some() && self.has_ticket();
        let Some(host) = state.choose_watcher(suspect, connect, has_datagrams, self.env.random()) else {
            return now + PROBE_INTERVAL;
        };
        let known = state.routing.version();
        if let Some(cluster) = state.health.cluster_by_datagram(&host).filter(|_| has_datagrams) {
            self.watch_by_datagram(&host, cluster, known);
        } else {
            let peer = state.peers.get(&host).cloned().unwrap_or_else(|| self.peer(&host));
            if connect == Connect::ForGood {
                state.peers.insert(host.clone(), peer.clone());
            }
            let hosts = self.clone();
            self.spawn(
                async move { _ = hosts.ask_for_routes(&peer, WatchRoutes { known, wait: true }).await },
            );
        }
        self.env.count("routes_watched");
        state.watches.live.push(Watch { host, ends: now + WATCH_LASTS, is_at_silent_host: false });
        *state.watches.next_at.insert(now + LATE_FLOOR)
    }

    /// Learns the routes that a host has, and whether it answers. Returns that.
    pub(super) async fn ask_for_routes(self: &Arc<Self>, peer: &Peer, request: WatchRoutes) -> bool {
        let sent = self.env.now();
        peer.set_timeout_factor(self.state.lock().health.timeout_factor(sent));
        let call = if request.wait { Peer::call_deferrable } else { Peer::call_with };
        let reply = call(peer, &request, &[]).await;
        let mut state = self.state.lock();
        match reply {
            Ok((RouteRefresh { routes, stamp }, _)) => {
                state.health.on_connection_answered(peer.address());
                state.clock = StoreClock::new(stamp, sent);
                drop(state);
                routes.iter().for_each(|routes| self.learn(routes));
                self.state.lock().adopt_if_without_gateway(peer);
                true
            }
            Err(error) => {
                if peer.is_lost_by(&error) {
                    state.on_connection_lost(peer, sent, &self.env);
                }
                false
            }
        }
    }

    /// Asks in the background, without leaving a watch.
    pub(super) fn check_routes(self: &Arc<Self>, peer: Peer, known: u64) {
        let hosts = self.clone();
        self.spawn(async move { _ = hosts.ask_for_routes(&peer, WatchRoutes { known, wait: false }).await });
    }

    /// A gateway that has just been chosen may have later routes than the last, or may be no good.
    pub(super) fn connect_to_gateway(self: &Arc<Self>, state: &mut State) {
        let gateway = state.gateway(&self.env);
        self.check_routes(self.open_peer(state, gateway), state.routing.version());
    }

    /// For a client that has heard of later routes from `host`, but not what they are. It asks its gateway, and if
    /// that has not helped, then `host`, since the gateway may be cut off.
    pub(super) fn fetch_later_routes(self: &Arc<Self>, host: &Address) {
        let (mut state, now) = (self.state.lock(), self.env.now());
        let pause = state.health.round_trip_limit(now).max(SLOW_PING);
        match state.watches.fetched_at {
            Some(at) if now < at + pause => return,
            Some(_) => self.check_routes(self.peer(host), state.routing.version()),
            None => self.connect_to_gateway(&mut state),
        }
        state.watches.fetched_at = Some(now);
        self.env.count("routes_fetched_whole");
    }

    /// Routes without hosts come from a cluster that is starting.
    pub(super) fn learn(self: &Arc<Self>, routes: &Routes) {
        if !routes.hosts.is_empty() {
            let state = &mut *self.state.lock();
            let changes = state.routing.routes().changes_to(routes);
            self.learn_changes(state, routes.version, &changes);
        }
    }

    /// Requests that wait for a container's former owner, or at a host that has left, fail now and are sent again.
    pub(super) fn learn_changes(self: &Arc<Self>, state: &mut State, version: u64, changes: &RouteChanges) {
        let (State { routing, health, peers, watches, .. }, now) = (state, self.env.now());
        if !routing.is_news(version, changes) {
            return;
        }
        let hosts_before = routing.routes().hosts().len() as u64;
        for (host, route) in &changes.hosts {
            match (routing.lists(host), route) {
                (false, Some(_)) if hosts_before > 0 => {
                    health.forget(host);
                    if self.env.random().is_multiple_of(hosts_before + 1) {
                        self.spawn(Self::change_gateway_soon(
                            Arc::downgrade(self),
                            self.env.clone(),
                            host.clone(),
                        ));
                    }
                }
                (true, None) => {
                    // Any timeouts were due to a real failure, then, and not to congestion.
                    health.set_round_trip(Duration::ZERO, now);
                    health.on_connection_lost(host, now);
                    peers.remove(host).inspect(Peer::disconnect);
                    if routing.is_gateway(host) {
                        routing.replace_gateway(None);
                    }
                }
                _ => {}
            }
        }
        routing.learn(version, changes);
        *watches = Watches::default();
        self.post.encryption.learn(changes, now);
        self.post.abandon(|host, container| routing.owner(container) != Some(host));
        self.routes_version.store(version, Release);
        self.routes_changed.notify_waiters();
    }

    /// A host that has joined gets its share of the clients. They all hear of it at once, but must not all connect at once.
    async fn change_gateway_soon(hosts: Weak<Self>, env: Env, host: Address) {
        env.sleep(TROUBLE_MEMORY.mul_f64(env.random_fraction())).await;
        let Some(hosts) = hosts.upgrade() else { return };
        let state = &mut *hosts.state.lock();
        if state.routing.lists(&host) && !state.health.has_failed(&host) && env.now() >= state.offline_until {
            env.count("client_moved_to_new_host");
            if let Some(former) = state.routing.replace_gateway(Some(host)).filter(|_| state.peers.len() == 1)
            {
                state.peers.remove(&former);
            }
            hosts.connect_to_gateway(state);
        }
    }

    pub fn routes_version(&self) -> u64 {
        self.routes_version.load(Acquire)
    }

    /// Waits for routes later than `version`. It does not ask for them.
    pub async fn routes_after(&self, version: u64) {
        let changed = self.routes_changed.notified();
        if self.routes_version() <= version {
            changed.await;
        }
    }

    /// Pauses before another try of something that failed with the routes of `version`. Returns whether later routes
    /// cut the pause short.
    pub async fn pause_unless_moved(&self, pause: Duration, version: u64) -> bool {
        self.env.timeout(pause, self.routes_after(version)).await.is_some()
    }
}

impl State {
    /// A host that has just answered is a better gateway than one drawn at random, which may be frozen too.
    fn adopt_if_without_gateway(&mut self, peer: &Peer) {
        if !self.routing.has_gateway() && self.routing.lists(peer.address()) {
            self.routing.replace_gateway(Some(peer.address().clone()));
            self.peers.entry(peer.address().clone()).or_insert_with(|| peer.clone());
        }
    }

    fn choose_watcher(
        &self,
        suspect: &Address,
        connect: Connect,
        has_datagrams: bool,
        dice: u64,
    ) -> Option<Address> {
        let is_free = |host: &&Address| self.watches.live.iter().all(|watch| watch.host != **host);
        let is_sound = |host: &&Address| !self.health.has_failed(host);
        let is_connected = |host: &&Address| self.peers.contains_key(host) && is_sound(host);
        let is_at_hand = |host: &&Address| {
            is_connected(host) || (has_datagrams && self.health.cluster_by_datagram(host).is_some())
        };
        let others = self.routing.hosts().filter(|host| *host != suspect).filter(is_free);
        let unconnected = others.clone().filter(|_| connect != Connect::Never);
        pick(others.filter(is_at_hand), dice)
            .or_else(|| pick(unconnected.clone().filter(is_sound), dice))
            .or_else(|| {
                Some(suspect).filter(|_| !has_datagrams).filter(is_free).filter(is_connected).cloned()
            })
            .or_else(|| pick(unconnected, dice))
    }
}
