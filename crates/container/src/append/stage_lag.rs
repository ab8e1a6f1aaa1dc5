//! Tells whether writers are outrunning the stage that reads their stream, in an overload that lasts.
//!
//! A stream is there to absorb bursts, so a stage may lag. But a host that is offered more than it can carry for good would
//! spend itself on taking events in, and deliver ever fewer. So once it has been [behind](super::overload) for longer than
//! any failover, writers may add only a little more to what a stage has yet to read. A stage that keeps up never holds them.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::StreamId;

use super::overload::OverloadDetector;
use crate::tuning::{LASTING_OVERLOAD, LEAST_STAGE_LAG_BYTES, STAGE_GONE_AFTER, TOLERATED_STAGE_LAG};

#[derive(Default)]
pub struct StageLag {
    /// Since when the container has been behind, and the last update. Nothing is counted while it is not.
    behind: Option<(Instant, Instant)>,
    /// Those that a stage reads.
    streams: BTreeMap<StreamId, Lag>,
}

struct Lag {
    /// How much more has been written than delivered.
    bytes: f64,
    /// A sum over about [`TOLERATED_STAGE_LAG`].
    delivered_bytes: f64,
    last_delivery: Instant,
}

impl StageLag {
    pub fn on_written(&mut self, stream: StreamId, bytes: u64) {
        self.streams.entry(stream).and_modify(|lag| lag.bytes += bytes as f64);
    }

    pub fn on_delivered(&mut self, stream: StreamId, bytes: u64, now: Instant) {
        if self.behind.is_some() {
            let new = Lag { bytes: 0.0, delivered_bytes: 0.0, last_delivery: now };
            let lag = self.streams.entry(stream).or_insert(new);
            lag.bytes = (lag.bytes - bytes as f64).max(0.0);
            (lag.delivered_bytes, lag.last_delivery) = (lag.delivered_bytes + bytes as f64, now);
        }
    }

    /// Gives whether writers should yield.
    pub fn update(&mut self, now: Instant, overload: &OverloadDetector) -> bool {
        if !overload.is_behind() {
            *self = Self::default();
            return false;
        }
        let (since, updated) = self.behind.get_or_insert((now, now));
        let decay = (-(now - std::mem::replace(updated, now)).div_duration_f64(TOLERATED_STAGE_LAG)).exp();
        // A host that has time to spare is not what holds the stage up.
        let is_to_blame = now >= *since + LASTING_OVERLOAD && !overload.is_easing();
        let mut is_outrun = false;
        self.streams.retain(|_, lag| {
            lag.delivered_bytes *= decay;
            let tolerated_bytes = lag.delivered_bytes + LEAST_STAGE_LAG_BYTES as f64;
            lag.bytes = lag.bytes.min(tolerated_bytes * if is_to_blame { 2.0 } else { 1.0 });
            is_outrun |= lag.bytes > tolerated_bytes;
            now < lag.last_delivery + STAGE_GONE_AFTER
        });
        is_outrun
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use anabranch_model::Lsn;
    use anabranch_world::World;

    use super::*;

    /// What writers store in each spell, in MB a second. A spell has its length in seconds, whether the thread is ever
    /// idle, what writers offer, and the most that the stage reads. The stage is given its input once a second.
    fn stored_in<const N: usize>(spells: [(u64, bool, u64, u64); N]) -> [u64; N] {
        let mut now = World::run(0, async |world| world.env().now());
        let (mut lag, mut overload, mut unread) = (StageLag::default(), OverloadDetector::new(now), 0);
        spells.map(|(seconds, is_idle, offered, read)| {
            let mut stored = 0;
            for step in 0..seconds * 100 {
                now += Duration::from_millis(10);
                overload.update(now, Lsn(0), if is_idle { Duration::ZERO } else { Duration::MAX });
                let written = if lag.update(now, &overload) { 0 } else { offered * 10_000 };
                lag.on_written(StreamId(0), written);
                (stored, unread) = (stored + written, unread + written);
                if step % 100 == 0 && read > 0 {
                    let delivered = unread.min(read * 1_000_000);
                    lag.on_delivered(StreamId(0), delivered, now);
                    unread -= delivered;
                }
            }
            (stored as f64 / seconds as f64 / 1e6).round() as u64
        })
    }

    #[test]
    fn writers_are_held_to_their_stages_pace_only_while_an_overload_lasts() {
        let spells = [(10, false, 50, 10), (300, false, 50, 10), (2, true, 0, 10), (20, true, 50, 10)];
        assert_eq!(stored_in(spells), [50, 10, 0, 50]);
    }

    #[test]
    fn a_stage_that_keeps_up_or_has_gone_holds_up_no_one() {
        assert_eq!(stored_in([(60, false, 50, 100), (10, false, 0, 0), (60, false, 50, 0)]), [50, 0, 50]);
    }
}
