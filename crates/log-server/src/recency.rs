//! Since when the server has kept reading the registry, and when each log was last known to end in a given ledger.
//!
//! A server that was cut off or paused has not seen what the registry held meanwhile, and cannot tell if that is lost.
//! The monotonic clock stands still while a machine is suspended, so uptime also counts the wall clock's leaps forward.
//! In a paused virtual machine both stand still, so the server also notes the registry's incarnations, which need no clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, LedgerNumber, LogId, Timestamp};
use anabranch_platform::Env;
use anabranch_registry::Incarnation;
use anabranch_wire::calls::log_server::{Recency, StillOpen};

/// The two clocks differ by less than this for want of precision, or while one is being slewed.
const LEAST_LEAP: Duration = Duration::from_millis(500);

/// The registry as the server began to start.
pub struct AtBoot {
    pub incarnations: Vec<Incarnation>,
    pub servers: usize,
}

/// Its times are uptimes.
pub struct Contacts {
    env: Env,
    boot: BootId,
    clocks: (Instant, Timestamp),
    uptime: Duration,
    /// The first and the last of the present run of reads.
    registry_reads: (Duration, Duration),
    /// The time between the last two reads.
    pace: Duration,
    back_at: Option<Duration>,
    still_open: BTreeMap<LogId, (LedgerNumber, Duration, Vec<Incarnation>)>,
    at_boot: AtBoot,
    incarnations: Vec<Incarnation>,
}

impl Contacts {
    /// A server has just written to the registry when it starts.
    pub fn new(env: &Env, boot: BootId, at_boot: AtBoot) -> Self {
        let (uptime, registry_reads, pace, back_at, still_open) = Default::default();
        let clocks = (env.now(), env.wall_clock());
        let (env, incarnations) = (env.clone(), at_boot.incarnations.clone());
        Self { env, boot, clocks, uptime, registry_reads, pace, back_at, still_open, at_boot, incarnations }
    }

    pub fn note_incarnations(&mut self, incarnations: Vec<Incarnation>) {
        if !incarnations.is_empty() {
            self.incarnations = incarnations;
        }
    }

    pub fn note_registry_read(&mut self) {
        let now = self.uptime();
        let gap = now - self.registry_reads.1;
        if gap > Recency::LONGEST_GAP.max(2 * self.pace) {
            self.back_at = Some(now);
        }
        (self.registry_reads, self.pace) = ((self.reading_since(now), now), gap);
    }

    /// Whether it had only just got the registry back at the last read. One that is always slow has not been away.
    pub fn is_just_back(&self) -> bool {
        self.back_at.is_some_and(|at| self.registry_reads.1 - at < Recency::LONGEST_GAP)
    }

    pub fn note_still_open(&mut self, log: LogId, word: &StillOpen) {
        if let Some(&(_, uptime)) = word.as_of.iter().find(|(boot, _)| *boot == self.boot) {
            let known = self.still_open.entry(log).or_default();
            if (word.ledger, uptime) >= (known.0, known.1) {
                *known = (word.ledger, uptime, word.incarnations.clone());
            }
        }
    }

    pub fn recency(&mut self, log: LogId) -> Recency {
        let uptime = self.uptime();
        let word = self.still_open.get(&log).cloned();
        Recency {
            uptime,
            registry_read_for: uptime - self.reading_since(uptime),
            still_open: word
                .map(|(ledger, at, incarnations)| (ledger, uptime.saturating_sub(at), incarnations)),
            incarnations: self.incarnations.clone(),
            incarnations_at_boot: self.at_boot.incarnations.clone(),
            servers_at_boot: self.at_boot.servers,
        }
    }

    fn uptime(&mut self) -> Duration {
        let now = (self.env.now(), self.env.wall_clock());
        let before = std::mem::replace(&mut self.clocks, now);
        let (passed, by_wall_clock) = (now.0 - before.0, now.1.since(before.1));
        self.uptime += if by_wall_clock > passed + LEAST_LEAP { by_wall_clock } else { passed };
        self.uptime
    }

    fn reading_since(&self, now: Duration) -> Duration {
        let (first, last) = self.registry_reads;
        if now - last > Recency::LONGEST_GAP { now } else { first }
    }
}
