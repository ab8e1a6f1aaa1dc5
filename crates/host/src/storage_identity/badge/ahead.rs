//! Finds that the storage has gone on without this registry, which is then a copy's, or has gone back.
//!
//! A badge is made only after the registry has named one of the generation before. So the storage is never two
//! generations ahead of its own registry. A host that went on would take the later objects for garbage, and delete them.

use anabranch_model::{Error, Result};
use anabranch_registry::Registry;
use anabranch_registry::records::{Badge, Salvage};

use super::{BADGES, Badged, persist};

impl Badged {
    /// Waits for the storage and the registry for as long as it takes.
    pub(super) async fn require_not_ahead(&self, registry: &Registry, place: usize) -> Result<()> {
        let folder = self.full_name(BADGES);
        let names = persist(&self.env, || self.storage.list_place(place, &folder)).await?.into_keys();
        let newest = names.filter_map(|name| self.parse(&name)).map(|it| it.generation).fold(0, u64::max);
        if newest <= self.latest().generation + 1 {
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
}
