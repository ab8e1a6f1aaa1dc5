//! The connections that a server has accepted, and that have not yet shown whose they are.
//!
//! Only the latest arrivals may still be at that, so strangers cannot fill the server. Nor can they fill the kernel's
//! accept queue, in which a node would wait behind them: when they come too fast, the newest are closed at once. Callers
//! from the addresses of nodes have a line of their own, and are never closed for that reason.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use anabranch_platform::{Env, Task};
use futures::FutureExt;
use parking_lot::Mutex;

/// No handshake is cut short sooner, however many others are waiting.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(250);
/// More than a cluster has machines. Nodes come and go, so the addresses are learnt afresh when there are this many.
const MOST_NODE_ADDRESSES: usize = 1 << 14;

/// Where nodes have called from.
#[derive(Default)]
pub(super) struct NodeAddresses(Mutex<BTreeSet<Option<IpAddr>>>);

impl NodeAddresses {
    pub fn insert(&self, address: Option<IpAddr>) {
        let mut addresses = self.0.lock();
        if addresses.len() >= MOST_NODE_ADDRESSES {
            addresses.clear();
        }
        addresses.insert(address);
    }

    /// Until some node has called, any caller may be the first.
    pub fn may_contain(&self, address: Option<IpAddr>) -> bool {
        let addresses = self.0.lock();
        addresses.is_empty() || addresses.contains(&address)
    }
}

/// Handshakes in the order of their arrival, each with the end of its grace.
#[derive(Default)]
pub(super) struct Line(VecDeque<(Instant, Task)>);

impl Line {
    pub fn push(&mut self, env: &Env, handshake: Task) {
        self.0.push_back((env.now() + HANDSHAKE_GRACE, handshake));
    }

    /// Waits until there are fewer than `limit`.
    pub async fn await_room(&mut self, env: &Env, limit: usize) {
        while self.0.len() >= limit
            && let Some((safe_until, oldest)) = self.0.pop_front()
        {
            env.timeout(safe_until.saturating_duration_since(env.now()), oldest).await;
        }
    }

    /// Whether there are fewer than `limit`, without those that are over or have had their time.
    pub async fn has_room(&mut self, env: &Env, limit: usize) -> bool {
        if !self.shorten(env.now(), limit) {
            // They may not have had a turn yet. Nor may a flood keep the thread.
            tokio::task::yield_now().await;
        }
        self.shorten(env.now(), limit)
    }

    fn shorten(&mut self, now: Instant, limit: usize) -> bool {
        while self.0.len() >= limit
            && let Some((safe_until, oldest)) = self.0.front_mut()
            && (now >= *safe_until || oldest.now_or_never().is_some())
        {
            self.0.pop_front();
        }
        self.0.len() < limit
    }
}
