//! How the registry's records differ from those of each release. See `formats/README.md`.
//!
//! Each record begins with its own version, and takes today's when it is next written. So none has to be rewritten for
//! an upgrade, but for the one that says which release may use the cluster.

use std::sync::LazyLock;

use anabranch_model::Result;
use anabranch_model::formats::{OLDEST_LEVEL, REGISTRY};
use anabranch_platform::{ClusterLevel, not_finalised};
use anabranch_schema::{Changes, Migration, Versions};
use serde::{Deserialize, Serialize};

use crate::Record;
use crate::kinds::{KindVisitor, visit_kinds};

/// A record may never be written again, so the rules for every release stay.
static VERSIONS: Versions =
    Versions::new(REGISTRY, &[&RELEASE_0_4, &RELEASE_0_3, &RELEASE_0_2, &RELEASE_0_1]);

/// From release 0.4.0 to today's types.
static RELEASE_0_4: LazyLock<Migration> = LazyLock::new(|| {
    reading_kinds(Changes::since(include_str!("../../../formats/released/registry-9.schema")))
        .build_reversible(OLDEST_LEVEL)
});

/// From release 0.3.0 to 0.4.0.
static RELEASE_0_3: LazyLock<Migration> = LazyLock::new(|| {
    reading_kinds(
        Changes::since(include_str!("../../../formats/released/registry-8.schema")).up_to(&RELEASE_0_4),
    )
    .added("Restoration", "locks_names")
    .added("Restoration", "suspends_tokens")
    .added("TokenDescription", "suspended")
    .added("LogRecord", "version")
    .build()
});

/// From release 0.2.0 to 0.3.0.
static RELEASE_0_2: LazyLock<Migration> = LazyLock::new(|| {
    reading_kinds(
        Changes::since(include_str!("../../../formats/released/registry-7.schema")).up_to(&RELEASE_0_3),
    )
    .added("Restoration", "folder")
    .added("Restoration", "gaps")
    .build()
});

/// From release 0.1.0 to 0.2.0.
static RELEASE_0_1: LazyLock<Migration> = LazyLock::new(|| {
    reading_kinds(
        Changes::since(include_str!("../../../formats/released/registry-6.schema")).up_to(&RELEASE_0_2),
    )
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
fn reading_kinds(mut changes: Changes) -> Changes {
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
    VERSIONS.decode(bytes)
}

/// Until an upgrade is finalised, every kind of record that the last release knows is written as it would be by that.
pub(crate) fn encode<R: Record>(level: &ClusterLevel, record: &R) -> Result<Vec<u8>> {
    let level = if R::PRECEDES_CLUSTER { level.build.oldest_level } else { level.get() };
    VERSIONS.encode(level, record).map_err(not_finalised)
}

#[test]
fn formats_of_the_last_release_can_be_read() {
    LazyLock::force(&RELEASE_0_1);
}
