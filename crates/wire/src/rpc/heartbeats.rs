//! Keeps the heartbeats of a client's many connections from taking a node's thread away from its other work.
//!
//! They leave in batches that take about a slice of time each, and all else that is ready runs in between. They do not
//! wait in line with calls or with another client's heartbeats, since one that is late makes the node seem silent.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Semaphore;

/// Longer than a slice for calls. On a busy node, a quarter of this left 18,000 connections silent for seconds.
const SLICE_NS: u32 = 4_000_000;
/// One write that was interrupted says little of the next, so the cost is a mean of about this many.
const COST_SAMPLES: u32 = 8;

/// One client's, on all its connections.
pub(super) struct Heartbeats {
    /// A permit for each nanosecond.
    slice: Semaphore,
    cost_ns: AtomicU32,
}

impl Default for Heartbeats {
    fn default() -> Self {
        Self { slice: Semaphore::new(SLICE_NS as usize), cost_ns: 0.into() }
    }
}

impl Heartbeats {
    /// Calls `send` when the slice has room. That room is free again once the node's other work has had a turn.
    pub async fn in_turn(&self, send: impl FnOnce()) {
        let cost_ns = self.cost_ns.load(Relaxed);
        if cost_ns == 0 {
            return send();
        }
        let _room = self.slice.acquire_many(cost_ns).await.expect("it is never closed");
        send();
        tokio::task::yield_now().await;
    }

    /// Notes how long the thread took to write one.
    pub fn note_cost(&self, cost: Duration) {
        let cost_ns = cost.as_nanos().min(SLICE_NS.into()) as u32;
        let mean_ns = (self.cost_ns.load(Relaxed) * (COST_SAMPLES - 1) + cost_ns) / COST_SAMPLES;
        self.cost_ns.store(mean_ns, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use anabranch_model::ClientId;
    use anabranch_platform::Env;

    use super::super::connection_limits::ConnectionLimits;
    use super::*;

    /// So many of a client's connections are due a heartbeat that takes 40 µs. Gives how many have been sent.
    fn due(crowd: &Arc<ConnectionLimits>, client: u64, connections: u32) -> Arc<AtomicU32> {
        let (env, sent) = (Env::real(), Arc::new(AtomicU32::new(0)));
        for _ in 0..connections {
            let (seat, sent) = (crowd.seat(Some(ClientId(client)), u64::MAX).unwrap(), sent.clone());
            seat.heartbeats.as_ref().unwrap().cost_ns.store(40_000, Relaxed);
            let send = move || _ = sent.fetch_add(1, Relaxed);
            env.spawn_here(async move { seat.heartbeats.as_ref().unwrap().in_turn(send).await }).detach();
        }
        sent
    }

    /// Gives how many turns another task has had by then.
    async fn turns_until(sent: Arc<AtomicU32>, count: u32) -> u32 {
        let other = async move {
            let mut turns = 0;
            while sent.load(Relaxed) < count {
                tokio::task::yield_now().await;
                turns += 1;
            }
            turns
        };
        Env::real().spawn(other).await
    }

    /// On a busy node each turn is long, so one heartbeat for each would make the node seem silent.
    #[tokio::test]
    async fn cheap_heartbeats_leave_in_large_batches() {
        let turns = turns_until(due(&Arc::default(), 1, 5_000), 5_000).await;
        assert!((25..=200).contains(&turns), "{turns}");
    }

    #[tokio::test]
    async fn a_clients_heartbeats_do_not_wait_for_anothers() {
        let crowd = Arc::default();
        let flood = due(&crowd, 1, 5_000);
        turns_until(due(&crowd, 2, 1), 1).await;
        assert!(flood.load(Relaxed) < 1_000, "it waited for {}", flood.load(Relaxed));
    }
}
