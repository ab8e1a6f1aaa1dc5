//! Sends a small write straight to its owner as a datagram, by the rules in [`anabranch_wire::datagram`].
//!
//! It is sent once. If that fails, its lane starts again by a connection, which is also how a lost host is noticed.

use std::sync::Arc;

use anabranch_model::{Address, Error, Result};
use anabranch_wire::calls::events::{Append, Outcome, Written};
use anabranch_wire::datagram::{Answer, Datagram, MAX_DATAGRAM_BYTES, REPEATS_IGNORED_FOR, suits};
use bytes::Bytes;

use super::post::Expected;
use super::shortcuts::Shortcut;
use super::{Hosts, Need, Wait};

/// An answer is awaited for this share of the client's patience.
const WAITS_PER_PATIENCE: u32 = 5;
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
        let is_allowed = self.settings.datagrams && !self.env.is_shielded();
        if !is_allowed || bytes > MAX_DATAGRAM_BYTES || !appends.iter().all(suits) {
            return None;
        }
        let (now, container) = (self.env.now(), appends[0].container);
        let mut state = self.state.lock();
        let owner = state.routing.supposed_owner(container).filter(|_| now >= state.offline_until)?.clone();
        let cluster = match state.shortcuts.to(&owner, now) {
            Shortcut::Open(cluster) => cluster,
            Shortcut::Closed => return None,
            Shortcut::WorthProbing => {
                self.env.spawn(self.clone().probe(owner, self.post.expect(&self.env)?)).detach();
                return None;
            }
        };
        let expected = self.post.expect(&self.env)?;
        let datagram =
            Datagram::Write { id: expected.id, cluster, appends: appends.to_vec() }.encode(events)?;
        // A client that sends many datagrams has larger writes too, and those are worth a socket to the owner.
        state.routing.is_heavy_with(container, bytes, now);
        let hosts = self.clone();
        Some(async move {
            let answer = hosts.exchange(&owner, &datagram, expected).await;
            hosts.conclude(&owner, answer)
        })
    }

    async fn probe(self: Arc<Self>, host: Address, expected: Expected) {
        self.post.forget(&host);
        let probe = Datagram::Probe(expected.id).encode(&[]).expect("a probe is small");
        if let Some(answer) = self.exchange(&host, &probe, expected).await {
            self.state.lock().shortcuts.note_probe_answered(&host, answer.cluster);
        }
    }

    async fn exchange(&self, host: &Address, datagram: &[u8], expected: Expected) -> Option<Answer> {
        let (sent, latest) = (self.env.now(), REPEATS_IGNORED_FOR / 2);
        let wait = latest.min(self.settings.patience / WAITS_PER_PATIENCE);
        let answer = self.env.timeout(wait, self.post.exchange(&self.env, host, datagram, expected)).await;
        // This process may have been frozen, and its timer with it.
        answer.flatten().filter(|_| self.env.now() < sent + latest)
    }

    fn conclude(self: &Arc<Self>, owner: &Address, answer: Option<Answer>) -> Result<Written> {
        let Some(Answer { routes_version, mut written, .. }) = answer else {
            self.env.count("datagram_unanswered");
            self.state.lock().shortcuts.note_write_failed(owner, self.env.now());
            return Err(Error::Interrupted(format!("{owner} did not answer a datagram")));
        };
        let mut has_failed = false;
        for outcome in &mut written.outcomes {
            if let Outcome::Failed(error) = outcome
                && !error.is_refusal()
            {
                (*error, has_failed) = (Error::Interrupted(format!("{owner} turned a datagram down")), true);
            }
        }
        let mut state = self.state.lock();
        match has_failed {
            true => state.shortcuts.note_write_failed(owner, self.env.now()),
            false => state.shortcuts.note_write_served(owner),
        }
        let wants_routes = routes_version > state.routing.version()
            && (has_failed || self.env.random().is_multiple_of(HINTS_PER_LOOK))
            && self.may_ask(&mut state, Wait::Expected);
        drop(state);
        if wants_routes && let Ok(home) = self.route(Need::Controller) {
            self.env.count("datagram_told_of_new_routes");
            self.ask_for_routes(home.peer);
        }
        Ok(written)
    }
}
