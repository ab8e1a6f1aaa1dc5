//! What the server can tell a takeover of when each log was last known to end in a given ledger.
//!
//! "When" is said by the registry's incarnations, and not by a clock, which stands still in a paused virtual machine.

use std::collections::BTreeMap;

use anabranch_model::LogId;
use anabranch_registry::{Incarnation, Registry};
use anabranch_wire::calls::log_server::{Recency, StillOpen};

/// The registry as the server began to start.
pub struct AtBoot {
    pub incarnations: Vec<Incarnation>,
}

pub struct Contacts {
    registry: Registry,
    still_open: BTreeMap<LogId, StillOpen>,
    at_boot: AtBoot,
}

impl Contacts {
    pub fn new(registry: &Registry, at_boot: AtBoot) -> Self {
        registry.keep_incarnations_known();
        Self { registry: registry.clone(), still_open: BTreeMap::new(), at_boot }
    }

    /// A word is true however late it arrives.
    pub fn note_still_open(&mut self, log: LogId, word: &StillOpen) {
        if self.still_open.get(&log).is_none_or(|known| word.ledger >= known.ledger) {
            self.still_open.insert(log, word.clone());
        }
    }

    pub fn recency(&self, log: LogId) -> Recency {
        Recency {
            still_open: self.still_open.get(&log).cloned(),
            incarnations: self.registry.known_incarnations(),
            incarnations_at_boot: self.at_boot.incarnations.clone(),
        }
    }
}
