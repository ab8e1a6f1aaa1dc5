//! A link that works, but badly.

use std::time::Duration;

use fastrand::Rng;

use crate::clock::{Micros, micros};

/// When a packet arrives that its link cannot carry.
pub(crate) const NEVER: Micros = Micros::MAX;
/// The least that Linux waits before it sends a lost packet again.
pub(crate) const RETRANSMIT_AFTER: Micros = 200_000;

/// What befalls the packets that go one way between two nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairment {
    /// Added to each.
    pub delay: Duration,
    /// A lost datagram is gone. A lost write is sent again later, and holds up all behind it.
    pub loss_chance: f64,
    /// A larger datagram is lost, and a larger write stalls its connection until the link is mended. Connecting
    /// works, and so do connections that carry only small writes.
    pub largest_packet_bytes: Option<usize>,
}

impl Impairment {
    pub(crate) fn write_delay(&self, bytes: usize, rng: &mut Rng) -> Micros {
        match self.datagram_delay(bytes, rng) {
            Some(delay) => delay,
            None if self.is_too_large(bytes) => NEVER,
            None => micros(self.delay) + RETRANSMIT_AFTER,
        }
    }

    /// Returns `None` if it is lost.
    pub(crate) fn datagram_delay(&self, bytes: usize, rng: &mut Rng) -> Option<Micros> {
        (!self.is_too_large(bytes) && rng.f64() >= self.loss_chance).then(|| micros(self.delay))
    }

    fn is_too_large(&self, bytes: usize) -> bool {
        self.largest_packet_bytes.is_some_and(|largest| bytes > largest)
    }
}
