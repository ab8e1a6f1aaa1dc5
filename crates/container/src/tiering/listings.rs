//! Lists each new object in the container's log, and keeps that record until a `manifest` covers it.
//!
//! Any host must be able to learn of every object that counts, or it could take a copy of the storage that lacks one for
//! whole. So an object counts only once its listing is durable. That needs no registry, and changes no state.
//!
//! A put can land in the old storage just as a copy is swapped in. Other hosts wait `SWAP_GRACE` before they check a copy.
//! An object that is listed later than that counts only if the storage still has it then.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use anabranch_container_state::Record;
use anabranch_container_state::object::ObjectName;
use anabranch_container_state::object_set::ObjectId;
use anabranch_ledger::{Log, SpaceClass};
use anabranch_model::Lsn;
use anabranch_platform::Backoff;

use crate::Container;
use crate::tuning::{LONGEST_STORAGE_RETRY_PAUSE, POLL_INTERVAL, SWAP_GRACE};

pub(crate) struct Listings {
    /// Objects that have been listed, and wait to be recorded.
    pub unrecorded: BTreeSet<ObjectId>,
    /// The oldest entry that may have a listing which the registry's manifest lacks.
    unpublished_from: Option<Lsn>,
    /// The same, once the manifest that is being written has arrived.
    later_from: Option<Lsn>,
    /// The entry of this owner's latest listing.
    pub last: Option<Lsn>,
}

impl Listings {
    /// An earlier owner's may be anywhere. A read-only container writes no manifest, and no host puts anything beside it.
    pub fn of_new_owner(log: &Log) -> Self {
        let unpublished_from = log.salvage().is_none().then(|| log.start());
        Self { unrecorded: BTreeSet::new(), unpublished_from, later_from: None, last: None }
    }

    /// How far the log may be truncated, if nothing else needs the entries before `wanted`.
    pub fn limit_truncation(&self, wanted: Lsn) -> Lsn {
        self.unpublished_from.map_or(wanted, |oldest| oldest.min(wanted))
    }

    pub fn has_unpublished(&self) -> bool {
        self.unpublished_from.is_some()
    }

    /// The manifest must then name every object that has been listed, and is still in use.
    pub fn begin_manifest(&mut self) {
        self.later_from = None;
    }

    pub fn on_manifest_written(&mut self) {
        self.unpublished_from = self.later_from;
    }
}

/// Lists an object whose put began at `began`. The future ends once the object may count, or its stream is gone.
pub(super) fn list(container: Arc<Container>, name: ObjectName, began: Instant) -> impl Future<Output = ()> {
    let lsn = {
        let mut core = container.core.lock();
        // A batch of records may begin in an earlier entry than the one that makes it durable.
        let from = core.durable();
        let lsn =
            core.propose(Record::Listed { stream: name.stream, object: name.number }, SpaceClass::Reclaim);
        let listings = &mut core.listings;
        listings.unrecorded.insert(name.id());
        listings.unpublished_from.get_or_insert(from);
        listings.later_from.get_or_insert(from);
        *listings.last.insert(lsn)
    };
    container.work.notify_one();
    container.manifest_updates.has_listed.notify_one();
    async move {
        let (env, mut progress) = (&container.env, container.progress.clone());
        progress.wait_for(|it| it.acknowledged > lsn).await.map(drop).expect("the container has the log");
        let is_wanted = || container.inspect(|state| state.shelves().contains_key(&name.stream));
        let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_STORAGE_RETRY_PAUSE);
        while env.now() - began >= SWAP_GRACE
            && is_wanted()
            && let Err(error) = container.storage.require(&name.to_string()).await
        {
            tracing::warn!(%name, %error, "an object that has been put cannot be found, and does not count yet");
            *container.tiering_error.lock() = Some(error.to_string());
            backoff.wait(env).await;
        }
        if env.now() - began >= SWAP_GRACE {
            container.tiering_error.lock().take();
        }
    }
}
