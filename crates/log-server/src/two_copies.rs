//! A small value on a disk, which is written to two files in turn. So a crash leaves the last one or the one before.
//!
//! ```text
//! checksum u32 | body bytes u32 | edition u64 | body
//! ```

use std::io;
use std::sync::Arc;

use anabranch_model::Checksum;
use anabranch_platform::{AlignedBuffer, Disk, DiskFile};
use bytes::{Buf, BufMut, Bytes};

pub const HEADER_BYTES: usize = 16;

pub struct TwoCopies {
    disk: Arc<dyn Disk>,
    names: [&'static str; 2],
    files: [Option<Arc<dyn DiskFile>>; 2],
    edition: u64,
}

impl TwoCopies {
    /// Also gives the newer copy that is intact, if any. Changes nothing on the disk.
    pub async fn read(disk: &Arc<dyn Disk>, names: [&'static str; 2]) -> (Self, Option<Bytes>) {
        let mut newest = None;
        for name in names {
            newest = newest.max(read_copy(&**disk, name).await);
        }
        let (edition, body) = newest.unzip();
        (Self { disk: disk.clone(), names, files: [None, None], edition: edition.unwrap_or(0) }, body)
    }

    /// Sets room aside, so that later writes of up to `bytes` succeed on a full disk.
    pub async fn reserve(&mut self, bytes: u64) -> io::Result<()> {
        for (name, file) in self.names.iter().zip(&mut self.files) {
            if file.as_ref().is_none_or(|it| it.bytes() < bytes) {
                *file = Some(self.disk.allocate(name, bytes).await?);
            }
        }
        Ok(())
    }

    pub async fn write(&mut self, body: &[u8]) -> io::Result<()> {
        let (edition, mut covered) = (self.edition + 1, Vec::new());
        covered.put_u32_le(body.len() as u32);
        covered.put_u64_le(edition);
        covered.put_slice(body);
        let bytes = [&Checksum::of(&covered).0.to_le_bytes()[..], &covered].concat();
        let buffer = AlignedBuffer::padded(&bytes, self.disk.block_bytes());
        self.reserve(buffer.len() as u64).await?;
        let file = self.files[edition as usize % 2].as_ref().expect("room has been reserved in both");
        file.write_synced(0, buffer).await?;
        self.edition = edition;
        Ok(())
    }
}

async fn read_copy(disk: &dyn Disk, name: &str) -> Option<(u64, Bytes)> {
    let file = disk.open(name).await.ok()?;
    file.settle().await.ok()?;
    let mut header = file.read(0, HEADER_BYTES).await.ok()?;
    let (checksum, body_bytes) = (Checksum(header.try_get_u32_le().ok()?), header.try_get_u32_le().ok()?);
    let bytes = HEADER_BYTES + u64::from(body_bytes).min(file.bytes()) as usize;
    let (edition, all) = (header.try_get_u64_le().ok()?, file.read(0, bytes).await.ok()?);
    (Checksum::of(all.get(size_of::<u32>()..)?) == checksum).then(|| (edition, all.slice(HEADER_BYTES..)))
}
