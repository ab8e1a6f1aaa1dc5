//! One message on a connection.
//!
//! ```text
//! checksum u32 | kind u8 | service u8 | call u8 | flags u8 | id u64 | credit u32
//! head bytes u32 | body bytes u32 | head's checksum u32 | head | body
//! ```
//!
//! The flags are `is_deferrable` in the lowest bit, `is_translated` in the next, and `level` in the others.
//!
//! The first checksum covers the rest of the header, so that no one waits for the bytes of a damaged length.
//! Bodies carry checksums of their own, made where the bytes were born.

use anabranch_model::{Checksum, Error, Level, Result};
use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::Method;

pub const MAX_HEAD_BYTES: usize = 32 << 20;
pub const MAX_BODY_BYTES: usize = 64 << 20;
pub(super) const HEADER_BYTES: usize = 32;
pub(super) const DEFERRAL_SLOWS_BY: u32 = 8;
const CHECKSUM_BYTES: usize = 4;

/// Chosen by the caller. Each is above 0, and above all earlier ones on its connection.
pub(super) type CallId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Starts a call. With credit, the caller expects a stream of replies.
    Request,
    /// Lets a stream send more.
    Credit,
    /// The caller has left a stream.
    Cancel,
    /// A call's only reply, or one of a stream's.
    Reply,
    /// A stream has no more replies.
    End,
    /// The call failed. The head is an [`Error`].
    Failure,
    /// With a call's id, it also says that the server keeps that call waiting for lack of capacity.
    Heartbeat,
    /// The server is closing the connection. The head is an [`Error`].
    Goodbye,
    /// The server is not the kind of node that serves the call.
    Unserved,
    /// Ends a connection none of whose calls has been read. The head is a `Denial`.
    Denied,
}

impl Kind {
    pub const ALL: [Self; 10] = [
        Self::Request,
        Self::Credit,
        Self::Cancel,
        Self::Reply,
        Self::End,
        Self::Failure,
        Self::Heartbeat,
        Self::Goodbye,
        Self::Unserved,
        Self::Denied,
    ];
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub kind: Kind,
    pub method: Method,
    pub id: CallId,
    /// From a server, how many of the caller's bytes it has read, modulo 2^32. A caller has no other way to tell a slow
    /// upload from a stalled one, since its socket takes megabytes at once.
    pub credit_bytes: u32,
    /// The caller expects a long wait. While all its calls say so, heartbeats are [`DEFERRAL_SLOWS_BY`] times as rare.
    pub is_deferrable: bool,
    /// A newer caller has put this request into the server's version.
    pub is_translated: bool,
    /// The cluster's, as far as the sender knows. Only a node's word on that counts.
    pub level: Level,
}

impl Header {
    pub fn new(kind: Kind, id: CallId) -> Self {
        Self {
            kind,
            method: Method::default(),
            id,
            credit_bytes: 0,
            is_deferrable: false,
            is_translated: false,
            level: Level(0),
        }
    }

    /// Fills in the first [`HEADER_BYTES`] of `frame`, the rest of which is the head.
    pub fn write(&self, frame: &mut [u8], body_bytes: usize) {
        let (header, head) = frame.split_at_mut(HEADER_BYTES);
        let mut fields = &mut header[CHECKSUM_BYTES..];
        fields.put_slice(&[
            self.kind as u8,
            self.method.service,
            self.method.call,
            u8::from(self.is_deferrable) | u8::from(self.is_translated) << 1 | self.level.0 << 2,
        ]);
        fields.put_u64_le(self.id);
        fields.put_u32_le(self.credit_bytes);
        fields.put_u32_le(head.len() as u32);
        fields.put_u32_le(body_bytes as u32);
        fields.put_u32_le(Checksum::of(head).0);
        let checksum = Checksum::of(&header[CHECKSUM_BYTES..]);
        header[..CHECKSUM_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
    }
}

#[derive(Debug)]
pub(super) struct Frame {
    pub header: Header,
    pub head: Bytes,
    pub body: Bytes,
    /// Its head may since have been translated.
    pub sent_bytes: usize,
}

pub(super) enum Decoded {
    Frame(Frame),
    Incomplete { missing_bytes: usize },
}

impl Frame {
    /// Takes the first frame off `buffer`.
    pub fn decode(buffer: &mut BytesMut) -> Result<Decoded> {
        let Some(mut fields) = buffer.get(..HEADER_BYTES) else {
            return Ok(Decoded::Incomplete { missing_bytes: HEADER_BYTES - buffer.len() });
        };
        let checksum = Checksum(fields.get_u32_le());
        check(fields, checksum)?;
        let [kind, service, call, flags] = fields.get_u32_le().to_le_bytes();
        let kind = *Kind::ALL
            .get(usize::from(kind))
            .ok_or_else(|| Error::Malformed(format!("a frame of kind {kind}")))?;
        let method = Method { service, call };
        let header = Header {
            kind,
            method,
            id: fields.get_u64_le(),
            credit_bytes: fields.get_u32_le(),
            is_deferrable: flags & 1 != 0,
            is_translated: flags & 2 != 0,
            level: Level(flags >> 2),
        };
        let (head_bytes, body_bytes) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
        check_sizes(head_bytes, body_bytes)?;

        let head_end = HEADER_BYTES + head_bytes;
        if buffer.len() < head_end + body_bytes {
            return Ok(Decoded::Incomplete { missing_bytes: head_end + body_bytes - buffer.len() });
        }
        check(&buffer[HEADER_BYTES..head_end], Checksum(fields.get_u32_le()))?;
        buffer.advance(HEADER_BYTES);
        let mut body = buffer.split_to(head_bytes + body_bytes).freeze();
        Ok(Decoded::Frame(Self {
            header,
            head: body.split_to(head_bytes),
            body,
            sent_bytes: head_end + body_bytes,
        }))
    }

    /// What the frame counts for against credit and other limits.
    pub fn bytes(&self) -> usize {
        self.sent_bytes
    }
}

fn check(bytes: &[u8], checksum: Checksum) -> Result<()> {
    if Checksum::of(bytes) != checksum {
        return Err(Error::Malformed("a frame does not match its checksum".into()));
    }
    Ok(())
}

pub(super) fn check_sizes(head_bytes: usize, body_bytes: usize) -> Result<()> {
    Error::require_size("a frame's head", head_bytes, MAX_HEAD_BYTES)?;
    Error::require_size("a frame's body", body_bytes, MAX_BODY_BYTES)
}
