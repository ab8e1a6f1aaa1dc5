//! How a log's owner behaves.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct LogSettings {
    /// 3 or 5. A majority of them acknowledges.
    pub copies: usize,
    /// How long a log server that owes an answer may be silent.
    pub rpc_timeout: Duration,
    /// How long a takeover waits for a missing server before it believes restarted ones, which can lose
    /// acknowledged entries. With `None` it waits until the server answers, or an operator declares it lost.
    /// Set it only where uptime matters more than those entries (journal/bugs/01-believed-after-a-wait.md).
    pub believe_after: Option<Duration>,
    /// How far a copy may fall behind the quorum before it is given up.
    pub max_lag_bytes: u64,
    /// [`crate::Log::ready`] waits while more than this is unacknowledged.
    pub max_unacknowledged_bytes: u64,
    /// How often servers are surveyed, and a better set of them is looked for.
    pub upkeep_interval: Duration,
    /// How long a closed ledger that still has a quorum of copies is left short. It is usually truncated first.
    pub repair_after: Duration,
    /// Records are batched into entries of about this size at most.
    pub entry_bytes: usize,
    /// A snapshot is taken when a takeover would otherwise replay this much, or twice the last snapshot.
    pub replay_bytes: u64,
    /// A snapshot is taken when it would let this much be truncated, and many times its own size.
    pub truncate_bytes: u64,
}

impl Default for LogSettings {
    fn default() -> Self {
        Self {
            copies: 3,
            rpc_timeout: Duration::from_secs(1),
            believe_after: None,
            max_lag_bytes: 32 << 20,
            max_unacknowledged_bytes: 16 << 20,
            upkeep_interval: Duration::from_secs(1),
            repair_after: Duration::from_secs(5),
            entry_bytes: 512 << 10,
            replay_bytes: 4 << 20,
            truncate_bytes: 64 << 20,
        }
    }
}

pub(crate) fn quorum(copies: usize) -> usize {
    copies / 2 + 1
}
