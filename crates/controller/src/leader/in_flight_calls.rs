//! The calls that are out to one container.
//!
//! A prompt host has one at a time, and what comes meanwhile goes in the next. But a wide commit to an open stream waits for the slowest
//! host, and would wait there for two round trips. So a call that is slow to be answered is followed by another,
//! which repeats its orders. Until one is slow, short transactions' merges are *pipelined* instead: such a call has only new orders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_platform::{Env, Task};

const FOLLOWED_AFTER: Duration = Duration::from_millis(25);
const MOST_AT_ONCE: usize = 6;
/// As many as the controller's log has entries while a busy host gathers one of its own.
const MOST_PIPELINED: usize = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct InFlightCall(u64);

#[derive(Default)]
pub struct InFlightCalls {
    latest: InFlightCall,
    /// Each with the time at which it left.
    out: BTreeMap<InFlightCall, (Instant, Task)>,
    pipelined: BTreeSet<InFlightCall>,
}

impl InFlightCalls {
    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    pub fn may_pipeline(&self, now: Instant) -> bool {
        let is_prompt = self.out.first_key_value().is_some_and(|(_, (left, _))| now < *left + FOLLOWED_AFTER);
        is_prompt && self.pipelined.len() < MOST_PIPELINED
    }

    pub fn is_pipelined(&self, call_in_flight: InFlightCall) -> bool {
        self.pipelined.contains(&call_in_flight)
    }

    /// When another may leave, unless it must wait for an answer.
    pub fn next_at(&self, now: Instant) -> Option<Instant> {
        (self.out.len() - self.pipelined.len() < MOST_AT_ONCE).then(|| self.urgent_at(now))
    }

    /// When one may leave without which none of the others might ever be answered.
    pub fn urgent_at(&self, now: Instant) -> Instant {
        self.out.last_key_value().map_or(now, |(_, (left, _))| *left + FOLLOWED_AFTER)
    }

    pub fn begin<F>(
        &mut self,
        env: &Env,
        now: Instant,
        is_pipelined: bool,
        call: impl FnOnce(InFlightCall) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        if !self.is_empty() {
            env.count(if is_pipelined { "orders_pipelined" } else { "slow_call_followed" });
        }
        self.latest.0 += 1;
        self.pipelined.extend(is_pipelined.then_some(self.latest));
        self.out.insert(self.latest, (now, env.spawn(call(self.latest))));
    }

    /// Gives the time at which it left.
    pub fn end(&mut self, call_in_flight: InFlightCall) -> Instant {
        self.pipelined.remove(&call_in_flight);
        self.out.remove(&call_in_flight).expect("a call is answered once").0
    }
}
