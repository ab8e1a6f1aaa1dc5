//! Where the log servers were when a host last ran. A host has no disk, so this is all that it remembers of its cluster.
//!
//! A copy's registry has the record too, but lists the copy's servers in other places.

use anabranch_model::{Address, NodeName, Result};
use serde::{Deserialize, Serialize};

use crate::boots::key_of;
use crate::records::{LEAST_QUORUM, LogServerRecord};
use crate::{Record, Registry};

/// Each server's address and folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownServers(Vec<(Address, u64)>);

impl Record for KnownServers {
    const FOLDER: &str = "known-servers/";
    type Key = str;
}

impl KnownServers {
    pub fn new(servers: &[LogServerRecord]) -> Self {
        Self(servers.iter().map(|it| (it.address.clone(), it.folder)).collect())
    }

    /// Waits for the registry for as long as it takes, as `write` does.
    pub async fn read(registry: &Registry, host: &NodeName, at: &Address) -> Result<Self> {
        Ok(registry.get_patiently::<Self>(&key_of(host, at)).await?.map(|it| it.value).unwrap_or_default())
    }

    pub async fn write(&self, registry: &Registry, host: &NodeName, at: &Address) -> Result<()> {
        registry.put(key_of(host, at).as_str(), self).await
    }

    /// A host that has never known of a quorum has served no one.
    pub fn has_quorum(&self) -> bool {
        self.0.len() >= LEAST_QUORUM
    }

    /// A server may have been given another disk or another port, but not both.
    pub fn includes(&self, server: &LogServerRecord) -> bool {
        self.0.iter().any(|(address, folder)| {
            *address == server.address || (address.host(), *folder) == (server.address.host(), server.folder)
        })
    }
}
