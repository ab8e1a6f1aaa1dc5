//! Bounds on what all of a server's connections hold together. Nodes that have proved who they are do not count.
//!
//! | what | when there is too much |
//! | --- | --- |
//! | connections | new ones are closed |
//! | buffers: room for frames that are arriving, and replies that are unsent | the longest stalled are closed |
//! | calls that are unanswered, subscriptions included | those beyond an even share are turned away |
//!
//! Nothing waits for room, so a connection that stalls can hold up no other.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Room for the largest frame.
const MIN_BYTES: usize = 128 << 20;
const MEMORY_BYTES_PER_CONNECTION: u64 = 32 << 10;

#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    pub connections: usize,
    pub buffer_bytes: usize,
    pub call_bytes: usize,
}

impl ServerLimits {
    /// These are for the worst case. Well-behaved callers come nowhere near them.
    pub fn for_memory(memory_bytes: u64) -> Self {
        let bytes = (memory_bytes as usize / 4).max(MIN_BYTES);
        let connections = (memory_bytes / MEMORY_BYTES_PER_CONNECTION).max(4096) as usize;
        Self { connections, buffer_bytes: bytes, call_bytes: bytes }
    }
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self::for_memory(4 << 30)
    }
}

#[derive(Default)]
pub(super) struct Crowd {
    pub limits: ServerLimits,
    seats: Mutex<BTreeMap<u64, Weak<Seat>>>,
    buffer_bytes: AtomicUsize,
    call_bytes: AtomicUsize,
    /// Orders what happens, without a clock.
    ticks: AtomicU64,
}

/// One connection's part. It lasts until the connection has closed and its calls have ended.
pub(super) struct Seat {
    crowd: Arc<Crowd>,
    number: u64,
    /// `None` once it has been told to go.
    buffers: Mutex<Option<Buffers>>,
    call_bytes: AtomicUsize,
    evicted: Notify,
}

#[derive(Clone, Copy, Default)]
struct Buffers {
    bytes: usize,
    /// The tick at which bytes last passed through the socket, or at which it began to hold some.
    moved: u64,
}

impl Crowd {
    pub fn new(limits: ServerLimits) -> Arc<Self> {
        Arc::new(Self { limits, ..Self::default() })
    }

    pub fn seat(self: &Arc<Self>) -> Option<Arc<Seat>> {
        let mut seats = self.seats.lock();
        (seats.len() < self.limits.connections).then(|| {
            let seat = Arc::new(Seat {
                crowd: self.clone(),
                number: self.tick(),
                buffers: Mutex::new(Some(Buffers::default())),
                call_bytes: 0.into(),
                evicted: Notify::new(),
            });
            seats.insert(seat.number, Arc::downgrade(&seat));
            seat
        })
    }

    fn tick(&self) -> u64 {
        self.ticks.fetch_add(1, Relaxed)
    }

    /// Goes well below the limit, so that it is not needed again at once.
    fn make_room(&self) {
        let seats: Vec<_> = self.seats.lock().values().filter_map(Weak::upgrade).collect();
        let holding = |seat| Some((Seat::held(seat).filter(|held| held.bytes > 0)?.moved, seat));
        let mut holders: Vec<_> = seats.iter().map(Arc::as_ref).filter_map(holding).collect();
        holders.sort_unstable_by_key(|(moved, _)| *moved);
        let is_crowded = || self.buffer_bytes.load(Relaxed) > self.limits.buffer_bytes / 4 * 3;
        holders.into_iter().take_while(|_| is_crowded()).for_each(|(_, seat)| seat.evict());
    }
}

impl Seat {
    /// Notes that bytes have passed through the socket, and that its buffers have changed so.
    pub fn moved(&self, freed_bytes: usize, taken_bytes: usize) {
        self.change(true, freed_bytes, taken_bytes);
    }

    pub fn queued(&self, bytes: usize) {
        self.change(false, 0, bytes);
    }

    fn change(&self, has_moved: bool, freed_bytes: usize, taken_bytes: usize) {
        let (crowd, mut buffers) = (&self.crowd, self.buffers.lock());
        let Some(held) = &mut *buffers else { return };
        if has_moved || held.bytes == 0 {
            held.moved = crowd.tick();
        }
        held.bytes = held.bytes + taken_bytes - freed_bytes;
        let change = taken_bytes.wrapping_sub(freed_bytes);
        let total = crowd.buffer_bytes.fetch_add(change, Relaxed).wrapping_add(change);
        drop(buffers);
        if total > crowd.limits.buffer_bytes {
            crowd.make_room();
        }
    }

    fn held(&self) -> Option<Buffers> {
        *self.buffers.lock()
    }

    /// Its buffers count as free from now, since they are about to be.
    pub fn evict(&self) {
        if let Some(held) = self.buffers.lock().take() {
            self.crowd.buffer_bytes.fetch_sub(held.bytes, Relaxed);
            self.evicted.notify_one();
        }
    }

    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn buffers_are_scarce(&self) -> bool {
        self.crowd.buffer_bytes.load(Relaxed) > self.crowd.limits.buffer_bytes / 2
    }

    pub fn begin_call(&self, bytes: usize) {
        self.call_bytes.fetch_add(bytes, Relaxed);
        self.crowd.call_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn end_call(&self, bytes: usize) {
        self.call_bytes.fetch_sub(bytes, Relaxed);
        self.crowd.call_bytes.fetch_sub(bytes, Relaxed);
    }

    pub fn has_too_many_calls(&self) -> bool {
        let Crowd { limits, call_bytes, seats, .. } = &*self.crowd;
        call_bytes.load(Relaxed) > limits.call_bytes
            && self.call_bytes.load(Relaxed) > limits.call_bytes / seats.lock().len()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.evict();
        self.crowd.seats.lock().remove(&self.number);
    }
}
