//! The protocol's bytes written out by hand, which also keeps its layout from changing unnoticed.

use anabranch_model::{Checksum, ClusterId};

pub const HELLO_BYTES: usize = 24;
pub const HEADER_BYTES: usize = 32;

pub const REQUEST: u8 = 0;
pub const REPLY: u8 = 3;
pub const HEARTBEAT: u8 = 6;
pub const GOODBYE: u8 = 7;

pub fn hello(version: u32, cluster: ClusterId) -> Vec<u8> {
    [&b"anabrnch"[..], &version.to_le_bytes(), &250u32.to_le_bytes(), &cluster.0.to_le_bytes()].concat()
}

/// A frame of the test service's second call. It announces a body, but does not include it.
pub fn frame(kind: u8, id: u64, head: &[u8], body_bytes: u32) -> Vec<u8> {
    let numbers = [0, head.len() as u32, body_bytes, Checksum::of(head).0].map(u32::to_le_bytes);
    let fields = [&[kind, 200, 2, 0][..], &id.to_le_bytes(), numbers.as_flattened()].concat();
    [&Checksum::of(&fields).0.to_le_bytes()[..], &fields, head].concat()
}
