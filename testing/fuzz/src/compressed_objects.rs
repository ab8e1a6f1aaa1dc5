//! Spoils a compressed object, and also forges tables and frames whose checksums are right.

use anabranch_container_state::object::{
    BLOCK_BYTES, Draft, HEADER_BYTES, Layout, ObjectName, Opened, verify,
};
use anabranch_container_state::{Maker, MakerNumber, ObjectNumber};
use anabranch_model::{ContainerId, Lsn, StreamId};
use anabranch_world::World;
use bytes::Bytes;

use crate::Dice;

const NAME: ObjectName = ObjectName {
    container: ContainerId(1),
    stream: StreamId(2),
    number: ObjectNumber(3),
    maker: Maker { number: MakerNumber(4), nonce: Some(5), place: None },
};

pub fn tables_and_frames(mut dice: Dice) {
    let payload = dice.bytes(300).repeat(dice.pick(&[1, 10, 3000]));
    let mut draft = Draft::new(NAME, true);
    draft.add(&payload);
    let object = World::run(0, async |world| draft.finish(&world.env(), Lsn(0), async { 0 }).await);
    let (whole, mut stored) = (object.parts.concat(), object.parts.concat());
    match dice.below(5) {
        0 => stored.truncate(dice.below(stored.len())),
        1 => stored.extend(dice.bytes(64)),
        2 => forge_table(&mut dice, &mut stored),
        _ => dice.spoil(&mut stored),
    }
    let stored = Bytes::from(stored);
    assert_eq!(verify(NAME, &stored).is_ok_and(|mut all| all.all(|it| it.is_ok())), stored == whole);
    for layout in [Layout::decode(&NAME, &stored), Layout::decode_copy(&NAME, &stored), Some(Layout::Plain)] {
        for (layout, index) in layout.iter().flat_map(|it| (0..6).map(move |index| (it, index))) {
            let block = NAME.open(index, &layout.block_among(index, 0, &stored));
            if let Ok(contents) = block.and_then(|it| NAME.contents(index, it)) {
                assert_eq!(contents, object.contents[index as usize]);
            }
        }
    }

    let mut frame = zstd::bulk::compress(&payload, 1).expect("anything can be compressed");
    while dice.has_more() {
        match dice.below(8) {
            0 => frame.extend(frame.clone().into_iter().take(4096)),
            1 => frame.truncate(dice.below(frame.len())),
            _ => dice.spoil(&mut frame),
        }
        let contents = NAME.contents(0, Opened::Compressed(frame.clone().into()));
        assert!(contents.map_or(0, |it| it.len() as u64) < BLOCK_BYTES);
    }
}

fn forge_table(dice: &mut Dice, stored: &mut Vec<u8>) {
    let count = dice.pick(&[0, 1, 2, 5, 1015, 1016, 70_000]);
    let mut number = |usual: usize| if dice.one_in(4) { dice.edge() as u32 } else { usual as u32 };
    let size = number(stored.len() / 3);
    let numbers = [number(count)].into_iter().chain(vec![size; count]).chain([number(count)]);
    let mut table = Vec::from_iter(numbers.flat_map(u32::to_le_bytes));
    table.extend(NAME.checksum(u64::MAX - 1, &table).0.to_le_bytes());
    let at = dice.pick(&[HEADER_BYTES as usize, stored.len()]);
    stored.splice(at..at, table);
}
