//! Lets a chore that frees long-term storage use a full log's reserve, ever more seldom.
//!
//! Such a chore must run, since full storage may be why the log is full. But if that is not why, it gives the log no
//! room, and must not use up what tiering will need. With pauses that double, a month costs about twenty entries.

use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReserveBackoff {
    /// The last turn, and the pause that follows it.
    last: Option<(Instant, Duration)>,
}

impl ReserveBackoff {
    /// Takes a turn if one is due.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        let is_due = self.last.is_none_or(|(at, pause)| now >= at + pause);
        if is_due {
            self.last = Some((now, self.last.map_or(FIRST_PAUSE, |(_, pause)| 2 * pause)));
        }
        is_due
    }

    pub fn reset(&mut self) {
        self.last = None;
    }
}
