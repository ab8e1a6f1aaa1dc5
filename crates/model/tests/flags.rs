//! Headers, tombstones and trailers come back as written, and an event whose flags lie is refused.

use anabranch_model::{
    Checksum, Error, Event, EventId, MAX_EVENT_BYTES, MAX_KEY_BYTES, MAX_PAYLOAD_BYTES, NewEvent, Offset,
    SegmentId, Timestamp,
};
use bytes::BytesMut;
use proptest::collection::vec;
use proptest::prelude::*;

fn encode(payload: Option<&[u8]>, headers: &[(&str, &[u8])]) -> Result<Event, Error> {
    NewEvent { key: b"key", payload, headers, time: Timestamp(5) }.encode(&mut BytesMut::new())
}

/// With a checksum that is right.
fn forged(flags: u8, body: &[u8]) -> Result<Event, Error> {
    let mut bytes = encode(Some(body), &[]).unwrap().encoded().to_vec();
    bytes[7] = flags;
    let checksum = Checksum::of(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.0.to_le_bytes());
    Event::split_from(&mut bytes.into())
}

proptest! {
    #[test]
    fn every_part_comes_back(
        payload in proptest::option::of(vec(any::<u8>(), 0..9)),
        headers in vec((".{0,5}", vec(any::<u8>(), 0..9)), 0..4),
        trailer in vec(any::<u8>(), 0..32),
    ) {
        let headers = Vec::from_iter(headers.iter().map(|(name, value)| (&name[..], &value[..])));
        let (written, buffer) = (encode(payload.as_deref(), &headers).unwrap(), &mut BytesMut::new());
        let read = Event::split_from(&mut written.with_trailer(buffer, &trailer).encoded().clone()).unwrap();
        prop_assert_eq!((!read.is_tombstone()).then(|| read.payload()), payload.as_deref());
        prop_assert_eq!((read.key(), Vec::from_iter(read.headers()), read.trailer()), (&b"key"[..], headers, &trailer[..]));
        prop_assert!(read.with_trailer(buffer, &[]).encoded() == written.encoded());
    }

    #[test]
    fn ids_sort_as_text_as_they_do_as_numbers(ids in any::<[(u64, u64); 2]>(), shift in 0..64) {
        let [a, b] = ids.map(|(segment, offset)| EventId { segment: SegmentId(segment >> shift), offset: Offset(offset >> shift) });
        prop_assert_eq!(a.cmp(&b), a.to_string().cmp(&b.to_string()));
    }
}

#[test]
fn an_event_whose_flags_do_not_fit_its_body_is_refused() {
    assert_eq!(forged(2, b"\x05\0\x01\x01\0nv").unwrap().header("n"), Some(&b"v"[..]));
    for (flags, body) in [
        (8, &b""[..]),
        (1, b"a tombstone's payload"),
        (2, b"\x01"),
        (2, b"\x09\0short"),
        (2, b"\x05\0\x01\x02\0nv"),
        (2, b"\x05\0\x01\x01\0\xffv"),
        (4, b""),
        (4, b"ab\x03"),
        (4, &[32; 40]),
    ] {
        assert!(matches!(forged(flags, body), Err(Error::Malformed(_))), "{flags} {body:?}");
    }
}

#[test]
fn headers_are_limited_and_count_as_payload_but_a_trailer_always_fits() {
    let large = vec![b'x'; MAX_PAYLOAD_BYTES];
    let long_name = str::from_utf8(&large[..256]).unwrap();
    for (payload, header) in
        [(&large[..], ("n", &b""[..])), (b"", (long_name, b"")), (b"", ("", &large[..65_533]))]
    {
        assert!(matches!(encode(Some(payload), &[header]), Err(Error::TooLarge { .. })));
    }
    let buffer = &mut BytesMut::new();
    let largest = Event::encode(buffer, &large[..MAX_KEY_BYTES], &large, Timestamp(0)).unwrap();
    let read = Event::split_from(&mut largest.with_trailer(buffer, &[1; 31]).encoded().clone()).unwrap();
    assert_eq!(read.encoded().len(), MAX_EVENT_BYTES);
}

#[test]
fn a_time_in_the_wrong_unit_is_only_copied() {
    let at = |time| NewEvent { key: b"key", payload: None, headers: &[], time };
    let (buffer, nanoseconds) = (&mut BytesMut::new(), Timestamp(1_800_000_000_000_000_000));
    assert!(at(nanoseconds).encode(buffer).unwrap_err().to_string().contains("wrong unit"));
    assert_eq!(at(nanoseconds).encode_copy(buffer).unwrap().time(), nanoseconds);
    assert_eq!(at(Timestamp::LATEST).encode(buffer).unwrap().time(), Timestamp::LATEST);
}
