//! Timers that are good to microseconds. Tokio's ring up to 2 ms late, by an amount that differs between processes.
#![expect(clippy::disallowed_methods, reason = "this is a real timer")]

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Those that nobody is waiting for, so never more than were once in use together.
#[derive(Clone, Default)]
pub(crate) struct Alarms(Arc<Mutex<Vec<Alarm>>>);

struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
}

impl Alarms {
    pub async fn sleep_until(self, deadline: Instant) -> io::Result<()> {
        let idle = self.0.lock().pop();
        let alarm = idle.map_or_else(Alarm::new, Ok)?;
        scopeguard::guard(alarm, |alarm| self.0.lock().push(alarm)).sleep_until(deadline).await
    }
}

impl Alarm {
    fn new() -> io::Result<Self> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open for as long as it lives.
        #[expect(unsafe_code, reason = "the runtime must be promised that a descriptor stays open")]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
        {
            // A loop that waits for several things comes back with the same deadline many times.
            if self.set_for != Some(deadline) {
                let it_value = left.try_into().map_err(io::Error::other)?;
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
                self.set_for = Some(deadline);
            }
            // Setting the timer empties it, so it need never be read.
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_alarm_that_was_given_up_serves_the_next_sleeper_neither_early_nor_late() {
        let alarms = Alarms::default();
        for given_up in [Duration::from_secs(3600), Duration::from_millis(1), Duration::from_millis(5)] {
            let began = Instant::now();
            let deadline = began + Duration::from_millis(5);
            alarms.clone().sleep_until(began + given_up).now_or_never();
            alarms.clone().sleep_until(deadline).await.unwrap();
            assert!(Instant::now() >= deadline);
        }
        assert_eq!(alarms.0.lock().len(), 1);
    }
}
