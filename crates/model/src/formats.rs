//! The version of everything that one build writes and another may read.
//!
//! These are the versions that this build writes at its own [`Level`]. Each one's layout is recorded in the folder
//! `formats`, whose README says how to change one.
//! A version is raised once between two releases, however often its layout changes meanwhile.

use crate::{Error, Level, Result};

pub const LEVEL: Level = Level(4);
/// The last release's, if this build's nodes can run beside that one's. Otherwise the servers stop for the upgrade.
pub const OLDEST_LEVEL: Level = Level(3);

/// Every call and reply, the hello, frames, datagrams and events.
pub const PROTOCOL: Format = Format::new("protocol", "the protocol", 22);
/// How records and snapshots lie in entries.
pub const LOG_ENTRIES: Format = Format::new("log-entries", "log entries", 1);
pub const CONTROLLER_LOG: Format = Format::new("controller-log", "the controller's log", 15);
pub const CONTAINER_LOG: Format = Format::new("container-log", "a container's log", 10);
/// Their names, blocks, events and index pages.
pub const OBJECTS: Format = Format::new("objects", "long-term objects", 6);
/// Every file in a log server's folder, but for a keeper's.
pub const JOURNAL: Format = Format::new("journal", "a log server's journal", 2);
/// The two files in a log server's folder in which it keeps logs' records.
pub const KEEPER_FILE: Format = Format::new("keeper-file", "a keeper's file", 1);
pub const REGISTRY: Format = Format::new("registry", "the registry's records", 10);
pub const REGISTRY_FILE: Format = Format::new("registry-file", "the embedded registry's file", 1);
pub const CUT: Format = Format::new("cut", "a cut or a position", 2);
/// The names of a backup's files, its index and its attachments.
pub const BACKUP: Format = Format::new("backup", "a backup", 4);
/// The rows in which Kafka's listeners keep groups and transactional ids.
pub const COORDINATORS_LOG: Format = Format::new("coordinators-log", "the log of Kafka's coordinators", 2);
/// Those in any other version are counted again.
pub const CHECKPOINTS: Format = Format::new("checkpoints", "a Kafka partition's checkpoints", 1);

/// What a cluster keeps beside its registry, which notes these versions when it is first used. So a node of another
/// build stops before it has taken over a log, or changed anything else.
pub const STORED: [Format; 5] = [LOG_ENTRIES, CONTROLLER_LOG, CONTAINER_LOG, OBJECTS, JOURNAL];

#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// What its schemas' files are called.
    pub id: &'static str,
    pub name: &'static str,
    pub version: u8,
}

impl Format {
    const fn new(id: &'static str, name: &'static str, version: u8) -> Self {
        Self { id, name, version }
    }

    pub fn require(self, found: impl Into<u32>) -> Result<()> {
        match (found.into(), self.version.into()) {
            (found, supported) if found == supported => Ok(()),
            (found, supported) => {
                Err(Error::WrongVersion { what: format!("the format of {}", self.name), found, supported })
            }
        }
    }
}
