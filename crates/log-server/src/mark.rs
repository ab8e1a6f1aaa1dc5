//! What a server notes in the registry, and notes on its disk that it has. Neither can tell by itself that it is an
//! old copy, but each can tell it of the other.

use std::io;
use std::sync::Arc;

use anabranch_model::{BootId, Checksum, Error, NodeName, Result};
use anabranch_platform::{AlignedBuffer, Disk, DiskFile, Env, Memo};
use anabranch_registry::records::JournalMark;
use anabranch_registry::{Registry, Revision, Swap};
use anabranch_wire::calls::log_server::{ConfirmedMarks, MarkNumber};
use bytes::{Buf, BufMut, Bytes};

use crate::folder::read_patiently;
use crate::journal::{Manifest, Position};

pub const FILE_NAME: &str = "mark";

/// Whether the mark is about this disk. Positions in another history cannot be compared with it.
pub fn is_about(mark: &JournalMark, manifest: &Manifest) -> bool {
    manifest.lineage == mark.identity.lineage && manifest.boots.contains(&mark.identity.boot)
}

/// How far the journal was durable at the server's last answer. A mark may be a second behind that, or any time without the
/// registry. This is in the disk's [memo](Disk::memo), so it shows any old copy unless the machine has rebooted too.
pub struct Synced {
    pub boot: BootId,
    /// The server's last mark.
    pub mark: MarkNumber,
    pub position: Position,
}

impl Synced {
    pub fn encode(&self) -> Memo {
        let mut memo = Memo::default();
        let mut rest = &mut memo[..];
        [self.boot.0, self.mark.0, self.position.0].into_iter().for_each(|it| rest.put_u64_le(it));
        memo
    }

    pub fn decode(memo: Memo) -> Self {
        let mut rest = &memo[..];
        let [boot, mark, position] = [(); 3].map(|()| rest.get_u64_le());
        Self { boot: BootId(boot), mark: MarkNumber(mark), position: Position(position) }
    }

    /// Moves `mark` on to this. If the registry has gone back too, an operator has put the whole cluster back, and it stays.
    pub fn extend(&self, mark: &mut JournalMark) {
        if mark.identity.boot == self.boot && mark.number >= self.mark {
            mark.position = mark.position.max(self.position.0);
        }
    }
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

/// What the registry last confirmed, as the disk has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredMark {
    pub confirmed: ConfirmedMarks,
    /// The boot that made the server's own mark. See [`MarkHistory`](anabranch_registry::MarkHistory).
    pub boot: Option<BootId>,
}

impl StoredMark {
    const BYTES: usize = 32;

    /// Release 0.2.0 reads only the first part, and writes zeros after it.
    ///
    /// ```text
    /// own number u64 | total u64 | checksum u32 [ boot u64 | checksum u32 ]
    /// ```
    pub fn encode(self) -> Vec<u8> {
        let mut bytes =
            checked(&[self.confirmed.own.0.to_le_bytes(), self.confirmed.total.to_le_bytes()].concat());
        bytes.extend(self.boot.into_iter().flat_map(|boot| checked(&boot.0.to_le_bytes())));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let number_at = |offset: usize| bytes.get(offset..)?.try_get_u64_le().ok();
        let confirmed = ConfirmedMarks { own: MarkNumber(number_at(0)?), total: number_at(8)? };
        let readings = [number_at(20).map(BootId), None].map(|boot| Self { confirmed, boot });
        readings.into_iter().find(|it| bytes.starts_with(&it.encode()))
    }
}

/// Holds a [`StoredMark`]. It has a block of its own, so no entry waits for it.
///
/// After the most that this can take comes how far the journal was durable, for a reader that has no registry to tell it.
///
/// ```text
/// position u64 | checksum u32
/// ```
pub struct MarkFile(Arc<dyn DiskFile>, usize);

impl MarkFile {
    /// A file that is missing, torn or damaged proves nothing against the registry. One that cannot be read might.
    pub async fn read(env: &Env, disk: &dyn Disk) -> io::Result<StoredMark> {
        Ok(StoredMark::decode(&Self::read_part(env, disk, 0, StoredMark::BYTES).await?).unwrap_or_default())
    }

    /// It is 0 if that is not known, as with release 0.2.0.
    pub async fn read_durable(env: &Env, disk: &dyn Disk) -> io::Result<Position> {
        let bytes =
            Self::read_part(env, disk, StoredMark::BYTES, size_of::<u64>() + size_of::<u32>()).await?;
        let position = bytes.clone().try_get_u64_le().ok().filter(|it| bytes == checked(&it.to_le_bytes()));
        Ok(Position(position.unwrap_or(0)))
    }

    async fn read_part(env: &Env, disk: &dyn Disk, offset: usize, bytes: usize) -> io::Result<Bytes> {
        match disk.open(FILE_NAME).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Bytes::new()),
            opened => read_patiently(env, &*opened?, FILE_NAME, offset as u64, bytes).await,
        }
    }

    pub async fn allocate(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self(disk.allocate(FILE_NAME, disk.block_bytes() as u64).await?, disk.block_bytes()))
    }

    pub async fn write(&self, mark: StoredMark, durable: Position) -> io::Result<()> {
        let mut bytes = mark.encode();
        bytes.resize(StoredMark::BYTES, 0);
        bytes.extend(checked(&durable.0.to_le_bytes()));
        self.0.write_synced(0, AlignedBuffer::padded(&bytes, self.1)).await.map(drop)
    }
}

fn checked(part: &[u8]) -> Vec<u8> {
    [part, &Checksum::of(part).0.to_le_bytes()].concat()
}

pub fn name_taken(name: &NodeName) -> Error {
    Error::Invalid(format!("another process has started as log server {name}; give each a name of its own"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_boot_follows_what_the_last_release_reads_and_may_be_absent() {
        let released = StoredMark { confirmed: ConfirmedMarks { own: MarkNumber(1), total: 2 }, boot: None };
        let present = StoredMark { boot: Some(BootId(3)), ..released };
        let boot = 3u64.to_le_bytes();
        assert_eq!(
            present.encode(),
            [&released.encode()[..], &boot, &Checksum::of(&boot).0.to_le_bytes()].concat()
        );
        for mark in [released, present] {
            assert_eq!(StoredMark::decode(&AlignedBuffer::padded(&mark.encode(), 64)), Some(mark));
        }
        assert_eq!(StoredMark::decode(&[0; 64]), None);
    }
}
