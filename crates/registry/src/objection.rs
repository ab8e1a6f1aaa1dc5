//! Has all log servers refuse a registry that one has found stale.
//!
//! A registry that has lost only a moment lacks the marks of only some servers. If the others went on marking in it, they would
//! refuse the newest registry when that was put back, and no registry would be left that all accept.

use anabranch_model::{Error, Level, NodeName, Result};
use anabranch_wire::calls::log_server::MarkNumber;
use serde::{Deserialize, Serialize};

use crate::records::{JournalMark, LogServerRecord, LostDisk, stale_registry};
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
    /// It is made only if the registry has the server at its `own` address and in its own folder, so that a copy's server does not
    /// object to the original's. Its boot would not do, since the start may be among what has been lost.
    pub(crate) async fn make(registry: &Registry, own: &LogServerRecord) -> Result<()> {
        let (mark, listed) = futures::try_join!(
            registry.get_patiently::<JournalMark>(&own.name),
            registry.get_patiently::<LogServerRecord>(&own.name)
        )?;
        let is_in_place =
            listed.is_some_and(|it| it.value.address == own.address && it.value.folder == own.folder);
        match mark.filter(|_| is_in_place && registry.env.level().is_at_least(Level(4))) {
            Some(mark) => registry.put(&own.name, &Self { mark: mark.value.number }).await.map(drop),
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
