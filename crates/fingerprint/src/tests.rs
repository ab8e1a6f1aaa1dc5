#![expect(dead_code, reason = "the types are only traced")]

use std::collections::BTreeMap;

use anabranch_model::{Address, KeyRange, NodeName, Token, formats};
use serde::Deserialize;

use super::*;

fn layout<T: DeserializeOwned>() -> Layout {
    let mut layout = Layout::default();
    layout.shape::<T>();
    layout
}

#[derive(Deserialize)]
enum Outer<T> {
    Nothing,
    Again(Box<Outer<T>>),
    Nodes(BTreeMap<NodeName, Option<Address>>),
    Deep { range: KeyRange, inner: Vec<Result<u8, Option<T>>> },
}

#[test]
fn a_change_in_the_last_variant_of_a_nested_enum_is_seen_and_a_new_name_for_a_type_is_not() {
    #[derive(Deserialize)]
    struct Pair {
        start: u32,
        end: u32,
    }
    #[derive(Deserialize)]
    struct Exchanged {
        end: u32,
        start: u32,
    }
    #[derive(Deserialize)]
    struct Wrapped(Pair);

    let layouts = [
        layout::<Outer<Pair>>(),
        layout::<Outer<Exchanged>>(),
        layout::<Outer<std::ops::Range<u64>>>(),
        layout::<Outer<Option<Pair>>>(),
        layout::<Outer<Outer<Pair>>>(),
    ];
    assert_eq!(BTreeSet::from_iter(layouts.iter().map(|it| it.fingerprint(1))).len(), layouts.len());
    assert_eq!(layout::<Outer<Wrapped>>().fingerprint(1), layouts[0].fingerprint(1));
}

#[test]
fn the_fingerprint_that_a_failure_shows_is_good_only_with_the_next_version() {
    let (old, new) = (layout::<u32>(), layout::<u64>());
    let format = Format { name: "it", version: 1, fingerprint: old.fingerprint(1) };
    assert_eq!(old.objection(format), None);
    let fingerprint = new.fingerprint(2);
    assert!(new.objection(format).unwrap().ends_with(&format!("with `2, {fingerprint:#018x}`.")));
    assert!(new.objection(Format { fingerprint, ..format }).is_some());
    assert_eq!(new.objection(Format { version: 2, fingerprint, ..format }), None);
}

#[test]
#[should_panic(expected = "anabranch_wire::calls::events::Write")]
fn a_type_that_is_in_no_format_fails_the_check() {
    check(concat!(env!("CARGO_MANIFEST_DIR"), "/../wire"), &[]);
}

/// It is here since `anabranch_model` cannot depend on this crate.
#[test]
fn formats_have_not_changed_without_their_versions() {
    let text = Token(anabranch_model::Cut { positions: Vec::new() }).to_string();
    let bytes = base64::Engine::decode(&base64::prelude::BASE64_URL_SAFE_NO_PAD, text).unwrap();
    let (covered, checksum) = bytes.split_last_chunk().unwrap();
    let mut cut = layout::<anabranch_model::Cut>();
    cut.sample((covered[0] == formats::CUT.version, &covered[1..]));
    cut.sample(anabranch_model::Checksum::of(covered).0.to_le_bytes() == *checksum);
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::CUT, &cut)]);
}
