//! How the registry's records differ from those of release 0.1.0. See `formats/README.md`.
//!
//! Each record begins with its own version, and takes today's when it is next written. So none has to be rewritten for
//! an upgrade, but for the one that says which release may use the cluster.

use std::sync::LazyLock;

use anabranch_model::formats::REGISTRY;
use anabranch_model::{Result, codec};
use anabranch_platform::{ClusterLevel, not_finalised};
use anabranch_schema::{Changes, Migration};
use serde::{Deserialize, Serialize};

use crate::Record;
use crate::kinds::{KindVisitor, visit_kinds};

/// Newest first. A record may never be written again, so the rules for every release stay.
static RELEASES: &[(u8, &LazyLock<Migration>)] = &[(6, &RELEASED)];

static RELEASED: LazyLock<Migration> = LazyLock::new(|| {
    changes_since(include_str!("../../../formats/released/registry-6.schema"))
        .added("StorageClaim", "acceptance")
        .ignores("StorageSpares")
        .added("StorageVerdict", "has_foreign")
        .added("ObjectManifest", "foreign_makers")
        .added("ObjectManifest", "position")
        .added("LogServerRecord", "zone")
        .added("HostRecord", "zone")
        .added("LogRecord", "leaders")
        .added("TokenDescription", "expires")
        .reads::<ReleasedReceipt>("StorageReceipt")
        .added("Cluster", "founding")
        .added("Cluster", "level")
        .added("Cluster", "raising_to")
        .build()
});

/// Reads each of the release's records as the kind that now has its folder.
fn changes_since(released: &str) -> Changes {
    let mut changes = Changes::since(released);
    visit_kinds(&mut changes);
    changes
}

impl KindVisitor for Changes {
    fn add<R: Record>(&mut self) {
        self.find_sample(R::FOLDER).into_iter().for_each(|folder| self.reads_item::<R>(folder + 1));
    }
}

/// Only an upgrade reads it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleasedReceipt {
    pub number: u64,
}

impl ReleasedReceipt {
    pub const KEY: &str = "receipt";
}

impl Record for ReleasedReceipt {
    const FOLDER: &str = "storage-receipt/";
    type Key = str;
}

pub(crate) fn decode<R: Record>(bytes: &[u8]) -> Result<R> {
    match RELEASES.iter().find(|(version, _)| bytes.first() == Some(version)) {
        Some((_, released)) => released.decode(&bytes[1..]),
        None => codec::decode_versioned(REGISTRY, bytes),
    }
}

/// Until an upgrade is finalised, every kind of record that the last release knows is written as it would be by that.
pub(crate) fn encode<R: Record>(level: &ClusterLevel, record: &R) -> Result<Vec<u8>> {
    let (version, released) = RELEASES[0];
    if level.is_finalised() || !released.is_written_at(level.get()) || released.root_of::<R>().is_err() {
        return Ok(codec::encode_versioned(REGISTRY.version, record));
    }
    let mut bytes = vec![version];
    released.encode_into(record, &mut bytes).map(|()| bytes).map_err(not_finalised)
}

#[test]
fn formats_of_the_last_release_can_be_read() {
    RELEASES.iter().for_each(|(_, released)| _ = LazyLock::force(released));
}
