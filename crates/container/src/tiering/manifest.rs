//! Keeps a list of the container's objects in the registry, so that any host can look for them without replaying its log.
//!
//! A manifest covers the log up to a position, and the log lists any later objects (`listings`). An object is deleted only
//! once neither names it. So storage is complete just if it has all that they name, whatever has become of the owner.
//!
//! Only truncations and deletions wait for a manifest, so it is written seldom while the log has room.
//! The registry keeps every version for an hour or two, and refuses all writes once it is full. So the containers also share a
//! fixed rate of bytes, however many they are.

use std::sync::Arc;
use std::time::Duration;

use anabranch_container_state::object_set::ObjectSet;
use anabranch_model::codec;
use anabranch_registry::records::ObjectManifest;
use anabranch_registry::{Swap, Versioned};
use tokio::sync::{Notify, watch};

use crate::Container;
use crate::tuning::{
    LEAST_MANIFEST_PAUSE, MANIFEST_BURST, MANIFEST_BYTES_PER_S, MANIFEST_DELAY, MANIFEST_HURRIED_BELOW,
    MANIFEST_PAUSE_PER_RANGE, MOST_MANIFEST_RANGES, REGISTRY_WRITE_OVERHEAD_BYTES,
};

/// Counts the requests to bring the manifest up to date.
#[derive(Default)]
pub(crate) struct Updates {
    asked: watch::Sender<u64>,
    done: watch::Sender<u64>,
    pub(super) has_listed: Notify,
}

impl Updates {
    /// Gives the request's number. The container's index pages must have been opened.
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
    let (mut requests, mut stored) = (updates.asked.subscribe(), None::<Versioned<ObjectManifest>>);
    // When the container's share of the rate will have paid for all that it has written.
    let mut paid_at = env.now();
    loop {
        let asked = *requests.borrow_and_update();
        // The last owner's manifest is the fuller one until pages have been read, and no one asks while storage is out.
        let inherited = stored.as_ref().filter(|_| asked == 0 && container.has_cut_pages());
        let manifest = draw_up(&container, inherited.map(|it| &it.value));
        if container.is_halted() {
            return;
        }
        let mut pause = Duration::ZERO;
        if stored.as_ref().is_none_or(|it| is_outdated(&container, &it.value, &manifest)) {
            let revision = match registry.swap(id, stored.as_ref().map(|it| it.revision), &manifest).await {
                Ok(Swap::Written(revision)) => revision,
                Ok(Swap::Conflict(Some(found))) if found.value.epoch > *epoch => return,
                Ok(Swap::Conflict(found)) => {
                    stored = found;
                    continue;
                }
                Err(error) => {
                    tracing::error!(container = %id, %error, "cannot list the objects in the registry, so nothing is truncated or deleted");
                    env.count("collection_failed");
                    env.sleep(settings.collect_interval).await;
                    continue;
                }
            };
            env.count("manifest_written");
            paid_at =
                paid_at.max(env.now()) + time_to_pay(&manifest, container.storage_checks.owned_containers());
            pause = LEAST_MANIFEST_PAUSE
                .max(MANIFEST_PAUSE_PER_RANGE * manifest.objects.len() as u32)
                .max((paid_at - env.now()).saturating_sub(MANIFEST_BURST));
            stored = Some(Versioned { revision, value: manifest });
        }
        container.core.lock().listings.on_manifest_written();
        container.work.notify_one();
        updates.done.send_replace(asked);
        env.sleep(pause).await;
        tokio::select! {
            biased;
            _ = requests.changed() => {}
            () = await_due_listings(&container) => {}
        }
    }
}

fn draw_up(container: &Container, inherited: Option<&ObjectManifest>) -> ObjectManifest {
    let mut core = container.core.lock();
    core.listings.begin_manifest();
    let unrecorded =
        core.listings.unrecorded.iter().map(|&(stream, number)| (stream, number.0..number.0 + 1));
    let mut further =
        Vec::from_iter(unrecorded.chain(inherited.into_iter().flat_map(|it| it.objects.clone())));
    further.retain(|(stream, _)| core.state().shelves().contains_key(stream));
    let (position, foreign_makers) = (core.durable(), core.state().makers().foreign_nonces());
    drop(core);
    let in_use = ObjectSet::from_iter(container.surely_in_use().ranges().chain(further));
    let objects = Vec::from_iter(in_use.ranges().take(MOST_MANIFEST_RANGES));
    ObjectManifest { epoch: container.epoch, objects, foreign_makers, position }
}

/// A listing past the stored position may name an object that is about to be deleted.
fn is_outdated(container: &Container, stored: &ObjectManifest, new: &ObjectManifest) -> bool {
    container.core.lock().listings.last >= Some(stored.position)
        || *stored != ObjectManifest { position: stored.position, ..new.clone() }
}

async fn await_due_listings(container: &Container) {
    while !container.core.lock().listings.has_unpublished() {
        container.manifest_updates.has_listed.notified().await;
    }
    let (env, due) = (&container.env, container.env.now() + MANIFEST_DELAY);
    let has_room = || {
        let room = container.progress.borrow().room;
        room.free_bytes as f64 >= room.total_bytes as f64 * MANIFEST_HURRIED_BELOW
    };
    while has_room() && env.now() < due {
        env.sleep_lazily(LEAST_MANIFEST_PAUSE).await;
    }
}

fn time_to_pay(manifest: &ObjectManifest, containers: usize) -> Duration {
    let bytes = codec::encoded_bytes(manifest) + REGISTRY_WRITE_OVERHEAD_BYTES;
    Duration::from_secs_f64((bytes * containers.max(1)) as f64 / MANIFEST_BYTES_PER_S)
}
