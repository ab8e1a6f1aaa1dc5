#![expect(dead_code, reason = "the types are only traced")]

use std::collections::{BTreeMap, BTreeSet};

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
    let fingerprints = layouts.map(|it| fingerprint(&it.0, 1));
    assert_eq!(BTreeSet::from(fingerprints).len(), fingerprints.len());
    assert_eq!(fingerprint(&layout::<Outer<Wrapped>>().0, 1), fingerprints[0]);
}

#[test]
fn a_refresh_accepts_a_change_until_the_version_is_released() {
    let (old, new, folder) = (layout::<u32>(), layout::<u64>(), tempfile::tempdir().unwrap());
    let (records, format) = (folder.path(), Format { id: "it", name: "it", version: 1 });
    assert_eq!(new.objection(records, format, true), None);
    assert!(old.objection(records, format, false).unwrap().ends_with("Run `make formats`."));
    assert_eq!(old.objection(records, format, true), None);

    fs::rename(records.join("unreleased"), records.join("released")).unwrap();
    assert!(new.objection(records, format, true).unwrap().contains("version 1 has been released"));
    assert_eq!(new.objection(records, Format { version: 2, ..format }, true), None);
    assert_eq!(old.objection(records, format, false), None);
}

/// Each fingerprint is the one that the release itself worked out from its own types. A release adds rows, and none changes.
#[test]
fn the_frozen_schemas_have_exactly_the_released_fingerprints() {
    let released = [
        // Release 0.1.0.
        ("log-entries", 1, 0xc18ca40a8191c3c4),
        ("controller-log", 11, 0x899e378843c4f514),
        ("container-log", 6, 0x8a2e0dfa59948d26),
        ("objects", 4, 0x249527128c611e0c),
        ("journal", 2, 0x1524347c7ea7fe36),
        ("registry", 6, 0x63f40f3ddc736fbb),
        ("registry-file", 1, 0x7c7230c1916d536e),
        ("cut", 2, 0x30d607114567ce69),
        // Release 0.2.0.
        ("controller-log", 12, 0x65085891cfdb9147),
        ("container-log", 7, 0x28160ef9a61f51fd),
        ("objects", 5, 0xea9336248fda78df),
        ("registry", 7, 0x5ee158ce666eba27),
        ("backup", 1, 0xb3bfc092a78f3194),
        // Release 0.3.0.
        ("protocol", 20, 0x49ee922083cfa37d),
        ("controller-log", 13, 0xba77764a053e94b2),
        ("container-log", 8, 0xde75392069f94f3b),
        ("registry", 8, 0x63e8ec789c0a1044),
        ("backup", 2, 0x1cc79133f6b4d534),
        // Release 0.4.0.
        ("protocol", 21, 0xb75afe538a416ec8),
        ("controller-log", 14, 0xe1639db8c8332c08),
        ("container-log", 9, 0xc2646c99935b6544),
        ("objects", 6, 0xb41dc9b74341295d),
        ("registry", 9, 0x954d731e670a2bc6),
        ("backup", 3, 0x95ba09bb810d389),
        ("keeper-file", 1, 0xa42f591adb68f4b7),
        ("coordinators-log", 1, 0x815ef92499640d33),
        ("checkpoints", 1, 0xa8d9ba20138c53bc),
        ("listener-calls", 1, 0x637983a69b9806fa),
    ];
    let folder = records_folder().join("released");
    let found = released.map(|(id, version, _)| {
        let text = fs::read_to_string(folder.join(format!("{id}-{version}.schema"))).unwrap();
        (id, version, fingerprint(&text.parse().unwrap(), version))
    });
    assert!(found == released, "{found:x?}");
    assert_eq!(fs::read_dir(folder).unwrap().count(), released.len());
}

#[test]
#[should_panic(expected = "anabranch_wire::calls::events::Write")]
fn a_type_that_is_in_no_format_fails_the_check() {
    check(concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/wire"), &[]);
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

#[test]
fn the_example_of_a_next_release_still_applies() {
    let mut patch = std::process::Command::new("patch");
    patch.args([
        "--dry-run",
        "--force",
        "--fuzz=0",
        "--strip=1",
        "--input=formats/example/next-release.patch",
    ]);
    let output = patch.current_dir(records_folder().join("..")).output().expect("`patch` is installed");
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "Update formats/example/next-release.patch:\n{said}");
}
