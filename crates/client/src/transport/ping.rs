//! Times a connection on which a request is waiting, and replaces it if it crawls.
//!
//! Heartbeats show only that some bytes get through. After a spell of loss, TCP can keep a connection at a trickle
//! for a minute, while a new one to the same host would be fast. A ping waits behind all that is queued, so it shows
//! that. It is also how a client without datagrams tells a frozen gateway from a slow store.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_wire::calls::events::WatchRoutes;
use anabranch_wire::rpc::Peer;

use super::Hosts;
use super::refresh::Connect;
use crate::tuning::{LATE_AFTER, SLOW_PING};

impl Hosts {
    /// Does nothing if the host has been pinged lately. Returns when the next ping may be due.
    pub(super) fn ping_if_due(self: &Arc<Self>, peer: &Peer) -> Instant {
        let (is_due, next) = self.state.lock().health.begin_ping(peer.address(), self.env.now());
        if is_due {
            let (hosts, peer) = (self.clone(), peer.clone());
            self.spawn(async move {
                hosts.check_connection(&peer).await;
                hosts.state.lock().health.end_ping(peer.address());
            });
        }
        next
    }

    async fn check_connection(self: &Arc<Self>, peer: &Peer) {
        let began = self.env.now();
        // A connection that is wholly silent fails by itself before this.
        let race_at = began + self.state.lock().health.crawl_limit(peer.address(), began) + SLOW_PING;
        let pings = async {
            // A slow one may have waited out trouble that is now over, and must not leave the timeouts long.
            if self.ping(peer).await.is_some_and(|took| took > SLOW_PING) {
                self.ping(peer).await;
            }
        };
        tokio::select! {
            biased;
            () = pings => {}
            () = self.replace_if_crawling(peer, race_at) => {}
            never = self.watch_elsewhere_if_silent(peer) => match never {},
        }
        let now = self.env.now();
        if now - began > SLOW_PING {
            self.state.lock().health.on_slow_ping(peer.address(), now >= race_at, now);
        }
    }

    /// `None` if the connection is lost, or has been given up, in which case a call would only open it again.
    async fn ping(self: &Arc<Self>, peer: &Peer) -> Option<Duration> {
        self.state.lock().is_in_use(peer).then_some(())?;
        let (sent, request) = (self.env.now(), WatchRoutes { known: self.routes_version(), wait: false });
        self.ask_for_routes(peer, request).await.then_some(())?;
        let now = self.env.now();
        self.state.lock().health.set_round_trip(now - sent, now);
        Some(now - sent)
    }

    /// Returns only if it has replaced the connection, whose calls then fail and are sent again.
    async fn replace_if_crawling(&self, peer: &Peer, race_at: Instant) {
        self.env.sleep_until(race_at).await;
        let fresh = self.peer(peer.address());
        fresh.set_timeout_factor(self.state.lock().health.timeout_factor(self.env.now()));
        if fresh.call(&WatchRoutes { known: u64::MAX, wait: false }).await.is_err() {
            return std::future::pending().await;
        }
        // A host or a network that has just recovered answers both, in either order.
        self.env.sleep(LATE_AFTER).await;
        self.env.count("crawling_connection_replaced");
        let mut state = self.state.lock();
        if state.is_in_use(peer) {
            state.peers.insert(peer.address().clone(), fresh);
        }
        peer.disconnect();
    }

    async fn watch_elsewhere_if_silent(self: &Arc<Self>, peer: &Peer) -> Infallible {
        let began = self.env.now();
        loop {
            let (version, now) = (self.routes_version(), self.env.now());
            let silent_at = began + self.state.lock().health.loss_timeout(now);
            let due = if now < silent_at {
                silent_at
            } else {
                // If connecting takes long, the network may be congested, and more connections would not help.
                if peer.has_connected() {
                    self.state.lock().watches.discount(peer.address());
                }
                self.refresh_routes(peer.address(), Connect::ForThisWatch)
            };
            self.pause_unless_moved(due - now, version).await;
        }
    }
}
