//! How a container's records and snapshots differ from those of each release. See `formats/README.md`.

use std::sync::LazyLock;

use anabranch_model::formats::{CONTAINER_LOG, OLDEST_LEVEL};
use anabranch_model::{Offset, codec};
use anabranch_schema::Part::{Constant, Field, Variant};
use anabranch_schema::{Changes, Migration, Versions, fields};

use super::time_index::{TimeIndex, UNKNOWN};
use super::writers::Displacement;
use super::{Record, State};
use crate::backup::StreamCopy;

pub static VERSIONS: Versions =
    Versions::new(CONTAINER_LOG, &[&RELEASE_0_4, &RELEASE_0_3, &RELEASE_0_2, &RELEASE_0_1]);

/// From release 0.4.0 to today's types.
static RELEASE_0_4: LazyLock<Migration> = LazyLock::new(|| {
    Changes::since(include_str!("../../../formats/released/container-log-9.schema"))
        .reads::<Record>("Record")
        .reads::<State>("State")
        .reads::<StreamCopy>("StreamCopy")
        .build_reversible(OLDEST_LEVEL)
});

/// From release 0.3.0 to 0.4.0.
static RELEASE_0_3: LazyLock<Migration> = LazyLock::new(|| {
    let nothing = vec![Variant("Record", "Logged"), Constant(vec![0])];
    Changes::since(include_str!("../../../formats/released/container-log-8.schema"))
        .up_to(&RELEASE_0_4)
        .reads::<Record>("Record")
        .reads::<State>("State")
        .reads::<StreamCopy>("StreamCopy")
        .added("SegmentState", "links")
        .added("State", "shadow_chains")
        .added("NamedWriters", "locks")
        .dropped("NamedWriters", "first_events")
        .spliced("Record", "FirstEvent", nothing)
        .build()
});

/// From release 0.2.0 to 0.3.0.
static RELEASE_0_2: LazyLock<Migration> = LazyLock::new(|| {
    Changes::since(include_str!("../../../formats/released/container-log-7.schema"))
        .up_to(&RELEASE_0_3)
        .reads::<Record>("Record")
        .reads::<State>("State")
        .reads::<StreamCopy>("StreamCopy")
        .converted("MarkUpdate", "displaces_others", |old: bool| match old {
            true => Displacement::Acknowledged,
            false => Displacement::Nothing,
        })
        .added("TieringQueue", "holes")
        .added("NamedWriters", "restores")
        .added("NamedWriters", "security_changes")
        .added("NamedWriters", "first_events")
        .build()
});

/// From release 0.1.0 to 0.2.0.
static RELEASE_0_1: LazyLock<Migration> = LazyLock::new(|| {
    let changes = Changes::since(include_str!("../../../formats/released/container-log-6.schema"));
    one_store_record(changes.up_to(&RELEASE_0_2))
        .reads::<Record>("Record")
        .reads::<State>("State")
        .derived("Run", "times", fields!(|length: u64| TimeIndex::unknown(length)))
        .derived("SegmentState", "times", fields!(|length: Offset| TimeIndex::unknown(length.0)))
        .added("NamedWriters", "inputs")
        .added("State", "makers")
        .build()
});

/// The release had a record for each target in the log, and another for each in an object.
fn one_store_record(changes: Changes) -> Changes {
    let targets: [(_, _, _, &[_]); 4] = [
        ("Append", "AppendInObject", "Segment", &["segment", "mark"]),
        ("Shadow", "Bypassed", "Shadow", &["shadow", "client"]),
        ("Detour", "DetourInObject", "Detour", &["shadow", "client", "keys"]),
        ("Pulled", "PulledIntoObject", "Piece", &["piece", "through"]),
    ];
    targets.into_iter().fold(changes, |changes, (in_log, in_object, target, fields)| {
        let store = |data, extent: Vec<_>| {
            let mut parts = vec![Variant("Record", "Store"), Variant("Target", target)];
            parts.extend(fields.iter().copied().map(Field).chain([Variant("Data", data)]).chain(extent));
            parts.push(Constant(codec::encode(&UNKNOWN)));
            parts
        };
        let extent = match target {
            "Segment" => vec![Constant(vec![0]), Field("bytes"), Field("object"), Field("at")],
            _ => vec![Field("extent")],
        };
        let changes = changes.spliced("Record", in_log, store("InLog", Vec::new()));
        changes.spliced("Record", in_object, store("InObject", extent))
    })
}

#[test]
fn formats_of_the_last_release_are_read_and_its_records_do_what_they_did() {
    use anabranch_ledger::{BodyPlace, StateMachine};

    anabranch_fingerprint::Released::load("container-log-6").assert_replays(
        include_bytes!("../../../formats/fixtures/0.1.0/container-log-6.replays"),
        &RELEASE_0_1,
        |state: &mut State, record, (lsn, offset, bytes)| {
            state.apply(record, BodyPlace { lsn, offset, bytes })
        },
    );
}

/// The recorded replays end in no state that shows this.
#[test]
fn a_released_detour_keeps_its_keys() {
    use anabranch_model::{ClientId, KeyRange, Participant, SegmentId, ShadowId, ShadowPart, TxnId};

    use super::Target;
    use super::run::{Extent, ObjectNumber};

    let shadow =
        ShadowId { txn: TxnId(1), origin: SegmentId(2), participant: Participant(3), part: ShadowPart(4) };
    let fields = (shadow, ClientId(5), KeyRange::new(6, 7).unwrap());
    let extent = Extent { start: 0, bytes: 8, within: ObjectNumber(9), at: 10 };
    // These are the variants' places in the released schema.
    let (detour, detour_in_object) = (2_u32, 15_u32);
    for record in [codec::encode(&(detour, fields)), codec::encode(&(detour_in_object, fields, extent))] {
        let Ok(Record::Store { target: Target::Detour { shadow, client, keys }, .. }) =
            RELEASE_0_1.decode(&record)
        else {
            panic!("{record:?} is not read as a detour");
        };
        assert_eq!((shadow, client, keys), fields);
    }
}

/// Pages and events lie in bodies and objects, which are never rewritten.
#[test]
fn formats_of_pages_and_events_are_as_the_last_release_wrote_them() {
    use anabranch_fingerprint::{Layout, Released};

    use super::log_pages::InLog;
    use super::run::Extent;
    use super::{NumberPage, Page};

    Released::load("objects-4")
        .assert_unchanged(Layout::default().shape::<Page>().shape::<NumberPage>().event());
    Released::load("container-log-6").assert_unchanged(Layout::default().shape::<Extent<InLog>>());
}
