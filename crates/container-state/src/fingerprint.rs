//! Ties a container's records, snapshots and objects to their versions.

use anabranch_fingerprint::check;
use anabranch_model::{Checksum, ContainerId, Lsn, StreamId, WriterName, codec, formats};
use anabranch_world::World;
use bytes::Bytes;

use crate::object::{Draft, Header, Layout, ObjectName, verify};
use crate::{Maker, MakerNumber, NumberPage, ObjectNumber, Page, Record, State};

const COMPRESSED: &[u8] = include_bytes!("../../../formats/fixtures/compressed.object");

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (mut log, mut objects) = <(anabranch_fingerprint::Layout, anabranch_fingerprint::Layout)>::default();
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
    let object = |may_compress| {
        let mut draft = Draft::new(name, may_compress);
        draft.add(&[6; 1 << 20]);
        World::run(0, async |world| draft.finish(&world.env(), Lsn(9), async { 7 }).await)
    };
    for (block, index) in object(false).parts.iter().zip(0..) {
        let (covered, checksum) = block.split_last_chunk().unwrap();
        let (version, contents) = covered.split_last().unwrap();
        objects.sample((*version == 5, Checksum::of(contents)));
        objects.sample(name.checksum(index, covered).0.to_le_bytes() == *checksum);
    }
    // Another version of zstd may make other frames, which is no change of format. So this one is given.
    let stored = Bytes::from_static(COMPRESSED);
    let layout = Layout::decode(&name, &stored).unwrap();
    verify(name, &stored).unwrap().for_each(|checked| _ = checked.unwrap());
    objects.sample(Header::decode(&name, &stored));
    for index in 0..5 {
        let contents =
            name.open(index, &layout.block_among(index, 0, &stored)).and_then(|it| name.contents(index, it));
        objects.sample((layout.range_of(&(index..index + 1)), Checksum::of(&contents.unwrap())));
    }
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::CONTAINER_LOG, &log), (formats::OBJECTS, &objects)]);
}
