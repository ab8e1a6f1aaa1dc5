//! Ties everything on the wire to the protocol's version.

use std::time::Duration;

use anabranch_fingerprint::{Layout, check};
use anabranch_model::{
    Checksum, ClusterId, ContainerId, Error, KeyRange, Offset, Participant, SegmentId, ShadowId, ShadowPart,
    TxnId, codec, formats,
};

use super::frame::{HEADER_BYTES, Header, Kind};
use super::hello::{Denial, Hello};
use super::{Call, CallVisitor, Method};
use crate::calls::*;
use crate::datagram::{Datagram, DatagramId};
use crate::voucher::VoucherKey;

impl CallVisitor for Layout {
    fn visit<C: Call>(&mut self) {
        self.sample((C::METHOD.service, C::METHOD.call)).shape::<C>().shape::<C::Reply>();
    }
}

#[test]
fn formats_have_not_changed_without_their_versions() {
    let mut protocol = Layout::default();
    visit_all(&mut protocol);
    protocol.shape::<Error>().shape::<control::OnBehalfOf>().shape::<Datagram>().event();
    protocol.shape::<crate::pressure::Beacon>();
    // It is never sent, but is declared here.
    protocol.shape::<events::PieceId>();

    let mut hello = Hello {
        version: 4,
        oldest_version: 3,
        release: anabranch_model::ReleaseNumber { major: 5, minor: 6, patch: 7, is_final: true },
        is_from_node: true,
        heartbeat: Duration::from_millis(1),
        cluster: Some(ClusterId(2)),
        boot: None,
        names_caller: true,
    };
    protocol.sample(hello.encode());
    hello.heartbeat = Duration::ZERO;
    assert_eq!(hello.encode_as_server()[8..12], 4_u32.to_le_bytes(), "every build looks for it there");
    protocol
        .sample(hello.encode_as_server())
        .sample(Denial::BEFORE_HELLO.map(Denial::encode))
        .shape::<Denial>();
    for kind in Kind::ALL {
        let (method, mut frame) = (Method { service: 1, call: 2 }, [3; HEADER_BYTES + 4]);
        Header {
            kind,
            method,
            id: 5,
            credit_bytes: 6,
            is_deferrable: true,
            is_translated: true,
            level: anabranch_model::Level(8),
        }
        .write(&mut frame, 7);
        protocol.sample((kind, frame));
    }

    let datagram = Datagram::Probe(DatagramId(1)).encode(&["events".into()]).unwrap();
    let (checksum, covered) = datagram.split_first_chunk().unwrap();
    assert_eq!(covered[0], formats::PROTOCOL.version, "every build looks for it there");
    protocol.sample((Checksum::of(covered).0.to_le_bytes() == *checksum, &covered[1..]));

    protocol.sample(crate::encryption::tests::sample_packets());

    let key: VoucherKey = codec::decode(&[1, 2]).unwrap();
    let shadow =
        ShadowId { txn: TxnId(3), origin: SegmentId(4), participant: Participant(5), part: ShadowPart(7) };
    protocol.sample(codec::encode(&key.vouch(shadow, ContainerId(8), KeyRange::ALL, Offset(6))));
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::PROTOCOL, &protocol)]);
}
