//! Keeps a broken invariant from stopping a whole process, where only one part's state can have been harmed.
//!
//! A panic otherwise stops the process. That is wrong for work that is handed to the next process in turn, such as a
//! container's commands, since it would stop them all.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONFINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic at this point would be caught by [`crate::Env::confine`]. A panic hook must then let it unwind.
pub fn is_confined() -> bool {
    IS_CONFINED.get()
}

pub(crate) fn confine<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let was_confined = IS_CONFINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONFINED.set(was_confined);
    outcome.map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"a panic without a message").to_string(),
    })
}
