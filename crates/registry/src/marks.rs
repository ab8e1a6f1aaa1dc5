//! The test of whether the registry has gone back in time.
//!
//! Each log server numbers its [`JournalMark`]s, and none is ever deleted. So a server's number never falls in a sound
//! registry, and neither does the sum of them all. A busy server is a witness by its own number. An idle one writes
//! nothing, and is a witness by the sum that it last saw, which a busy one publishes as the [`MarkTotal`].

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{NodeName, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::log_server::{ConfirmedMarks, MakeMark};
use anabranch_wire::rpc::Peers;
use serde::{Deserialize, Serialize};

use crate::records::{JournalMark, LogServerRecord, stale_registry};
use crate::{Listing, Record, Registry, Revision};

/// How often, and how far apart, a server that answers is asked for a new mark.
const ASKS: usize = 5;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// The sum of all marks' numbers. One server reads them all and writes this, so that the others need only watch it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkTotal {
    pub total: u64,
    /// When the marks were read.
    pub as_of: Revision,
    pub publisher: NodeName,
}

impl MarkTotal {
    pub const KEY: &str = "total";
}

impl Record for MarkTotal {
    const FOLDER: &str = "mark-total/";
    type Key = str;
}

/// Every log server's mark, as the registry had them at one moment.
#[derive(Clone)]
pub struct Marks(BTreeMap<String, JournalMark>, Revision);

impl Marks {
    /// Waits for the registry for as long as it takes.
    pub async fn read(registry: &Registry) -> Result<Self> {
        let Listing { entries, revision } = registry.list_patiently::<JournalMark>().await?;
        Ok(Self(entries.into_iter().map(|(server, mark)| (server, mark.value)).collect(), revision))
    }

    /// When they were read.
    pub fn revision(&self) -> Revision {
        self.1
    }

    pub fn of(&self, server: &NodeName) -> Option<JournalMark> {
        self.0.get(server.as_str()).copied()
    }

    /// Every server that has got far enough in a start to make one.
    pub fn servers(&self) -> impl Iterator<Item = NodeName> {
        self.0.keys().filter_map(|name| name.parse().ok())
    }

    pub fn total(&self) -> u64 {
        self.0.values().fold(0, |total, mark| total.saturating_add(mark.number.0))
    }

    /// Whether the server soon has a later mark than these on its disk. It then refuses any registry from before they were read.
    pub async fn are_passed_by(&self, env: &Env, peers: &Peers, server: &LogServerRecord) -> bool {
        let LogServerRecord { name, address, identity, .. } = server;
        for _ in 0..ASKS {
            match peers.node(name, address).expect_boot(identity.boot).call(&MakeMark).await {
                Ok(mark) if self.of(name).is_none_or(|before| mark > before.number) => return true,
                Ok(_) => env.sleep(ASK_AGAIN_AFTER).await,
                Err(_) => break,
            }
        }
        false
    }

    /// Fails if these lack something that the registry had `confirmed` to `server` before they were read.
    pub fn require(&self, server: &NodeName, confirmed: ConfirmedMarks) -> Result<()> {
        JournalMark::require(self.of(server), server, confirmed.own)?;
        if self.total() < confirmed.total {
            let (found, seen) = (self.total(), confirmed.total);
            return Err(stale_registry(format!(
                "it has {found} marks in all, but log server {server} had seen {seen} there"
            )));
        }
        Ok(())
    }
}
