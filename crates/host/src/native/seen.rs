//! Tells a datagram's first copy from later ones. All shards share this, since a copy may come to any of them.

use std::time::Instant;

use anabranch_wire::datagram::{DatagramId, REPEATS_IGNORED_FOR};
use parking_lot::Mutex;

/// Each has a lock of its own, so that shards seldom wait for each other.
const STRIPES: usize = 64;

/// Without security a client chooses these ids, so the hash has a random key. Nothing depends on their order.
pub(super) type Ids = ahash::AHashSet<DatagramId>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Novelty {
    First,
    Repeat,
    /// The process that had this port a moment ago may have seen it.
    Unknown,
}

/// The datagrams of the last [`REPEATS_IGNORED_FOR`], and some earlier ones.
pub(super) struct Seen(Vec<Mutex<Stripe>>);

impl Seen {
    pub fn new(now: Instant) -> Self {
        Self((0..STRIPES).map(|_| Stripe::new(now).into()).collect())
    }

    pub fn note(&self, id: DatagramId, now: Instant) -> Novelty {
        self.0[id.0 as usize % STRIPES].lock().note(id, now)
    }
}

#[repr(align(64))]
struct Stripe {
    newer: Ids,
    newer_since: Instant,
    /// `None` until this process has run for that long.
    older: Option<Ids>,
}

impl Stripe {
    fn new(now: Instant) -> Self {
        Self { newer: Ids::default(), newer_since: now, older: None }
    }

    fn note(&mut self, id: DatagramId, now: Instant) -> Novelty {
        if now >= self.newer_since + REPEATS_IGNORED_FOR {
            let next = Ids::with_capacity(self.newer.len());
            (self.older, self.newer_since) = (Some(std::mem::replace(&mut self.newer, next)), now);
        }
        match (self.newer.insert(id), &self.older) {
            (true, None) => Novelty::Unknown,
            (true, Some(older)) if !older.contains(&id) => Novelty::First,
            _ => Novelty::Repeat,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::Novelty::{First, Repeat, Unknown};
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_datagram_is_known_to_be_the_first_only_if_none_like_it_can_have_come_in_the_last_second() {
        let start = Instant::now();
        let mut seen = Stripe::new(start);
        let arrivals = [(1, 900), (1, 950), (2, 1000), (1, 1899), (2, 1999), (3, 2000), (3, 9000), (2, 9000)];
        let novelties = arrivals.map(|(id, ms)| seen.note(DatagramId(id), start + Duration::from_millis(ms)));
        assert_eq!(novelties, [Unknown, Repeat, First, Repeat, Repeat, First, Repeat, First]);
    }
}
