//! The cluster's quotas. They are one record, which each host follows in memory, so that checking one costs no call.

use std::sync::Arc;

use anabranch_model::{QuotaTable, Result};
use anabranch_platform::{Backoff, Env, Task};
use anabranch_wire::calls::tokens::{SetQuotas, StoredQuotas};
use tokio::sync::watch;

use crate::{Record, Registry, Swap};

const KEY: &str = "table";

impl Record for QuotaTable {
    const FOLDER: &str = "quotas/";
    type Key = str;
}

pub struct QuotaStore {
    registry: Registry,
    table: watch::Receiver<Arc<QuotaTable>>,
    _following: Task,
}

impl QuotaStore {
    pub fn follow(env: &Env, registry: Registry) -> Self {
        let (sender, table) = watch::channel(Arc::default());
        Self { _following: env.spawn(follow(env.clone(), registry.clone(), sender)), registry, table }
    }

    /// As last heard from the registry.
    pub fn table(&self) -> Arc<QuotaTable> {
        self.table.borrow().clone()
    }

    /// For a part of the node that checks quotas by itself.
    pub fn watch(&self) -> watch::Receiver<Arc<QuotaTable>> {
        self.table.clone()
    }

    pub async fn get(&self) -> Result<StoredQuotas> {
        let found = self.registry.get::<QuotaTable>(KEY).await?;
        Ok(found.map(|it| StoredQuotas { table: it.value, revision: Some(it.revision) }).unwrap_or_default())
    }

    /// Returns whether the table is now as asked.
    pub async fn set(&self, SetQuotas { table, replaces }: &SetQuotas) -> Result<bool> {
        Ok(matches!(self.registry.swap(KEY, *replaces, table).await?, Swap::Written(_)))
    }
}

async fn follow(env: Env, registry: Registry, table: watch::Sender<Arc<QuotaTable>>) {
    let mut backoff = Backoff::default();
    loop {
        let follow = async {
            let mut listing = registry.list::<QuotaTable>().await?;
            table.send_replace(Arc::new(listing.entries.pop().map(|(_, it)| it.value).unwrap_or_default()));
            registry.watch::<QuotaTable>(listing.revision).await
        };
        match follow.await {
            Ok(()) => backoff.reset(),
            Err(_) => backoff.wait(&env).await,
        }
    }
}
