//! The partitions that a listener follows, as requests see them. Each has one task, its `follower`.

mod counter;
mod departing;
mod ends;
mod follower;
mod gaps;
mod log;
mod pipeline;
mod probe;
mod producer_pool;
mod producers;
mod resuming;
mod saved;
mod saver;
mod scan;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Instant;

use anabranch_client::{Client, Stream};
use anabranch_model::{Error, Result, StreamId};
use anabranch_platform::{Env, Task};
use anabranch_records::Partition;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

pub use self::counter::Checkpoint;
use self::counter::Counter;
pub use self::departing::Departing;
use self::ends::SegmentEnds;
use self::gaps::Gaps;
pub use self::gaps::empty_batch_before;
use self::log::Log;
pub use self::pipeline::Submission;
use self::producer_pool::ProducerPool;
pub use self::producers::records_between;
pub use self::saved::CHECKPOINTS_STREAM;
#[cfg(test)]
pub use self::saved::Saved;
pub use self::saved::SavedCounts;
use self::scan::KeptScan;
use crate::bulk::BulkTurns;
use crate::memory::Pool;
use crate::topics::{Topic, Topics};
use crate::tuning::*;

pub struct Partitions {
    context: Arc<Context>,
    entries: Mutex<BTreeMap<(StreamId, Partition), Entry>>,
}

struct Entry {
    followed: Arc<Followed>,
    used_at: Instant,
    _follower: Task,
}

/// What all followers share.
struct Context {
    env: Env,
    saved: SavedCounts,
    topics: Arc<Topics>,
    kept_scans: Pool,
    producers: Arc<ProducerPool>,
    bulk: BulkTurns,
    ends: SegmentEnds,
    memory_bytes: usize,
    partitions: AtomicUsize,
}

impl Context {
    /// What one partition may have for its latest batches. It has half as much for its subscription.
    fn share_bytes(&self) -> usize {
        self.memory_bytes / 4 / self.partitions.load(Relaxed).max(1)
    }
}

pub struct Followed {
    context: Arc<Context>,
    stream: Stream,
    gaps: Arc<Gaps>,
    partition: Partition,
    state: Mutex<State>,
    /// Wakes the follower.
    nudge: Notify,
    /// Wakes the requests that wait for it.
    changed: Notify,
    /// Wakes those that wait for it to get past other partitions' batches too.
    advanced: Notify,
    has_transactions: AtomicBool,
}

struct State {
    log: Log,
    probes: Probes,
    submitted: Vec<Submission>,
    scans: Vec<KeptScan>,
    /// Why the follower has ended. The next request starts another.
    failure: Option<Error>,
}

/// A *probe* asks the container where the partition ends, and is done once the follower has counted that far. They are
/// numbered, and one serves every request that came before it began.
#[derive(Default)]
struct Probes {
    begun: u64,
    wanted: u64,
    done: u64,
}

impl Partitions {
    pub fn new(env: &Env, client: &Client, topics: Arc<Topics>, memory_bytes: usize) -> Self {
        let (saved, partitions) = (SavedCounts::new(client), AtomicUsize::new(0));
        let (kept_scans, bulk) = (Pool::new(memory_bytes / 8), BulkTurns::new(env));
        let producers = ProducerPool::new(memory_bytes / 8 / MEMORY_BYTES_PER_PRODUCER);
        let context = Arc::new(Context {
            env: env.clone(),
            saved,
            topics,
            kept_scans,
            producers,
            bulk,
            ends: Default::default(),
            memory_bytes,
            partitions,
        });
        Self { context, entries: Mutex::default() }
    }

    /// Begins to follow it, if need be.
    pub fn get(&self, topic: &Topic, partition: Partition) -> Arc<Followed> {
        let (mut entries, key) = (self.entries.lock(), (topic.stream.id(), partition));
        let (Context { env, memory_bytes, .. }, head) = (&*self.context, topic.head(partition));
        if let Some(entry) = entries.get_mut(&key)
            && entry.followed.gaps.count >= topic.description.gaps.len()
            && let State { log, failure: None, .. } = &mut *entry.followed.state.lock()
        {
            log.drop_before(head);
            entry.used_at = env.now();
            return entry.followed.clone();
        }
        entries.remove(&key);
        if entries.len() >= (memory_bytes / 8 / FOLLOW_WINDOW_BYTES.0).max(LEAST_FOLLOWED_PARTITIONS) {
            env.count("kafka_partition_evicted");
            let idlest = entries.iter().min_by_key(|(_, entry)| entry.used_at).map(|(key, _)| *key);
            idlest.and_then(|key| entries.remove(&key));
        }
        self.context.partitions.store(entries.len() + 1, Relaxed);
        let state = State {
            log: Log::new(head),
            probes: Probes::default(),
            submitted: Vec::new(),
            scans: Vec::new(),
            failure: None,
        };
        let (stream, state, nudge, changed) =
            (topic.stream.clone(), state.into(), Notify::new(), Notify::new());
        let (context, gaps) = (self.context.clone(), Gaps::new(&self.context.topics, topic, partition));
        let (advanced, has_transactions) = Default::default();
        let followed = Arc::new(Followed {
            context,
            stream,
            gaps,
            partition,
            state,
            nudge,
            changed,
            advanced,
            has_transactions,
        });
        let _follower =
            env.spawn(follower::run(self.context.clone(), followed.clone(), topic.description.gaps.clone()));
        entries.insert(key, Entry { followed: followed.clone(), used_at: env.now(), _follower });
        followed
    }

    pub fn bulk(&self) -> &BulkTurns {
        &self.context.bulk
    }

    pub fn drop_idle(&self) {
        let (mut entries, now) = (self.entries.lock(), self.context.env.now());
        entries.retain(|_, entry| now < entry.used_at + IDLE_PARTITION_TIMEOUT);
        self.context.partitions.store(entries.len(), Relaxed);
        self.context.ends.drop_idle(now);
        // Each has another share of the memory by now, and may have requests that have timed out.
        entries.values().for_each(|entry| entry.followed.nudge.notify_one());
    }

    /// For a topic that has been deleted.
    pub async fn delete_checkpoints(&self, topic: &Topic) -> Result<()> {
        let Context { env, saved, .. } = &*self.context;
        saved.delete(topic.stream.name(), topic.description.partitions(), env.wall_clock()).await
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.followed.fail(Error::Unavailable("this broker no longer follows the partition".into()));
    }
}

impl Followed {
    /// Submissions are stored in the order in which they come here.
    pub fn submit(&self, mut submission: Submission) {
        let mut state = self.state.lock();
        match &state.failure {
            Some(error) => submission.finish(Err(error.clone().into())),
            None => {
                submission.probe = state.probes.begun + 1;
                state.submitted.push(submission);
                self.nudge.notify_one();
            }
        }
    }

    /// Where the partition ends, after all that had been acknowledged when this was called, through whichever listener.
    pub async fn true_end(&self) -> Result<i64> {
        let probe = {
            let probes = &mut self.state.lock().probes;
            probes.wanted = probes.begun + 1;
            probes.wanted
        };
        self.nudge.notify_one();
        loop {
            let changed = self.changed();
            if let Some(end) = self.end_after(probe)? {
                return Ok(end);
            }
            changed.await;
        }
    }

    /// As far as it has been counted. `None` until that has once been its true end.
    pub fn known_end(&self) -> Result<Option<i64>> {
        self.end_after(1)
    }

    fn end_after(&self, probe: u64) -> Result<Option<i64>> {
        let state = self.state.lock();
        let end = (state.probes.done >= probe).then(|| self.gaps.shown_end(state.log.end));
        state.failure.clone().map_or(Ok(end), Err)
    }

    pub fn changed(&self) -> Notified<'_> {
        self.changed.notified()
    }

    fn counter(&self, from: Checkpoint, window_bytes: u32) -> Counter {
        Counter::new(&self.gaps, from, window_bytes)
    }

    fn fail(&self, error: Error) {
        let mut state = self.state.lock();
        state.submitted.drain(..).for_each(|submission| submission.finish(Err(error.clone().into())));
        state.log.trim_cache(0);
        state.scans.clear();
        state.failure.get_or_insert(error);
        self.advanced.notify_waiters();
        self.changed.notify_waiters();
    }
}
