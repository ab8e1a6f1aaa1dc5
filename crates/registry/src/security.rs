//! Keeps a cluster secure, or not secure, until an operator says otherwise.
//!
//! Writers' names belong to clients, and without security there are none. So after a change no writer finds its numbers,
//! and a replay is stored again. A flag that was only forgotten would also open the cluster to everyone.

use anabranch_model::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::restoration::first_of;
use crate::{Record, Registry};

/// The first node to find the cluster writes it. Release 0.2.0 has none, and does not read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Security {
    pub is_on: bool,
}

impl Record for Security {
    const FOLDER: &str = "security/";
    type Key = str;
}

impl Security {
    const KEY: &str = "setting";

    /// The cluster's setting, which becomes this one if it has none yet.
    pub async fn or_recorded(self, registry: &Registry) -> Result<Self> {
        match registry.get_patiently::<Self>(Self::KEY).await? {
            Some(recorded) => Ok(recorded.value),
            None => first_of(registry, Self::KEY, self).await,
        }
    }

    pub async fn set(self, registry: &Registry) -> Result<()> {
        registry.put(Self::KEY, &self).await.map(drop)
    }

    /// For a node that is starting.
    pub(crate) async fn require_unchanged(registry: &Registry) -> Result<()> {
        let own = Self { is_on: registry.env.is_secure() };
        if own.or_recorded(registry).await? == own {
            return Ok(());
        }
        let (found, word) = match own.is_on {
            true => ("is not secure, but this node has --certs", "on"),
            false => ("is secure, but this node has no --certs", "off"),
        };
        Err(Error::Invalid(format!(
            "this cluster {found}. After such a change, whatever a named writer replays is stored again. If you mean \
             it, let the writers finish, stop the nodes, and run `anabranch node set-security {word}`"
        )))
    }
}
