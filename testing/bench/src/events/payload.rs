//! An event's bytes, and its routing key.
//!
//! ```text
//! checksum u32 | origin u32 | count u32 | sum i64 | event u32 | account u64 | writer u64 | sequence u32 |
//! amount i16 | direct u8 | intended time u64 | random bytes
//! ```
//!
//! A stage changes only the origin, the count and the sum. The digest covers all that follows them, and the checksum
//! covers everything.

use std::time::Duration;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::{AttemptId, Digest, EventId, Totals};
use crate::workload::Workload;

pub const AUDIT_BYTES: u32 = 128;
const HEADER_BYTES: usize = 55;
const CHANGING_BYTES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub origin: AttemptId,
    pub totals: Totals,
    pub event: EventId,
    pub account: u64,
    pub writer: u64,
    pub sequence: u32,
    pub amount: i16,
    pub direct: bool,
    pub intended: Duration,
}

/// Makes `buffer` a new event.
pub fn write(buffer: &mut Vec<u8>, header: &Header, bytes: u32, filler: u64) -> Digest {
    buffer.resize(bytes as usize, 0);
    let mut rest = &mut buffer[CHANGING_BYTES..];
    rest.put_u32_le(header.event.0);
    rest.put_u64_le(header.account);
    rest.put_u64_le(header.writer);
    rest.put_u32_le(header.sequence);
    rest.put_i16_le(header.amount);
    rest.put_u8(header.direct.into());
    rest.put_u64_le(header.intended.as_micros() as u64);
    fastrand::Rng::with_seed(filler).fill(rest);
    let digest = digest(buffer);
    sign(buffer, header.origin, header.totals, digest);
    digest
}

/// Makes `buffer` a stage's output for `input`. The output for a damaged input is damaged too.
pub fn rewrite(buffer: &mut Vec<u8>, input: &[u8], digest: Digest, origin: AttemptId, totals: Totals) {
    input.clone_into(buffer);
    buffer.resize(input.len().max(HEADER_BYTES), 0);
    sign(buffer, origin, totals, digest);
}

/// Reads an event that was found under `key` in `stream`.
pub fn read(workload: &Workload, stream: u32, key: &[u8], payload: &[u8]) -> (Header, Digest) {
    let mut fields = payload.get(..HEADER_BYTES).unwrap_or(&[0xff; HEADER_BYTES]);
    let found = fields.get_u32_le();
    let header = Header {
        origin: AttemptId(fields.get_u32_le()),
        totals: Totals::take_from(&mut fields),
        event: EventId(fields.get_u32_le()),
        account: fields.get_u64_le(),
        writer: fields.get_u64_le(),
        sequence: fields.get_u32_le(),
        amount: fields.get_i16_le(),
        direct: fields.get_u8() != 0,
        intended: Duration::from_micros(fields.get_u64_le()),
    };
    let digest = digest(payload);
    let intact = found == checksum(header.origin, header.totals, digest)
        && key == routing_key(workload, stream, header.account)
        && (stream != workload.audit_stream() || payload.len() == AUDIT_BYTES as usize);
    (header, if intact { digest } else { Digest::DAMAGED })
}

/// The number of the latest stage to have changed the key, or 0, and then the account.
pub fn routing_key(workload: &Workload, stream: u32, account: u64) -> [u8; 12] {
    let stages = workload.stages.rows.get(..stream as usize).unwrap_or_default();
    let stage = stages.iter().rposition(|stage| stage.rekey).map_or(0, |index| index as u32 + 1);
    let mut key = [0; 12];
    key[..4].copy_from_slice(&stage.to_le_bytes());
    key[4..].copy_from_slice(&account.to_le_bytes());
    key
}

fn digest(payload: &[u8]) -> Digest {
    Digest((xxh3_64(payload.get(CHANGING_BYTES..).unwrap_or_default()) as u32).max(1))
}

fn checksum(origin: AttemptId, totals: Totals, digest: Digest) -> u32 {
    xxh3_64_with_seed(&totals.encode(), u64::from(origin.0) << 32 | u64::from(digest.0)) as u32
}

fn sign(mut payload: &mut [u8], origin: AttemptId, totals: Totals, digest: Digest) {
    payload.put_u32_le(checksum(origin, totals, digest));
    payload.put_u32_le(origin.0);
    payload.put_slice(&totals.encode());
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::events::Generator;

    #[test]
    fn a_stage_keeps_the_digest_and_any_flipped_bit_or_wrong_key_shows() {
        let workload = Arc::new(Workload::from_toml("").unwrap());
        let header = Generator::new(workload.clone(), 0).next().unwrap().header;
        let (mut input, mut output) = (Vec::new(), Vec::new());
        let digest = write(&mut input, &header, 64, 5);
        rewrite(&mut output, &input, digest, AttemptId(9), Totals { count: 2, sum: -3 });
        let key = routing_key(&workload, 1, header.account);
        let (found, found_digest) = read(&workload, 1, &key, &output);
        assert_eq!((found.origin, found.account, found_digest), (AttemptId(9), header.account, digest));

        assert_eq!(read(&workload, 2, &key, &output).1, Digest::DAMAGED);
        for bit in 0..output.len() * 8 {
            let mut damaged = output.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&workload, 1, &key, &damaged).1, Digest::DAMAGED);
            assert_eq!(read(&workload, 1, &key, &output[..bit / 8]).1, Digest::DAMAGED);
        }
    }

    #[test]
    fn a_stage_that_does_not_rekey_keeps_its_inputs_key() {
        let toml = r#"stages = [[1, 9, "worker", false], [1, 9, "worker", true], [1, 9, "worker", false]]"#;
        let workload = Workload::from_toml(toml).unwrap();
        assert_eq!([0, 1, 2, 3, 4].map(|stream| routing_key(&workload, stream, 7)[0]), [0, 0, 2, 2, 0]);
    }
}
