//! A process's threads, each with a runtime of its own, and the [shards](crate::shard) that move among them.
//!
//! Each poll of a task is timed and charged to its shard. Whichever thread ends a poll when a review is due has the shards
//! [packed](crate::packing) anew, so an idle process needs no timer for that. A task follows its shard when it is next woken,
//! and its sockets and timers follow it.
#![expect(clippy::disallowed_methods, reason = "this times real threads")]

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::alarm::Alarms;
use crate::packing::{Layout, Placed, demand_of};
use crate::wakefulness::NAPS;
use crate::{Priority, Shard, nap};

pub const MOST_THREADS: usize = 64;
/// It is two of a host's beats.
const REVIEW_INTERVAL: Duration = Duration::from_millis(20);
/// Below this share of the time, a second thread costs a tenth more CPU and does not shorten the 99th percentile of waits.
const ONE_THREAD_UP_TO: f64 = 0.65;
/// The number of threads goes by the load over about this long. A burst that fills the main thread gets a second in 40 ms.
const DEMAND_SPAN: Duration = Duration::from_millis(60);
/// A shard's place goes by its load over about this long, or it would move with every burst.
const LOAD_SPAN: Duration = Duration::from_millis(200);
/// Threads stay in use for one or two such spans after they were last needed, since bursts come in waves.
const PEAK_SPAN: Duration = Duration::from_millis(300);

thread_local! {
    static INDEX: Cell<usize> = const { Cell::new(0) };
    /// That of the task which is being polled.
    static SHARD: Cell<Option<Arc<RealShard>>> = const { Cell::new(None) };
}

/// The calling thread's. It is 0 for the main thread, and for any that runs no shards.
pub(crate) fn index() -> usize {
    INDEX.get()
}

pub(crate) fn process_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

pub(crate) fn current_shard() -> Option<Arc<dyn Shard>> {
    let shard = SHARD.take()?;
    SHARD.set(Some(shard.clone()));
    Some(shard)
}

/// All but the main one end when this is dropped.
pub(crate) struct Threads {
    pub all: Vec<Thread>,
    /// How many are not kept for urgent work. The others take no naps.
    bulk_threads: Arc<AtomicUsize>,
    began: Instant,
    /// Since `began`.
    next_review_us: AtomicU64,
    review: Mutex<Review>,
}

pub(crate) struct Thread {
    pub runtime: Handle,
    pub alarms: Alarms,
    _keep: Option<oneshot::Sender<()>>,
}

pub(crate) struct RealShard {
    threads: Arc<Threads>,
    priority: Priority,
    thread: AtomicUsize,
    /// Since the last review.
    worked_ns: AtomicU64,
}

/// The time that all polls took, and then the CPU time of the bulk ones and of the urgent ones.
///
/// A poll may also wait for a core or a lock. That delays urgent work, which should then have a thread to itself. But
/// further threads would only make it worse, and so seem to need yet more.
type Demand = [f64; 3];

struct Review {
    last: Instant,
    /// Each with its load. The first has the tasks that are in no other, and stays on the main thread.
    shards: Vec<(Weak<RealShard>, f64)>,
    cpu_time: Duration,
    demand: Demand,
    peak: Demand,
    earlier_peak: Demand,
    peak_since: Instant,
    layout: Layout,
}

impl Threads {
    /// The calling thread is the main one. Gives its shard too.
    pub fn start(count: usize) -> io::Result<(Arc<Self>, Arc<dyn Shard>)> {
        let count = count.min(MOST_THREADS);
        let (bulk_threads, now) = (Arc::new(AtomicUsize::new(count)), Instant::now());
        let main = Thread { runtime: Handle::current(), alarms: Alarms::default(), _keep: None };
        let others = (1..count).map(|index| Thread::start(index, bulk_threads.clone()));
        let all = [Ok(main)].into_iter().chain(others).collect::<io::Result<_>>()?;
        let (shards, demand, peak, earlier_peak) = Default::default();
        let layout = Layout::ONE_THREAD;
        let cpu_time = process_cpu_time();
        let review =
            Review { last: now, shards, cpu_time, demand, peak, earlier_peak, peak_since: now, layout }
                .into();
        let threads = Arc::new(Self { all, bulk_threads, began: now, next_review_us: 0.into(), review });
        Ok((threads.clone(), threads.new_shard(Priority::Bulk)))
    }

    pub fn new_shard(self: &Arc<Self>, priority: Priority) -> Arc<dyn Shard> {
        let mut review = self.review.lock();
        let thread = review.layout.threads_of(priority, self.all.len()).start.into();
        let shard = Arc::new(RealShard { threads: self.clone(), priority, thread, worked_ns: 0.into() });
        review.shards.push((Arc::downgrade(&shard), 0.0));
        shard
    }

    /// They are the first so many.
    pub fn open_to_bulk_work(&self) -> usize {
        self.bulk_threads.load(Relaxed)
    }

    fn review_if_due(&self, now: Instant) {
        let now_us = (now - self.began).as_micros() as u64;
        let is_due = || now_us >= self.next_review_us.load(Relaxed);
        if is_due()
            && let Some(mut review) = self.review.try_lock()
            && is_due()
        {
            self.next_review_us.store(now_us + REVIEW_INTERVAL.as_micros() as u64, Relaxed);
            review.run(now, self.all.len());
            self.bulk_threads.store(self.all.len() - review.layout.urgent, Relaxed);
        }
    }
}

impl Thread {
    fn start(index: usize, bulk_threads: Arc<AtomicUsize>) -> io::Result<Self> {
        let mut runtime = Builder::new_current_thread();
        nap::when_busy_if(&mut runtime, move || index < bulk_threads.load(Relaxed));
        let runtime = runtime.enable_all().build()?;
        let (handle, (keep, dropped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name(format!("shards-{index}")).spawn(move || {
            INDEX.set(index);
            runtime.block_on(dropped)
        })?;
        Ok(Self { runtime: handle, alarms: Alarms::default(), _keep: Some(keep) })
    }
}

impl Review {
    fn run(&mut self, now: Instant, threads: usize) {
        let span = (now - std::mem::replace(&mut self.last, now)).max(REVIEW_INTERVAL);
        let follow = |average: &mut f64, latest: f64, over: Duration| {
            *average += (latest - *average) * (1.0 - (-span.div_duration_f64(over)).exp());
        };
        let (mut shards, mut placed, mut latest) = (Vec::new(), Vec::new(), [0.0; 2]);
        self.shards.retain_mut(|(shard, load)| {
            let Some(shard) = shard.upgrade() else { return false };
            let worked = Duration::from_nanos(shard.worked_ns.swap(0, Relaxed)).div_duration_f64(span);
            follow(load, worked, LOAD_SPAN);
            latest[shard.priority as usize] += worked;
            placed.push(Placed { priority: shard.priority, load: *load, thread: shard.thread.load(Relaxed) });
            shards.push(shard);
            true
        });
        if now >= self.peak_since + PEAK_SPAN {
            let peak = std::mem::take(&mut self.peak);
            self.earlier_peak = if span < PEAK_SPAN { peak } else { Demand::default() };
            self.peak_since = now;
        }
        let cpu_before = std::mem::replace(&mut self.cpu_time, process_cpu_time());
        let polled = latest.iter().sum::<f64>().max(f64::EPSILON);
        let on_cpu = (self.cpu_time.saturating_sub(cpu_before).div_duration_f64(span) / polled).min(1.0);
        let takes_naps = NAPS.are_allowed(now);
        let [bulk, urgent] = [Priority::Bulk, Priority::Urgent]
            .map(|it| demand_of(it, latest[it as usize] * on_cpu, takes_naps));
        for (at, latest) in [polled, bulk, urgent].into_iter().enumerate() {
            follow(&mut self.demand[at], latest, DEMAND_SPAN);
            self.peak[at] = self.peak[at].max(self.demand[at]);
        }
        self.layout = match [0, 1, 2].map(|at| self.peak[at].max(self.earlier_peak[at])) {
            [polled, ..] if polled < ONE_THREAD_UP_TO => Layout::ONE_THREAD,
            [_, bulk, urgent] => Layout::for_demand(bulk, urgent, threads),
        };
        let Some((main, movable)) = placed.split_first_mut() else { return };
        self.layout.pack(threads, main.load, movable);
        shards.iter().zip(placed).for_each(|(shard, it)| shard.thread.store(it.thread, Relaxed));
    }
}

impl Shard for RealShard {
    fn priority(&self) -> Priority {
        self.priority
    }

    fn spawn(self: Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let (shard, thread) = (self.clone(), self.thread.load(Relaxed));
        self.threads.all[thread].runtime.spawn(async move {
            let mut lent = Some(shard.clone());
            let has_ended = std::future::poll_fn(|cx| {
                if shard.thread.load(Relaxed) != thread {
                    return Poll::Ready(false);
                }
                let began = Instant::now();
                SHARD.set(lent.take());
                let poll = task.poll_unpin(cx);
                lent = SHARD.take();
                let now = Instant::now();
                shard.worked_ns.fetch_add((now - began).as_nanos() as u64, Relaxed);
                shard.threads.review_if_due(now);
                poll.map(|()| true)
            });
            if !has_ended.await {
                shard.spawn(task);
            }
        });
    }
}
