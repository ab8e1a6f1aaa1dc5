//! Undrains a log server with only the registry, since the controller's own log may have no quorum without it.

use anabranch_model::{Error, NodeName, Result};
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{Registry, Swap, Versioned};

pub async fn undrain(registry: &Registry, server: &NodeName) -> Result<()> {
    let found = registry.get_patiently::<LogServerRecord>(server).await?;
    let Versioned { value, revision } =
        found.ok_or_else(|| Error::NotFound(format!("log server {server}")))?;
    match registry.swap(server, Some(revision), &LogServerRecord { draining: false, ..value }).await? {
        Swap::Written(_) => Ok(()),
        // Trying again could undo a later drain.
        Swap::Conflict(_) => {
            Err(Error::Interrupted(format!("the record of log server {server} was written meanwhile")))
        }
    }
}
