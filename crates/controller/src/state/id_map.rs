//! A map for what each commit looks up many times, by an id that the controller has chosen.
//!
//! No client can make such ids collide, so it is a hash table. It is stored in order, so equal states have equal snapshots.

use serde::{Serialize, Serializer};

pub(super) type IdMap<Id, T> = rustc_hash::FxHashMap<Id, T>;

pub(super) fn in_order<Id: Copy + Ord + Serialize, T: Serialize, S: Serializer>(
    map: &IdMap<Id, T>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut entries = Vec::from_iter(map.iter().map(|(id, value)| (*id, value)));
    entries.sort_unstable_by_key(|(id, _)| *id);
    serializer.collect_map(entries)
}
