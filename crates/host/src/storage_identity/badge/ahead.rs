//! Finds that the storage has gone on without this registry, which is then a copy's, or has gone back.
//!
//! A badge is made only after the registry has named one of the generation before. So the storage is never two
//! generations ahead of its own registry. A host that went on would serve streams that lack the later events.

use std::collections::BTreeSet;

use anabranch_model::{Error, Result};
use anabranch_registry::records::{Badge, Salvage, StorageClaim};
use anabranch_registry::{Registry, Swap};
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
        // This is read first, since a host adopts the badge before it says that it has.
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

    /// Has the registry name the newest badge that every place has, once an operator has accepted another cluster's objects.
    pub async fn adopt_newest_badge(&self, registry: &Registry) -> Result<()> {
        loop {
            let in_places = try_join_all(self.places().map(|place| self.badges_in(place))).await?;
            let newest = in_places[0].iter().rfind(|badge| in_places.iter().all(|it| it.contains(badge)));
            let named = registry.get::<Badge>(Badge::KEY).await?;
            let Some((newest, named)) =
                newest.zip(named).filter(|(it, named)| it.generation > named.value.generation)
            else {
                return Ok(());
            };
            if let Swap::Written(_) = registry.swap(Badge::KEY, Some(named.revision), newest).await? {
                self.env.count("foreign_badge_adopted");
            }
        }
    }

    async fn badges_in(&self, place: usize) -> Result<BTreeSet<Badge>> {
        let names = self.storage.list_place(place, &self.full_name(BADGES)).await?;
        Ok(names.keys().filter_map(|name| self.parse(name)).collect())
    }
}
