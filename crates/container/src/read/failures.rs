//! Tells operators why blocks of long-term objects cannot be read. Otherwise only the readers would know.
//!
//! Readers try again and again, so the log gets a failure only now and then. The status shows the latest
//! until its block has been read or is gone, and the container tries that one block itself. It stops once no reader has
//! failed for a while, since it cannot tell whether an operator has accepted the loss.

use std::sync::Arc;
use std::time::Instant;

use anabranch_container_state::ObjectNumber;
use anabranch_model::{Error, Result, StreamId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Container;
use crate::tuning::{READ_FAILURE_CHECK_INTERVAL, READ_FAILURE_LOG_INTERVAL, READ_FAILURE_SHOWN_FOR};

type Block = (StreamId, ObjectNumber, u64);

#[derive(Default)]
pub(crate) struct ReadFailures {
    latest: Mutex<Option<Failure>>,
    failed: Notify,
}

struct Failure {
    block: Block,
    reason: String,
    at: Instant,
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
                *latest = Some(Failure {
                    block,
                    reason: error.reason(),
                    at: now,
                    logged_at: recent.unwrap_or(now),
                });
                self.failed.notify_one();
            }
        }
    }

    pub fn reason(&self, now: Instant) -> Option<String> {
        self.shown(now).map(|(_, reason)| reason)
    }

    fn shown(&self, now: Instant) -> Option<(Block, String)> {
        let latest = self.latest.lock();
        latest
            .as_ref()
            .filter(|it| now - it.at < READ_FAILURE_SHOWN_FOR)
            .map(|it| (it.block, it.reason.clone()))
    }
}

pub(crate) async fn retry_failed_block(container: Arc<Container>) {
    let (failures, env) = (&container.read_failures, &container.env);
    loop {
        failures.failed.notified().await;
        while let Some((block, _)) = failures.shown(env.now()) {
            env.sleep(READ_FAILURE_CHECK_INTERVAL).await;
            if let Ok(()) | Err(Error::NotFound(_)) = check_block(&container, block).await {
                failures.record(block, None, env.now());
            }
        }
    }
}

async fn check_block(container: &Container, (stream, object, index): Block) -> Result<()> {
    let name = container.inspect(|state| container.object_name(state, stream, object))?;
    container.objects.read(name, index..index + 1).await?.swap_remove(0).map(drop)
}
