//! What a store must offer to serve as the registry.

use std::collections::BTreeMap;

use anabranch_model::{Address, Error, Result};
use anabranch_wire::calls::registry::{
    Incarnation, Listing, MemberId, RegistryFault, RegistryHealth, Revision, Swap, Versioned,
};
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};

/// Well within what etcd takes in one request.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

/// Names the connection that a process's requests take. If it is the same at two moments, all the requests between them were
/// answered over one unbroken connection, and so by a registry that was not restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session(pub(crate) u64);

/// The store needs most of its members.
#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// By the store's own count, which includes any that this process was not told of.
    pub size: usize,
    /// Those that have just answered.
    pub serving: BTreeMap<MemberId, Address>,
    pub faults: Vec<(Address, RegistryFault)>,
}

/// News of the keys under a prefix. After it, their follower has every write up to the listing's revision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// It has all the keys, and replaces what came before. Otherwise it has those that were written since.
    pub is_whole: bool,
    pub listing: Listing<Bytes>,
}

/// Every operation is linearizable, and fails within a few seconds if the store cannot answer.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>>;

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>>;

    /// Lists the keys that have been written later than `since`. It does not show deletions.
    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        let mut listing = self.list(prefix).await?;
        listing.entries.retain(|(_, entry)| entry.revision > since);
        Ok(listing)
    }

    /// Writes `value`, or deletes for `None`, if the key was last written at `expected`, or is absent for `None`.
    ///
    /// After an error of unknown outcome, the write may still take effect at any later time. It may also be sent
    /// more than once, and so conflict with itself. [`Registry::swap`](crate::Registry::swap) allows for both.
    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>>;

    /// Waits until a key under `prefix` has been written or deleted later than `since`. It may return early.
    async fn watch(&self, prefix: &str, since: Revision) -> Result<()>;

    /// Gives the keys under `prefix`, and then their changes. It ends with an error when it may have missed one, as it
    /// may if the store was restored.
    fn follow<'a>(&'a self, prefix: &'a str) -> BoxStream<'a, Result<Update>> {
        let session = self.session();
        let next = move |seen: Option<Revision>| async move {
            if let Some(since) = seen {
                require_session(session, self.session())?;
                self.watch(prefix, since).await?;
                let listing = self.list_changes(prefix, since).await?;
                require_session(session, self.session())?;
                // A change that shows no key was a deletion.
                if !listing.entries.is_empty() {
                    return Ok(Update { is_whole: false, listing });
                }
            }
            Ok(Update { is_whole: true, listing: self.list(prefix).await? })
        };
        let step = move |seen| async move {
            let update: Update = next(seen).await?;
            let seen = Some(update.listing.revision);
            Ok(Some((update, seen)))
        };
        stream::try_unfold(None, step).boxed()
    }

    /// `None` if it cannot tell. Callers then check what they depend on again and again.
    fn session(&self) -> Option<Session> {
        None
    }

    /// Each value under `prefix`, with a number that every write of its key raises by one, whoever makes it.
    /// The numbers can be compared within one incarnation.
    async fn count_writes(&self, _prefix: &str) -> Result<Vec<(Bytes, u64)>> {
        Ok(Vec::new())
    }

    /// What the store's answers have shown so far. It asks nothing.
    fn health(&self) -> RegistryHealth {
        RegistryHealth::default()
    }

    /// Asks every member whether it is in touch with a quorum.
    async fn probe_members(&self) -> Membership {
        Membership::default()
    }

    /// The members that this process could move to. It asks nothing.
    fn connected_members(&self) -> Vec<MemberId> {
        Vec::new()
    }

    /// The incarnation that the present session leads to, or `None` if the backend can never tell. It may be asked only
    /// after some request has been answered.
    async fn serving_incarnation(&self) -> Result<Option<Incarnation>> {
        Ok(None)
    }

    /// One incarnation for each member, if they are known without asking. Any other has ended, and these may have too.
    fn begun_incarnations(&self) -> Vec<Incarnation> {
        Vec::new()
    }

    /// Asks the store for its present incarnations, and gives each as it is learnt. It gives none if it cannot tell.
    ///
    /// If two calls give the same one, in any processes, the server that it stands for has not been restarted between them.
    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        Box::pin(stream::empty())
    }

    /// Whether the store can have forgotten nothing in a time through which all of these have lasted.
    fn is_vouched_for_by(&self, lasting: &[Incarnation]) -> bool {
        !lasting.is_empty()
    }
}

pub(crate) fn require_session(began: Option<Session>, now: Option<Session>) -> Result<()> {
    if began != now {
        return Err(Error::Unavailable("the connection to the registry has been replaced".into()));
    }
    Ok(())
}

pub(crate) fn check_size(value: Option<&Bytes>) -> Result<()> {
    Error::require_size("a registry value", value.map_or(0, Bytes::len), MAX_VALUE_BYTES)
}
