//! The layout of long-term objects.

use anabranch_model::{ContainerId, Error, Lsn, Result, StreamId};
use anabranch_world::World;
use bytes::{Bytes, BytesMut};

use crate::object::{
    BLOCK_BYTES, Draft, HEAD_BYTES, Layout, Object, ObjectName, Opened, blocks_of, is_cut_short, verify,
};
use crate::{Maker, MakerNumber, ObjectNumber};

const NAME: ObjectName = ObjectName {
    container: ContainerId(3),
    stream: StreamId(7),
    number: ObjectNumber(31),
    maker: Maker { number: MakerNumber(2), nonce: Some(0xabc), place: None },
};

fn make(contents: &[u8], may_compress: bool) -> Object {
    let mut draft = Draft::new(NAME, may_compress);
    contents.chunks(100_000).for_each(|part| draft.add(part));
    World::run(0, async |world| draft.finish(&world.env(), Lsn(0), async { 0 }).await)
}

fn object_of(contents: &[u8]) -> Vec<Bytes> {
    make(contents, false).parts
}

fn contents_of(index: u64, block: &Bytes) -> Result<Bytes> {
    NAME.contents(index, NAME.open(index, block)?)
}

fn random(bytes: usize) -> Vec<u8> {
    let mut random = vec![0; bytes];
    fastrand::Rng::with_seed(1).fill(&mut random);
    random
}

/// It shrinks to about half.
fn text(bytes: usize) -> Vec<u8> {
    random(bytes).into_iter().map(|byte| b'a' + byte % 16).collect()
}

fn is_whole(stored: &[u8]) -> bool {
    verify(NAME, &Bytes::copy_from_slice(stored)).is_ok_and(|mut blocks| blocks.all(|it| it.is_ok()))
}

#[test]
fn an_object_gives_back_any_range_across_its_blocks() {
    let contents: Vec<_> = (0..3 * BLOCK_BYTES).map(|at| (at % 251) as u8).collect();
    let blocks = object_of(&contents);
    assert!(blocks[..3].iter().all(|block| block.len() as u64 == BLOCK_BYTES));
    let parts = blocks_of(1000, 2 * BLOCK_BYTES)
        .map(|(index, within)| contents_of(index, &blocks[index as usize]).unwrap().slice(within));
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

#[test]
fn a_compressed_object_gives_back_each_block_alone_by_either_of_its_tables() {
    let payload = [text(600_000), random(600_000), text(600_000)].concat();
    let object = make(&payload, true);
    let stored = Bytes::from(object.parts.concat());
    assert!(stored.len() < payload.len() * 3 / 4 && is_whole(&stored));
    assert_eq!(object.header.object_bytes, stored.len() as u64);

    let (head, tail) = (&stored[..HEAD_BYTES as usize], &stored[stored.len() - HEAD_BYTES as usize..]);
    for layout in [Layout::decode(&NAME, head).unwrap(), Layout::decode_copy(&NAME, tail).unwrap()] {
        let parts = blocks_of(0, payload.len() as u64).map(|(index, within)| {
            let contents = contents_of(index, &layout.block_among(index, 0, &stored)).unwrap();
            assert_eq!(contents, object.contents[index as usize]);
            contents.slice(within)
        });
        assert!(Vec::from_iter(parts).concat() == payload);
    }
}

#[test]
fn an_object_that_would_save_little_is_byte_for_byte_a_plain_one() {
    for payload in [random(1 << 20), [random(2 << 20), text(300_000)].concat(), random(10), Vec::new()] {
        assert!(make(&payload, true).parts == object_of(&payload), "{} bytes", payload.len());
    }
}

#[test]
fn a_block_whose_sample_does_not_shrink_is_not_tried_whole() {
    let payload = [vec![0; 100_000], random(60_000), vec![0; 100_000]].concat();
    assert_eq!(make(&payload, true).layout, Layout::Plain);
}

#[test]
fn no_whole_compressed_object_is_taken_for_one_that_was_cut_short() {
    for bytes in 1000..3200 {
        let object = make(&text(bytes), true);
        let stored = object.parts.concat();
        assert!(
            object.header.is_compressed && !is_cut_short(stored.len() as u64) && is_whole(&stored),
            "{bytes}"
        );
    }
}

#[test]
fn any_flipped_missing_or_added_byte_of_a_compressed_object_is_found() {
    let stored = make(&vec![7; 600_000], true).parts.concat();
    assert!(is_whole(&stored) && !is_whole(&[&stored[..], &[0]].concat()));
    for at in 0..stored.len() {
        let mut flipped = stored.clone();
        flipped[at] ^= 1;
        assert!(!is_whole(&flipped) && !is_whole(&stored[..at]), "byte {at}");
    }
}

#[test]
fn a_frame_that_holds_more_than_a_block_or_hides_its_size_is_damage() {
    let full = vec![0; BLOCK_BYTES as usize - 5];
    let open = |frame: Vec<u8>| NAME.contents(0, Opened::Compressed(frame.into()));
    let sound = zstd::bulk::compress(&full, 1).unwrap();
    assert!(open(sound.clone()).unwrap() == full);
    let too_large = zstd::bulk::compress(&vec![0; full.len() + 1], 1).unwrap();
    for frame in [too_large, sound.repeat(2), zstd::encode_all(&full[..], 1).unwrap(), sound[..10].to_vec()] {
        assert!(matches!(open(frame), Err(Error::Damaged(_))));
    }
}
