//! Ends a long transaction's input a little before its tick.
//!
//! Output that is sent at the tick must take the log, and costs a wide transaction a second call to every host. So a worker
//! that has time to spare leaves the last input for its next transaction, and sends all its output at once, at its *cut-off*.
//! The commit then has nothing to flush. The price is that an event takes that much longer through the stage, on average.

use std::time::{Duration, Instant};

use crate::tuning::{CUT_OFF_BEFORE, CUT_OFFS_PER_INTERVAL};

pub struct CutOff {
    /// `None` once it has come, or if there is to be none.
    pub at: Option<Instant>,
    /// How much more time the stage may spend on batches, and still have time to spare.
    spare: Duration,
    is_in_force: bool,
}

impl CutOff {
    pub fn new(tick: Instant, commit_every: Duration) -> Self {
        let at = tick
            .checked_sub(CUT_OFF_BEFORE)
            .filter(|_| commit_every >= CUT_OFF_BEFORE * CUT_OFFS_PER_INTERVAL);
        Self { at, spare: commit_every / 2, is_in_force: false }
    }

    pub fn on_batch(&mut self, took: Duration) {
        self.spare = self.spare.saturating_sub(took);
    }

    /// Whether input must wait for the tick. `send_rest` is called once, and says whether the output was worth this.
    pub fn holds_input(&mut self, now: Instant, send_rest: impl FnOnce() -> bool) -> bool {
        if self.at.take_if(|at| *at <= now).is_some() {
            self.is_in_force = !self.spare.is_zero() && send_rest();
        }
        self.is_in_force
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SECOND, some_instant};

    /// Whether input is held a second before the tick, and half a second before it.
    fn holds(interval_s: u32, busy_s: u32, is_worthwhile: bool) -> [bool; 2] {
        let tick = some_instant() + SECOND * interval_s;
        let mut cut_off = CutOff::new(tick, SECOND * interval_s);
        cut_off.on_batch(SECOND * busy_s);
        [SECOND, SECOND / 2].map(|before| cut_off.holds_input(tick - before, || is_worthwhile))
    }

    #[test]
    fn input_is_held_only_for_long_ticks_with_time_to_spare_and_enough_output() {
        assert_eq!(holds(10, 4, true), [false, true]);
        assert_eq!([holds(5, 0, true), holds(10, 6, true), holds(10, 0, false)], [[false; 2]; 3]);
    }
}
