//! How structured values become bytes, on the wire and on disk.
//!
//! The encoding names no fields, so any change to a type needs a new version of each of the [formats](crate::formats)
//! that hold it.

use std::any::type_name;

use serde::{Serialize, de::DeserializeOwned};

use crate::formats::Format;
use crate::{Error, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut impl std::io::Write) {
    postcard::serialize_with_flavor(value, Buffered { buffer: [0; BUFFER_BYTES], filled: 0, out })
        .expect("every value can be encoded into memory");
}

const BUFFER_BYTES: usize = 256;

/// Most fields take a byte or two. Handing each to the writer would cost several times as much as encoding it.
struct Buffered<'a, W> {
    buffer: [u8; BUFFER_BYTES],
    filled: usize,
    out: &'a mut W,
}

impl<W: std::io::Write> Buffered<'_, W> {
    #[inline(never)]
    fn flush_with(&mut self, rest: &[u8]) -> postcard::Result<()> {
        let parts = [&self.buffer[..std::mem::take(&mut self.filled)], rest];
        parts
            .iter()
            .try_for_each(|part| self.out.write_all(part))
            .or(Err(postcard::Error::SerializeBufferFull))
    }
}

impl<W: std::io::Write> postcard::ser_flavors::Flavor for Buffered<'_, W> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match (self.buffer.get_mut(self.filled..self.filled + bytes.len()), bytes) {
            (None, _) => return self.flush_with(bytes),
            // A copy of unknown length is a call.
            (Some([a]), &[x]) => *a = x,
            (Some([a, b]), &[x, y]) => (*a, *b) = (x, y),
            (Some([a, b, c]), &[x, y, z]) => (*a, *b, *c) = (x, y, z),
            (Some(room), _) => room.copy_from_slice(bytes),
        }
        self.filled += bytes.len();
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<()> {
        self.flush_with(&[])
    }
}

pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every value can be encoded")
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T> {
    let value = decode_next(&mut bytes)?;
    match bytes.len() {
        0 => Ok(value),
        extra => Err(Error::Malformed(format!("{extra} bytes follow a {}", type_name::<T>()))),
    }
}

/// Takes one value off the front of `bytes`.
pub fn decode_next<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T> {
    let malformed = |error| Error::Malformed(format!("not a {}: {error}", type_name::<T>()));
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(malformed)?;
    *bytes = rest;
    Ok(value)
}

/// Encodes a value that will outlive the process, behind the version of its format.
pub fn encode_versioned<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let mut bytes = vec![version];
    encode_into(value, &mut bytes);
    bytes
}

pub fn decode_versioned<T: DeserializeOwned>(format: Format, bytes: &[u8]) -> Result<T> {
    match bytes.split_first() {
        Some((&found, rest)) => format.require(found).and_then(|()| decode(rest)),
        None => Err(Error::Malformed("an empty value".into())),
    }
}
