//! Waits for a reply, and judges from its delay or its error whether the route is still good.
//!
//! A frozen host is noticed by its silence. One that is cut off from the cluster still talks, so whenever a request
//! fails or is slow, *another* host is asked for its routes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Error, Result};
use anabranch_wire::rpc::Peer;

use super::{Hosts, Route, State};

/// What a long wait for a reply means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Suspicious,
    /// It may be waiting for news.
    Expected,
}

impl Hosts {
    /// Waits for a reply that comes by `route`, and learns from how that goes.
    pub async fn attend<T>(
        self: &Arc<Self>,
        route: &Route,
        wait: Wait,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let sent = self.env.now();
        // This is not done with the routing, since a subscription waits many times by one route.
        route.peer.stretch_patience(self.state.lock().wariness.stretch(sent));
        let reply = async {
            let result = reply.await;
            if wait == Wait::Suspicious || result.is_err() {
                self.note_delay(&route.peer, sent, result.as_ref().err());
            }
            result.inspect_err(|error| self.waits.record_failure(route, error))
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

    pub(super) fn doubts_home(&self, state: &State) -> bool {
        state.routing.has_home_erred_within(self.env.now(), 2 * self.settings.patience)
    }

    pub(super) fn note_delay(&self, peer: &Peer, sent: Instant, error: Option<&Error>) {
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
        self.waits.record_failure(route, error);
        if route.direct || !matches!(error, Error::Unavailable(_) | Error::Throttled | Error::NoRoom { .. }) {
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
                if let Some(failed) = state.routing.next_to_check(now, limit) {
                    self.ask_for_routes(self.peer(&failed));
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
}
