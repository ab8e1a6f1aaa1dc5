//! Keeps the client's one ticket fresh, and encrypts its datagrams with it, by [`anabranch_wire::encryption`].
//!
//! Without security datagrams pass through unchanged. With it none leaves in the clear, and a write that finds no
//! ticket goes by a connection, so that no event waits for one.

use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Address, Result};
use anabranch_platform::{Env, TokenInUse};
use anabranch_wire::calls::events::GetTicket;
use anabranch_wire::datagram::MAX_DATAGRAM_BYTES;
use anabranch_wire::encryption::{ClientSession, IssuedTicket, KeyNumber, REQUEST_OVERHEAD_BYTES, Recipient};
use anabranch_wire::routes::RouteChanges;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Hosts;
use crate::prefetch::prefetch;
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
    /// `None` unless it comes from a file.
    token: Option<TokenInUse>,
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
                token: None,
            }))
        }))
    }

    pub fn prefetch(&self) {
        self.0.iter().for_each(prefetch);
    }

    /// Whether a datagram of this length still fits in a packet once it is encrypted.
    pub fn fits(&self, datagram: &[u8]) -> bool {
        self.0.as_ref().is_none_or(|state| {
            let extra_bytes = state.lock().session.ticket().map_or(0, |ticket| ticket.extra_bytes());
            datagram.len() + extra_bytes + REQUEST_OVERHEAD_BYTES <= MAX_DATAGRAM_BYTES
        })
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

    /// A token that has been replaced may be revoked at any moment, and hosts would then drop its datagrams in silence.
    fn is_ticket_of_former_token(&self) -> bool {
        self.token.zip(self.session.ticket()).is_some_and(|(token, ticket)| ticket.token != token.id)
    }
}

impl Hosts {
    /// Whether it has any ticket that datagrams need. It fetches one in the background when that is due.
    pub(super) fn has_ticket(self: &Arc<Self>) -> bool {
        let Some(shared) = &self.post.encryption.0 else { return true };
        let token = self.env.tls_layer().and_then(|it| it.token_file()).map(|file| file.in_use(&self.env));
        let (mut state, now) = (shared.lock(), self.env.now());
        if std::mem::replace(&mut state.token, token) != token {
            state.renew_at = Some(now);
        }
        if state.renew_at.take_if(|due| *due <= now).is_some() {
            self.env.spawn(self.clone().fetch_ticket(shared.clone())).detach();
        }
        now < state.usable_until && !state.is_ticket_retired() && !state.is_ticket_of_former_token()
    }

    /// A ticket is for the token of the connection that asks for it, and an open connection may have a former one.
    async fn ask_for_ticket(self: &Arc<Self>, token: Option<TokenInUse>) -> Result<IssuedTicket> {
        if token.is_none_or(|token| token.changes == 0) {
            return self.call_once(&GetTicket::default(), super::Wait::Suspicious).await;
        }
        let gateway = self.route(super::Need::Controller)?.peer.afresh();
        gateway.call(&GetTicket::default()).await
    }

    async fn fetch_ticket(self: Arc<Self>, state: Arc<Mutex<State>>) {
        let (asked, token) = (self.env.now(), state.lock().token);
        let answer = self.ask_for_ticket(token).await;
        let (mut state, (earliest, latest)) = (state.lock(), TICKET_RENEWED_BETWEEN);
        state.renew_at = match answer {
            // Another has been asked for since.
            _ if state.token != token => return,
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
        let is_usable = self.env.now() < state.usable_until;
        drop(state);
        if is_usable {
            self.send_first_probe();
        }
    }
}
