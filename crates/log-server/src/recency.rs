//! Since when the server has kept reading the registry, and when each log was last known to end in a given ledger.
//!
//! A server that was cut off or paused has not seen what the registry held meanwhile, and cannot tell if that is lost.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, LedgerNumber, LogId};
use anabranch_wire::calls::log_server::{Recency, StillOpen};

pub struct Contacts {
    boot: BootId,
    started: Instant,
    /// The first and the last of the present run of reads.
    registry_reads: (Instant, Instant),
    /// With the uptime at which it was so.
    still_open: BTreeMap<LogId, (LedgerNumber, Duration)>,
}

impl Contacts {
    /// A server has just written to the registry when it starts.
    pub fn new(boot: BootId, now: Instant) -> Self {
        Self { boot, started: now, registry_reads: (now, now), still_open: BTreeMap::new() }
    }

    pub fn note_registry_read(&mut self, now: Instant) {
        self.registry_reads = (self.reading_since(now), now);
    }

    /// Whether it has only just got the registry back.
    pub fn is_just_back(&self, now: Instant) -> bool {
        let since = self.reading_since(now);
        since > self.started && now - since < Recency::LONGEST_GAP
    }

    pub fn note_still_open(&mut self, log: LogId, word: &StillOpen) {
        if let Some(&(_, uptime)) = word.as_of.iter().find(|(boot, _)| *boot == self.boot) {
            let known = self.still_open.entry(log).or_default();
            *known = (word.ledger, uptime).max(*known);
        }
    }

    pub fn recency(&self, log: LogId, now: Instant) -> Recency {
        let uptime = now - self.started;
        let still_open = self.still_open.get(&log).map(|&(ledger, at)| (ledger, uptime.saturating_sub(at)));
        Recency { uptime, registry_read_for: now - self.reading_since(now), still_open }
    }

    fn reading_since(&self, now: Instant) -> Instant {
        let (first, last) = self.registry_reads;
        if now - last > Recency::LONGEST_GAP { now } else { first }
    }
}
