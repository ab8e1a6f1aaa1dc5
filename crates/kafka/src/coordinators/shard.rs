//! One listener's *tenure* of one shard, as requests see it.
//!
//! Any trouble ends a tenure, with all that it had in memory. So no code here recovers from anything: the next tenure
//! replays the log, whether it is this listener's or another's.

use std::any::{Any, TypeId};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use anabranch_model::{ClientName, ClusterId, Event, Result};
use anabranch_platform::Env;
use anabranch_records::Partition;
use kafka_protocol::ResponseError as Code;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, OwnedMutexGuard, oneshot, watch};

use super::tables::{Change, Tables};
use crate::failure::{Failure, Outcome};
use crate::late::{Subject, Subjects};
use crate::tuning::{
    COORDINATORS_MEMORY_SHARE, LEAST_SHARD_BYTES, MAX_SHARD_APPEND_BYTES, MEMORY_BYTES_PER_ROW,
    SHARD_MEMORY_SHARE,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Loading,
    Serving,
    Ended,
    /// It has ended because another listener has taken over.
    Replaced,
}

pub struct Shard {
    pub env: Env,
    pub cluster: ClusterId,
    pub(super) number: Partition,
    phase: watch::Sender<Phase>,
    tables: RwLock<Tables>,
    queue: Mutex<Queue>,
    pub(super) has_writes: Notify,
    locks: Mutex<BTreeMap<Locked, Weak<tokio::sync::Mutex<()>>>>,
    volatile: Mutex<BTreeMap<TypeId, Arc<dyn Any + Send + Sync>>>,
    subjects: Mutex<Subjects>,
    memory_bytes: usize,
    /// By its tables, its queue and its volatile state.
    held: Arc<Held>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Locked {
    Name(String),
    Quotas(ClientName),
}

#[derive(Default)]
struct Queue {
    writes: VecDeque<Write>,
    bytes: usize,
}

/// If it is dropped unanswered, the outcome is unknown.
pub(super) struct Write {
    pub changes: Vec<Change>,
    pub applied: oneshot::Sender<()>,
    charge: Charge,
    _turn: Option<Arc<OwnedMutexGuard<()>>>,
}

struct Held {
    own: AtomicUsize,
    by_all_shards: Arc<AtomicUsize>,
}

/// Memory that counts against a shard until this is dropped.
pub struct Charge {
    held: Arc<Held>,
    bytes: usize,
}

impl Charge {
    pub fn set(&mut self, bytes: usize) {
        for count in [&self.held.own, &*self.held.by_all_shards] {
            count.fetch_add(bytes, Relaxed);
            count.fetch_sub(self.bytes, Relaxed);
        }
        self.bytes = bytes;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// The lock of one name.
pub struct Turn {
    shard: Arc<Shard>,
    guard: Arc<OwnedMutexGuard<()>>,
}

impl Turn {
    /// As [`Shard::write`]. The next turn waits until this has been applied, even if its request is given up.
    pub fn write(&self, changes: Vec<Change>) -> impl Future<Output = Outcome<()>> + use<> {
        self.shard.enqueue(changes, Some(self.guard.clone()))
    }

    /// For any number of changes. If it fails, the first few may have been stored.
    pub async fn write_in_parts(&self, changes: Vec<Change>) -> Outcome<()> {
        let largest = changes.iter().map(Change::bytes).max().unwrap_or(1);
        let parts = changes.chunks(MAX_SHARD_APPEND_BYTES.div_ceil(largest));
        futures::future::try_join_all(parts.map(|part| self.write(part.to_vec()))).await.map(drop)
    }
}

/// The lock of one client's quotas. Once it is dropped, the next holder waits until all writes so far are in the tables.
pub struct QuotaTurn(Turn);

impl Drop for QuotaTurn {
    fn drop(&mut self) {
        drop(self.0.write(Vec::new()));
    }
}

impl Shard {
    pub(super) fn new(
        env: &Env,
        cluster: ClusterId,
        number: Partition,
        memory_bytes: usize,
        held_bytes: &Arc<AtomicUsize>,
    ) -> Self {
        let (tables, queue, has_writes, locks, volatile) = Default::default();
        let held = Arc::new(Held { own: AtomicUsize::new(0), by_all_shards: held_bytes.clone() });
        let phase = watch::Sender::new(Phase::Loading);
        Self {
            env: env.clone(),
            cluster,
            number,
            phase,
            tables,
            queue,
            has_writes,
            locks,
            volatile,
            subjects: Subjects::new(u64::MAX, 0).into(),
            memory_bytes,
            held,
        }
    }

    /// As of the last write that has been applied. They may be out of date, unless [`Shard::confirm`] has just returned.
    pub fn tables(&self) -> impl Deref<Target = Tables> + '_ {
        self.tables.read()
    }

    /// Queues the changes at once, behind all earlier ones. They are stored together or not at all, and are in the
    /// tables when this returns. After a failure the tenure is over, and they may have been stored.
    pub fn write(&self, changes: Vec<Change>) -> impl Future<Output = Outcome<()>> + use<> {
        self.enqueue(changes, None)
    }

    /// Returns once the tables have all that any coordinator had acknowledged or any transaction had merged when this
    /// was called, and all earlier writes.
    pub fn confirm(&self) -> impl Future<Output = Outcome<()>> + use<> {
        self.enqueue(Vec::new(), None)
    }

    /// For a request that reads a name's rows and then changes them.
    pub async fn lock(self: &Arc<Self>, name: &str) -> Turn {
        self.await_turn(Locked::Name(name.to_owned())).await
    }

    /// For a request that counts a client's rows and then adds one. It comes after any other lock.
    pub async fn lock_quotas(self: &Arc<Self>, client: Option<ClientName>) -> Option<QuotaTurn> {
        Some(QuotaTurn(self.await_turn(Locked::Quotas(client?)).await))
    }

    async fn await_turn(self: &Arc<Self>, key: Locked) -> Turn {
        let lock = {
            let mut locks = self.locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key, Arc::downgrade(&lock));
            lock
        };
        Turn { shard: self.clone(), guard: Arc::new(lock.lock_owned().await) }
    }

    /// The one value of this type that lasts as long as the tenure.
    pub fn volatile<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut values = self.volatile.lock();
        let value = values.entry(TypeId::of::<T>()).or_insert_with(|| Arc::new(T::default()));
        value.clone().downcast().expect("it is kept under its type")
    }

    /// For what is kept beside the tables.
    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = Charge { held: self.held.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// Comes before any write that a client asks for. `bytes` is what that adds, so rows can be replaced and deleted in
    /// a shard that is full.
    pub fn require_room(&self, bytes: usize) -> Outcome<()> {
        if self.queue.lock().bytes > MAX_SHARD_APPEND_BYTES {
            return Err(Failure::new(
                Code::CoordinatorLoadInProgress,
                "the coordinator is behind with its log",
            ));
        }
        let has_room = bytes == 0 || self.percent_full(bytes) < 100;
        let full = "the coordinator is full; delete groups, or give the hosts more memory";
        has_room.then_some(()).ok_or_else(|| Failure::new(Code::PolicyViolation, full))
    }

    /// If it had so many bytes more.
    pub fn percent_full(&self, bytes: usize) -> usize {
        let percent = |held: &AtomicUsize, share: usize| {
            100 * (held.load(Relaxed) + bytes) / (self.memory_bytes / share).max(LEAST_SHARD_BYTES)
        };
        percent(&self.held.own, SHARD_MEMORY_SHARE)
            .max(percent(&self.held.by_all_shards, COORDINATORS_MEMORY_SHARE))
    }

    /// At the least, since the limit for all shards is higher than that for one.
    pub fn free_bytes(&self) -> usize {
        (self.memory_bytes / SHARD_MEMORY_SHARE).max(LEAST_SHARD_BYTES) / 100
            * 100_usize.saturating_sub(self.percent_full(0))
    }

    pub fn has_ended(&self) -> bool {
        matches!(*self.phase.borrow(), Phase::Ended | Phase::Replaced)
    }

    /// Gives what to tell a request that was waiting.
    pub async fn ended(&self) -> Failure {
        self.phase.subscribe().wait_for(|it| matches!(it, Phase::Ended | Phase::Replaced)).await.ok();
        resigned()
    }

    pub fn end(&self) {
        self.end_as(Phase::Ended);
    }

    pub(super) fn note_replaced(&self) {
        self.end_as(Phase::Replaced);
    }

    pub(super) fn is_replaced(&self) -> bool {
        *self.phase.borrow() == Phase::Replaced
    }

    /// Whether a request on this connection may change the subject. See [`late`](crate::late).
    pub fn admit(&self, subject: &Subject, connection: u64) -> bool {
        self.subjects.lock().admit(subject, connection)
    }

    pub(super) fn is_serving(&self) -> bool {
        *self.phase.borrow() == Phase::Serving
    }

    /// The client of an earlier connection may have gone on at another coordinator. But in a shard without rows there is
    /// nothing to undo, which spares a new cluster's clients a reconnection.
    pub(super) fn note_loaded(&self, next_connection: u64) {
        let oldest = if self.tables().bytes() > 0 { next_connection } else { 0 };
        let most = (self.memory_bytes / SHARD_MEMORY_SHARE).max(LEAST_SHARD_BYTES) / MEMORY_BYTES_PER_ROW;
        *self.subjects.lock() = Subjects::new(oldest, most);
        if !self.has_ended() {
            self.phase.send_replace(Phase::Serving);
        }
    }

    pub(super) async fn loaded(&self) -> Outcome<()> {
        self.phase.subscribe().wait_for(|it| *it != Phase::Loading).await.ok();
        if self.has_ended() { Err(resigned()) } else { Ok(()) }
    }

    /// No request sees only some of them.
    pub(super) fn apply<'a>(&self, events: impl IntoIterator<Item = &'a Event>) -> Result<()> {
        let mut tables = self.tables.write();
        events.into_iter().try_for_each(|event| tables.apply(event))
    }

    /// The oldest, as many as suit one append.
    pub(super) fn take_writes(&self) -> Vec<Write> {
        let (mut queue, mut taken, mut bytes) = (self.queue.lock(), Vec::new(), 0);
        let fits = |bytes, write: &Write| bytes == 0 || bytes + write.charge.bytes <= MAX_SHARD_APPEND_BYTES;
        while let Some(write) = queue.writes.pop_front_if(|write| fits(bytes, write)) {
            bytes += write.charge.bytes;
            taken.push(write);
        }
        queue.bytes -= bytes;
        taken
    }

    fn end_as(&self, phase: Phase) {
        if !self.has_ended() {
            self.phase.send_replace(phase);
        }
        drop(std::mem::take(&mut *self.queue.lock()));
        drop(std::mem::take(&mut *self.volatile.lock()));
    }

    fn enqueue(
        &self,
        changes: Vec<Change>,
        turn: Option<Arc<OwnedMutexGuard<()>>>,
    ) -> impl Future<Output = Outcome<()>> + use<> {
        let bytes = size_of::<Write>() + changes.iter().map(Change::bytes).sum::<usize>();
        let (applied, answer) = oneshot::channel();
        if !self.has_ended() {
            let mut queue = self.queue.lock();
            queue.bytes += bytes;
            queue.writes.push_back(Write { changes, applied, charge: self.charge(bytes), _turn: turn });
            self.has_writes.notify_one();
        }
        async { answer.await.map_err(|_| resigned()) }
    }
}

/// The client looks for the coordinator, and asks again.
fn resigned() -> Failure {
    Failure::new(
        Code::CoordinatorNotAvailable,
        "the coordinator has changed; the request may have taken effect",
    )
}
