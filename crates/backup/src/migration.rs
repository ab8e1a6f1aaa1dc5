//! How a backup's indexes and attachments differ from those of each release. See `formats/README.md`.
//!
//! They are written at the level of the cluster that is backed up, so the last release can use a location until a rolling
//! upgrade is finalised. A catalog and each token have versions of their own.

use std::sync::LazyLock;

use anabranch_model::Result;
use anabranch_model::formats::{BACKUP, OLDEST_LEVEL};
use anabranch_platform::{Env, not_finalised};
use anabranch_schema::{Changes, Migration, Versions};
use anabranch_wire::calls::backup::{AccessRecords, WriterEvent, WriterFact};
use anabranch_wire::migration::EventSample;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::index::Index;

/// A backup is never rewritten, so the rules for every release stay.
static VERSIONS: Versions = Versions::new(BACKUP, &[&RELEASE_0_4, &RELEASE_0_3, &RELEASE_0_2]);

/// Release 0.2.0 follows its version with those of a container's log and of objects.
const FIRST_HEADER: [u8; 3] = [1, 7, 5];

/// From release 0.4.0 to today's types.
static RELEASE_0_4: LazyLock<Migration> = LazyLock::new(|| {
    Changes::since(include_str!("../../../formats/released/backup-3.schema"))
        .reads::<Index>("Index")
        .reads::<AccessRecords>("list((text, bytes))")
        .reads::<Vec<WriterEvent>>("list(WriterEvent)")
        .added("AtCut", "shortfall")
        .dispensable("AtCut", "shortfall")
        .build_reversible(OLDEST_LEVEL)
});

/// From release 0.3.0 to 0.4.0.
static RELEASE_0_3: LazyLock<Migration> = LazyLock::new(|| {
    Changes::since(include_str!("../../../formats/released/backup-2.schema"))
        .up_to(&RELEASE_0_4)
        .reads::<Index>("Index")
        .reads::<AccessRecords>("list((text, bytes))")
        .reads::<Vec<WriterEvent>>("list(WriterEvent)")
        .added("AtCut", "assurances")
        .converted("WriterFact", "FirstEvent", |_: EventSample| WriterFact::nothing())
        .build()
});

/// From release 0.2.0 to 0.3.0.
static RELEASE_0_2: LazyLock<Migration> = LazyLock::new(|| {
    // That schema has the type of the writers' attachments, but does not list them.
    Changes::since(concat!(
        include_str!("../../../formats/released/backup-1.schema"),
        "\nvalue list(WriterEvent)\n"
    ))
    .up_to(&RELEASE_0_3)
    .reads::<Index>("Index")
    .reads::<AccessRecords>("list((text, bytes))")
    .reads::<Vec<WriterEvent>>("list(WriterEvent)")
    .build()
});

pub fn encode<T: Serialize>(env: &Env, value: &T) -> Result<Vec<u8>> {
    VERSIONS.encode_as::<T>(env.level().get(), value).map_err(not_finalised)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes.strip_prefix(&FIRST_HEADER) {
        Some(value) => VERSIONS.decode(&[&FIRST_HEADER[..1], value].concat()),
        None => VERSIONS.decode(bytes),
    }
}

/// A file shows how far its cluster had been upgraded.
pub fn learn_level(env: &Env, file: &[u8]) {
    env.level().raise(VERSIONS.level_of(file));
}

#[test]
fn formats_of_the_last_release_can_be_read() {
    LazyLock::force(&RELEASE_0_2);
}
