//! One part's share of the terminals, workers and readers. Things are dealt out to the parts in turn.

mod life;
mod reader;
mod scene;
mod terminals;
mod threads;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use self::scene::Scene;
#[cfg(feature = "kafka")]
pub use self::terminals::LATE;
pub use self::terminals::record;
use self::threads::Threads;
pub use self::threads::block_on;
use crate::affliction::{Afflict, Afflictions};
use crate::clock::Clock;
use crate::events::payload::{self, Header};
use crate::history::{AttemptId, History, Moment, Part, Reader, Seen, Target};
use crate::link::{self, Cue, News};
use crate::meter::Counters;
use crate::store::Entrance;
use crate::store::{Address, KeyRange, StoredEvent};
use crate::workload::{Burst, Workload};

const PROGRESS_EVERY: Duration = Duration::from_millis(50);
/// These leave a thread mostly idle, so that it adds no latency of its own.
const EVENTS_PER_S_PER_TERMINAL_THREAD: f64 = 10e3;
const BYTES_PER_S_PER_TERMINAL_THREAD: f64 = 20e6;
const CLIENTS_PER_TERMINAL_THREAD: f64 = 1000.0;
const BYTES_PER_S_PER_READER_SHARD: f64 = 25e6;
const MOST_READER_SHARDS: u32 = 64;

#[derive(Clone, Copy)]
pub struct Share {
    pub index: u32,
    pub parts: u32,
}

impl Share {
    fn of<T>(self, things: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        things.into_iter().skip(self.index as usize).step_by(self.parts as usize)
    }
}

/// About how many sockets the whole load opens. A terminal needs one, and a heavy client one for each host.
pub fn sockets(workload: &Workload) -> u64 {
    let heavy = u64::from(workload.workers()) + readers(workload, 1).len() as u64;
    u64::from(workload.terminals.clients) * 5 / 4 + heavy * u64::from(workload.hosts + 1)
}

pub async fn run(
    workload: Arc<Workload>,
    share: Share,
    entrance: Entrance,
    director: &Address,
) -> Result<History> {
    // A client that stops for fresh memory would add that to the store's latency.
    anabranch_cli::headroom::keep(|| true);
    let part = Part::Load(share.index);
    let (mut incoming, mut outgoing) = link::join(director, part, &workload.source).await?;
    let (news, mut urgent) = mpsc::unbounded_channel();
    let mut cast = Cast::new(Arc::new(Scene::new(workload, entrance, news)), share);
    let Cue::Prepare = incoming.receive().await? else { anyhow::bail!("the run began without this part") };
    let _threads = [
        cast.start_terminals()?,
        cast.start_workers()?,
        cast.start_readers(true)?,
        cast.start_readers(false)?,
    ];

    let (scene, mut history) = (cast.scene.clone(), History::default());
    let (mut ticks, mut at_zero) = (tokio::time::interval(PROGRESS_EVERY), None);
    let mut finished = Vec::new();
    loop {
        tokio::select! {
            biased;
            Some(news) = urgent.recv() => outgoing.send(&news).await?,
            cue = incoming.receive() => match cue? {
                Cue::Prepare => {}
                Cue::Start { zero } => drop(scene.clock.set(Clock::new(zero))),
                Cue::Fault { index, targets } => targets.into_iter().for_each(|target| cast.hit(index, target)),
                Cue::Stop => {
                    history.notes.client_cpu_s = Counters::own().since(at_zero.unwrap_or_default()).cpu_s();
                    scene.stopped.set(()).ok();
                    cast.workers.clear();
                }
                Cue::Inspect(cut) => drop(scene.last_cut.set(cut)),
                Cue::Done => break,
            },
            Some(record) = cast.running.next() => finished.push(record??),
            () = async { scene.clock().await.until(Duration::ZERO).await }, if at_zero.is_none() => {
                at_zero = Some(Counters::own());
            }
            _ = ticks.tick() => outgoing.send(&News::Progress(scene.progress())).await?,
        }
    }
    while let Some(record) = cast.running.next().await {
        finished.push(record??);
    }
    finished.into_iter().for_each(|record| history.absorb(record));
    history.notes.parts.push(part);
    history.notes.mishaps.append(&mut scene.mishaps.lock());
    Ok(history)
}

/// This part's terminals, workers and readers.
struct Cast {
    scene: Arc<Scene>,
    share: Share,
    cores: usize,
    running: FuturesUnordered<JoinHandle<Result<History>>>,
    terminals: Vec<mpsc::UnboundedSender<(usize, u32)>>,
    workers: BTreeMap<u32, Afflict>,
}

impl Cast {
    fn new(scene: Arc<Scene>, share: Share) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (running, terminals, workers) = Default::default();
        Self { scene, share, cores, running, terminals, workers }
    }

    fn start_terminals(&mut self) -> Result<Threads> {
        let (scene, tally) = (&self.scene, &self.scene.tally);
        let clients: Vec<_> = self.share.of(0..scene.workload.terminals.clients).collect();
        let wanted = terminal_threads(&scene.workload) / f64::from(self.share.parts);
        let count = (wanted.ceil() as usize).min(self.cores / 2).min(clients.len()).max(1);
        let mut threads = Threads::new("terminals", count)?;
        for thread in 0..count {
            let (sender, drops) = mpsc::unbounded_channel();
            let clients = clients.iter().copied().skip(thread).step_by(count).collect();
            [&tally.connecting, &tally.producing, &tally.working].iter().for_each(|counter| counter.add(1));
            self.terminals.push(sender);
            self.running.push(threads.spawn(terminals::run(scene.clone(), clients, drops)));
        }
        Ok(threads)
    }

    fn start_workers(&mut self) -> Result<Threads> {
        let (scene, workload) = (&self.scene, &self.scene.workload);
        let all = (1..=workload.last_stream())
            .flat_map(|stage| workload.workers_of(stage).map(move |it| (stage, it)));
        let mine: Vec<_> = self.share.of(all).collect();
        let mut threads = Threads::new("workers", mine.len().min(self.cores / 2))?;
        for (stage, number) in mine {
            let name = format!("stage{stage}-worker-{number}");
            let (afflict, faults) = Afflictions::new(workload, Target::Worker(number), name);
            [&scene.tally.connecting, &scene.tally.working].iter().for_each(|counter| counter.add(1));
            self.workers.insert(number, afflict);
            self.running.push(threads.spawn(worker::run(scene.clone(), stage, number, faults)));
        }
        Ok(threads)
    }

    /// Tail readers have threads of their own, as their latency is judged in milliseconds.
    fn start_readers(&mut self, tails: bool) -> Result<Threads> {
        let (scene, tally) = (&self.scene, &self.scene.tally);
        let mine = self.share.of(readers(&scene.workload, self.share.parts));
        let mine: Vec<_> = mine.filter(|(reader, ..)| matches!(reader, Reader::Tail(_)) == tails).collect();
        let mut threads =
            Threads::new(if tails { "tails" } else { "readers" }, mine.len().min(self.cores / 2))?;
        for (reader, stream, keys) in mine {
            [&tally.connecting, &tally.reading].iter().for_each(|counter| counter.add(1));
            tally.catching_up.add(matches!(reader, Reader::Catchup(_)).into());
            self.running.push(threads.spawn(reader::run(scene.clone(), reader, stream, keys)));
        }
        Ok(threads)
    }

    fn hit(&self, fault: usize, target: Target) {
        match target {
            Target::Client(number) => {
                self.terminals.iter().for_each(|thread| _ = thread.send((fault, number)))
            }
            Target::Worker(number) => _ = self.workers.get(&number).map(|worker| worker.send(fault)),
            Target::Owner(_) | Target::Log(_) | Target::Controller(_) | Target::LongTerm => {}
        }
    }
}

fn peak_events_per_s(workload: &Workload) -> f64 {
    workload.terminals.rate.extremes(0.0..=workload.duration.as_secs_f64()).1
}

/// Enough for the height of a burst.
fn terminal_threads(workload: &Workload) -> f64 {
    let terminals = &workload.terminals;
    let squeeze = |burst: Burst| 1.0 + burst.share * (burst.period.div_duration_f64(burst.width) - 1.0);
    let events_per_s = peak_events_per_s(workload) * terminals.burst.map_or(1.0, squeeze);
    (events_per_s / EVENTS_PER_S_PER_TERMINAL_THREAD)
        .max(events_per_s * terminals.mean_event_bytes() / BYTES_PER_S_PER_TERMINAL_THREAD)
        .max(f64::from(terminals.clients) / CLIENTS_PER_TERMINAL_THREAD)
}

/// Every key range of every reader, with its stream. There are a power of two, so that they seldom divide a segment.
fn readers(workload: &Workload, parts: u32) -> Vec<(Reader, u32, KeyRange)> {
    let event_bytes = workload.terminals.mean_event_bytes();
    let wanted = peak_events_per_s(workload) * event_bytes.max(500.0) / BYTES_PER_S_PER_READER_SHARD;
    let shards = (wanted.ceil() as u32).max(parts).min(MOST_READER_SHARDS).next_power_of_two();

    let mut readers = vec![(Reader::Final, workload.last_stream(), shards)];
    readers.extend((0..workload.tail_readers).map(|index| (Reader::Tail(index), 0, shards)));
    readers.extend(
        workload
            .catchups
            .iter()
            .zip(0..)
            .map(|(row, index)| (Reader::Catchup(index), row.stream, 2 * shards)),
    );
    let audit_expires = workload.stages.audit.is_some() && workload.retention.is_some();
    readers.extend(audit_expires.then_some((Reader::Auditor, workload.audit_stream(), shards)));
    readers.extend(workload.streams().map(|stream| (Reader::Inspector(stream), stream, shards)));
    let divide =
        |(reader, stream, shards)| KeyRange::ALL.divide(shards).map(move |keys| (reader, stream, keys));
    readers.into_iter().flat_map(divide).collect()
}

pub fn observe(
    workload: &Workload,
    stream: u32,
    event: &StoredEvent,
    at: Moment,
    consumer: AttemptId,
) -> (Header, Seen) {
    let (header, digest) = payload::read(workload, stream, event.key(), event.payload());
    let (segment, offset) = (event.segment.0 as u32, event.offset.0);
    (header, Seen { event: header.event, digest, origin: header.origin, segment, offset, at, consumer })
}
