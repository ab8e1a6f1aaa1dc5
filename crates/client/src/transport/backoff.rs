//! How long a request that has failed waits before its next try.
//!
//! The first few tries come quickly, since hosts hear of a move some milliseconds apart. After that the pause is half the
//! trouble's age, so an outage is made longer by at most half, and each try is paid for from the budget. A move does not
//! have to be found by trying: news of it ends the pause at once. News of any other move changes nothing, except
//! for a call that lacked a leader.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ContainerId, Error};
use anabranch_platform::Env;
use anabranch_wire::rpc::Peer;

use super::budget::{Priority, Purpose, jittered};
use super::retry::RetryPolicy;
use super::watches::{Connect, Interest};
use super::{Hosts, State};
use crate::tuning::{
    FRESH_TROUBLE, LEADERLESS_RETRY_PAUSE, PROBE_INTERVAL, RETURN_SPREAD_DIVISOR, SETTLED_RETRY_PAUSE,
    SHORTEST_RETRY_PAUSE, SLOW_PING,
};

/// When a try was sent, and by which routes.
#[derive(Clone, Copy)]
pub struct Sent {
    pub at: Instant,
    pub routes_version: u64,
}

/// Why a pause has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resume {
    /// One more try has been paid for.
    Retry,
    /// The request has another way to go, on which it has not failed yet.
    Moved,
}

/// The pauses between the tries of one request.
pub struct Retries<'a> {
    hosts: &'a Arc<Hosts>,
    purpose: Purpose,
    last: Sent,
    failing_since: Option<Instant>,
}

impl Retries<'_> {
    /// Whether the latest try was paid for.
    pub fn is_retrying(&self) -> bool {
        self.failing_since.is_some()
    }

    /// The next failure will be new trouble.
    pub fn start_afresh(&mut self) {
        self.failing_since = None;
    }
}

impl RetryPolicy for Retries<'_> {
    fn env(&self) -> &Env {
        &self.hosts.env
    }

    async fn pause(&mut self, error: &Error) {
        let (hosts, purpose) = (self.hosts, self.purpose);
        let since = *self.failing_since.get_or_insert(hosts.env.now());
        let may_be_leaderless = purpose == Purpose::Retry(None)
            && !matches!(error, Error::OverQuota { .. } | Error::ClusterFull { .. });
        let longest = if may_be_leaderless { LEADERLESS_RETRY_PAUSE } else { Duration::MAX };
        if Box::pin(hosts.await_retry(purpose, since, self.last, longest)).await == Resume::Moved {
            self.failing_since = None;
        }
        self.last = hosts.sending_now();
    }

    fn on_served(&mut self) {
        self.hosts.budget.on_success();
        if self.failing_since.take().is_some() {
            self.hosts.budget.refund(self.purpose);
        }
    }
}

impl Hosts {
    /// For a call to a container, or with `None` to the controller.
    pub fn retries(self: &Arc<Self>, container: Option<ContainerId>) -> Retries<'_> {
        self.retries_for(Purpose::Retry(container))
    }

    pub fn retries_for(self: &Arc<Self>, purpose: Purpose) -> Retries<'_> {
        Retries { hosts: self, purpose, last: self.sending_now(), failing_since: None }
    }

    pub fn sending_now(&self) -> Sent {
        Sent { at: self.env.now(), routes_version: self.routes_version() }
    }

    /// Waits until something that has been failing `since` then may be tried again.
    pub async fn await_retry(
        self: &Arc<Self>,
        purpose: Purpose,
        since: Instant,
        last: Sent,
        longest: Duration,
    ) -> Resume {
        let container = match purpose {
            Purpose::Retry(container) => container,
            Purpose::Resubscription(container) => Some(container),
            other => unreachable!("{other:?} is never tried again"),
        };
        let now = self.env.now();
        let (suspect, connect, age, longest_pause, offline_until, bypass_at) = {
            let state = &mut *self.state.lock();
            let owner = container.and_then(|id| state.routing.owner(id)).cloned();
            let is_direct = |owner: &_| state.peers.contains_key(owner) && !state.routing.is_gateway(owner);
            let connect =
                if owner.as_ref().is_some_and(is_direct) { Connect::ForGood } else { Connect::Never };
            let reported = container.and_then(|id| state.refusing_for.remove(&id)).unwrap_or_default();
            let suspect = owner.unwrap_or_else(|| state.gateway(&self.env));
            let since = since.max(state.reconnected_at);
            let age = now.saturating_duration_since(since.max(state.offline_until)).max(reported);
            let bypass_at = state.health.direct_from(&suspect).filter(|at| *at > last.at);
            (suspect, connect, age, state.health.longest_pause(), state.offline_until, bypass_at)
        };
        // A try that was held for long has had its pause already.
        let due = last.at + jittered(pause_at(age).min(longest_pause).min(longest), &self.env);
        let due = bypass_at.map_or(due, |at| at.min(due));
        let paid = async {
            let due = due.max(now.max(offline_until) + SHORTEST_RETRY_PAUSE);
            self.env
                .timeout(due.saturating_duration_since(self.env.now()), self.reconnected.notified())
                .await;
            // A try that a gateway has held for the whole pause is a long poll, and renewing that is an expected wait.
            if now - last.at < longest {
                let priority = if age < FRESH_TROUBLE { Priority::Fresh } else { Priority::Normal };
                self.budget.spend(purpose, priority).await;
            }
        };
        let has_moved = |State { routing, .. }: &State| {
            // Only a leader changes the routes.
            let has_leader = container.is_none()
                && longest <= LEADERLESS_RETRY_PAUSE
                && routing.version() > last.routes_version;
            (has_leader || routing.has_new_way(container, last.routes_version)).then_some(())
        };
        if self.unless_moved(Interest { suspect: &suspect, since, connect }, has_moved, paid).await.is_ok() {
            return Resume::Retry;
        }
        // A long outage has gathered a crowd, which must not reach the new owner all at once.
        let gathered_for = (self.env.now() - since).saturating_sub(PROBE_INTERVAL).min(longest_pause);
        if !gathered_for.is_zero() {
            self.env.sleep((gathered_for / RETURN_SPREAD_DIVISOR).mul_f64(self.env.random_fraction())).await;
        }
        Resume::Moved
    }

    /// Notes that `host` has answered something that was `sent` then. If that ends a time of being cut off from all hosts,
    /// every pause ends, and so does every dial that began meanwhile. The budget still paces the tries.
    pub(super) fn on_answer_from(&self, state: &mut State, host: &Address, sent: Instant) {
        let now = self.env.now();
        if now < sent + SLOW_PING && state.health.on_prompt_answer(now) {
            self.env.count("client_reconnected");
            let is_stuck = |address: &Address, peer: &mut Peer| address != host && !peer.has_connected();
            state.peers.extract_if(is_stuck).for_each(|(_, peer)| peer.disconnect());
            self.on_reconnected(state);
        }
    }

    /// A try that was under way may yet fail, and its trouble is then no older than this.
    pub(super) fn on_reconnected(&self, state: &mut State) {
        state.reconnected_at = self.env.now();
        self.reconnected.notify_waiters();
    }

    /// Returns once what was sent to a container by the routes of `version` has another way to go.
    pub async fn await_move(&self, container: ContainerId, version: u64) -> Resume {
        self.until_routes_show(|it| it.routing.has_new_way(Some(container), version).then_some(Resume::Moved))
            .await
    }
}

fn pause_at(age: Duration) -> Duration {
    (3 * age).min(SETTLED_RETRY_PAUSE).max(age / 2)
}
