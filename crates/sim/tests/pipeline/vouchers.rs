//! A receipt that hosts have vouched for is not verified again, and no other is taken on trust.

use anabranch_client::Event;
use anabranch_model::{AbortReason, Error, Offset, Participant, Segment, TxnId};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::{Commit, Receipt};
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_wire::voucher::Voucher;
use anabranch_world::{Conditions, World};
use bytes::BytesMut;

use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 50;

/// An append at the wrong offset is not stored, but is told the shadow's length.
async fn ask_for_voucher(rig: &Rig, host: &Peer, txn: TxnId, segment: Segment) -> (Offset, Voucher) {
    let event = Event::encode(&mut BytesMut::new(), b"", b"", rig.world.env().wall_clock()).unwrap();
    let source = Source::Shadow { txn, participant: Participant(0), offset: Offset(1) };
    let bytes = event.encoded().len() as u32;
    let appends = vec![Append { container: segment.container, segment: segment.id, bytes, source }];
    let write = Write { relayed: false, leisure_ms: 0, appends };
    match host.call_with(&write, &[event.encoded().clone()]).await.unwrap().0.outcomes[0] {
        Outcome::Shadow { mark, voucher: Some(voucher), .. } => (mark, voucher),
        ref other => panic!("{other:?}"),
    }
}

#[test]
fn a_voucher_is_good_only_for_its_own_transaction_segment_and_length() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 2).await;
        let address = rig.deployment.host_addresses().swap_remove(0);
        let host = Peer::new(&world.env(), address, PeerSettings { cluster: None, patience: SECOND });
        let segments = rig.stream.map().await.unwrap().segments.clone();
        for lie in ["transaction", "segment", "length", "twice"] {
            let (filled, empty) = (rig.begin_filled(AGES, KEYS).await, rig.begin_filled(AGES, 0).await);
            let (length, voucher) = ask_for_voucher(&rig, &host, filled.id(), segments[0]).await;
            assert_ne!(length, ask_for_voucher(&rig, &host, filled.id(), segments[1]).await.0);
            let (txn, shadows, voucher) = match lie {
                "transaction" => (empty.id(), vec![(segments[0].id, length)], voucher),
                "segment" => (filled.id(), vec![(segments[1].id, length)], voucher),
                "length" => (filled.id(), vec![(segments[0].id, length + 1)], voucher),
                _ => (empty.id(), vec![(segments[0].id, length); 2], Voucher::default()),
            };
            let receipt = Some(Receipt { participant: Participant(0), shadows, advances: Vec::new() });
            let answer = host.call(&Commit { txn, receipt, voucher: Some(voucher) }).await;
            assert_eq!(answer, Err(Error::Aborted { txn, reason: AbortReason::FalseReceipt }), "{lie}");
        }
        assert_eq!(rig.audit().await, 0);
    });
}

#[test]
fn vouchers_spare_a_round_trip_unless_a_host_has_restarted_since() {
    let commit_after = |restarts: bool| {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning::default(), 3).await;
            let mut transaction = rig.begin_filled(AGES, KEYS).await;
            if restarts {
                let host = rig.deployment.hosts().swap_remove(0);
                host.lose_power();
                host.start();
            }
            rig.deployment.finish("writing", rig.write(KEYS, 0)).await;
            world.sleep(30 * SECOND).await;
            world.set_conditions(Conditions { latency: SECOND / 20, ..Conditions::default() });
            let began = world.elapsed();
            rig.commit(&mut transaction).await.unwrap();
            let took = world.elapsed() - began;
            assert_eq!(world.count("voucher_did_not_add_up"), u64::from(restarts));
            assert_eq!(rig.audit().await as u32, 2 * KEYS);
            took
        })
    };
    assert!(commit_after(false) < commit_after(true));
}
