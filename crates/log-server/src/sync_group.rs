//! Says which logs a sync should wait a moment for: those that came along last time.
//!
//! Busy owners write on a common beat, so their entries arrive a millisecond or so apart. Syncing each alone costs
//! several times the CPU, and the last would wait for the others' syncs anyway. A log that is late, or whose clock
//! disagrees, is waited for once, and not again until it has come along by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_model::LogId;

/// Entries that arrive less than this far apart have come together.
const TOGETHER: Duration = Duration::from_millis(2);
const LONGEST_WAIT: Duration = Duration::from_millis(1);
/// A log that writes less often than this is not busy.
const LONGEST_BEAT: Duration = Duration::from_millis(50);
/// A larger entry was probably sent for being full, and one without events decides something. Neither is on the beat.
const PATIENT_BODY_BYTES: std::ops::Range<u32> = 1..384 << 10;

#[derive(Default)]
pub struct SyncGroup {
    arrived: BTreeMap<LogId, Instant>,
    /// When the first entry since the last sync arrived.
    began: Option<Instant>,
    awaited: BTreeSet<LogId>,
}

impl SyncGroup {
    pub fn note_arrival(&mut self, log: LogId, body_bytes: u32, now: Instant) {
        let is_first = self.began.is_none();
        self.began.get_or_insert(now);
        let together = if anabranch_platform::xon!("X_GROUP") { Duration::from_micros(450) } else { TOGETHER };
 if !PATIENT_BODY_BYTES.contains(&body_bytes) && !(anabranch_platform::xon!("X_GROUP") && body_bytes == 0) {
            return self.awaited.clear();
        }
        self.awaited.remove(&log);
        let earlier = self.arrived.insert(log, now);
        if let Some(earlier) = earlier.filter(|earlier| is_first && now < *earlier + LONGEST_BEAT) {
            let came_along = |at: Instant| at < earlier + together && earlier < at + together;
            let missing = self.arrived.iter().filter(|(_, at)| came_along(**at) && now > **at + together);
            self.awaited = missing.map(|(log, _)| *log).collect();
        }
    }

    /// How much longer the next sync should wait, unless the missing logs come first.
    pub fn rpc_timeout(&self, now: Instant) -> Option<Duration> {
        let began = self.began.filter(|_| !self.awaited.is_empty())?;
        (began + if anabranch_platform::xon!("X_GROUP") { Duration::from_micros(300) } else { LONGEST_WAIT }).checked_duration_since(now)
    }

    pub fn note_sync(&mut self) {
        self.began = None;
        self.awaited.clear();
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::ContainerId;

    use super::*;

    /// Gives, for each arrival of (microsecond, log, bytes), whether the sync is held back after it.
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn holds<const N: usize>(arrivals: [(u64, u32, u32); N]) -> [bool; N] {
        let (mut sync_group, start) = (SyncGroup::default(), Instant::now());
        let mut was_held = false;
        arrivals.map(|(at_us, log, body_bytes)| {
            let now = start + Duration::from_micros(at_us);
            if !was_held || sync_group.rpc_timeout(now).is_none() {
                sync_group.note_sync();
            }
            sync_group.note_arrival(LogId::Container(ContainerId(log as _)), body_bytes, now);
            was_held = sync_group.rpc_timeout(now).is_some();
            was_held
        })
    }

    #[test]
    fn logs_that_came_together_share_the_next_sync_in_any_order() {
        let arrivals = [(0, 0, 9), (300, 1, 9), (900, 2, 9), (10_000, 2, 9), (10_200, 0, 9), (10_700, 1, 9)];
        assert_eq!(holds(arrivals), [false, false, false, true, true, false]);
    }

    #[test]
    fn a_log_that_stops_or_drifts_away_is_waited_for_once() {
        assert_eq!(
            holds([(0, 0, 9), (300, 1, 9), (10_000, 0, 9), (20_000, 0, 9)]),
            [false, false, true, false]
        );
        let drifted =
            [(0, 0, 9), (300, 1, 9), (10_000, 0, 9), (13_000, 1, 9), (20_000, 0, 9), (23_000, 1, 9)];
        assert_eq!(holds(drifted), [false, false, true, false, false, false]);
    }

    #[test]
    fn an_entry_that_is_full_or_has_no_events_ends_the_wait() {
        for bytes in [0, 512 << 10] {
            let arrivals = [(0, 0, 9), (300, 1, 9), (10_000, 0, 9), (10_100, 2, bytes), (10_200, 3, 9)];
            assert_eq!(holds(arrivals), [false, false, true, false, false]);
        }
    }

    #[test]
    fn a_quiet_log_waits_for_nobody() {
        assert_eq!(holds([(0, 0, 9), (300, 1, 9), (1_000_000, 0, 9)]), [false; 3]);
    }
}
