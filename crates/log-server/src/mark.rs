//! What a server notes in the registry, because it cannot tell by itself that its disk is old.

use anabranch_model::{Error, NodeName, Result};
use anabranch_registry::{Record, Registry, Revision, Swap};
use anabranch_wire::calls::log_server::Identity;
use serde::{Deserialize, Serialize};

use crate::journal::{Manifest, Position};

/// In this boot, the journal was durable at least this far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub identity: Identity,
    pub position: Position,
}

impl Record for Mark {
    const FOLDER: &str = "journal-marks/";
    const VERSION: u8 = 1;
    type Key = NodeName;
}

impl Mark {
    /// Whether the mark is about this disk. Positions in another history cannot be compared with it.
    pub fn is_about(&self, manifest: &Manifest) -> bool {
        manifest.lineage == self.identity.lineage && manifest.boots.contains(&self.identity.boot)
    }
}

/// The mark as this boot last wrote it.
pub struct Noted {
    pub mark: Mark,
    pub revision: Revision,
}

impl Noted {
    /// Waits for the registry for as long as it takes.
    pub async fn advance(&mut self, registry: &Registry, name: &NodeName, position: Position) -> Result<()> {
        if position != self.mark.position {
            self.mark.position = position;
            match registry.swap(name, Some(self.revision), &self.mark).await? {
                Swap::Written(revision) => self.revision = revision,
                Swap::Conflict(_) => return Err(name_taken(name)),
            }
        }
        Ok(())
    }
}

pub fn name_taken(name: &NodeName) -> Error {
    Error::Invalid(format!("another process has started as log server {name}; give each a name of its own"))
}
