//! Keeps a batch without a producer id from being stored behind what its producer has sent since, through another leader.

use std::time::Instant;

use crate::tuning::{SHORTEST_CLIENT_TIMEOUT, SHORTEST_OVERTAKING};

/// That of one partition.
#[derive(Default)]
pub struct Overtaking {
    /// A batch that arrived before this may have been given up.
    until: Option<Instant>,
    has_caught_up: bool,
}

impl Overtaking {
    /// A batch of another leader's has been counted. While a partition is first counted, that is most likely an old one.
    pub fn note_other_leader(&mut self, now: Instant) {
        let least_wait = if self.has_caught_up { SHORTEST_OVERTAKING } else { SHORTEST_CLIENT_TIMEOUT };
        self.until = now.checked_sub(least_wait);
    }

    /// Call it only when the partition has been counted to its end.
    pub fn may_have_overtaken(&mut self, arrived_at: Option<Instant>) -> bool {
        self.has_caught_up = true;
        arrived_at.zip(self.until).is_some_and(|(arrived_at, until)| arrived_at < until)
    }
}
