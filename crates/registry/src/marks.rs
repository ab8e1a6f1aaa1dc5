//! The test of whether the registry has gone back in time.
//!
//! Each log server numbers its [`JournalMark`]s, and none is ever deleted. So a server's number never falls in a sound
//! registry, and neither does the sum of them all. A busy server is a witness by its own number. An idle one writes
//! nothing, and is a witness by the sum that it last saw.

use std::collections::BTreeMap;

use anabranch_model::{NodeName, Result};
use anabranch_wire::calls::log_server::ConfirmedMarks;

use crate::Registry;
use crate::records::{JournalMark, stale_registry};

/// Every log server's mark, as the registry had them at one moment.
pub struct Marks(BTreeMap<String, JournalMark>);

impl Marks {
    /// Waits for the registry for as long as it takes.
    pub async fn read(registry: &Registry) -> Result<Self> {
        let entries = registry.list_patiently::<JournalMark>().await?.entries;
        Ok(Self(entries.into_iter().map(|(server, mark)| (server, mark.value)).collect()))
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
