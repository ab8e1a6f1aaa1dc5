//! Looks for the objects of a container that this host need not own, by its `manifest` and its log's later `listings`.

use std::collections::BTreeMap;

use anabranch_ledger::{LogClient, LogTail};
use anabranch_model::{ContainerId, Error, LogId, Lsn, Result};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::ObjectManifest;
use anabranch_storage::LongTerm;

use super::object::ObjectName;
use super::object_set::{ObjectId, ObjectSet};
use super::sizes::find_cut_short;
use crate::state::{Record, State};
use crate::tuning::{MOST_MANIFEST_RANGES, POLL_INTERVAL};

/// What a host has seen of a container's objects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Whole,
    /// None is missing, but the manifest has no room for all, or was never written.
    Inconclusive,
    Lacks(String),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// The check fails if the log cannot be read. On other occasions it then goes by the manifest alone, so that one
    /// container without a quorum does not stop the tiering of all.
    StorageReplaced,
    OwnerInDoubt,
    /// A growing log is not read. Its owner is running, and so the storage has not been moved while all hosts were stopped.
    HostStarted,
}

pub(crate) struct OutsideCheck<'a> {
    pub env: &'a Env,
    pub registry: &'a Registry,
    pub logs: &'a LogClient,
    pub storage: &'a dyn LongTerm,
}

/// Each with its entry.
type Listed = Vec<(Lsn, ObjectId)>;

impl OutsideCheck<'_> {
    pub async fn look_for_objects(&self, id: ContainerId, occasion: Occasion) -> Result<Finding> {
        self.env.count("objects_checked_from_outside");
        // The log is found first. Whatever has been truncated by then is in the manifest.
        let tail = self.find_tail(id, occasion).await;
        let manifest = self.manifest(id).await?;
        let later = match listed_since(tail, position_of(&manifest)).await {
            Err(error) if occasion == Occasion::StorageReplaced => return Err(error),
            later => later.unwrap_or_default(),
        };
        let is_complete = manifest.as_ref().is_some_and(|it| it.objects.len() < MOST_MANIFEST_RANGES);
        let all_found = if is_complete { Finding::Whole } else { Finding::Inconclusive };
        let wanted = named_by(&manifest, &later);
        if wanted.is_empty() {
            return Ok(all_found);
        }
        let mut listed = ObjectName::list(self.storage, id).await?;
        let is_foreign = |name: &ObjectName| {
            name.maker
                .nonce
                .zip(manifest.as_ref())
                .is_some_and(|(nonce, it)| it.foreign_makers.contains(&nonce))
        };
        listed.retain(|(name, _)| wanted.contains(&name.id()) && !is_foreign(name));
        // Once a number has been recorded, no later owner uses it. So of several objects, the latest maker's counts.
        listed.sort_by_key(|(name, _)| name.maker);
        let mut present = BTreeMap::from_iter(listed.into_iter().map(|it| (it.0.id(), it)));
        for name in find_cut_short(self.storage, &Vec::from_iter(present.values().copied())).await? {
            present.remove(&name.id());
        }
        let mut missing = wanted.objects().filter(|object| !present.contains_key(object)).peekable();
        if missing.peek().is_none() {
            return Ok(all_found);
        }
        // The owner may have deleted them meanwhile.
        let still_wanted = named_by(&self.manifest(id).await?, &later);
        let first = missing.find(|object| still_wanted.contains(object));
        Ok(first.map_or(all_found, |object| Finding::Lacks(format!("{}*", ObjectName::stem(id, object)))))
    }

    async fn manifest(&self, id: ContainerId) -> Result<Option<ObjectManifest>> {
        Ok(self.registry.get::<ObjectManifest>(&id).await?.map(|it| it.value))
    }

    async fn find_tail(&self, id: ContainerId, occasion: Occasion) -> Result<Option<LogTail<'_>>> {
        let find = || LogTail::find(self.logs, LogId::Container(id));
        match find().await? {
            Some(before) if occasion == Occasion::HostStarted => {
                self.env.sleep(POLL_INTERVAL).await;
                Ok(find().await?.filter(|it| it.end == before.end))
            }
            tail => Ok(tail),
        }
    }
}

async fn listed_since(tail: Result<Option<LogTail<'_>>>, position: Lsn) -> Result<Listed> {
    let (Some(tail), mut listed) = (tail?, Listed::new()) else { return Ok(Listed::new()) };
    let visit = |lsn, record| {
        if let Record::Listed { stream, object } = record {
            listed.push((lsn, (stream, object)));
        }
    };
    let read = tail.for_each_record::<State>(position, visit).await;
    read.map(|()| listed)
        .map_err(|reason| Error::Unavailable(format!("cannot read a container's log ({reason})")))
}

fn position_of(manifest: &Option<ObjectManifest>) -> Lsn {
    manifest.as_ref().map_or(Lsn(0), |it| it.position)
}

fn named_by(manifest: &Option<ObjectManifest>, listed: &Listed) -> ObjectSet {
    let later = listed.iter().filter(|(lsn, _)| *lsn >= position_of(manifest));
    let later = later.map(|&(_, (stream, number))| (stream, number.0..number.0 + 1));
    manifest.iter().flat_map(|it| it.objects.clone()).chain(later).collect()
}
