//! The cluster's quotas. They are one record, which each host follows in memory, so that checking one costs no call.

use std::sync::Arc;

use anabranch_model::{Error, QuotaTable, Result};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::tokens::{SetQuotas, StoredQuotas};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Record, Registry, Revision, Swap, Watched};

pub(crate) const KEY: &str = "table";
const REMEMBERED_CHANGES: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct QuotaRecord {
    table: QuotaTable,
    /// The revision that each of the latest changes replaced, with its nonce. A request whose answer was lost learns
    /// from this that it took effect, even if the table has been replaced again.
    changes: Vec<(Option<Revision>, u64)>,
}

impl Record for QuotaRecord {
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
        Self { _following: env.spawn(follow(registry.follow_one(KEY), sender)), registry, table }
    }

    /// Waits until the table has been read. A node must decide nothing before, since it has only the defaults.
    pub async fn catch_up(&self) {
        self.watch().changed().await.expect("the store keeps its task");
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
        let found = self.registry.get::<QuotaRecord>(KEY).await?;
        Ok(found
            .map(|it| StoredQuotas { table: it.value.table, revision: Some(it.revision) })
            .unwrap_or_default())
    }

    /// Returns whether this request, or a copy of it, has taken effect.
    pub async fn set(&self, &SetQuotas { ref table, replaces, nonce }: &SetQuotas) -> Result<bool> {
        let mut found = self.registry.get::<QuotaRecord>(KEY).await?;
        if found.as_ref().map(|it| it.revision) == replaces {
            let mut changes = found.map(|it| it.value.changes).unwrap_or_default();
            changes.insert(0, (replaces, nonce));
            changes.truncate(REMEMBERED_CHANGES);
            match self.registry.swap(KEY, replaces, &QuotaRecord { table: table.clone(), changes }).await? {
                Swap::Written(_) => return Ok(true),
                Swap::Conflict(winner) => found = winner,
            }
        }
        let change = found.into_iter().flat_map(|it| it.value.changes).find(|it| it.0 == replaces);
        change.map(|it| it.1 == nonce).ok_or_else(|| Error::Overtaken("the change of quotas".into()))
    }
}

async fn follow(mut record: Watched<QuotaRecord>, table: watch::Sender<Arc<QuotaTable>>) {
    loop {
        let latest = record.next().await.only().map(|it| it.value.table.clone());
        table.send_replace(Arc::new(latest.unwrap_or_default()));
    }
}
