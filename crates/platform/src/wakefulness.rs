//! Since when a runtime's thread has had work, as its hooks tell. See [`Env::awake_for`](crate::Env::awake_for).

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::threads::{self, MOST_THREADS};

/// After a shorter wait, what a thread finds may have come while it worked.
const SHORTEST_REST: Duration = Duration::from_micros(250);
/// Work that cannot wait for a nap comes many times in this long, and a single case of it should cost little.
const NAPS_FORGONE_FOR: Duration = Duration::from_millis(50);

static OF_THREADS: [Wakefulness; MOST_THREADS] = [const { Wakefulness::new() }; _];
pub(crate) static NAPS: Naps = Naps(Mutex::new(None));

/// Until when they are forgone. See [`Env::forgo_naps`](crate::Env::forgo_naps).
pub(crate) struct Naps(Mutex<Option<Instant>>);

impl Naps {
    pub fn are_allowed(&self, now: Instant) -> bool {
        *self.0.lock() < Some(now)
    }

    pub fn forgo(&self, now: Instant) {
        *self.0.lock() = Some(now + NAPS_FORGONE_FOR);
    }
}

pub(crate) struct Wakefulness(Mutex<State>);

struct State {
    woke: Option<Instant>,
    waiting_since: Option<Instant>,
}

impl Wakefulness {
    const fn new() -> Self {
        Self(Mutex::new(State { woke: None, waiting_since: None }))
    }

    pub fn of_this_thread() -> &'static Self {
        &OF_THREADS[threads::index()]
    }

    /// The shortest among the first so many threads.
    pub fn all_awake_for(threads: usize, now: Instant) -> Duration {
        OF_THREADS[..threads].iter().map(|it| it.awake_for(now)).min().unwrap_or_default()
    }

    pub fn on_wait(&self, now: Instant) {
        self.0.lock().waiting_since = Some(now);
    }

    pub fn on_wake(&self, now: Instant) {
        let mut state = self.0.lock();
        if state.waiting_since.take().is_some_and(|since| now >= since + SHORTEST_REST) {
            state.woke = Some(now);
        }
    }

    pub fn awake_for(&self, now: Instant) -> Duration {
        let state = self.0.lock();
        let is_resting = state.waiting_since.is_some_and(|since| now >= since + SHORTEST_REST);
        state.woke.filter(|_| !is_resting).map_or(Duration::ZERO, |woke| now - woke)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_thread_forgoes_its_naps_only_for_a_while() {
        let (naps, start) = (Naps(Mutex::default()), Instant::now());
        assert!(naps.are_allowed(start));
        naps.forgo(start);
        assert_eq!(
            [1, 49, 51].map(|ms| naps.are_allowed(start + Duration::from_millis(ms))),
            [false, false, true]
        );
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_thread_is_awake_from_its_last_rest_until_its_next() {
        let (thread, start) = (Wakefulness::new(), Instant::now());
        let at = |us| start + Duration::from_micros(us);
        for (waits, wakes) in [(0, 1000), (5000, 5100)] {
            thread.on_wait(at(waits));
            thread.on_wake(at(wakes));
        }
        thread.on_wait(at(9000));
        assert_eq!([9100, 9300].map(|us| thread.awake_for(at(us)).as_micros()), [8100, 0]);
    }
}
