//! A cluster's own part of long-term storage, which is all that its hosts can reach.
//!
//! Every name is put under `cluster-ID/` here, and nowhere else is storage called. So a cluster cannot read, list,
//! overwrite or delete another's objects, whatever storage they share.
//!
//! A host that was given another folder, or the file stores in another order, would still put objects where no other
//! host looks, and then truncate the log. So the first host leaves a badge, which is a small object in each of the
//! storage's places, and notes that in the registry. A host puts, gets and deletes nothing in a place until it has
//! found the badge there, and if any is missing it stops.

use std::ops::Range;
use std::sync::Arc;

use anabranch_model::{Checksum, ClusterId, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::Badge;
use anabranch_registry::{Registry, Swap};
use anabranch_storage::{Listing, LongTerm};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::SetOnce;

use crate::tuning::{LONGEST_STORAGE_RETRY_PAUSE, POLL_INTERVAL};

const BADGES: &str = "badges/";

pub(crate) struct Badged {
    storage: Arc<dyn LongTerm>,
    folder: String,
    /// The badge's object, once it has been found. By place, so that one which is down holds up no other.
    is_found: Vec<SetOnce<String>>,
}

impl Badged {
    pub fn new(storage: Arc<dyn LongTerm>, cluster: ClusterId) -> Self {
        let is_found = storage.name_in_each_place("").iter().map(|_| SetOnce::new()).collect();
        Self { storage, folder: format!("cluster-{cluster}/"), is_found }
    }

    /// Waits for the storage and the registry for as long as it takes.
    pub async fn find_badge(&self, env: &Env, registry: &Registry) -> Result<()> {
        let own = Badge(env.random());
        let badge = persist(env, || self.agree_on_badge(registry, own)).await?;
        let find = async |name: &String| {
            persist(env, || self.storage.get(name, 0..1)).await?;
            self.is_found_beside(name).set(name.clone()).expect("it is looked for once");
            Ok(())
        };
        let objects = self.objects_of(badge);
        try_join_all(objects.iter().map(find)).await?;
        if let Err(error) = self.delete_badges_except(&objects).await {
            tracing::info!(%error, "leaving unused badges to the next host that starts");
        }
        Ok(())
    }

    /// Shows that every place can be reached.
    pub async fn read_badge(&self) -> Result<()> {
        let read = async |place: &SetOnce<String>| self.storage.get(place.wait().await, 0..1).await;
        try_join_all(self.is_found.iter().map(read)).await.map(drop)
    }

    /// Hosts that start together each leave a badge, and the registry names only one.
    async fn delete_badges_except(&self, kept: &[String]) -> Result<()> {
        for name in self.storage.list(&self.full_name(BADGES)).await?.into_keys() {
            if !kept.contains(&name) {
                self.storage.delete(&name).await?;
            }
        }
        Ok(())
    }

    /// Gives the badge that counts, which is another host's if that was first.
    async fn agree_on_badge(&self, registry: &Registry, own: Badge) -> Result<Badge> {
        if let Some(first) = registry.get::<Badge>(Badge::KEY).await? {
            return Ok(first.value);
        }
        let put = async |name: &String| self.storage.put(name, vec![Bytes::from_static(b"\n")]).await;
        try_join_all(self.objects_of(own).iter().map(put)).await?;
        Ok(match registry.swap(Badge::KEY, None, &own).await? {
            Swap::Conflict(Some(first)) => first.value,
            Swap::Written(_) | Swap::Conflict(None) => own,
        })
    }

    fn objects_of(&self, Badge(number): Badge) -> Vec<String> {
        self.storage.name_in_each_place(&self.full_name(&format!("{BADGES}{number:016x}")))
    }

    fn full_name(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    fn is_found_beside(&self, full_name: &str) -> &SetOnce<String> {
        &self.is_found[self.storage.place_of(full_name)]
    }
}

/// Tries until there is an answer. "Not found" is one.
async fn persist<T, F: Future<Output = Result<T>>>(env: &Env, attempt: impl Fn() -> F) -> Result<T> {
    let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_STORAGE_RETRY_PAUSE);
    loop {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            Err(Error::NotFound(what)) => {
                return Err(Error::Invalid(format!(
                    "this is not the cluster's long-term storage, since it lacks {what}; give --long-term as the \
                     other hosts have it, or see \"Other long-term storage\" in the runbook"
                )));
            }
            Err(error @ Error::WrongVersion { .. }) => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot look for the storage's badge yet"),
        }
        backoff.wait(env).await;
    }
}

#[async_trait]
impl LongTerm for Badged {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        self.put_with_checksums(name, parts, &[]).await
    }

    async fn put_with_checksums(&self, name: &str, parts: Vec<Bytes>, checksums: &[Checksum]) -> Result<()> {
        let name = &self.full_name(name);
        self.is_found_beside(name).wait().await;
        self.storage.put_with_checksums(name, parts, checksums).await
    }

    /// This does not wait, since a read holds a turn that reads from other places need.
    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let name = &self.full_name(name);
        if !self.is_found_beside(name).initialized() {
            return Err(Error::Unavailable(
                "the host has not found its long-term storage's badge yet".into(),
            ));
        }
        self.storage.get(name, range).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        let objects = self.storage.list(&self.full_name(prefix)).await?;
        let within = |(name, bytes): (String, u64)| Some((name.strip_prefix(&self.folder)?.into(), bytes));
        Ok(objects.into_iter().filter_map(within).collect())
    }

    async fn delete(&self, name: &str) -> Result<()> {
        let name = &self.full_name(name);
        self.is_found_beside(name).wait().await;
        self.storage.delete(name).await
    }
}

#[cfg(test)]
mod tests;
