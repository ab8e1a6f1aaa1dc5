//! Virtual time, and the timers that wait on it.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::World;

/// A span, or a time since the world began.
pub(crate) type Micros = u64;

/// Rounds up, so that no sleep ends early.
pub(crate) fn micros(span: Duration) -> Micros {
    let whole = span.as_secs().saturating_mul(1_000_000);
    whole.saturating_add(span.subsec_nanos().div_ceil(1000).into())
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timer {
    due: Micros,
    serial: u64,
}

#[derive(Default)]
pub(crate) struct Clock {
    pub now: Micros,
    timers: BTreeMap<Timer, Waker>,
    timers_set: u64,
}

impl Clock {
    pub fn wake_at(&mut self, due: Micros, waker: Waker) -> Timer {
        self.timers_set += 1;
        let timer = Timer { due, serial: self.timers_set };
        self.timers.insert(timer, waker);
        timer
    }

    pub fn cancel(&mut self, timer: Timer) {
        self.timers.remove(&timer);
    }

    pub fn next_due(&self) -> Option<Micros> {
        self.timers.first_key_value().map(|(timer, _)| timer.due)
    }

    pub fn advance_to(&mut self, time: Micros) {
        self.now = self.now.max(time);
        while let Some(timer) = self.timers.first_entry().filter(|timer| timer.key().due <= self.now) {
            timer.remove().wake();
        }
    }
}

pub(crate) struct Sleep {
    world: World,
    due: Micros,
    timer: Option<Timer>,
}

impl Sleep {
    pub fn until(world: World, due: Micros) -> Self {
        Self { world, due, timer: None }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self { world, due, timer } = self.get_mut();
        let clock = &mut world.state().clock;
        if clock.now >= *due {
            *timer = None;
            return Poll::Ready(());
        }
        match timer.and_then(|timer| clock.timers.get_mut(&timer)) {
            Some(waker) => waker.clone_from(cx.waker()),
            None => *timer = Some(clock.wake_at(*due, cx.waker().clone())),
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(timer) = self.timer {
            self.world.state().clock.cancel(timer);
        }
    }
}
