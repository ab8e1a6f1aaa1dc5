//! Lets a runtime's only thread wait for the disk itself, and has another thread serve if that takes long.
//!
//! Handing a write to another thread, and its outcome back, wakes two threads, which costs more than the write does. So the
//! *serving* thread leaves the runtime for a brief job, and first sets a timer. If the job ends in time, nobody is woken,
//! and what has arrived meanwhile is read in one go. Otherwise the timer wakes the *standby* thread, which runs the
//! runtime's tasks until the job ends. So a stalled disk holds up no other task for longer than [`STANDBY_AFTER`].
#![expect(clippy::disallowed_methods, reason = "these are real threads, and a real timer")]

use std::cell::OnceCell;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{mpsc, oneshot, watch};

/// A sync on an SSD takes under half of this, and every timeout is far longer.
const STANDBY_AFTER: Duration = Duration::from_millis(2);

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    static SERVED: OnceCell<Arc<Shared>> = const { OnceCell::new() };
}

struct Shared {
    runtime: Runtime,
    jobs: mpsc::Sender<Job>,
    timer: OwnedFd,
    is_in_job: watch::Sender<bool>,
    /// Then the next would probably wake the standby too, so it goes to the pool of blocking threads.
    was_slow: AtomicBool,
}

/// Has two new threads run the tasks of a `runtime` of one thread, until the process ends.
pub fn run_with_standby(runtime: Runtime) -> io::Result<Handle> {
    let (jobs, queued) = mpsc::channel(1);
    let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    let shared = Arc::new(Shared {
        runtime,
        jobs,
        timer,
        is_in_job: watch::Sender::new(false),
        was_slow: false.into(),
    });
    let (serving, standby) = (shared.clone(), shared.clone());
    std::thread::Builder::new().name("standby".into()).spawn(move || standby.stand_by())?;
    std::thread::Builder::new().name("serving".into()).spawn(move || serving.serve(queued))?;
    Ok(shared.runtime.handle().clone())
}

/// Runs `work` that blocks, usually for under a millisecond. A runtime without a standby gives it to another thread.
pub(crate) async fn block_briefly<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let Some(shared) = SERVED.with(|served| served.get().cloned()) else {
        return Ok(tokio::task::spawn_blocking(work).await?);
    };
    let ((finish, outcome), timed) = (oneshot::channel(), shared.clone());
    let job = move || {
        let began = Instant::now();
        let outcome = work();
        timed.was_slow.store(began.elapsed() > STANDBY_AFTER, Relaxed);
        finish.send(outcome).ok();
    };
    match shared.jobs.try_reserve() {
        Ok(place) if !shared.was_slow.load(Relaxed) => place.send(Box::new(job)),
        _ => drop(tokio::task::spawn_blocking(job)),
    }
    outcome.await.map_err(io::Error::other)
}

impl Shared {
    fn serve(self: Arc<Self>, mut jobs: mpsc::Receiver<Job>) {
        SERVED.with(|served| served.set(self.clone()).ok());
        while let Some(job) = self.runtime.block_on(jobs.recv()) {
            self.is_in_job.send_replace(true);
            self.set_timer(STANDBY_AFTER);
            job();
            self.set_timer(Duration::ZERO);
            self.is_in_job.send_replace(false);
        }
    }

    /// Of the threads that are in [`Runtime::block_on`], one runs the tasks, and another takes over when it leaves.
    fn stand_by(&self) {
        let mut is_in_job = self.is_in_job.subscribe();
        loop {
            rustix::io::retry_on_intr(|| rustix::io::read(&self.timer, &mut [0; 8]))
                .expect("a timer can be read");
            drop(self.runtime.block_on(is_in_job.wait_for(|is_in_job| !is_in_job)));
        }
    }

    /// Zero stops it.
    fn set_timer(&self, after: Duration) {
        let once =
            Itimerspec { it_interval: Timespec::default(), it_value: after.try_into().expect("it is short") };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("a timer can be set");
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use tokio::runtime::Builder;

    use super::*;

    /// The job ends only if another task runs meanwhile, with a timer of the runtime's.
    #[test]
    fn other_tasks_run_while_the_serving_thread_is_stalled_in_a_job() {
        let runtime = run_with_standby(Builder::new_current_thread().enable_all().build().unwrap()).unwrap();
        let stall = async || {
            let (release, released) = std::sync::mpsc::channel();
            let job = block_briefly(move || {
                released.recv_timeout(Duration::from_secs(20)).ok()?;
                std::thread::sleep(2 * STANDBY_AFTER);
                Some(std::thread::current().name() == Some("serving"))
            });
            let other = async {
                tokio::time::sleep(STANDBY_AFTER).await;
                release.send(()).ok();
            };
            join(job, other).await.0.unwrap().expect("no other task has run")
        };
        let stalls = runtime.spawn(async move {
            for _ in 0..20 {
                while !stall().await {
                    block_briefly(|| ()).await.unwrap();
                }
                assert!(!stall().await, "a slow job was followed by another on the serving thread");
            }
        });
        runtime.block_on(stalls).unwrap();
    }
}
