//! CRC32C, the one checksum of every format.

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(pub u32);

impl Checksum {
    pub fn of(bytes: &[u8]) -> Self {
        Self(crc_fast::crc32_iscsi(bytes))
    }

    /// The checksum of `parts` laid end to end.
    pub fn of_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        parts.into_iter().for_each(|part| digest.update(part));
        Self(digest.finalize() as u32)
    }
}
