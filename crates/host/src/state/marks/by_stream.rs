//! Writers, kept stream by stream, so that a stream's can be dropped without looking at any other's.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use anabranch_model::StreamId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// No stream is here without a writer.
#[derive(Serialize, Deserialize)]
pub(super) struct ByStream<Id: Eq + Hash, Writer>(FxHashMap<StreamId, FxHashMap<Id, Writer>>);

impl<Id: Eq + Hash, Writer> Default for ByStream<Id, Writer> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<Id: Eq + Hash, Writer> ByStream<Id, Writer> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn values(&self) -> impl Iterator<Item = &Writer> {
        self.0.values().flat_map(FxHashMap::values)
    }

    pub fn get(&self, (stream, id): &(StreamId, Id)) -> Option<&Writer> {
        self.0.get(stream)?.get(id)
    }

    pub fn get_mut(&mut self, (stream, id): &(StreamId, Id)) -> Option<&mut Writer> {
        self.0.get_mut(stream)?.get_mut(id)
    }

    /// The caller must fill it, if it is vacant.
    pub fn entry(&mut self, (stream, id): (StreamId, Id)) -> Entry<'_, Id, Writer> {
        self.0.entry(stream).or_default().entry(id)
    }

    pub fn insert(&mut self, (stream, id): (StreamId, Id), writer: Writer) -> Option<Writer> {
        self.0.entry(stream).or_default().insert(id, writer)
    }

    pub fn remove(&mut self, (stream, id): &(StreamId, Id)) -> Option<Writer> {
        let writers = self.0.get_mut(stream)?;
        let removed = writers.remove(id);
        if !shrink(writers) {
            self.0.remove(stream);
        }
        removed
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> impl Iterator<Item = Writer> {
        self.0.remove(&stream).unwrap_or_default().into_values()
    }

    pub fn remove_if(&mut self, goes: impl Fn(&Writer) -> bool, mut removed: impl FnMut(Writer)) {
        self.0.retain(|_, writers| {
            writers.extract_if(|_, writer| goes(writer)).for_each(|(_, writer)| removed(writer));
            shrink(writers)
        });
        shrink(&mut self.0);
    }
}

/// Gives back the memory that no quota accounts for any more, and says whether anything is left.
fn shrink<K: Eq + Hash, V>(map: &mut FxHashMap<K, V>) -> bool {
    map.shrink_to(2 * map.len());
    !map.is_empty()
}
