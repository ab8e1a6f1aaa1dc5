//! How long a verdict stands after its evidence has gone.
//!
//! A node without load may look well and be sick again as soon as it has some. So each relapse doubles the time.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::{Duration, Instant};

use anabranch_wire::calls::health::Component;

const MOST_DOUBLINGS: u32 = 3;

pub struct Quarantine {
    shortest: Duration,
    /// Each is kept for a while after it has ended.
    terms: BTreeMap<Component, Term>,
}

struct Term {
    ends: Instant,
    relapses: u32,
    has_wavered: bool,
    has_looked_well: bool,
    was_lifted: bool,
}

impl Quarantine {
    pub fn new(shortest: Duration) -> Self {
        Self { shortest, terms: BTreeMap::new() }
    }

    /// Begins a node's quarantine, or prolongs it.
    pub fn record_unwell(&mut self, node: &Component, now: Instant) {
        let shortest = self.shortest;
        self.terms.retain(|_, term| now < term.ends + shortest * (1 << MOST_DOUBLINGS));
        let first = Term {
            ends: now + shortest,
            relapses: 0,
            has_wavered: false,
            has_looked_well: false,
            was_lifted: false,
        };
        let term = self.terms.entry(node.clone()).or_insert(first);
        term.relapses += u32::from(take(&mut term.was_lifted));
        term.has_wavered |= take(&mut term.has_looked_well);
        // Evidence that comes and goes within one quarantine is one lasting fault, and adds nothing to a real relapse.
        let doublings = term.relapses.clamp(term.has_wavered.into(), MOST_DOUBLINGS);
        // Observers take one such span to forget their complaints, and that counts toward the time.
        term.ends = term.ends.max(now + shortest * ((1 << doublings) - 1));
    }

    /// Returns whether its quarantine is over.
    pub fn record_well(&mut self, node: &Component, now: Instant) -> bool {
        self.terms.get_mut(node).is_none_or(|term| {
            (term.has_looked_well, term.was_lifted) = (true, now >= term.ends);
            term.was_lifted
        })
    }
}
