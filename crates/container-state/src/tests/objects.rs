//! The layout of long-term objects.

use anabranch_model::{ContainerId, Error, Lsn, StreamId};
use bytes::{Bytes, BytesMut};

use crate::object::{BLOCK_BYTES, Draft, Header, ObjectName, blocks_of, is_cut_short};
use crate::{Maker, MakerNumber, ObjectNumber};

const NAME: ObjectName = ObjectName {
    container: ContainerId(3),
    stream: StreamId(7),
    number: ObjectNumber(31),
    maker: Maker { number: MakerNumber(2), nonce: Some(0xabc), place: None },
};

fn object_of(contents: &[u8]) -> Vec<Bytes> {
    let mut draft = Draft::new(NAME, Header::new(contents.len() as u64, 0, Lsn(0)));
    contents.chunks(100_000).for_each(|part| draft.add(part));
    draft.finish().blocks
}

#[test]
fn an_object_gives_back_any_range_across_its_blocks() {
    let contents: Vec<_> = (0..3 * BLOCK_BYTES).map(|at| (at % 251) as u8).collect();
    let blocks = object_of(&contents);
    assert!(blocks[..3].iter().all(|block| block.len() as u64 == BLOCK_BYTES));
    let parts = blocks_of(1000, 2 * BLOCK_BYTES)
        .map(|(index, within)| NAME.open(index, &blocks[index as usize]).unwrap().slice(within));
    assert_eq!(parts.collect::<Vec<_>>().concat(), contents[1000..][..2 * BLOCK_BYTES as usize]);
    assert_eq!(ObjectName::parse(NAME.container, &NAME.to_string()), Some(NAME));
}

#[test]
fn no_whole_object_is_taken_for_one_that_was_cut_short() {
    let full_block = BLOCK_BYTES as usize - 5;
    for bytes in (0..1100)
        .chain(full_block - 3..full_block + 3)
        .chain([2 * full_block])
        .chain(full_block - 27..full_block - 21)
    {
        let size = object_of(&vec![1; bytes]).iter().map(|block| block.len() as u64).sum();
        assert!(!is_cut_short(size), "{bytes} bytes of contents");
    }
}

#[test]
fn a_block_that_is_flipped_short_or_misplaced_is_damage() {
    let block = &object_of(b"events")[0];
    let mut flipped = BytesMut::from(&block[..]);
    flipped[2] ^= 4;
    let elsewhere = ObjectName { maker: Maker { number: MakerNumber(1), ..NAME.maker }, ..NAME };
    let in_a_copy = ObjectName { maker: Maker { nonce: Some(0xabd), ..NAME.maker }, ..NAME };
    for opened in [
        NAME.open(0, &flipped.freeze()),
        NAME.open(0, &block.slice(..3)),
        NAME.open(1, block),
        elsewhere.open(0, block),
        in_a_copy.open(0, block),
    ] {
        assert!(matches!(opened, Err(Error::Damaged(_))), "{opened:?}");
    }
}
