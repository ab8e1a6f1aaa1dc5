//! Keeps a cluster secure, or not secure, until an operator says otherwise.
//!
//! Writers' names belong to clients, and without security there are none. So after a change no writer finds its numbers,
//! and a replay is stored again. A flag that was only forgotten would also open the cluster to everyone.
//!
//! Containers forget all names at each change, or a change back would revive numbers that no one could have forgotten.

use anabranch_model::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Record, Registry, Swap};

/// The first node to find the cluster writes it. Release 0.2.0 has none, and does not read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Security {
    is_on: bool,
    /// When a node last started. A change that is taken back before any does is none.
    was_on: bool,
    changes: u32,
}

impl Record for Security {
    const FOLDER: &str = "security/";
    type Key = str;
}

impl Security {
    const KEY: &str = "setting";

    /// Whether the cluster is to be secure. If that is not recorded yet, it becomes `is_on`.
    pub async fn find_or_record(registry: &Registry, is_on: bool) -> Result<bool> {
        Ok(Self::update(registry, is_on, |it| it).await?.is_on)
    }

    /// The registry must have [found its cluster](Registry::find_cluster).
    pub async fn set(registry: &Registry, is_on: bool) -> Result<()> {
        Self::update(registry, is_on, |it| Self { is_on, ..it }).await.map(drop)
    }

    async fn update(registry: &Registry, is_on: bool, change: impl Fn(Self) -> Self) -> Result<Self> {
        loop {
            let found = registry.get_patiently::<Self>(Self::KEY).await?;
            let (old, revision) = found.map(|it| (it.value, it.revision)).unzip();
            let new = change(old.unwrap_or(Self { is_on, was_on: is_on, changes: 0 }));
            if old == Some(new) || matches!(registry.swap(Self::KEY, revision, &new).await?, Swap::Written(_))
            {
                return Ok(new);
            }
        }
    }

    /// For a node that is starting. Gives how often security has changed.
    pub(crate) async fn admit_node(registry: &Registry) -> Result<u32> {
        let is_on = registry.env.is_secure();
        let start = |it: Self| match it.is_on == is_on && it.was_on != is_on {
            true => Self { was_on: is_on, changes: it.changes + 1, ..it },
            false => it,
        };
        let recorded = Self::update(registry, is_on, start).await?;
        if recorded.is_on == is_on {
            return Ok(recorded.changes);
        }
        let (found, word) = match is_on {
            true => ("is not secure, but this node has --certs", "on"),
            false => ("is secure, but this node has no --certs", "off"),
        };
        Err(Error::Invalid(format!(
            "this cluster {found}. After such a change, whatever a named writer replays is stored again. If you mean \
             it, let the writers finish, stop the nodes, and run `anabranch node set-security {word}`"
        )))
    }
}
