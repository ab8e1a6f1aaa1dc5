//! Events, tokens and registry records. Whatever decodes must mean the same when it is written and read again.

use std::fmt::Debug;

use anabranch_model::formats::REGISTRY;
use anabranch_model::*;
use anabranch_registry::records::{HostRecord, Ledger, LogRecord, LogServerRecord, Member, Owner};
use anabranch_wire::calls::log_server::Identity;
use bytes::{Bytes, BytesMut};
use serde::{Serialize, de::DeserializeOwned};

use crate::Dice;

pub fn values(mut dice: Dice) {
    event(&mut dice);
    token(&mut dice);
    records(&mut dice).expect("the names are valid");
}

fn event(dice: &mut Dice) {
    let (key, payload, time) = (dice.bytes(8), Some(dice.bytes(32)), Timestamp(dice.edge()));
    let event = NewEvent { key, payload, headers: &[], time }.encode_copy(&mut BytesMut::new());
    let original = event.expect("it is small").encoded().clone();
    let mut bytes = original.to_vec();
    dice.spoil(&mut bytes);
    if let Ok(event) = Event::split_from(&mut Bytes::from(bytes.clone())) {
        assert_eq!(*event.encoded(), original);
    }
    let checksum = Checksum::of(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.0.to_le_bytes());
    if let Ok(event) = Event::split_from(&mut Bytes::from(bytes)) {
        let headers: usize = event.headers().map(|(name, value)| 3 + name.len() + value.len()).sum();
        let (has_headers, has_trailer) = (event.encoded()[7] & 2 != 0, event.encoded()[7] & 4 != 0);
        let lengths = 2 * usize::from(has_headers) + usize::from(has_trailer);
        let parts = event.key().len() + headers + event.payload().len() + event.trailer().len();
        assert_eq!(EventHeader::BYTES + lengths + parts, event.encoded().len());
    }
}

fn token(dice: &mut Dice) {
    let segment = Segment { id: SegmentId(1), container: ContainerId(1), range: KeyRange::ALL };
    let places = KeyRange::ALL.divide(2).map(|range| Place { range, segment, offset: Offset(9) }).collect();
    let token =
        Token(dice.bend(Cut { positions: vec![Position { cluster: None, stream: StreamId(1), places }] }));
    let mut text = token.to_string().into_bytes();
    assert_eq!(String::from_utf8_lossy(&text).parse(), Ok(token.clone()));
    dice.spoil(&mut text);
    assert!(String::from_utf8_lossy(&text).parse::<Token>().ok().is_none_or(|parsed| parsed == token));
}

fn records(dice: &mut Dice) -> Result<()> {
    let (name, machine, address): (NodeName, Machine, Address) = ("a".parse()?, "b".parse()?, "c:1".parse()?);
    let (boot, identity) = (BootId(1), Identity { boot: BootId(1), lineage: Lineage(2) });
    let members = vec![Member { server: name.clone(), identity }; 3];
    let ledger = Ledger { number: LedgerNumber(1), first: Lsn(5), copies: 3, members, stand_ins: Vec::new() };
    let owner =
        Owner { epoch: OwnerEpoch(1), claim: boot, node: name.clone(), address: address.clone(), boot };
    record(
        dice,
        &LogRecord {
            leaders: Default::default(),
            version: Default::default(),
            owner,
            start: Lsn(5),
            checkpoint: Lsn(6),
            snapshot_bytes: 7,
            deletions: 8,
            ledgers: vec![ledger; 2],
        },
    );
    let server = LogServerRecord {
        name: name.clone(),
        machine: machine.clone(),
        address: address.clone(),
        identity,
        folder: 8,
        draining: false,
        zone: None,
    };
    record(dice, &server);
    record(dice, &HostRecord { name, machine, address, boot, containers: 1, draining: true, zone: None });
    Ok(())
}

fn record<T: Serialize + DeserializeOwned + PartialEq + Debug>(dice: &mut Dice, valid: &T) {
    let bent = dice.bend_bytes(&codec::encode_versioned(REGISTRY.version, valid));
    if let Ok(value) = codec::decode_versioned::<T>(REGISTRY, &bent) {
        assert_eq!(codec::decode(&codec::encode(&value)), Ok(value));
    }
}
