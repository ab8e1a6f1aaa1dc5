//! The room for requests and replies. Whoever finds none waits, in the order of arrival.
//!
//! Room is only ever taken in the order of [`Memory`]'s fields, so no two requests can wait for each other.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::tuning::UNCOUNTED_BYTES;

pub struct Memory {
    /// For the bytes of requests that are not small.
    pub large_requests: Pool,
    /// For what a request with many fields takes once it is decoded.
    pub wide_requests: Pool,
    /// For the other Produce requests, of which a connection can have many.
    pub produce_requests: Pool,
    pub replies: Pool,
    /// For replies that must be read from the store, which holds up no others if it is slow.
    pub scans: Pool,
}

impl Memory {
    /// They have half of the listener's memory. The rest is for its partitions.
    pub fn new(memory_bytes: usize) -> Self {
        let [large_requests, wide_requests, produce_requests, replies, scans] =
            [(); 5].map(|()| Pool::new(memory_bytes / 10));
        Self { large_requests, wide_requests, produce_requests, replies, scans }
    }
}

pub struct Pool {
    room: Arc<Semaphore>,
    bytes: usize,
}

/// It is given back when dropped.
#[derive(Default)]
pub struct Room(Option<OwnedSemaphorePermit>);

impl Pool {
    pub fn new(bytes: usize) -> Self {
        let bytes = bytes.clamp(1, u32::MAX as usize);
        Self { room: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// Whatever is larger than the pool has it all to itself.
    pub async fn take(&self, bytes: usize) -> Room {
        let taken = self.room.clone().acquire_many_owned(bytes.min(self.bytes) as u32);
        Room(Some(taken.await.expect("a pool is never closed")))
    }

    pub fn try_take(&self, bytes: usize) -> Option<Room> {
        Some(Room(Some(self.room.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?)))
    }

    /// For whoever has room already, and so must not wait for more. Gives whether there was.
    pub fn try_to_grow(&self, room: &mut Room, total_bytes: usize) -> bool {
        let Some(held) = &mut room.0 else { return false };
        let more = total_bytes.saturating_sub(held.num_permits());
        let more =
            u32::try_from(more).ok().and_then(|more| self.room.clone().try_acquire_many_owned(more).ok());
        more.map(|more| held.merge(more)).is_some()
    }

    /// For something of which a connection has only one at a time.
    pub async fn take_unless_small(&self, bytes: usize) -> Room {
        if bytes > UNCOUNTED_BYTES { self.take(bytes).await } else { Room::default() }
    }
}

impl Room {
    pub fn shrink_to(&mut self, bytes: usize) {
        self.0.iter_mut().for_each(|held| drop(held.split(held.num_permits().saturating_sub(bytes))));
    }
}
