//! The operator's cap on the journal's writes.

use std::time::{Duration, Instant};

use anabranch_platform::Env;
use tokio::sync::watch;

/// How much unused time a write may draw on, so that the cap is also reached.
const BURST: Duration = Duration::from_millis(20);

pub struct RateLimit {
    bytes_per_second: watch::Receiver<Option<u64>>,
    /// When the bytes written so far will have been earned.
    earned_at: Instant,
}

impl RateLimit {
    pub fn new(env: &Env, bytes_per_second: watch::Receiver<Option<u64>>) -> Self {
        Self { bytes_per_second, earned_at: env.now() }
    }

    /// Waits until `bytes` may be written. A change of the cap applies at once.
    pub async fn earn(&mut self, env: &Env, bytes: usize) {
        loop {
            let Some(rate) = *self.bytes_per_second.borrow_and_update() else { return };
            let now = env.now();
            let since = self.earned_at.max(now.checked_sub(BURST).unwrap_or(now));
            let due = (rate > 0).then(|| since + Duration::from_secs_f64(bytes as f64 / rate as f64));
            tokio::select! {
                biased;
                Ok(()) = self.bytes_per_second.changed() => {}
                () = env.sleep_until(due.unwrap_or(now)), if due.is_some() => {
                    self.earned_at = due.unwrap_or(now);
                    return;
                }
            }
        }
    }
}
