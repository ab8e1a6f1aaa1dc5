//! Looks for the objects of a container that this host need not own, by its `manifest` and its log's later `listings`.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_container_state::object::{ObjectName, is_cut_short};
use anabranch_container_state::object_set::{ObjectId, ObjectSet};
use anabranch_container_state::{Record, State};
use anabranch_ledger::{LogClient, LogTail};
use anabranch_model::{ContainerId, Error, LogId, Lsn, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::Registry;
use anabranch_registry::records::ObjectManifest;
use anabranch_storage::LongTerm;
use parking_lot::Mutex;

use super::sizes::{self, Survey, list_objects, survey};
use crate::tuning::{
    LONGEST_STORAGE_RETRY_PAUSE, LONGEST_WAIT_FOR_CHECK, MOST_MANIFEST_RANGES, POLL_INTERVAL,
};

/// What a host has seen of a container's objects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Whole,
    /// None is missing, but the manifest has no room for all, or was never written, or some cannot be read.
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
    /// The containers of which a read has hung. None is made again, since each may hold one of the storage's threads.
    pub hung: Mutex<BTreeSet<ContainerId>>,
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
        let mut listed = list_objects(self.storage, id).await?;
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
        present.retain(|_, (_, bytes)| !is_cut_short(*bytes));
        let unlisted = wanted.objects().filter(|object| !present.contains_key(object)).collect();
        if let Some(lack) = self.lack_among(id, unlisted, &later).await? {
            return Ok(lack);
        }
        let Some(cut_short) = self.find_cut_short(id, &Vec::from_iter(present.into_values())).await? else {
            return Ok(Finding::Inconclusive);
        };
        Ok(self
            .lack_among(id, cut_short.iter().map(ObjectName::id).collect(), &later)
            .await?
            .unwrap_or(all_found))
    }

    /// The owner may have deleted them meanwhile.
    async fn lack_among(
        &self,
        id: ContainerId,
        missing: Vec<ObjectId>,
        later: &Listed,
    ) -> Result<Option<Finding>> {
        if missing.is_empty() {
            return Ok(None);
        }
        let still_wanted = named_by(&self.manifest(id).await?, later);
        let first = missing.into_iter().find(|object| still_wanted.contains(object));
        Ok(first.map(|object| Finding::Lacks(format!("{}*", ObjectName::stem(id, object)))))
    }

    /// `None` if some read keeps failing, or hangs, while the storage answers listings.
    async fn find_cut_short(
        &self,
        id: ContainerId,
        listed: &[sizes::Listed],
    ) -> Result<Option<Vec<ObjectName>>> {
        if self.hung.lock().contains(&id) {
            return Ok(None);
        }
        let (began, steps) = (self.env.now(), Mutex::new(0_u64));
        let examine = async {
            let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_WAIT_FOR_CHECK);
            loop {
                let Survey { cut_short, failure } =
                    survey(self.storage, listed, &|| *steps.lock() += 1).await;
                if failure.is_none() || !cut_short.is_empty() {
                    return Ok(Some(cut_short));
                }
                list_objects(self.storage, id).await?;
                if self.env.now() - began > LONGEST_WAIT_FOR_CHECK {
                    return Ok(None);
                }
                backoff.wait(self.env).await;
            }
        };
        let notice_hang = async {
            loop {
                let before = *steps.lock();
                self.env.sleep(LONGEST_WAIT_FOR_CHECK).await;
                if before == *steps.lock() {
                    list_objects(self.storage, id).await?;
                    // The whole storage may have stood still until now.
                    self.env.sleep(LONGEST_STORAGE_RETRY_PAUSE).await;
                }
                if before == *steps.lock() {
                    self.hung.lock().insert(id);
                    return Ok(None);
                }
            }
        };
        tokio::select! {
            biased;
            found = examine => found,
            given_up = notice_hang => given_up,
        }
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
