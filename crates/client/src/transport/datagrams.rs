//! Sends a small write straight to its owner as a datagram, by the rules in [`anabranch_wire::datagram`].
//!
//! A write that is slow is not sent again, or a throttled store would be sent everything over and over. The client
//! asks the host whether it still holds the write, and watches the routes. It gives the write up, to be sent anew,
//! once it is known to be lost, its container has moved, or the host has been silent for a timeout.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId, ContainerId, Error, Result};
use anabranch_wire::calls::events::{Append, Outcome, WATCH_LASTS, Written};
use anabranch_wire::datagram::{
    Answer, Datagram, MAX_DATAGRAM_BYTES, WATCH_PADDING, are_named, is_reliable, suits,
};
use bytes::Bytes;

use super::StoreClock;
use super::datagram_client::Expected;
use super::enquiry::{Enquiries, Step};
use super::health::Circuit;
use super::refresh::Connect;
use super::{Hosts, State};
use crate::tuning::{DATAGRAM_LATE_AFTER, LATE_AFTER, PROBE_INTERVAL, SLOW_PING};

impl Hosts {
    /// Takes appends for one container. `None` means that they must go by a connection.
    pub fn write_by_datagram(
        self: &Arc<Self>,
        appends: &[Append],
        events: &[Bytes],
    ) -> Option<impl Future<Output = Result<Written>> + use<>> {
        let bytes = appends.iter().map(|append| append.bytes as usize).sum();
        if !self.settings.datagrams
            || bytes > MAX_DATAGRAM_BYTES
            || !appends.iter().all(suits)
            || !self.has_ticket()
        {
            return None;
        }
        let (now, container) = (self.env.now(), appends[0].container);
        let mut state = self.state.lock();
        let owner = state.routing.owner(container).filter(|_| now >= state.offline_until)?.clone();
        let cluster = match state.health.datagrams(&owner, now) {
            Circuit::Closed(cluster) => cluster,
            Circuit::Open => return None,
            Circuit::HalfOpen => {
                self.spawn(self.clone().probe(self.post.expect(&self.env, &owner, None)?));
                return None;
            }
        };
        let (expected, known_routes) =
            (self.post.expect(&self.env, &owner, Some(container))?, state.routing.version());
        let datagram = Datagram::Write { id: expected.id, cluster, known_routes, appends: appends.to_vec() }
            .encode(events)?;
        let datagram = self.post.encryption.fits(&datagram).then_some(datagram)?;
        // A client that sends many datagrams has larger writes too, and those are worth a socket to the owner.
        state.routing.is_heavy_with(container, bytes, now);
        let (hosts, is_named) = (self.clone(), are_named(appends));
        Some(async move {
            match hosts.exchange(&datagram, expected).await {
                Some(answer) => Ok(hosts.accept(&owner, container, answer, is_named, now)),
                None => Err(hosts.on_unanswered(&owner, container, now)),
            }
        })
    }

    async fn probe(self: Arc<Self>, mut expected: Expected) {
        self.post.look_up_again(&expected.host);
        let probe = Datagram::Probe(expected.id).encode(&[]).expect("a probe is small");
        let timeout = self.state.lock().health.timeout(self.env.now());
        let exchange = self.post.exchange(&self.env, &probe, &mut expected);
        if let Some(Some(answer)) = self.env.timeout(timeout, exchange).await
            && answer.cluster == self.cluster()
        {
            self.state.lock().health.on_probe_answered(&expected.host, answer.cluster);
        }
    }

    pub(super) fn watch_by_datagram(self: &Arc<Self>, host: &Address, cluster: ClusterId, known_routes: u64) {
        let (hosts, Some(mut expected)) = (self.clone(), self.post.expect(&self.env, host, None)) else {
            return;
        };
        self.spawn(async move {
            let watch = Datagram::WatchRoutes { id: expected.id, cluster, known_routes };
            let watch = watch.encode(&[WATCH_PADDING]).expect("a watch is small");
            let exchange = hosts.post.exchange(&hosts.env, &watch, &mut expected);
            if let Some(Some(answer)) = hosts.env.timeout(WATCH_LASTS + SLOW_PING, exchange).await
                && !hosts.learn_from_answer(&answer)
            {
                hosts.fetch_later_routes(&expected.host);
            }
        });
    }

    async fn exchange(self: &Arc<Self>, datagram: &[u8], mut expected: Expected) -> Option<Answer> {
        let sent = self.env.now();
        match self
            .env
            .timeout(DATAGRAM_LATE_AFTER, self.post.exchange(&self.env, datagram, &mut expected))
            .await
        {
            Some(answer) => answer,
            None => Box::pin(self.await_late_answer(expected, sent)).await,
        }
    }

    async fn await_late_answer(self: &Arc<Self>, mut expected: Expected, sent: Instant) -> Option<Answer> {
        let Self { env, post, .. } = &**self;
        let enquiry = Datagram::Enquiry(expected.id).encode(&[]).expect("an enquiry is small");
        let (mut enquiries, mut not_held) = (Enquiries::new(sent), expected.watch_not_held());
        loop {
            let (version, now, is_held) = (self.routes_version(), env.now(), expected.take_held());
            let step = {
                let State { health, enquiry_budget, .. } = &mut *self.state.lock();
                enquiries.step(is_held, health, enquiry_budget, now)
            };
            match step {
                Step::Ask => _ = env.timeout(LATE_AFTER, post.send(env, &enquiry, &expected)).await,
                Step::GiveUp => {
                    let State { health, watches, .. } = &mut *self.state.lock();
                    watches.discount(&expected.host);
                    health.record_round_trip(health.timeout(now), now);
                    health.stop_datagrams(&expected.host, now);
                    post.abandon(|host, _| *host == expected.host);
                    return None;
                }
                Step::WaitUntil(due) => {
                    // The round trip may be found to be shorter meanwhile.
                    let due = self
                        .refresh_routes(&expected.host, Connect::Never)
                        .min(due)
                        .min(now + PROBE_INTERVAL);
                    let answer = tokio::select! {
                        biased;
                        answer = expected.answer() => answer,
                        _ = &mut not_held => {
                            let window = enquiries.reordering_window(&self.state.lock().health, env.now());
                            env.timeout(window, expected.answer()).await.flatten()
                        }
                        _ = self.pause_unless_moved(due - now, version) => continue,
                    };
                    if answer.is_none() {
                        enquiries.refund(&mut self.state.lock().enquiry_budget);
                    }
                    return answer;
                }
            }
        }
    }

    fn on_unanswered(&self, owner: &Address, container: ContainerId, sent: Instant) -> Error {
        self.env.count("datagram_unanswered");
        let (mut state, now) = (self.state.lock(), self.env.now());
        if state.routing.owner(container) == Some(owner) && now >= state.offline_until {
            state.health.on_datagram_lost(owner, sent, now);
        }
        Error::Interrupted(format!("{owner} did not answer a datagram"))
    }

    fn accept(
        self: &Arc<Self>,
        owner: &Address,
        container: ContainerId,
        answer: Answer,
        is_named: bool,
        sent: Instant,
    ) -> Written {
        let is_up_to_date = self.learn_from_answer(&answer);
        let (Answer { held_ms, mut written, .. }, now) = (answer, self.env.now());
        let round_trip = (now - sent).saturating_sub(Duration::from_millis(held_ms.into()));
        let (mut has_failed, mut needs_connection) = (false, false);
        let not_owner = Error::NotOwner(container);
        let is_disowned =
            written.outcomes.iter().any(|it| matches!(it, Outcome::Failed(error) if *error == not_owner));
        for outcome in
            written.outcomes.iter_mut().filter(|outcome| !is_reliable(outcome, is_named, round_trip))
        {
            let mut message = format!("{owner} turned a datagram down");
            if let Outcome::Failed(error) = outcome {
                self.waits.record_failure(Some(container), error, false);
                message += &format!(" ({})", error.reason());
            }
            // Anything else may be a refusal, which only a connection can tell for certain.
            needs_connection |= !matches!(
                outcome,
                Outcome::Failed(Error::NotOwner(_) | Error::Throttled | Error::NoRoom { .. })
            );
            (*outcome, has_failed) = (Outcome::Failed(Error::Interrupted(message)), true);
        }
        let mut state = self.state.lock();
        match needs_connection {
            true => state.health.on_datagram_lost(owner, sent, now),
            false => state.health.on_datagram_answered(owner),
        }
        state.health.record_round_trip(round_trip, now);
        state.enquiry_budget.on_answer();
        if has_failed {
            state.clock = StoreClock::new(written.stamp, sent);
        }
        let is_misrouted = has_failed && state.routing.owner(container) == Some(owner);
        drop(state);
        // The routes may be right, and the datagrams be going to an IP address that has changed hands.
        if is_misrouted && is_disowned && self.search_if_stuck(owner, &not_owner) {
            self.post.look_up_again(owner);
        }
        if is_misrouted || !is_up_to_date {
            self.refresh_routes(owner, Connect::Never);
        }
        written
    }

    /// Returns whether the client's routes are now as late as the host's.
    fn learn_from_answer(self: &Arc<Self>, Answer { routes_version, route_changes, .. }: &Answer) -> bool {
        if let Some(changes) = route_changes.as_ref().filter(|_| *routes_version > self.routes_version()) {
            self.env.count("datagram_told_of_new_routes");
            self.learn_changes(&mut self.state.lock(), *routes_version, changes);
        }
        *routes_version <= self.routes_version()
    }
}
