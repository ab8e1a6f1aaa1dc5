//! A cache that drops what was least recently used. Callers choose the keys, so it hashes none.

use std::collections::BTreeMap;

pub struct Recent<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    by_use: BTreeMap<u64, K>,
    uses: u64,
    weight: usize,
    capacity: usize,
}

struct Entry<V> {
    value: V,
    weight: usize,
    last_use: u64,
}

impl<K: Ord + Clone, V> Recent<K, V> {
    /// The entries' weights add up to `capacity` at most.
    pub fn new(capacity: usize) -> Self {
        Self { entries: BTreeMap::new(), by_use: BTreeMap::new(), uses: 0, weight: 0, capacity }
    }

    pub fn get(&mut self, key: &K) -> Option<&V> {
        let entry = self.entries.get_mut(key)?;
        self.uses += 1;
        let key = self.by_use.remove(&std::mem::replace(&mut entry.last_use, self.uses))?;
        self.by_use.insert(self.uses, key);
        Some(&entry.value)
    }

    pub fn pop(&mut self, key: &K) -> Option<V> {
        let Entry { value, weight, last_use } = self.entries.remove(key)?;
        self.by_use.remove(&last_use);
        self.weight -= weight;
        Some(value)
    }

    pub fn put(&mut self, key: K, value: V, weight: usize) {
        self.pop(&key);
        (self.uses, self.weight) = (self.uses + 1, self.weight + weight);
        self.by_use.insert(self.uses, key.clone());
        self.entries.insert(key, Entry { value, weight, last_use: self.uses });
        while self.weight > self.capacity {
            let (_, oldest) = self.by_use.pop_first().expect("only entries have weight");
            self.pop(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_entry_pushes_out_as_many_of_the_least_recently_used_as_it_weighs() {
        let mut recent = Recent::new(4);
        (0..4).for_each(|key| recent.put(key, (), 1));
        recent.get(&0);
        recent.put(4, (), 2);
        assert!((0..5).filter(|key| recent.get(key).is_some()).eq([0, 3, 4]));
    }
}
