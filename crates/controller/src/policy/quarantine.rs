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
    doublings: u32,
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
        let first = Term { ends: now + shortest, doublings: 0, has_looked_well: false, was_lifted: false };
        let term = self.terms.entry(node.clone()).or_insert(first);
        // Evidence that comes and goes within one quarantine is one lasting fault, and counts as one relapse at most.
        let (has_looked_well, was_lifted) = (take(&mut term.has_looked_well), take(&mut term.was_lifted));
        if was_lifted || (has_looked_well && term.doublings == 0) {
            term.doublings = MOST_DOUBLINGS.min(term.doublings + 1);
        }
        // Observers take one such span to forget their complaints, and that counts toward the time.
        term.ends = term.ends.max(now + shortest * ((1 << term.doublings) - 1));
    }

    /// Returns whether its quarantine is over.
    pub fn record_well(&mut self, node: &Component, now: Instant) -> bool {
        self.terms.get_mut(node).is_none_or(|term| {
            (term.has_looked_well, term.was_lifted) = (true, now >= term.ends);
            term.was_lifted
        })
    }
}
