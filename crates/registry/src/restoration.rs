//! Tells the nodes of a new cluster that its logs begin with a backup's state.
//!
//! `anabranch restore` writes this before it creates the cluster, so no log of that cluster can begin empty. A host reads it
//! as it starts, and so does an owner that finds its log new.

use anabranch_model::{ClusterId, ContainerId, Gap, LogId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Record, Registry, Swap};

/// It is kept under the new cluster's id, and never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    pub source: ClusterId,
    /// The backup's number, and its time.
    pub backup: (u64, Timestamp),
    /// The logs of so many containers have a *seed*, as the controller's has: a first snapshot in long-term storage.
    pub containers: u32,
    /// Each try at the restore has seeds of its own.
    pub nonce: u64,
    /// A promoted cluster's objects stay in the folder that the backup named. That name cannot be the cluster's id, since
    /// a copy of the location has it too.
    pub folder: Option<ClusterId>,
    /// For containers that have no seed. Release 0.2.0 recorded none.
    pub gaps: Vec<Gap>,
    /// Whether its writers' names began locked.
    pub locks_names: bool,
    pub suspends_tokens: bool,
}

impl Record for Restoration {
    const FOLDER: &str = "restored/";
    type Key = ClusterId;
}

impl Restoration {
    /// Within the cluster's folder of long-term storage.
    pub const SEEDS: &str = "seeds/";

    /// Waits for the registry for as long as it takes.
    pub async fn of(registry: &Registry, cluster: ClusterId) -> Result<Option<Self>> {
        Ok(registry.get_patiently::<Self>(&cluster).await?.map(|it| it.value))
    }

    /// Each with its cluster's id. There are several only if restores have raced.
    pub async fn all(registry: &Registry) -> Result<Vec<(String, Self)>> {
        Ok(registry
            .list_patiently::<Self>()
            .await?
            .entries
            .into_iter()
            .map(|(id, it)| (id, it.value))
            .collect())
    }

    /// Gives the one that the cluster then has, which is this one unless another was there first.
    pub async fn record(self, registry: &Registry, cluster: ClusterId) -> Result<Self> {
        first_of(registry, &cluster, self).await
    }

    pub fn seed_of(&self, log: LogId) -> Option<String> {
        let is_new = matches!(log, LogId::Container(id) if id.0 >= self.containers);
        (!is_new).then(|| Self::seed_name(log, self.nonce))
    }

    /// Within the cluster's folder.
    pub fn seed_name(log: LogId, nonce: u64) -> String {
        format!("{}{log}-{nonce:016x}", Self::SEEDS)
    }

    /// Whether [`Restoration::seed_name`] gives such names.
    pub fn is_seed(name: &str) -> bool {
        let mut parts = name.rsplit('-');
        let nonce = parts.next().and_then(|it| u64::from_str_radix(it, 16).ok());
        let container = parts.next().and_then(|it| it.parse().ok()).map(ContainerId);
        nonce.is_some_and(|it| {
            Self::seed_name(container.map_or(LogId::Controller, LogId::Container), it) == name
        })
    }
}

/// Where hosts look for the seeds of a [roll call](crate::first_start::RollCall): as [`Restoration::folder`], and under the
/// seeds' nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedFolder(pub ClusterId);

impl Record for SeedFolder {
    const FOLDER: &str = "seed-folders/";
    type Key = u64;
}

/// Drawn by the first restore into a registry. By it, a restore that is run again knows its own earlier work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreNonce(pub u64);

impl Record for RestoreNonce {
    const FOLDER: &str = "restore/";
    const PRECEDES_CLUSTER: bool = true;
    type Key = str;
}

impl RestoreNonce {
    const KEY: &str = "nonce";

    pub async fn find(registry: &Registry) -> Result<Option<Self>> {
        Ok(registry.get_patiently::<Self>(Self::KEY).await?.map(|it| it.value))
    }

    pub async fn find_or_draw(registry: &Registry) -> Result<Self> {
        first_of(registry, Self::KEY, Self(registry.env.secret())).await
    }
}

async fn first_of<R: Record>(registry: &Registry, key: &R::Key, own: R) -> Result<R> {
    Ok(match registry.swap(key, None, &own).await? {
        Swap::Conflict(Some(first)) => first.value,
        Swap::Written(_) | Swap::Conflict(None) => own,
    })
}
