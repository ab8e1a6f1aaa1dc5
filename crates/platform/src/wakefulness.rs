//! Since when the calling thread has had work, as its runtime's hooks tell.

use std::cell::Cell;
use std::time::Instant;

thread_local! {
    static WOKE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// For a runtime's hook: the thread has been idle until `now`. See [`Env::awake_for`](crate::Env::awake_for).
pub fn note_waking(now: Instant) {
    WOKE.set(Some(now));
}

pub(crate) fn woke() -> Option<Instant> {
    WOKE.get()
}
