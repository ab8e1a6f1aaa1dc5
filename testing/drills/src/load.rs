//! Writers whose events can be checked exactly: none lost, doubled, altered or out of order.
//!
//! Events are numbered, and go to the writers in turn. An event's key and payload follow from its number.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anabranch_client::{Ack, Client, ReadOptions, StoredEvent, Stream};
use anabranch_platform::{Env, Task};
use anabranch_processes::wait_for;
use anyhow::{Context, Result, bail, ensure};
use tokio::sync::mpsc;

use crate::Site;

const KEYS_PER_WRITER: u64 = 2;
/// Longer than any test, so that every transaction commits.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
pub struct Shape {
    /// With no more events than this, each writer writes one and is gone.
    pub writers: u64,
    pub payload_bytes: usize,
    /// `None` is as fast as the store takes them.
    pub events_per_s: Option<u32>,
    /// It ends here, unless it is stopped sooner.
    pub events: u64,
}

impl Shape {
    fn key(&self, number: u64) -> [u8; 8] {
        (number % (self.writers * KEYS_PER_WRITER)).to_le_bytes()
    }

    /// Its number, then bytes that do not compress.
    fn fill(number: u64, payload: &mut [u8]) {
        let (start, rest) = payload.split_at_mut(8);
        start.copy_from_slice(&number.to_le_bytes());
        fastrand::Rng::with_seed(number).fill(rest);
    }
}

pub struct Load {
    stream: Stream,
    shape: Shape,
    tally: Arc<Tally>,
    tasks: Vec<Task<Result<()>>>,
}

#[derive(Default)]
struct Tally {
    stop: AtomicBool,
    accepted: AtomicU64,
    /// Every event before this is acknowledged.
    acknowledged: AtomicU64,
    longest_wait_us: AtomicU64,
    has_ended: AtomicBool,
}

impl Load {
    /// Nothing else may write to `stream`.
    pub fn start(site: &Site, stream: &Stream, shape: Shape) -> Self {
        // The client's buffer bounds what is unacknowledged, and so this queue.
        let (sender, acks) = mpsc::unbounded_channel();
        let (env, tally) = (&site.env, Arc::<Tally>::default());
        let writing = env.spawn(write(env.clone(), stream.clone(), shape, tally.clone(), sender));
        let awaiting = env.spawn(await_acks(env.clone(), tally.clone(), acks));
        Self { stream: stream.clone(), shape, tally, tasks: vec![awaiting, writing] }
    }

    /// As [`Load::start`], but in one transaction after another, each with one event for every key. An event counts as
    /// acknowledged once it is committed.
    pub fn start_committing(site: &Site, stream: &Stream, shape: Shape) -> Self {
        let tally = Arc::<Tally>::default();
        let (work, ending) = (
            commit(site.env.clone(), site.client.clone(), stream.clone(), shape, tally.clone()),
            tally.clone(),
        );
        let committing = site.env.spawn(async move {
            let outcome = work.await.inspect_err(|error| eprintln!("a transaction has failed: {error}"));
            ending.has_ended.store(true, Relaxed);
            outcome
        });
        Self { stream: stream.clone(), shape, tally, tasks: vec![committing] }
    }

    pub fn acknowledged(&self) -> u64 {
        self.tally.acknowledged.load(Relaxed)
    }

    /// Waits until so many events, all written after this call, are acknowledged.
    pub fn advance(&self, events: u64) -> Result<()> {
        self.reach(self.tally.accepted.load(Relaxed) + events)
    }

    /// Waits until the first `events` are acknowledged.
    pub fn reach(&self, events: u64) -> Result<()> {
        while let (has_ended, before) = (self.tally.has_ended.load(Relaxed), self.acknowledged())
            && before < events
        {
            ensure!(!has_ended, "the load ended at event {before} of {events}");
            let has_news = || self.acknowledged() > before || self.tally.has_ended.load(Relaxed);
            wait_for("an acknowledgement", || Ok(has_news().then_some(())))?;
        }
        Ok(())
    }

    /// The longest that an event has waited for its acknowledgement since this was last asked.
    pub fn take_longest_wait(&self) -> Duration {
        Duration::from_micros(self.tally.longest_wait_us.swap(0, Relaxed))
    }

    /// Stops writing, without waiting.
    pub fn wind_down(&self) {
        self.tally.stop.store(true, Relaxed);
    }

    /// Stops writing, and waits until all is acknowledged.
    pub fn stop(self, site: &Site) -> Result<Written> {
        self.wind_down();
        self.tasks.into_iter().try_for_each(|task| site.run(task))?;
        let events = self.tally.acknowledged.load(Relaxed);
        Ok(Written { stream: self.stream.name().to_string(), shape: self.shape, events })
    }
}

async fn write(
    env: Env,
    stream: Stream,
    shape: Shape,
    tally: Arc<Tally>,
    acks: mpsc::UnboundedSender<(Instant, Ack)>,
) -> Result<()> {
    let kept = if shape.writers < shape.events { shape.writers } else { 0 };
    let mut writers: Vec<_> = (0..kept).map(|_| stream.writer()).collect();
    let (start, mut payload) = (env.now(), vec![0; shape.payload_bytes]);
    for number in (0..shape.events).take_while(|_| !tally.stop.load(Relaxed)) {
        let due = shape.events_per_s.map(|rate| start + Duration::from_secs(number) / rate);
        if let Some(due) = due.filter(|due| *due > env.now()) {
            env.sleep_until(due).await;
        }
        Shape::fill(number, &mut payload);
        let began = env.now();
        let ack = match writers.get_mut((number % shape.writers) as usize) {
            Some(writer) => writer.write(shape.key(number), &payload).await?,
            None => stream.writer().write(shape.key(number), &payload).await?,
        };
        tally.accepted.fetch_add(1, Relaxed);
        acks.send((began, ack)).ok().context("an event has failed")?;
    }
    Ok(())
}

async fn commit(env: Env, client: Client, stream: Stream, shape: Shape, tally: Arc<Tally>) -> Result<()> {
    let (keys, mut payload) = (shape.writers * KEYS_PER_WRITER, vec![0; shape.payload_bytes]);
    for first in (0..shape.events).step_by(keys as usize).take_while(|_| !tally.stop.load(Relaxed)) {
        let (began, end) = (env.now(), shape.events.min(first + keys));
        tally.accepted.store(end, Relaxed);
        let mut transaction = client.begin(TRANSACTION_TIMEOUT).await?;
        for number in first..end {
            Shape::fill(number, &mut payload);
            transaction.write(&stream, shape.key(number), &payload).await?;
        }
        transaction.commit().await?;
        tally.longest_wait_us.fetch_max((env.now() - began).as_micros() as u64, Relaxed);
        tally.acknowledged.store(end, Relaxed);
        env.sleep_until(
            began + shape.events_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs(keys) / rate),
        )
        .await;
    }
    Ok(())
}

async fn await_acks(
    env: Env,
    tally: Arc<Tally>,
    mut acks: mpsc::UnboundedReceiver<(Instant, Ack)>,
) -> Result<()> {
    let all = async {
        while let Some((began, ack)) = acks.recv().await {
            ack.await.inspect_err(|error| eprintln!("an event has failed: {error}"))?;
            tally.longest_wait_us.fetch_max((env.now() - began).as_micros() as u64, Relaxed);
            tally.acknowledged.fetch_add(1, Relaxed);
        }
        Ok(())
    };
    let outcome = all.await;
    tally.has_ended.store(true, Relaxed);
    outcome
}

/// What a load has had acknowledged.
pub struct Written {
    stream: String,
    shape: Shape,
    pub events: u64,
}

impl Written {
    /// Reads the whole stream, which must be exactly what was written.
    pub fn check(&self, site: &Site) -> Result<()> {
        let read = self.read(site, false)?;
        ensure!(
            read == self.events,
            "{} of {} acknowledged events are lost",
            self.events - read,
            self.events
        );
        Ok(())
    }

    /// Reads what retention has left, which must be the end of each key's events, and counts it.
    pub fn check_remainder(&self, site: &Site) -> Result<u64> {
        self.read(site, true)
    }

    fn read(&self, site: &Site, is_truncated: bool) -> Result<u64> {
        let stream = site.run(site.client.stream(&self.stream))?;
        let until = Some(site.run(stream.tail())?);
        let mut reader = site.run(stream.reader(ReadOptions { until, ..ReadOptions::default() }))?;
        let stride = self.shape.writers * KEYS_PER_WRITER;
        let mut last_of_key = vec![None; stride.min(self.events) as usize];
        let (mut count, mut payload) = (0, vec![0; self.shape.payload_bytes]);
        while let Some(batch) = site.run(reader.next_batch())? {
            for event in batch {
                let number = self.number_of(&event, &mut payload)?;
                match last_of_key[(number % stride) as usize].replace(number) {
                    None if number < stride || is_truncated => {}
                    Some(last) if number == last + stride => {}
                    last => bail!("event {number} follows {last:?} of its key, not the one {stride} before"),
                }
                count += 1;
            }
        }
        let short = last_of_key.into_iter().flatten().find(|last| last + stride < self.events);
        short.map_or(Ok(count), |last| bail!("the events of a key are lost after number {last}"))
    }

    fn number_of(&self, event: &StoredEvent, payload: &mut [u8]) -> Result<u64> {
        let number = u64::from_le_bytes(*event.payload().first_chunk().context("an event is too short")?);
        Shape::fill(number, payload);
        let is_intact = event.key() == self.shape.key(number) && event.payload() == payload;
        ensure!(number < self.events && is_intact, "event {number} is not what was written");
        Ok(number)
    }
}
