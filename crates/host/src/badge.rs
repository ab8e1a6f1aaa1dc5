//! Keeps a host from changing long-term storage that is not its cluster's.
//!
//! A host that was given another folder, or the file stores in another order, would put objects where no other host
//! looks, and then truncate the log. So the first host leaves a badge, which is a few small objects, and notes that in
//! the registry. Until a host has found them it puts and deletes nothing, and if they are missing it stops.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::Badge;
use anabranch_registry::{Registry, Swap};
use anabranch_storage::LongTerm;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::SetOnce;

pub(crate) struct Badged {
    storage: Arc<dyn LongTerm>,
    is_found: SetOnce<()>,
}

impl Badged {
    pub fn new(storage: Arc<dyn LongTerm>) -> Self {
        Self { storage, is_found: SetOnce::new() }
    }

    /// Waits for the storage and the registry for as long as it takes.
    pub async fn find_badge(&self, env: &Env, registry: &Registry) -> Result<()> {
        let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
        loop {
            match self.try_to_find(env, registry).await {
                Ok(()) => break,
                Err(Error::NotFound(what)) => {
                    return Err(Error::Invalid(format!(
                        "this is not the cluster's long-term storage, since it lacks {what}; give --long-term as the \
                         other hosts have it, or see \"Other long-term storage\" in the runbook"
                    )));
                }
                Err(error) => tracing::warn!(%error, "cannot look for the storage's badge yet"),
            }
            backoff.wait(env).await;
        }
        self.is_found.set(()).expect("it is looked for once");
        Ok(())
    }

    async fn try_to_find(&self, env: &Env, registry: &Registry) -> Result<()> {
        let badge = match registry.get::<Badge>(Badge::KEY).await? {
            Some(found) => found.value,
            None => self.leave_badge(env, registry).await?,
        };
        let look = async |name: &String| self.storage.get(name, 0..1).await;
        try_join_all(self.objects_of(badge).iter().map(look)).await.map(drop)
    }

    /// Gives the badge that counts, which is another host's if that was first.
    async fn leave_badge(&self, env: &Env, registry: &Registry) -> Result<Badge> {
        let badge = Badge(env.random());
        let put = async |name: &String| self.storage.put(name, vec![Bytes::from_static(b"\n")]).await;
        try_join_all(self.objects_of(badge).iter().map(put)).await?;
        Ok(match registry.swap(Badge::KEY, None, &badge).await? {
            Swap::Conflict(Some(first)) => first.value,
            Swap::Written(_) | Swap::Conflict(None) => badge,
        })
    }

    fn objects_of(&self, Badge(number): Badge) -> Vec<String> {
        self.storage.name_in_each_place(&format!("badge-{number:016x}"))
    }
}

#[async_trait]
impl LongTerm for Badged {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        self.put_with_checksums(name, parts, &[]).await
    }

    async fn put_with_checksums(&self, name: &str, parts: Vec<Bytes>, checksums: &[Checksum]) -> Result<()> {
        self.is_found.wait().await;
        self.storage.put_with_checksums(name, parts, checksums).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.storage.get(name, range).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        self.storage.list(prefix).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.is_found.wait().await;
        self.storage.delete(name).await
    }
}
