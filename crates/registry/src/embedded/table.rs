//! The registry's durable contents, and the rule of compare-and-set.

use std::collections::BTreeMap;
use std::ops::Bound;

use anabranch_wire::calls::registry::CompareAndSet;
use bytes::Bytes;

use super::Rows;
use crate::{Listing, Revision, Swap, Versioned};

pub(super) struct Table {
    rows: Rows,
    revision: Revision,
    /// For each key, since the registry started.
    writes: BTreeMap<String, u64>,
}

impl Table {
    pub fn new(rows: Rows) -> Self {
        let mut table = Self { rows: Rows::new(), revision: Revision::default(), writes: BTreeMap::new() };
        table.apply(rows);
        table
    }

    pub fn get(&self, key: &str) -> Option<Versioned<Bytes>> {
        self.rows.get(key).and_then(present)
    }

    /// Every row is later than the default revision.
    pub fn list(&self, prefix: &str, since: Revision) -> Listing<Bytes> {
        let changed = under(&self.rows, prefix).filter(|(_, row)| row.revision > since);
        let entries = changed.filter_map(|(key, row)| Some((key.clone(), present(row)?)));
        Listing { entries: entries.collect(), revision: self.revision }
    }

    pub fn count_writes(&self, prefix: &str) -> Vec<(Bytes, u64)> {
        let writes = |key| self.writes.get(key).copied().unwrap_or_default();
        under(&self.rows, prefix).filter_map(|(key, row)| Some((row.value.clone()?, writes(key)))).collect()
    }

    /// Several writes of one key may be applied as one change.
    pub fn record_write(&mut self, key: String) {
        *self.writes.entry(key).or_default() += 1;
    }

    pub fn changed_since(&self, prefix: &str, since: Revision) -> bool {
        under(&self.rows, prefix).any(|(_, row)| row.revision > since)
    }

    /// Decides `requests` in order. No outcome may be told until the changes are durable and applied.
    pub fn decide(&self, requests: Vec<CompareAndSet>) -> (Vec<Swap<Bytes>>, Rows) {
        let (mut changes, mut revision) = (Rows::new(), self.revision);
        let outcomes = requests.into_iter().map(|CompareAndSet { key, expected, value }| {
            let found = changes.get(&key).or_else(|| self.rows.get(&key)).and_then(present);
            if found.as_ref().map(|found| found.revision) != expected {
                return Swap::Conflict(found);
            }
            revision.0 += 1;
            changes.insert(key, Versioned { value, revision });
            Swap::Written(revision)
        });
        (outcomes.collect(), changes)
    }

    pub fn apply(&mut self, changes: Rows) {
        self.revision = changes.values().map(|row| row.revision).fold(self.revision, Revision::max);
        self.rows.extend(changes);
    }
}

pub(super) fn under<'a>(
    rows: &'a Rows,
    prefix: &'a str,
) -> impl Iterator<Item = (&'a String, &'a Versioned<Option<Bytes>>)> {
    let onward = rows.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
    onward.take_while(move |(key, _)| key.starts_with(prefix))
}

fn present(row: &Versioned<Option<Bytes>>) -> Option<Versioned<Bytes>> {
    Some(Versioned { value: row.value.clone()?, revision: row.revision })
}
