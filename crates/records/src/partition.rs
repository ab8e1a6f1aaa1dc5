//! Which routing key stands for each partition.
//!
//! Partition `p` has the first four-byte key whose hash begins with the bits of `p` in reverse. So any number of
//! partitions is spread evenly over the key space, and keys hash in a topic just as they do in any other stream.
//! Stored events depend on this, so it can never change.

use std::fmt;
use std::sync::LazyLock;

use anabranch_model::{KeyHash, KeyRange};

pub const MAX_PARTITIONS: u32 = 4096;
const UNUSED_BITS: u32 = u32::BITS - MAX_PARTITIONS.ilog2();

static KEYS: LazyLock<Vec<[u8; 4]>> = LazyLock::new(|| {
    let (mut keys, mut missing) = (vec![None; MAX_PARTITIONS as usize], MAX_PARTITIONS);
    let mut candidates = (0_u32..).map(u32::to_le_bytes);
    while missing > 0
        && let Some(key) = candidates.next()
    {
        let slot = &mut keys[Partition::near(KeyHash::of(&key)).0 as usize];
        missing -= u32::from(slot.is_none());
        slot.get_or_insert(key);
    }
    keys.into_iter().flatten().collect()
});

/// Always below [`MAX_PARTITIONS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Partition(u32);

impl Partition {
    /// `None` unless a topic with so many `partitions` has it.
    pub fn new(index: impl TryInto<u32>, partitions: u32) -> Option<Self> {
        index.try_into().ok().filter(|index| *index < partitions.min(MAX_PARTITIONS)).map(Self)
    }

    pub fn all(partitions: u32) -> impl Iterator<Item = Self> {
        (0..partitions.min(MAX_PARTITIONS)).map(Self)
    }

    /// Where Kafka's Java producer puts a record with this key.
    pub fn for_record_key(key: &[u8], partitions: u32) -> Self {
        let hash = murmur2::murmur2(key, murmur2::KAFKA_SEED) & i32::MAX as u32;
        Self(hash % partitions.clamp(1, MAX_PARTITIONS))
    }

    /// The partition whose routing key this is, if any.
    pub fn with_routing_key(key: &[u8]) -> Option<Self> {
        Some(Self::near(KeyHash::of(key))).filter(|partition| partition.routing_key() == key)
    }

    /// The only partition that can have this hash, or one that is close to it.
    pub fn near(hash: KeyHash) -> Self {
        Self((hash.0 >> UNUSED_BITS << UNUSED_BITS).reverse_bits())
    }

    pub fn index(self) -> u32 {
        self.0
    }

    pub fn routing_key(self) -> &'static [u8] {
        &KEYS[self.0 as usize]
    }

    pub fn hash(self) -> KeyHash {
        KeyHash::of(self.routing_key())
    }

    /// The one hash that its events have.
    pub fn keys(self) -> KeyRange {
        KeyRange::of_key(self.routing_key())
    }

    /// That hash, and the one beside it, by which a native reader's position says how far it is into a batch.
    pub fn keys_with_marker(self) -> KeyRange {
        let start = self.keys().start() & !1;
        KeyRange::new(start, start + 2).expect("there is an even number of hashes")
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
