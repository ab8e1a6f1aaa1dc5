//! The cluster's tokens, of which only hashes are kept.
//!
//! A node follows them in memory, so clients can connect while the registry is away. A token that it does not know
//! makes it look again, so a new one works everywhere at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Error, Principal, Result, Secret, TokenHash, TokenId};
use anabranch_platform::{Backoff, Env, Task};
use anabranch_wire::calls::tokens::TokenDescription;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};

use crate::{Record, Registry, Revision, Swap};

#[derive(Serialize, Deserialize)]
pub(crate) struct TokenRecord {
    hash: TokenHash,
    description: TokenDescription,
}

impl Record for TokenRecord {
    const FOLDER: &str = "tokens/";
    type Key = TokenId;
}

pub struct Tokens {
    known: Arc<Known>,
    _following: Task,
}

struct Known {
    env: Env,
    registry: Registry,
    /// `None` for one that is revoked.
    principals: watch::Sender<BTreeMap<TokenHash, Option<Arc<Principal>>>>,
    /// When the last look began, and what came of it. All who wait share the next, so strangers cost little.
    looked: Mutex<Option<(Instant, Result<Revision>)>>,
}

impl Tokens {
    pub fn follow(env: &Env, registry: Registry) -> Self {
        let (principals, looked) = Default::default();
        let known = Arc::new(Known { env: env.clone(), registry, principals, looked });
        Self { _following: env.spawn(known.clone().follow()), known }
    }

    pub async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>> {
        let hash = token.hash();
        if !self.known.principals.borrow().contains_key(&hash) {
            self.known.look().await?;
        }
        let principal = self.known.principals.borrow().get(&hash).cloned().flatten();
        principal.ok_or_else(|| Error::Denied("the token is unknown, or has been revoked".into()))
    }

    /// `None` if the token is revoked, or has not been heard of here. No two tokens have the same id.
    pub fn principal(&self, id: TokenId) -> Option<Arc<Principal>> {
        let principals = self.known.principals.borrow();
        let (hash, principal) = principals.range(TokenHash::lowest_with(id)..).next()?;
        principal.clone().filter(|_| hash.id() == id)
    }

    pub async fn revoked(&self, token: &Secret) {
        let (hash, mut principals) = (token.hash(), self.known.principals.subscribe());
        principals.wait_for(|principals| principals.get(&hash).is_none_or(Option::is_none)).await.ok();
    }

    pub async fn create(&self, hash: TokenHash, principal: Principal) -> Result<()> {
        let Known { env, registry, .. } = &*self.known;
        let description =
            TokenDescription { id: hash.id(), principal, created: env.wall_clock(), revoked: false };
        match registry.swap(&hash.id(), None, &TokenRecord { hash, description }).await? {
            Swap::Conflict(Some(found)) if found.value.hash != hash => {
                Err(Error::Invalid("another token has the same id; create a new one".into()))
            }
            _ => Ok(()),
        }
    }

    pub async fn list(registry: &Registry) -> Result<Vec<TokenDescription>> {
        let listing = registry.list::<TokenRecord>().await?;
        Ok(listing.entries.into_iter().map(|(_, record)| record.value.description).collect())
    }

    pub async fn revoke(&self, id: TokenId) -> Result<()> {
        let registry = &self.known.registry;
        loop {
            let found = registry.get::<TokenRecord>(&id).await?;
            let mut found = found.ok_or_else(|| Error::NotFound(format!("token {id}")))?;
            if std::mem::replace(&mut found.value.description.revoked, true) {
                return Ok(());
            }
            registry.swap(&id, Some(found.revision), &found.value).await?;
        }
    }
}

impl Known {
    async fn follow(self: Arc<Self>) {
        let mut backoff = Backoff::default();
        loop {
            match async { self.registry.watch::<TokenRecord>(self.look().await?).await }.await {
                Ok(()) => backoff.reset(),
                Err(_) => backoff.wait(&self.env).await,
            }
        }
    }

    /// Learns all that was in the registry when this was called.
    async fn look(&self) -> Result<Revision> {
        let asked = self.env.now();
        let mut looked = self.looked.lock().await;
        if let Some((_, result)) = looked.as_ref().filter(|(began, _)| *began > asked) {
            return result.clone();
        }
        let began = self.env.now();
        let result = self.registry.list::<TokenRecord>().await.map(|listing| {
            let entry = |TokenRecord { hash, description: token }| {
                (hash, (!token.revoked).then(|| Arc::new(token.principal)))
            };
            let principals = listing.entries.into_iter().map(|(_, record)| entry(record.value)).collect();
            self.principals.send_if_modified(|known| {
                let is_news = *known != principals;
                *known = principals;
                is_news
            });
            listing.revision
        });
        looked.insert((began, result)).1.clone()
    }
}
