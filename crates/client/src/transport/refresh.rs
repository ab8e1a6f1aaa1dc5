//! Asks hosts for the routes, and acts on them when they change.
//!
//! A change wakes only the requests that it concerns. It gives the client no more budget, and shortens no other pause.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_wire::calls::events::{RouteRefresh, WatchRoutes};
use anabranch_wire::routes::{RouteChanges, Routes};
use anabranch_wire::rpc::Peer;

use super::StoreClock;
use super::budget::{Priority, Purpose};
use super::{Hosts, State};
use crate::tuning::{SLOW_PING, TROUBLE_MEMORY};

impl Hosts {
    /// Learns the routes that a host has, and whether it answers. Returns that.
    pub(super) async fn ask_for_routes(self: &Arc<Self>, peer: &Peer, request: WatchRoutes) -> bool {
        self.refresh_routes(peer, request).await.is_some()
    }

    /// The same, but gives the answer.
    pub(super) async fn refresh_routes(
        self: &Arc<Self>,
        peer: &Peer,
        request: WatchRoutes,
    ) -> Option<RouteRefresh> {
        let sent = self.env.now();
        peer.set_timeout_factor(self.state.lock().health.timeout_factor(sent));
        let call = if request.wait_ms > 0 { Peer::call_deferrable } else { Peer::call_with };
        let reply = call(peer, &request, &[]).await;
        let mut state = self.state.lock();
        match reply {
            Ok((reply, _)) => {
                state.health.on_connection_answered(peer.address());
                self.on_answer_from(&mut state, peer.address(), sent);
                state.clock = StoreClock::new(reply.stamp, sent);
                if reply.routes.is_some() {
                    state.watches.informant = Some(peer.address().clone());
                }
                drop(state);
                reply.routes.iter().for_each(|routes| self.learn(routes));
                let state = &mut *self.state.lock();
                if state.health.is_unproven(peer.address()) && state.routing.lists(peer.address()) {
                    state.leave_seed_for(peer);
                }
                state.adopt_if_without_gateway(peer);
                if reply.is_cut_off {
                    self.on_cut_off(state, peer.address());
                }
                Some(reply)
            }
            Err(error) => {
                if peer.is_lost_by(&error) {
                    state.on_connection_lost(peer, sent, &self.env);
                }
                None
            }
        }
    }

    /// Asks in the background, without leaving a watch.
    pub(super) fn check_routes(self: &Arc<Self>, peer: Peer) {
        let hosts = self.clone();
        self.spawn(async move { _ = hosts.ask_for_routes(&peer, hosts.routes_request()).await });
    }

    /// The same by a connection of its own, once the budget allows.
    pub(super) fn dial_for_routes(self: &Arc<Self>, state: &mut State, host: &Address) {
        let (hosts, peer) = (self.clone(), self.peer(host));
        let had_failed = state.health.has_failed(host);
        let ask = async move { hosts.ask_for_routes(&peer, hosts.routes_request()).await && had_failed };
        self.spawn_paid(state, Purpose::Dial, host.clone(), ask);
    }

    pub(super) fn routes_request(&self) -> WatchRoutes {
        WatchRoutes { known: self.routes_version(), wait_ms: 0 }
    }

    /// A gateway that has just been chosen may have later routes than the last, or may be no good.
    pub(super) fn connect_to_gateway(self: &Arc<Self>, state: &mut State) {
        let gateway = state.gateway(&self.env);
        self.check_routes(self.open_peer(state, gateway));
    }

    /// For a client that has heard of later routes from `host`, but not what they are. It asks its gateway, and if
    /// that has not helped, then `host`, since the gateway may be cut off.
    pub(super) fn fetch_later_routes(self: &Arc<Self>, host: &Address) {
        let (mut state, now) = (self.state.lock(), self.env.now());
        let pause = state.health.round_trip_limit(now).max(SLOW_PING);
        match state.routes_fetched_at {
            Some(at) if now < at + pause => return,
            Some(_) => self.dial_for_routes(&mut state, host),
            None => self.connect_to_gateway(&mut state),
        }
        state.routes_fetched_at = Some(now);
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
        let (State { routing, health, peers, bulk, watches, search, routes_fetched_at, .. }, now) =
            (state, self.env.now());
        let changes = &*routing.routes().spell_out(changes);
        if !routing.is_news(version, changes) {
            return;
        }
        let hosts_before = routing.routes().hosts().len() as u64;
        for (host, route) in &changes.hosts {
            // A host that has left, joined or restarted may be at another IP address.
            if routing.routes().hosts().get(host).map(|it| it.boot) != route.as_ref().map(|it| it.boot) {
                self.post.look_up_again(host);
            }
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
                    health.on_host_left(host, now);
                    // A host that was only slow is soon back, and thousands of workers would all connect to it again.
                    if routing.is_gateway(host) || !peers.get(host).is_some_and(Peer::is_idle) {
                        peers.remove(host).inspect(Peer::disconnect);
                    }
                    bulk.remove_if(|peer| peer.address() == host).iter().for_each(Peer::disconnect);
                }
                _ => {}
            }
        }
        routing.learn(version, changes);
        health.set_cluster_size(routing.routes().hosts().len());
        watches.end_all();
        (*search, *routes_fetched_at) = (None, None);
        self.post.encryption.learn(changes, now);
        self.post.set_level(changes.level);
        self.post.abandon(|host, container| routing.owner(container) != Some(host));
        self.routes_version.store(version, Release);
        self.routes_changed.notify_waiters();
    }

    /// A host that has joined gets its share of the clients. They all hear of it at once, but must not all connect at once.
    async fn change_gateway_soon(hosts: Weak<Self>, env: Env, host: Address) {
        env.sleep(TROUBLE_MEMORY.mul_f64(env.random_fraction())).await;
        let Some(hosts) = hosts.upgrade() else { return };
        let state = &mut *hosts.state.lock();
        if state.routing.lists(&host)
            && !state.health.has_failed(&host)
            && env.now() >= state.offline_until
            && hosts.budget.try_spend(Purpose::Dial, Priority::Optional)
        {
            env.count("client_moved_to_new_host");
            if let Some(former) = state.routing.replace_gateway(Some(host)).filter(|_| state.peers.len() == 1)
            {
                state.close(&former);
            }
            hosts.connect_to_gateway(state);
        }
    }

    pub fn routes_version(&self) -> u64 {
        self.routes_version.load(Acquire)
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
}
