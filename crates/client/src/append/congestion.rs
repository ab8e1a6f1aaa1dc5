//! Keeps a backlog of writes in the client, once a container has shown that it would only queue them.
//!
//! A host has room for a few seconds of appends. It turns the rest away after it has paid to receive them, and which ones is
//! luck. So after a late answer a client has a *congestion window* at that container, as in FAST TCP: in each round trip it
//! becomes what was stored in [`TARGET_WRITE_DELAY`], plus [`LEAST_WRITE_WINDOW_BYTES`]. Clients that meet the same delay
//! therefore come to have the same window. Prompt answers double it, and it is forgotten once nothing is waiting.

use std::time::Duration;

use anabranch_model::ContainerId;
use rustc_hash::FxHashMap;

use crate::tuning::{LEAST_WRITE_BURST_BYTES, LEAST_WRITE_WINDOW_BYTES, TARGET_WRITE_DELAY};

#[derive(Default)]
pub struct CongestionWindows(FxHashMap<ContainerId, Window>);

#[derive(Default)]
struct Window {
    flying_bytes: u64,
    /// `None` until an answer has been late.
    limit_bytes: Option<f64>,
    is_full: bool,
}

impl Window {
    fn update_is_full(&mut self) {
        let wanted_bytes = self.flying_bytes + if self.is_full { LEAST_WRITE_BURST_BYTES } else { 0 };
        self.is_full = self.limit_bytes.is_some_and(|limit_bytes| wanted_bytes as f64 >= limit_bytes);
    }

    fn resize(&mut self, stored_bytes: u64, took: Duration) {
        let least_bytes = LEAST_WRITE_WINDOW_BYTES as f64;
        if took > TARGET_WRITE_DELAY {
            let used_bytes = (self.flying_bytes + LEAST_WRITE_BURST_BYTES) as f64;
            self.limit_bytes =
                Some(self.limit_bytes.map_or(used_bytes, |it| it.min(used_bytes)).max(least_bytes));
        }
        if let Some(limit) = &mut self.limit_bytes {
            let growth = TARGET_WRITE_DELAY.div_duration_f64(took).min(2.0) - 1.0 + least_bytes / *limit;
            *limit = (*limit + stored_bytes as f64 * growth).max(least_bytes);
        }
    }
}

impl CongestionWindows {
    pub fn is_full(&self, container: ContainerId) -> bool {
        self.0.get(&container).is_some_and(|window| window.is_full)
    }

    pub fn note_sent(&mut self, container: ContainerId, bytes: u32) {
        if bytes > 0 {
            let window = self.0.entry(container).or_default();
            window.flying_bytes += u64::from(bytes);
            window.update_is_full();
        }
    }

    /// `stored_in` is `None` for a call that failed, whose time says nothing of the container's queue.
    pub fn note_answered(&mut self, container: ContainerId, bytes: u64, stored_in: Option<Duration>) {
        let Some(window) = self.0.get_mut(&container) else { return };
        stored_in.into_iter().for_each(|took| window.resize(bytes, took));
        window.flying_bytes = window.flying_bytes.saturating_sub(bytes);
        window.update_is_full();
    }

    /// For a container that has a new owner.
    pub fn open(&mut self, container: ContainerId) {
        self.0.entry(container).and_modify(|window| (window.limit_bytes, window.is_full) = (None, false));
    }

    /// For a container to which nothing is waiting to be sent.
    pub fn forget_if_idle(&mut self, container: ContainerId) {
        if self.0.get(&container).is_some_and(|window| window.flying_bytes == 0) {
            self.0.remove(&container);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CONTAINER: ContainerId = ContainerId(0);
    const CALL_BYTES: u32 = 16 << 10;

    /// Clients with endless backlogs, each of which begins by sending so many calls, share a container that stores 5 MB a
    /// second. Gives the calls that each has waiting there after a minute.
    fn calls_waiting<const N: usize>(first_calls: [usize; N]) -> [usize; N] {
        let (mut clients, mut queue) = (first_calls.map(|_| CongestionWindows::default()), VecDeque::new());
        let mut now = Duration::ZERO;
        for (client, calls) in first_calls.into_iter().enumerate() {
            queue.extend((0..calls).map(|_| (client, now)));
            clients[client].note_sent(CONTAINER, calls as u32 * CALL_BYTES);
        }
        while now < Duration::from_secs(60) {
            now += Duration::from_secs_f64(f64::from(CALL_BYTES) / 5e6);
            let (client, sent) = queue.pop_front().expect("the container is never idle");
            clients[client].note_answered(CONTAINER, CALL_BYTES.into(), Some(now - sent));
            for _ in 0..4 {
                if !clients[client].is_full(CONTAINER) {
                    clients[client].note_sent(CONTAINER, CALL_BYTES);
                    queue.push_back((client, now));
                }
            }
        }
        std::array::from_fn(|client| queue.iter().filter(|(it, _)| *it == client).count())
    }

    #[test]
    fn clients_come_to_share_a_short_queue_evenly_whoever_was_first() {
        let waiting = calls_waiting::<40>(std::array::from_fn(|client| if client == 0 { 1000 } else { 1 }));
        assert!(waiting.iter().all(|calls| (12..21).contains(calls)), "{waiting:?}");
    }

    #[test]
    fn only_a_late_success_sets_a_limit_and_prompt_answers_soon_lift_it() {
        let (mut windows, late) = (CongestionWindows::default(), Some(20 * TARGET_WRITE_DELAY));
        let mut window_after = |took| {
            let has_room = |windows: &mut CongestionWindows| {
                (!windows.is_full(CONTAINER)).then(|| windows.note_sent(CONTAINER, CALL_BYTES))
            };
            let calls = std::iter::from_fn(|| has_room(&mut windows)).take(1000).count();
            (0..calls).for_each(|_| windows.note_answered(CONTAINER, CALL_BYTES.into(), took));
            calls
        };
        let prompt = Some(Duration::ZERO);
        assert_eq!([prompt, None, late].map(&mut window_after), [1000; 3]);
        let windows = [prompt; 8].map(window_after);
        assert!(windows[0] < 20 && windows[7] == 1000, "{windows:?}");
    }
}
