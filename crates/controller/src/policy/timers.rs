//! One deadline for each key.

use std::collections::{BTreeMap, BTreeSet};

use crate::state::Uptime;

#[derive(Default)]
pub struct Timers<K> {
    by_key: BTreeMap<K, Uptime>,
    by_time: BTreeSet<(Uptime, K)>,
}

impl<K: Copy + Ord> Timers<K> {
    pub fn set(&mut self, key: K, deadline: Uptime) {
        self.cancel(key);
        self.by_key.insert(key, deadline);
        self.by_time.insert((deadline, key));
    }

    pub fn cancel(&mut self, key: K) {
        if let Some(deadline) = self.by_key.remove(&key) {
            self.by_time.remove(&(deadline, key));
        }
    }

    pub fn pop_due(&mut self, now: Uptime) -> Option<K> {
        let &(_, key) = self.by_time.first().filter(|&&(deadline, _)| deadline <= now)?;
        self.cancel(key);
        Some(key)
    }
}
