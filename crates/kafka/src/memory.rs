//! The room for requests and replies. Whoever finds none waits, in the order of arrival.
//!
//! Room is only ever taken in the order of [`Memory`]'s fields, so no two requests can wait for each other.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Memory {
    /// For the bytes of requests that are not small.
    pub large_requests: Pool,
    /// For small requests, and for what any request takes once it is decoded.
    pub requests: Pool,
    pub replies: Pool,
    /// For replies that must be read from the store, which holds up no others if it is slow.
    pub scans: Pool,
}

impl Memory {
    /// They have half of the listener's memory. The rest is for its partitions.
    pub fn new(memory_bytes: usize) -> Self {
        let [large_requests, requests, replies, scans] = [(); 4].map(|()| Pool::new(memory_bytes / 8));
        Self { large_requests, requests, replies, scans }
    }
}

pub struct Pool {
    room: Arc<Semaphore>,
    bytes: usize,
}

/// It is given back when dropped.
pub struct Room(OwnedSemaphorePermit);

impl Pool {
    fn new(bytes: usize) -> Self {
        let bytes = bytes.clamp(1, u32::MAX as usize);
        Self { room: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// Whatever is larger than the pool has it all to itself.
    pub async fn take(&self, bytes: usize) -> Room {
        let taken = self.room.clone().acquire_many_owned(bytes.min(self.bytes) as u32);
        Room(taken.await.expect("a pool is never closed"))
    }
}

impl Room {
    pub fn shrink_to(&mut self, bytes: usize) {
        drop(self.0.split(self.0.num_permits().saturating_sub(bytes)));
    }
}
