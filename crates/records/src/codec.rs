//! Packs a batch's records, and unpacks them in no more memory than the limit, whatever its bytes claim.

use std::io::{Read, Write};

use bytes::{Buf, Bytes};

use crate::Flaw;

pub const MAX_UNPACKED_BYTES: usize = 16 << 20;

/// Java's clients cut Snappy into blocks, after this and two version numbers. Others send one bare block.
const SNAPPY_BLOCKS: &[u8] = b"\x82SNAPPY\0";
const SNAPPY_HEADER_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Codec {
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

impl Codec {
    /// In the order of their numbers.
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub fn pack(self, records: &[u8], as_small_as_can_be: bool) -> Vec<u8> {
        let packed = match self {
            Self::None => Ok(records.to_vec()),
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
                encoder.write_all(records).and_then(|()| encoder.finish())
            }
            Self::Snappy => snap::raw::Encoder::new().compress_vec(records).map_err(Into::into),
            Self::Lz4 => {
                let frame = lz4_flex::frame::FrameInfo::new().block_size(lz4_flex::frame::BlockSize::Max64KB);
                let mut encoder = lz4_flex::frame::FrameEncoder::with_frame_info(frame, Vec::new());
                encoder.write_all(records).and_then(|()| Ok(encoder.finish()?))
            }
            Self::Zstd => zstd::bulk::compress(records, if as_small_as_can_be { 19 } else { 0 }),
        };
        packed.expect("anything can be compressed into memory")
    }

    pub fn unpack(self, packed: Bytes) -> Result<Bytes, Flaw> {
        let unpacked = match self {
            Self::None => return Ok(packed),
            Self::Gzip => read_within_limit(flate2::bufread::MultiGzDecoder::new(&packed[..])),
            Self::Snappy => unpack_snappy(&packed),
            Self::Lz4 => read_within_limit(lz4_flex::frame::FrameDecoder::new(&packed[..])),
            Self::Zstd => read_within_limit(zstd::Decoder::with_buffer(&packed[..]).or(Err(UNSOUND))?),
        };
        unpacked.map(Bytes::from)
    }
}

const UNSOUND: Flaw = Flaw::Invalid("its records cannot be decompressed");

fn read_within_limit(reader: impl Read) -> Result<Vec<u8>, Flaw> {
    let (mut reader, mut unpacked) = (reader.take(MAX_UNPACKED_BYTES as u64), Vec::new());
    reader.read_to_end(&mut unpacked).or(Err(UNSOUND))?;
    let is_over = reader.limit() == 0 && reader.into_inner().read(&mut [0]).or(Err(UNSOUND))? > 0;
    if is_over { Err(Flaw::UnpacksTooLarge) } else { Ok(unpacked) }
}

fn unpack_snappy(packed: &[u8]) -> Result<Vec<u8>, Flaw> {
    let mut unpacked = Vec::new();
    let mut add_block = |block: &[u8]| {
        let (start, bytes) = (unpacked.len(), snap::raw::decompress_len(block).or(Err(UNSOUND))?);
        if bytes > MAX_UNPACKED_BYTES - start {
            return Err(Flaw::UnpacksTooLarge);
        }
        unpacked.resize(start + bytes, 0);
        snap::raw::Decoder::new().decompress(block, &mut unpacked[start..]).map(drop).or(Err(UNSOUND))
    };
    match packed.get(SNAPPY_HEADER_BYTES..).filter(|_| packed.starts_with(SNAPPY_BLOCKS)) {
        None => add_block(packed)?,
        Some(mut blocks) => {
            while !blocks.is_empty() {
                let bytes = blocks.try_get_u32().or(Err(UNSOUND))?;
                add_block(blocks.split_off(..bytes as usize).ok_or(UNSOUND)?)?;
            }
        }
    }
    Ok(unpacked)
}
