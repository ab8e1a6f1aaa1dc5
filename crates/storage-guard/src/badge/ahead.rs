//! Finds that the storage has gone on without this registry, which is then a copy's, or has gone back.
//!
//! A badge is made only after the registry has named one of the generation before. So the storage is never two
//! generations ahead of its own registry. A host that went on would serve streams that lack the later events.

use anabranch_model::{Error, Result};
use anabranch_registry::Registry;
use anabranch_registry::records::{Badge, Salvage, StorageClaim};
use futures::future::try_join_all;

use super::{BADGES, Badged, persist};

impl Badged {
    /// Waits for the storage and the registry for as long as it takes.
    pub(super) async fn require_not_ahead(&self, registry: &Registry, place: usize) -> Result<()> {
        let folder = self.full_name(BADGES);
        let newest = persist(&self.env, || self.badges_in(place)).await?.last().map_or(0, |it| it.generation);
        if newest <= self.latest().generation + 1 || !self.looks_for_copies {
            return Ok(());
        }
        // This is read first, since a host catches up before it says that it has.
        let claim = registry.get_patiently::<StorageClaim>(StorageClaim::KEY).await?;
        if claim.is_some_and(|it| it.value.unfinished_acceptance().is_some()) {
            return Ok(());
        }
        // Other hosts may have renewed it since this one looked.
        let named = registry.get_patiently::<Badge>(Badge::KEY).await?.map_or(0, |it| it.value.generation);
        // A cluster that can only be read leaves its storage as it is.
        if newest <= named + 1 || registry.get_patiently::<Salvage>(Salvage::KEY).await?.is_some() {
            return Ok(());
        }
        Err(Error::Damaged(format!(
            "long-term storage is newer than the registry: {folder} has generation {newest}, and the registry names \
             {named}. Either the registry has been restored from a backup, or this is a copy of a cluster and has \
             been given the original's storage; see \"Storage that is newer than the registry\" in the runbook"
        )))
    }

    /// Brings the registry level with the storage, once an operator has accepted another cluster's objects. The badge is a new
    /// one of the newest generation there, since the other cluster may have put its own in only some places.
    pub async fn catch_up(&self, registry: &Registry) -> Result<()> {
        let (swaps, nonce) = (*self.swaps.borrow(), self.env.random());
        loop {
            let in_places = try_join_all(self.places().map(|place| self.badges_in(place))).await?;
            let generation = in_places.iter().flatten().map(|it| it.generation).fold(0, u64::max);
            let named = self.look_up(registry).await?;
            if generation <= named.value.generation {
                return Ok(());
            }
            let witnesses = self.badge_in_each_place().await?;
            if self.replace(registry, &named, Badge { generation, nonce }, &witnesses, swaps).await? {
                self.env.count("foreign_badge_adopted");
            }
        }
    }
}
