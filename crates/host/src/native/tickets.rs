//! A secure host's side of [`anabranch_wire::encryption`]: it issues tickets, and decides which packets to believe.
//!
//! A request is acted on once at most, by the one process that it names. That process keeps a replay window for each
//! ticket that it has met, until the ticket's master key is retired and no packet can be decrypted any more. So no
//! clock has a part in that. Nothing is remembered of a packet that has not proved authentic.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::hash::{Hash, Hasher};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anabranch_container_state::Holdings;
use anabranch_model::{CallerId, ClientId, Error, Principal, Result, TokenId};
use anabranch_platform::Env;
use anabranch_wire::access_log::{AccessLog, Who};
use anabranch_wire::calls::events::{Append, GetTicket};
use anabranch_wire::calls::tokens::BAD_TOKEN;
use anabranch_wire::datagram::DatagramId;
use anabranch_wire::encryption::{
    AnswerNonces, IssuedTicket, KeyDeriver, KeyNumber, MasterKeys, Recipient, ReplayWindow, RequestHeader,
    Ticket, TicketKey, TicketSerial,
};
use futures::FutureExt;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rustc_hash::FxHashMap;
use siphasher::sip::SipHasher13;

use crate::node::tokens::Credentials;
use crate::service::{Authorized, Caller, Client, Service};
use crate::tuning::{REQUEST_WINDOW_WORDS, TICKETS_PER_CONNECTION};

pub(crate) struct Tickets {
    env: Env,
    credentials: Arc<Credentials>,
    log: AccessLog,
    own: Recipient,
    /// For each master key.
    max_tickets: u64,
    keys: RwLock<Keys>,
    /// These two are drawn for each process.
    nonces: AnswerNonces,
    id_hasher: SipHasher13,
}

#[derive(Default)]
struct Keys {
    in_use: BTreeMap<KeyNumber, KeyInUse>,
    oldest: KeyNumber,
    issuing: Option<KeyNumber>,
    ticket_lifetime: Duration,
}

struct KeyInUse {
    deriver: KeyDeriver,
    /// By serial, so that shards seldom wait for each other. A replay may come to any of them.
    windows: [Mutex<FxHashMap<TicketSerial, Session>>; 32],
    windows_held: Mutex<Holdings>,
}

/// What is kept of a ticket that has proved authentic. Working out its key and its client takes three hashes.
struct Session {
    window: ReplayWindow<REQUEST_WINDOW_WORDS>,
    ticket: Ticket,
    key: TicketKey,
    client: ClientId,
}

/// Who has sent a request, and what it takes to answer it.
pub(crate) struct Bearer {
    pub caller: CallerId,
    pub ticket: Ticket,
    key: TicketKey,
    number: u64,
}

/// What a request may do.
pub(crate) struct Rights {
    client: Client,
    /// An earlier process at this address may have acted on the request, so this one must not.
    is_for_earlier_boot: bool,
}

/// Why a packet is dropped.
#[derive(Clone, Copy)]
enum Rejection {
    Forged,
    Expired,
    Revoked,
    Replayed,
    OverQuota,
    /// The host has yet to hear the master keys, so it cannot tell.
    TooEarly,
}

impl Rejection {
    fn counter(self) -> &'static str {
        match self {
            Self::Forged => "datagram_forged",
            Self::Expired => "datagram_expired",
            Self::Revoked => "datagram_revoked",
            Self::Replayed => "datagram_replayed",
            Self::OverQuota => "datagram_over_quota",
            Self::TooEarly => "datagram_too_early",
        }
    }
}

impl Tickets {
    pub fn new(env: &Env, credentials: Arc<Credentials>, own: Recipient, max_tickets: u64) -> Self {
        let id_hasher = SipHasher13::new_with_keys(env.secret(), env.secret());
        Self {
            env: env.clone(),
            credentials,
            log: AccessLog::new(env),
            own,
            max_tickets,
            keys: RwLock::default(),
            nonces: AnswerNonces::draw(env),
            id_hasher,
        }
    }

    /// They must be no older than the last, or a key could come back without its replay windows.
    pub fn set_keys(&self, master_keys: &MasterKeys) {
        self.credentials.gossip().retire_master_keys(master_keys.oldest());
        let keys = &mut *self.keys.write();
        (keys.issuing, keys.ticket_lifetime) = (master_keys.issuing(), master_keys.interval);
        let oldest = self.drop_retired(keys);
        for (number, key) in master_keys.iter().filter(|(number, _)| *number >= oldest) {
            let (windows, windows_held) = Default::default();
            keys.in_use.entry(number).or_insert_with(|| KeyInUse {
                deriver: key.deriver(),
                windows,
                windows_held,
            });
        }
    }

    /// A host that cannot hear the controller learns from other nodes which keys are retired.
    fn current_keys(&self) -> RwLockReadGuard<'_, Keys> {
        let keys = self.keys.read();
        if keys.oldest >= self.credentials.gossip().oldest_master_key() {
            return keys;
        }
        drop(keys);
        self.drop_retired(&mut self.keys.write());
        self.keys.read()
    }

    /// Returns the number of the oldest key that is not retired.
    fn drop_retired(&self, keys: &mut Keys) -> KeyNumber {
        keys.oldest = self.credentials.gossip().oldest_master_key();
        keys.in_use.retain(|number, _| *number >= keys.oldest);
        keys.issuing.take_if(|number| *number < keys.oldest);
        keys.oldest
    }

    pub fn issue(&self, GetTicket { token, first_token }: GetTicket) -> Result<IssuedTicket> {
        if token == TokenId::default() {
            return Err(Error::Invalid("only the bearer of a token gets a ticket".into()));
        }
        let keys = self.current_keys();
        let master_key =
            keys.issuing.ok_or_else(|| Error::Unavailable("the host has no master key yet".into()))?;
        let (serial, lifetime) = (TicketSerial(self.env.secret()), keys.ticket_lifetime);
        let ticket =
            Ticket { master_key, token, serial, expires: self.env.wall_clock() + lifetime, first_token };
        self.env.count("ticket_issued");
        Ok(IssuedTicket { ticket, key: keys.in_use[&master_key].deriver.key_of(&ticket), lifetime })
    }

    /// Returns the datagram that is in `packet`, or counts why there is none.
    pub fn decrypt<'a>(&self, packet: &'a mut [u8]) -> Option<(Bearer, Rights, &'a [u8])> {
        self.validate(packet).inspect_err(|rejection| self.env.count(rejection.counter())).ok()
    }

    fn validate<'a>(&self, packet: &'a mut [u8]) -> Result<(Bearer, Rights, &'a [u8]), Rejection> {
        let header = RequestHeader::peek(packet).ok_or(Rejection::Forged)?;
        let RequestHeader { ticket, recipient, number } = header;
        let Keys { in_use, oldest, .. } = &*self.current_keys();
        if in_use.is_empty() && ticket.master_key >= *oldest {
            return Err(Rejection::TooEarly);
        }
        let no_key = if ticket.master_key < *oldest { Rejection::Expired } else { Rejection::Forged };
        let master_key = in_use.get(&ticket.master_key).ok_or(no_key)?;
        let mut sessions = master_key.windows[ticket.serial.0 as usize % master_key.windows.len()].lock();
        let known =
            sessions.get(&ticket.serial).filter(|it| it.ticket == ticket).map(|it| (it.key, it.client));
        let key = known.map_or_else(|| master_key.deriver.key_of(&ticket), |(key, _)| key);
        let datagram = key.cipher().decrypt_request(&header, packet).ok_or(Rejection::Forged)?;

        if ticket.expires <= self.env.wall_clock() {
            return Err(Rejection::Expired);
        }
        let principal = self.principal(ticket.token).ok_or(Rejection::Revoked)?;
        let caller = CallerId {
            client: known.map_or_else(|| ClientId::of(&principal.client), |(_, client)| client),
            token: ticket.first_token.unwrap_or(ticket.token),
        };
        if !recipient.has_address_of(self.own) {
            return Err(Rejection::Replayed);
        }
        let session = match sessions.entry(ticket.serial) {
            Entry::Occupied(session) => session.into_mut(),
            Entry::Vacant(place) => {
                self.count_new_session(master_key, caller.client)?;
                place.insert(Session { window: ReplayWindow::default(), ticket, key, client: caller.client })
            }
        };
        if !session.window.accept(number) {
            return Err(Rejection::Replayed);
        }
        let is_for_earlier_boot = recipient != self.own;
        if is_for_earlier_boot {
            self.env.count("datagram_for_earlier_boot");
        }
        let rights =
            Rights { client: Client { id: caller, token: ticket.token, principal }, is_for_earlier_boot };
        Ok((Bearer { caller, ticket, key, number }, rights, datagram))
    }

    fn principal(&self, token: TokenId) -> Option<Arc<Principal>> {
        let principal = self.credentials.tokens.principal(token);
        if principal.is_none() {
            self.log.denied(&Who { token: Some(token), ..Who::default() }, "a datagram", BAD_TOKEN);
        }
        principal
    }

    /// Checks a datagram's appends as those of a call are checked. It is done at once unless a segment is new here.
    pub fn screen_datagram(
        self: &Arc<Self>,
        (service, rpc_timeout): (&Arc<Service>, Duration),
        rights: Rights,
        appends: Vec<Append>,
        then: impl FnOnce(&Service, Result<Authorized<Vec<Append>>>) + Send + 'static,
    ) {
        if rights.is_for_earlier_boot {
            return then(service, Err(Error::Interrupted("the host has restarted".into())));
        }
        let unknown = || Err(Error::Unavailable("the segment's stream is not known".into()));
        if service.authorizer.knows_streams_of(&appends) {
            let screened = pin!(self.screen(service, &rights.client, appends)).now_or_never();
            return then(service, screened.unwrap_or_else(unknown));
        }
        let (this, service) = (self.clone(), service.clone());
        let screen = async move {
            this.env.count("datagram_awaited_its_stream");
            let screened =
                this.env.timeout(rpc_timeout, this.screen(&service, &rights.client, appends)).await;
            match this.principal(rights.client.token) {
                Some(_) => then(&service, screened.unwrap_or_else(unknown)),
                None => {
                    this.env.count(Rejection::Revoked.counter());
                    then(&service, Err(Error::Denied("the token has been revoked".into())));
                }
            }
        };
        self.env.spawn(screen).detach();
    }

    async fn screen(
        &self,
        service: &Service,
        sender: &Client,
        appends: Vec<Append>,
    ) -> Result<Authorized<Vec<Append>>> {
        let screened = service.authorizer.authorize(Caller::Client(sender), appends).await;
        if let Err(error @ Error::Denied(_)) = &screened {
            let (token, client) = (Some(sender.token), Some(sender.principal.client.clone()));
            self.log.denied(&Who { token, client, ..Who::default() }, "a datagram", error);
            self.env.count("datagram_denied");
        }
        screened
    }

    /// No window is ever evicted to make room, since its ticket's packets could then be replayed.
    fn count_new_session(&self, master_key: &KeyInUse, client: ClientId) -> Result<(), Rejection> {
        let quota = self.credentials.connection_quota(client).saturating_mul(TICKETS_PER_CONNECTION);
        let mut held = master_key.windows_held.lock();
        if held.of(client) >= quota || held.has_its_share(client, self.max_tickets) {
            return Err(Rejection::OverQuota);
        }
        held.change(client, 0, 1);
        Ok(())
    }

    /// A client chooses its ids, and must be unable to make them collide in a table, or with another's.
    pub fn own_id(&self, bearer: &Bearer, id: DatagramId) -> DatagramId {
        let mut hasher = self.id_hasher;
        (bearer.caller.token, id).hash(&mut hasher);
        DatagramId(hasher.finish())
    }

    /// `None` if the packet does not fit in `buffer`.
    pub fn encrypt<'a>(&self, to: &Bearer, answer: &[u8], buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        to.key.cipher().encrypt_answer(to.number, &self.nonces, answer, buffer)
    }
}
