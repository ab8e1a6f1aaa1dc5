//! How long a container's open batch waits for company.
//!
//! Each write to the log costs the cluster as much as a few dozen appends, so a busy container writes on a beat. It
//! writes on the half beat too for the controller, and for Kafka's clients, which have few requests in flight. It writes at
//! once for a caller that has the log to itself, or if the batch is full and others are waiting for it to go, or if a Kafka
//! producer can send no more until it has gone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Env;

use crate::beat::Beat;
use crate::flush_timer::FlushTimer;

pub(crate) struct GroupCommit {
    beat: FlushTimer,
    half_beat: FlushTimer,
    last_ended: Instant,
    /// Of this batch, and of the last.
    calls: usize,
    last_calls: usize,
    is_pressing: bool,
    pub is_urgent: bool,
}

impl GroupCommit {
    pub fn new(env: &Env, beat: &Arc<Beat>) -> Self {
        let period = beat.longest();
        let [beat, half_beat] =
            [period, period / 2].map(|period| FlushTimer::new(beat, period, Duration::ZERO));
        Self {
            beat,
            half_beat,
            last_ended: env.now(),
            calls: 0,
            last_calls: 0,
            is_pressing: false,
            is_urgent: false,
        }
    }

    pub fn add(&mut self, is_pressing: bool) {
        self.calls += 1;
        self.is_pressing |= is_pressing;
    }

    pub fn ends_at(&self, is_log_idle: bool, is_full: bool) -> Instant {
        let is_alone = self.calls == 1 && self.last_calls <= 1;
        let beat = if self.is_pressing { &self.half_beat } else { &self.beat };
        beat.next()
            .filter(|_| !(is_log_idle && (is_alone || is_full || self.is_urgent)))
            .unwrap_or(self.last_ended)
    }

    /// Gives the number of calls that were gathered.
    pub fn end(&mut self, env: &Env) -> usize {
        self.beat.take(env);
        self.half_beat.take(env);
        (self.last_ended, self.last_calls, self.calls, self.is_pressing) = (env.now(), self.calls, 0, false);
        self.is_urgent = false;
        self.last_calls
    }
}
