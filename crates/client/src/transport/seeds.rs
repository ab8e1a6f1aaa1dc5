//! Keeps a client to the addresses that it was given, until one of the hosts' own has answered.
//!
//! A seed that the routes do not list may be only another name for a host. But it may be a load balancer, past which the
//! client reaches nothing, and finding that out host by host would take a timeout for each. So all hosts then share one
//! circuit breaker, and the seed relays everything. No request waits for a probe, and a terminal sends none after its start.

use std::sync::Arc;

use anabranch_model::Address;
use anabranch_wire::rpc::Peer;
use futures::channel::oneshot;

use super::health::Circuit;
use super::routing::pick;
use super::{Hosts, State};
use crate::tuning::{HOSTS_CONSULTED, LATE_AFTER};

impl Hosts {
    /// Gives a prompt host the time to become the gateway, so that a crowd's first calls do not all go to its one seed.
    pub(super) async fn start_behind(self: &Arc<Self>, seeds: &[Address]) {
        self.state.lock().health.trust_only(seeds, self.env.now());
        let (hosts, (done, is_done)) = (self.clone(), oneshot::channel::<()>());
        self.spawn(async move {
            let (_done, mut asked) = (done, Vec::new());
            while asked.len() < HOSTS_CONSULTED {
                let Some(host) = hosts.unproven_host(&hosts.state.lock(), &asked) else { return };
                hosts.ask_for_routes(&hosts.peer(&host), hosts.routes_request()).await;
                asked.push(host);
            }
        });
        self.env.timeout(LATE_AFTER, is_done).await;
    }

    /// For a client that has lost its seed. The hosts that it asked at its start may only have been down.
    pub(super) fn look_past_seeds(self: &Arc<Self>, state: &mut State) {
        if state.health.trusts_only_seeds()
            && let Some(host) = self.unproven_host(state, &[])
            && state.health.connection(&host, self.env.now()) == Circuit::HalfOpen
        {
            self.dial_for_routes(state, &host);
        }
    }

    fn unproven_host(&self, state: &State, except: &[Address]) -> Option<Address> {
        let hosts = state.routing.hosts().filter(|it| state.health.is_unproven(it) && !except.contains(it));
        pick(hosts, self.env.random())
    }
}

impl State {
    /// For the first of the hosts' own addresses that has answered.
    pub(super) fn leave_seed_for(&mut self, peer: &Peer) {
        self.health.trust_all();
        if let Some(seed) = self.routing.replace_gateway(Some(peer.address().clone())) {
            self.close(&seed);
        }
        self.peers.insert(peer.address().clone(), peer.clone());
    }
}
