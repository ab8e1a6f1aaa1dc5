//! When a relay's gathered appends leave for their owner.
//!
//! Waiting until just before the owner's beat costs nothing, since they would wait there anyway. But that holds only
//! if the clocks agree and the way is short: a call that misses the beat has waited twice. So such calls are timed,
//! and while too many are answered late, appends leave almost at once.

use std::time::{Duration, Instant};

use anabranch_platform::Env;

use crate::Settings;
use crate::beat::Beat;

/// A call leaves this share of a beat before the owner will write.
const LEADS_PER_BEAT: u32 = 4;
const HASTY_CALLS_PER_BEAT: u32 = 8;
/// How long it is until the beat is tried again. That doubles each time that it fails at once.
const SHORTEST_HASTE: Duration = Duration::from_secs(1);
const LONGEST_HASTE: Duration = Duration::from_secs(16);
/// It takes this many punctual calls to make up for a late one.
const LATE_DEBT: u32 = 8;
const MOST_DEBT: u32 = 2 * LATE_DEBT;

pub(crate) struct Departures {
    beat: Beat,
    hasty_beat: Beat,
    late_after: Duration,
    debt: u32,
    haste: Duration,
    hasty_until: Option<Instant>,
}

impl Departures {
    pub fn new(&Settings { gather, relay_gather, .. }: &Settings) -> Self {
        Self {
            beat: Beat::new(relay_gather, gather / LEADS_PER_BEAT),
            hasty_beat: Beat::new(relay_gather / HASTY_CALLS_PER_BEAT, Duration::ZERO),
            late_after: gather,
            debt: 0,
            haste: SHORTEST_HASTE,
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
        if debt == 0 {
            self.haste = SHORTEST_HASTE;
        } else if debt > MOST_DEBT && !self.is_hasty(env.now()) {
            env.count("relay_left_the_beat");
            self.hasty_until = Some(env.now() + self.haste);
            self.haste = LONGEST_HASTE.min(2 * self.haste);
        }
    }
}
