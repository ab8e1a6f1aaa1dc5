//! Bounds on what all of a server's connections hold together. Nodes that have proved who they are do not count.
//!
//! Whatever runs short is shared evenly among clients, and then among each client's connections. So a client gains
//! nothing by opening more of them. Without security all callers count as one client, but a node is let in beyond the limit.
//!
//! | what | when there is too much |
//! | --- | --- |
//! | connections, for the memory or for the clients' share of the descriptors | the newest one of the client with the most is closed, or refused |
//! | buffers: room for frames that are arriving, and replies that are unsent | the longest stalled of the clients beyond their share are closed |
//! | calls that are unanswered, subscriptions included | a client beyond its share has those beyond a connection's share turned away |
//! | a client's heartbeats | they come less often than it asks, but as often as the usual timeout needs |
//!
//! Nothing waits for room, so a connection that stalls can hold up no other.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anabranch_model::ClientId;
use anabranch_platform::DescriptorShares;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::heartbeats::Heartbeats;

/// Room for the largest frame.
const MIN_BYTES: usize = 128 << 20;
const MEMORY_BYTES_PER_CONNECTION: u64 = 32 << 10;
/// A client is sent one heartbeat in this time, on all its connections together.
const HEARTBEAT_SPACING: Duration = Duration::from_micros(100);
/// But any connection may have them this often, which is what a client asks for by default.
const USUAL_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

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
pub(super) struct ConnectionLimits {
    limits: ServerLimits,
    descriptors: Mutex<DescriptorShares>,
    seats: Mutex<Seats>,
    buffer_bytes: AtomicUsize,
    call_bytes: AtomicUsize,
    /// Orders what happens, without a clock.
    ticks: AtomicU64,
}

/// The connections that count, by client, and then in the order in which they came.
#[derive(Default)]
struct Seats {
    by_client: BTreeMap<Option<ClientId>, BTreeMap<u64, Weak<ConnectionPermit>>>,
    total: usize,
    call_bytes: BTreeMap<Option<ClientId>, Arc<AtomicUsize>>,
    heartbeats: BTreeMap<Option<ClientId>, Arc<Heartbeats>>,
}

impl Seats {
    fn count(&self, client: Option<ClientId>) -> usize {
        self.by_client.get(&client).map_or(0, BTreeMap::len)
    }

    fn remove(&mut self, client: Option<ClientId>, number: u64) -> Option<Weak<ConnectionPermit>> {
        let own = self.by_client.get_mut(&client)?;
        let seat = own.remove(&number)?;
        if own.is_empty() {
            self.by_client.remove(&client);
            self.call_bytes.remove(&client);
            self.heartbeats.remove(&client);
        }
        self.total -= 1;
        Some(seat)
    }

    /// Removes the newest connection of the client with the most, unless that would leave it with under `least`.
    fn displace(&mut self, least: usize) -> Option<Weak<ConnectionPermit>> {
        let (&client, own) = self.by_client.iter().max_by_key(|(_, own)| own.len())?;
        let (&newest, _) = own.last_key_value().filter(|_| own.len() > least)?;
        self.remove(client, newest)
    }
}

/// One connection's part. It lasts until the connection has closed and its calls have ended.
pub(super) struct ConnectionPermit {
    crowd: Arc<ConnectionLimits>,
    client: Option<ClientId>,
    number: u64,
    /// `None` once it has been told to go.
    buffers: Mutex<Option<Buffers>>,
    call_bytes: AtomicUsize,
    /// Of all its client's connections.
    client_call_bytes: Arc<AtomicUsize>,
    /// Without security a client cannot be told from a node, whose heartbeats must not wait.
    pub heartbeats: Option<Arc<Heartbeats>>,
    evicted: Notify,
}

#[derive(Clone, Copy, Default)]
struct Buffers {
    bytes: usize,
    /// The tick at which bytes last passed through the socket, or at which it began to hold some.
    moved: u64,
}

impl ConnectionLimits {
    pub fn new(limits: ServerLimits) -> Arc<Self> {
        Arc::new(Self { limits, ..Self::default() })
    }

    /// An operator can raise the limit of a process that is running.
    pub fn set_descriptors(&self, shares: DescriptorShares) {
        *self.descriptors.lock() = shares;
    }

    /// For each of the two [lines](super::arrivals). They may also use the descriptors that clients leave.
    pub fn most_handshakes(&self) -> usize {
        let DescriptorShares { clients, handshakes, .. } = *self.descriptors.lock();
        let descriptors = handshakes + clients.saturating_sub(self.seats.lock().total);
        (descriptors / 2).min(self.limits.connections / 16).max(1)
    }

    /// Lets in a connection, unless its client has `quota` of them already, or no room can fairly be made.
    pub fn seat(self: &Arc<Self>, client: Option<ClientId>, quota: u64) -> Option<Arc<ConnectionPermit>> {
        let mut seats = self.seats.lock();
        let count = seats.count(client) + 1;
        if count as u64 > quota {
            return None;
        }
        let has_room = seats.total < self.limits.connections.min(self.descriptors.lock().clients);
        let displaced = if has_room { Weak::new() } else { seats.displace(count)? };
        let seat = Arc::new(ConnectionPermit {
            crowd: self.clone(),
            client,
            number: self.tick(),
            buffers: Mutex::new(Some(Buffers::default())),
            call_bytes: 0.into(),
            client_call_bytes: seats.call_bytes.entry(client).or_default().clone(),
            heartbeats: client.map(|_| seats.heartbeats.entry(client).or_default().clone()),
            evicted: Notify::new(),
        });
        seats.by_client.entry(client).or_default().insert(seat.number, Arc::downgrade(&seat));
        seats.total += 1;
        drop(seats);
        displaced.upgrade().inspect(|seat| seat.evict());
        Some(seat)
    }

    pub fn connections(&self) -> Vec<(ClientId, usize)> {
        self.seats.lock().by_client.iter().filter_map(|(client, own)| Some(((*client)?, own.len()))).collect()
    }

    fn tick(&self) -> u64 {
        self.ticks.fetch_add(1, Relaxed)
    }

    /// Goes well below the limit, so that it is not needed again at once.
    fn make_room(&self) {
        let open = |own: &BTreeMap<_, _>| own.values().filter_map(Weak::upgrade).collect();
        let clients: Vec<Vec<_>> = self.seats.lock().by_client.values().map(open).collect();
        let goal_bytes = self.limits.buffer_bytes / 4 * 3;
        let mut holders = Vec::new();
        for own in &clients {
            let holding = own.iter().filter_map(|seat| Some((seat.held().filter(|it| it.bytes > 0)?, seat)));
            let holding: Vec<_> = holding.collect();
            let is_modest =
                holding.iter().map(|(held, _)| held.bytes).sum::<usize>() <= goal_bytes / clients.len();
            holders.extend(holding.into_iter().map(|(held, seat)| ((is_modest, held.moved), seat)));
        }
        holders.sort_unstable_by_key(|(rank, _)| *rank);
        let is_crowded = || self.buffer_bytes.load(Relaxed) > goal_bytes;
        holders.into_iter().take_while(|_| is_crowded()).for_each(|(_, seat)| seat.evict());
    }
}

impl ConnectionPermit {
    /// Notes that bytes have passed through the socket, and that its buffers have changed so.
    pub fn moved(&self, freed_bytes: usize, taken_bytes: usize) {
        self.change(true, freed_bytes, taken_bytes);
    }

    /// If so, its connection has TLS.
    pub fn has_token(&self) -> bool {
        self.client.is_some()
    }

    /// Without security a client cannot be told from a node, which must have what it asks for.
    pub fn heartbeat_interval(&self, asked: Duration) -> Duration {
        if !self.has_token() || asked >= USUAL_HEARTBEAT_INTERVAL {
            return asked;
        }
        let connections = self.crowd.seats.lock().count(self.client);
        (HEARTBEAT_SPACING * connections as u32).clamp(asked, USUAL_HEARTBEAT_INTERVAL)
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
        self.client_call_bytes.fetch_add(bytes, Relaxed);
        self.crowd.call_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn end_call(&self, bytes: usize) {
        self.call_bytes.fetch_sub(bytes, Relaxed);
        self.client_call_bytes.fetch_sub(bytes, Relaxed);
        self.crowd.call_bytes.fetch_sub(bytes, Relaxed);
    }

    pub fn has_too_many_calls(&self) -> bool {
        let ConnectionLimits { limits, call_bytes, seats, .. } = &*self.crowd;
        let is_beyond_shares = || {
            let seats = seats.lock();
            let share_bytes = limits.call_bytes / seats.by_client.len().max(1);
            self.client_call_bytes.load(Relaxed) > share_bytes
                && self.call_bytes.load(Relaxed) > share_bytes / seats.count(self.client).max(1)
        };
        call_bytes.load(Relaxed) > limits.call_bytes && is_beyond_shares()
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.evict();
        self.crowd.seats.lock().remove(self.client, self.number);
    }
}
