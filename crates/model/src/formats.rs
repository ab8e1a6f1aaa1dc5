//! The version of everything that one build writes and another may read.
//!
//! A build reads only its own versions. Each stands beside a fingerprint of the format's layout, and the tests named
//! `formats_have_not_changed_without_their_versions` fail when the two no longer match, saying what to write here.

use crate::{Error, Result};

/// Every call and reply, the hello, frames, datagrams and events.
pub const PROTOCOL: Format = Format::new("the protocol", 18, 0x4d2352fe84d82698);
/// How records and snapshots lie in entries.
pub const LOG_ENTRIES: Format = Format::new("log entries", 1, 0xc18ca40a8191c3c4);
pub const CONTROLLER_LOG: Format = Format::new("the controller's log", 11, 0x899e378843c4f514);
pub const CONTAINER_LOG: Format = Format::new("a container's log", 6, 0x8a2e0dfa59948d26);
/// Their names, blocks, events and index pages.
pub const OBJECTS: Format = Format::new("long-term objects", 4, 0x249527128c611e0c);
/// Every file in a log server's folder.
pub const JOURNAL: Format = Format::new("a log server's journal", 2, 0x1524347c7ea7fe36);
pub const REGISTRY: Format = Format::new("the registry's records", 6, 0x63f40f3ddc736fbb);
pub const REGISTRY_FILE: Format = Format::new("the embedded registry's file", 1, 0x7c7230c1916d536e);
pub const CUT: Format = Format::new("a cut or a position", 2, 0x30d607114567ce69);

/// What a cluster keeps beside its registry, which notes these versions when it is first used. So a node of another
/// build stops before it has taken over a log, or changed anything else.
pub const STORED: [Format; 5] = [LOG_ENTRIES, CONTROLLER_LOG, CONTAINER_LOG, OBJECTS, JOURNAL];

#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub version: u8,
    pub fingerprint: u64,
}

impl Format {
    const fn new(name: &'static str, version: u8, fingerprint: u64) -> Self {
        Self { name, version, fingerprint }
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
