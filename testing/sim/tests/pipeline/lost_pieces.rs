//! Committed events that an operator gives up are missed by no reader, and hold nothing up. Nothing else is given up.

use std::sync::Arc;

use anabranch_client::{ReadOptions, Start};
use anabranch_model::{
    Error, KeyHash, KeyRange, LOSS_MARKER, Offset, Participant, Position, Result, ShadowId, TxnId,
};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::{Conditions, Draft, ObjectBackend};
use anabranch_wire::calls::control::{GiveUpPieces, NewRequestId};
use anabranch_wire::calls::events::{GetRoutes, Outcome, Pull, Pulled, ShadowRange, Write};
use anabranch_wire::calls::orders::{OpenTransactions, Order, UnreadablePiece};
use anabranch_world::World;

use crate::raw::{Part, RawTransaction, peer_at, slip_in};
use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 100;

/// Gives the number of events from there to the tail.
async fn read(rig: &Rig, from: Start, keys: KeyRange) -> Result<usize> {
    let until = Some(rig.deployment.finish("a cut", rig.stream.tail()).await);
    let mut reader = rig.stream.reader(ReadOptions { from, until, keys, ..Default::default() }).await?;
    let mut events = 0;
    while let Some(batch) = reader.next_batch().await? {
        events += batch.len();
    }
    Ok(events)
}

async fn unreadable(rig: &Rig) -> Vec<UnreadablePiece> {
    rig.containers().await.into_iter().flat_map(|it| it.unreadable).collect()
}

/// The merges must wait until the operator has spoken.
async fn give_up(rig: &Rig, txn: TxnId) {
    rig.require_waiting("a merge", rig.await_merges(txn)).await;
    rig.deployment.finish("giving up", rig.client.give_up_pieces(txn)).await;
}

async fn require_loss_only_in(rig: &Rig, damaged: KeyRange) {
    let after: Position = rig.deployment.finish("a cut", rig.stream.tail()).await;
    rig.deployment.finish("a later commit", rig.commit(&mut rig.begin_filled(AGES, KEYS).await)).await;
    for _ in 0..2 {
        for segment in rig.segments().await {
            for keys in segment.range.divide(4).chain([segment.range]) {
                match read(rig, Start::Head, keys).await {
                    Err(loss @ Error::EventsLost { .. }) => assert!(keys.overlaps(damaged), "{loss}"),
                    other => assert!(other.is_ok() && !keys.overlaps(damaged), "{keys} gave {other:?}"),
                }
            }
        }
        assert_eq!(read(rig, Start::At(after.clone()), KeyRange::ALL).await, Ok(KEYS as usize));
        rig.await_tiering().await;
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
    }
}

#[test]
fn every_reader_of_a_segment_meets_the_place_of_a_piece_whose_source_was_damaged() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        transaction.write(Part::first(all[0]), 20).await;
        rig.scale(12).await;
        rig.await_tiering().await;
        rig.deployment.objects().keys().for_each(|name| rig.deployment.backend.damage(name, |it| it[9] ^= 1));
        rig.deployment.finish("a commit", transaction.commit()).await;
        give_up(&rig, transaction.txn).await;
        require_loss_only_in(&rig, all[0].range).await;
    });
}

#[test]
fn only_the_events_of_a_pieces_damaged_objects_are_given_up() {
    for damaged in [0..1, 1..3, 0..4] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, tiering_soon(), 1).await;
            let (mut transaction, mut objects) = (RawTransaction::begin(&rig).await, Vec::new());
            let part = Part::first(rig.segments().await[0]);
            for _ in 0..4 {
                transaction.write(part, 20).await;
                rig.await_tiering().await;
                let is_new = |it: &String| it.contains("/stream-") && !objects.contains(it);
                objects.push(rig.deployment.objects().into_keys().find(is_new).unwrap());
            }
            rig.scale(2).await;
            objects[damaged.clone()]
                .iter()
                .for_each(|name| rig.deployment.backend.damage(name, |it| it[9] ^= 1));
            rig.deployment.hosts().iter().for_each(|host| host.lose_power());
            rig.deployment.hosts().iter().for_each(|host| host.start());
            rig.deployment.finish("a commit", transaction.commit()).await;
            give_up(&rig, transaction.txn).await;
            rig.await_merges(transaction.txn).await.unwrap();
            rig.stream.accept_losses(&rig.stream.find_losses().await.unwrap()).await.unwrap();
            assert_eq!(read(&rig, Start::Head, KeyRange::ALL).await, Ok(20 * (4 - damaged.len())));
        });
    }
}

/// A false sweep takes the shadow. The next true one says that its transaction is open after all.
#[test]
fn every_reader_of_a_segment_meets_the_place_of_a_piece_whose_shadow_is_missing() {
    for is_detour in [false, true] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, tiering_soon(), 3).await;
            let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
            let part = Part::first(all[0]);
            let part = if is_detour { part.then(all[1].container) } else { part };
            transaction.write(part, 20).await;
            let sweep = Order::Sweep(Arc::new(OpenTransactions { next: TxnId(u64::MAX), open: Vec::new() }));
            slip_in(&peer_at(&rig, &*rig.owner_of(part.holder).await), part.holder, &sweep).await.unwrap();
            for _ in 0..2 {
                rig.begin_filled(AGES, 0).await.abort().await.unwrap();
                world.sleep(5 * SECOND).await;
            }
            rig.deployment.finish("a commit", transaction.commit()).await;
            give_up(&rig, transaction.txn).await;
            require_loss_only_in(&rig, all[0].range).await;
        });
    }
}

/// Storage that is mounted wrongly says "not found" too, and a loss could not be taken back.
#[test]
fn a_piece_whose_object_cannot_be_found_waits_until_that_is_put_back() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let mut transaction = rig.begin_filled(AGES, KEYS).await;
        rig.scale(7).await;
        rig.await_tiering().await;
        let (objects, backend) = (rig.deployment.objects(), &rig.deployment.backend);
        objects.keys().for_each(|name| backend.lose(name));
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        rig.require_waiting("a merge", rig.await_merges(transaction.id())).await;
        for (name, object) in objects {
            let mut draft = backend.begin(&name, 0).await.unwrap();
            draft.push(&object);
            draft.publish().await.unwrap();
        }
        assert_eq!(rig.audit().await, KEYS as usize);
    });
}

/// A client must give the true hash of the empty key, but it can choose a time that makes a marker's checksum right.
#[test]
fn an_event_that_a_client_has_made_to_look_like_a_loss_marker_is_pulled_like_any_other() {
    const TIME: u64 = 0xffff_ffff_5134_4ed1;
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let hash = KeyHash::of(b"").0.to_le_bytes();
        let event = [&LOSS_MARKER[..8], &hash, &TIME.to_le_bytes(), &LOSS_MARKER[20..]].concat();
        let mut transaction = RawTransaction::begin(&rig).await;
        transaction.add(Part::first(rig.segments().await[0]), &event.into()).await;
        rig.scale(4).await;
        rig.deployment.finish("a commit", transaction.commit()).await;
        assert_eq!(read(&rig, Start::Head, KeyRange::ALL).await, Ok(1));
    });
}

#[test]
fn an_owner_that_has_been_replaced_unawares_calls_no_piece_lost() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let (transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        let (part, former) = (Part::first(all[0]), rig.owner_of(all[0].container).await);
        let host = peer_at(&rig, &former);
        host.call(&GetRoutes).await.unwrap();
        former.node.pause();
        rig.deployment.controllers.iter().for_each(|it| world.cut(&it.node, &former.node));
        // The former owner must not find the append in its socket when it wakes.
        world.sleep(10 * SECOND).await;
        let events = transaction.draft(part.origin, 20);
        let appends = vec![part.append(transaction.txn, Offset(0), &events)];
        let write = Write { no_relay: true, from_relay: false, max_defer_ms: 0, appends };
        let owner = peer_at(&rig, &*rig.owner_of(part.holder).await);
        let (written, _) = owner.call_with(&write, &[events]).await.unwrap();
        let Outcome::Shadow { mark, .. } = written.outcomes[0] else { panic!("{written:?}") };

        let shadow = ShadowId {
            txn: transaction.txn,
            origin: all[0].id,
            participant: Participant(0),
            part: part.number,
        };
        let range = ShadowRange { shadow, keys: all[0].range, from: Offset(0), to: mark };
        let pull = Pull { no_relay: true, container: part.holder, ranges: vec![range], limit_bytes: 1 << 20 };
        let answer = host.call(&pull);
        world.sleep(SECOND / 10).await;
        former.node.resume();
        assert_eq!(answer.await, Ok(vec![Pulled::Unavailable]));
    });
}

/// Leaves a commit waiting for pieces whose objects are all damaged. Gives what mends or damages them again.
async fn commit_damaged(rig: &Rig) -> (TxnId, impl Fn() + use<>) {
    let mut transaction = rig.begin_filled(AGES, KEYS).await;
    rig.scale(7).await;
    rig.await_tiering().await;
    let (objects, backend) = (rig.deployment.objects(), rig.deployment.backend.clone());
    let flip = move || objects.keys().for_each(|name| backend.damage(name, |it| it[9] ^= 1));
    flip();
    rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
    rig.require_waiting("a merge", rig.await_merges(transaction.id())).await;
    (transaction.id(), flip)
}

#[test]
fn a_damaged_piece_is_named_and_its_object_is_kept_through_takeovers_until_it_is_restored() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let ((txn, flip), objects) = (commit_damaged(&rig).await, rig.deployment.objects());
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        world.sleep(700 * SECOND).await;
        assert_eq!(rig.deployment.objects(), objects);
        let named = unreadable(&rig).await;
        assert!(!named.is_empty() && named.iter().all(|it| it.txn == txn), "{named:?}");
        for name in objects.keys() {
            let (_cluster, name) = name.split_once('/').unwrap();
            assert!(named.iter().any(|it| it.reason.contains(name)), "{name} is not among {named:?}");
        }
        flip();
        assert_eq!(rig.audit().await, KEYS as usize);
        world.sleep(2 * SECOND).await;
        assert_eq!(unreadable(&rig).await, []);
        assert!(matches!(rig.client.give_up_pieces(txn).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_piece_that_is_given_up_is_merged_whole_if_its_next_read_is_sound() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let (txn, flip) = commit_damaged(&rig).await;
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        rig.deployment.finish("giving up", rig.client.give_up_pieces(txn)).await;
        rig.require_waiting("a merge", rig.await_merges(txn)).await;
        flip();
        rig.deployment.set_storage(Conditions::default()).await;
        assert_eq!(rig.audit().await, KEYS as usize);
    });
}

#[test]
fn a_piece_whose_object_is_gone_for_good_can_be_given_up() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        transaction.write(Part::first(all[0]), 20).await;
        rig.scale(12).await;
        rig.await_tiering().await;
        rig.deployment.objects().keys().for_each(|name| rig.deployment.backend.lose(name));
        rig.deployment.finish("a commit", transaction.commit()).await;
        give_up(&rig, transaction.txn).await;
        require_loss_only_in(&rig, all[0].range).await;
    });
}

/// The first copy is refused, since nothing is wrong yet. So must its repeat be, whatever has gone wrong since.
#[test]
fn a_late_copy_of_a_request_to_give_up_does_nothing() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let host = peer_at(&rig, &rig.deployment.hosts()[0]);
        let txn = rig.begin_filled(AGES, 0).await.id().next();
        let request = GiveUpPieces { request_id: host.call(&NewRequestId).await.unwrap(), txn };
        assert!(matches!(host.call(&request).await, Err(Error::Invalid(_))));
        let (damaged, flip) = commit_damaged(&rig).await;
        assert_eq!(damaged, txn);
        assert!(matches!(host.call(&request).await, Err(Error::Invalid(_))));
        rig.require_waiting("a merge", rig.await_merges(txn)).await;
        flip();
        assert_eq!(rig.audit().await, KEYS as usize);
    });
}

#[test]
fn a_commit_that_waited_behind_a_piece_can_be_read_once_that_is_given_up() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let (txn, _) = commit_damaged(&rig).await;
        let since = world.env().wall_clock();
        rig.deployment.finish("a sound commit", rig.commit(&mut rig.begin_filled(AGES, KEYS).await)).await;
        // No cut after the loss can be earlier than one that was waiting for it.
        let (cut, ()) = futures::join!(rig.deployment.finish("a cut", rig.stream.tail()), async {
            world.sleep(SECOND).await;
            rig.deployment.finish("giving up", rig.client.give_up_pieces(txn)).await;
        });
        let mut found = Vec::new();
        for from in [Start::Head, Start::Time(since), Start::At(cut)] {
            found.push(read(&rig, from, KeyRange::ALL).await);
        }
        assert!(found.iter().all(|it| matches!(it, Ok(_) | Err(Error::EventsLost { .. }))), "{found:?}");
        assert!(found.contains(&Ok(KEYS as usize)), "no reader gets the sound commit: {found:?}");
    });
}

#[test]
fn readers_and_groups_get_every_sound_event_once_the_loss_of_a_piece_is_accepted() {
    World::run(0, async |world| {
        let (rig, began) = (Rig::start(&world, tiering_soon(), 3).await, world.env().wall_clock());
        let (txn, _) = commit_damaged(&rig).await;
        rig.deployment.finish("a sound commit", rig.commit(&mut rig.begin_filled(AGES, KEYS).await)).await;
        give_up(&rig, txn).await;
        let found = rig.stream.find_losses().await.unwrap();
        for from in [Start::Head, Start::Time(began)] {
            assert!(matches!(read(&rig, from, KeyRange::ALL).await, Err(Error::EventsLost { .. })));
        }
        for _ in 0..2 {
            rig.stream.accept_losses(&found).await.unwrap();
            let leader = rig.leader().await;
            leader.crash();
            leader.start();
            for from in [Start::Head, Start::Time(began)] {
                assert_eq!(read(&rig, from, KeyRange::ALL).await, Ok(KEYS as usize));
            }
        }
        assert!(rig.stream.find_losses().await.unwrap().is_empty());
        let (mut worker, mut events) = (rig.stream.worker("late", Default::default()).await.unwrap(), 0);
        while events < KEYS as usize {
            events += rig.deployment.finish("a batch", worker.next_batch()).await.into_iter().count();
        }
    });
}

#[test]
fn accepting_the_loss_of_an_object_lets_readers_pass_no_other_damage() {
    World::run(0, async |world| {
        let (rig, mut objects, mut times) =
            (Rig::start(&world, tiering_soon(), 1).await, Vec::new(), Vec::new());
        for _ in 0..4 {
            times.push(Start::Time(world.env().wall_clock()));
            rig.stream.writer().write("key", "event").await.unwrap().await.unwrap();
            rig.await_tiering().await;
            objects.extend(rig.deployment.objects().into_keys().find(|it| !objects.contains(it)));
        }
        let forget_blocks = || {
            rig.deployment.hosts().iter().for_each(|host| host.crash());
            rig.deployment.hosts().iter().for_each(|host| host.start());
        };
        rig.deployment.backend.damage(&objects[1], |it| *it = b"gone".into());
        forget_blocks();
        rig.stream.accept_losses(&rig.stream.find_losses().await.unwrap()).await.unwrap();
        for (from, events) in times.into_iter().zip([3, 2, 2, 1]) {
            assert_eq!(read(&rig, from, KeyRange::ALL).await, Ok(events));
        }

        rig.deployment.backend.damage(&objects[0], |it| it[9] ^= 1);
        rig.deployment.backend.lose(&objects[2]);
        forget_blocks();
        assert!(matches!(read(&rig, Start::Head, KeyRange::ALL).await, Err(Error::Damaged(_))));
        assert!(matches!(rig.stream.find_losses().await, Err(Error::Unreadable(_))));
    });
}

#[test]
fn an_object_that_is_mended_or_deleted_is_soon_no_longer_shown_as_unreadable() {
    for is_deleted in [false, true] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning { hosts: 1, ..tiering_soon() }, 1).await;
            rig.deployment.finish("a write", rig.write(10, 100)).await;
            rig.await_tiering().await;
            rig.deployment.hosts()[0].lose_power();
            rig.deployment.hosts()[0].start();
            world.sleep(10 * SECOND).await;
            let objects = rig.deployment.objects();
            let flip =
                || objects.keys().for_each(|name| rig.deployment.backend.damage(name, |it| it[9] ^= 1));
            flip();
            read(&rig, Start::Head, KeyRange::ALL).await.unwrap_err();
            world.sleep(30 * SECOND).await;
            assert!(rig.containers().await[0].read_error.is_some());
            match is_deleted {
                true => rig.deployment.finish("a deletion", rig.stream.delete()).await,
                false => flip(),
            }
            world.sleep(10 * SECOND).await;
            assert_eq!(rig.containers().await[0].read_error, None);
        });
    }
}
