//! What all the terminals, workers and readers of one part share: the run's phase, and the counts for the director.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use anabranch_platform::Env;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, mpsc};

use crate::clock::Clock;
use crate::history::Moment;
use crate::link::{News, Progress};
use crate::store::{self, Client, Cut, Entrance};
use crate::workload::Workload;

const MISHAPS_KEPT: usize = 10;
/// A worker has input if it has read any this lately, or holds some uncommitted.
const INPUT_LASTS: Duration = Duration::from_secs(1);

pub struct Scene {
    pub workload: Arc<Workload>,
    entrance: Entrance,
    pub clock: SetOnce<Clock>,
    pub stopped: SetOnce<()>,
    pub last_cut: SetOnce<Option<Cut>>,
    pub tally: Tally,
    /// For each worker, until when it counts as having input.
    input_until: Vec<AtomicU64>,
    /// The director wants to hear of the first commit request from each of these times on.
    awaited_commits: Vec<Duration>,
    commits_told: AtomicUsize,
    /// Bounded by `awaited_commits`.
    news: mpsc::UnboundedSender<News>,
    pub mishaps: Mutex<Vec<String>>,
}

/// See [`Progress`].
#[derive(Default)]
pub struct Tally {
    pub sent: Counter,
    pub acknowledged: Counter,
    pub entered: Counter,
    pub tail_events: Counter,
    pub final_events: Counter,
    pub commits: Counter,
    pub connecting: Counter,
    pub producing: Counter,
    pub catching_up: Counter,
    pub working: Counter,
    pub reading: Counter,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, SeqCst);
    }

    pub fn one_less(&self) {
        self.0.fetch_sub(1, SeqCst);
    }

    fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }
}

impl Scene {
    pub fn new(workload: Arc<Workload>, entrance: Entrance, news: mpsc::UnboundedSender<News>) -> Self {
        Self {
            entrance,
            clock: SetOnce::new(),
            stopped: SetOnce::new(),
            last_cut: SetOnce::new(),
            tally: Tally::default(),
            input_until: (0..workload.workers()).map(|_| AtomicU64::new(0)).collect(),
            awaited_commits: crate::director::awaited_commits(&workload),
            commits_told: AtomicUsize::new(0),
            news,
            mishaps: Mutex::default(),
            workload,
        }
    }

    pub async fn connect(&self, env: &Env) -> store::Result<Client> {
        store::connect(env, &self.entrance).await
    }

    /// Waits until time 0 has been set, which is a little before it comes.
    pub async fn clock(&self) -> Clock {
        *self.clock.wait().await
    }

    pub async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.stopped.wait() => None,
            output = work => Some(output),
        }
    }

    pub fn mishap(&self, what: String) {
        let mut mishaps = self.mishaps.lock();
        if mishaps.len() < MISHAPS_KEPT {
            eprintln!("{what}");
            mishaps.push(what);
        }
    }

    /// `Moment::NEVER` stands for input that is not yet committed.
    pub fn had_input(&self, worker: u32, at: Moment) {
        self.input_until[worker as usize].store((at + INPUT_LASTS).0.into(), Relaxed);
    }

    /// Whether the director is waiting for a commit request.
    pub fn awaits_commit(&self, at: Moment) -> bool {
        self.commits_told.load(Relaxed) < self.awaited_by(at)
    }

    fn awaited_by(&self, at: Moment) -> usize {
        self.awaited_commits.partition_point(|from| Moment::from(*from) <= at)
    }

    pub fn committing(&self, at: Moment, segments: impl FnOnce() -> Vec<u64>) {
        let passed = self.awaited_by(at);
        if self.commits_told.fetch_max(passed, Relaxed) < passed {
            self.news.send(News::Committing { at, segments: segments() }).ok();
        }
    }

    pub fn progress(&self) -> Progress {
        let (tally, now) = (&self.tally, self.clock.get().map_or(0, |clock| clock.now().0.into()));
        let with_input = self.input_until.iter().zip(0..).filter(|(until, _)| until.load(Relaxed) > now);
        Progress {
            // First, so that if no terminal is left, the counts of their events are final.
            producing: tally.producing.get(),
            sent: tally.sent.get(),
            acknowledged: tally.acknowledged.get(),
            entered: tally.entered.get(),
            tail_events: tally.tail_events.get(),
            final_events: tally.final_events.get(),
            commits: tally.commits.get(),
            connecting: tally.connecting.get(),
            catching_up: tally.catching_up.get(),
            working: tally.working.get(),
            reading: tally.reading.get(),
            workers_with_input: with_input.map(|(_, worker)| worker).collect(),
        }
    }
}
