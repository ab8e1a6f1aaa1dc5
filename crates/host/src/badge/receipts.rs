//! Shows that another cluster has put an object since this one's registry was copied from it, be it only one.
//!
//! Neither the object nor the next badge shows that, since a host that is killed leaves the same. So after every put the
//! registry's *receipt* gets a higher number, and only then is that written to the storage. A higher one there is another
//! registry's. A host that starts on such storage stops. One that is running puts and deletes nothing while it is so.
//!
//! A log counts on an object only once it has a receipt. A copy would take one without for a killed host's leftover, and delete it.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anabranch_model::{Error, Result};
use anabranch_registry::records::{Salvage, StorageReceipt};
use anabranch_registry::{Registry, Swap};
use futures::future::{join, try_join};
use tokio::sync::{Notify, watch};

use super::{Badged, SLOT_PLACE, persist};
use crate::tuning::{RECEIPT_INTERVAL, RECEIPT_PAUSE_PER_HOST};

const RECEIPT: &str = "receipt";

#[derive(Default)]
pub(super) struct Receipts {
    /// What the registry had when it was last read.
    named: AtomicU64,
    /// The storage had a higher one.
    is_overtaken: AtomicBool,
    puts: AtomicU64,
    /// How many of those have a receipt in the storage.
    covered: watch::Sender<u64>,
    due: Notify,
}

impl Receipts {
    pub fn note_put(&self) {
        self.puts.fetch_add(1, SeqCst);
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

    /// How many objects this host has put.
    pub fn puts(&self) -> u64 {
        self.receipts.puts.load(SeqCst)
    }

    /// Returns once the storage has a receipt that was given after so many of them.
    pub async fn await_receipt(&self, puts: u64) {
        self.receipts
            .covered
            .subscribe()
            .wait_for(|covered| *covered >= puts)
            .await
            .expect("this has the sender");
    }

    /// A receipt is given only if `is_current` finds the registry so, or the right one would then be behind the storage.
    pub async fn keep_receipts<F: Future<Output = Result<()>>>(
        &self,
        registry: &Registry,
        hosts_up: impl Fn() -> usize,
        is_current: impl Fn() -> F,
    ) -> Infallible {
        self.is_found[SLOT_PLACE].wait().await;
        let give = async {
            loop {
                self.receipts.due.notified().await;
                if let Err(error) = self.give_receipt(registry, &is_current).await {
                    tracing::warn!(%error, "cannot give the storage a receipt, so the latest objects do not count yet");
                    self.receipts.due.notify_one();
                    self.env.sleep(RECEIPT_INTERVAL).await;
                }
                self.env.sleep(RECEIPT_PAUSE_PER_HOST * hosts_up() as u32).await;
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
        let puts = self.puts();
        let is_owed = puts > *self.receipts.covered.borrow();
        let (last, ()) = try_join(registry.get::<StorageReceipt>(StorageReceipt::KEY), is_current()).await?;
        let stored = self.compare_receipts(registry).await?;
        self.require_not_overtaken()?;
        let mut number = last.as_ref().map_or(0, |it| it.value.number);
        if is_owed {
            let own = StorageReceipt { number: number + 1 };
            number = match registry.swap(StorageReceipt::KEY, last.map(|it| it.revision), &own).await? {
                Swap::Written(_) => own.number,
                // Whichever host has raised it meanwhile has done so for all, but may be killed before its put.
                Swap::Conflict(Some(other)) if other.value.number > number => other.value.number,
                Swap::Conflict(_) => return Err(Error::Unavailable("the registry has gone back".into())),
            };
            self.receipts.named.fetch_max(number, SeqCst);
        }
        if stored < number {
            self.write_slot(RECEIPT, number).await?;
        }
        self.receipts.covered.send_replace(puts);
        Ok(())
    }
}
