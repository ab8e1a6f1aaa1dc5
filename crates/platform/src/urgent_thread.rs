//! A thread with a runtime of its own, to which the tasks of [`Env::urgent`](crate::Env::urgent) move while the process is busy.
//!
//! Their sockets and timers move with them, so they then wait for the main thread only at a lock that it holds. At other
//! times they run on the main thread. It has little for them to wait behind, and they share its wake-ups.
#![expect(clippy::disallowed_methods, reason = "this times real threads")]

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::alarm::Alarms;
use crate::wakefulness::{MAIN_THREAD, URGENT_THREAD};

/// Below this share of a core, a second thread costs a tenth more CPU and does not shorten the 99th percentile of waits.
const BUSY_SHARE: f64 = 0.65;
/// The share is measured over this long, which is many of a host's batching intervals.
const BUSY_SPAN: Duration = Duration::from_millis(100);
/// A main thread that has had no rest for this long is busy, whatever the share was.
const LONG_BURST: Duration = Duration::from_millis(20);
/// The tasks stay away for this long after the process was last busy, since bursts come in waves.
const AWAY_FOR: Duration = Duration::from_millis(500);

thread_local! {
    static IS_CURRENT: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_current() -> bool {
    IS_CURRENT.get()
}

pub(crate) fn process_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// The thread ends when this is dropped.
pub(crate) struct UrgentThread {
    pub runtime: Handle,
    pub alarms: Alarms,
    main: Handle,
    load: Mutex<Load>,
    _keep: oneshot::Sender<()>,
}

struct Load {
    since: Instant,
    cpu_time: Duration,
    busy_until: Instant,
}

impl UrgentThread {
    pub fn start() -> io::Result<Arc<Self>> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(|| URGENT_THREAD.on_wait(Instant::now()))
            .on_thread_unpark(|| URGENT_THREAD.on_wake(Instant::now()))
            .build()?;
        let (handle, (keep, dropped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("urgent".into()).spawn(move || {
            IS_CURRENT.set(true);
            runtime.block_on(dropped)
        })?;
        let load =
            Load { since: Instant::now(), cpu_time: process_cpu_time(), busy_until: Instant::now() }.into();
        Ok(Arc::new(Self {
            runtime: handle,
            alarms: Alarms::default(),
            main: Handle::current(),
            load,
            _keep: keep,
        }))
    }

    pub fn spawn(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let (thread, is_away) = (self.clone(), self.is_busy());
        let runtime = if is_away { &self.runtime } else { &self.main };
        runtime.spawn(async move {
            let poll = std::future::poll_fn(|cx| match thread.is_busy() == is_away {
                true => task.poll_unpin(cx).map(|()| true),
                false => Poll::Ready(false),
            });
            let has_ended = poll.await;
            if !has_ended {
                thread.spawn(task);
            }
        });
    }

    fn is_busy(&self) -> bool {
        let (now, mut load) = (Instant::now(), self.load.lock());
        let mut is_busy = MAIN_THREAD.awake_for(now) > LONG_BURST;
        if now >= load.since + BUSY_SPAN {
            let cpu_time = process_cpu_time();
            is_busy |= cpu_time.saturating_sub(load.cpu_time) > (now - load.since).mul_f64(BUSY_SHARE);
            (load.since, load.cpu_time) = (now, cpu_time);
        }
        if is_busy {
            load.busy_until = now + AWAY_FOR;
        }
        now < load.busy_until
    }
}
