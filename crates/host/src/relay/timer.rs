//! When a relay's gathered appends leave for their owner.
//!
//! Waiting until just before the owner's beat costs nothing, since they would wait there anyway. But that holds only
//! if the clocks agree and the way is short: a call that misses the beat has waited twice. So such calls are timed,
//! and while too many are answered late, appends leave almost at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container::{Beat, FlushTimer};
use anabranch_platform::Env;

use crate::Settings;
use crate::tuning::{HASTY_CALLS_PER_BEAT, HASTY_FOR, LATE_DEBT, MOST_DEBT, RELAY_LEADS_PER_BEAT};

pub(crate) struct RelayTimer {
    beat: FlushTimer,
    hasty_beat: FlushTimer,
    late_after: Duration,
    debt: u32,
    hasty_until: Option<Instant>,
}

impl RelayTimer {
    pub fn new(&Settings { gather, relay_gather, .. }: &Settings, beat: &Arc<Beat>) -> Self {
        Self {
            beat: FlushTimer::new(beat, relay_gather, gather / RELAY_LEADS_PER_BEAT),
            hasty_beat: FlushTimer::new(beat, relay_gather / HASTY_CALLS_PER_BEAT, Duration::ZERO),
            late_after: gather,
            debt: 0,
            hasty_until: None,
        }
    }

    pub fn is_hasty(&self, now: Instant) -> bool {
        self.hasty_until.is_some_and(|until| now < until)
    }

    /// Gives when a call may leave. If that is now it gives `None`, and the call is taken to have left.
    pub fn wait_until(&mut self, env: &Env) -> Option<Instant> {
        let beat = if self.is_hasty(env.now()) { &mut self.hasty_beat } else { &mut self.beat };
        if beat.take(env) { None } else { beat.next() }
    }

    /// Notes the answer to a call that had waited for the beat.
    pub fn note_answer(&mut self, env: &Env, took: Duration) {
        let debt = if took > self.late_after { self.debt + LATE_DEBT } else { self.debt.saturating_sub(1) };
        self.debt = debt.min(MOST_DEBT);
        if debt > MOST_DEBT && !self.is_hasty(env.now()) {
            env.count("relay_left_the_beat");
            self.hasty_until = Some(env.now() + HASTY_FOR);
        }
    }
}
