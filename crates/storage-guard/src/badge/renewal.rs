//! Replaces the badge as objects are put, so that no earlier copy of the storage passes for it.
//!
//! A renewal follows a put at once or not at all. One that came later would make an old copy of one that has every
//! object. A copy that lacks only what was put since the last renewal is found out by the containers (`object_check`).
//!
//! A new badge is put beside the one that the registry names, and is named there only then. So if two hosts have been
//! given two copies, the first renewal makes the other copy an old one. No put waits for any of this, so tiering goes on
//! without the registry.

use std::convert::Infallible;
use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_registry::records::Badge;
use anabranch_registry::{Registry, Swap, Versioned};
use futures::future::{join3, try_join_all};
use futures::{FutureExt, TryFutureExt};

use super::{Badged, CONTENTS};
use crate::tuning::{PLACES_ASKED_FREELY, RENEWAL_PAUSE_PER_PLACE};

impl Badged {
    /// Among them, the hosts that put objects renew the badge about once in each `interval`, however many they are.
    /// With many places they do so less often.
    ///
    /// They do so only if `is_current` finds the registry so, or the right one would then be behind the storage (`ahead`).
    /// It must also find the storage checked, or an unfinished copy would make the whole one an old one.
    pub async fn keep_current<F: Future<Output = Result<()>>>(
        &self,
        registry: &Registry,
        interval: Duration,
        hosts: impl Fn() -> usize,
        is_current: impl Fn() -> F,
    ) -> Infallible {
        let further_places = self.places().len().saturating_sub(PLACES_ASKED_FREELY);
        let interval = interval + RENEWAL_PAUSE_PER_PLACE * further_places as u32;
        let pause = || interval.mul_f64((1.0 + self.env.random_fraction() * hosts() as f64) / 2.0);
        let renew = self.renew_after_puts(registry, pause, is_current);
        join3(self.follow(registry), renew, self.retire_own_badges()).await.0
    }

    async fn follow(&self, registry: &Registry) -> Infallible {
        let mut named = registry.follow_one::<Badge>(Badge::KEY);
        loop {
            named.next().await.values().for_each(|badge| self.learn_of(*badge));
        }
    }

    async fn renew_after_puts<F: Future<Output = Result<()>>>(
        &self,
        registry: &Registry,
        pause: impl Fn() -> Duration,
        is_current: impl Fn() -> F,
    ) -> Infallible {
        loop {
            self.has_grown.notified().await;
            let nonce = self.env.random();
            let is_renewed = loop {
                let swaps = *self.swaps.borrow();
                match is_current().and_then(|()| self.renew(registry, nonce, swaps)).await {
                    Ok(is_renewed) => break is_renewed,
                    Err(error) => tracing::debug!(%error, "cannot renew the storage's badge yet"),
                }
                self.env.sleep(pause()).await;
            };
            if is_renewed {
                self.env.count("badge_renewed");
            }
            loop {
                let before = self.latest();
                self.env.sleep(pause()).await;
                if self.latest() == before {
                    break;
                }
            }
            // Only the next put calls for another, since the storage may have been copied whole after the last.
            self.has_grown.notified().now_or_never();
        }
    }

    /// Tells whether it did, or another host came first.
    async fn renew(&self, registry: &Registry, nonce: u64, swaps: u64) -> Result<bool> {
        let named = self.look_up(registry).await?;
        let own = Badge { generation: self.latest().generation + 1, nonce };
        let witnesses = vec![self.latest(); self.places().len()];
        match self.replace(registry, &named, own, &witnesses, swaps).await {
            Err(Error::NotFound(_)) => {}
            outcome => return outcome,
        }
        // The registry has gone back, or has gone on since it was read. In that case, a badge on top of one that it has
        // yet to name would put the storage two generations ahead.
        let witnesses = self.badge_in_each_place().await?;
        let generation = witnesses.iter().map(|badge| badge.generation).fold(0, u64::max) + 1;
        Ok(self.look_up(registry).await?.revision == named.revision
            && self.replace(registry, &named, Badge { generation, nonce }, &witnesses, swaps).await?)
    }

    pub(super) async fn badge_in_each_place(&self) -> Result<Vec<Badge>> {
        try_join_all(self.places().map(|place| self.badge_in(place))).await
    }

    /// The only way in which the registry comes to name a later badge. `witnesses` has a badge for each place.
    /// Tells whether it did, or another host came first.
    pub(super) async fn replace(
        &self,
        registry: &Registry,
        &Versioned { revision, .. }: &Versioned<Badge>,
        own: Badge,
        witnesses: &[Badge],
        swaps: u64,
    ) -> Result<bool> {
        let put = async |place: usize| {
            let (witness, name) = (self.object_of(witnesses[place], place), self.object_of(own, place));
            self.storage.put_beside(&witness, &name, vec![CONTENTS], &[]).await
        };
        self.require_no_swap_since(swaps)?;
        self.made.lock().insert(own);
        try_join_all(self.places().map(put)).await?;
        let is_written = matches!(registry.swap(Badge::KEY, Some(revision), &own).await?, Swap::Written(_));
        if is_written {
            self.learn_of(own);
        }
        Ok(is_written)
    }

    pub(super) async fn look_up(&self, registry: &Registry) -> Result<Versioned<Badge>> {
        let named = registry.get::<Badge>(Badge::KEY).await?;
        let named = named.ok_or_else(|| Error::Unavailable("the registry names no badge yet".into()))?;
        self.learn_of(named.value);
        Ok(named)
    }
}
