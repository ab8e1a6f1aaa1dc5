//! Bytes from outside become a valid value or an error: never a panic, and never an invalid value.

use anabranch_model::codec::{decode, decode_versioned, encode, encode_versioned};
use anabranch_model::formats::Format;
use anabranch_model::{Address, Cut, Error, KeyRange, StreamName, StreamSettings};
use proptest::collection::vec;
use proptest::prelude::*;
use serde::{Serialize, de::DeserializeOwned};

fn decodes_stably_or_is_malformed<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    match decode::<T>(bytes).map(|value| encode(&value)) {
        Ok(encoded) => decode::<T>(&encoded).is_ok_and(|again| encode(&again) == encoded),
        Err(error) => matches!(error, Error::Malformed(_)),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// Small numbers get far into a value, and runs of 255 announce huge lengths.
    #[test]
    fn any_bytes_decode_or_are_malformed(bytes in vec(prop_oneof![0..3u8, Just(255), any::<u8>()], 0..24)) {
        prop_assert!(decodes_stably_or_is_malformed::<Cut>(&bytes));
        prop_assert!(decodes_stably_or_is_malformed::<Error>(&bytes));
        prop_assert!(decodes_stably_or_is_malformed::<StreamSettings>(&bytes));
    }
}

#[test]
fn decoding_checks_what_constructors_check() {
    assert!(decode::<KeyRange>(&encode(&(0u64, 1u64 << 32))).is_ok());
    for bad in [(1u64, 1u64), (2, 1), (0, (1 << 32) + 1)] {
        assert!(decode::<KeyRange>(&encode(&bad)).is_err(), "{bad:?}");
    }
    assert!(decode::<StreamName>(&encode("payments")).is_ok());
    assert!(decode::<StreamName>(&encode("../payments")).is_err());
}

#[test]
fn another_version_or_a_longer_value_is_not_misread() {
    let version = |version| Format { id: "it", name: "it", version };
    let bytes = encode_versioned(2, &(1u8, 2u8));
    assert_eq!(decode_versioned(version(2), &bytes), Ok((1u8, 2u8)));
    assert!(matches!(
        decode_versioned::<(u8, u8)>(version(1), &bytes),
        Err(Error::WrongVersion { found: 2, .. })
    ));
    assert!(matches!(decode_versioned::<u8>(version(2), &bytes), Err(Error::Malformed(_))));
    assert!(matches!(decode_versioned::<()>(version(2), &[]), Err(Error::Malformed(_))));
}

#[test]
fn names_and_addresses_follow_their_rules() {
    for good in ["a", "0.b_c-D", &"x".repeat(200)] {
        assert!(good.parse::<StreamName>().is_ok_and(|it| it.require_plain().is_ok()), "{good}");
    }
    for only_a_topics in ["_a", &"x".repeat(201), &"x".repeat(249)] {
        assert!(only_a_topics.parse::<StreamName>().unwrap().require_plain().is_err(), "{only_a_topics}");
    }
    for bad in ["", "..", "-a", "a/b", "a b", "é", &"x".repeat(250)] {
        assert!(bad.parse::<StreamName>().is_err(), "{bad}");
    }
    for good in ["a:0", "host-1.example:65535", "10.0.0.1:80", "[::1]:80"] {
        assert!(good.parse::<Address>().is_ok(), "{good}");
    }
    for bad in ["a", ":1", "a:", "a:65536", "a:+1", "::1:80", "[a]:1", "a:1,b:2", "http://a:1", "a b:1"] {
        assert!(bad.parse::<Address>().is_err(), "{bad}");
    }
}
