//! zstd for one block at a time. Each frame stands alone, and each thread keeps its contexts.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{compress_bound, get_frame_content_size};

use super::{CONTENT_BYTES, TRAILER_BYTES};
use crate::tuning::{COMPRESSION_LEVEL, COMPRESSION_SAMPLE_BYTES, LEAST_SAVED_SHARE};

thread_local! {
    /// With a buffer for its output.
    static COMPRESSOR: RefCell<(Compressor<'static>, Vec<u8>)> =
        RefCell::new((Compressor::new(COMPRESSION_LEVEL).expect("the level exists"), Vec::new()));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(super) fn saves_enough(plain_bytes: usize, compressed_bytes: usize) -> bool {
    compressed_bytes < plain_bytes - plain_bytes / LEAST_SAVED_SHARE
}

/// Tries a sample from the middle. That takes about as long as the block's checksum.
pub(super) fn looks_compressible(contents: &[u8]) -> bool {
    let start = contents.len().saturating_sub(COMPRESSION_SAMPLE_BYTES) / 2;
    with_frame(&contents[start..contents.len().min(start + COMPRESSION_SAMPLE_BYTES)], |_| ()).is_some()
}

/// The frame has room for a trailer. `None` if it would save too little.
pub(super) fn compress(contents: &[u8]) -> Option<BytesMut> {
    with_frame(contents, |frame| {
        let mut fitted = BytesMut::with_capacity(frame.len() + TRAILER_BYTES);
        fitted.extend_from_slice(frame);
        fitted
    })
}

fn with_frame<T>(contents: &[u8], take: impl FnOnce(&[u8]) -> T) -> Option<T> {
    COMPRESSOR.with_borrow_mut(|(compressor, frame)| {
        frame.clear();
        frame.reserve(compress_bound(contents.len()));
        compressor.compress_to_buffer(contents, frame).expect("the buffer has room for any frame");
        saves_enough(contents.len(), frame.len()).then(|| take(frame))
    })
}

/// `None` unless the frame is sound, and says truly that it holds no more than a block does.
pub(super) fn decompress(frame: &[u8]) -> Option<Bytes> {
    let bytes = get_frame_content_size(frame).ok()?.filter(|bytes| *bytes <= CONTENT_BYTES)? as usize;
    let mut contents = Vec::with_capacity(bytes);
    let written = DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(frame, &mut contents)).ok()?;
    (written == bytes).then(|| contents.into())
}
