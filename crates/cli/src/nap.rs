//! Lets a busy node's work pile up for a moment, rather than waking it for every packet.
//!
//! Waking a thread costs both the waker and the woken more than most requests do. So while work keeps arriving
//! soon after the thread goes idle, it looks at its sockets only once in a nap's time. A quiet node never naps,
//! and nor does one that serves a stage which commits every few milliseconds.
#![expect(clippy::disallowed_methods, reason = "this paces the real runtime's thread")]

use std::cell::Cell;
use std::time::{Duration, Instant};

use anabranch_platform::MAIN_THREAD;
use tokio::runtime::Builder;

const NAP: Duration = Duration::from_micros(500);

thread_local! {
    /// When the thread last began to wait for its sockets, and when that wait ended.
    static LAST_WAIT: Cell<(Instant, Instant)> = Cell::new((Instant::now(), Instant::now()));
}

pub fn when_busy(runtime: &mut Builder) {if anabranch_platform::xon!("X_TOKIO") { runtime.global_queue_interval(1).event_interval(13); }
    runtime.on_thread_park(|| {
        let (began, ended) = LAST_WAIT.get();
        if ended.saturating_duration_since(began) < NAP / 2 && MAIN_THREAD.may_nap(ended) {
            std::thread::sleep(NAP.saturating_sub(ended.elapsed()));
        }
        let now = Instant::now();
        LAST_WAIT.set((now, ended));
        MAIN_THREAD.on_wait(now);
    });
    runtime.on_thread_unpark(|| {
        let now = Instant::now();
        LAST_WAIT.set((LAST_WAIT.get().0, now));
        MAIN_THREAD.on_wake(now);
    });
}
