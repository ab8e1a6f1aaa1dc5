//! An event comes back as it was written, or is reported as damaged.

use anabranch_model::{
    Checksum, Error, Event, KeyHash, MAX_KEY_BYTES, MAX_PAYLOAD_BYTES, NewEvent, Timestamp,
};
use bytes::{Bytes, BytesMut};
use proptest::collection::vec;
use proptest::prelude::*;

fn bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(any::<u8>(), 0..40)
}

fn encode(key: &[u8], payload: &[u8]) -> Result<Event, Error> {
    Event::encode(&mut BytesMut::new(), key, payload, Timestamp(5))
}

fn is_damaged(bytes: &[u8]) -> bool {
    matches!(Event::split_from(&mut Bytes::copy_from_slice(bytes)), Err(Error::Damaged(_)))
}

proptest! {
    #[test]
    fn events_laid_end_to_end_come_back_as_written(written in vec((bytes(), bytes(), any::<u64>()), 0..10)) {
        let mut buffer = BytesMut::with_capacity(200);
        let events = written.iter().map(|(key, payload, time)| {
            NewEvent { key, payload: Some(payload), headers: &[], time: Timestamp(*time) }.encode_copy(&mut buffer)
        });
        let events: Vec<_> = events.map(|event| event.unwrap().encoded().clone()).collect();
        let mut segment = Bytes::from(events.concat());
        for (key, payload, time) in &written {
            let event = Event::split_from(&mut segment).unwrap();
            prop_assert_eq!((event.key(), event.payload(), event.time().0), (&key[..], &payload[..], *time));
            prop_assert_eq!(event.key_hash(), KeyHash::of(key));
        }
        prop_assert!(segment.is_empty());
    }

    #[test]
    fn any_flipped_bit_or_missing_tail_is_damage(key in bytes(), payload in bytes()) {
        let intact = encode(&key, &payload).unwrap().encoded().to_vec();
        for bit in 0..8 * intact.len() {
            let mut flipped = intact.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(is_damaged(&flipped), "bit {bit}");
            prop_assert!(is_damaged(&intact[..bit / 8]));
        }
    }

    #[test]
    fn a_checksum_does_not_depend_on_how_its_bytes_are_cut(parts in vec(vec(any::<u8>(), 0..600), 0..5)) {
        prop_assert_eq!(Checksum::of_parts(parts.iter().map(Vec::as_slice)), Checksum::of(&parts.concat()));
    }
}

#[test]
fn zeroed_bytes_are_not_an_empty_event() {
    assert!(is_damaged(&[0; 100]));
}

#[test]
fn the_largest_event_fits_and_a_larger_is_refused() {
    let (key, payload) = (vec![1; MAX_KEY_BYTES + 1], vec![2; MAX_PAYLOAD_BYTES + 1]);
    let mut largest = encode(&key[1..], &payload[1..]).unwrap().encoded().clone();
    assert!(Event::split_from(&mut largest).is_ok());
    assert!(matches!(encode(&key, &[]), Err(Error::TooLarge { .. })));
    assert!(matches!(encode(&[], &payload), Err(Error::TooLarge { .. })));
}

/// Stored events depend on these. They are the published check values of CRC32C and XXH3.
#[test]
fn the_checksum_and_the_key_hash_never_change() {
    assert_eq!(Checksum::of(b"123456789"), Checksum(0xe306_9283));
    assert_eq!(KeyHash::of(b""), KeyHash(0x2d06_8005));
}
