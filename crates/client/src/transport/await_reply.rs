//! Waits for a reply that comes by a connection, and learns from its delay or its error.
//!
//! While a reply is late the routes are watched, and the wait ends as soon as they show that it is in vain.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Error, Result};

use super::health::Circuit;
use super::refresh::Connect;
use super::routing::pick;
use super::{Hosts, Route, State};
use crate::tuning::{LATE_AFTER, PROBE_INTERVAL, SLOW_PING};

/// What a long wait for a reply means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Suspicious,
    /// It may be waiting for news.
    Expected,
    /// The host has been told to take its time. A worker has such calls at every host, so they cause no pings.
    Deferred,
}

impl Hosts {
    pub async fn await_reply<T>(
        self: &Arc<Self>,
        route: &Route,
        wait: Wait,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (sent, mut reply) = (self.env.now(), pin!(reply));
        // This is not done with the routing, since a subscription waits many times by one route.
        let timeout_factor = self.state.lock().health.timeout_factor(sent);
        route.peer.set_timeout_factor(timeout_factor);
        let result = match self.env.timeout(LATE_AFTER, &mut reply).await {
            Some(result) => result,
            None => tokio::select! {
                biased;
                result = reply => result,
                moved = Box::pin(self.until_moved(route, wait, sent)) => return Err(moved),
            },
        };
        match &result {
            Ok(_) => {
                let now = self.env.now();
                self.state.lock().health.record_reply(now - sent, now);
                // A subscription on a crawling connection is never late, and a long timeout may no longer be needed.
                if wait == Wait::Expected || (timeout_factor > 1 && !route.direct) {
                    self.ping_if_due(&route.peer);
                }
            }
            Err(error) => self.on_error(route, sent, error),
        }
        result
    }

    /// Returns once a direct request's container has another owner, or a former gateway has left the routes. A relay
    /// looks after its own requests, and a connection that is in use is closed when its host leaves.
    async fn until_moved(self: &Arc<Self>, route: &Route, wait: Wait, sent: Instant) -> Error {
        let Route { peer, direct, container } = route;
        loop {
            let (version, now) = (self.routes_version(), self.env.now());
            {
                let state @ State { routing, health, .. } = &*self.state.lock();
                if !state.is_in_use(peer) && !routing.lists(peer.address()) {
                    return Error::Interrupted(format!("{} has left the routes", peer.address()));
                }
                if let Some(id) = container.filter(|id| *direct && routing.owner(*id) != Some(peer.address()))
                {
                    return Error::Interrupted(format!("container {id} has moved"));
                }
                if health.timeout(now) < peer.timeout() {
                    peer.set_timeout_factor(health.timeout_factor(now));
                }
            }
            let is_worth_a_ping = match wait {
                Wait::Expected => true,
                // In a wave of commits, a worker's calls to all its owners are a little late at once.
                Wait::Suspicious => !direct || now >= sent + SLOW_PING,
                Wait::Deferred => false,
            };
            let ping_at = if is_worth_a_ping { self.ping_if_due(peer) } else { now + PROBE_INTERVAL };
            let due = self.refresh_routes(peer.address(), route.connect_to_watch()).min(ping_at);
            self.pause_unless_moved(due - now, version).await;
        }
    }

    /// For an append that has failed, in a call that was answered. Being throttled says nothing against a route.
    pub fn on_failed_append(self: &Arc<Self>, route: &Route, sent: Instant, error: &Error) {
        match error {
            Error::Unavailable(_) | Error::Throttled | Error::NoRoom { .. } if !route.direct => {
                self.waits.record_failure(route.container, error, false);
                self.search_if_stuck(route.peer.address(), error);
            }
            _ => self.on_error(route, sent, error),
        }
    }

    fn on_error(self: &Arc<Self>, route: &Route, sent: Instant, error: &Error) {
        let (host, is_lost) = (route.peer.address(), route.peer.is_lost_by(error));
        self.waits.record_failure(route.container, error, is_lost);
        self.search_if_stuck(host, error);
        let mut state = self.state.lock();
        if error.is_refusal() || !state.is_in_use(&route.peer) {
            return;
        }
        tracing::debug!(%error, %host, "a request failed");
        if is_lost {
            state.on_connection_lost(&route.peer, sent, &self.env);
        } else if !route.direct && state.routing.is_gateway(host) {
            if let Error::Unreachable { address, .. } | Error::ConnectionLost { address, .. } = error
                && route.container.is_some()
            {
                self.env.count("gateway_bypassed");
                state.health.on_relay_failed(address, sent, self.env.now());
            }
            self.on_gateway_error(&mut state, route, sent);
        }
        drop(state);
        self.refresh_routes(host, route.connect_to_watch());
    }

    /// One that the routes leave out, such as a drained seed, is left at its first error.
    fn on_gateway_error(self: &Arc<Self>, state: &mut State, route: &Route, sent: Instant) {
        let (State { routing, health, peers, .. }, now) = (&mut *state, self.env.now());
        let gateway = route.peer.address();
        if !routing.on_gateway_error(sent, now, self.settings.patience) && routing.lists(gateway) {
            return;
        }
        let others = || routing.hosts().filter(|host| *host != gateway);
        let sound = pick(others().filter(|host| !health.has_failed(host)), self.env.random());
        if let Some(other) = sound {
            self.env.count("client_left_home");
            peers.remove(gateway);
            routing.leave_erring_gateway(other, now);
            self.connect_to_gateway(state);
        } else if let Some(failed) = others().min_by_key(|host| health.next_probe(host))
            && health.connection(failed, now) == Circuit::HalfOpen
        {
            self.check_routes(self.peer(failed), routing.version());
        }
    }
}

impl Route {
    fn connect_to_watch(&self) -> Connect {
        if self.direct { Connect::ForGood } else { Connect::Never }
    }
}
