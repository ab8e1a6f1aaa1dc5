//! Buffers for direct I/O, used again and again, because fresh pages cost more than the bytes that fill them.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use anabranch_platform::AlignedBuffer;
use anabranch_wire::calls::file_store::BLOCK_BYTES;
use parking_lot::Mutex;

/// Direct I/O starts and ends at multiples of this.
pub(super) const PAGE_BYTES: usize = 4096;
const MAX_SPARE_BLOCKS: usize = 32;

#[derive(Clone, Default)]
pub(super) struct Blocks(Arc<Mutex<Vec<AlignedBuffer>>>);

impl Blocks {
    /// Gives a block and a page, since a read may start in the middle of one. It holds whatever it last held.
    pub fn take(&self) -> Block {
        let spare = self.0.lock().pop();
        let buffer = spare.unwrap_or_else(|| {
            let mut buffer = AlignedBuffer::with_capacity(BLOCK_BYTES + PAGE_BYTES);
            buffer.resize(BLOCK_BYTES + PAGE_BYTES);
            buffer
        });
        Block { buffer: Some(buffer), home: self.clone() }
    }
}

/// Goes back when it is dropped.
pub(super) struct Block {
    buffer: Option<AlignedBuffer>,
    home: Blocks,
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.buffer.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.buffer.as_deref_mut().unwrap_or_default()
    }
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let mut spare = self.home.0.lock();
        if spare.len() < MAX_SPARE_BLOCKS {
            spare.extend(self.buffer.take());
        }
    }
}
