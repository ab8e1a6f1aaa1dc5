//! Waits for a reply that comes by a connection, and learns from its delay or its error.
//!
//! While a reply is late the routes are watched, and the wait ends as soon as they show that it is in vain.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ContainerId, Error, Result};
use anabranch_wire::rpc::Duty;
use futures::future::OptionFuture;

use super::budget::{Priority, Purpose};
use super::health::Circuit;
use super::routing::pick;
use super::watches::{Connect, Interest};
use super::{Hosts, Route, State};
use crate::tuning::{
    GATEWAYS_BYPASSED, LATE_AFTER, LATE_RELAYED_WRITE, LEADERLESS_RETRY_PAUSE, SILENT_OWNER_PAUSES, SLOW_PING,
};

/// What a long wait for a reply means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Suspicious,
    /// It is waiting for news, which usually takes no longer than this. Its call is deferrable, so it costs few heartbeats.
    Expected(Duration),
    /// The host has been told that it may take this long. A worker has such calls at every host, so they cause no pings,
    /// and until then no watches and no wake-ups. News of a move that comes anyway ends the wait.
    Deferred(Duration),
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
        let (timeout_factor, late_after) = {
            let health = &self.state.lock().health;
            (health.timeout_factor(sent), health.late_after(LATE_AFTER))
        };
        route.peer.set_timeout_factor(timeout_factor);
        let allowed = if let Wait::Deferred(allowed) = wait { allowed } else { Duration::ZERO };
        let prompt_reply = async {
            tokio::select! {
                biased;
                result = &mut reply => Ok(result),
                error = self.until_routes_show(|state| route.is_in_vain(state)), if !allowed.is_zero() => Err(error),
            }
        };
        let result = match self.env.timeout(allowed + late_after, prompt_reply).await {
            Some(result) => result?,
            None => Box::pin(self.await_late_reply(route, wait, sent, reply)).await?,
        };
        match &result {
            Ok(_) => {
                let (mut state, now) = (self.state.lock(), self.env.now());
                state.health.record_reply(now - sent, now);
                if wait == Wait::Suspicious {
                    state.health.record_wait(now - sent);
                }
                self.on_answer_from(&mut state, route.peer.address(), sent);
                // Only answers to datagrams tell of delays. A writer whose events overlap sends none until it holds one back.
                if let Some(container) = route.container.filter(|_| !route.direct && wait == Wait::Suspicious)
                    && now >= sent + LATE_RELAYED_WRITE
                    && state.has_datagrams_for(container)
                {
                    self.delays.assume(container, LATE_AFTER, now);
                }
                let is_set_aside = state.bulk.kind_of(&route.peer).is_some();
                drop(state);
                // A long timeout may no longer be needed.
                if timeout_factor > 1 && !route.direct && !is_set_aside {
                    self.ping_if_due(&route.peer);
                }
            }
            Err(error) => self.on_error(route, sent, error),
        }
        result
    }

    async fn await_late_reply<T>(
        self: &Arc<Self>,
        route: &Route,
        wait: Wait,
        sent: Instant,
        reply: impl Future<Output = T>,
    ) -> Result<T> {
        let watch = async {
            let duty = if route.direct { Duty::WatchOwners } else { Duty::WatchRoutes };
            let _duty =
                OptionFuture::from(matches!(wait, Wait::Expected(_)).then(|| route.peer.take_duty(duty)))
                    .await;
            self.keep_watching(route.interest(sent)).await
        };
        tokio::select! {
            biased;
            reply = reply => Ok(reply),
            never = self.keep_checking(route, wait, sent) => match never {},
            moved = self.until_routes_show(|state| route.is_in_vain(state)) => Err(moved),
            never = watch => match never {},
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
        if !is_lost && route.container.is_none() && self.env.now() >= sent + LEADERLESS_RETRY_PAUSE {
            state.health.skip_ping(host, self.env.now());
        }
        if is_lost {
            state.on_connection_lost(&route.peer, sent, &self.env);
            self.look_past_seeds(&mut state);
        } else if *error == Error::CutOff && state.routing.lists(host) {
            self.on_cut_off(&mut state, host);
        } else if route.direct {
            let is_still_owner = route.container.is_some_and(|it| state.routing.owner(it) == Some(host));
            if is_still_owner && matches!(error, Error::NotOwner(_) | Error::Interrupted(_)) {
                self.ask_former_owner(&mut state, &route.peer);
            }
        } else if state.routing.is_gateway(host) {
            let (mut patience, mut wants_another) = (self.settings.patience, false);
            if let Error::Unreachable { address, .. } | Error::ConnectionLost { address, .. } = error
                && route.container.is_some()
            {
                // If the client cannot reach the owner either, the gateway is probably not to blame.
                match state.health.is_silent(address) {
                    true => patience = patience.max(state.health.longest_pause() * SILENT_OWNER_PAUSES),
                    false => wants_another = !self.consider_bypass(&mut state, address, sent),
                }
            }
            let is_behind_seeds = state.health.trusts_only_seeds();
            let (routing, now) = (&mut state.routing, self.env.now());
            // One that the routes leave out, such as a drained seed, is left at its first error.
            if routing.on_gateway_error(sent, now, patience)
                || (!is_behind_seeds && !routing.lists(host))
                || (wants_another && routing.has_first_gateway_erred_for(SLOW_PING, now))
            {
                self.leave_gateway(&mut state, host);
            }
        }
        drop(state);
        self.watch_routes(route.interest(sent));
    }

    /// The gateway has failed to reach an owner. If that is the owner's fault, every client is told the same, and their
    /// connections would finish it off. So it is dialled only once it has answered a datagram promptly.
    /// Returns false if this client may not dial it in any case.
    fn consider_bypass(self: &Arc<Self>, state: &mut State, owner: &Address, sent: Instant) -> bool {
        let bypass = move |hosts: &Self, state: &mut State, owner: &Address| {
            hosts.env.count("gateway_bypassed");
            state.health.on_relay_failed(owner, sent, hosts.env.now());
        };
        if state.health.cluster().is_some() && self.has_ticket() {
            let (hosts, host) = (self.clone(), owner.clone());
            self.spawn_paid(state, Purpose::Ping, owner.clone(), async move {
                let limit = hosts.state.lock().health.loss_timeout(hosts.env.now());
                let is_prompt = hosts.env.timeout(limit, hosts.probe(&host)).await == Some(true);
                let state = &mut *hosts.state.lock();
                match is_prompt {
                    true => bypass(&hosts, state, &host),
                    false => state.health.stop_datagrams(&host, hosts.env.now()),
                }
                is_prompt
            });
        } else if self.bypass_rank * (state.routing.hosts().count() as f64 - 1.0) < GATEWAYS_BYPASSED {
            bypass(self, state, owner);
        } else {
            return false;
        }
        true
    }

    fn leave_gateway(self: &Arc<Self>, state: &mut State, gateway: &Address) {
        let (State { routing, health, .. }, now) = (&mut *state, self.env.now());
        let others = || routing.hosts().filter(|host| *host != gateway);
        let sound = match health.trusts_only_seeds() {
            // A load balancer gives the next connection to another host.
            true => routing.choose(health, |_| true, self.env.random()),
            false => pick(others().filter(|host| !health.has_failed(host)), self.env.random()),
        };
        if let Some(other) = sound {
            if self.budget.try_spend(Purpose::Dial, Priority::Vital) {
                self.env.count("client_left_home");
                routing.leave_erring_gateway(other, now);
                state.close(gateway);
                self.connect_to_gateway(state);
            }
        } else if let Some(failed) = others().min_by_key(|host| health.next_probe(host)).cloned()
            && health.connection(&failed, now) == Circuit::HalfOpen
        {
            self.dial_for_routes(state, &failed);
        }
    }
}

impl State {
    fn has_datagrams_for(&self, container: ContainerId) -> bool {
        self.routing.owner(container).is_some_and(|owner| self.health.cluster_by_datagram(owner).is_some())
    }
}

impl Route {
    /// For another container whose appends have gone in the same call.
    pub fn shared_by(&self, container: ContainerId) -> Self {
        Self { peer: self.peer.clone(), container: Some(container), ..*self }
    }

    /// Gives an error once a direct request's container has another owner, a former gateway has left the routes, or
    /// the connection has been set aside for other traffic. A relay looks after its own requests, and a connection that is in
    /// use is closed when its host leaves.
    fn is_in_vain(&self, state: &State) -> Option<Error> {
        let Self { peer, direct, container, .. } = self;
        if !state.is_in_use(peer) && !state.routing.lists(peer.address()) {
            return Some(Error::Interrupted(format!("{} has left the routes", peer.address())));
        }
        if state.bulk.kind_of(peer).is_some_and(|kind| Some(kind) != self.bulk) {
            return Some(Error::Interrupted(format!("the connection to {} is busy", peer.address())));
        }
        let moved = container.filter(|id| *direct && state.routing.owner(*id) != Some(peer.address()));
        moved.map(|id| Error::Interrupted(format!("container {id} has moved")))
    }

    fn interest(&self, since: Instant) -> Interest<'_> {
        let connect = if self.direct { Connect::ForGood } else { Connect::Never };
        Interest { suspect: self.peer.address(), since, connect }
    }
}
