//! The calls that are out to one container.
//!
//! A prompt host has one at a time, and what comes meanwhile goes in the next. But a wide commit to an open stream waits for the slowest
//! host, and would wait there for two round trips. So if an order is awaited, a slow call is followed by another,
//! which repeats its orders. Until one is slow, short transactions' merges are *pipelined* instead: such a call has only new orders.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::OrderNumber;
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
    out: BTreeMap<InFlightCall, (Sent, Task)>,
}

#[derive(Clone, Copy)]
pub struct Sent {
    pub at: Instant,
    pub last_order: OrderNumber,
    pub is_pipelined: bool,
}

impl InFlightCalls {
    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.out.first_key_value().map(|(_, (sent, _))| sent.at)
    }

    pub fn may_pipeline(&self, now: Instant) -> bool {
        let is_prompt = self.oldest().is_some_and(|sent| now < sent + FOLLOWED_AFTER);
        is_prompt && self.out.len() <= MOST_PIPELINED
    }

    /// When another may leave, unless it must wait for an answer.
    pub fn next_at(&self, now: Instant) -> Option<Instant> {
        let whole = self.out.values().filter(|(sent, _)| !sent.is_pipelined);
        (whole.count() < MOST_AT_ONCE).then(|| self.urgent_at(now))
    }

    /// When one may leave without which none of the others might ever be answered.
    pub fn urgent_at(&self, now: Instant) -> Instant {
        self.out.last_key_value().map_or(now, |(_, (sent, _))| sent.at + FOLLOWED_AFTER)
    }

    pub fn begin<F>(&mut self, env: &Env, sent: Sent, call: impl FnOnce(InFlightCall) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if !self.is_empty() {
            env.count(if sent.is_pipelined { "orders_pipelined" } else { "slow_call_followed" });
        }
        self.latest.0 += 1;
        self.out.insert(self.latest, (sent, env.spawn(call(self.latest))));
    }

    pub fn end(&mut self, call_in_flight: InFlightCall) -> Sent {
        self.out.remove(&call_in_flight).expect("a call is answered once").0
    }
}
