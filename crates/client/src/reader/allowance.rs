//! Lets a gateway, which reads for many callers in one process, bound what each reader holds.
//!
//! A subscription's window cannot do that. A host overshoots it by a whole event, in every segment at once. So such a
//! reader first asks for a preview of each delivery, and fetches the events only once it has been given room for them.

use std::any::Any;
use std::sync::Arc;

use anabranch_model::Result;
use bytes::Bytes;
use futures::future::BoxFuture;

/// Room that has been given. Dropping it gives it back.
pub type Room = Arc<dyn Any + Send + Sync>;

/// What one reader may hold. See [`Stream::reader_within`](crate::Stream::reader_within).
pub trait Allowance: Send + Sync + 'static {
    /// Is told how many places the reader has whenever that may have changed. Each can have a subscription. After an
    /// error the reader has none, and returns that error until its places are allowed.
    fn allow_places(&self, places: usize) -> Result<()>;

    /// Is told how much a topic's batch takes once it is decompressed. After an error the reader drops that, and returns the error.
    fn allow_unpacked(&self, _bytes: usize) -> Result<()> {
        Ok(())
    }

    /// Waits for room for a delivery. The room is kept until the last of its events has been dropped.
    fn room_for(&self, bytes: usize) -> BoxFuture<'_, Room>;
}

struct Held(Bytes, #[expect(dead_code, reason = "it is given back when dropped")] Room);

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// The copy lets go of the connection's read buffer, which may be far larger.
pub fn keep_in(room: Room, body: &[u8]) -> Bytes {
    Bytes::from_owner(Held(Bytes::copy_from_slice(body), room))
}
