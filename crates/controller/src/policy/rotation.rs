//! Goes round a map a little at a time, so that a turn takes no longer for the map being large.

use std::collections::BTreeMap;

use crate::tuning::ITEMS_PER_TURN;

#[derive(Default)]
pub struct Rotation<K> {
    next: K,
}

impl<K: Copy + Default + Ord> Rotation<K> {
    /// The next keys. In a small map that is all of them, every time.
    pub fn turn<V>(&mut self, map: &BTreeMap<K, V>) -> Vec<K> {
        let mut keys = map.range(self.next..).map(|(key, _)| *key);
        let turn = keys.by_ref().take(ITEMS_PER_TURN).collect();
        self.next = keys.next().unwrap_or_default();
        turn
    }

    /// As [`BTreeMap::retain`], for the next keys.
    pub fn retain<V>(&mut self, map: &mut BTreeMap<K, V>, keep: impl Fn(K) -> bool) {
        self.turn(map).into_iter().filter(|key| !keep(*key)).for_each(|key| _ = map.remove(&key));
    }
}
