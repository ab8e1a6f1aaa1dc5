//! Sends a small write straight to its owner as a datagram, by the rules in [`anabranch_wire::datagram`].
//!
//! It is sent once. If that fails, its lane starts again, soon by a connection, which is how a lost host is noticed.
//! A slow write is asked after first, ever more seldom. Otherwise a throttled store would be sent everything again.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, Error, Result};
use anabranch_wire::calls::events::{Append, Outcome, Written};
use anabranch_wire::datagram::{Answer, Datagram, MAX_DATAGRAM_BYTES, are_named, is_reliable, suits};
use bytes::Bytes;

use super::Hosts;
use super::post::Expected;
use super::shortcuts::Shortcut;

/// An answer is awaited for this share of the client's patience, and as long again after an enquiry.
const WAITS_PER_PATIENCE: u32 = 10;
/// An enquiry comes only after this many times as long as writes have lately taken, up to a limit.
const WAIT_GROWTH: u32 = 4;
const LONGEST_WAIT_PATIENCES: u32 = 16;
/// So many cost little, and a client with few writes unanswered soon finds out that a slow host has died.
const ENQUIRIES_PER_PATIENCE: u32 = 2;
/// A host that has said that it holds a write is asked this many times before it counts as silent.
const ENQUIRIES_ONCE_HELD: u32 = 3;
/// All terminals hear of new routes at once, and must not all ask for them at once.
const HINTS_PER_LOOK: u64 = 8;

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
        let owner = state.routing.supposed_owner(container).filter(|_| now >= state.offline_until)?.clone();
        let cluster = match state.shortcuts.to(&owner, now) {
            Shortcut::Open(cluster) => cluster,
            Shortcut::Closed => return None,
            Shortcut::WorthProbing => {
                self.env.spawn(self.clone().probe(self.post.expect(&self.env, &owner)?)).detach();
                return None;
            }
        };
        let expected = self.post.expect(&self.env, &owner)?;
        let datagram =
            Datagram::Write { id: expected.id, cluster, appends: appends.to_vec() }.encode(events)?;
        let datagram = self.post.encryption.fits(&datagram).then_some(datagram)?;
        // A client that sends many datagrams has larger writes too, and those are worth a socket to the owner.
        state.routing.is_heavy_with(container, bytes, now);
        let (hosts, is_named) = (self.clone(), are_named(appends));
        Some(async move {
            let Some(answer) = hosts.exchange(&datagram, expected).await else {
                hosts.env.count("datagram_unanswered");
                hosts.state.lock().shortcuts.note_silence(&owner, now, hosts.env.now());
                return Err(Error::Interrupted(format!("{owner} did not answer a datagram")));
            };
            Ok(hosts.accept(&owner, answer, is_named, now))
        })
    }

    async fn probe(self: Arc<Self>, mut expected: Expected) {
        self.post.look_up_again(&expected.host);
        let probe = Datagram::Probe(expected.id).encode(&[]).expect("a probe is small");
        let exchange = self.post.exchange(&self.env, &probe, &mut expected);
        if let Some(Some(answer)) = self.env.timeout(self.settings.patience, exchange).await {
            self.state.lock().shortcuts.note_probe_answered(&expected.host, answer.cluster);
        }
    }

    async fn exchange(&self, datagram: &[u8], mut expected: Expected) -> Option<Answer> {
        let Self { env, post, .. } = self;
        let sent = env.now();
        if let Some(answer) = self.until_worth_asking(post.exchange(env, datagram, &mut expected)).await {
            return answer;
        }
        let enquiry = Datagram::Enquiry(expected.id).encode(&[]).expect("an enquiry is small");
        let mut enquiries_left = 1;
        while enquiries_left > 0 {
            enquiries_left -= 1;
            if let Some(answer) = env.timeout(self.wait(), post.exchange(env, &enquiry, &mut expected)).await
            {
                return answer;
            }
            if expected.take_held() {
                enquiries_left = ENQUIRIES_ONCE_HELD;
                self.state.lock().shortcuts.note_held(sent, env.now());
                if let Some(answer) = self.until_worth_asking(expected.answer()).await {
                    return answer;
                }
            }
        }
        None
    }

    /// The wait is thought over again and again, since many answers are lost just when a slow store recovers.
    async fn until_worth_asking<T>(&self, answer: impl Future<Output = T>) -> Option<T> {
        let (began, patience, mut answer) = (self.env.now(), self.settings.patience, pin!(answer));
        loop {
            let likely = self.state.lock().shortcuts.recent_wait(began) * WAIT_GROWTH;
            let patiences =
                (self.post.unanswered() / ENQUIRIES_PER_PATIENCE).clamp(1, LONGEST_WAIT_PATIENCES);
            let due = began + likely.clamp(self.wait(), patience * patiences);
            let left = due.checked_duration_since(self.env.now()).filter(|left| !left.is_zero())?;
            if let Some(answer) = self.env.timeout(left.min(patience), &mut answer).await {
                return Some(answer);
            }
        }
    }

    fn wait(&self) -> Duration {
        self.usual_wait() * self.state.lock().shortcuts.stretch(self.env.now())
    }

    fn usual_wait(&self) -> Duration {
        self.settings.patience / WAITS_PER_PATIENCE
    }

    fn accept(self: &Arc<Self>, owner: &Address, answer: Answer, is_named: bool, sent: Instant) -> Written {
        let (Answer { routes_version, mut written, .. }, now) = (answer, self.env.now());
        let mut has_failed = false;
        for outcome in
            written.outcomes.iter_mut().filter(|outcome| !is_reliable(outcome, is_named, now - sent))
        {
            *outcome = Outcome::Failed(Error::Interrupted(format!("{owner} turned a datagram down")));
            has_failed = true;
        }
        let mut state = self.state.lock();
        match has_failed {
            true => state.shortcuts.note_write_failed(owner, now),
            false => state.shortcuts.note_write_served(owner),
        }
        state.shortcuts.note_answer(sent, now, now - sent > self.usual_wait());
        let is_news = routes_version > state.routing.version();
        // One that is wary would wait long for a host that has gone.
        let is_urgent = has_failed || state.shortcuts.stretch(now) > 1;
        drop(state);
        if is_news && (is_urgent || self.env.random().is_multiple_of(HINTS_PER_LOOK)) {
            self.follow_hint(owner, routes_version);
        }
        written
    }
}
