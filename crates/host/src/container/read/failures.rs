//! Tells operators why blocks of long-term objects cannot be read. Otherwise only the readers would know.
//!
//! Readers try again and again, so the log gets a failure only now and then. Nothing is read for the sake of the status,
//! so that shows a failure until the same block has been read, or no read has failed for a while.

use std::time::Instant;

use anabranch_model::{Error, StreamId};
use parking_lot::Mutex;

use crate::state::ObjectNumber;
use crate::tuning::{READ_FAILURE_LOG_INTERVAL, READ_FAILURE_SHOWN_FOR};

type Block = (StreamId, ObjectNumber, u64);

#[derive(Default)]
pub(crate) struct ReadFailures(Mutex<Option<Failure>>);

struct Failure {
    block: Block,
    reason: String,
    at: Instant,
    logged_at: Instant,
}

impl ReadFailures {
    pub fn record(&self, block: Block, error: Option<&Error>, now: Instant) {
        let mut latest = self.0.lock();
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
            }
        }
    }

    pub fn reason(&self, now: Instant) -> Option<String> {
        self.0.lock().as_ref().filter(|it| now - it.at < READ_FAILURE_SHOWN_FOR).map(|it| it.reason.clone())
    }
}
