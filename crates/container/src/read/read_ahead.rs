//! Decides how far to fetch ahead of each reader that has had to go to long-term storage.
//!
//! A reader gets a *window* at its first miss. Whenever it is halfway through, the window moves on and doubles, so a fast
//! reader soon has enough under way to hide the storage's latency. A slow reader's window expires, and begins small again.
//!
//! What is fetched must stay in the cache until it is read. So the readers that have windows share a budget evenly.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::Offset;

use super::Origin;
use crate::tuning::{FIRST_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES, READ_AHEAD_LASTS};

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// By where each begins. One client may read a segment in several places.
    windows: BTreeMap<(Origin, Offset), Window>,
}

struct Window {
    bytes: u64,
    opened: Instant,
}

impl ReadAhead {
    /// A reader has come to `offset`. Gives how much to fetch from there on, and how much of the cache that may take.
    pub fn advance(
        &mut self,
        (origin, offset): (Origin, Offset),
        has_missed: bool,
        budget_bytes: u64,
        now: Instant,
    ) -> Option<(u64, u64)> {
        let is_live = |window: &Window| now < window.opened + READ_AHEAD_LASTS;
        let last = self.windows.range((origin, Offset(0))..=(origin, offset)).next_back();
        let bytes =
            match last.filter(|((_, start), window)| offset <= *start + window.bytes && is_live(window)) {
                Some((&(_, start), window)) if offset < start + window.bytes / 2 => return None,
                Some((&key, _)) => 2 * self.windows.remove(&key)?.bytes,
                None if has_missed => 0,
                None => return None,
            };
        self.windows.retain(|_, window| is_live(window));
        let share_bytes = (budget_bytes / (self.windows.len() as u64 + 1)).min(MAX_READ_AHEAD_BYTES);
        let bytes = bytes.max(FIRST_READ_AHEAD_BYTES).min(share_bytes);
        self.windows.insert((origin, offset), Window { bytes, opened: now });
        Some((bytes, share_bytes))
    }

    /// The reader's share was used up at `end`, since its blocks hold other segments' bytes too.
    pub fn cut_short(&mut self, (origin, start): (Origin, Offset), end: Offset) {
        self.windows.entry((origin, start)).and_modify(|window| window.bytes = end - start);
    }
}
