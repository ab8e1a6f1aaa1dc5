//! Tells whether one place of the storage refuses this host's puts, though it may answer reads and take small puts.
//!
//! A failure is cleared only by a put that is at least as large. A put that is only slow shows nothing, since storage
//! may be throttled. So a failure stops counting once the next try has lasted twice as long as any that failed.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use tokio::sync::watch;

#[derive(Clone)]
pub(super) struct FailedPuts {
    env: Env,
    failure: watch::Sender<Option<Failure>>,
}

struct Failure {
    /// Of the largest put that has failed.
    bytes: usize,
    error: Error,
    /// The longest that any took to fail.
    took: Duration,
    counts_until: Instant,
    /// Each put that could clear it holds this while it is under way.
    retries: Weak<()>,
}

impl FailedPuts {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), failure: watch::Sender::new(None) }
    }

    /// Makes a put of so many bytes, and notes what came of it.
    pub async fn observe(&self, bytes: usize, put: impl Future<Output = Result<()>>) -> Result<()> {
        let began = self.env.now();
        let _retry = self.note_retry(bytes, began);
        let outcome = put.await;
        let (now, took) = (self.env.now(), self.env.now() - began);
        self.failure.send_if_modified(|failure| {
            let Err(error) = outcome.clone() else {
                return failure.take_if(|it| bytes >= it.bytes).is_some();
            };
            let (bytes, took, retries) = failure.take().map_or((bytes, took, Weak::new()), |it| {
                (it.bytes.max(bytes), it.took.max(took), it.retries)
            });
            *failure = Some(Failure { bytes, error, took, counts_until: now + 2 * took, retries });
            true
        });
        outcome
    }

    fn note_retry(&self, bytes: usize, now: Instant) -> Arc<()> {
        let mut retry = Arc::new(());
        self.failure.send_if_modified(|failure| {
            if let Some(failure) = failure.as_mut().filter(|it| bytes >= it.bytes) {
                match failure.retries.upgrade() {
                    Some(others) => retry = others,
                    None => {
                        (failure.retries, failure.counts_until) =
                            (Arc::downgrade(&retry), now + 2 * failure.took)
                    }
                }
            }
            false
        });
        retry
    }

    /// The size of a put that would clear the failure, if there is one and no such put is under way.
    pub fn untried_bytes(&self) -> Option<usize> {
        self.failure.borrow().as_ref().filter(|it| it.retries.strong_count() == 0).map(|it| it.bytes)
    }

    /// Gives the failure, if it still counts once the next try has had `rpc_timeout` to end.
    pub async fn verdict(&self, rpc_timeout: Duration) -> Result<()> {
        let mut failure = self.failure.subscribe();
        let has_failed = failure.borrow().is_some();
        let is_new = has_failed && self.env.timeout(rpc_timeout, failure.changed()).await.is_some();
        let failure = failure.borrow();
        let counting = failure.as_ref().filter(|it| is_new || self.env.now() < it.counts_until);
        counting.map_or(Ok(()), |it| Err(it.error.clone()))
    }
}
