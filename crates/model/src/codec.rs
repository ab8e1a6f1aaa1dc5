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
    postcard::to_io(value, out).expect("every value can be encoded into memory");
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
