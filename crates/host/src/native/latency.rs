//! Times writes, whether they come by a connection or in a datagram.

use std::time::Instant;

use anabranch_platform::{Env, Timing};
use anabranch_wire::calls::events::{Outcome, Written};

/// Times a client's write if it was served. One that is turned away at once would make a failing host look fast.
/// Transactions are timed apart, because their writes are deferred on purpose while no one is waiting for them.
pub(super) fn record_latency(env: &Env, written: &Written, arrived: Instant) {
    let timing = written.outcomes.iter().find_map(|outcome| match outcome {
        Outcome::Mark(_) => Some(Timing::Acknowledgement),
        Outcome::Shadow { .. } => Some(Timing::TransactionWrite),
        _ => None,
    });
    if let Some(timing) = timing {
        env.metrics().time(timing, env.now() - arrived);
    }
}
