//! What the tests of the cores share.

use std::time::{Duration, Instant};

pub const SECOND: Duration = Duration::from_secs(1);

#[expect(clippy::disallowed_methods, reason = "an Instant cannot be made up; only differences are used")]
pub fn some_instant() -> Instant {
    Instant::now()
}
