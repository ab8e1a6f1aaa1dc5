//! A run's time. Machines agree on time 0 by their wall clocks, and each then counts on its own steady one.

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
pub struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    #[expect(unsafe_code, reason = "tokio has no safe way to wait on a timer's descriptor")]
    pub fn new() -> std::io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned, and this one is never replaced.
        Ok(Self(unsafe { AsyncFd::register(timer) }?))
    }

    /// Safe to cancel.
    pub async fn until(&self, deadline: Instant) {
        while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
        {
            let once = Itimerspec {
                it_interval: Default::default(),
                it_value: left.try_into().expect("a run is short"),
            };
            timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &once).expect("the timer is valid");
            self.0.readable().await.expect("the runtime is running").clear_ready();
        }
    }
}
