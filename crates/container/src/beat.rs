//! The batching interval: how often a host's busy containers write to their logs.
//!
//! It is [`Settings::gather`](crate::Settings::gather), unless the host is delivering events to a stage that commits so
//! often that such waits would be much of its latency, or has so many writers that each beat is a long burst. Otherwise a pipeline
//! that commits every ten seconds gains nothing by a
//! shorter wait, and would pay for it in syncs. The interval is only ever halved, so hosts that differ still write together.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use parking_lot::Mutex;

use crate::tuning::{
    APPENDS_TO_HALVE_THE_BEAT, BEATS_PER_COMMIT, COMMON_SNAPSHOTS_EVERY, LONGEST_INTERVAL_WITHOUT_NAPS,
    SHORT_BEAT_KEPT_FOR, SHORTEST_BEAT,
};

pub struct Beat {
    env: Env,
    longest: Duration,
    /// Until when each halving is wanted. No later one outlasts an earlier one.
    halved_until: Mutex<Vec<Instant>>,
    hurried_until: Mutex<Instant>,
}

impl Beat {
    pub fn new(env: &Env, longest: Duration) -> Self {
        let halvings = (1..u32::BITS).take_while(|count| longest / (1 << count) >= SHORTEST_BEAT).count();
        Self {
            env: env.clone(),
            longest,
            halved_until: vec![env.now(); halvings].into(),
            hurried_until: env.now().into(),
        }
    }

    pub fn longest(&self) -> Duration {
        self.longest
    }

    /// How many beats now fall in the longest.
    pub fn divisor(&self) -> u32 {
        let now = self.env.now();
        1 << self.halved_until.lock().partition_point(|until| now < *until)
    }

    /// Whether the host is feeding a stage to which each millisecond matters.
    pub fn is_hurried(&self) -> bool {
        self.env.now() < *self.hurried_until.lock()
    }

    fn snapshot_period(&self) -> Option<u64> {
        self.is_hurried().then(|| self.env.wall_clock().0 / COMMON_SNAPSHOTS_EVERY.as_micros() as u64)
    }

    pub(crate) fn on_written(&self, appends: usize) {
        if appends * self.divisor() as usize >= APPENDS_TO_HALVE_THE_BEAT
            && let Some(until) = self.halved_until.lock().first_mut()
        {
            *until = self.env.now() + SHORT_BEAT_KEPT_FOR;
        }
    }

    pub fn on_delivered_to_stage(&self, commit_every: Duration) {
        let is_too_long = |halvings: u32| self.longest / (1 << halvings) > commit_every / BEATS_PER_COMMIT;
        if is_too_long(0) {
            if commit_every <= LONGEST_INTERVAL_WITHOUT_NAPS {
                self.env.forgo_naps();
                *self.hurried_until.lock() = self.env.now() + SHORT_BEAT_KEPT_FOR;
            }
            let mut halved_until = self.halved_until.lock();
            let wanted = (0..halved_until.len() as u32).take_while(|halvings| is_too_long(*halvings)).count();
            halved_until[..wanted].fill(self.env.now() + SHORT_BEAT_KEPT_FOR);
        }
    }
}

/// When one container may take a routine snapshot. See [`COMMON_SNAPSHOTS_EVERY`].
pub(crate) struct SnapshotTimer {
    beat: Arc<Beat>,
    period: Option<u64>,
}

impl SnapshotTimer {
    pub fn new(beat: &Arc<Beat>) -> Self {
        Self { beat: beat.clone(), period: None }
    }

    pub fn take(&mut self) -> bool {
        let last = std::mem::replace(&mut self.period, self.beat.snapshot_period());
        self.period.is_none() || self.period != last
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    #[test]
    fn the_beat_is_halved_once_for_as_long_as_there_are_very_many_appends() {
        World::run(0, async |world| {
            let beat = Beat::new(&world.env(), Duration::from_millis(10));
            for (appends, divisor) in [(399, 1), (400, 2), (200, 2), (4000, 2), (199, 2), (199, 1)] {
                world.sleep(SHORT_BEAT_KEPT_FOR * 2 / 3).await;
                beat.on_written(appends);
                assert_eq!(beat.divisor(), divisor, "after {appends}");
            }
        });
    }

    #[test]
    fn the_stage_that_commits_most_often_sets_the_beat_while_it_gets_events() {
        World::run(0, async |world| {
            let beat = Beat::new(&world.env(), Duration::from_millis(10));
            let after_delivery = |every_ms| {
                beat.on_delivered_to_stage(Duration::from_millis(every_ms));
                beat.divisor()
            };
            assert_eq!([10_000, 80, 79, 20, 10, 0, 10_000].map(after_delivery), [1, 1, 2, 4, 8, 8, 8]);
            world.sleep(SHORT_BEAT_KEPT_FOR / 2).await;
            assert_eq!(after_delivery(40), 8);
            world.sleep(SHORT_BEAT_KEPT_FOR / 2).await;
            assert_eq!(beat.divisor(), 2);
            world.sleep(SHORT_BEAT_KEPT_FOR / 2).await;
            assert_eq!(beat.divisor(), 1);
        });
    }
}
