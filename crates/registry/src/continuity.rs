//! The records by which controllers learn since when the cluster has kept running. That value itself is never stored,
//! since a copy of the cluster would have it too.

use std::collections::BTreeSet;

use anabranch_model::{Address, BootId, Result};
use serde::{Deserialize, Serialize};

use crate::records::LogServerRecord;
use crate::{Record, Registry};

/// A controller writes a new one before it asks log servers. A server that finds it has the same registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContinuityNonce(pub u64);

impl Record for ContinuityNonce {
    const FOLDER: &str = "continuity-nonces/";
    type Key = Address;
}

/// An operator's word that this cluster may delete the objects from before its last break.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionClaim {
    /// It counts only while most log servers run under these. A copy of the cluster has the record, but other boots.
    pub boots: BTreeSet<BootId>,
    pub skips_challenge: bool,
}

impl DeletionClaim {
    pub const KEY: &str = "claim";

    /// Names the log servers as they now run. Waits for the registry for as long as it takes.
    pub async fn make(registry: &Registry, skips_challenge: bool) -> Result<()> {
        let servers = registry.list_patiently::<LogServerRecord>().await?.entries;
        let boots = servers.iter().map(|(_, it)| it.value.identity.boot).collect();
        registry.put(Self::KEY, &Self { boots, skips_challenge }).await
    }
}

impl Record for DeletionClaim {
    const FOLDER: &str = "deletion-claim/";
    type Key = str;
}
