//! Times a connection on which a request is waiting, and has [`slow_connection`](super::slow_connection) judge it if it is slow.
//!
//! Heartbeats show only that some bytes get through. After a spell of loss, TCP can keep a connection at a trickle
//! for a minute, while a new one to the same host would be fast. A ping waits behind all that is queued, so it shows
//! that. It is also how a client without datagrams tells a frozen gateway from a slow store.
//!
//! A connection is pinged only for a reason: a reply or a heartbeat is overdue, or a reply has arrived only in part.
//! An idle wait causes none, and of all such waits on a connection only one looks for a reason.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_wire::rpc::{Duty, Peer};

use super::budget::{Priority, Purpose, jittered};
use super::watches::{Connect, Interest};
use super::{Hosts, Route, Wait};
use crate::tuning::{CRAWL_CHECK_INTERVAL, ENQUIRIES_PER_TIMEOUT, PROBE_INTERVAL, SLOW_PING};

impl Hosts {
    #[anabranch_platform::boxed]
    pub(super) async fn keep_checking<'a>(
        self: &'a Arc<Self>,
        route: &'a Route,
        wait: Wait,
        sent: Instant,
    ) -> Infallible {
        let mut due = match wait {
            // In a wave of commits, a worker's calls to all its owners are a little late at once.
            Wait::Suspicious => Some(if route.direct { sent + SLOW_PING } else { sent }),
            Wait::Expected(usual) => Some(sent + usual + SLOW_PING),
            Wait::Deferred(_) => None,
        };
        let mut duty = None;
        loop {
            if matches!(wait, Wait::Expected(_)) && due.is_none() && duty.is_none() {
                duty = Some(route.peer.take_duty(Duty::CheckConnection).await);
            }
            let (peer, now) = (&route.peer, self.env.now());
            let longest_pause = {
                let health = &self.state.lock().health;
                if health.timeout(now) < peer.timeout() {
                    peer.set_timeout_factor(health.timeout_factor(now));
                }
                health.longest_pause()
            };
            if let Some(wanted_at) = due.take_if(|due| *due <= now) {
                self.ping_once(route, wanted_at).await;
                let pause = jittered(((now - sent) / 2).min(longest_pause), &self.env).max(PROBE_INTERVAL);
                due = (wait == Wait::Suspicious).then(|| self.env.now() + pause);
            } else if peer.is_mid_frame()
                || (matches!(wait, Wait::Expected(_)) && peer.has_missed_heartbeat())
            {
                self.ping_once(route, now).await;
            }
            let check_at = self.env.rough_deadline(CRAWL_CHECK_INTERVAL);
            self.env.sleep_until(due.map_or(check_at, |due| due.min(check_at))).await;
        }
    }

    /// Returns once the host has been sent a ping since `wanted_at`, for this request or for another.
    async fn ping_once(self: &Arc<Self>, Route { peer, direct, is_watched, .. }: &Route, wanted_at: Instant) {
        // It would wait behind all that the connection was set aside for, and keep the host's other one from being pinged.
        if self.state.lock().bulk.kind_of(peer).is_some() && !peer.has_missed_heartbeat() {
            return;
        }
        // All workers wait at the same slow owner, while each gateway has only its share of the clients.
        let delay = if *direct { self.state.lock().health.longest_pause() } else { SLOW_PING };
        loop {
            let Some(due) = self.state.lock().health.next_ping(peer.address(), wanted_at) else { return };
            if self.env.now() < due {
                self.env.sleep_until(due).await;
            } else {
                // Nothing else makes a client with one connection, and no datagrams, look elsewhere.
                let priority = if *is_watched { Priority::Normal } else { Priority::Vital };
                self.budget.spend_by(Purpose::Ping, wanted_at + jittered(delay, &self.env), priority).await;
                self.begin_paid_ping(peer);
            }
        }
    }

    /// Does nothing if the host has been pinged lately, or the budget has run out.
    pub(super) fn ping_if_due(self: &Arc<Self>, peer: &Peer) {
        let now = self.env.now();
        let is_due = self.state.lock().health.next_ping(peer.address(), now).is_some_and(|at| at <= now);
        if is_due && self.budget.try_spend(Purpose::Ping, Priority::Optional) {
            self.begin_paid_ping(peer);
        }
    }

    fn begin_paid_ping(self: &Arc<Self>, peer: &Peer) {
        if !self.state.lock().health.begin_ping(peer.address(), self.env.now()) {
            return self.budget.refund(Purpose::Ping);
        }
        let (hosts, peer) = (self.clone(), peer.clone());
        self.spawn(async move {
            hosts.check_connection(&peer).await;
            hosts.state.lock().health.end_ping(peer.address());
        });
    }

    async fn check_connection(self: &Arc<Self>, peer: &Peer) {
        let began = self.env.now();
        let crawl_limit = {
            let health = &mut self.state.lock().health;
            // Unless a reply is seen to trickle in, the host may merely be slow, and all its clients must not dial it.
            let least = if peer.is_mid_frame() { Duration::ZERO } else { health.longest_pause() };
            health.crawl_limit(peer.address(), began).max(jittered(least, &self.env))
        };
        // A connection that is wholly silent fails by itself before this.
        let race_at = began + crawl_limit + SLOW_PING;
        let pings = async {
            // A slow one may have waited out trouble that is now over, and must not leave the timeouts long.
            if self.ping(peer).await.is_some_and(|took| took > SLOW_PING)
                && self.budget.try_spend(Purpose::Ping, Priority::Optional)
            {
                self.ping(peer).await;
            }
        };
        tokio::select! {
            biased;
            () = pings => {}
            () = self.leave_if_slow(peer, race_at) => {}
        }
        let now = self.env.now();
        if now - began > SLOW_PING {
            self.state.lock().health.on_slow_ping(peer.address(), now >= race_at, now);
        }
    }

    /// `None` if the connection is lost, or has been given up, in which case a call would only open it again.
    async fn ping(self: &Arc<Self>, peer: &Peer) -> Option<Duration> {
        self.state.lock().is_in_use(peer).then_some(())?;
        let (sent, request) = (self.env.now(), self.routes_request());
        self.env.count("connection_pinged");
        self.ask_for_routes(peer, request).await.then_some(())?;
        let now = self.env.now();
        self.state.lock().health.set_round_trip(now - sent, now);
        self.refund_if_prompt(Purpose::Ping, sent);
        Some(now - sent)
    }

    pub(super) async fn watch_elsewhere_if_silent(self: &Arc<Self>, peer: &Peer) -> Infallible {
        let (since, suspect) = (self.env.now(), peer.address());
        let loss_timeout = self.state.lock().health.loss_timeout(since);
        // A timeout may have made that long. But if a host has sent news since, the network works, and more news may follow.
        let has_informant = async {
            self.env.sleep(self.settings.patience / ENQUIRIES_PER_TIMEOUT).await;
            self.until_routes_show(|it| it.watches.informant.as_ref().filter(|it| *it != suspect).map(drop))
                .await;
        };
        self.env.timeout(loss_timeout, has_informant).await;
        loop {
            // If connecting takes long, the network may be congested, and more connections would not help.
            if peer.has_connected() {
                self.state.lock().watches.discount(suspect, self.env.now());
            }
            let watching = self.keep_watching(Interest { suspect, since, connect: Connect::ForThisWatch });
            self.env.timeout(SLOW_PING, watching).await;
        }
    }
}
