//! A run's time. Machines agree on time 0 by their wall clocks, and each then counts on its own steady one.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use rustix::fd::OwnedFd;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::unix::AsyncFd;

use crate::history::Moment;

#[derive(Clone, Copy)]
pub struct Clock {
    zero: Instant,
    pub wall_zero: SystemTime,
}

impl Clock {
    pub fn new(wall_zero: SystemTime) -> Self {
        let zero = match wall_zero.duration_since(SystemTime::now()) {
            Ok(ahead) => Instant::now() + ahead,
            Err(behind) => Instant::now() - behind.duration(),
        };
        Self { zero, wall_zero }
    }

    /// Anything before time 0 counts as time 0.
    pub fn now(&self) -> Moment {
        self.moment(Instant::now())
    }

    pub fn moment(&self, instant: Instant) -> Moment {
        instant.saturating_duration_since(self.zero).into()
    }

    pub fn instant(&self, time: Duration) -> Instant {
        self.zero + time
    }

    /// Blocks the thread.
    pub fn sleep_until(&self, time: Duration) {
        std::thread::sleep(self.instant(time).saturating_duration_since(Instant::now()));
    }

    pub async fn until(&self, time: Duration) {
        tokio::time::sleep_until(self.instant(time).into()).await;
    }
}

/// A timer good to microseconds. Tokio's rounds up to a millisecond, which would be added to every latency.
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    /// On a virtual machine, setting a timer costs more than a whole system call otherwise does.
    set_for: Option<Instant>,
}

impl Alarm {
    #[expect(unsafe_code, reason = "tokio has no safe way to wait on a timer's descriptor")]
    pub fn new() -> std::io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned, and this one is never replaced.
        Ok(Self { timer: unsafe { AsyncFd::register(timer) }?, set_for: None })
    }

    /// Safe to cancel.
    pub async fn until(&mut self, deadline: Instant) {
        poll_fn(|cx| self.poll_until(cx, deadline)).await;
    }

    pub fn poll_until(&mut self, cx: &mut Context<'_>, deadline: Instant) -> Poll<()> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
        {
            if self.set_for.replace(deadline) != Some(deadline) {
                let it_value = left.try_into().expect("a run is short");
                let once = Itimerspec { it_interval: Default::default(), it_value };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the timer is valid");
            }
            ready!(self.timer.poll_read_ready(cx)).expect("the runtime is running").clear_ready();
        }
        Poll::Ready(())
    }
}
