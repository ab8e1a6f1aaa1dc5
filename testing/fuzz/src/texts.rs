//! What people type or save, the names in a listing, and beacons.

use std::io::BufReader;

use anabranch_client::ResetTo;
use anabranch_host::backup::BackupObject;
use anabranch_model::{BootId, KeyShare, Timestamp, codec};
use anabranch_platform::text;
use anabranch_wire::calls::health::Component;
use anabranch_wire::pressure::{Beacon, BeaconKey};

use crate::Dice;

pub fn texts(mut dice: Dice) {
    file(&mut dice);
    beacon(&mut dice);
    ResetTo::parse(
        &mistype(&mut dice, &["2027-01-08T18:00:00.5+01:00", "1h 15m ago"]),
        Timestamp(dice.edge()),
    )
    .ok();
    if let Ok(share) = mistype(&mut dice, &["1/3"]).parse::<KeyShare>() {
        assert!(share.keys().width() > 0);
    }
    let name = mistype(
        &mut dice,
        &["container-1/stream-2/000000000003-4_00000000000000ab.at1", "container-1/stream-2/3-4_ab"],
    );
    if let Some(object) = BackupObject::parse(&name) {
        assert_eq!(BackupObject::parse(&object.to_string()), Some(object));
    }
}

pub fn mistype(dice: &mut Dice, valid: &[&str]) -> String {
    let mut text = dice.pick(valid).as_bytes().to_vec();
    for _ in 0..dice.below(3) {
        let (start, length) = (dice.below(text.len() + 1), dice.below(4));
        let other =
            if dice.one_in(2) { dice.edge().to_string().into_bytes() } else { dice.bytes(8).to_vec() };
        text.splice(start..text.len().min(start + length), other);
    }
    String::from_utf8_lossy(&text).into()
}

/// As [`mistype`], but a piece may come hundreds of times, which passes limits on lengths, digits and depths.
pub fn garble(dice: &mut Dice, valid: &[&str]) -> String {
    let mut text = Vec::from_iter(mistype(dice, valid).chars());
    if dice.one_in(4) {
        let start = dice.below(text.len() + 1);
        let piece = text[start..text.len().min(start + dice.below(4))].repeat(dice.pick(&[1, 20, 200, 1100]));
        text.splice(start..start, piece);
    }
    String::from_iter(text)
}

/// Its lines, up to the first error, must not depend on how it arrives.
fn file(dice: &mut Dice) {
    let mut bytes = dice.pick::<&[u8]>(&[b"", b"\xef\xbb\xbf", b"\xff\xfe", b"\xfe\xff"]).to_vec();
    for _ in 0..dice.below(8) {
        let any = dice.bytes(4);
        bytes.extend(dice.pick(&[b"ab", &b"\n"[..], b"\r\n", b"\r", b"\n\0", "\u{1f30a}".as_bytes(), any]));
    }
    let lines = |chunk_bytes| {
        let mut good = Vec::new();
        let end = text::lines(BufReader::with_capacity(chunk_bytes, &bytes[..])).try_for_each(|line| {
            line.map(|it| good.push(String::from_utf8(it).expect("a line is UTF-8")))
                .map_err(|it| it.to_string())
        });
        (good, end)
    };
    assert_eq!(lines(1 + dice.below(5)), lines(1000));
}

fn beacon(dice: &mut Dice) {
    let key: BeaconKey = codec::decode(&[1, 2]).expect("a key is two numbers");
    let beacon = dice.bend(Beacon { sender: Component::Storage, boot: BootId(1), number: 2, pressure: None });
    let sealed = key.seal(&beacon);
    let mut arrived = sealed.clone();
    dice.spoil(&mut arrived);
    arrived.truncate(dice.below(2 * sealed.len()));
    assert_eq!(key.open(&arrived), (arrived == sealed).then_some(beacon));
}
