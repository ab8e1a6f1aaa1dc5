//! Notices that a running host's folder, or a file store's, has been replaced by a copy that has the badge.
//!
//! The badge counts only on the volume where the host has last seen it. So no put reaches a copy, however the swap is timed,
//! until the host has followed it there and counted the swap. Every container's objects are then looked for (`verdicts`).

use anabranch_model::{Error, Result};
use anabranch_registry::records::Badge;
use tokio::sync::watch;

use super::Badged;

impl Badged {
    /// How often a place has been found on another volume.
    pub fn swaps(&self) -> watch::Receiver<u64> {
        self.swaps.subscribe()
    }

    /// This only spares a copy an object that would not count. An upload looks at the swaps again after its put.
    pub(super) fn require_no_swap_since(&self, swaps: u64) -> Result<()> {
        let replaced = || Error::Unavailable("long-term storage has just been replaced".into());
        (*self.swaps.borrow() == swaps).then_some(()).ok_or_else(replaced)
    }

    /// Keeps to whichever volume has the badge now.
    pub(super) async fn follow_volume(&self, place: usize, badge: Badge) -> Result<()> {
        let Some(volume) = self.storage.volume_of(&self.object_of(badge, place)).await? else {
            return Ok(());
        };
        let mut followed = self.volumes[place].lock();
        if followed.replace(volume).is_some_and(|before| before != volume) {
            tracing::warn!(
                "long-term storage has been replaced, so nothing is put until every object has been found there"
            );
            self.env.count("storage_replaced");
            self.probe_schedule.suspect(place);
            self.swaps.send_modify(|swaps| *swaps += 1);
        }
        // Only now, so that a put on another thread which lands in the copy then finds the swap counted.
        self.storage.keep_to(place, volume);
        Ok(())
    }
}
