//! Keeps a list of the container's objects in the registry, so that any host can look for them without its log.
//!
//! An object is listed after it has been put and before the log counts on it, and is deleted only once it is no longer
//! listed. So storage is complete just if it has every listed object, whatever has become of the owner. Without the
//! registry, tiering therefore frees nothing, but the log could not be truncated then either.
//!
//! A put can land in the old storage just as a copy is swapped in. Other hosts wait `SWAP_GRACE` before they check a copy by the
//! manifests. An object that is listed later than that counts only if the storage still has it then.
//!
//! The registry keeps every version for an hour or two, and refuses all writes once it is full. So the containers share a
//! fixed rate of bytes, however many they are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Result, codec};
use anabranch_registry::records::ObjectManifest;
use anabranch_registry::{Registry, Swap};
use anabranch_storage::LongTerm;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::object::ObjectName;
use super::object_set::{ObjectId, ObjectSet};
use super::sizes::find_cut_short;
use crate::container::Container;
use crate::tuning::{
    BLOCK_FETCHES, LEAST_MANIFEST_PAUSE, MANIFEST_BURST, MANIFEST_BYTES_PER_S, MANIFEST_PAUSE_PER_RANGE,
    MOST_MANIFEST_RANGES, REGISTRY_WRITE_OVERHEAD_BYTES, SWAP_GRACE,
};

/// Counts the requests to bring the manifest up to date.
#[derive(Default)]
pub(crate) struct Updates {
    asked: watch::Sender<u64>,
    done: watch::Sender<u64>,
    /// Objects that have been put, and wait to be recorded.
    pub unrecorded: Mutex<BTreeSet<ObjectId>>,
    /// When each put began that the manifest has yet to list.
    pub unlisted_puts: Mutex<BTreeMap<ObjectName, Instant>>,
}

impl Updates {
    /// Gives the request's number.
    pub fn ask(&self) -> u64 {
        self.asked.send_modify(|asked| *asked += 1);
        *self.asked.borrow()
    }

    /// Returns once the manifest is no older than that request. It never does if a later owner has written one.
    pub async fn await_done(&self, request: u64) {
        self.done.subscribe().wait_for(|done| *done >= request).await.expect("this has the sender");
    }
}

pub(crate) async fn publish_manifests(container: Arc<Container>) {
    let Container { id, epoch, env, settings, registry, manifest_updates: updates, .. } = &*container;
    let (mut requests, mut published, mut revision) = (updates.asked.subscribe(), None, None);
    // When the container's share of the rate will have paid for all that it has written.
    let mut paid_at = env.now();
    // The last owner's manifest is the fuller one until pages have been read, and no one asks while storage is out.
    if container.has_cut_pages() {
        requests.wait_for(|asked| *asked > 0).await.map(drop).expect("the container has the sender");
    }
    loop {
        let asked = *requests.borrow_and_update();
        let put = updates.unrecorded.lock().clone();
        let mut unrecorded = put.clone();
        container.inspect(|state| unrecorded.retain(|(stream, _)| state.shelves().contains_key(stream)));
        let unrecorded = unrecorded.into_iter().map(|(stream, number)| (stream, number.0..number.0 + 1));
        let in_use = ObjectSet::from_iter(container.surely_in_use().ranges().chain(unrecorded));
        let objects = Vec::from_iter(in_use.ranges().take(MOST_MANIFEST_RANGES));
        let pause = LEAST_MANIFEST_PAUSE.max(MANIFEST_PAUSE_PER_RANGE * objects.len() as u32);
        let foreign_makers = container.inspect(|state| state.makers().foreign_nonces());
        let manifest = ObjectManifest { epoch: *epoch, objects, foreign_makers };
        let is_new = published.as_ref() != Some(&manifest);
        while published.as_ref() != Some(&manifest) {
            match registry.swap(id, revision, &manifest).await {
                Ok(Swap::Written(written)) => (published, revision) = (Some(manifest.clone()), Some(written)),
                Ok(Swap::Conflict(Some(found))) if found.value.epoch > *epoch => return,
                Ok(Swap::Conflict(found)) => revision = found.map(|it| it.revision),
                Err(error) => {
                    tracing::error!(container = %id, %error, "cannot list the objects in the registry, so none is tiered or deleted");
                    env.count("collection_failed");
                    env.sleep(settings.collect_interval).await;
                }
            }
        }
        match confirm_late_puts(&container, &put).await {
            Ok(()) => _ = updates.done.send_replace(asked),
            Err(error) => {
                tracing::warn!(container = %id, %error, "an object that has been put cannot be found, and does not count yet");
                *container.tiering_error.lock() = Some(error.to_string());
                env.sleep(settings.collect_interval).await;
                updates.ask();
            }
        }
        if is_new {
            paid_at = paid_at.max(env.now()) + time_to_pay(&manifest, container.verdicts.owned_containers());
            env.sleep(pause.max((paid_at - env.now()).saturating_sub(MANIFEST_BURST))).await;
        }
        requests.changed().await.expect("the container has the sender");
    }
}

/// For objects that the manifest has just listed.
async fn confirm_late_puts(container: &Container, listed: &BTreeSet<ObjectId>) -> Result<()> {
    let (puts, now) = (&container.manifest_updates.unlisted_puts, container.env.now());
    let is_wanted = |stream| container.inspect(|state| state.shelves().contains_key(&stream));
    let mut late = puts.lock().clone();
    late.retain(|name, began| {
        listed.contains(&name.id()) && now - *began >= SWAP_GRACE && is_wanted(name.stream)
    });
    let look = async |name: ObjectName| container.storage.require(&name.to_string()).await;
    let looks = Vec::from_iter(late.keys().copied().map(look));
    futures::stream::iter(looks).buffered(BLOCK_FETCHES).try_collect::<()>().await?;
    if !late.is_empty() {
        container.tiering_error.lock().take();
    }
    puts.lock().retain(|name, _| !listed.contains(&name.id()));
    Ok(())
}

fn time_to_pay(manifest: &ObjectManifest, containers: usize) -> Duration {
    let bytes = codec::encoded_bytes(manifest) + REGISTRY_WRITE_OVERHEAD_BYTES;
    Duration::from_secs_f64((bytes * containers.max(1)) as f64 / MANIFEST_BYTES_PER_S)
}

/// What a host has seen of the objects in a container's manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Whole,
    /// None is missing, but the manifest has no room for all, or was never written.
    Inconclusive,
    Lacks(String),
}

pub(crate) async fn look_for_objects(
    registry: &Registry,
    storage: &dyn LongTerm,
    id: ContainerId,
) -> Result<Finding> {
    let read = async || {
        Ok::<_, anabranch_model::Error>(registry.get::<ObjectManifest>(&id).await?.map(|it| it.value))
    };
    let Some(ObjectManifest { objects: ranges, foreign_makers, .. }) = read().await? else {
        return Ok(Finding::Inconclusive);
    };
    let all_found = if ranges.len() < MOST_MANIFEST_RANGES { Finding::Whole } else { Finding::Inconclusive };
    let wanted = ObjectSet::from_iter(ranges);
    if wanted.is_empty() {
        return Ok(all_found);
    }
    let mut listed = ObjectName::list(storage, id).await?;
    let is_foreign = |name: &ObjectName| name.maker.nonce.is_some_and(|it| foreign_makers.contains(&it));
    listed.retain(|(name, _)| wanted.contains(&name.id()) && !is_foreign(name));
    // Once a number has been recorded, no later owner uses it. So of several objects, the latest maker's counts.
    listed.sort_by_key(|(name, _)| name.maker);
    let mut present = BTreeMap::from_iter(listed.into_iter().map(|it| (it.0.id(), it)));
    for name in find_cut_short(storage, &Vec::from_iter(present.values().copied())).await? {
        present.remove(&name.id());
    }
    let mut missing = wanted.objects().filter(|object| !present.contains_key(object)).peekable();
    if missing.peek().is_none() {
        return Ok(all_found);
    }
    // The owner may have deleted them meanwhile.
    let still_wanted = ObjectSet::from_iter(read().await?.into_iter().flat_map(|it| it.objects));
    let first = missing.find(|object| still_wanted.contains(object));
    Ok(first.map_or(all_found, |object| Finding::Lacks(format!("{}*", ObjectName::stem(id, object)))))
}
