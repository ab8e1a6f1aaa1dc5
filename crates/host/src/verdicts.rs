//! Tells every container when any has missed an object, so that none goes on in an incomplete copy of the storage.
//!
//! Each owner writes the outcome of its check of objects (`container::object_check`) to the registry, and every host
//! follows those records. No put waits for a write. A new owner waits a while for the verdicts of the other owners.

use std::collections::BTreeMap;
use std::convert::Infallible;

use anabranch_model::{ContainerId, Error, OwnerEpoch};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::StorageVerdict;
use anabranch_registry::{Listing, Registry, Swap};
use anabranch_wire::calls::orders::Assign;
use tokio::sync::watch;

pub(crate) struct Verdicts {
    registry: Registry,
    view: watch::Sender<View>,
}

#[derive(Default)]
struct View {
    /// `None` until the registry has been read.
    verdicts: Option<BTreeMap<ContainerId, StorageVerdict>>,
    owners: BTreeMap<ContainerId, OwnerEpoch>,
}

impl View {
    /// A container that has no owner just now is about to have a new one.
    fn has_all_but(&self, own: ContainerId) -> bool {
        let Some(verdicts) = &self.verdicts else { return false };
        let is_current =
            |id| verdicts.get(id).zip(self.owners.get(id)).is_some_and(|(it, owner)| it.epoch >= *owner);
        verdicts.keys().chain(self.owners.keys()).filter(|id| **id != own).all(is_current)
    }
}

impl Verdicts {
    pub fn new(registry: &Registry) -> Self {
        Self { registry: registry.clone(), view: watch::Sender::default() }
    }

    pub fn note_owners(&self, assign: &Assign) {
        let owners = assign.hosts.iter().flat_map(|host| host.containers.iter().copied());
        self.view.send_modify(|view| view.owners = owners.collect());
    }

    /// Another container than `own` that lacks objects.
    pub fn objector(&self, own: ContainerId) -> Option<ContainerId> {
        let view = self.view.borrow();
        view.verdicts.iter().flatten().find(|(id, it)| **id != own && it.lacks_objects).map(|(id, _)| *id)
    }

    /// Returns once every other container's present owner has given a verdict.
    pub async fn await_others(&self, own: ContainerId) {
        self.view.subscribe().wait_for(|view| view.has_all_but(own)).await.expect("this has the sender");
    }

    /// Waits for the registry for as long as it takes. A later owner's verdict stands.
    pub async fn publish(&self, id: ContainerId, verdict: StorageVerdict) {
        let write = async {
            let mut found = self.registry.get_patiently::<StorageVerdict>(&id).await?;
            while found.as_ref().is_none_or(|it| it.value.epoch <= verdict.epoch) {
                match self.registry.swap(&id, found.map(|it| it.revision), &verdict).await? {
                    Swap::Written(_) => break,
                    Swap::Conflict(later) => found = later,
                }
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = write.await {
            tracing::error!(container = %id, %error, "cannot tell other containers whether objects are missing");
        }
    }

    pub async fn follow(&self, env: &Env) -> Infallible {
        let (mut backoff, mut since) = (Backoff::default(), Default::default());
        loop {
            let follow = async {
                let Listing { entries, revision } =
                    self.registry.list_changes::<StorageVerdict>(since).await?;
                let changes = entries
                    .into_iter()
                    .filter_map(|(id, it)| Some((ContainerId(id.parse().ok()?), it.value)));
                self.view.send_modify(|view| view.verdicts.get_or_insert_default().extend(changes));
                since = revision;
                self.registry.watch::<StorageVerdict>(revision).await
            };
            match follow.await {
                Ok(()) => backoff.reset(),
                Err(_) => {
                    // The registry may come back with other revisions.
                    since = Default::default();
                    backoff.wait(env).await;
                }
            }
        }
    }
}
