//! Deletes badges that have been replaced.
//!
//! A copy of the cluster would take the original's present badge for a replaced one. So, as with objects, a host deletes
//! only what it has put itself. What earlier processes have left is held until the cluster is known to own the storage.

use std::convert::Infallible;

use anabranch_model::Result;
use anabranch_registry::records::Badge;
use futures::future::{join_all, try_join_all};

use super::{BADGES, Badged};
use crate::tuning::KEPT_BADGES;

impl Badged {
    pub(super) async fn retire_own_badges(&self) -> Infallible {
        let mut latest = self.latest.subscribe();
        loop {
            latest.changed().await.expect("this has the sender");
            self.delete_own_retired_badges().await;
        }
    }

    pub(super) async fn delete_own_retired_badges(&self) {
        let retired = Vec::from_iter(self.made.lock().iter().copied().filter(|it| self.is_retired(*it)));
        let delete = async |badge: Badge| {
            let names = self.objects_of(badge);
            match try_join_all(names.iter().map(|name| self.storage.delete(name))).await {
                Ok(_) => _ = self.made.lock().remove(&badge),
                Err(error) => tracing::info!(%error, "leaving a replaced badge until the next is made"),
            }
        };
        join_all(retired.into_iter().map(delete)).await;
    }

    /// Only for a cluster that has had no break, or has been claimed since.
    pub async fn delete_all_retired_badges(&self) -> Result<()> {
        join_all(self.is_found.iter().map(|it| it.wait())).await;
        let names = self.storage.list(&self.full_name(BADGES)).await?;
        let retired = names.keys().filter(|name| self.parse(name).is_some_and(|it| self.is_retired(it)));
        try_join_all(retired.map(|name| self.storage.delete(name))).await.map(drop)
    }

    /// Hosts that make the first badge at once each leave one, and the registry names only one. The last few generations
    /// stay whole, for hosts that have yet to hear of the latest, or heard of another before the registry was restored.
    fn is_retired(&self, badge: Badge) -> bool {
        let latest = self.latest();
        (latest.generation == 0 && badge.generation == 0 && badge != latest)
            || badge.generation + KEPT_BADGES <= latest.generation
    }
}
