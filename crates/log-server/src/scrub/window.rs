//! Moves through a journal file at a bounded rate, with only a few megabytes of it in memory.

use std::time::Duration;

use bytes::{Buf, BytesMut};

use crate::journal::{Geometry, Listed};
use crate::server::Shared;
use crate::tuning::SCRUB_RETRY_PAUSE;

const CHUNK_BYTES: u64 = 1 << 20;

pub struct Window<'a> {
    shared: &'a Shared,
    listed: Listed,
    pub geometry: Geometry,
    /// Of the file's durable batches.
    pub end: u64,
    bytes_per_second: f64,
    start: u64,
    bytes: BytesMut,
}

impl<'a> Window<'a> {
    pub fn new(shared: &'a Shared, listed: Listed, end: u64, bytes_per_second: f64) -> Self {
        let geometry = shared.state.lock().store.journal.geometry();
        Self { shared, listed, geometry, end, bytes_per_second, start: 0, bytes: BytesMut::new() }
    }

    /// So many bytes, or all up to the end. `offset` never goes back.
    pub async fn at(&mut self, offset: u64, bytes: u64) -> &[u8] {
        self.bytes.advance(self.bytes.len().min((offset - self.start) as usize));
        self.start = offset;
        let wanted = bytes.min(self.end.saturating_sub(offset)) as usize;
        while self.bytes.len() < wanted {
            let from = offset + self.bytes.len() as u64;
            let chunk = self.read(from, CHUNK_BYTES.min(self.end - from)).await;
            self.bytes.unsplit(chunk);
        }
        &self.bytes[..wanted]
    }

    /// Puts zeros for what the file lacks, or has long failed to give.
    pub async fn read(&self, offset: u64, bytes: u64) -> BytesMut {
        let Shared { env, folder, failed_reads, state, .. } = self.shared;
        let (place, mut read) = (self.geometry.position(self.listed.turn, offset), BytesMut::new());
        let is_in_use = || state.lock().store.journal.files.get(self.listed.turn).is_some();
        while let Some(file) = folder.find(self.listed.slot).filter(|_| is_in_use()) {
            env.sleep(Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)).await;
            match file.read(offset, bytes as usize).await {
                Ok(found) => {
                    failed_reads.lock().note_success([place].into_iter());
                    read.extend_from_slice(&found);
                    break;
                }
                Err(_) if failed_reads.lock().note_failure(place, env.now()) => break,
                Err(error) => tracing::warn!(%error, "cannot read the journal"),
            }
            env.sleep(SCRUB_RETRY_PAUSE).await;
        }
        read.resize(bytes as usize, 0);
        read
    }
}
