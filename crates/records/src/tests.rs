use std::io::Write;

use anabranch_model::{Checksum, Event, KeyRange, NewEvent, Timestamp};
use bytes::{BufMut, Bytes, BytesMut};

use crate::codec::Codec;
use crate::record::{put_bytes, put_varint};
use crate::*;

/// Each is a millisecond after the last.
fn records(values: &[&[u8]]) -> Vec<u8> {
    let mut records = Vec::new();
    for (index, value) in (0..).zip(values) {
        let mut body = vec![0];
        (0..2).for_each(|_| put_varint(&mut body, index));
        [None, Some(*value)].into_iter().for_each(|part| put_bytes(&mut body, part));
        put_varint(&mut body, 0);
        put_bytes(&mut records, Some(&body));
    }
    records
}

fn pack(codec: Codec, plain: &[u8]) -> Vec<u8> {
    match codec {
        Codec::None => plain.to_vec(),
        Codec::Gzip => {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(plain).unwrap();
            encoder.finish().unwrap()
        }
        Codec::Snappy => snap::raw::Encoder::new().compress_vec(plain).unwrap(),
        Codec::Lz4 => {
            let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
            encoder.write_all(plain).unwrap();
            encoder.finish().unwrap()
        }
        Codec::Zstd => zstd::encode_all(plain, 1).unwrap(),
    }
}

fn snappy_in_blocks(plain: &[u8]) -> Vec<u8> {
    let mut packed = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01".to_vec();
    for block in plain.chunks(32 << 10).map(|block| pack(Codec::Snappy, block)) {
        packed.put_u32(block.len() as u32);
        packed.put_slice(&block);
    }
    packed
}

fn batch(attributes: u8, count: i32, packed: &[u8]) -> Bytes {
    let mut bytes = Batch::header(count - 1, count, [1000, -1]);
    bytes[22] = attributes;
    bytes.put_slice(packed);
    Batch::finish(bytes).bytes().clone()
}

fn in_every_packing(values: &[&[u8]]) -> Vec<Bytes> {
    let (plain, count) = (records(values), values.len() as i32);
    let packed = Codec::ALL.map(|codec| batch(codec as u8, count, &pack(codec, &plain)));
    packed.into_iter().chain([batch(Codec::Snappy as u8, count, &snappy_in_blocks(&plain))]).collect()
}

#[test]
fn every_codec_gives_the_records_back_and_the_latest_time_is_corrected() {
    let values: [&[u8]; 3] = [b"one", &[7; 100_000], b""];
    for sent in in_every_packing(&values) {
        let batch = Batch::from_producer(sent).unwrap();
        assert_eq!((batch.offsets(), batch.latest_time_ms()), (3, 1002));
        assert_eq!(Batch::from_producer(batch.at_offset(9).bytes().clone()).unwrap().end_offset(), 12);
        let found = batch.records().unwrap().map(|record| record.unwrap().value.unwrap());
        assert_eq!(Vec::from_iter(found), values);
    }
}

#[test]
fn a_batch_that_unpacks_past_the_limit_is_refused() {
    let flaws = in_every_packing(&[&vec![0; MAX_UNPACKED_BYTES]]).into_iter().map(Batch::from_producer);
    let mut expected = [const { Err(Flaw::UnpacksTooLarge) }; 6];
    expected[0] = Err(Flaw::TooLarge);
    assert!(flaws.eq(expected));
    let claims_four_gigabytes = batch(Codec::Snappy as u8, 1, b"\xff\xff\xff\xff\x0f");
    assert_eq!(Batch::from_producer(claims_four_gigabytes), Err(Flaw::UnpacksTooLarge));
}

#[test]
fn a_batch_whose_offsets_would_be_miscounted_is_refused() {
    let (two, is_invalid) =
        (records(&[b"a", b"b"]), |it| matches!(Batch::from_producer(it), Err(Flaw::Invalid(_))));
    assert!(is_invalid(batch(0, 1, &two)) && is_invalid(batch(0, 3, &two)));
    assert!(is_invalid(batch(0, 2, &records(&[b"a"]).repeat(2))));
    assert!(is_invalid(batch(0, 2, &two).repeat(2).into()));
    assert!(is_invalid(batch(1 << 5, 2, &two)), "a control batch");
    assert!(is_invalid(Batch::gap(5).bytes().clone()));
    assert_eq!(Batch::from_producer(batch(7, 2, &two)), Err(Flaw::UnknownCodec));
    let mut damaged = batch(0, 2, &two).to_vec();
    damaged[66] ^= 1;
    assert_eq!(Batch::from_producer(damaged.into()), Err(Flaw::Corrupt));
}

#[test]
fn whatever_is_let_in_can_be_read() {
    let (mut rng, sound) = (fastrand::Rng::with_seed(1), in_every_packing(&[b"first", b"second", b"third"]));
    for _ in 0..20_000 {
        let mut bytes = rng.choice(&sound).unwrap().to_vec();
        let at = rng.usize(21..bytes.len());
        bytes[at] = rng.u8(..);
        if let Ok(batch) = Batch::from_producer(Batch::finish(bytes).bytes().clone()) {
            assert_eq!(batch.records().unwrap().map(Result::unwrap).count() as i64, batch.offsets());
        }
    }
}

#[test]
fn partitions_keep_their_routing_keys_and_are_spread_evenly() {
    let all = Partition::all(MAX_PARTITIONS);
    assert_eq!(Checksum::of_parts(all.map(Partition::routing_key)).0, 2236167715);
    assert!(
        Partition::all(MAX_PARTITIONS).all(|it| Partition::with_routing_key(it.routing_key()) == Some(it))
    );
    for range in KeyRange::ALL.divide(8) {
        assert_eq!(Partition::all(24).filter(|partition| range.contains(partition.hash())).count(), 3);
    }
}

#[test]
fn a_native_event_becomes_one_record_where_java_would_put_it() {
    let (headers, time) = ([("trace", &b"1"[..]), ("trace", b"2")], Timestamp(5_000_123));
    let event = NewEvent { key: b"foobar", payload: None, headers: &headers, time };
    let placed = place(&event.encode(&mut BytesMut::new()).unwrap(), 1000).unwrap();
    let stored = StoredBatch::from_event(&placed).unwrap();
    // Java's hash of this key is -790332482.
    assert_eq!((stored.partition.index(), placed.time()), (166, time));
    let batch = Batch::from_producer(stored.batch.bytes().clone()).unwrap();
    let record = batch.records().unwrap().next().unwrap().unwrap();
    assert!(record.headers().eq(headers.map(|(name, value)| (name, Some(value)))));
    assert_eq!((record.key.unwrap(), record.value, record.time_ms), ("foobar".into(), None, 5000));
    let unplaced = Event::encode(&mut BytesMut::new(), b"key", batch.bytes(), time).unwrap();
    assert!(StoredBatch::from_event(&unplaced).is_none());
}

#[test]
fn a_batch_keeps_its_offset_when_earlier_ones_are_lost() {
    let first = |stored, end| {
        let mut counter = OffsetCounter::new(Partition::new(0, 1).unwrap(), [], end);
        counter.count(Default::default(), &Batch::gap(1).at_offset(stored))
    };
    assert_eq!([5, 10, 12].map(|end| first(10, end)), [10, 10, 12]);
    assert_eq!(first(i64::MAX, 3), 3);
}

#[test]
fn a_thinned_batch_keeps_its_codec_its_offsets_and_its_records_deltas() {
    for sent in in_every_packing(&[b"zero", &[1; 100_000], b"two", b"three"]) {
        let whole = Batch::from_producer(sent).unwrap().at_offset(9);
        let thinned = whole.keeping(|record| [1, 2].contains(&record.offset_delta)).unwrap();
        assert!(thinned.records().unwrap().eq(whole.records().unwrap().skip(1).take(2)));
        assert_eq!(
            (thinned.first_offset(), thinned.end_offset(), thinned.bytes()[22]),
            (9, 13, whole.bytes()[22])
        );
        let emptied = thinned.keeping(|_| false).unwrap();
        assert!(emptied.is_empty() && !emptied.is_compressed() && emptied.end_offset() == 13);
        assert_eq!(Batch::parse(emptied.bytes().clone()), Ok(emptied));
    }
}

#[test]
fn a_producers_time_in_the_wrong_unit_is_refused() {
    let dated = |time_ms| {
        let mut bytes = Batch::header(0, 1, [time_ms, -1]);
        bytes.put_slice(&records(&[b"value"]));
        Batch::from_producer(Batch::finish(bytes).bytes().clone()).map(|batch| batch.latest_time_ms())
    };
    assert_eq!(dated(1_800_000_000_000), Ok(1_800_000_000_000));
    assert_eq!(dated(1_800_000_000_000_000), Err(Flaw::WrongTimeUnit));
}
