//! Sends a small write straight to its owner as a datagram, by the rules in [`anabranch_wire::datagram`].
//!
//! A write that is slow is not sent again, or a throttled store would be sent everything over and over. The client
//! asks the host whether it still holds the write, and watches the routes. It gives the write up, to be sent anew,
//! once it is known to be lost, its container has moved, or the host has been silent for a timeout.
//!
//! A container that is slow makes all its writes late, and checking on one costs several times as much as sending it. So
//! only one is checked on, and the others *follow* it. A move or a silence ends them all together.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId, ContainerId, Error, Result};
use anabranch_wire::calls::events::{Append, Outcome, Written};
use anabranch_wire::datagram::{
    Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES, are_named, is_reliable, suits,
};
use bytes::Bytes;
use parking_lot::Mutex;

use super::StoreClock;
use super::budget::{Priority, Purpose};
use super::callbacks::{AnswerHandler, Callback};
use super::datagram_client::{Expected, SentDatagram};
use super::health::Circuit;
use super::watches::{Connect, Interest};
use super::{Hosts, State};
use crate::tuning::{DATAGRAM_LATE_AFTER, LATE_AFTER, LONGEST_UNCHECKED_WAIT};

thread_local! {
    /// A thread's clients share it, so it stays in the processor's cache.
    static DATAGRAM: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl Hosts {
    /// Gets a ticket, and then finds out whether datagrams get through. Until that is known writes are relayed, at several
    /// times the cost, and a crowd that began together would slow its hosts until all its clients dialled others.
    pub fn prepare_datagrams(self: &Arc<Self>) {
        if self.settings.datagrams && !self.has_prepared_datagrams.swap(true, Relaxed) && self.has_ticket() {
            self.send_first_probe();
        }
    }

    pub(super) fn send_first_probe(self: &Arc<Self>) {
        let (state, now) = (&mut *self.state.lock(), self.env.now());
        if state.health.cluster().is_none() && now >= state.offline_until {
            let gateway = state.gateway(&self.env);
            self.cluster_or_probe(state, &gateway, now);
        }
    }

    /// `None` unless datagrams are believed to reach the host, which is then probed if that is due.
    fn cluster_or_probe(
        self: &Arc<Self>,
        state: &mut State,
        host: &Address,
        now: Instant,
    ) -> Option<ClusterId> {
        match state.health.datagrams(host, now) {
            Circuit::Closed(cluster) => Some(cluster),
            Circuit::Open => None,
            Circuit::HalfOpen => {
                let (hosts, probed) = (self.clone(), host.clone());
                self.spawn_paid(
                    state,
                    Purpose::Ping,
                    host.clone(),
                    async move { hosts.probe(&probed).await },
                );
                None
            }
        }
    }

    /// Takes appends for one container. `None` means that they must go by a connection.
    pub fn write_by_datagram(
        self: &Arc<Self>,
        appends: &[Append],
        events: &[Bytes],
    ) -> Option<impl Future<Output = Result<Written>> + use<>> {
        let (now, container) = (self.env.now(), appends[0].container);
        let (unsent, expected) = DATAGRAM.with_borrow_mut(|datagram| {
            let (sent, _) = self.prepare_write(appends, events, now, datagram)?;
            let expected = self.post.expect_for(sent, Some(container))?;
            let is_sent = self.post.send_now(&self.env, datagram, &expected.datagram.host).is_some();
            Some(((!is_sent).then(|| datagram.clone()), expected))
        })?;
        Some(self.clone().await_written(unsent, container, expected, are_named(appends), now))
    }

    /// As [`Hosts::write_by_datagram`], for one event of an anonymous writer. With `None` nothing was sent.
    pub fn write_with_callback(
        self: &Arc<Self>,
        append: Append,
        event: &Bytes,
        sent: Instant,
        handler: Arc<dyn AnswerHandler>,
    ) -> Option<DatagramId> {
        DATAGRAM.with_borrow_mut(|bytes| {
            let (datagram, late_at) =
                self.prepare_write(&[append], std::slice::from_ref(event), sent, bytes)?;
            let (id, container) = (datagram.id, append.container);
            let callback = Callback { datagram, container, sent, late_at, handler };
            self.post.send_with_callback(bytes, callback).map(|()| id)
        })
    }

    pub fn prefetch_socket(&self) {
        self.post.prefetch();
    }

    /// Encodes appends in `datagram`, if they may go as one. Also gives when its answer will be late.
    fn prepare_write(
        self: &Arc<Self>,
        appends: &[Append],
        events: &[Bytes],
        now: Instant,
        datagram: &mut Vec<u8>,
    ) -> Option<(SentDatagram, Instant)> {
        let bytes = appends.iter().map(|append| append.bytes as usize).sum();
        if !self.settings.datagrams
            || bytes > MAX_DATAGRAM_BYTES
            || !appends.iter().all(suits)
            || !self.has_ticket()
        {
            return None;
        }
        let container = appends[0].container;
        let mut state = self.state.lock();
        let owner = state.routing.owner(container).filter(|_| now >= state.offline_until)?.clone();
        let cluster = self.cluster_or_probe(&mut state, &owner, now)?;
        let (id, known_routes) = (DatagramId(self.env.random()), state.routing.version());
        Datagram::Write { id, cluster, known_routes, appends: appends.to_vec() }
            .encode_into(events, datagram)?;
        self.post.encryption.fits(datagram).then_some(())?;
        // A client that sends many datagrams has larger writes too, and those are worth a socket to the owner.
        state.routing.is_heavy_with(container, bytes, now);
        Some((SentDatagram { id, host: owner }, now + state.health.late_after(DATAGRAM_LATE_AFTER)))
    }

    /// Waits for the answer to a write, which it first sends if that is `unsent`.
    pub async fn await_written(
        self: Arc<Self>,
        unsent: Option<Vec<u8>>,
        container: ContainerId,
        expected: Expected,
        is_named: bool,
        sent: Instant,
    ) -> Result<Written> {
        let owner = expected.datagram.host.clone();
        match self.exchange(unsent, container, expected, sent).await {
            Some(answer) => Ok(self.accept(&owner, container, answer, is_named, sent)),
            None => {
                self.env.count("datagram_unanswered");
                Err(Error::Interrupted(format!("{owner} did not answer a datagram")))
            }
        }
    }

    /// Returns whether the host has answered.
    pub(super) async fn probe(&self, host: &Address) -> bool {
        let Some(mut expected) = self.post.expect(&self.env, host, None) else { return false };
        self.env.count("datagram_probe");
        self.post.look_up_again(host);
        let probe = Datagram::Probe(expected.datagram.id).encode(&[]).expect("a probe is small");
        let sent = self.env.now();
        let timeout = self.state.lock().health.timeout(sent);
        let answer = self.env.timeout(timeout, self.post.exchange(&self.env, &probe, &mut expected)).await;
        let Some(answer) = answer.flatten().filter(|it| it.cluster == self.cluster()) else { return false };
        let state = &mut *self.state.lock();
        state.health.on_probe_answered(host, answer.cluster);
        self.on_answer_from(state, host, sent);
        true
    }

    async fn exchange(
        self: &Arc<Self>,
        unsent: Option<Vec<u8>>,
        container: ContainerId,
        mut expected: Expected,
        sent: Instant,
    ) -> Option<Answer> {
        if unsent.is_none()
            && let Some(outcome) = self.follow_checked_write(&mut expected, container, sent).await
        {
            return outcome;
        }
        let exchange = async {
            match unsent {
                Some(datagram) => Box::pin(self.post.exchange(&self.env, &datagram, &mut expected)).await,
                None => expected.answer().await,
            }
        };
        let late_at = sent + self.state.lock().health.late_after(DATAGRAM_LATE_AFTER);
        match self.env.timeout(late_at.saturating_duration_since(self.env.now()), exchange).await {
            Some(None) => {
                let (state, owner) = (&mut *self.state.lock(), &expected.datagram.host);
                // Unless it has been abandoned, it could not even be sent.
                if state.routing.owner(container) == Some(owner) && self.env.now() >= state.offline_until {
                    state.health.on_datagram_lost(owner, sent, self.env.now());
                }
                None
            }
            Some(answer) => answer,
            None => Box::pin(self.await_late_answer(expected, container, sent)).await,
        }
    }

    /// `None` if the write must look after itself.
    async fn follow_checked_write(
        &self,
        expected: &mut Expected,
        container: ContainerId,
        sent: Instant,
    ) -> Option<Option<Answer>> {
        let mut too_long = None;
        loop {
            let was_lost = expected.follow(container)?;
            tokio::select! {
                biased;
                answer = expected.answer() => return Some(answer),
                // Writes are often lost together, and must not find that out one after another.
                was_lost = was_lost => was_lost.err()?,
                () = too_long.get_or_insert_with(|| self.env.sleep_until(sent + LONGEST_UNCHECKED_WAIT)) => return None,
            };
        }
    }

    async fn await_late_answer(
        self: &Arc<Self>,
        mut expected: Expected,
        container: ContainerId,
        sent: Instant,
    ) -> Option<Answer> {
        if let Some(outcome) = self.follow_checked_write(&mut expected, container, sent).await {
            return outcome;
        }
        let (env, write, asked_at) = (&self.env, expected.sent(), Mutex::new(sent));
        let (owner, not_held) = (&write.host, expected.begin_check(container));
        let answer = async {
            tokio::select! {
                biased;
                answer = expected.answer() => return answer,
                _ = not_held => {}
                () = self.until_silent(owner, container, sent) => {
                    self.on_silence(owner, container, sent);
                    return None;
                }
                never = self.keep_enquiring(&write, container, sent, &asked_at) => match never {},
            }
            // A host no longer holds a write that it has answered, and its word of that can overtake the answer. So
            // the answer gets half a round trip more. The enquiry's own says nothing if either side was paused in it.
            let (now, asked_at) = (env.now(), *asked_at.lock());
            let window = ((now - asked_at) / 2).min(self.state.lock().health.loss_timeout(now));
            let answer = env.timeout(window, expected.answer()).await.flatten();
            // A loss on a congested path is no reason to use a connection, which would take more packets.
            if answer.is_none() && now < asked_at + LATE_AFTER {
                self.budget.refund(Purpose::Enquiry);
                self.state.lock().health.on_datagram_lost(owner, sent, now);
            }
            answer
        };
        let has_moved = |state: &State| (state.routing.owner(container) != Some(owner)).then_some(());
        let interest = Interest { suspect: owner, since: sent, connect: Connect::Never };
        self.unless_moved(interest, has_moved, answer).await.ok().flatten()
    }

    fn on_silence(&self, owner: &Address, container: ContainerId, sent: Instant) {
        let (State { health, watches, .. }, now) = (&mut *self.state.lock(), self.env.now());
        watches.discount(owner, now);
        // If the other hosts find it late too, this client's network is not at fault, and a relay would do no better.
        if self.delays.get(now).of(container).is_zero() {
            health.on_timeout(owner, health.timeout(now), now);
            match self.post.are_all_silent() || self.budget.try_spend(Purpose::Hedge, Priority::Optional) {
                true => health.stop_datagrams(owner, now),
                false => health.on_datagram_lost(owner, sent, now),
            }
        }
        self.post.abandon(|host, _| host == owner);
    }

    pub(super) fn accept(
        self: &Arc<Self>,
        owner: &Address,
        container: ContainerId,
        answer: Answer,
        is_named: bool,
        sent: Instant,
    ) -> Written {
        let is_up_to_date = self.learn_from_answer(&answer);
        let (Answer { held_ms, refusing_for_ms, delays, mut written, .. }, now) = (answer, self.env.now());
        self.delays.set(delays, now);
        let round_trip = (now - sent).saturating_sub(Duration::from_millis(held_ms.into()));
        let (mut has_failed, mut needs_connection) = (false, false);
        let not_owner = Error::NotOwner(container);
        let is_disowned =
            written.outcomes.iter().any(|it| matches!(it, Outcome::Failed(error) if *error == not_owner));
        let is_cut_off = matches!(written.outcomes.first(), Some(Outcome::Failed(Error::CutOff)));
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
                Outcome::Failed(Error::NotOwner(_) | Error::CutOff | Error::Throttled | Error::NoRoom { .. })
            );
            (*outcome, has_failed) = (Outcome::Failed(Error::Interrupted(message)), true);
        }
        let mut state = self.state.lock();
        match needs_connection {
            true => state.health.on_datagram_lost(owner, sent, now),
            false => state.health.on_datagram_answered(owner),
        }
        state.health.record_round_trip(round_trip, now);
        state.health.record_wait(now - sent);
        self.on_answer_from(&mut state, owner, sent);
        if has_failed {
            state.clock = StoreClock::new(written.stamp, sent);
            state.refusing_for.insert(container, Duration::from_millis(refusing_for_ms.into()));
        } else {
            state.refusing_for.remove(&container);
            state.last_served = Some((container, now));
        }
        let is_misrouted = has_failed && state.routing.owner(container) == Some(owner);
        if is_cut_off && is_misrouted && !state.is_served_elsewhere(owner, now) {
            self.on_cut_off(&mut state, owner);
        }
        drop(state);
        // The routes may be right, and the datagrams be going to an IP address that has changed hands.
        if is_misrouted && (is_disowned || is_cut_off) && self.search_if_stuck(owner, &not_owner) {
            self.post.look_up_again(owner);
        }
        if is_misrouted || !is_up_to_date {
            self.watch_routes(Interest { suspect: owner, since: sent, connect: Connect::Never });
        }
        written
    }

    /// Returns whether the client's routes are now as late as the host's.
    pub(super) fn learn_from_answer(
        self: &Arc<Self>,
        Answer { routes_version, route_changes, .. }: &Answer,
    ) -> bool {
        if let Some(changes) = route_changes.as_ref().filter(|_| *routes_version > self.routes_version()) {
            self.env.count("datagram_told_of_new_routes");
            self.learn_changes(&mut self.state.lock(), *routes_version, changes);
        }
        *routes_version <= self.routes_version()
    }
}
