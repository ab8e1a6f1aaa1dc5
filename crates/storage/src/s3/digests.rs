//! Whether the answer to a put proves that the store holds the bytes that were sent.
//!
//! The request carries a SHA-256, so that a store can refuse a damaged upload. But a store may ignore a digest, or repeat
//! it in its answer unchecked. So the only proof is a digest that the store was not told, and must have worked out from
//! what it received. Without one, the object is read back.
//!
//! | digest in the answer | who gives it |
//! | --- | --- |
//! | CRC-64/NVME | AWS, for an object that was sent without a checksum header |
//! | MD5, as the ETag | most stores, except for objects under some kinds of encryption |

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use http::HeaderValue;
use md5::{Digest, Md5};
use object_store::{PutPayload, PutResult};

pub const CRC64_HEADER: &str = "x-amz-checksum-crc64nvme";

/// That header, from the answer to a request that did not have it.
#[derive(Clone)]
pub struct StoredCrc64(pub HeaderValue);

/// It may hash all that was `sent`, at about 2 ms for each megabyte.
pub fn prove(answer: &PutResult, sent: &PutPayload) -> bool {
    let e_tag = answer.e_tag.as_ref().and_then(|tag| hex::decode(tag.trim_matches('"')).ok());
    answer.extensions.get().is_some_and(|StoredCrc64(stored)| *stored == crc64(sent))
        || e_tag.is_some_and(|stored| stored.len() == Md5::output_size() && stored == md5(sent))
}

pub fn crc64(payload: &PutPayload) -> String {
    let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc64Nvme);
    payload.iter().for_each(|part| digest.update(part));
    BASE64_STANDARD.encode(crc_fast::Digest::finalize(&digest).to_be_bytes())
}

fn md5(payload: &PutPayload) -> Vec<u8> {
    payload.iter().fold(Md5::new(), Digest::chain_update).finalize().to_vec()
}
