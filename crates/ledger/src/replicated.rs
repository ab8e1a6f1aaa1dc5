//! A state machine on a log.
//!
//! A record is applied when it is proposed, so the next request is judged against it without waiting. The state
//! therefore runs ahead of the log, and **nothing learned from it may be told to anyone until the entries behind it
//! are durable**. If the owner is fenced first, the state is thrown away, and the next owner replays what the log has.
//!
//! Applying first also keeps a record that breaks an invariant out of the log: see [`Replicated::propose_or_halt`].

use anabranch_model::{Lsn, codec};
use anabranch_schema::Migration;
use anabranch_wire::calls::log_server::SpaceClass;
use bytes::{Bytes, BytesMut};
use serde::{Serialize, de::DeserializeOwned};

use crate::batch::{self, Contents, Encoder};
use crate::ensemble::is_cramped;
use crate::replay::Replay;
use crate::{Log, Preload, Stopped, Wait, heads};

/// What reading one more entry costs a replay, as if it were this many bytes of records.
const REPLAY_BYTES_PER_ENTRY: u64 = 1024;
/// Going through the whole state costs a replay as much as one part in this many of its bytes would.
const SCAN_SHARE: u64 = 8;
/// In smaller parts than this, a snapshot would be largely what servers store with each entry.
const MIN_SNAPSHOT_PART_BYTES: usize = 1024;
/// A snapshot taken only to truncate must free this many times its own size.
const TRUNCATION_GAIN: u64 = 64;
/// A snapshot is large if it takes more than one part in this many of a server's room.
const LARGE_SNAPSHOT_SHARE: u64 = 32;
/// The state has outgrown its snapshot if it has grown by a quarter, and by one part in this many of a server's room.
const GROWTH_SHARE: u64 = 8;
/// Postponing snapshots makes a takeover replay at most this many times as much.
const MOST_POSTPONEMENT: u64 = 4;
/// Bodies are laid in buffers of this many entries, so that small entries share an allocation.
const ENTRIES_PER_BUFFER: usize = 4;

pub trait StateMachine: Default + Serialize + DeserializeOwned {
    /// Of the records' encoding, and the state's.
    const VERSION: u8;
    type Record: Serialize + DeserializeOwned;

    /// Must depend on nothing but the state and its arguments.
    fn apply(&mut self, record: Self::Record, body: BodyPlace);

    /// How to read the records and snapshots of an earlier version, if they can be read.
    fn migration(_version: u8) -> Option<&'static Migration> {
        None
    }

    /// For a state that grows by more than its records: a count that grows at least as fast as its encoding does.
    fn charged_bytes(&self) -> u64 {
        0
    }

    /// How many things it has whose deletion it must be able to log while it cannot truncate.
    fn deletable(&self) -> u64 {
        0
    }
}

/// Where a record's body lies. It may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BodyPlace {
    /// The entry that makes the record durable.
    pub lsn: Lsn,
    pub offset: u32,
    pub bytes: u32,
}

pub struct Replicated<M> {
    log: Log,
    state: M,
    encoder: Encoder,
    entry_bytes: usize,
    /// The open batch: its space class, if it has begun, its records and their bodies.
    space_class: Option<SpaceClass>,
    records: Vec<u8>,
    bodies: BytesMut,
    scratch: Vec<u8>,
    flushed_bodies: Vec<(Lsn, Bytes)>,
    snapshots: Snapshots,
    are_snapshots_postponed: bool,
    is_halted: bool,
}

#[derive(Default)]
pub(crate) struct Snapshots {
    /// The first entry of the latest one that is durable.
    checkpoint: Lsn,
    /// The first and last entries of one that is not yet.
    pending: Option<(Lsn, Lsn)>,
    /// That one may use all of the servers' reserve.
    is_reclaim: bool,
    last_bytes: u64,
    /// [`StateMachine::charged_bytes`] at the last one.
    last_charged_bytes: u64,
    /// Since the last one.
    record_bytes: u64,
    replay_bytes: u64,
    logged_bytes: u64,
    /// A replay from the last one meets an earlier release's entries, which the next release need not be able to read.
    pub has_released_entries: bool,
}

impl Snapshots {
    pub fn has_any(&self) -> bool {
        self.last_bytes > 0
    }

    pub fn note_restored(&mut self, bytes: usize, charged_bytes: u64) {
        self.last_charged_bytes = charged_bytes;
        (self.last_bytes, self.record_bytes, self.replay_bytes, self.logged_bytes) = (bytes as u64, 0, 0, 0);
    }

    pub fn note_entry(&mut self, head_bytes: usize, body_bytes: usize) {
        self.record_bytes += head_bytes as u64;
        self.replay_bytes += head_bytes as u64 + REPLAY_BYTES_PER_ENTRY;
        self.logged_bytes += (head_bytes + body_bytes) as u64 + REPLAY_BYTES_PER_ENTRY;
    }
}

impl<M: StateMachine> Replicated<M> {
    /// Rebuilds the state from the last snapshot and the records since. It reads no bodies and writes nothing.
    pub async fn recover(log: Log, waiting: &(dyn Fn(Wait) + Sync)) -> Result<Self, Stopped> {
        Self::recover_from(Preload::default(), log, waiting).await
    }

    /// As [`Replicated::recover`], going on from what was replayed before the takeover.
    pub async fn recover_from(
        mut preload: Preload<M>,
        log: Log,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<Self, Stopped> {
        let (env, reader) = (&log.client().env, log.reader());
        let preloaded = preload.take_if_part_of(&log.record()).inspect(|_| env.count("takeover_preloaded"));
        let mut replay =
            preloaded.map_or_else(|| Replay::from_checkpoint(log.checkpoint()), |(replay, _)| replay);
        let read = |entries| reader.read_heads_patiently(entries, waiting);
        heads::for_each(replay.next..log.acknowledged(), read, |entry| replay.add(env, &entry)).await?;
        let Some((state, snapshots)) = replay.finish(log.checkpoint()) else {
            let evidence = format!("it has no snapshot at its checkpoint, entry {}", log.checkpoint());
            match log.client().stop_at_log_that_went_back(log.id(), &evidence, waiting).await? {}
        };
        Ok(Self {
            state,
            encoder: Encoder::of::<M>(env),
            entry_bytes: log.client().settings.entry_bytes,
            space_class: None,
            records: Vec::new(),
            bodies: BytesMut::new(),
            scratch: Vec::new(),
            flushed_bodies: Vec::new(),
            snapshots: Snapshots { checkpoint: log.checkpoint(), ..snapshots },
            are_snapshots_postponed: false,
            is_halted: false,
            log,
        })
    }

    pub fn has_snapshot(&self) -> bool {
        self.snapshots.has_any()
    }

    /// Makes `state` the first snapshot of a log that has no records, and waits until that is durable.
    pub async fn begin_with(&mut self, state: M) -> Result<(), Stopped> {
        assert!(!self.has_snapshot(), "a replay heeds only the first snapshot");
        self.state = state;
        self.snapshot(SpaceClass::Control);
        let (end, mut progress) = (self.log.next(), self.log.watch());
        let settled = progress.wait_for(|it| it.acknowledged >= end || it.stopped.is_some()).await;
        settled.expect("the log has the sender").stopped.clone().map_or(Ok(()), Err)
    }

    /// About what the next snapshot will take. Servers keep room for that, so it had better be too much than too little.
    pub fn state_bytes(&self) -> u64 {
        self.snapshots.last_bytes + self.snapshots.record_bytes.max(self.growth_bytes())
    }

    fn growth_bytes(&self) -> u64 {
        self.state.charged_bytes().saturating_sub(self.snapshots.last_charged_bytes)
    }

    pub fn state(&self) -> &M {
        &self.state
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// Every entry before this is durable.
    pub fn durable(&self) -> Lsn {
        self.log.acknowledged()
    }

    /// Applies a record of any size, and gives the entry that will make it durable, once flushed.
    pub fn propose(&mut self, record: M::Record, space_class: SpaceClass) -> Lsn {
        self.propose_with(record, &[], space_class)
    }

    pub fn propose_with(&mut self, record: M::Record, body: &[u8], space_class: SpaceClass) -> Lsn {
        let bytes = body.len() as u32;
        self.follow_level();
        self.scratch.clear();
        codec::encode_into(&bytes, &mut self.scratch);
        self.encoder.encode_into(&record, &mut self.scratch);
        let overflows = self.open_bytes() + self.scratch.len() + body.len() > self.entry_bytes;
        let needs_buffer = self.bodies.capacity() - self.bodies.len() < body.len();
        if (overflows && !self.records.is_empty()) || (needs_buffer && !self.bodies.is_empty()) {
            self.flush();
        }
        if self.bodies.capacity() - self.bodies.len() < body.len() {
            self.bodies = BytesMut::with_capacity(body.len().max(ENTRIES_PER_BUFFER * self.entry_bytes));
        }
        self.records.extend_from_slice(&self.scratch);
        let place = BodyPlace { lsn: self.barrier_at(space_class), offset: self.bodies.len() as u32, bytes };
        self.bodies.extend_from_slice(body);
        self.state.apply(record, place);
        if self.open_bytes() >= self.entry_bytes {
            self.flush();
        }
        place.lsn
    }

    /// Changes to this build's own format once the upgrade has been finalised. A snapshot then retires the older entries.
    fn follow_level(&mut self) {
        if self.encoder.version != M::VERSION
            && Encoder::of::<M>(&self.log.client().env).version == M::VERSION
        {
            self.flush();
            self.encoder = Encoder::of::<M>(&self.log.client().env);
            self.snapshots.has_released_entries = true;
        }
    }

    /// As [`Replicated::propose_with`], but a record that breaks an invariant halts only this log, not the process.
    ///
    /// The half-changed state is then replaced by an empty one, and the open batch, with the record, is never sent. Nothing
    /// more is applied, logged, truncated or acknowledged, so the entry that is returned never becomes durable.
    pub fn propose_or_halt(&mut self, record: M::Record, body: &[u8], space_class: SpaceClass) -> Lsn {
        if !self.is_halted {
            let env = self.log.client().env.clone();
            match env.confine(|| self.propose_with(record, body, space_class)) {
                Ok(lsn) => return lsn,
                Err(broken) => self.log.stop(Stopped::Halted(broken)),
            }
            (self.is_halted, self.state) = (true, M::default());
        }
        self.log.next()
    }

    /// For a small record that goes through the whole state. A snapshot is then taken before many of those could make a
    /// takeover's replay long.
    pub fn note_scan(&mut self) {
        self.snapshots.replay_bytes += self.state_bytes() / SCAN_SHARE;
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// An entry that has not been sent yet. Once it is durable, so is the present state, and this process was
    /// still the owner at some time after this call.
    pub fn barrier(&mut self) -> Lsn {
        self.barrier_at(SpaceClass::Control)
    }

    pub fn barrier_at(&mut self, space_class: SpaceClass) -> Lsn {
        self.space_class = self.space_class.max(Some(space_class));
        self.log.next() + (batch::part_count(self.records.len(), self.entry_bytes) as u64 - 1)
    }

    /// Whether anything is waiting for [`Replicated::flush`].
    pub fn has_open_batch(&self) -> bool {
        self.space_class.is_some()
    }

    /// Whether the open batch must wait for room. All that comes meanwhile shares it. See [`Log::is_full`].
    pub fn is_held_back(&self) -> bool {
        self.space_class.is_some_and(|space_class| space_class <= SpaceClass::Control) && self.log.is_full()
    }

    pub fn open_bytes(&self) -> usize {
        self.records.len() + self.bodies.len()
    }

    /// The largest body that may be proposed now as [`SpaceClass::Data`]. See [`Log::allowance`].
    pub fn allowance(&self) -> Option<u64> {
        self.log.allowance(self.open_bytes() as u64)
    }

    /// Sends the open batch to the log.
    pub fn flush(&mut self) {
        let Some(space_class) = self.space_class.take().filter(|_| !self.is_halted) else { return };
        let body = if self.bodies.is_empty() { Bytes::new() } else { self.bodies.split().freeze() };
        let mut heads =
            batch::heads(self.encoder.version, Contents::Records, &self.records, self.entry_bytes).peekable();
        while let Some(head) = heads.next() {
            let body = if heads.peek().is_none() { body.clone() } else { Bytes::new() };
            self.snapshots.note_entry(head.len(), body.len());
            let lsn = self.log.append(head, body.clone(), space_class);
            if !body.is_empty() {
                self.flushed_bodies.push((lsn, body));
            }
        }
        drop(heads);
        self.records.clear();
    }

    /// The bodies flushed since this was last called, which it must be by a machine that has any.
    pub fn take_bodies(&mut self) -> impl Iterator<Item = (Lsn, Bytes)> {
        self.flushed_bodies.drain(..)
    }

    /// While this is set, a routine snapshot waits until it is several times overdue. One that servers need for room does not.
    pub fn postpone_snapshots(&mut self, are_postponed: bool) {
        self.are_snapshots_postponed = are_postponed;
    }

    /// Takes a snapshot if one is due, and truncates what is no longer needed.
    ///
    /// Call it at the start, and then at least whenever the log makes progress. Servers may have asked during the replay.
    pub fn compact(&mut self) {
        self.compact_keeping(None);
    }

    /// As [`Replicated::compact`], for a machine with bodies. `oldest_body` is the oldest entry whose body
    /// its *durable* state may refer to, now or later.
    pub fn compact_keeping(&mut self, oldest_body: Option<Lsn>) {
        if self.is_halted {
            return;
        }
        self.follow_level();
        let durable = self.durable();
        if let Some((first, _)) = self.snapshots.pending.take_if(|(_, last)| *last < durable) {
            self.snapshots.checkpoint = first;
        }
        let checkpoint = self.snapshots.checkpoint;
        self.log.truncate(oldest_body.map_or(checkpoint, |lsn| lsn.min(checkpoint)), checkpoint);
        // Servers add a little to each entry.
        self.log.expect_snapshot(self.state_bytes() + self.state_bytes() / 8);
        self.log.expect_deletions(self.state.deletable());
        match (self.snapshot_due(oldest_body), self.snapshots.pending) {
            (Some(space_class), None) => self.snapshot(space_class),
            // The one under way may be waiting for room that only it can free.
            (Some(SpaceClass::Reclaim), Some(_)) if !self.snapshots.is_reclaim => {
                self.log.client().env.count("snapshot_hurried");
                self.snapshots.is_reclaim = true;
                self.barrier_at(SpaceClass::Reclaim);
                self.flush();
            }
            _ => {}
        }
    }

    /// Only a snapshot that a server has asked for is sure to free room there. No other may draw on the
    /// reserve: it would wait there, and be let in ahead of the next entry that does free room.
    fn snapshot_due(&self, oldest_body: Option<Lsn>) -> Option<SpaceClass> {
        let Snapshots { checkpoint, last_bytes, replay_bytes, logged_bytes, .. } = self.snapshots;
        let (settings, progress) = (&self.log.client().settings, self.log.progress());
        let holds_log_back = oldest_body.is_none_or(|lsn| lsn > checkpoint) && self.log.next() > checkpoint;
        // A large snapshot fills the files that it is in, so writing it again would only use the reserve, until
        // as much has been logged after it. A server asks only for its older files, which may never reach that far.
        let is_large = last_bytes > progress.room.total_bytes / LARGE_SNAPSHOT_SHARE;
        let last_entries = batch::part_count(last_bytes as usize, self.snapshot_part_bytes()) as u64;
        let stays = is_large && logged_bytes <= last_bytes && self.snapshots.pending.is_none();
        let unmovable = if stays { checkpoint + last_entries } else { checkpoint };
        if holds_log_back && progress.pinned_before.is_some_and(|lsn| lsn > unmovable) {
            return Some(SpaceClass::Reclaim);
        }
        if progress.lost_before > Some(checkpoint) {
            return Some(SpaceClass::Reclaim);
        }
        if progress.room.free_bytes <= last_bytes {
            return None;
        }
        let worth_bytes = match is_cramped(progress.room) && oldest_body.is_some() {
            true => 2 * last_bytes,
            false => settings.truncate_bytes.max(TRUNCATION_GAIN * last_bytes),
        };
        let stretch =
            if self.are_snapshots_postponed && !is_cramped(progress.room) { MOST_POSTPONEMENT } else { 1 };
        let (replay_bytes, logged_bytes) = (replay_bytes / stretch, logged_bytes / stretch);
        let is_long = replay_bytes > settings.replay_bytes.max(2 * last_bytes);
        // A snapshot that replaces a much smaller one gives nothing back, so it is taken before events have the room.
        let has_grown = self.growth_bytes() > (last_bytes / 4).max(progress.room.total_bytes / GROWTH_SHARE)
            && self.state_bytes() < progress.room.free_bytes;
        let is_outdated = self.snapshots.has_released_entries && self.encoder.version == M::VERSION;
        (is_long || is_outdated || has_grown || (holds_log_back && logged_bytes > worth_bytes))
            .then_some(SpaceClass::Control)
    }

    fn snapshot_part_bytes(&self) -> usize {
        self.entry_bytes.max(MIN_SNAPSHOT_PART_BYTES)
    }

    fn snapshot(&mut self, space_class: SpaceClass) {
        self.flush();
        let mut encoded = Vec::with_capacity(self.snapshots.last_bytes as usize * 5 / 4);
        self.encoder.encode_into(&self.state, &mut encoded);
        let first = self.log.next();
        let heads =
            batch::heads(self.encoder.version, Contents::Snapshot, &encoded, self.snapshot_part_bytes());
        let last = heads.fold(first, |_, head| self.log.append(head, Bytes::new(), space_class));
        let checkpoint = self.snapshots.checkpoint;
        let (pending, is_reclaim) = (Some((first, last)), space_class == SpaceClass::Reclaim);
        self.snapshots = Snapshots { checkpoint, pending, is_reclaim, ..Snapshots::default() };
        self.snapshots.note_restored(encoded.len(), self.state.charged_bytes());
        self.log.client().env.count("snapshot_taken");
    }
}
