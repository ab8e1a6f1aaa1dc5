//! Has all log servers refuse a registry that one has found stale.
//!
//! A registry that has lost only a moment lacks the marks of only some servers. If the others went on marking in it, they would
//! refuse the newest registry when that was put back, and no registry would be left that all accept.

use anabranch_model::{BootId, Error, Level, NodeName, Result};
use anabranch_wire::calls::log_server::MarkNumber;
use serde::{Deserialize, Serialize};

use crate::records::{JournalMark, LostDisk, stale_registry};
use crate::{Marks, Record, Registry};

/// What a running log server writes to a stale registry before it stops. It stands until that server makes another mark there,
/// or is declared lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    /// The server's last mark that the registry has.
    mark: MarkNumber,
}

impl Record for Objection {
    const FOLDER: &str = "objections/";
    type Key = NodeName;
}

impl Objection {
    /// It is made only if the registry takes `boot` for the server's latest, so no copy's server can object to the original's.
    pub(crate) async fn make(registry: &Registry, server: &NodeName, boot: BootId) -> Result<()> {
        let mark = registry.get_patiently::<JournalMark>(server).await?.map(|it| it.value);
        match mark.filter(|it| it.identity.boot == boot && registry.env.level().is_at_least(Level(4))) {
            Some(mark) => registry.put(server, &Self { mark: mark.number }).await.map(drop),
            None => Ok(()),
        }
    }

    /// Fails if one stands from any server but the `own`, whose disk knows best. Waits for the registry for as long as it takes.
    pub async fn require_none(registry: &Registry, own: &NodeName) -> Result<()> {
        let objections = registry.list_patiently::<Self>().await?.entries;
        if objections.is_empty() {
            return Ok(());
        }
        let (marks, lost) = futures::try_join!(Marks::read(registry), LostDisk::servers(registry))?;
        for (server, objection) in objections {
            let server = server.parse()?;
            let stands = marks.of(&server).is_some_and(|it| it.number == objection.value.mark);
            if stands && server != *own && !lost.contains(&server) {
                return Err(objected(&server));
            }
        }
        Ok(())
    }
}

fn objected(server: &NodeName) -> Error {
    stale_registry(format!("log server {server} has found that it lacks marks which it had confirmed"))
}
