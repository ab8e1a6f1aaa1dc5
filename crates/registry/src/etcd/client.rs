//! The registry's operations as etcd transactions.
//!
//! A key is kept at `/PREFIX/keys/KEY`. Deleting it writes `/PREFIX/deleted/KEY`, so that one read tells whether
//! anything has changed since a revision. A watch therefore never starts in history, which may be compacted.

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use super::members::{Members, NEXT_TRY_AFTER_FAILURE};
use super::messages::{Compare, KeyValue, Operation, Range, Txn, Watch};
use crate::backend::check_size;
use crate::{Backend, Incarnation, Listing, Revision, Swap, Versioned};

/// The revision of an empty etcd. No key has it, and none has a lower one.
const EMPTY_REVISION: u64 = 1;

const KEPT: &str = "keys";
const DELETED: &str = "deleted";

/// The part of `prefix`, if any, that would put its keys among those of a shorter prefix.
pub fn reserved_part(prefix: &str) -> Option<&str> {
    prefix.split('/').skip(1).find(|part| [KEPT, DELETED].contains(part))
}

pub struct Client {
    env: Env,
    members: Members,
    prefix: String,
}

impl Client {
    pub fn new(env: &Env, members: &[Address], prefix: &str) -> Self {
        Self { env: env.clone(), members: Members::new(env, members), prefix: prefix.into() }
    }

    async fn read(&self, range: Range) -> Result<Listing<Bytes>> {
        let reply = self.members.run(&Txn::reading([range])).await?;
        let (revision, root_bytes) = (Revision(reply.header.revision), self.kept("").len());
        let entry =
            |found: KeyValue| (String::from_utf8_lossy(&found.key[root_bytes..]).into(), versioned(found));
        Ok(Listing { entries: reply.found().map(entry).collect(), revision })
    }

    fn kept(&self, key: &str) -> Vec<u8> {
        format!("/{}/{KEPT}/{key}", self.prefix).into()
    }

    fn deleted(&self, key: &str) -> Vec<u8> {
        format!("/{}/{DELETED}/{key}", self.prefix).into()
    }
}

#[async_trait]
impl Backend for Client {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        let reply = self.members.run(&Txn::reading([Range::one(self.kept(key))])).await?;
        Ok(reply.found().next().map(versioned))
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.read(Range::under(self.kept(prefix))).await
    }

    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        self.read(Range::under(self.kept(prefix)).written_from(since.0 + 1)).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        check_size(value.as_ref())?;
        let expected = expected.map_or(0, |revision| revision.0.max(EMPTY_REVISION));
        let txn = Txn {
            compare: vec![Compare::last_written_at(self.kept(key), expected)],
            success: match value {
                Some(value) => vec![Operation::put(self.kept(key), value)],
                None => {
                    vec![Operation::delete(self.kept(key)), Operation::put(self.deleted(key), Bytes::new())]
                }
            },
            failure: vec![Operation::read(Range::one(self.kept(key)))],
        };
        match self.members.run(&txn).await {
            Ok(reply) if reply.succeeded => Ok(Swap::Written(Revision(reply.header.revision))),
            Ok(reply) => Ok(Swap::Conflict(reply.found().next().map(versioned))),
            Err(Error::Unavailable(reason)) => Err(Error::Interrupted(reason)),
            Err(refusal) => Err(refusal),
        }
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        let changed = |prefix| Range::under(prefix).keys_written_from(since.0 + 1);
        let changes = Txn::reading([self.kept(prefix), self.deleted(prefix)].map(changed));
        let probe = Txn::reading([Range::one(self.kept(""))]);
        loop {
            let reply = self.members.run(&changes).await?;
            let watch = Watch::new(Range::under(self.kept(prefix)), reply.header.revision.max(since.0) + 1);
            if reply.found().next().is_some() || self.members.watch(watch, &probe).await {
                return Ok(());
            }
            self.env.sleep(NEXT_TRY_AFTER_FAILURE).await;
        }
    }

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        self.members.incarnations(Txn::reading([Range::one(self.kept(""))]))
    }
}

fn versioned(found: KeyValue) -> Versioned<Bytes> {
    Versioned { value: found.value, revision: Revision(found.mod_revision) }
}
