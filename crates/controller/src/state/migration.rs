//! How the controller's records and snapshots differ from those of release 0.1.0. See `formats/README.md`.

use std::sync::LazyLock;

use anabranch_model::KeyRange;
use anabranch_schema::{Changes, Migration, fields};

use super::{Record, State};

pub const RELEASED_VERSION: u8 = 11;

/// What a constant is derived from.
#[derive(serde::Deserialize)]
struct NoFields {}

pub static RELEASED: LazyLock<Migration> = LazyLock::new(|| {
    Changes::since(include_str!("../../../../formats/released/controller-log-11.schema"))
        .reads::<Record>("Record")
        .reads::<State>("State")
        .renamed("ContainerAssignment", "home", "preferred_host")
        .renamed("Queue", "last_relief", "last_reclaim")
        .converted(
            "Record",
            "NewRequestId",
            fields!(|memory_bytes: u64| Record::RequestIdsIssued { count: 1, memory_bytes }),
        )
        .added("Stream", "compacted")
        .added("Stream", "base_of")
        .added("Streams", "deleting_bases")
        .added("Placement", "begun")
        .added("State", "ancestry")
        .added("Transaction", "is_chained")
        .added("Merging", "is_chained")
        .added("Batch", "blocks")
        .added("Placement", "zones")
        .added("Group", "origin")
        .added("Group", "changelog")
        .added("Group", "other_sources")
        .added("Group", "rejoins")
        .added("Group", "start")
        .added("Member", "rejoin_of")
        .added("JoinGroup", "other_sources")
        .added("JoinGroup", "rejoin_of")
        .derived("Record::Cut", "keys", |_: NoFields| KeyRange::ALL)
        .added("JoinGroup", "origin")
        .build()
});

#[test]
fn formats_of_the_last_release_are_read_and_its_records_do_what_they_did() {
    anabranch_fingerprint::Released::load("controller-log-11").assert_replays(
        include_bytes!("../../../../formats/fixtures/0.1.0/controller-log-11.replays"),
        &RELEASED,
        |state: &mut State, record, _| state.apply(record),
    );
}
