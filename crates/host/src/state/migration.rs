//! How a container's records and snapshots differ from those of release 0.1.0. See `formats/README.md`.

use std::sync::LazyLock;

use anabranch_model::{ClientId, KeyRange, Offset, SegmentId, ShadowId};
use anabranch_schema::{Changes, Migration, fields};
use anabranch_wire::calls::events::PieceId;

use super::marks::MarkUpdate;
use super::run::{Extent, ObjectNumber};
use super::time_index::TimeIndex;
use super::{Record, State, Target};

pub(super) const RELEASED_VERSION: u8 = 6;

pub(super) static RELEASED: LazyLock<Migration> = LazyLock::new(|| {
    one_store_record(Changes::since(include_str!("../../../../formats/released/container-log-6.schema")))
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
    type InObject = Extent<ObjectNumber>;
    let append = fields!(|segment: SegmentId, mark: MarkUpdate| Target::Segment { segment, mark }.in_log());
    let append_in_object =
        fields!(|segment: SegmentId, mark: MarkUpdate, object: ObjectNumber, at: u32, bytes: u32| {
            Target::Segment { segment, mark }.in_object(Extent { start: 0, bytes, within: object, at })
        });
    let shadow = fields!(|shadow: ShadowId, client: ClientId| Target::Shadow { shadow, client }.in_log());
    let bypassed = fields!(|shadow: ShadowId, client: ClientId, extent: InObject| {
        Target::Shadow { shadow, client }.in_object(extent)
    });
    let detour = fields!(|shadow: ShadowId, client: ClientId, keys: KeyRange| {
        Target::Detour { shadow, client, keys }.in_log()
    });
    let detour_in_object = fields!(|shadow: ShadowId, client: ClientId, keys: KeyRange, extent: InObject| {
        Target::Detour { shadow, client, keys }.in_object(extent)
    });
    let pulled = fields!(|piece: PieceId, through: Offset| Target::Piece { piece, through }.in_log());
    let pulled_into_object = fields!(|piece: PieceId, through: Offset, extent: InObject| {
        Target::Piece { piece, through }.in_object(extent)
    });
    changes
        .converted("Record", "Append", append)
        .converted("Record", "AppendInObject", append_in_object)
        .converted("Record", "Shadow", shadow)
        .converted("Record", "Bypassed", bypassed)
        .converted("Record", "Detour", detour)
        .converted("Record", "DetourInObject", detour_in_object)
        .converted("Record", "Pulled", pulled)
        .converted("Record", "PulledIntoObject", pulled_into_object)
}

#[test]
fn formats_of_the_last_release_are_read_and_its_records_do_what_they_did() {
    use anabranch_ledger::{BodyPlace, StateMachine};

    anabranch_fingerprint::Released::load("container-log-6").assert_replays(
        include_bytes!("../../../../formats/fixtures/0.1.0/container-log-6.replays"),
        &RELEASED,
        |state: &mut State, record, (lsn, offset, bytes)| {
            state.apply(record, BodyPlace { lsn, offset, bytes })
        },
    );
}

/// The recorded replays end in no state that shows this.
#[test]
fn a_released_detour_keeps_its_keys() {
    use anabranch_model::{Participant, ShadowPart, TxnId, codec};

    let shadow =
        ShadowId { txn: TxnId(1), origin: SegmentId(2), participant: Participant(3), part: ShadowPart(4) };
    let fields = (shadow, ClientId(5), KeyRange::new(6, 7).unwrap());
    let extent = Extent { start: 0, bytes: 8, within: ObjectNumber(9), at: 10 };
    // These are the variants' places in the released schema.
    let (detour, detour_in_object) = (2_u32, 15_u32);
    for record in [codec::encode(&(detour, fields)), codec::encode(&(detour_in_object, fields, extent))] {
        let Ok(Record::Store { target: Target::Detour { shadow, client, keys }, .. }) =
            RELEASED.decode(&record)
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
    use super::{NumberPage, Page};

    Released::load("objects-4")
        .assert_unchanged(Layout::default().shape::<Page>().shape::<NumberPage>().event());
    Released::load("container-log-6").assert_unchanged(Layout::default().shape::<Extent<InLog>>());
}
