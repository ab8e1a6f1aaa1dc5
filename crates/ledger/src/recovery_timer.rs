//! How long a takeover has waited for the servers that might have an entry which the others lack.
//!
//! Each server gets the whole wait from when it was last heard, whatever the others do meanwhile. Time counts only
//! while the takeover is asking: an owner that was paused has not seen anyone stay away.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::NodeName;

use crate::LogSettings;

pub(crate) struct RecoveryTimer {
    wait: Option<Duration>,
    longest_step: Duration,
    last_step: Instant,
    /// The clock that the times below are on.
    watched: Duration,
    believable_since: Option<Duration>,
    away_since: BTreeMap<NodeName, Duration>,
}

impl RecoveryTimer {
    pub fn new(settings: &LogSettings, now: Instant) -> Self {
        Self {
            wait: settings.believe_after,
            longest_step: settings.rpc_timeout,
            last_step: now,
            watched: Duration::ZERO,
            believable_since: None,
            away_since: BTreeMap::new(),
        }
    }

    pub fn note_answer(&mut self, server: &NodeName, now: Instant) {
        self.step(now);
        self.away_since.remove(server);
    }

    /// Tells whether the server has now been away for the whole wait.
    pub fn note_failure(&mut self, server: &NodeName, now: Instant) -> bool {
        self.step(now);
        let since = *self.away_since.entry(server.clone()).or_insert(self.watched);
        self.has_waited(since)
    }

    /// Tells whether there has been an end to believe in for the whole wait.
    pub fn note_believable(&mut self, is_believable: bool) -> bool {
        self.believable_since = is_believable.then_some(self.believable_since.unwrap_or(self.watched));
        self.believable_since.is_some_and(|since| self.has_waited(since))
    }

    fn step(&mut self, now: Instant) {
        self.watched += (now - std::mem::replace(&mut self.last_step, now)).min(self.longest_step);
    }

    fn has_waited(&self, since: Duration) -> bool {
        self.wait.is_some_and(|wait| self.watched - since >= wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn recovery_timer() -> (RecoveryTimer, Instant, [NodeName; 2]) {
        let start = anabranch_world::World::run(0, async |world| world.env().now());
        let settings =
            LogSettings { believe_after: Some(30 * SECOND), rpc_timeout: SECOND, ..Default::default() };
        (RecoveryTimer::new(&settings, start), start, ["a", "b"].map(|name| name.parse().unwrap()))
    }

    #[test]
    fn a_server_that_goes_late_in_the_wait_gets_a_whole_wait_of_its_own() {
        let (mut recovery_timer, start, [a, b]) = recovery_timer();
        for second in 0..=60 {
            let now = start + second * SECOND;
            recovery_timer.note_answer(&a, now);
            assert_eq!(recovery_timer.note_believable(true), second >= 30);
            match second {
                28 => recovery_timer.note_answer(&b, now),
                _ => assert_eq!(recovery_timer.note_failure(&b, now), second >= 59, "at {second}"),
            }
        }
    }

    #[test]
    fn an_owner_that_was_paused_has_not_waited() {
        let (mut recovery_timer, start, [a, b]) = recovery_timer();
        assert!(!recovery_timer.note_failure(&b, start) && !recovery_timer.note_believable(true));
        recovery_timer.note_answer(&a, start + 3600 * SECOND);
        assert!(
            !recovery_timer.note_believable(true) && !recovery_timer.note_failure(&b, start + 3600 * SECOND)
        );
    }
}
