//! The client's connections, and its requests through them.
//!
//! A frozen host is noticed by its silence. One that is cut off from the cluster still talks, so whenever a request
//! fails or is slow, *another* host is asked for its routes. Nothing here runs while no request is waiting.
//!
//! Asking costs a terminal a connection, and all terminals have the same trouble at once. So a terminal does not ask
//! because the store is slow or full, and seldom changes whom it asks.

mod adviser;
mod datagrams;
mod post;
mod retry;
mod routing;
mod shortcuts;
mod wariness;

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ContainerId, Error, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::control::Attempt;
use anabranch_wire::calls::events::{GetRoutes, Routes};
use anabranch_wire::rpc::{Call, Peer, PeerSettings};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Settings;
use crate::append::StoreClock;
use adviser::Adviser;
use post::Post;
pub use retry::{Trouble, retry};
use routing::{Owner, Routing};
use shortcuts::Shortcuts;
use wariness::Wariness;

/// Nothing else would tell a terminal of a new host.
const RELAYED_CALLS_PER_LOOK: u64 = 128;
/// Longer than the longest pause between two questions.
const ADVISER_KEPT_PATIENCES: u32 = 3;

pub struct Hosts {
    pub env: Env,
    pub settings: Settings,
    state: Mutex<State>,
    post: Post,
}

struct State {
    routing: Routing,
    peers: FxHashMap<Address, Peer>,
    clock: StoreClock,
    offline_until: Instant,
    asked_at: Instant,
    trouble: Option<Trouble>,
    adviser: Adviser,
    wariness: Wariness,
    shortcuts: Shortcuts,
    /// The last version of the routes that was asked for because a datagram told of it, and when.
    followed_hint: Option<(u64, Instant)>,
}

/// What a request is for.
#[derive(Clone, Copy)]
pub enum Need {
    Controller,
    /// Not worth a socket to the owner.
    Relay(ContainerId),
    /// Worth one if the container's traffic is heavy, with these bytes counted.
    Traffic(ContainerId, usize),
    /// Always worth one.
    Owner(ContainerId),
}

pub struct Route {
    pub peer: Peer,
    /// The peer is taken for the owner. It should refuse rather than relay, so that a mistake is found out.
    pub direct: bool,
    container: Option<ContainerId>,
}

impl Route {
    fn is_relayed(&self) -> bool {
        self.container.is_some() && !self.direct
    }
}

/// What a long wait for a reply means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Suspicious,
    /// It may be waiting for news.
    Expected,
}

impl Hosts {
    pub async fn connect(env: &Env, seeds: &[Address], settings: Settings) -> Result<Arc<Self>> {
        if seeds.is_empty() || settings.patience.is_zero() {
            return Err(Error::Invalid("a client needs a host's address, and some patience".into()));
        }
        let now = env.now();
        let state = State {
            routing: Routing::new(seeds.to_vec()),
            peers: FxHashMap::default(),
            clock: StoreClock::new(env.wall_clock(), now),
            offline_until: now,
            asked_at: now,
            trouble: None,
            adviser: Adviser::default(),
            wariness: Wariness::default(),
            shortcuts: Shortcuts::default(),
            followed_hint: None,
        };
        let hosts =
            Arc::new(Self { env: env.clone(), settings, state: Mutex::new(state), post: Post::default() });
        hosts.fetch_routes().await?;
        // Every client may have been given the same seed, so each now picks its home at random.
        let mut state = hosts.state.lock();
        state.routing.leave_home();
        let home = state.routing.home(|| env.random());
        state.peers.retain(|address, _| *address == home);
        drop(state);
        Ok(hosts)
    }

    pub fn clock(&self) -> StoreClock {
        self.state.lock().clock
    }

    pub fn attempt(&self) -> Attempt {
        Attempt(self.env.random())
    }

    pub fn disconnect_for(&self, span: Duration) {
        let mut state = self.state.lock();
        state.offline_until = state.offline_until.max(self.env.now() + span);
        state.adviser.dismiss(self.env.now());
        state.peers.drain().for_each(|(_, peer)| peer.disconnect());
        self.post.close();
    }

    pub async fn fetch_routes(self: &Arc<Self>) -> Result<Routes> {
        let routes = self.ask(&GetRoutes).await?;
        self.learn(&routes);
        Ok(routes)
    }

    /// Asks the controller, until the deadline for calls.
    pub async fn ask<C: Call + Sync>(self: &Arc<Self>, request: &C) -> Result<C::Reply> {
        self.call(request, self.settings.call_deadline, Wait::Suspicious).await
    }

    /// Asks the controller, until the deadline for writes.
    pub async fn insist<C: Call + Sync>(self: &Arc<Self>, request: &C) -> Result<C::Reply> {
        self.call(request, self.settings.write_deadline, Wait::Suspicious).await
    }

    pub async fn call<C: Call + Sync>(
        self: &Arc<Self>,
        request: &C,
        deadline: Option<Duration>,
        wait: Wait,
    ) -> Result<C::Reply> {
        retry(&self.env, deadline, || async {
            let route = self.route(Need::Controller)?;
            self.attend(&route, wait, route.peer.call(request)).await
        })
        .await
    }

    pub fn route(self: &Arc<Self>, need: Need) -> Result<Route> {
        let now = self.env.now();
        let mut state = self.state.lock();
        if now < state.offline_until {
            return Err(Error::Unavailable("the client has been told to stay off the network".into()));
        }
        let (container, heavy) = match need {
            Need::Controller => (None, false),
            Need::Relay(id) => (Some(id), false),
            Need::Traffic(id, bytes) => (Some(id), state.routing.is_heavy_with(id, bytes, now)),
            Need::Owner(id) => (Some(id), true),
        };
        let owner =
            container.filter(|_| heavy).map(|id| state.routing.owner(id, now, self.settings.patience));
        let direct = matches!(owner, Some(Owner::At(_)));
        let address = match &owner {
            Some(Owner::At(owner)) => owner.clone(),
            _ => state.routing.home(|| self.env.random()),
        };
        let peer = state.peers.entry(address).or_insert_with_key(|address| self.peer(address)).clone();
        match owner {
            Some(Owner::WorthChecking(owner)) => {
                self.ask_for_routes(self.peer(&owner));
                self.ask_for_routes(peer.clone());
            }
            // A home in doubt may have old routes, and asking it would take the place of a second opinion.
            Some(Owner::Unknown)
                if !self.doubts_home(&state) && self.may_ask(&mut state, Wait::Suspicious) =>
            {
                self.ask_for_routes(peer.clone());
            }
            None if container.is_some()
                && self.env.random().is_multiple_of(RELAYED_CALLS_PER_LOOK)
                && self.may_ask(&mut state, Wait::Expected) =>
            {
                self.ask_for_routes(peer.clone());
            }
            _ => {}
        }
        Ok(Route { peer, direct, container })
    }

    /// Waits for a reply that comes by `route`, and learns from how that goes.
    pub async fn attend<T>(
        self: &Arc<Self>,
        route: &Route,
        wait: Wait,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let sent = self.env.now();
        route.peer.stretch_patience(self.state.lock().wariness.stretch(sent));
        let reply = async {
            let result = reply.await;
            if wait == Wait::Suspicious || result.is_err() {
                self.note_delay(&route.peer, sent, result.as_ref().err());
            }
            result
        };
        // A relaying host notices a lost owner by itself.
        if route.is_relayed() && wait == Wait::Suspicious {
            return reply.await.inspect_err(|error| self.note_error(route, error));
        }
        let is_doubted = !route.direct && wait == Wait::Suspicious && self.doubts_home(&self.state.lock());
        let wait = if route.direct || is_doubted { wait } else { Wait::Expected };
        let mut reply = pin!(reply);
        let mut pause = self.settings.patience / if is_doubted { 4 } else { 1 };
        let result = loop {
            match self.env.timeout(pause, &mut reply).await {
                Some(result) => break result,
                None => self.seek_second_opinion(route, wait),
            }
            if wait == Wait::Suspicious {
                pause = self.settings.patience / 4;
            }
        };
        result.inspect_err(|error| self.note_error(route, error))
    }

    fn doubts_home(&self, state: &State) -> bool {
        state.routing.has_home_erred_within(self.env.now(), 2 * self.settings.patience)
    }

    fn note_delay(&self, peer: &Peer, sent: Instant, error: Option<&Error>) {
        let now = self.env.now();
        if peer.is_slow(now - sent) {
            let mut state = self.state.lock();
            let is_new =
                error.is_some_and(|error| peer.is_lost_by(error)) && state.routing.relies_on(peer.address());
            state.wariness.note_slow_call(sent, now, is_new);
        }
    }

    /// Notes that an append has failed, in a call that was answered. Being throttled says nothing against a route.
    pub fn note_failed_append(self: &Arc<Self>, route: &Route, error: &Error) {
        if route.direct || !matches!(error, Error::Unavailable(_) | Error::NoRoom { .. }) {
            self.note_error(route, error);
        }
    }

    fn note_error(self: &Arc<Self>, route: &Route, error: &Error) {
        let now = self.env.now();
        let mut state = self.state.lock();
        if error.is_refusal() || now < state.offline_until {
            return;
        }
        tracing::debug!(%error, host = %route.peer.address(), "a request failed");
        match (error, route.container) {
            _ if route.peer.is_lost_by(error) => {
                self.env.count("client_lost_host");
                state.routing.note_failure(route.peer.address(), now);
            }
            (Error::NotOwner(_), Some(container)) if route.direct => state.routing.disown(container),
            _ => {
                let (host, limit) = (route.peer.address(), 2 * self.settings.patience);
                if state.routing.note_error_at(host, now, limit, self.env.random()) {
                    self.env.count("client_left_home");
                    state.peers.remove(host);
                }
                // Thousands of terminals get such errors in any takeover, and each would open a connection to ask.
                if route.is_relayed()
                    && state.routing.has_just_begun_to_err(host, now, self.settings.patience / 2)
                {
                    return;
                }
            }
        }
        drop(state);
        self.seek_second_opinion(route, Wait::Suspicious);
    }

    /// Asks for the routes of a host that is not on `route`, through a socket that is open already if there is one.
    fn seek_second_opinion(self: &Arc<Self>, route: &Route, wait: Wait) {
        let mut state = self.state.lock();
        if !self.may_ask(&mut state, wait) {
            return;
        }
        let State { routing, peers, adviser, .. } = &mut *state;
        let owner = route.container.and_then(|container| routing.supposed_owner(container));
        let apart = |host: &Address| host != route.peer.address() && Some(host) != owner;
        let at_hand = |host: &Address| apart(host) && peers.contains_key(host) && routing.is_sound(host);
        let dice = self.env.random();
        let open = routing.choose(at_hand, dice).and_then(|host| peers.get(&host).cloned());
        if let Some(peer) = open {
            return self.ask_for_routes(peer);
        }
        let another = |last: Option<Address>| {
            let new = routing.choose(|host| apart(host) && Some(host) != last.as_ref(), dice);
            new.or(last.filter(apart)).map(|host| self.peer(&host))
        };
        if let Some(peer) = adviser.take(route.peer.address()).map_or_else(another, Some)
            && adviser.begin_question()
        {
            self.env.spawn(self.clone().consult(peer)).detach();
        }
    }

    async fn consult(self: Arc<Self>, peer: Peer) {
        let has_answered = self.learn_from(&peer).await;
        self.state.lock().adviser.end_question();
        if !has_answered {
            return;
        }
        let (env, hosts, answered) = (self.env.clone(), Arc::downgrade(&self), self.env.now());
        self.state.lock().adviser.note_answer(peer, answered);
        let kept = env.sleep(self.settings.patience * ADVISER_KEPT_PATIENCES);
        drop(self);
        kept.await;
        hosts.upgrade().inspect(|hosts| hosts.state.lock().adviser.dismiss(answered));
    }

    fn may_ask(&self, state: &mut State, wait: Wait) -> bool {
        let (now, patience) = (self.env.now(), self.settings.patience);
        let allowed = now >= state.offline_until
            && match wait {
                Wait::Expected => now >= state.asked_at + 2 * patience,
                Wait::Suspicious => Trouble::admits_try(&mut state.trouble, now, patience / 5, 2 * patience),
            };
        if allowed {
            state.asked_at = now;
        }
        allowed
    }

    fn ask_for_routes(self: &Arc<Self>, peer: Peer) {
        let hosts = self.clone();
        self.env.spawn(async move { hosts.learn_from(&peer).await }).detach();
    }

    /// Gives whether it answered.
    async fn learn_from(&self, peer: &Peer) -> bool {
        let sent = self.env.now();
        let stretch = self.state.lock().wariness.stretch(sent);
        peer.stretch_patience(stretch);
        let answer = self.env.timeout(2 * stretch * self.settings.patience, peer.call(&GetRoutes)).await;
        self.note_delay(peer, sent, answer.as_ref().and_then(|answer| answer.as_ref().err()));
        match &answer {
            Some(Ok(routes)) => {
                self.state.lock().routing.note_answer(peer.address());
                self.learn(routes);
            }
            Some(Err(_)) => self.state.lock().routing.note_failure(peer.address(), self.env.now()),
            None => {}
        }
        matches!(answer, Some(Ok(_)))
    }

    /// Requests that wait at a host that has gone down fail now, and are tried elsewhere.
    fn learn(&self, routes: &Routes) {
        let now = self.env.now();
        let mut state = self.state.lock();
        state.clock = StoreClock::new(routes.stamp, now);
        if let Some(former) = state.routing.consider_moving(routes, self.env.random()) {
            self.env.count("client_moved_to_new_host");
            if state.peers.len() == 1 {
                state.peers.remove(&former);
            }
        }
        for host in state.routing.learn(routes) {
            state.wariness = Wariness::default();
            state.routing.note_failure(&host, now);
            self.post.abandon(&host);
            if let Some(peer) = state.peers.remove(&host) {
                peer.disconnect();
            }
        }
    }

    fn peer(&self, address: &Address) -> Peer {
        Peer::new(
            &self.env,
            address.clone(),
            PeerSettings { cluster: None, patience: self.settings.patience },
        )
    }
}
