//! The datagram by which a node says that it is alive, and under what pressure.
//!
//! ```text
//! keyed hash of the rest u64 | protocol version u8 | beacon
//! ```
//!
//! It holds nothing secret. But a forged one could keep a dead node from being replaced, so only a node has the key, and
//! the receiver ignores a number that it has seen.

use std::fmt;
use std::hash::Hasher;

use anabranch_model::{BootId, Level, codec, formats};
use anabranch_platform::Env;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::calls::health::{Component, Pressure};
use crate::protocol::Protocol;

pub const MAX_BEACON_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    pub sender: Component,
    pub boot: BootId,
    /// It rises with each beacon of that boot.
    pub number: u64,
    pub pressure: Option<Pressure>,
}

/// It is good for one receiving process.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconKey(pub(crate) u64, pub(crate) u64);

impl BeaconKey {
    pub fn draw(env: &Env) -> Self {
        Self(env.secret(), env.secret())
    }

    pub fn seal(self, beacon: &Beacon) -> Vec<u8> {
        self.seal_at(formats::LEVEL, beacon)
    }

    /// In the version that every node of a cluster at this level speaks.
    pub fn seal_at(self, level: Level, beacon: &Beacon) -> Vec<u8> {
        let (protocol, encoded) = (Protocol::of_this_build(), codec::encode(beacon));
        let version = protocol.version_at(level);
        let beacon =
            protocol.rewrite::<Beacon>(version, &encoded).expect("what is new in a beacon is dispensable");
        let rest = [&[version], &*beacon].concat();
        [&self.hash(&rest).to_le_bytes(), &rest[..]].concat()
    }

    /// `None` unless it was sealed with this key, in a version that this build speaks.
    pub fn open(self, datagram: &[u8]) -> Option<Beacon> {
        let (hash, rest) = datagram.split_first_chunk()?;
        (self.hash(rest) == u64::from_le_bytes(*hash)).then_some(())?;
        let (version, mut beacon) = rest.split_first()?;
        Protocol::of_this_build().decode_next(*version, &mut beacon).ok()
    }

    fn hash(self, bytes: &[u8]) -> u64 {
        let mut hasher = SipHasher24::new_with_keys(self.0, self.1);
        hasher.write(bytes);
        hasher.finish()
    }
}

impl fmt::Debug for BeaconKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("BeaconKey(..)")
    }
}
