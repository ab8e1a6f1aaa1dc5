//! Keeps the client's one ticket fresh, and encrypts its datagrams with it, by [`anabranch_wire::encryption`].
//!
//! Without security datagrams pass through unchanged. With it none leaves in the clear, and a write that finds no
//! ticket goes by a connection, so that no event waits for one.

use std::sync::Arc;
use std::time::Instant;

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_wire::calls::events::GetTicket;
use anabranch_wire::datagram::MAX_DATAGRAM_BYTES;
use anabranch_wire::encryption::{ClientSession, KeyNumber, REQUEST_OVERHEAD_BYTES, Recipient};
use anabranch_wire::routes::RouteChanges;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Hosts;
use crate::tuning::{TICKET_RENEWED_BETWEEN, TICKET_USED_FOR};

/// `None` without security.
#[derive(Clone)]
pub struct Encryption(Option<Arc<Mutex<State>>>);

struct State {
    env: Env,
    session: ClientSession,
    usable_until: Instant,
    /// `None` while one is being fetched, and after one has been refused.
    renew_at: Option<Instant>,
    recipients: FxHashMap<Address, Recipient>,
    oldest_key: KeyNumber,
}

impl Encryption {
    #[cfg(test)]
    pub const NONE: Self = Self(None);

    pub fn new(env: &Env) -> Self {
        Self(env.is_secure().then(|| {
            let (session, recipients, oldest_key) = Default::default();
            let (usable_until, renew_at) = (env.now(), Some(env.now()));
            Arc::new(Mutex::new(State {
                env: env.clone(),
                session,
                usable_until,
                renew_at,
                recipients,
                oldest_key,
            }))
        }))
    }

    /// Whether a datagram of this length still fits in a packet once it is encrypted.
    pub fn fits(&self, datagram: &[u8]) -> bool {
        self.0.is_none() || datagram.len() + REQUEST_OVERHEAD_BYTES <= MAX_DATAGRAM_BYTES
    }

    pub fn learn(&self, changes: &RouteChanges, now: Instant) {
        let Some(mut state) = self.0.as_deref().map(Mutex::lock) else { return };
        for (host, route) in &changes.hosts {
            match route.as_ref().and_then(|route| route.boot) {
                Some(boot) => state.recipients.insert(host.clone(), Recipient::new(host, boot)),
                None => state.recipients.remove(host),
            };
        }
        state.oldest_key = changes.oldest_master_key;
        if state.is_ticket_retired() {
            state.renew_at = state.renew_at.min(Some(now));
        }
    }

    pub fn encrypt<'a>(&self, to: &Address, datagram: &'a [u8], buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let Some(mut state) = self.0.as_deref().map(Mutex::lock) else { return Some(datagram) };
        let recipient = *state.recipients.get(to)?;
        state.session.encrypt(recipient, datagram, buffer)
    }

    pub fn decrypt<'a>(&self, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let Some(mut state) = self.0.as_deref().map(Mutex::lock) else { return Some(packet) };
        let datagram = state.session.decrypt(packet);
        if datagram.is_none() {
            state.env.count("datagram_answer_rejected");
        }
        datagram
    }
}

impl State {
    fn is_ticket_retired(&self) -> bool {
        self.session.ticket().is_some_and(|ticket| ticket.master_key < self.oldest_key)
    }
}

impl Hosts {
    /// Whether it has any ticket that datagrams need. It fetches one in the background when that is due.
    pub(super) fn has_ticket(self: &Arc<Self>) -> bool {
        let Some(shared) = &self.post.encryption.0 else { return true };
        let (mut state, now) = (shared.lock(), self.env.now());
        if state.renew_at.take_if(|due| *due <= now).is_some() {
            self.env.spawn(self.clone().fetch_ticket(shared.clone())).detach();
        }
        now < state.usable_until && !state.is_ticket_retired()
    }

    async fn fetch_ticket(self: Arc<Self>, state: Arc<Mutex<State>>) {
        let asked = self.env.now();
        let answer = self.call_once(&GetTicket::default(), super::Wait::Suspicious).await;
        let (mut state, (earliest, latest)) = (state.lock(), TICKET_RENEWED_BETWEEN);
        state.renew_at = match answer {
            // A host that is cut off from the controller may still issue tickets that the others refuse.
            Ok(issued) if issued.ticket.master_key >= state.oldest_key => {
                let lifetime = issued.lifetime;
                state.session.adopt(issued);
                state.usable_until = asked + lifetime.mul_f64(TICKET_USED_FOR);
                Some(asked + lifetime.mul_f64(earliest + (latest - earliest) * self.env.random_fraction()))
            }
            Err(error) if error.is_refusal() => None,
            _ => Some(self.env.now() + self.settings.patience),
        };
    }
}
