//! Tokens and quotas as hosts have them in memory, so that no backup need wait for the registry.
//!
//! A revocation succeeds only once every host has it, so any host's copy has all that were confirmed.

use std::collections::BTreeMap;

use anabranch_model::{Checksum, Error, Result, codec};
use anabranch_wire::calls::backup::{AccessRecords, KnownAccess};
use anabranch_wire::calls::tokens::TokenDescription;
use bytes::Bytes;

use super::{Known, TokenRecord, Tokens};
use crate::quotas::{self, QuotaRecord};
use crate::registry::path;
use crate::{Revision, Versioned, migration};

impl Tokens {
    /// Changes with every new token, revocation, resumption or change of quotas, even if this node has not heard of that yet.
    pub async fn confirmed_digest(&self) -> Result<Checksum> {
        let (registry, heard) = (&self.0.known.registry, self.0.known.revision.lock().unwrap_or_default());
        let (unheard, quotas) = futures::try_join!(
            registry.list_changes::<TokenRecord>(heard),
            registry.get::<QuotaRecord>(quotas::KEY)
        )?;
        let unheard = unheard.entries.iter().map(|(_, it)| it.revision).max();
        Ok(self.digest_with([unheard, quotas.map(|it| it.revision)]))
    }

    /// It asks the registry nothing. It gives `None` if its digest is `known`.
    pub fn known_access(&self, known: &[Checksum]) -> Result<Option<KnownAccess>> {
        let Known { env, registry, issued, revision, gossip, .. } = &*self.0.known;
        let watched = registry.follow_one::<QuotaRecord>(quotas::KEY);
        let view = watched.view();
        if !view.is_read() || revision.lock().is_none() {
            return Err(Error::Unavailable("this host has yet to read the tokens and quotas".into()));
        }
        let digest = self.digest_with([None, view.only().map(|it| it.revision)]);
        if known.contains(&digest) {
            return Ok(None);
        }
        let mut access = KnownAccess { digest, tokens: Vec::new(), quotas: None };
        for (&id, token) in issued.borrow().iter() {
            let (principal, created, expires) = ((*token.principal).clone(), token.created, token.expires);
            let (revoked, suspended) = (gossip.is_revoked(id), token.is_suspended);
            let description = TokenDescription { id, principal, created, expires, revoked, suspended };
            let record = migration::encode(env.level(), &TokenRecord { hash: token.hash, description })?;
            access.tokens.push((path::<TokenRecord>(&id), record.into()));
        }
        if let Some(Versioned { value, revision }) = view.only() {
            access.quotas =
                Some(Versioned { value: migration::encode(env.level(), value)?.into(), revision: *revision });
        }
        Ok(Some(access))
    }

    fn digest_with(&self, revisions: [Option<Revision>; 2]) -> Checksum {
        let ids = Vec::from_iter(self.0.known.issued.borrow().iter().map(|(id, it)| (*id, it.is_suspended)));
        let tokens = Vec::from_iter(ids.into_iter().map(|it| (it, self.gossip().is_revoked(it.0))));
        Checksum::of(&codec::encode(&(tokens, revisions)))
    }
}

/// Several hosts' copies together. A revocation wins, then a resumption, and so do the latest quotas.
#[derive(Default)]
pub struct MergedAccess {
    pub digests: Vec<Checksum>,
    tokens: BTreeMap<String, Bytes>,
    quotas: Option<Versioned<Bytes>>,
}

impl MergedAccess {
    pub fn add(&mut self, KnownAccess { digest, tokens, quotas }: KnownAccess) -> Result<()> {
        let stage = |record: &Bytes| {
            migration::decode::<TokenRecord>(record)
                .map(|it| (it.description.revoked, !it.description.suspended))
        };
        for (key, record) in tokens {
            match self.tokens.get(&key) {
                Some(merged) if *merged == record || stage(merged)? >= stage(&record)? => {}
                _ => drop(self.tokens.insert(key, record)),
            }
        }
        self.quotas = self.quotas.take().into_iter().chain(quotas).max_by_key(|it| it.revision);
        self.digests.extend(Some(digest).filter(|it| !self.digests.contains(it)));
        Ok(())
    }

    pub fn records(&self) -> AccessRecords {
        let quotas = self.quotas.as_ref().map(|it| (path::<QuotaRecord>(quotas::KEY), it.value.clone()));
        self.tokens.clone().into_iter().chain(quotas).collect()
    }
}
