//! What a server notes in the registry, and notes on its disk that it has. Neither can tell by itself that it is an
//! old copy, but each can tell it of the other.

use std::io;
use std::sync::Arc;

use anabranch_model::{Checksum, Error, NodeName, Result};
use anabranch_platform::{AlignedBuffer, Disk, DiskFile};
use anabranch_registry::records::JournalMark;
use anabranch_registry::{Registry, Revision, Swap};
use anabranch_wire::calls::log_server::{ConfirmedMarks, MarkNumber};
use bytes::Buf;

use crate::journal::{Manifest, Position};

pub const FILE_NAME: &str = "mark";

/// Whether the mark is about this disk. Positions in another history cannot be compared with it.
pub fn is_about(mark: &JournalMark, manifest: &Manifest) -> bool {
    manifest.lineage == mark.identity.lineage && manifest.boots.contains(&mark.identity.boot)
}

/// The mark as this boot last wrote it.
pub struct Noted {
    pub mark: JournalMark,
    pub revision: Revision,
}

impl Noted {
    /// Waits for the registry for as long as it takes.
    pub async fn advance(&mut self, registry: &Registry, name: &NodeName, position: Position) -> Result<()> {
        let confirmed = self.mark.number;
        (self.mark.position, self.mark.number) = (position.0, MarkNumber(confirmed.0 + 1));
        match registry.swap(name, Some(self.revision), &self.mark).await? {
            Swap::Written(revision) => self.revision = revision,
            Swap::Conflict(found) => {
                JournalMark::require(found.map(|found| found.value), name, confirmed)?;
                return Err(name_taken(name));
            }
        }
        Ok(())
    }
}

/// What the registry last confirmed. It has a block of its own, so no entry waits for it.
///
/// ```text
/// own number u64 | total u64 | checksum u32
/// ```
pub struct MarkFile(Arc<dyn DiskFile>, usize);

impl MarkFile {
    /// A file that is missing, torn or damaged proves nothing against the registry.
    pub async fn read(disk: &dyn Disk) -> ConfirmedMarks {
        let bytes = async { disk.open(FILE_NAME).await?.read(0, 20).await }.await.unwrap_or_default();
        let mut rest = &bytes[..];
        let mut next = || rest.try_get_u64_le().unwrap_or_default();
        let confirmed = ConfirmedMarks { own: MarkNumber(next()), total: next() };
        if bytes == Self::encode(confirmed) { confirmed } else { ConfirmedMarks::default() }
    }

    pub async fn allocate(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self(disk.allocate(FILE_NAME, disk.block_bytes() as u64).await?, disk.block_bytes()))
    }

    pub async fn write(&self, confirmed: ConfirmedMarks) -> io::Result<()> {
        self.0.write_synced(0, AlignedBuffer::padded(&Self::encode(confirmed), self.1)).await.map(drop)
    }

    pub fn encode(confirmed: ConfirmedMarks) -> Vec<u8> {
        let numbers = [confirmed.own.0.to_le_bytes(), confirmed.total.to_le_bytes()].concat();
        [&numbers[..], &Checksum::of(&numbers).0.to_le_bytes()].concat()
    }
}

pub fn name_taken(name: &NodeName) -> Error {
    Error::Invalid(format!("another process has started as log server {name}; give each a name of its own"))
}
