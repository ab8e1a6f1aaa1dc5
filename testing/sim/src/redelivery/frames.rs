//! Splits one direction of a connection into its greeting and its frames, as someone who reads the wire would.
//!
//! It knows the layouts in `wire::rpc::{hello, frame}`, and no call's contents. If they change, it panics.

use anabranch_model::Checksum;
use anabranch_wire::rpc::Method;
use bytes::{Buf, Bytes, BytesMut};

const HELLO_BYTES: usize = 24;
/// A node's hello has this bit set in this byte, and is then so much longer.
const NAMES_CALLER: (u8, usize) = (1 << 6, 15);
const REGISTRATION_BYTES: usize = 16;
const HEADER_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Request(Method),
    /// A reply, or the end of a stream of them.
    Success,
    Failure,
    Other,
}

pub struct Frame {
    pub kind: Kind,
    pub call_id: u64,
    pub bytes: Bytes,
}

#[derive(Default)]
pub struct Frames {
    /// What precedes the hello.
    credential_bytes: usize,
    greeting: Option<Bytes>,
    unsplit: BytesMut,
}

impl Frames {
    pub fn after_credential(credential_bytes: usize) -> Self {
        Self { credential_bytes, ..Self::default() }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.unsplit.extend_from_slice(bytes);
        let (bit, byte) = NAMES_CALLER;
        let names_caller = self.unsplit.get(self.credential_bytes + byte).is_some_and(|it| it & bit != 0);
        let greeting_bytes =
            self.credential_bytes + HELLO_BYTES + usize::from(names_caller) * REGISTRATION_BYTES;
        if self.greeting.is_none() && self.unsplit.len() >= greeting_bytes {
            self.greeting = Some(self.unsplit.split_to(greeting_bytes).freeze());
        }
    }

    /// What a new connection must send for `frame` to be its first call.
    pub fn on_new_connection(&self, frame: &Frame) -> Bytes {
        [self.greeting.as_deref().expect("a frame follows the greeting"), &frame.bytes].concat().into()
    }

    pub fn pop(&mut self) -> Option<Frame> {
        let mut header = self.greeting.as_ref().and(self.unsplit.get(..HEADER_BYTES))?;
        assert_eq!(Checksum(header.get_u32_le()), Checksum::of(header), "the layout of frames has changed");
        let [kind, service, call, _] = header.get_u32_le().to_le_bytes();
        let (call_id, _credit_bytes) = (header.get_u64_le(), header.get_u32_le());
        let bytes = HEADER_BYTES + header.get_u32_le() as usize + header.get_u32_le() as usize;
        let kind = match kind {
            0 => Kind::Request(Method { service, call }),
            3 | 4 => Kind::Success,
            5 => Kind::Failure,
            _ => Kind::Other,
        };
        (self.unsplit.len() >= bytes).then(|| Frame {
            kind,
            call_id,
            bytes: self.unsplit.split_to(bytes).freeze(),
        })
    }
}
