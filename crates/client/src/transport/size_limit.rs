//! Learns that a path drops large datagrams, as a tunnel does that lowers the MTU and sends no ICMP.
//!
//! Small datagrams get through meanwhile, so the hosts' circuit breakers never stay open. Here an answer speaks only for
//! sizes up to its own request's. All hosts share the limit, since the narrow link is nearly always the client's own.
//! Nothing is sent to find it out: the writes that are lost show it, and one is risked again whenever a pause has ended.

use std::time::{Duration, Instant};

use crate::tuning::{ALWAYS_CARRIED_BYTES, DATAGRAM_TRIES, LONGEST_SIZE_LIMIT, PROBE_INTERVAL};

#[derive(Default)]
pub struct SizeLimit(Option<Losses>);

/// Of large writes, since one as large as the smallest of them was answered.
struct Losses {
    smallest_bytes: usize,
    /// Those that were in flight together count once.
    count: u32,
    /// When the last was noticed. The limit lasts for `pause` from then.
    noticed_at: Instant,
    pause: Duration,
}

impl SizeLimit {
    pub fn allows(&self, bytes: usize, now: Instant) -> bool {
        self.0.as_ref().is_none_or(|it| bytes < it.smallest_bytes || now >= it.noticed_at + it.pause)
    }

    pub fn on_answered(&mut self, bytes: usize) {
        self.0.take_if(|losses| bytes >= losses.smallest_bytes);
    }

    /// The host has said that it lacks the write. If that word was slow, the path may be congested and not merely long,
    /// and a connection would add to the packets. So it then takes more losses.
    pub fn on_lost(&mut self, bytes: usize, is_prompt: bool, sent: Instant, now: Instant) {
        if bytes <= ALWAYS_CARRIED_BYTES {
            return;
        }
        let first = Losses { smallest_bytes: bytes, count: 0, noticed_at: sent, pause: Duration::ZERO };
        let losses = self.0.get_or_insert(first);
        losses.smallest_bytes = losses.smallest_bytes.min(bytes);
        if sent >= losses.noticed_at {
            (losses.count, losses.noticed_at) = (losses.count + 1, now);
            if losses.count >= if is_prompt { DATAGRAM_TRIES } else { 2 * DATAGRAM_TRIES } {
                losses.pause = (4 * losses.pause).clamp(PROBE_INTERVAL, LONGEST_SIZE_LIMIT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SECOND, some_instant};

    #[test]
    fn a_size_that_is_lost_is_risked_ever_more_seldom_until_it_gets_through() {
        let (mut limit, start, mut risked) = (SizeLimit::default(), some_instant(), Vec::new());
        for (at, now) in (0..1000).map(|at| (at, start + SECOND * at)) {
            if limit.allows(1300, now) {
                risked.push(at);
                (0..5).for_each(|_| limit.on_lost(1300, true, now, now + SECOND / 10));
            }
            assert!(limit.allows(1200, now));
            limit.on_answered(1200);
        }
        assert_eq!(risked, [0, 1, 2, 4, 9, 26, 91, 348, 949]);
        limit.on_answered(1300);
        assert!(limit.allows(1400, start + SECOND * 1000));
    }

    #[test]
    fn the_loss_of_small_writes_sets_no_limit() {
        let (mut limit, start) = (SizeLimit::default(), some_instant());
        (0..20).map(|at| start + SECOND * at).for_each(|now| limit.on_lost(300, true, now, now));
        assert!(limit.allows(300, start + SECOND * 19));
    }
}
