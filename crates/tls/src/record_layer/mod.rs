//! TLS 1.3 records for the cluster's own connections (RFC 8446, section 5).
//!
//! Rustls does the handshake and derives every key, and then hands the keys over, as it would to a kernel that does TLS.
//! Its own records are copied three times on their way in and twice on their way out. Here a record is decrypted where
//! the socket put it, and encrypted in a buffer that all connections of a thread share. An idle connection holds no buffer.
//!
//! What is on the wire is ordinary TLS, so the tests talk to rustls's own record layer. After the handshake a peer may send
//! data, updates of its key, and alerts. Anything else ends the connection.

mod aead;
mod cipher;
mod handshake;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::io;

pub use handshake::{Accepted, accept, connect};

/// The outer type, the version, and the length of the rest.
const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_CONTENT_BYTES: usize = 16 << 10;
/// A record's true type is one byte, after its content.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
const MAX_RECORD_BYTES: usize = MAX_CONTENT_BYTES + OVERHEAD_BYTES;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const CLOSE_NOTIFY: &[u8] = &[1, 0];
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
/// Also asks the receiver to update its own key.
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

/// The size of the record that `bytes` begin with, as far as they show it.
fn record_bytes(bytes: &[u8]) -> io::Result<usize> {
    let Some(&[_, _, _, high, low]) = bytes.first_chunk() else { return Ok(HEADER_BYTES) };
    match HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])) {
        record_bytes @ ..=MAX_RECORD_BYTES => Ok(record_bytes),
        _ => Err(invalid(rustls::Error::PeerSentOversizedRecord)),
    }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
