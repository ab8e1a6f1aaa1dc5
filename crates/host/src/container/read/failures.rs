//! Tells operators why blocks of long-term objects cannot be read. Otherwise only the readers would know.
//!
//! Readers try again and again, so the log gets a failure only now and then. The status shows the latest
//! until its block has been read or is gone. The container tries that one block itself, however many readers have failed.

use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Error, StreamId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::cache::BlockId;
use crate::container::Container;
use crate::state::ObjectNumber;
use crate::tuning::{READ_FAILURE_CHECK_INTERVAL, READ_FAILURE_LOG_INTERVAL};

type Block = (StreamId, ObjectNumber, u64);

#[derive(Default)]
pub(crate) struct ReadFailures {
    latest: Mutex<Option<Failure>>,
    failed: Notify,
}

struct Failure {
    block: Block,
    reason: String,
    logged_at: Instant,
}

impl ReadFailures {
    pub fn record(&self, block: Block, error: Option<&Error>, now: Instant) {
        let mut latest = self.latest.lock();
        match error {
            // Retention may have just deleted it. If not, the check of objects reports it.
            None | Some(Error::NotFound(_)) => drop(latest.take_if(|it| it.block == block)),
            Some(error) => {
                let recent =
                    latest.as_ref().map(|it| it.logged_at).filter(|at| now - *at < READ_FAILURE_LOG_INTERVAL);
                if recent.is_none() {
                    tracing::error!(%error, "cannot read from long-term storage");
                }
                *latest = Some(Failure { block, reason: error.reason(), logged_at: recent.unwrap_or(now) });
                self.failed.notify_one();
            }
        }
    }

    pub fn reason(&self) -> Option<String> {
        self.latest.lock().as_ref().map(|it| it.reason.clone())
    }
}

pub(crate) async fn retry_failed_block(container: Arc<Container>) {
    let failures = &container.read_failures;
    loop {
        failures.failed.notified().await;
        container.env.sleep(READ_FAILURE_CHECK_INTERVAL).await;
        let block = failures.latest.lock().as_ref().map(|it| it.block);
        if let Some(block @ (stream, object, index)) = block {
            // A fetch records nothing if the object's stream is gone.
            let outcome = container.fetch_block(BlockId { stream, object, index }).await;
            failures.record(block, outcome.as_ref().err(), container.env.now());
        }
    }
}
