//! Named writers, in the order of their streams, so that a stream's can be dropped without looking at any other's.
//!
//! Clients choose the ids. In a hash table they could choose ones that collide, and every takeover would then take
//! quadratic time. No choice makes a tree slow.

use std::collections::BTreeMap;

use anabranch_model::StreamId;
use serde::{Deserialize, Serialize};

/// The default `Id` must be the lowest.
#[derive(Serialize, Deserialize)]
pub(super) struct ByStream<Id: Ord, Writer>(BTreeMap<(StreamId, Id), Writer>);

impl<Id: Ord, Writer> Default for ByStream<Id, Writer> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Id: Ord + Default, Writer> ByStream<Id, Writer> {
    pub fn iter(&self) -> impl Iterator<Item = (&(StreamId, Id), &Writer)> {
        self.0.iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &Writer> {
        self.0.values()
    }

    pub fn get(&self, key: &(StreamId, Id)) -> Option<&Writer> {
        self.0.get(key)
    }

    pub fn get_mut(&mut self, key: &(StreamId, Id)) -> Option<&mut Writer> {
        self.0.get_mut(key)
    }

    pub fn insert(&mut self, key: (StreamId, Id), writer: Writer) -> Option<Writer> {
        self.0.insert(key, writer)
    }

    pub fn remove(&mut self, key: &(StreamId, Id)) -> Option<Writer> {
        self.0.remove(key)
    }

    /// Each is removed only as the iterator gives it.
    pub fn remove_stream(&mut self, stream: StreamId) -> impl Iterator<Item = ((StreamId, Id), Writer)> {
        let keys = (stream, Id::default())..(StreamId(stream.0.saturating_add(1)), Id::default());
        self.0.extract_if(keys, |_, _| true)
    }

    pub fn remove_if(
        &mut self,
        goes: impl Fn(&Writer) -> bool,
        mut removed: impl FnMut((StreamId, Id), Writer),
    ) {
        self.0.extract_if(.., |_, writer| goes(writer)).for_each(|(key, writer)| removed(key, writer));
    }
}

#[cfg(test)]
mod tests;
