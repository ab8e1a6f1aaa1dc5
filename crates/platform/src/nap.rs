//! Lets a busy node's work pile up for a moment, rather than waking it for every packet.
//!
//! Waking a thread costs both the waker and the woken more than most requests do. So while work keeps arriving
//! soon after the thread goes idle, it looks at its sockets only once in a nap's time. A quiet node never naps.
//! A node takes no naps while it serves a stage that commits every few milliseconds.
#![expect(clippy::disallowed_methods, reason = "this paces the real runtime's thread")]

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

use crate::lazy_timers::LazyTimers;
use crate::wakefulness::{NAPS, Wakefulness};

const NAP: Duration = Duration::from_micros(500);
/// A nap is itself a wake-up, and a few answers that come together are no sign that more work will follow them.
const SHORT_WAITS_BEFORE_NAP: u32 = 6;

thread_local! {
    /// When the thread last began to wait for its sockets, and when that wait ended.
    static LAST_WAIT: Cell<(Instant, Instant)> = Cell::new((Instant::now(), Instant::now()));
    static SHORT_WAITS_IN_A_ROW: Cell<u32> = const { Cell::new(0) };
}

/// For a runtime of one thread. It also has that fire its lazy timers, and say [how long it is awake](crate::Env::awake_for).
pub fn when_busy(runtime: &mut Builder) {
    when_busy_if(runtime, || true);
}

pub(crate) fn when_busy_if(runtime: &mut Builder, may_nap: impl Fn() -> bool + Send + Sync + 'static) {
    runtime.on_thread_park(move || {
        let has_work = LazyTimers::of_this_thread().fire_due(Instant::now());
        let (began, ended) = LAST_WAIT.get();
        let was_short = ended.saturating_duration_since(began) < NAP / 2;
        SHORT_WAITS_IN_A_ROW.set(if was_short { SHORT_WAITS_IN_A_ROW.get().saturating_add(1) } else { 0 });
        if SHORT_WAITS_IN_A_ROW.get() >= SHORT_WAITS_BEFORE_NAP
            && !has_work
            && may_nap()
            && NAPS.are_allowed(ended)
        {
            std::thread::sleep(NAP.saturating_sub(ended.elapsed()));
        }
        let now = Instant::now();
        LAST_WAIT.set((now, ended));
        Wakefulness::of_this_thread().on_wait(now);
    });
    runtime.on_thread_unpark(|| {
        let now = Instant::now();
        LAST_WAIT.set((LAST_WAIT.get().0, now));
        Wakefulness::of_this_thread().on_wake(now);
    });
}
