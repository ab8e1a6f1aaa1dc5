//! A commit is decided on the hosts' vouchers alone, so a receipt must not be able to say anything that they did not.

use anabranch_client::ScalePlan;
use anabranch_model::{AbortReason, Error, KeyRange, Offset, Participant, Segment, ShadowId, ShadowPart};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::{Attempt, HandIn, JoinTxn};
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::voucher::{Voucher, VoucherKey};
use anabranch_world::World;

use crate::raw::{Part, RawTransaction, call, commit_with, peer_at, receipt_for};
use crate::rig::{Rig, SECOND};

const KEYS: usize = 25;

#[derive(Clone, Copy, Debug)]
enum Lie {
    NoVoucher,
    Transaction,
    Participant,
    Segment,
    Longer,
    Shorter,
    Swapped,
    Pooled,
    Twice,
    Holder,
    Part,
    /// The holder checked the events against other keys than the segment's.
    Keys,
    DetourLength,
    DetourTwice,
    /// The first part is named once as a shadow and once as a detour, so that its vouchers cancel.
    FirstPartAsDetour,
}

async fn commit_is_refused(rig: &Rig, lie: Lie) {
    let segments = rig.segments().await;
    let (first, second) = (Part::first(segments[0]), Part::first(segments[1]));
    let (mut filled, empty) = (RawTransaction::begin(rig).await, RawTransaction::begin(rig).await);
    let origin = match lie {
        Lie::Keys => Segment { range: KeyRange::ALL, ..first.origin },
        _ => first.origin,
    };
    filled.write(first, KEYS).await;
    let first_voucher = filled.receipt().1;
    filled.write(second, KEYS + 1).await;
    filled.write(Part { origin, ..first }.then(second.holder), KEYS).await;

    let (mut txn, (mut receipt, mut voucher)) = (filled.txn, filled.receipt());
    let [(_, length), (_, other_length)] = receipt.shadows[..] else { panic!("{receipt:?}") };
    match lie {
        Lie::NoVoucher => voucher = Voucher::default(),
        Lie::Transaction => txn = empty.txn,
        Lie::Participant => {
            let joining = JoinTxn { attempt: Attempt(1), txn, member: None };
            receipt.participant = call(rig, &joining).await.unwrap().participant;
            let nothing = HandIn { txn, receipt: receipt_for(Vec::new()), voucher: Voucher::default() };
            assert_ne!(receipt.participant, Participant(0));
            call(rig, &nothing).await.unwrap();
        }
        Lie::Segment => {
            let plan = ScalePlan::Replace { seal: vec![origin.id], ranges: vec![origin.range] };
            let heir = rig.stream.scale(plan).await.unwrap().segments[0];
            receipt.detours[0].origin = heir.id;
        }
        Lie::Longer => receipt.shadows[0].1 = length + 1,
        Lie::Shorter => receipt.shadows[0].1 = Offset(length.0 / KEYS as u64),
        Lie::Swapped => (receipt.shadows[0].1, receipt.shadows[1].1) = (other_length, length),
        Lie::Pooled => receipt.shadows = vec![(origin.id, length + other_length.0)],
        Lie::Twice => {
            (txn, receipt, voucher) =
                (empty.txn, receipt_for(vec![(origin.id, length); 2]), Voucher::default())
        }
        Lie::Holder => receipt.detours[0].holder = first.holder,
        Lie::Part => receipt.detours[0].part = ShadowPart(2),
        Lie::Keys => {}
        Lie::DetourLength => receipt.detours[0].length += 1,
        Lie::DetourTwice => receipt.detours.extend([receipt.detours[0]; 2]),
        Lie::FirstPartAsDetour => {
            let mut again = receipt.detours[0];
            (again.part, again.holder, again.length) = (ShadowPart(0), first.holder, length);
            receipt.detours.push(again);
            voucher = [voucher, first_voucher].into_iter().sum();
        }
    }
    let answer = commit_with(rig, txn, receipt, voucher).await;
    assert_eq!(answer, Err(Error::Aborted { txn, reason: AbortReason::FalseReceipt }), "{lie:?}");
}

#[test]
fn a_voucher_is_good_only_for_its_own_shadow_and_length_whatever_is_added_to_it() {
    World::run(0, async |world| {
        use Lie::*;
        let rig = Rig::start(&world, Tuning { hosts: 2, ..Tuning::default() }, 2).await;
        for lie in [NoVoucher, Transaction, Participant, Longer, Shorter, Swapped, Pooled, Twice] {
            commit_is_refused(&rig, lie).await;
        }
        for lie in [Holder, Part, Keys, DetourLength, DetourTwice, FirstPartAsDetour, Segment] {
            commit_is_refused(&rig, lie).await;
        }
        assert_eq!(rig.audit().await, 0);
    });
}

#[test]
fn a_client_cannot_vouch_with_a_key_that_it_makes_as_the_controller_does() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 1).await;
        let segment = rig.segments().await[0];
        for key in [VoucherKey::default(), VoucherKey::draw(&world.env())] {
            let mut transaction = RawTransaction::begin(&rig).await;
            transaction.write(Part::first(segment), KEYS).await;
            let (txn, (receipt, _)) = (transaction.txn, transaction.receipt());
            let shadow =
                ShadowId { txn, origin: segment.id, participant: receipt.participant, part: ShadowPart(0) };
            let forged = key.vouch(shadow, segment.container, segment.range, receipt.shadows[0].1);
            let answer = commit_with(&rig, txn, receipt, forged).await;
            assert_eq!(answer, Err(Error::Aborted { txn, reason: AbortReason::FalseReceipt }));
        }
    });
}

/// The first part is merged where it lies, so nothing would ever look at its keys again.
#[test]
fn the_first_part_of_a_shadow_cannot_be_written_as_a_detour_with_other_keys() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 2).await;
        let (transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        let (txn, participant, events) = (transaction.txn, Participant(0), transaction.draft(all[1], KEYS));
        let source = Source::Detour {
            txn,
            participant,
            part: ShadowPart(0),
            home: all[0].container,
            keys: KeyRange::ALL,
            offset: Offset(0),
            permit: Default::default(),
        };
        let appends = vec![Append { source, ..Part::first(all[0]).append(txn, Offset(0), &events) }];
        let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends };
        let (written, _) =
            peer_at(&rig, &rig.deployment.hosts()[0]).call_with(&write, &[events]).await.unwrap();
        assert!(matches!(written.outcomes[..], [Outcome::Failed(Error::Invalid(_))]), "{written:?}");
    });
}

#[test]
fn an_old_voucher_commits_what_it_was_given_for_and_nothing_that_came_later() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 2, ..Tuning::default() };
        tuning.host.tier_after = SECOND;
        let rig = Rig::start(&world, tuning, 2).await;
        let segments = rig.segments().await;
        let first = Part::first(segments[0]);
        let mut transaction = RawTransaction::begin(&rig).await;
        for part in [first, first.then(segments[1].container)] {
            let events = transaction.draft(part.origin, KEYS);
            transaction.add(part, &events).await;
            transaction.send(part, transaction.length(part), &events).await.unwrap();
        }
        let is_tiered = async || (rig.deployment.objects().len() >= 2).then_some(()).ok_or("too few".into());
        rig.deployment.require("tiering", is_tiered).await;

        transaction.commit().await.unwrap();
        rig.deployment.cluster.processes().iter().for_each(|process| process.lose_power());
        rig.deployment.cluster.processes().iter().for_each(|process| process.start());
        assert_eq!(rig.audit().await, 2 * KEYS);
    });
}

#[test]
fn vouchers_outlive_their_hosts_and_the_leader() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let segments = rig.segments().await;
        let mut transaction = RawTransaction::begin(&rig).await;
        transaction.write(Part::first(segments[0]), KEYS).await;
        transaction.write(Part::first(segments[0]).then(segments[1].container), KEYS).await;

        rig.leader().await.lose_for_good();
        rig.deployment.hosts()[0].lose_for_good();
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        transaction.write(Part::first(segments[2]), KEYS).await;
        rig.deployment.finish("the commit", transaction.commit()).await;
        assert_eq!(rig.audit().await, 3 * KEYS);
    });
}

/// A voucher speaks for all of a detour's events, so no later append may name other keys than they were checked against.
#[test]
fn a_detour_gets_no_voucher_for_other_keys_than_it_was_begun_with() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 2).await;
        let (transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        let honest = Part::first(all[0]).then(all[0].container);
        let wide = Part { origin: Segment { range: KeyRange::ALL, ..all[0] }, ..honest };
        let (length, _) = transaction.send(wide, Offset(0), &transaction.draft(all[1], KEYS)).await.unwrap();
        for offset in [Offset(0), length] {
            let events = transaction.draft(all[0], KEYS);
            let appends = vec![honest.append(transaction.txn, offset, &events)];
            let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends };
            let (written, _) =
                peer_at(&rig, &rig.deployment.hosts()[0]).call_with(&write, &[events]).await.unwrap();
            assert!(matches!(written.outcomes[..], [Outcome::Failed(Error::Invalid(_))]), "{written:?}");
        }
    });
}
