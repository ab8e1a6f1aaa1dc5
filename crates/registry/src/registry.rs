//! Typed records, and writes whose outcome is always known.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use anabranch_model::{NodeName, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_wire::calls::health::PROBE_PADDING;
use anabranch_wire::rpc::OwnRegistration;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use crate::fork_guard::Gate;
use crate::health::HealthChecks;
use crate::incarnations::KnownIncarnations;
use crate::levels::OwnBuild;
use crate::records::{Drainable, WriteProbe};
use crate::tokens::Following;
use crate::watched::Watches;
use crate::{Backend, Listing, Revision, Session, Swap, Versioned, migration};

/// Takes the place of a deleted record. No record is empty, since each begins with its version.
const TOMBSTONE: Bytes = Bytes::new();

/// A kind of value, kept under `FOLDER` by its key.
pub trait Record: Serialize + DeserializeOwned + Send + Sync + 'static {
    const FOLDER: &str;
    /// It is written before there is a cluster, whose level would say which releases must be able to read it.
    const PRECEDES_CLUSTER: bool = false;
    type Key: Display + Sync + ?Sized;
}

#[derive(Clone)]
pub struct Registry {
    pub(crate) env: Env,
    pub(crate) backend: Arc<dyn Backend>,
    /// The same as `backend`.
    pub(crate) gate: Arc<Gate>,
    pub(crate) watches: Arc<Watches>,
    pub(crate) incarnations: Arc<KnownIncarnations>,
    pub(crate) health_checks: Arc<HealthChecks>,
    /// See [`Tokens`](crate::Tokens).
    pub(crate) tokens: Arc<Mutex<Weak<Following>>>,
    /// The first boot that this process has registered.
    pub(crate) own: OwnRegistration,
    /// `None` unless the process is a node.
    pub(crate) own_build: Option<Arc<OwnBuild>>,
    has_unanswered_write: Arc<AtomicBool>,
}

impl Registry {
    pub fn new(env: &Env, backend: Arc<dyn Backend>) -> Self {
        let gate = Arc::new(Gate::new(env, backend));
        Self {
            env: env.clone(),
            backend: gate.clone(),
            gate,
            watches: Arc::default(),
            incarnations: Arc::default(),
            health_checks: Arc::default(),
            tokens: Arc::default(),
            own: Arc::default(),
            own_build: None,
            has_unanswered_write: Arc::default(),
        }
    }

    pub async fn get<R: Record>(&self, key: &R::Key) -> Result<Option<Versioned<R>>> {
        self.backend.get(&path::<R>(key)).await?.filter(is_record).map(decode).transpose()
    }

    /// As [`Registry::get`], but waits for the registry for as long as it takes.
    pub async fn get_patiently<R: Record>(&self, key: &R::Key) -> Result<Option<Versioned<R>>> {
        self.persevere(|| self.get(key)).await
    }

    /// Every record of one kind. The listing's keys lack the folder.
    pub async fn list<R: Record>(&self) -> Result<Listing<R>> {
        decode_all(self.backend.list(R::FOLDER).await?)
    }

    /// As [`Registry::list`], with only the records that have been written later than `since`.
    pub async fn list_changes<R: Record>(&self, since: Revision) -> Result<Listing<R>> {
        decode_all(self.backend.list_changes(R::FOLDER, since).await?)
    }

    /// As [`Registry::list`], but waits for the registry for as long as it takes.
    pub async fn list_patiently<R: Record>(&self) -> Result<Listing<R>> {
        self.persevere(|| self.list()).await
    }

    /// The names of all nodes that have ever registered, deleted or not. Waits for the registry for as long as it takes.
    pub async fn ever_registered<R: Drainable>(&self) -> Result<BTreeSet<NodeName>> {
        let listing = self.persevere(|| self.backend.list(R::FOLDER)).await?;
        listing.entries.iter().map(|(key, _)| key[R::FOLDER.len()..].parse()).collect()
    }

    /// See [`Session`]. It asks nothing, and changes within seconds of a restart if the process follows any record.
    pub fn session(&self) -> Option<Session> {
        self.backend.session()
    }

    /// Whether the process has certainly been in one session since it was given this one.
    pub fn is_in_session(&self, session: Option<Session>) -> bool {
        session.is_some() && session == self.session()
    }

    /// Compares and sets, trying for as long as it takes to learn the outcome.
    ///
    /// Finding `value` already in place counts as having written it, because the reply to an earlier try may
    /// have been lost. So two writers must never offer equal values: put something random in them.
    /// For the same reason, a conflict may mean that `value` was written, and that another has since replaced it.
    pub async fn swap<R: Record>(
        &self,
        key: &R::Key,
        expected: Option<Revision>,
        value: &R,
    ) -> Result<Swap<R>> {
        Ok(match self.swap_encoded(key, expected, value).await? {
            Swap::Written(revision) => Swap::Written(revision),
            Swap::Conflict(found) => Swap::Conflict(found.filter(is_record).map(decode).transpose()?),
        })
    }

    /// Writes a record over whatever is there. Waits for the registry for as long as it takes.
    pub async fn put<R: Record>(&self, key: &R::Key, value: &R) -> Result<()> {
        let path = path::<R>(key);
        let mut found = self.persevere(|| self.backend.get(&path)).await?;
        while let Swap::Conflict(later) = self.swap_encoded(key, found.map(|it| it.revision), value).await? {
            found = later;
        }
        Ok(())
    }

    async fn swap_encoded<R: Record>(
        &self,
        key: &R::Key,
        expected: Option<Revision>,
        value: &R,
    ) -> Result<Swap<Bytes>> {
        let (path, bytes) = (path::<R>(key), Bytes::from(migration::encode(self.env.level(), value)?));
        let write = || {
            self.has_unanswered_write.store(true, Relaxed);
            self.backend.swap(&path, expected, Some(bytes.clone()))
        };
        let outcome = self.persevere(write).await?;
        self.has_unanswered_write.store(false, Relaxed);
        Ok(match outcome {
            Swap::Conflict(Some(found)) if found.value == bytes => {
                self.env.count("registry_write_found_in_place");
                Swap::Written(found.revision)
            }
            outcome => outcome,
        })
    }

    /// Whether a write has been sent, through this or a clone, since the last that was answered.
    pub fn has_unanswered_write(&self) -> bool {
        self.has_unanswered_write.load(Relaxed)
    }

    /// Waits until the registry has answered a write by `node` that changes nothing of importance.
    pub async fn probe_writes(&self, node: &NodeName) {
        let mut backoff = Backoff::default();
        let write = || async {
            let expected = self.backend.get(&path::<WriteProbe>(node)).await?.map(|found| found.revision);
            let probe = WriteProbe { nonce: self.env.random(), padding: PROBE_PADDING.to_vec() };
            self.swap_encoded(node, expected, &probe).await
        };
        while write().await.is_err() {
            backoff.wait(&self.env).await;
        }
    }

    /// Writes the record of a node that has started, over any earlier one. A drain outlasts that.
    pub async fn register<R: Drainable>(&self, name: &NodeName, mut record: R) -> Result<()> {
        let path = path::<R>(name);
        let mut found = self.persevere(|| self.backend.get(&path)).await?;
        loop {
            let expected = found.as_ref().map(|found| found.revision);
            let earlier = found.filter(is_record).map(decode::<R>).transpose()?;
            *record.draining() = earlier.is_some_and(|mut earlier| *earlier.value.draining());
            match self.swap_encoded(name, expected, &record).await? {
                Swap::Written(_) => return Ok(()),
                Swap::Conflict(later) => found = later,
            }
        }
    }

    /// Deletes a node's record unless it has been written since `revision`, and tells whether it is gone.
    ///
    /// It leaves a tombstone, or a late copy of the node's first registration would again find nothing in its way.
    pub async fn delete<R: Record<Key = NodeName>>(
        &self,
        name: &NodeName,
        revision: Revision,
    ) -> Result<bool> {
        let path = path::<R>(name);
        let swap = self.persevere(|| self.backend.swap(&path, Some(revision), Some(TOMBSTONE))).await?;
        Ok(!matches!(swap, Swap::Conflict(Some(found)) if is_record(&found)))
    }

    /// Waits until some record of this kind has changed since `revision`. It may return early.
    pub async fn watch<R: Record>(&self, revision: Revision) -> Result<()> {
        self.backend.watch(R::FOLDER, revision).await
    }

    /// Waits until this record has changed since `revision`. It may return early.
    pub async fn watch_one<R: Record>(&self, key: &R::Key, revision: Revision) -> Result<()> {
        self.backend.watch(&path::<R>(key), revision).await
    }

    pub(crate) async fn persevere<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut backoff = Backoff::default();
        let mut warned = false;
        loop {
            match attempt().await {
                Err(error) if !error.is_refusal() => {
                    if !std::mem::replace(&mut warned, true) {
                        tracing::warn!(%error, "waiting for the registry");
                    }
                    backoff.wait(&self.env).await;
                }
                settled => return settled,
            }
        }
    }
}

pub(crate) fn is_record(stored: &Versioned<Bytes>) -> bool {
    stored.value != TOMBSTONE
}

pub(crate) fn path<R: Record>(key: &R::Key) -> String {
    format!("{}{key}", R::FOLDER)
}

pub(crate) fn decode_all<R: Record>(Listing { entries, revision }: Listing<Bytes>) -> Result<Listing<R>> {
    let entries = entries.into_iter().filter(|(_, value)| is_record(value));
    let entries = entries.map(|(key, value)| Ok((key[R::FOLDER.len()..].into(), decode(value)?)));
    Ok(Listing { entries: entries.collect::<Result<_>>()?, revision })
}

/// It warns, since those who follow the registry try again after any error, and this one will not pass.
fn decode<R: Record>(stored: Versioned<Bytes>) -> Result<Versioned<R>> {
    let warn = |error: &_| tracing::warn!(%error, folder = R::FOLDER, "cannot read a record in the registry");
    let value = migration::decode(&stored.value).inspect_err(warn)?;
    Ok(Versioned { value, revision: stored.revision })
}
