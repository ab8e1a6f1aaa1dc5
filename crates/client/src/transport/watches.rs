//! Has news of a move pushed to the client while any of its requests waits, so that none of them has to keep asking.
//!
//! The client leaves a *watch* at another host, which answers as soon as it has later routes. That is how it finds out
//! that a host is frozen or cut off: the servers judge that sooner and better than its own timeouts can. The watch must
//! outlast whatever has struck the host that is awaited. One in another zone does. Without zones nothing says which hosts
//! fail together, so a wait soon gets a second. Any further one is only for a wait that outlasts a failover.
//!
//! All requests share the watches. Each lasts as long as they have been needed so far, within limits. So a client that
//! waits for an hour renews them seldom, and one that was late for a moment is soon sent no more news.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId};
use anabranch_platform::Task;
use anabranch_wire::calls::events::{LONGEST_WATCH, SHORTEST_WATCH, WatchRoutes};
use anabranch_wire::datagram::{Datagram, WATCH_PADDING};
use anabranch_wire::routes::RouteMap;
use anabranch_wire::rpc::Peer;

use super::budget::{Priority, Purpose, jittered};
use super::routing::pick;
use super::{Hosts, State};
use crate::tuning::{
    FAILOVER_TAKES, FURTHER_WATCH_AFTER, HOSTS_CONSULTED, LATE_FLOOR, PROBE_INTERVAL, SLOW_PING,
    WATCH_RENEWAL_SPACING,
};

/// A request's need for news.
#[derive(Clone, Copy)]
pub struct Interest<'a> {
    /// The host that it waits for, which may be unable to tell.
    pub suspect: &'a Address,
    pub since: Instant,
    pub connect: Connect,
}

/// Whether a watch is worth a new connection, if it can go neither as a datagram nor by one that is open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Connect {
    /// All low-rate writers have the same trouble at once, and must not all open one.
    Never,
    /// The client's only connection is silent.
    ForThisWatch,
    /// The client has sockets to owners anyway. Such a watch never goes as a datagram, since nothing shows that its
    /// answer was lost, and a request that goes straight to a former owner fails until the routes are known.
    ForGood,
}

/// The watches for routes later than the client's.
#[derive(Default)]
pub struct Watches {
    live: Vec<Watch>,
    next_at: Option<Instant>,
    /// From when to when watches have been needed without a break.
    needed: Option<(Instant, Instant)>,
    /// The host that has just sent later routes, and so is neither frozen nor cut off. It is the best to dial next.
    pub informant: Option<Address>,
    /// When an owner that had turned a request down was last asked for the routes.
    owner_asked_at: Option<Instant>,
}

struct Watch {
    host: Address,
    /// No two are left at the same time, so this tells them apart.
    left_at: Instant,
    ends: Instant,
    is_datagram: bool,
    is_at_silent_host: bool,
    _task: Task,
}

impl Watch {
    fn serves(&self, connect: Connect) -> bool {
        !self.is_datagram || connect != Connect::ForGood
    }

    fn would_tell(&self, Interest { suspect, connect, .. }: Interest, routes: &RouteMap) -> bool {
        self.serves(connect) && !self.is_at_silent_host && may_outlast(&self.host, suspect, routes)
    }
}

fn may_outlast(host: &Address, suspect: &Address, routes: &RouteMap) -> bool {
    host != suspect && routes.are_in_different_zones(suspect, host) != Some(false)
}

impl Watches {
    /// The watch at a host that has fallen silent will tell nothing, and must not take the place of one that would.
    pub fn discount(&mut self, silent: &Address, now: Instant) {
        for watch in self.live.iter_mut().filter(|it| it.host == *silent) {
            (watch.is_at_silent_host, watch.ends) = (true, watch.ends.min(now + SHORTEST_WATCH));
        }
    }

    /// For a connection that the client no longer wants, and that its watch would keep open.
    pub fn end_on_connection_to(&mut self, host: &Address) {
        self.live.retain(|it| it.is_datagram || it.host != *host);
    }

    /// Later routes use them all up.
    pub fn end_all(&mut self) {
        self.live.clear();
        (self.next_at, self.owner_asked_at) = (None, None);
    }

    /// Notes that they are needed now, and gives for how long they have been.
    fn on_needed(&mut self, now: Instant) -> Duration {
        let run = self.needed.filter(|&(_, until)| now < until + SHORTEST_WATCH);
        now - self.needed.insert((run.map_or(now, |(since, _)| since), now)).0
    }

    /// When to look again, unless another is due now. All hosts are silent to a client whose own link is down, so only
    /// so many watches are replaced.
    fn enough_until(
        &mut self,
        interest @ Interest { suspect, since, connect }: Interest,
        routes: &RouteMap,
        now: Instant,
    ) -> Option<Instant> {
        self.live.retain(|it| it.ends > now);
        let live = || self.live.iter().filter(|it| it.serves(connect));
        let first_end = live().map(|it| it.ends).min();
        let telling = || live().filter(|it| it.would_tell(interest, routes));
        let has_zones = telling().any(|it| routes.are_in_different_zones(suspect, &it.host).is_some());
        let are_enough = live().filter(|it| !it.is_at_silent_host).count() >= HOSTS_CONSULTED;
        let wait = match telling().count() as u32 {
            _ if live().count() >= 2 * HOSTS_CONSULTED => return first_end,
            0 => Duration::ZERO,
            1 if !has_zones => FURTHER_WATCH_AFTER,
            _ if are_enough => return first_end,
            count => FAILOVER_TAKES * (count - u32::from(!has_zones)),
        };
        let due = Some(since + wait).max(self.next_at).filter(|due| *due > now)?;
        Some(first_end.map_or(due, |end| end.min(due)))
    }

    fn set_end(&mut self, left_at: Instant, ends: Instant) {
        self.live.iter_mut().filter(|it| it.left_at == left_at).for_each(|it| it.ends = ends);
    }
}

impl Hosts {
    /// Leaves another watch, unless there are enough. Returns when to call this again, if the wait lasts.
    pub(super) fn watch_routes(self: &Arc<Self>, interest: Interest) -> Instant {
        let (state, now) = (&mut *self.state.lock(), self.env.now());
        if now < state.offline_until {
            return state.offline_until;
        }
        let (needed_for, Interest { suspect, connect, .. }) = (state.watches.on_needed(now), interest);
        if let Some(due) = state.watches.enough_until(interest, state.routing.routes(), now) {
            // A watch may be lost with its connection meanwhile.
            return due.min(now + PROBE_INTERVAL);
        }
        let has_datagrams =
            connect != Connect::ForGood && state.health.cluster().is_some() && self.has_ticket();
        let Some(host) = state.choose_watcher(suspect, connect, has_datagrams, self.env.random()) else {
            return now + PROBE_INTERVAL;
        };
        let would_tell = |it: &Watch| it.would_tell(interest, state.routing.routes());
        // Every answer to a datagram brings later routes too, if only a little later.
        let would_hear = state.watches.live.iter().any(would_tell)
            || (connect != Connect::ForGood && state.is_served_elsewhere(suspect, now));
        let priority = match (would_hear, connect) {
            (false, _) if host == *suspect => Priority::Fresh,
            (false, _) => Priority::Vital,
            (true, Connect::ForThisWatch) if !has_datagrams => Priority::Normal,
            (true, _) => Priority::Optional,
        };
        let cluster = state.health.cluster_by_datagram(&host).filter(|_| has_datagrams);
        let needs_dial = cluster.is_none() && !state.peers.contains_key(&host);
        if !self.budget.try_spend(if needs_dial { Purpose::Dial } else { Purpose::Watch }, priority) {
            return now + SLOW_PING;
        }
        // Changes often come in quick succession, and each would use up all the dials that had been made since the last.
        let is_at_informant = state.watches.informant.take_if(|it| *it == host).is_some();
        let pause = if is_at_informant && needs_dial { SLOW_PING } else { LATE_FLOOR };
        let is_standing = needed_for > SHORTEST_WATCH && cluster.is_none();
        let pause = if is_standing { jittered(WATCH_RENEWAL_SPACING, &self.env).max(pause) } else { pause };
        self.env.count("routes_watched");
        tracing::trace!(%host, %suspect, needs_dial, "leaving a watch");
        let lasts = match needs_dial && connect == Connect::ForThisWatch {
            true => SHORTEST_WATCH,
            false => jittered(needed_for.min(LONGEST_WATCH), &self.env).max(SHORTEST_WATCH),
        };
        let request = WatchRoutes { known: state.routing.version(), wait_ms: lasts.as_millis() as u16 };
        let (_task, ends) = match cluster {
            Some(cluster) => {
                let watch = self.clone().watch_by_datagram(host.clone(), cluster, request, now);
                (self.env.spawn(watch), now + SHORTEST_WATCH)
            }
            None => {
                let peer = match needs_dial && connect != Connect::ForGood {
                    true => self.peer(&host),
                    false => self.open_peer(state, host.clone()),
                };
                (self.env.spawn(self.clone().watch_by_connection(peer, request, now)), now + lasts)
            }
        };
        let is_datagram = cluster.is_some();
        state.watches.live.push(Watch {
            host,
            left_at: now,
            ends,
            is_datagram,
            is_at_silent_host: false,
            _task,
        });
        *state.watches.next_at.insert(now + pause)
    }

    /// For an owner that is alive, and no longer serves its container. Long watches hear of a planned move only gradually.
    pub(super) fn ask_former_owner(self: &Arc<Self>, state: &mut State, owner: &Peer) {
        let now = self.env.now();
        if state.watches.owner_asked_at.is_none_or(|at| now >= at + state.health.longest_pause())
            && self.budget.try_spend(Purpose::Watch, Priority::Fresh)
        {
            state.watches.owner_asked_at = Some(now);
            // It may have been fenced a moment before it hears of the move.
            let request =
                WatchRoutes { known: state.routing.version(), wait_ms: SLOW_PING.as_millis() as u16 };
            let (hosts, owner) = (self.clone(), owner.clone());
            self.spawn(async move { _ = hosts.ask_for_routes(&owner, request).await });
        }
    }

    async fn watch_by_connection(self: Arc<Self>, peer: Peer, request: WatchRoutes, left_at: Instant) {
        match self.refresh_routes(&peer, request).await {
            None => self.state.lock().watches.discount(peer.address(), left_at),
            Some(reply) if reply.is_cut_off => self.state.lock().watches.set_end(left_at, self.env.now()),
            Some(_) => {}
        }
    }

    /// It may be lost, so it counts for longer than the shortest only once the host has said that it holds it.
    async fn watch_by_datagram(
        self: Arc<Self>,
        host: Address,
        cluster: ClusterId,
        request: WatchRoutes,
        left_at: Instant,
    ) {
        let (Self { env, post, .. }, WatchRoutes { known: known_routes, wait_ms }) = (&*self, request);
        let mut expected = post.expect(&host);
        let (watch, lasts) = (expected.sent(), Duration::from_millis(wait_ms.into()));
        let datagram = Datagram::WatchRoutes { id: watch.id, cluster, known_routes, wait_ms };
        post.send(env, &datagram.encode(&[WATCH_PADDING]).expect("a watch is small"), &watch).await;
        let confirm = async {
            if lasts > SHORTEST_WATCH && self.budget.try_spend(Purpose::Enquiry, Priority::Vital) {
                // The enquiry must not overtake the watch.
                env.sleep(LATE_FLOOR).await;
                post.enquire_after_watch(env, &watch).await;
                env.sleep_until(left_at + SHORTEST_WATCH - SLOW_PING).await;
                if post.take_held(&watch) {
                    self.state.lock().watches.set_end(left_at, left_at + lasts);
                }
            }
            std::future::pending().await
        };
        let answer = tokio::select! {
            biased;
            answer = expected.answer() => answer,
            never = confirm => never,
        };
        if answer.is_some_and(|answer| !self.learn_from_answer(&answer)) {
            self.fetch_later_routes(&host);
        }
    }
}

impl State {
    fn choose_watcher(
        &self,
        suspect: &Address,
        connect: Connect,
        has_datagrams: bool,
        dice: u64,
    ) -> Option<Address> {
        let is_free =
            |host: &&Address| !self.watches.live.iter().any(|it| it.host == **host && it.serves(connect));
        let is_sound = |host: &&Address| !self.health.has_failed(host);
        let is_connected = |host: &&Address| self.peers.contains_key(host) && is_sound(host);
        let is_at_hand = |host: &&Address| {
            is_connected(host) || (has_datagrams && self.health.cluster_by_datagram(host).is_some())
        };
        let may_outlast = |host: &&Address| may_outlast(host, suspect, self.routing.routes());
        let others = self.routing.hosts().filter(|host| *host != suspect).filter(is_free);
        let apart = others.clone().filter(may_outlast);
        let unconnected = apart.clone().filter(|_| connect != Connect::Never);
        pick(apart.filter(is_at_hand), dice)
            .or_else(|| {
                unconnected.clone().find(|host| self.watches.informant.as_ref() == Some(host)).cloned()
            })
            .or_else(|| pick(unconnected.clone().filter(is_sound), dice))
            .or_else(|| pick(others.filter(is_at_hand), dice))
            .or_else(|| {
                Some(suspect).filter(|_| !has_datagrams).filter(is_free).filter(is_connected).cloned()
            })
            .or_else(|| pick(unconnected, dice))
    }
}
