//! Timers that do not wake a thread if something else soon will.
//!
//! Waking a thread costs more than most of the work that a timer begins. So a lazy timer that is due waits until the
//! thread has done its other work and is about to sleep. On a busy host that is just after a write to the log or after its
//! answers, when no writer is waiting for the thread. An ordinary timer bounds the delay.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, select};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::threads::{self, MOST_THREADS};

/// A busy host wakes at least this often.
const LONGEST_SLACK: Duration = Duration::from_millis(10);
/// No sleep grows by more than one part in this many.
const SLACK_SHARE: u32 = 4;

static OF_THREADS: [LazyTimers; MOST_THREADS] = [const { LazyTimers::new() }; _];

pub(crate) struct LazyTimers(Mutex<State>);

struct State {
    /// By deadline, and then in the order in which they were set.
    timers: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
    set: u64,
}

/// How late a lazy sleep of `span` may end.
pub(crate) fn slack(span: Duration) -> Duration {
    (span / SLACK_SHARE).min(LONGEST_SLACK)
}

impl LazyTimers {
    const fn new() -> Self {
        Self(Mutex::new(State { timers: BTreeMap::new(), set: 0 }))
    }

    pub fn of_this_thread() -> &'static Self {
        &OF_THREADS[threads::index()]
    }

    /// Call it when the thread is about to sleep. Gives whether any task has been woken.
    pub fn fire_due(&self, now: Instant) -> bool {
        let timers = &mut self.0.lock().timers;
        timers.extract_if(..=(now, u64::MAX), |_, _| true).count() > 0
    }

    /// Ends at the first [`Self::fire_due`] from `deadline` on, or else with `at_the_latest`.
    pub(crate) fn sleep(
        &'static self,
        deadline: Instant,
        at_the_latest: BoxFuture<'static, ()>,
    ) -> BoxFuture<'static, ()> {
        let ((timer, fired), state) = (oneshot::channel(), &mut *self.0.lock());
        state.set += 1;
        state.timers.insert((deadline, state.set), timer);
        let entry = scopeguard::guard((deadline, state.set), |key| drop(self.0.lock().timers.remove(&key)));
        Box::pin(async move {
            select(fired, at_the_latest).await;
            drop(entry);
        })
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_sleep_ends_once_it_is_due_and_the_thread_rests_or_at_the_latest_and_leaves_nothing() {
        static TIMERS: LazyTimers = LazyTimers::new();
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let [mut early, mut late] = [5, 9].map(|ms| TIMERS.sleep(at(ms), pending().boxed()));
        assert!(!TIMERS.fire_due(at(4)) && (&mut early).now_or_never().is_none());
        assert!(TIMERS.fire_due(at(5)));
        assert_eq!((early.now_or_never(), (&mut late).now_or_never()), (Some(()), None));
        assert_eq!(TIMERS.sleep(at(7), ready(()).boxed()).now_or_never(), Some(()));
        drop(late);
        assert!(TIMERS.0.lock().timers.is_empty());
    }
}
