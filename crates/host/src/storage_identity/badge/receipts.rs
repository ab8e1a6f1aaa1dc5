//! Shows that another cluster has put an object since this one's registry was copied from it, be it only one.
//!
//! Neither the object nor the next badge shows that, since a host that is killed leaves the same. So after every put the
//! registry's *receipt* gets a higher number, and only then is that written to the storage. A higher one there is another
//! registry's. A host that starts on such storage stops. One that is running puts and deletes nothing while it is so.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anabranch_model::{Error, Result};
use anabranch_registry::records::{Salvage, StorageReceipt};
use anabranch_registry::{Registry, Swap};
use futures::future::join;
use tokio::sync::Notify;

use super::{Badged, SLOT_PLACE, persist};
use crate::tuning::RECEIPT_INTERVAL;

const RECEIPT: &str = "receipt";

#[derive(Default)]
pub(super) struct Receipts {
    /// What the registry had when it was last read.
    named: AtomicU64,
    /// The storage had a higher one.
    is_overtaken: AtomicBool,
    /// An object has been put since the number was last raised.
    is_owed: AtomicBool,
    due: Notify,
}

impl Receipts {
    pub fn note_put(&self) {
        self.is_owed.store(true, SeqCst);
        self.due.notify_one();
    }

    async fn look_up(&self, registry: &Registry) -> Result<u64> {
        let named =
            registry.get::<StorageReceipt>(StorageReceipt::KEY).await?.map_or(0, |it| it.value.number);
        self.named.store(named, SeqCst);
        Ok(named)
    }
}

impl Badged {
    /// The first receipt does not wait for the first object. It shows that the logs have begun, or a registry from before
    /// that would pass for a new cluster's.
    pub fn note_log(&self) {
        if self.receipts.named.load(SeqCst) == 0 {
            self.receipts.note_put();
        }
    }

    /// For a host that is starting. Waits for the storage and the registry for as long as it takes.
    pub(super) async fn require_no_later_receipt(&self, registry: &Registry) -> Result<()> {
        persist(&self.env, || self.compare_receipts(registry)).await?;
        match self.require_not_overtaken() {
            // A cluster that can only be read leaves its storage as it is.
            Err(Error::Unavailable(reason))
                if registry.get_patiently::<Salvage>(Salvage::KEY).await?.is_none() =>
            {
                Err(Error::Damaged(reason))
            }
            _ => Ok(()),
        }
    }

    /// As of the last comparison.
    pub fn require_not_overtaken(&self) -> Result<()> {
        let reason = "long-term storage is newer than the registry: it has a receipt that this registry never gave. Either \
                      the registry has been restored from a backup, or this cluster and a copy of it have been given the \
                      same storage; see \"Storage that is newer than the registry\" in the runbook";
        match self.receipts.is_overtaken.load(SeqCst) {
            true => Err(Error::Unavailable(reason.into())),
            false => Ok(()),
        }
    }

    /// Gives the storage's number. The registry is read after the storage, so its own can be no lower.
    pub async fn compare_receipts(&self, registry: &Registry) -> Result<u64> {
        let stored = self.read_slot(RECEIPT).await?.unwrap_or(0);
        let known = self.receipts.named.load(SeqCst);
        let named = if stored == known { known } else { self.receipts.look_up(registry).await? };
        self.receipts.is_overtaken.store(stored > named, SeqCst);
        Ok(stored)
    }

    /// A receipt is given only if `is_current` finds the registry so, or the right one would then be behind the storage.
    pub async fn keep_receipts<F: Future<Output = Result<()>>>(
        &self,
        registry: &Registry,
        is_current: impl Fn() -> F,
    ) -> Infallible {
        self.is_found[SLOT_PLACE].wait().await;
        let give = async {
            loop {
                self.receipts.due.notified().await;
                if let Err(error) = self.give_receipt(registry, &is_current).await {
                    tracing::debug!(%error, "cannot give the storage a receipt yet");
                    self.receipts.due.notify_one();
                    self.env.sleep(RECEIPT_INTERVAL).await;
                }
            }
        };
        join(self.watch_receipts(registry), give).await.0
    }

    /// Puts can overtake each other, and a host can be killed before its own. So one that stays behind is put again.
    async fn watch_receipts(&self, registry: &Registry) -> Infallible {
        let mut lagging = None;
        loop {
            self.env.sleep(2 * RECEIPT_INTERVAL).await;
            let stored = self.compare_receipts(registry).await.ok();
            let before =
                std::mem::replace(&mut lagging, stored.filter(|it| *it < self.receipts.named.load(SeqCst)));
            if lagging.is_some() && lagging == before {
                self.receipts.due.notify_one();
            }
        }
    }

    async fn give_receipt<F: Future<Output = Result<()>>>(
        &self,
        registry: &Registry,
        is_current: impl Fn() -> F,
    ) -> Result<()> {
        let is_owed = self.receipts.is_owed.swap(false, SeqCst);
        let raise = async {
            let last = registry.get::<StorageReceipt>(StorageReceipt::KEY).await?;
            // Whichever host raises it meanwhile does so for all.
            self.env.sleep(RECEIPT_INTERVAL.mul_f64(self.env.random_fraction())).await;
            is_current().await?;
            let stored = self.compare_receipts(registry).await?;
            self.require_not_overtaken()?;
            let named = last.as_ref().map_or(0, |it| it.value.number);
            if !is_owed {
                return Ok((stored < named).then_some(named));
            }
            let own = StorageReceipt { number: named + 1 };
            let swap = registry.swap(StorageReceipt::KEY, last.map(|it| it.revision), &own).await?;
            // If the other host is killed before its put, this one then notices.
            self.receipts.named.fetch_max(own.number, SeqCst);
            Ok::<_, Error>(matches!(swap, Swap::Written(_)).then_some(own.number))
        };
        match raise.await.inspect_err(|_| _ = self.receipts.is_owed.fetch_or(is_owed, SeqCst))? {
            Some(number) => self.write_slot(RECEIPT, number).await,
            None => Ok(()),
        }
    }
}
