//! The last resort, when requests keep failing and the routes stay the same: ask every address that is known, in turn.
//!
//! Watches go only to hosts that the routes list, and most go only where that costs no connection. All of those may be
//! cut off, or gone. So failures that last are taken as a sign that the routes are old, whatever the errors say. It
//! costs one connection every few seconds, however many requests fail, and none while other hosts answer datagrams.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, Error};

use super::Hosts;
use crate::tuning::{SEARCH_PAUSE_TIMEOUTS, TROUBLE_MEMORY};

/// A run of failures by one version of the routes.
#[derive(Clone, Copy)]
pub struct Search {
    began: Instant,
    last_failure: Instant,
    next_at: Instant,
    /// Which address to ask next. Clients start at different ones.
    turn: Option<usize>,
}

impl Search {
    fn is_due(search: &mut Option<Self>, now: Instant, timeout: Duration) -> bool {
        let (shortest, longest) = (timeout * SEARCH_PAUSE_TIMEOUTS.0, timeout * SEARCH_PAUSE_TIMEOUTS.1);
        search.take_if(|it| now > it.last_failure + TROUBLE_MEMORY + shortest);
        let run =
            search.get_or_insert(Self { began: now, last_failure: now, next_at: now + shortest, turn: None });
        run.last_failure = now;
        let is_due = now >= run.next_at;
        if is_due {
            run.next_at = now + ((now - run.began) / 4).clamp(shortest, longest);
        }
        is_due
    }
}

impl Hosts {
    /// Notes that a request failed at `suspect`. Returns whether failures have lasted so long that a search is due.
    pub(super) fn search_if_stuck(self: &Arc<Self>, suspect: &Address, error: &Error) -> bool {
        // Only a host that does serve the container says these.
        if error.is_refusal() || matches!(error, Error::Throttled | Error::NoRoom { .. }) {
            return false;
        }
        let (state, now) = (&mut *self.state.lock(), self.env.now());
        let (search, timeout) =
            (&mut state.search, state.health.timeout(now).max(state.health.longest_pause()));
        if now < state.offline_until || !Search::is_due(search, now, timeout) {
            return false;
        }
        if state.is_served_elsewhere(suspect, now) {
            return true;
        }
        let addresses = Vec::from_iter(state.routing.known_addresses());
        let turn = &mut state.search.as_mut().expect("one is due").turn;
        let first = turn.unwrap_or_else(|| self.env.random() as usize % addresses.len());
        // The suspect comes too in its turn, unless this is the first: it may have later routes that it has not told.
        let next = first + usize::from(turn.is_none() && addresses[first] == suspect);
        *turn = Some(next + 1);
        self.env.count("routes_searched_for");
        let address = addresses[next % addresses.len()].clone();
        self.dial_for_routes(state, &address);
        true
    }
}
