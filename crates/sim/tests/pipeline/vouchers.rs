//! A receipt that hosts have vouched for is not verified again, and no other is taken on trust.

use anabranch_client::Event;
use anabranch_model::{AbortReason, Error, Offset, Participant, Segment, TxnId};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::{Attempt, Commit, HandIn, JoinTxn, Receipt};
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_wire::voucher::Voucher;
use anabranch_world::{Conditions, World};
use bytes::BytesMut;

use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 50;

fn first_host(rig: &Rig) -> Peer {
    let address = rig.deployment.host_addresses().swap_remove(0);
    Peer::new(&rig.world.env(), address, PeerSettings { cluster: None, patience: SECOND })
}

/// An append at the wrong offset is not stored, but is told the shadow's length.
async fn ask_for_voucher(rig: &Rig, host: &Peer, txn: TxnId, segment: Segment) -> (Offset, Voucher) {
    let event = Event::encode(&mut BytesMut::new(), b"", b"", rig.world.env().wall_clock()).unwrap();
    let source = Source::Shadow { txn, participant: Participant(0), offset: Offset(1) };
    let bytes = event.encoded().len() as u32;
    let appends = vec![Append {
        container: segment.container,
        segment: segment.id,
        bytes,
        source,
        caller: Default::default(),
    }];
    let write = Write { relayed: false, from_relay: false, leisure_ms: 0, appends };
    match host.call_with(&write, &[event.encoded().clone()]).await.unwrap().0.outcomes[0] {
        Outcome::Shadow { mark, voucher: Some(voucher), .. } => (mark, voucher),
        ref other => panic!("{other:?}"),
    }
}

#[test]
fn a_voucher_is_good_only_for_its_own_shadow_and_length_whatever_is_added_to_it() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 2).await;
        let (host, segments) = (first_host(&rig), rig.stream.map().await.unwrap().segments.clone());
        for lie in ["transaction", "participant", "segment", "length", "swapped", "pooled", "twice"] {
            let (filled, empty) = (rig.begin_filled(AGES, KEYS).await, rig.begin_filled(AGES, 0).await);
            let (length, voucher) = ask_for_voucher(&rig, &host, filled.id(), segments[0]).await;
            let (other_length, other) = ask_for_voucher(&rig, &host, filled.id(), segments[1]).await;
            assert_ne!(length, other_length);
            let (both, mut participant) = ([voucher, other].into_iter().sum(), Participant(0));
            let (txn, shadows, voucher) = match lie {
                "transaction" => (empty.id(), vec![(segments[0].id, length)], voucher),
                "participant" => {
                    let joining = JoinTxn { attempt: Attempt(1), txn: filled.id(), member: None };
                    participant = host.call(&joining).await.unwrap().participant;
                    let nothing = Receipt { participant: Participant(0), shadows: vec![], advances: vec![] };
                    host.call(&HandIn { txn: filled.id(), receipt: nothing, voucher: None }).await.unwrap();
                    (filled.id(), vec![(segments[0].id, length)], voucher)
                }
                "swapped" => {
                    (filled.id(), vec![(segments[0].id, other_length), (segments[1].id, length)], both)
                }
                "pooled" => (filled.id(), vec![(segments[0].id, length + other_length.0)], both),
                "segment" => (filled.id(), vec![(segments[1].id, length)], voucher),
                "length" => (filled.id(), vec![(segments[0].id, length + 1)], voucher),
                _ => (empty.id(), vec![(segments[0].id, length); 2], Voucher::default()),
            };
            let receipt = Some(Receipt { participant, shadows, advances: Vec::new() });
            let answer = host.call(&Commit { txn, receipt, voucher: Some(voucher) }).await;
            assert_eq!(answer, Err(Error::Aborted { txn, reason: AbortReason::FalseReceipt }), "{lie}");
        }
        assert_eq!(rig.audit().await, 0);
    });
}

#[test]
fn an_old_voucher_commits_what_it_was_given_for_and_nothing_that_came_later() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.tier_after = SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        let (host, segment) = (first_host(&rig), rig.stream.map().await.unwrap().segments[0]);
        let mut transaction = rig.begin_filled(AGES, KEYS).await;
        let txn = transaction.id();
        let (length, voucher) = ask_for_voucher(&rig, &host, txn, segment).await;
        transaction.write(&rig.stream, "key", "later").await.unwrap();
        transaction.flush().await.unwrap();
        let is_tiered = async || rig.deployment.objects().pop_first().ok_or("no object".into());
        rig.deployment.require("tiering", is_tiered).await;

        let shadows = vec![(segment.id, length)];
        let receipt = Some(Receipt { participant: Participant(0), shadows, advances: Vec::new() });
        rig.history.ask_to_commit(txn);
        rig.history.end(txn, &host.call(&Commit { txn, receipt, voucher: Some(voucher) }).await);
        rig.deployment.cluster.processes().iter().for_each(|process| process.lose_power());
        rig.deployment.cluster.processes().iter().for_each(|process| process.start());
        assert_eq!(rig.audit().await as u32, KEYS);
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
