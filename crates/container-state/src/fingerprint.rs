//! Ties a container's records, snapshots and objects to their versions.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::{Checksum, ContainerId, Lsn, StreamId, WriterName, codec, formats};

use crate::object::{Draft, Header, ObjectName};
use crate::{Maker, MakerNumber, NumberPage, ObjectNumber, Page, Record, State};

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (mut log, mut objects) = (Layout::default(), Layout::default());
    log.shape::<Record>()
        .shape::<State>()
        .shape::<crate::backup::StreamCopy>()
        .event()
        .sample(codec::encode(&WriterName::of("name")));

    let (number, maker) = (ObjectNumber(3), Maker { number: MakerNumber(4), nonce: Some(8), place: Some(9) });
    let name = ObjectName { container: ContainerId(1), stream: StreamId(2), number, maker };
    objects
        .shape::<Page>()
        .shape::<NumberPage>()
        .event()
        .sample(name.to_string())
        .sample(name.checksum(5, b"block"));
    let mut draft = Draft::new(name, Header::new(1 << 20, 7, Lsn(9)));
    draft.add(&[6; 1 << 20]);
    for (block, index) in draft.finish().blocks.iter().zip(0..) {
        let (covered, checksum) = block.split_last_chunk().unwrap();
        let (version, contents) = covered.split_last().unwrap();
        objects.sample((*version == formats::OBJECTS.version, Checksum::of(contents)));
        objects.sample(name.checksum(index, covered).0.to_le_bytes() == *checksum);
    }
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::CONTAINER_LOG, &log), (formats::OBJECTS, &objects)]);
}
