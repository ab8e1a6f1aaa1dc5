//! A stage's worker: it reads its share of a stream's keys, and commits its output with its position.
//!
//! Whenever a transaction fails, or keys are released, the worker asks the controller for the committed position
//! and goes on from there. The controller refuses a position that does not start at the committed one, so no mistake
//! here can make input count twice.

mod batch_size;
mod member;
mod options;
mod read_budget;
mod trial;

use std::time::{Duration, Instant};

use anabranch_model::{
    CommitNumber, Error, ErrorKind, Event, GroupName, KeyRange, MemberName, Position, Result, Timestamp,
};
use anabranch_wire::calls::control::{Advance, Attempt, Begin, Enlisted, JoinGroup, Share};
use bytes::BytesMut;

use crate::hosts::Probe;
use crate::reader::BatchLimit;
use crate::{ReadOptions, Reader, Start, StoredEvent, Stream, Transaction, position};
use batch_size::{BatchSize, Timed};
use member::Member;
pub(crate) use options::TickClock;
pub use options::{CommitMode, WorkerOptions};
use read_budget::ReadBudget;
use trial::Trial;

use crate::tuning::PAUSE_FOR_HEARTBEATS;

pub enum Step {
    /// At least one event, all from one segment.
    Events(Vec<StoredEvent>),
    /// Time to commit. It comes again until the worker commits or aborts.
    Tick(Tick),
}

#[derive(Clone, Copy, Debug)]
pub struct Tick {
    /// A tick comes early if another worker is waiting for keys, the transaction is lost, or larger ones have failed.
    pub due: Instant,
    /// How many have been read since the last commit.
    pub events: u64,
}

/// One worker of a stage. Whatever fails, each event that the stage reads has its output committed exactly once.
///
/// After a failure the worker gets uncommitted events again, so their only effect should be what it writes. Dropping
/// it is like a crash: others take over its keys after its timeout. [`Error::Replaced`] is final.
pub struct Worker {
    source: Stream,
    options: WorkerOptions,
    member: Member,
    /// Of the latest share that has been acted on.
    version: u64,
    wanted: Vec<KeyRange>,
    reader: Reader,
    /// Covers the same keys as the reader. `None` while only the controller knows it.
    committed: Option<Position>,
    work: Option<Work>,
    /// The batch that the stage is working on.
    batch: Option<Batch>,
    batch_size: BatchSize,
    /// The time spent in batches since the worker last made way for the client's own tasks.
    busy: Duration,
    budget: ReadBudget,
    trial: Trial,
    idle_commit_at: Instant,
    scratch: BytesMut,
}

/// What has been done since the last commit.
struct Work {
    round: u64,
    tick: Tick,
    /// Kept, so that beginning again after a cancellation finds the same transaction.
    attempt: Attempt,
    transaction: Option<Transaction>,
    /// When the transaction was begun, or last renewed.
    renewed_at: Instant,
}

struct Batch {
    events: usize,
    bytes: usize,
    given_at: Instant,
}

impl Worker {
    pub(crate) async fn join(source: &Stream, group: GroupName, mut options: WorkerOptions) -> Result<Self> {
        let hosts = source.hosts();
        if options.commit_every.is_zero() || options.idle_commit_every.is_zero() {
            return Err(Error::Invalid("a worker's intervals between commits must be more than 0".into()));
        }
        if options.max_batch_events == 0 {
            return Err(Error::Invalid("a worker's largest batch must have at least one event".into()));
        }
        if options.mode == CommitMode::Worker {
            options.origin.get_or_insert_with(|| Timestamp(hosts.env.random()));
        }
        let start = match std::mem::take(&mut options.start) {
            Start::Head => None,
            Start::Tail => Some(source.tail().await?),
            Start::At(position) => position::require_usable(&position, source).map(|()| Some(position))?,
        };
        let member: MemberName =
            options.name.take().unwrap_or_else(|| format!("worker-{:016x}", hosts.env.random())).parse()?;
        let request = |request_id| JoinGroup {
            request_id,
            group: group.clone(),
            stream: source.id(),
            member: member.clone(),
            start: start.clone(),
            timeout: options.member_timeout,
        };
        let (member, Share { version, position, wanted }) = Member::join(hosts, request).await?;
        let reading = ReadOptions {
            from: Start::At(position.clone()),
            linger: options.read_linger(),
            buffer_bytes: options.buffer_bytes,
            ..ReadOptions::default()
        };
        Ok(Self {
            source: source.clone(),
            member,
            version,
            wanted,
            reader: Reader::new(source, position.clone(), reading, Some(options.clock())),
            committed: Some(position),
            work: None,
            batch: None,
            batch_size: BatchSize::new(&options),
            busy: Duration::ZERO,
            budget: ReadBudget::new(options.renew_after()),
            trial: Trial::new(),
            idle_commit_at: hosts.env.now() + options.idle_commit_every,
            scratch: BytesMut::new(),
            options,
        })
    }

    /// The next events. Calling this says that all earlier ones have been dealt with, so it commits when that is due.
    /// Safe to cancel.
    pub async fn next_batch(&mut self) -> Result<Vec<StoredEvent>> {
        loop {
            match self.step().await? {
                Step::Events(events) => return Ok(events),
                Step::Tick(_) => self.commit_or_redo().await?,
            }
        }
    }

    /// Adds an event to the worker's transaction, which this begins if need be. If that has been aborted the event is
    /// dropped, since its input will come again.
    pub async fn write(
        &mut self,
        stream: &Stream,
        key: impl AsRef<[u8]>,
        payload: impl AsRef<[u8]>,
    ) -> Result<()> {
        let time = self.source.hosts().env.wall_clock();
        let event = Event::encode(&mut self.scratch, key.as_ref(), payload.as_ref(), time)?;
        self.write_event(stream, &event).await
    }

    /// As [`Worker::write`], for an event that was read, or made with [`Event::encode`].
    pub async fn write_event(&mut self, stream: &Stream, event: &Event) -> Result<()> {
        self.renew_if_late().await;
        unless_aborted(self.open().await?.write_event(stream, event).await)
    }

    /// Commits, and gives the worker's keys to the others at once.
    pub async fn leave(mut self) -> Result<()> {
        let commits = self.work.is_some();
        self.commit_or_redo().await?;
        self.member.leave().await.map_err(|error| if commits { error.in_doubt() } else { error })
    }

    /// As [`Worker::next_batch`], but leaves commits to the caller. No tick comes while nothing is uncommitted. Safe
    /// to cancel.
    pub async fn step(&mut self) -> Result<Step> {
        let env = self.source.hosts().env.clone();
        self.finish_batch();
        // With a backlog nothing else here need wait, so a stage that blocks its thread would silence the member.
        if self.busy > self.batch_size.usual_limit / 2 {
            self.busy = Duration::ZERO;
            env.sleep(PAUSE_FOR_HEARTBEATS).await;
        }
        loop {
            if let Some(tick) = self.tick_due(env.now()) {
                return Ok(Step::Tick(tick));
            }
            if self.follow_share().await? {
                continue;
            }
            if self.is_throttled() {
                self.trial.on_throttled();
            }
            if self.trial.wants_flush(env.now()) {
                // Whatever has gone wrong, the commit will tell.
                self.flush().await.ok();
                self.trial.note_flushed(env.now());
                continue;
            }
            let (due, bytes) = (self.work.as_ref().map(|work| work.tick.due), self.budget.left_bytes());
            let wake_at = due.unwrap_or(self.idle_commit_at);
            let limit = || {
                let until_commit = match due {
                    Some(due) => due.saturating_duration_since(env.now()),
                    None => self.options.clock().next_tick(env.wall_clock()).1,
                };
                let singly = self.budget.takes_events_singly();
                BatchLimit { events: if singly { 1 } else { self.batch_size.events(until_commit) }, bytes }
            };
            let events = tokio::select! {
                biased;
                events = self.reader.next(limit), if bytes > 0 => events?.expect("a worker reads for ever"),
                () = self.member.changed() => continue,
                () = async { env.sleep_until(wake_at).await } => continue,
            };
            self.work().tick.events += events.len() as u64;
            let bytes = events.iter().map(|event| event.encoded().len()).sum();
            self.batch = Some(Batch { events: events.len(), bytes, given_at: env.now() });
            self.trial.take(bytes);
            return Ok(Step::Events(events));
        }
    }

    /// Waits until the store holds all that has been written. If the transaction has been aborted, the commit tells.
    pub async fn flush(&mut self) -> Result<()> {
        match self.work.as_mut().and_then(|work| work.transaction.as_mut()) {
            Some(transaction) => unless_aborted(transaction.flush().await),
            None => Ok(()),
        }
    }

    /// Commits all that has been written, and the position after all that has been read. `None` if there is neither.
    /// As with [`Transaction::commit`], readers may get the events a little later.
    ///
    /// After [`Error::Aborted`] the worker goes on from its committed position. If this is cancelled, or its outcome is
    /// unknown, the next step is a tick again.
    pub async fn commit(&mut self) -> Result<Option<CommitNumber>> {
        if self.work.is_none() {
            return Ok(None);
        }
        self.finish_batch();
        let outcome = self.prepare().await?.commit().await;
        if let Err(error) = &outcome
            && let Some(Timed { events, took }) = self.budget.on_failure(error)
        {
            let (plural, timeout) = (if events == 1 { "" } else { "s" }, self.options.transaction_timeout);
            tracing::error!(
                "a stage's batch of {events} event{plural} took {took:.1?}, and its transaction, whose timeout is \
                 {timeout:?}, failed. If one event can take so long, raise transaction_timeout, or the stage may \
                 never get past it"
            );
        }
        if self.is_throttled() {
            self.trial.on_throttled();
        } else if outcome.is_ok() {
            self.trial.end();
        }
        match &outcome {
            Ok(_) => {
                self.budget.on_commit();
                self.committed = self.committed.take().map(|_| self.reader.position());
                self.end_work();
            }
            Err(Error::Aborted { .. } | Error::Forgotten(_)) => self.rewind(),
            Err(error) if error.kind() == ErrorKind::Unknown => {}
            Err(_) => _ = self.abort().await,
        }
        outcome.map(Some)
    }

    /// Aborts the open transaction, and goes back to the committed position.
    pub async fn abort(&mut self) -> Result<()> {
        let transaction = self.work.as_mut().and_then(|work| work.transaction.take());
        self.rewind();
        match transaction {
            Some(mut transaction) => transaction.abort().await,
            None => Ok(()),
        }
    }

    /// Stops, as if hung, and gives up the open transaction, flushed and with its position, to be committed later.
    pub async fn abandon(mut self) -> Result<Option<Transaction>> {
        if self.work.is_some() {
            unless_aborted(self.prepare().await?.flush().await)?;
        }
        Ok(self.work.and_then(|work| work.transaction))
    }

    pub fn transaction(&self) -> Option<&Transaction> {
        self.work.as_ref()?.transaction.as_ref()
    }

    /// The number of the coming tick, if anything is uncommitted. Workers that tick together agree on it.
    pub fn round(&self) -> Option<u64> {
        self.work.as_ref().map(|work| work.round)
    }

    /// The keys that it is reading.
    pub fn keys(&self) -> Vec<KeyRange> {
        position::keys(&self.reader.position())
    }

    async fn commit_or_redo(&mut self) -> Result<()> {
        match self.commit().await {
            Err(error @ (Error::Aborted { .. } | Error::Forgotten(_))) => {
                tracing::warn!(%error, "going back to the committed position");
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }

    fn is_throttled(&self) -> bool {
        self.transaction().is_some_and(Transaction::was_throttled)
    }

    fn finish_batch(&mut self) {
        let Some(Batch { events, bytes, given_at }) = self.batch.take() else { return };
        let batch = Timed { events, took: self.source.hosts().env.now() - given_at };
        self.busy += batch.took;
        self.batch_size.record(batch);
        self.budget.record(batch, bytes);
    }

    /// A batch can outlast the commit that it was sized for, if its events are slower than the last. A stage that is
    /// still writing has not hung, so its work is kept.
    async fn renew_if_late(&mut self) {
        let Some(Work { tick, transaction: Some(transaction), renewed_at, .. }) = &mut self.work else {
            return;
        };
        let now = self.source.hosts().env.now();
        if now > tick.due && now - *renewed_at > self.options.renew_after() {
            // Whatever has gone wrong, the commit will tell.
            transaction.renew(self.options.transaction_timeout).await.ok();
            *renewed_at = now;
        }
    }

    fn tick_due(&mut self, now: Instant) -> Option<Tick> {
        if self.work.is_none() && now >= self.idle_commit_at {
            self.idle_commit_at = now + self.options.idle_commit_every;
            if self.advance().is_some() {
                self.source.hosts().env.count("worker_committed_idle_position");
                self.work().tick.due = now;
            }
        }
        let Work { tick, transaction, .. } = self.work.as_mut()?;
        let is_done = !self.wanted.is_empty() || self.budget.left_bytes() == 0;
        if (is_done && self.options.mode != CommitMode::Stage)
            || transaction.as_ref().is_some_and(Transaction::is_over)
        {
            tick.due = tick.due.min(now);
        }
        (tick.due <= now).then_some(*tick)
    }

    /// Takes one step towards reading exactly the keys that the controller wants read. Tells whether it took one.
    async fn follow_share(&mut self) -> Result<bool> {
        let Some(committed) = &self.committed else {
            let share = self.member.share().await?;
            self.restart_at(share);
            return Ok(true);
        };
        if let Some(Share { version, position, wanted }) = self.member.share_after(self.version)? {
            self.committed = Some(position::extended(committed, &position));
            self.reader.seek(&position::extended(&self.reader.position(), &position));
            (self.version, self.wanted) = (version, wanted);
            return Ok(true);
        }
        if self.wanted.is_empty() || self.work.is_some() {
            return Ok(false);
        }
        self.source.hosts().env.count("worker_released_keys");
        self.committed = None;
        let share = self.member.release(self.version, self.wanted.clone()).await?;
        self.restart_at(share);
        Ok(true)
    }

    fn restart_at(&mut self, share: Share) {
        self.reader.seek(&share.position);
        (self.version, self.wanted, self.committed) = (share.version, share.wanted, Some(share.position));
    }

    fn rewind(&mut self) {
        self.source.hosts().env.count("worker_rewound");
        self.committed = None;
        self.end_work();
    }

    fn end_work(&mut self) {
        self.finish_batch();
        self.work = None;
        self.budget.start_again();
        self.trial.start_again();
        self.idle_commit_at = self.source.hosts().env.now() + self.options.idle_commit_every;
    }

    fn advance(&self) -> Option<Advance> {
        let (from, to) = (self.committed.clone()?, self.reader.position());
        // Receipts are kept in the controller's log, which has no use for the cluster's id.
        let (from, to) = (Position { cluster: None, ..from }, Position { cluster: None, ..to });
        position::differ(&from, &to).then(|| Advance { member: self.member.membership.clone(), from, to })
    }

    fn work(&mut self) -> &mut Work {
        let hosts = self.source.hosts();
        self.work.get_or_insert_with(|| {
            let (round, wait) = self.options.clock().next_tick(hosts.env.wall_clock());
            let tick = Tick { due: hosts.env.now() + wait, events: 0 };
            Work {
                round,
                tick,
                attempt: self.member.next_attempt(),
                transaction: None,
                renewed_at: hosts.env.now(),
            }
        })
    }

    async fn open(&mut self) -> Result<&mut Transaction> {
        let &mut Work { round, tick, attempt, ref transaction, .. } = self.work();
        if transaction.is_none() {
            // A worker that is only moving its position must not end the round for the others.
            let shared = self.options.mode == CommitMode::Stage && tick.events > 0;
            let (timeout, member) = (self.options.transaction_timeout, Some(self.member.membership.clone()));
            let enlisted =
                self.begin(Begin { attempt, timeout, member, round: shared.then_some(round) }).await?;
            let hosts = self.source.hosts();
            let mut transaction = Transaction::new(hosts, enlisted);
            transaction.expect_flush_in(tick.due.saturating_duration_since(hosts.env.now()));
            if self.options.mode != CommitMode::Worker {
                transaction.expect_crowd();
            }
            let (now, work) = (hosts.env.now(), self.work());
            (work.transaction, work.renewed_at) = (Some(transaction), now);
        }
        Ok(self.work().transaction.as_mut().expect("it has just been begun"))
    }

    async fn begin(&mut self, request: Begin) -> Result<Enlisted> {
        let probe = if self.options.mode == CommitMode::Worker { Probe::Controller } else { Probe::Gateway };
        match self.source.hosts().insist_promptly(&request, probe).await {
            // An earlier try began a transaction, so long ago that it has ended and been forgotten.
            Err(Error::Superseded) => {
                let attempt = self.member.next_attempt();
                self.work().attempt = attempt;
                self.source.hosts().insist_promptly(&Begin { attempt, ..request }, probe).await
            }
            answer => answer,
        }
    }

    async fn prepare(&mut self) -> Result<&mut Transaction> {
        let advance = self.advance();
        let transaction = self.open().await?;
        transaction.set_advance(advance);
        Ok(transaction)
    }
}

fn unless_aborted(result: Result<()>) -> Result<()> {
    match result {
        Err(Error::Aborted { .. }) => Ok(()),
        other => other,
    }
}
