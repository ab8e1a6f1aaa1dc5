//! For how long each of a shard's groups or transactional ids has been idle, counting only time that the store has lived through.
//!
//! A row's stamp alone would not do. One machine's clock may be all that a cluster has, and a restored backup has old stamps
//! though no client has had a chance to come back. So a coordinator counts by its monotonic clock. A row that it has loaded
//! begins with the age that it had at the shard's last write. That write may itself have followed a restore or a wrong clock,
//! so the last part of every row's time must pass under one coordinator.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::Timestamp;

use crate::coordinators::Tables;

/// That last part is a day of a group's 30.
const WITNESSED_SHARE: u32 = 30;

pub struct IdleTimes(BTreeMap<String, Idle>);

struct Idle {
    stamp: Timestamp,
    first_seen: Instant,
    age_then: Duration,
}

impl IdleTimes {
    /// `rows` are those of `tables` that it is to follow, each with the time of its last change.
    pub fn at_load(tables: &Tables, rows: Vec<(String, Timestamp)>, now: Instant) -> Self {
        let stamps = (tables.groups.values().map(|it| it.changed_at))
            .chain(tables.offsets.values().map(|it| it.at))
            .chain(tables.transactional_ids.values().map(|it| it.changed_at));
        let last_write = stamps.max().unwrap_or_default();
        let idle = |stamp| Idle { stamp, first_seen: now, age_then: last_write.since(stamp) };
        Self(rows.into_iter().map(|(name, stamp)| (name, idle(stamp))).collect())
    }

    /// Takes all the rows again. One that has changed begins at zero.
    pub fn update(&mut self, rows: Vec<(String, Timestamp)>, now: Instant) {
        let mut before = std::mem::take(&mut self.0);
        for (name, stamp) in rows {
            let unchanged = before.remove(&name).filter(|it| it.stamp == stamp);
            self.0
                .insert(name, unchanged.unwrap_or(Idle { stamp, first_seen: now, age_then: Duration::ZERO }));
        }
    }

    /// The rows that have been idle for `span`, both by this count and by their stamps, each with its stamp.
    pub fn idle_for(&self, span: Duration, now: Instant, earliest: Timestamp) -> Vec<(String, Timestamp)> {
        let counted = |it: &Idle| it.age_then.min(span - span / WITNESSED_SHARE) + (now - it.first_seen);
        let age = |it: &Idle| counted(it).min(earliest.since(it.stamp));
        self.0.iter().filter(|(_, it)| age(it) >= span).map(|(name, it)| (name.clone(), it.stamp)).collect()
    }
}
