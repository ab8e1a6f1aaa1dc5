//! How much transactions may have on its way to the log.
//!
//! Other appends wait behind it, so it should be little. But a fixed amount would cap the rate at that much for each
//! round trip, however idle the network. So entries are timed, and the window is what would take twice as long as a
//! small entry does. It grows where time goes on distance, and stays small where it goes on bytes.

use std::time::{Duration, Instant};

use anabranch_model::Lsn;

/// Others' traffic in a shared queue looks like distance too, so growth has a limit.
const MOST_GROWTH: u64 = 4;
/// Appends outside transactions may have this many of the least windows in flight, beyond the window.
const DIRECT_WINDOWS: u64 = 3;
/// An entry is small if it and those ahead of it are within this share of the least window.
const SMALL_SHARE: u64 = 4;
/// After so many others, the window is narrowed for two entries: one to drain it, and one to time.
const LARGE_IN_A_ROW: u32 = 30;
/// A new owner finds every commit waiting for it, with all that could not be written meanwhile.
const WIDE_AT_FIRST_FOR: Duration = Duration::from_secs(2);

pub(super) struct Window {
    wide_until: Option<Instant>,
    least_bytes: u64,
    bytes: u64,
    small_latency: Option<Duration>,
    large_in_a_row: u32,
    timed: Option<Timed>,
}

struct Timed {
    until: Lsn,
    sent: Instant,
    flying_bytes: u64,
}

impl Window {
    pub fn new(least_bytes: u64, now: Instant) -> Self {
        Self {
            wide_until: Some(now + WIDE_AT_FIRST_FOR),
            least_bytes,
            bytes: least_bytes,
            small_latency: None,
            large_in_a_row: 0,
            timed: None,
        }
    }

    pub fn bytes(&self) -> u64 {
        match self.wide_until {
            Some(_) => self.widest_bytes(),
            None if self.large_in_a_row < LARGE_IN_A_ROW => self.bytes,
            None => self.small_bytes(),
        }
    }

    pub fn direct_bytes(&self) -> u64 {
        self.bytes.max(self.bytes()) + DIRECT_WINDOWS * self.least_bytes
    }

    fn widest_bytes(&self) -> u64 {
        MOST_GROWTH * self.least_bytes
    }

    fn small_bytes(&self) -> u64 {
        self.least_bytes.div_ceil(SMALL_SHARE)
    }

    /// Notes that the entries before `until` have just been sent, and that `flying_bytes` are not yet durable.
    pub fn note_sent(&mut self, until: Lsn, flying_bytes: u64, now: Instant) {
        if self.wide_until.is_none() {
            self.timed.get_or_insert(Timed { until, sent: now, flying_bytes });
        }
    }

    pub fn note_durable(&mut self, durable: Lsn, now: Instant) {
        self.wide_until.take_if(|until| *until <= now);
        let Some(Timed { sent, flying_bytes, .. }) = self.timed.take_if(|it| it.until <= durable) else {
            return;
        };
        let latency = now - sent;
        let was_narrowed = self.large_in_a_row > LARGE_IN_A_ROW;
        if flying_bytes <= self.small_bytes() || was_narrowed {
            let before = self.small_latency.filter(|_| !was_narrowed).unwrap_or(latency);
            self.small_latency = Some((before + latency) / 2);
            self.large_in_a_row = 0;
        } else {
            let ratio = self.small_latency.unwrap_or_default().div_duration_f64(latency);
            let fitting_bytes = (2.0 * ratio * flying_bytes as f64) as u64;
            let fitting_bytes = fitting_bytes.clamp(self.least_bytes, self.widest_bytes());
            self.bytes = self.bytes.midpoint(fitting_bytes);
            self.large_in_a_row += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    const MEGABYTE: u64 = 1_000_000;

    /// The mean size of a window that is kept full, on each path in turn: its round trip in ms, and its MB/s.
    fn megabytes_on<const N: usize>(paths: [(f64, f64); N]) -> [u64; N] {
        let mut now = World::run(0, async |world| world.env().now());
        let mut window = Window::new(MEGABYTE, now);
        assert_eq!(window.bytes(), MOST_GROWTH * MEGABYTE);
        paths.map(|(round_trip_ms, rate)| {
            let round = |_| {
                let bytes = window.bytes();
                window.note_sent(Lsn(0), bytes, now);
                now += Duration::from_secs_f64(round_trip_ms / 1e3 + bytes as f64 / 1e6 / rate);
                window.note_durable(Lsn(0), now);
                bytes
            };
            let sizes: Vec<_> = (0..1000).map(round).collect();
            (sizes[500..].iter().sum::<u64>() / 500 + MEGABYTE / 2) / MEGABYTE
        })
    }

    #[test]
    fn it_grows_with_distance_up_to_a_limit_and_shrinks_again_for_a_near_or_slow_log() {
        assert_eq!(megabytes_on([(0.5, 500.0), (4.0, 500.0), (80.0, 500.0), (8.0, 20.0)]), [1, 2, 4, 1]);
    }
}
