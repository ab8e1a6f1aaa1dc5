//! How the registry's records differ from those of release 0.1.0. See `formats/README.md`.
//!
//! Each record begins with its own version, and takes today's when it is next written. So none has to be rewritten for
//! an upgrade, but for the one that says which release may use the cluster.

use std::sync::LazyLock;

use anabranch_model::formats::REGISTRY;
use anabranch_model::{Result, codec};
use anabranch_schema::{Changes, Migration};
use serde::{Deserialize, Serialize};

use crate::Record;
use crate::quotas::QuotaRecord;
use crate::records::*;
use crate::tokens::TokenRecord;

const RELEASED_VERSION: u8 = 6;

static RELEASED: LazyLock<Migration> = LazyLock::new(|| {
    Changes::since(include_str!("../../../formats/released/registry-6.schema"))
        .reads::<Cluster>("Cluster")
        .reads::<Badge>("Badge")
        .reads::<StorageClaim>("StorageClaim")
        .added("StorageClaim", "acceptance")
        .ignores("StorageSpares")
        .reads::<StorageVerdict>("StorageVerdict")
        .added("StorageVerdict", "has_foreign")
        .reads::<ObjectManifest>("ObjectManifest")
        .added("ObjectManifest", "foreign_makers")
        .added("ObjectManifest", "position")
        .reads::<LogServerRecord>("LogServerRecord")
        .added("LogServerRecord", "zone")
        .reads::<JournalMark>("JournalMark")
        .reads::<LostDisk>("LostDisk")
        .reads::<WriteProbe>("WriteProbe")
        .reads::<Heartbeat>("Heartbeat")
        .reads::<Salvage>("Salvage")
        .reads::<Boots>("Boots")
        .reads::<HostRecord>("HostRecord")
        .added("HostRecord", "zone")
        .reads::<LogRecord>("LogRecord")
        .added("LogRecord", "leaders")
        .reads::<TokenRecord>("TokenRecord")
        .reads::<QuotaRecord>("QuotaRecord")
        .reads::<ReleasedReceipt>("StorageReceipt")
        .added("Cluster", "founding")
        .build()
});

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
    match bytes {
        [RELEASED_VERSION, record @ ..] => RELEASED.decode(record),
        _ => codec::decode_versioned(REGISTRY, bytes),
    }
}

#[test]
fn formats_of_the_last_release_can_be_read() {
    LazyLock::force(&RELEASED);
}
