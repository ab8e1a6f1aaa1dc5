//! The client's connections, and its requests through them. Nothing here runs while no request is waiting.
//!
//! A request is given a [`Route`] here, and `attend` waits for its reply. A small write may go by `datagrams` instead.
//! Either has `lookout` ask for newer routes when there is cause. Those four files share [`State`], under one lock.
//! What is in it does no I/O: `routing`, `shortcuts`, `wariness` and `adviser`. The datagram socket is in `post`.
//! A long wait is logged by `waits`. Transactions avoid slow hosts, which `health` finds, with detours and by `hedge`.

mod adviser;
mod attend;
mod changes;
mod datagrams;
mod encryption;
mod health;
mod hedge;
mod lookout;
mod post;
mod retry;
mod routing;
mod shortcuts;
mod waits;
mod wariness;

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
pub use attend::Wait;
use health::Health;
pub use health::{Answer, LATE_FLOOR};
pub use hedge::Probe;
use lookout::FollowedHint;
use post::Post;
pub use retry::{Trouble, retry, retry_query};
use routing::{Owner, Routing};
use shortcuts::Shortcuts;
pub use waits::Awaited;
use waits::Waits;
use wariness::Wariness;

/// Nothing else would tell a terminal of a new host.
const RELAYED_CALLS_PER_LOOK: u64 = 128;

pub struct Hosts {
    pub env: Env,
    pub settings: Settings,
    pub waits: Waits,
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
    followed_hint: Option<FollowedHint>,
    health: Health,
    /// The last that was slow or failed with a call on a commit's path.
    slow_gateway: Option<Address>,
}

impl State {
    /// A host that has just answered a transaction, and the home if that is one. Failing that, any that is sound.
    fn gateway(&mut self, except: Option<&Address>, env: &Env) -> Address {
        let (home, dice) = (self.routing.home(|| env.random()), env.random());
        let wanted = |host: &Address| Some(host) != except && Some(host) != self.slow_gateway.as_ref();
        let owners =
            self.health.prompt(env.now()).into_iter().filter_map(|it| self.routing.supposed_owner(it));
        let prompt = Vec::from_iter(owners.filter(|host| wanted(host) && !self.routing.has_failed(host)));
        match prompt.get(dice as usize % prompt.len().max(1)) {
            Some(&host) if !prompt.contains(&&home) => host.clone(),
            _ if wanted(&home) => home,
            _ => self.routing.choose(|host| Some(host) != except && *host != home, dice).unwrap_or(home),
        }
    }

    /// Routing has its own rule for leaving a home that gives errors.
    fn avoid_unless_home(&mut self, gateway: &Address) {
        if !self.routing.is_home(gateway) {
            self.slow_gateway = Some(gateway.clone());
        }
    }
}

/// What a request is for.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    Controller,
    /// The controller, through a host that is quick, and not through this one if there is any other.
    Gateway(Option<&'a Address>),
    /// Not worth a socket to the owner.
    Relay(ContainerId),
    /// Worth one if the container's traffic is heavy, with these bytes counted.
    Traffic(ContainerId, usize),
    /// Always worth one.
    Owner(ContainerId),
}

#[derive(Clone)]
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
            health: Health::default(),
            slow_gateway: None,
        };
        let (state, waits) = (Mutex::new(state), Waits::new(env));
        let hosts = Arc::new(Self { env: env.clone(), settings, waits, state, post: Post::new(env) });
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
        let began = self.env.now();
        let routes = self.query(&GetRoutes).await?;
        // Only the last try counts, and that took no longer than this.
        let took = (self.env.now() - began).min(self.settings.patience);
        self.learn(&routes, self.env.now() - took);
        Ok(routes)
    }

    /// Asks the controller for a change, until the deadline for calls.
    pub async fn ask<C: Call + Sync>(self: &Arc<Self>, request: &C) -> Result<C::Reply> {
        self.ask_until(request, self.settings.call_deadline).await
    }

    /// Asks the controller for a change, until the deadline for writes.
    pub async fn insist<C: Call + Sync>(self: &Arc<Self>, request: &C) -> Result<C::Reply> {
        self.ask_until(request, self.settings.write_deadline).await
    }

    async fn ask_until<C: Call + Sync>(
        self: &Arc<Self>,
        request: &C,
        deadline: Option<Duration>,
    ) -> Result<C::Reply> {
        let tries = retry(&self.env, deadline, || self.call_once(request, Wait::Suspicious));
        self.waits.watch(Awaited::Controller, |_| true, tries).await
    }

    /// Asks the controller something that changes nothing, until the deadline for calls.
    pub async fn query<C: Call + Sync>(self: &Arc<Self>, request: &C) -> Result<C::Reply> {
        self.query_until(request, self.settings.call_deadline, Wait::Suspicious).await
    }

    pub async fn query_until<C: Call + Sync>(
        self: &Arc<Self>,
        request: &C,
        deadline: Option<Duration>,
        wait: Wait,
    ) -> Result<C::Reply> {
        let tries = retry_query(&self.env, deadline, || self.call_once(request, wait));
        self.waits.watch(Awaited::Controller, |_| wait == Wait::Suspicious, tries).await
    }

    async fn call_once<C: Call + Sync>(self: &Arc<Self>, request: &C, wait: Wait) -> Result<C::Reply> {
        let route = self.route(Need::Controller)?;
        self.attend(&route, wait, route.peer.call(request)).await
    }

    pub fn route(self: &Arc<Self>, need: Need) -> Result<Route> {
        let now = self.env.now();
        let mut state = self.state.lock();
        if now < state.offline_until {
            return Err(Error::Unavailable("the client has been told to stay off the network".into()));
        }
        let (container, heavy) = match need {
            Need::Controller | Need::Gateway(_) => (None, false),
            Need::Relay(id) => (Some(id), false),
            Need::Traffic(id, bytes) => (Some(id), state.routing.is_heavy_with(id, bytes, now)),
            Need::Owner(id) => (Some(id), true),
        };
        let owner =
            container.filter(|_| heavy).map(|id| state.routing.owner(id, now, self.settings.patience));
        let direct = matches!(owner, Some(Owner::At(_)));
        let address = match (&owner, need) {
            (Some(Owner::At(owner)), _) => owner.clone(),
            (_, Need::Gateway(except)) => state.gateway(except, &self.env),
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

    /// Times a call with a transaction's appends. What it gives must be called with the answer.
    pub fn time_call(&self, container: ContainerId, leisure: Duration) -> impl FnOnce(&Self, Answer) + use<> {
        let sent = self.env.now();
        self.state.lock().health.note_sent(container, sent, leisure);
        move |hosts, answer| {
            hosts.state.lock().health.note_answer(container, (sent, leisure), answer, hosts.env.now());
        }
    }

    /// A container to hold the appends that `slow` has kept waiting, if it is late.
    pub fn holder_instead_of(&self, slow: ContainerId, waited: Duration) -> Option<ContainerId> {
        let state = self.state.lock();
        let holders = state.health.stand_ins(slow, waited, &state.routing.apart_from(slow), self.env.now());
        (!holders.is_empty()).then(|| holders[self.env.random() as usize % holders.len()])
    }

    fn peer(&self, address: &Address) -> Peer {
        Peer::new(
            &self.env,
            address.clone(),
            PeerSettings { cluster: None, patience: self.settings.patience },
        )
    }
}
