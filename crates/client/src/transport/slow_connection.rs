//! Decides about a connection whose ping is late, by the bytes that have crossed it meanwhile.
//!
//! TCP moves at least a packet in each round trip, unless it has backed off after a spell of loss. So a connection that
//! moves less, in the time that a fresh one takes to answer, *crawls*, and the fresh one replaces it. One that moves more
//! is as fast as its link, and breaking it would only waste what has been sent. It is [set aside](super::bulk) instead.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_wire::calls::events::WatchRoutes;
use anabranch_wire::rpc::Peer;

use super::Hosts;
use super::budget::{Priority, Purpose};
use super::bulk::Bulk;
use crate::tuning::{LATE_AFTER, PACKET_BYTES, SLOW_PING};

#[derive(PartialEq)]
enum Verdict {
    /// New calls have another connection.
    Left,
    /// Bytes flow, and there is no better way for the calls that wait.
    Kept,
}

impl Hosts {
    /// Returns only once new calls have another connection.
    pub(super) async fn leave_if_slow(self: &Arc<Self>, peer: &Peer, race_at: Instant) {
        let began = self.env.now();
        let first = async {
            // What crossed it before the ping was late says nothing of a connection that has just begun to crawl.
            self.env.sleep(SLOW_PING).await;
            self.judge(peer, race_at).await
        };
        let mut verdict = tokio::select! {
            biased;
            verdict = first => verdict,
            never = self.watch_elsewhere_if_silent(peer) => match never {},
        };
        while verdict == Verdict::Kept {
            let now = self.env.now();
            verdict = self.judge(peer, now + (now - began)).await;
        }
    }

    /// Goes by what crosses the connection from now until `race_at`.
    async fn judge(&self, peer: &Peer, race_at: Instant) -> Verdict {
        let (since, before) = (self.env.now(), peer.progress());
        self.env.sleep_until(race_at).await;
        let (span, (sent_bytes, received_bytes)) = (self.env.now() - since, peer.progress().since(before));
        // A link that drops packets instead of queueing them has a short round trip however full it is.
        let flows = |round_trip: Duration| {
            round_trip.max(LATE_AFTER).div_duration_f64(span) * (sent_bytes + received_bytes) as f64
                >= PACKET_BYTES
        };
        let kind = if received_bytes > sent_bytes { Bulk::Reads } else { Bulk::Writes };
        if flows(Duration::ZERO) && !self.state.lock().bulk.has_place_for(peer, kind) {
            return Verdict::Kept;
        }
        self.budget.spend(Purpose::Dial, Priority::Normal).await;
        let (fresh, dialled) = (self.peer(peer.address()), self.env.now());
        fresh.set_timeout_factor(self.state.lock().health.timeout_factor(dialled));
        let has_answered = fresh.call(&WatchRoutes { known: u64::MAX, wait_ms: 0 }).await.is_ok();
        let is_flowing = flows(self.env.now() - dialled);
        if !has_answered {
            return if is_flowing { Verdict::Kept } else { std::future::pending().await };
        }
        // A host or a network that has just recovered answers both, in either order.
        self.env.sleep(LATE_AFTER).await;
        let state = &mut *self.state.lock();
        if !is_flowing {
            self.env.count("crawling_connection_replaced");
            peer.disconnect();
        } else if state.is_usual(peer) && state.bulk.has_place_for(peer, kind) {
            self.env.count("connection_set_aside");
            state.bulk.add(peer.clone(), kind);
            self.routes_changed.notify_waiters();
        } else {
            return Verdict::Kept;
        }
        if state.is_usual(peer) {
            state.peers.insert(peer.address().clone(), fresh);
        }
        Verdict::Left
    }
}
