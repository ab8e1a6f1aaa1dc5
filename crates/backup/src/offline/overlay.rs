//! Shows a cluster its old long-term objects, and sends all that it changes elsewhere.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use anabranch_host::backup::cluster_folder;
use anabranch_model::{ClusterId, Error, Result};
use anabranch_storage::{Listing, LongTerm};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::gaps::Gaps;
use crate::target::Target;

pub struct Overlay {
    old: Arc<dyn LongTerm>,
    /// Where the objects are. It is not `own_folder` if the cluster was once promoted.
    old_folder: String,
    own_folder: String,
    scratch: Arc<dyn LongTerm>,
    /// Those that have been put or deleted.
    changed: Mutex<BTreeSet<String>>,
    gaps: Gaps,
}

impl Overlay {
    pub fn new(
        old: Arc<dyn LongTerm>,
        old_folder: String,
        cluster: ClusterId,
        scratch: Arc<dyn LongTerm>,
        gaps: Gaps,
    ) -> Self {
        Self {
            old,
            old_folder,
            own_folder: cluster_folder(cluster),
            scratch,
            changed: Mutex::default(),
            gaps,
        }
    }

    /// Only containers' objects show. The old badges would tell a host that its registry is not the storage's.
    fn is_old(&self, name: &str) -> bool {
        name.strip_prefix(&self.own_folder).is_some_and(|it| it.starts_with("container-"))
            && !self.changed.lock().contains(name)
    }
}

#[async_trait]
impl LongTerm for Overlay {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        self.changed.lock().insert(name.into());
        let put = self.scratch.put(name, parts).await;
        self.gaps.note_storage_call(name, &put);
        put
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if !self.is_old(name) {
            return self.scratch.get(name, range).await;
        }
        let read = self.old.get(&name.replacen(&self.own_folder, &self.old_folder, 1), range).await;
        self.gaps.note_storage_call(name, &read);
        match read {
            // It then counts as damaged, as a placeholder does, and so its events can be given up.
            Err(Error::NotFound(_)) if self.gaps.are_accepted() => Ok(Bytes::new()),
            read => read,
        }
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        let old = self.old.list(&prefix.replacen(&self.own_folder, &self.old_folder, 1)).await?;
        let mut all = self.scratch.list(prefix).await?;
        let renamed = old
            .into_iter()
            .map(|(name, bytes)| (name.replacen(&self.old_folder, &self.own_folder, 1), bytes));
        all.extend(renamed.filter(|(name, _)| self.is_old(name)));
        Ok(all)
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.changed.lock().insert(name.into());
        self.scratch.delete(name).await
    }
}

/// A wrong choice cannot pass for right, since each object's name has a random part that only its own log knows.
pub async fn find_folder(storage: &Target, cluster: ClusterId, named: Option<&str>) -> Result<String> {
    let wanted = named.map_or(cluster_folder(cluster), |it| format!("{}/", it.trim_end_matches('/')));
    let objects = storage.list("cluster-").await?;
    let folders = BTreeSet::from_iter(objects.keys().filter_map(|it| it.split_inclusive('/').next()));
    match folders.first() {
        _ if folders.contains(wanted.as_str()) => Ok(wanted),
        Some(only) if folders.len() == 1 && named.is_none() => Ok(only.to_string()),
        _ => Err(Error::Invalid(format!(
            "long-term storage has {folders:?}, and no {wanted}. Check --long-term, or name a promoted cluster's folder \
             with --storage-folder"
        ))),
    }
}
