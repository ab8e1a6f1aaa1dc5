//! The cluster's tokens, of which only hashes are kept.
//!
//! A node follows them in memory, so clients can connect while the registry is away. A token that it does not know
//! makes it ask for that one record, so a new token works everywhere at once. Revocations also spread by [`gossip`].

mod export;
mod gossip;
mod known_access;
mod room;
mod suspension;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anabranch_model::{
    ClientName, Error, NodeName, Principal, Result, Secret, Timestamp, TokenHash, TokenId,
};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::tokens::{BAD_TOKEN, TokenDescription};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::gossip::Gossip;
pub use self::known_access::MergedAccess;
use crate::registry::decode_all;
use crate::watched::keep_following;
use crate::{Record, Registry, Revision, Swap, Update};

/// Anyone can show an unknown token, so a node asks the registry about one at most this often.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);
/// A token that would wait longer for its turn gets none. If it is real, the node hears of it anyway.
const LONGEST_LOOKUP_WAIT: Duration = Duration::from_secs(1);
/// The registry goes through all tokens to find the changed ones, so changes that come together are fetched together.
const CHANGES_INTERVAL: Duration = Duration::from_millis(50);
/// The wall clock may jump, so a connection whose token will expire looks at it this often.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const CONCURRENT_REVOCATIONS: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct TokenRecord {
    hash: TokenHash,
    description: TokenDescription,
}

impl Record for TokenRecord {
    const FOLDER: &str = "tokens/";
    type Key = TokenId;
}

impl TokenRecord {
    /// Whoever has had a node's certificates may have written a record that no revocation would find. It is ignored.
    fn belongs_at(&self, key: &str) -> bool {
        self.description.id == self.hash.id() && self.hash.id().to_string() == key
    }
}

/// All the parts of a node that use one [`Registry`] share these, so what one has heard holds for all.
#[derive(Clone)]
pub struct Tokens(Arc<Following>);

pub(crate) struct Following {
    known: Arc<Known>,
    _task: Task<Infallible>,
}

type Issued = BTreeMap<TokenId, IssuedToken>;

struct IssuedToken {
    hash: TokenHash,
    principal: Arc<Principal>,
    created: Timestamp,
    expires: Option<Timestamp>,
    is_suspended: bool,
    bytes: usize,
}

struct Known {
    env: Env,
    registry: Registry,
    /// Some may have been revoked since.
    issued: watch::Sender<Issued>,
    /// What those take in all.
    bytes: Mutex<usize>,
    /// Changes whenever all of those have been replaced, which is the only way for one to go.
    relisted: watch::Sender<()>,
    /// `issued` has every write up to this one. It is `None` until the registry has been read.
    revision: Mutex<Option<Revision>>,
    gossip: Gossip,
    next_lookup: Mutex<Instant>,
}

impl Tokens {
    /// What each of a client's tokens allows, or allowed until it ended.
    pub fn principals_of(&self, client: &ClientName) -> Vec<Arc<Principal>> {
        let issued = self.0.known.issued.borrow();
        issued.values().map(|it| &it.principal).filter(|it| it.client == *client).cloned().collect()
    }

    pub fn follow(env: &Env, registry: Registry) -> Self {
        let mut shared = registry.tokens.lock();
        let following = Weak::upgrade(&shared).unwrap_or_else(|| {
            let known = Arc::new(Known {
                env: env.clone(),
                registry: registry.clone(),
                issued: Default::default(),
                bytes: Default::default(),
                relisted: Default::default(),
                revision: Default::default(),
                gossip: Gossip::new(env, registry.clone()),
                next_lookup: Mutex::new(env.now()),
            });
            Arc::new(Following { _task: env.spawn(known.clone().run()), known })
        });
        *shared = Arc::downgrade(&following);
        Self(following)
    }

    /// Learns of every revocation that has been made so far. Waits for the registry for as long as it takes.
    pub async fn catch_up(&self) -> Result<()> {
        let Known { registry, gossip, .. } = &*self.0.known;
        let tokens = registry.list_patiently::<TokenRecord>().await?.entries;
        let revoked =
            tokens.iter().filter(|(key, it)| it.value.belongs_at(key) && it.value.description.revoked);
        gossip.note_revoked(revoked.map(|(_, it)| it.value.hash.id()));
        Ok(())
    }

    pub fn gossip(&self) -> &Gossip {
        &self.0.known.gossip
    }

    pub async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.identify(token).await?;
        self.0.known.check_suspension(token.hash().id()).await;
        self.principal(token.hash().id()).ok_or_else(|| Error::Denied(BAD_TOKEN.into()))
    }

    /// What a token stands for, or stood for until it was revoked or expired.
    pub async fn identify(&self, token: &Secret) -> Result<Arc<Principal>> {
        let (hash, known) = (token.hash(), &self.0.known);
        if !known.issued.borrow().contains_key(&hash.id()) {
            known.look_up(hash.id(), |_| true).await?;
        }
        let issued = known.issued.borrow();
        let genuine = issued.get(&hash.id()).filter(|genuine| genuine.hash == hash);
        genuine.map(|it| it.principal.clone()).ok_or_else(|| Error::Denied(BAD_TOKEN.into()))
    }

    /// `None` if the token is revoked or suspended, has expired, or has not been heard of here. No two tokens have the same id.
    pub fn principal(&self, id: TokenId) -> Option<Arc<Principal>> {
        let Known { env, issued, .. } = &*self.0.known;
        let is_good =
            |it: &&IssuedToken| !it.is_suspended && it.expires.is_none_or(|end| env.wall_clock() < end);
        let principal = issued.borrow().get(&id).filter(is_good).map(|token| token.principal.clone());
        principal.filter(|_| !self.gossip().is_revoked(id))
    }

    /// Also returns when the token expires.
    /// A token that a restored registry lacks counts as revoked, since no one could revoke it.
    pub async fn revoked(&self, token: &Secret) {
        let (id, Known { issued, relisted, gossip, .. }) = (token.hash().id(), &*self.0.known);
        let mut relisted = relisted.subscribe();
        tokio::select! {
            biased;
            () = gossip.revoked(id) => {}
            _ = relisted.wait_for(|()| !issued.borrow().contains_key(&id)) => {}
            () = self.0.known.expired(id) => {}
        }
    }

    pub async fn create(
        &self,
        hash: TokenHash,
        principal: Principal,
        lifetime: Option<Duration>,
    ) -> Result<()> {
        let Known { env, registry, .. } = &*self.0.known;
        room::make_room(&self.0.known, room::bytes_of(&principal)).await?;
        let created = env.wall_clock();
        let expires = lifetime.map(|lifetime| created + lifetime);
        let description =
            TokenDescription { id: hash.id(), principal, created, expires, revoked: false, suspended: false };
        match registry.swap(&hash.id(), None, &TokenRecord { hash, description }).await? {
            Swap::Conflict(Some(found)) if found.value.hash != hash => {
                Err(Error::Invalid("another token has the same id; create a new one".into()))
            }
            _ => Ok(()),
        }
    }

    pub async fn list(registry: &Registry) -> Result<Vec<TokenDescription>> {
        let records = registry.list::<TokenRecord>().await?.entries.into_iter();
        Ok(records.filter(|(key, it)| it.value.belongs_at(key)).map(|(_, it)| it.value.description).collect())
    }

    /// Returns the hosts that have not confirmed it. One that registers later learns of it before it serves.
    pub async fn revoke(&self, id: TokenId) -> Result<Vec<NodeName>> {
        let Known { registry, gossip, .. } = &*self.0.known;
        record_revocation(registry, id).await?;
        gossip.note_revoked([id]);
        gossip.find_hosts().await.map_err(Error::in_doubt)?;
        Ok(gossip.tell_all().await)
    }

    /// For a cluster whose hosts are stopped, so that no token can make another meanwhile. Returns how many were good.
    pub async fn revoke_all(registry: &Registry) -> Result<usize> {
        let good = Vec::from_iter(Self::list(registry).await?.into_iter().filter(|token| !token.revoked));
        let revocations = stream::iter(&good).map(|token| record_revocation(registry, token.id));
        let revocations = revocations.buffer_unordered(CONCURRENT_REVOCATIONS).try_collect::<()>();
        revocations.await.map(|()| good.len()).map_err(Error::in_doubt)
    }
}

async fn record_revocation(registry: &Registry, id: TokenId) -> Result<()> {
    update(registry, id, |token| token.revoked = true).await.map(drop)
}

/// Gives the token once the registry has it with the `change`.
async fn update(
    registry: &Registry,
    id: TokenId,
    change: fn(&mut TokenDescription),
) -> Result<TokenDescription> {
    loop {
        let found = registry.get::<TokenRecord>(&id).await?;
        let mut found = found.ok_or_else(|| Error::NotFound(format!("token {id}")))?;
        let before = found.value.description.clone();
        change(&mut found.value.description);
        if found.value.description == before {
            return Ok(before);
        }
        registry.swap(&id, Some(found.revision), &found.value).await?;
    }
}

impl Known {
    async fn run(self: Arc<Self>) -> Infallible {
        tokio::select! {
            biased;
            never = self.follow() => never,
            never = self.gossip.run() => never,
        }
    }

    async fn expired(&self, id: TokenId) {
        let expires = self.issued.borrow().get(&id).and_then(|token| token.expires);
        let Some(end) = expires else { return std::future::pending().await };
        while self.env.wall_clock() < end {
            self.env.sleep(end.since(self.env.wall_clock()).min(EXPIRY_CHECK_INTERVAL)).await;
        }
    }

    /// After a failure it starts afresh, since the registry that answers next may have been restored from a backup.
    async fn follow(&self) -> Infallible {
        let apply = |update| async {
            self.apply(update)?;
            self.env.sleep(CHANGES_INTERVAL).await;
            Ok(())
        };
        keep_following(&self.env, &*self.registry.backend, TokenRecord::FOLDER, apply, || ()).await
    }

    fn apply(&self, Update { is_whole, listing }: Update) -> Result<()> {
        let revision = listing.revision;
        let records = decode_all::<TokenRecord>(listing)?.entries;
        let tokens = self.sift(records.into_iter().map(|(key, record)| (key, record.value)));
        self.learn(tokens, is_whole);
        *self.revision.lock() = Some(revision);
        self.relisted.send_if_modified(|()| is_whole);
        Ok(())
    }

    fn learn(&self, tokens: Issued, is_whole: bool) {
        self.issued.send_modify(|issued| {
            let mut bytes = self.bytes.lock();
            if is_whole {
                (*issued, *bytes) = Default::default();
            }
            for (id, token) in tokens {
                *bytes += token.bytes;
                *bytes -= issued.insert(id, token).map_or(0, |replaced| replaced.bytes);
            }
        });
    }

    /// Returns once the token is known here as `is_wanted`, or the registry has answered.
    async fn look_up(&self, id: TokenId, is_wanted: fn(&IssuedToken) -> bool) -> Result<()> {
        let ask = async {
            let Some(turn) = self.take_turn() else {
                self.env.count("token_lookup_over_limit");
                self.env.sleep(LONGEST_LOOKUP_WAIT).await;
                return Err(Error::Unavailable(
                    "too many unknown tokens are being shown to this node".into(),
                ));
            };
            self.env.sleep_until(turn).await;
            if let Some(found) = self.registry.get::<TokenRecord>(&id).await? {
                let token = self.sift([(id.to_string(), found.value)]);
                self.learn(token, false);
            }
            Ok(())
        };
        let mut issued = self.issued.subscribe();
        tokio::select! {
            biased;
            _ = issued.wait_for(|issued| issued.get(&id).is_some_and(is_wanted)) => Ok(()),
            asked = ask => asked,
        }
    }

    fn take_turn(&self) -> Option<Instant> {
        let (now, mut next) = (self.env.now(), self.next_lookup.lock());
        let turn = Some(now.max(*next)).filter(|turn| *turn <= now + LONGEST_LOOKUP_WAIT)?;
        *next = turn + LOOKUP_INTERVAL;
        Some(turn)
    }

    /// Notes the revocations among these, and returns all that are to be known as issued.
    fn sift(&self, records: impl IntoIterator<Item = (String, TokenRecord)>) -> Issued {
        let records = records.into_iter().filter(|(key, record)| record.belongs_at(key));
        let records = Vec::from_iter(records.map(|(_, record)| record));
        self.gossip.note_revoked(records.iter().filter(|it| it.description.revoked).map(|it| it.hash.id()));
        let entry = |TokenRecord {
                         hash,
                         description: TokenDescription { principal, created, expires, suspended, .. },
                     }| {
            (
                hash.id(),
                IssuedToken {
                    hash,
                    bytes: room::bytes_of(&principal),
                    principal: Arc::new(principal),
                    created,
                    expires,
                    is_suspended: suspended,
                },
            )
        };
        records.into_iter().map(entry).collect()
    }
}
