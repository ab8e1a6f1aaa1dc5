//! The load's streams, keys and events. An event's bytes follow from its id, so a reader can tell if any changed.

use std::fmt;

use anabranch_client::KeyHash;
use serde::{Deserialize, Serialize};

/// One of the load's streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    Payments,
    Transfers,
    Scored,
    Settled,
    Archived,
}

impl Topic {
    pub const ALL: [Self; 5] = [Self::Payments, Self::Transfers, Self::Scored, Self::Settled, Self::Archived];
    /// Those that writers and free-standing transactions share.
    pub const WRITTEN: [Self; 2] = [Self::Payments, Self::Transfers];
    /// Each stage's input and output.
    pub const STAGES: [(Self, Self); 3] =
        [(Self::Payments, Self::Scored), (Self::Scored, Self::Settled), (Self::Transfers, Self::Archived)];

    pub fn name(self, prefix: &str) -> String {
        format!("{prefix}-{self:?}").to_lowercase()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u8);

impl Key {
    /// Few, so that writers and transactions meet on each.
    const COUNT: u8 = 64;

    pub fn bytes(self) -> [u8; 2] {
        [b'k', self.0]
    }

    pub fn point(self) -> KeyHash {
        KeyHash::of(&self.bytes())
    }
}

/// A writer, a worker, or a participant of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Author(pub u32);

impl Author {
    const BULKY: u32 = 1 << 31;

    /// A bulky author's events are large and have two keys, so that one host soon has megabytes of them.
    pub fn bulky(self) -> Self {
        Self(self.0 | Self::BULKY)
    }

    pub fn is_bulky(self) -> bool {
        self.0 & Self::BULKY != 0
    }
}

/// An author's events are numbered from 1, in the order in which it writes them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId {
    pub author: Author,
    pub number: u32,
}

impl EventId {
    pub fn first_of(author: Author) -> Self {
        Self { author, number: 1 }
    }

    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    pub fn onwards(self) -> impl Iterator<Item = Self> {
        (self.number..).map(move |number| Self { number, ..self })
    }

    /// Its key, unless a stage gives it its source's.
    pub fn key(self) -> Key {
        let like = if self.author.is_bulky() { Self { number: self.number % 2, ..self } } else { self };
        Key(fastrand::Rng::with_seed(!like.bits()).u8(..Key::COUNT))
    }

    pub fn payload(self) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(self.bits());
        let is_large = self.author.is_bulky() || rng.u16(..500) == 0;
        let mut payload = vec![0; rng.usize(8..if is_large { 100_000 } else { 500 })];
        rng.fill(&mut payload);
        payload[..8].copy_from_slice(&self.bits().to_le_bytes());
        payload
    }

    /// `None` unless every byte is as the load would have written it.
    pub fn of(key: &[u8], payload: &[u8]) -> Option<(Self, Key)> {
        let bits = u64::from_le_bytes(*payload.first_chunk()?);
        let id = Self { author: Author((bits >> 32) as u32), number: bits as u32 };
        let &[b'k', key] = key else { return None };
        (payload == id.payload()).then_some((id, Key(key)))
    }

    /// Whether the payload of some event lies anywhere in `bytes`. One that is too short might be there by chance.
    pub fn is_any_in(bytes: &[u8]) -> bool {
        let numbers = bytes
            .windows(8)
            .map(|window| u64::from_le_bytes(window.try_into().expect("it has 8 bytes")))
            .enumerate();
        let ids =
            numbers.map(|(at, bits)| (at, Self { author: Author((bits >> 32) as u32), number: bits as u32 }));
        ids.filter(|(_, id)| id.author.0 < 1 << 16 && id.number < 1 << 24).any(|(at, id)| {
            let payload = id.payload();
            payload.len() >= 16 && bytes[at..].starts_with(&payload)
        })
    }

    fn bits(self) -> u64 {
        u64::from(self.author.0) << 32 | u64::from(self.number)
    }
}

impl fmt::Debug for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "event {} of author {}", self.number, self.author.0)
    }
}
