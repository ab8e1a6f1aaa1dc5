//! Anonymous writers, in a hash table for each stream. Every terminal's write looks one up, and a tree of 50,000 misses the
//! processor's cache a dozen times.
//!
//! Clients choose the ids, so the hash has a random key. The order does not depend on that: it is the order of arrival.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use anabranch_model::StreamId;
use indexmap::IndexMap;
use indexmap::map::Entry;
use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Id = [u8; 16];
pub(super) type Key = (StreamId, Id);

/// It is encoded as one map, as a [`ByStream`](super::by_stream::ByStream) is. No stream's table is empty.
pub(super) struct Hashed<Writer>(BTreeMap<StreamId, IndexMap<Id, Writer, ahash::RandomState>>);

impl<Writer> Default for Hashed<Writer> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Writer> Hashed<Writer> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn values(&self) -> impl Iterator<Item = &Writer> {
        self.0.values().flat_map(IndexMap::values)
    }

    pub fn get(&self, (stream, id): &Key) -> Option<&Writer> {
        self.0.get(stream)?.get(id)
    }

    /// The caller must fill one that is vacant.
    pub fn entry(&mut self, (stream, id): Key) -> Entry<'_, Id, Writer> {
        self.0.entry(stream).or_default().entry(id)
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> impl Iterator<Item = Writer> {
        self.0.remove(&stream).into_iter().flat_map(IndexMap::into_values)
    }

    pub fn retain(&mut self, mut stays: impl FnMut(&Writer) -> bool) {
        self.0.retain(|_, writers| {
            writers.retain(|_, writer| stays(writer));
            writers.shrink_to(2 * writers.len());
            !writers.is_empty()
        });
    }
}

impl<Writer: Serialize> Serialize for Hashed<Writer> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.values().map(IndexMap::len).sum()))?;
        for (stream, writers) in &self.0 {
            writers.iter().try_for_each(|(id, writer)| map.serialize_entry(&(stream, id), writer))?;
        }
        map.end()
    }
}

impl<'de, Writer: Deserialize<'de>> Deserialize<'de> for Hashed<Writer> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Entries(PhantomData))
    }
}

struct Entries<Writer>(PhantomData<Writer>);

impl<'de, Writer: Deserialize<'de>> Visitor<'de> for Entries<Writer> {
    type Value = Hashed<Writer>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a map of writers")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut all = Hashed::default();
        while let Some((key, writer)) = map.next_entry()? {
            all.entry(key).or_insert(writer);
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::codec;

    use super::*;

    #[test]
    fn the_encoding_is_that_of_a_map_and_does_not_depend_on_the_hash() {
        let keys = (0..200_u8).rev().map(|id| (StreamId((id % 3).into()), [id; 16]));
        let [one, other] = [(); 2].map(|()| {
            let mut writers = Hashed::default();
            keys.clone().for_each(|key| _ = writers.entry(key).or_insert(key.1[0]));
            writers.retain(|id| id % 3 > 0 && id % 2 > 0);
            assert_eq!(writers.0.len(), 2);
            codec::encode(&writers)
        });
        assert_eq!(one, other);
        assert_eq!(codec::encode(&codec::decode::<Hashed<u8>>(&one).unwrap()), one);
        let kept = keys.map(|key| (key, key.1[0])).filter(|(_, id)| id % 3 > 0 && id % 2 > 0);
        assert_eq!(codec::decode::<BTreeMap<Key, u8>>(&one).unwrap(), kept.collect());
    }
}
