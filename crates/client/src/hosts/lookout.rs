//! Asks hosts for their routes in the background, and acts on what they say.
//!
//! Asking costs a terminal a connection, and all terminals have the same trouble at once. So a terminal does not ask
//! because the store is slow or full, and seldom changes whom it asks.

use std::sync::Arc;
use std::time::Instant;

use anabranch_model::Address;
use anabranch_wire::calls::events::{GetRoutes, Routes};
use anabranch_wire::rpc::Peer;

use super::wariness::Wariness;
use super::{Hosts, Need, Route, State, Trouble, Wait};
use crate::append::StoreClock;

/// Longer than the longest pause between two questions.
const ADVISER_KEPT_PATIENCES: u32 = 3;

/// A version of the routes that was asked for because a datagram told of it.
pub struct FollowedHint {
    version: u64,
    at: Instant,
    /// If it was the home that was asked.
    home: Option<Address>,
}

impl Hosts {
    /// Asks for the routes of a host that is not on `route`, through a socket that is open already if there is one.
    pub(super) fn seek_second_opinion(self: &Arc<Self>, route: &Route, wait: Wait) {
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

    /// Asks the home for the routes that `host` has. If that does not help, the home may be cut off, and `host` is asked.
    pub(super) fn follow_hint(self: &Arc<Self>, host: &Address, version: u64) {
        let (mut state, now) = (self.state.lock(), self.env.now());
        let last = state.followed_hint.as_ref();
        // A home that has been lost will never answer, so there is no cause to wait longer for it.
        let is_home_lost =
            last.and_then(|last| last.home.as_ref()).is_some_and(|home| !state.routing.is_sound(home));
        let stretch = if is_home_lost { 1 } else { state.shortcuts.stretch(now) };
        if last.is_some_and(|last| now < last.at + self.settings.patience / 2 * stretch) {
            return;
        }
        let was_in_vain = last.is_some_and(|last| last.version == version);
        let home = (!was_in_vain).then(|| state.routing.home(|| self.env.random()));
        state.followed_hint = Some(FollowedHint { version, at: now, home });
        drop(state);
        self.env.count("datagram_told_of_new_routes");
        if was_in_vain {
            self.ask_for_routes(self.peer(host));
        } else if let Ok(home) = self.route(Need::Controller) {
            self.ask_for_routes(home.peer);
        }
    }

    /// Gives whether it is time to ask for routes again. If so, that is taken to have been done.
    pub(super) fn may_ask(&self, state: &mut State, wait: Wait) -> bool {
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

    pub(super) fn ask_for_routes(self: &Arc<Self>, peer: Peer) {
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
                self.learn(routes, sent);
            }
            Some(Err(_)) => self.state.lock().routing.note_failure(peer.address(), self.env.now()),
            None => {}
        }
        matches!(answer, Some(Ok(_)))
    }

    /// Requests that wait at a host that has gone down fail now, and are tried elsewhere.
    pub(super) fn learn(&self, routes: &Routes, asked: Instant) {
        let now = self.env.now();
        self.post.encryption.learn(routes, now);
        let mut state = self.state.lock();
        state.clock = StoreClock::new(routes.stamp, asked);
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
}
