//! Waits for a condition that gives no signal.
#![expect(clippy::disallowed_methods, reason = "real processes take real time")]

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// Long enough that only a hang reaches it, however slow the machine.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
const POLL_EVERY: Duration = Duration::from_millis(10);

/// Asks `found` until it gives a value or an error.
pub fn wait_for<T>(what: &str, mut found: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let start = Instant::now();
    loop {
        if let Some(value) = found()? {
            return Ok(value);
        }
        ensure!(start.elapsed() < GIVE_UP_AFTER, "gave up waiting for {what} after {GIVE_UP_AFTER:?}");
        std::thread::sleep(POLL_EVERY);
    }
}
