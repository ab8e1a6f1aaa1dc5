//! The registry's operations as etcd transactions.
//!
//! A key is kept at `/PREFIX/keys/KEY`. Deleting it writes `/PREFIX/deleted/KEY`, so that one read tells whether
//! anything has changed since a revision. A watch therefore never starts in history, which may be compacted.

use std::collections::BTreeMap;

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::members::Members;
use super::messages::{Compare, Event, KeyValue, Operation, Range, Txn, Watch};
use crate::backend::check_size;
use crate::{
    Backend, Incarnation, Listing, MemberId, Membership, RegistryHealth, Revision, Session, Swap, Update,
    Versioned,
};

/// The revision of an empty etcd. No key has it, and none has a lower one.
const EMPTY_REVISION: u64 = 1;

const KEPT: &str = "keys";
const DELETED: &str = "deleted";

/// The part of `prefix`, if any, that would put its keys among those of a shorter prefix.
pub fn reserved_part(prefix: &str) -> Option<&str> {
    prefix.split('/').skip(1).find(|part| [KEPT, DELETED].contains(part))
}

pub struct Client {
    members: Members,
    prefix: String,
}

impl Client {
    /// `home` is the place among `members` of the one in this process's zone.
    pub fn new(env: &Env, members: &[Address], home: Option<usize>, prefix: &str) -> Self {
        let absent_key = Range::one(format!("/{prefix}/{KEPT}/").into());
        Self { members: Members::new(env, members, home, absent_key), prefix: prefix.into() }
    }

    async fn read(&self, range: Range) -> Result<Listing<Bytes>> {
        let reply = self.members.run(&Txn::reading([range])).await?;
        let revision = Revision(reply.header.revision);
        Ok(Listing { entries: reply.found().map(|found| self.entry(found)).collect(), revision })
    }

    fn entry(&self, found: KeyValue) -> (String, Versioned<Bytes>) {
        let key = found.key.get(self.kept("").len()..).unwrap_or_default();
        (String::from_utf8_lossy(key).into(), versioned(found))
    }

    /// Events come in the order of their revisions. The registry's records are never deleted, so if a key is, its
    /// follower can afford to start again.
    fn update(&self, events: Vec<Event>) -> Result<Update> {
        if events.iter().any(|event| event.is_deletion) {
            return Err(Error::Unavailable("a key has been deleted from the registry".into()));
        }
        let revision = Revision(events.last().expect("a batch has events").changed.mod_revision);
        let latest = BTreeMap::from_iter(events.into_iter().map(|event| self.entry(event.changed)));
        Ok(Update { is_whole: false, listing: Listing { entries: Vec::from_iter(latest), revision } })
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
        let session = self.members.session();
        let reply = self.members.run(&changes).await?;
        let watch = Watch::new(Range::under(self.kept(prefix)), reply.header.revision + 1);
        // A registry that is behind `since` has been restored, which changes everything.
        if reply.header.revision < since.0 || reply.found().next().is_some() {
            return Ok(());
        }
        self.members.watch(session, watch).try_next().await.map(drop)
    }

    /// It takes two requests, however many changes follow, since etcd's events carry the values.
    fn follow<'a>(&'a self, prefix: &'a str) -> BoxStream<'a, Result<Update>> {
        let start = async move {
            let session = self.members.session();
            let listing = self.list(prefix).await?;
            let watch = Watch::new(Range::under(self.kept(prefix)), listing.revision.0 + 1);
            let changes = self.members.watch(session, watch).map(|events| self.update(events?));
            Ok::<_, Error>(stream::iter([Ok(Update { is_whole: true, listing })]).chain(changes))
        };
        stream::once(start).try_flatten().boxed()
    }

    fn session(&self) -> Option<Session> {
        Some(self.members.session())
    }

    async fn count_writes(&self, prefix: &str) -> Result<Vec<(Bytes, u64)>> {
        let reply = self.members.run(&Txn::reading([Range::under(self.kept(prefix))])).await?;
        Ok(reply.found().map(|found| (found.value, found.version)).collect())
    }

    async fn probe_members(&self) -> Membership {
        self.members.probe().await
    }

    fn connected_members(&self) -> Vec<MemberId> {
        self.members.connected()
    }

    fn health(&self) -> RegistryHealth {
        self.members.health()
    }

    fn begun_incarnations(&self) -> Vec<Incarnation> {
        self.members.begun_incarnations()
    }

    async fn serving_incarnation(&self) -> Result<Option<Incarnation>> {
        Ok(self.members.serving_incarnation())
    }

    fn is_vouched_for_by(&self, lasting: &[Incarnation]) -> bool {
        self.members.is_vouched_for_by(lasting)
    }

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        self.members.incarnations()
    }
}

fn versioned(found: KeyValue) -> Versioned<Bytes> {
    Versioned { value: found.value, revision: Revision(found.mod_revision) }
}
