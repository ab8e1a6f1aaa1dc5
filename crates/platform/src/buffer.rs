//! Memory that direct I/O accepts.

use std::ops::{Deref, DerefMut};

/// A multiple of every sector size in use.
pub(crate) const ALIGNMENT_BYTES: usize = 4096;

/// Bytes that start on a page boundary, with a fixed capacity. Pages that were never filled cost nothing.
pub struct AlignedBuffer {
    /// Never grows past its first allocation, so `start` stays aligned.
    memory: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut memory = Vec::<u8>::with_capacity(bytes + ALIGNMENT_BYTES);
        let start = memory.as_ptr().align_offset(ALIGNMENT_BYTES);
        memory.resize(start, 0);
        Self { memory, start }
    }

    /// A copy of `bytes`, with zeros up to the next multiple of `block_bytes`.
    pub fn padded(bytes: &[u8], block_bytes: usize) -> Self {
        let padded_bytes = bytes.len().next_multiple_of(block_bytes);
        let mut buffer = Self::with_capacity(padded_bytes);
        buffer.extend_from_slice(bytes);
        buffer.resize(padded_bytes);
        buffer
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        assert!(self.memory.len() + bytes.len() <= self.memory.capacity(), "an aligned buffer cannot grow");
        self.memory.extend_from_slice(bytes);
    }

    /// Cuts it short, or extends it with zeros.
    pub fn resize(&mut self, bytes: usize) {
        assert!(self.start + bytes <= self.memory.capacity(), "an aligned buffer cannot grow");
        self.memory.resize(self.start + bytes, 0);
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
