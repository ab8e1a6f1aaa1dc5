//! One stream's lasting fault, or its age, costs the others nothing.

use anabranch_client::Stream;
use anabranch_controller::Limits;
use anabranch_model::{AbortReason, Autoscale, Epoch, Error, StreamSettings};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::{Draft, ObjectBackend};
use anabranch_wire::calls::control::GetSegments;
use anabranch_wire::calls::orders::ObjectCheck;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{pending, ready};

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

#[test]
fn tiering_goes_on_after_a_takeover_though_the_newest_object_cannot_be_read() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        rig.write(30, 10).await.unwrap();
        rig.await_tiering().await;
        let mut unreadable = rig.deployment.objects();
        unreadable.retain(|name, _| name.contains("/stream-"));
        assert!(!unreadable.is_empty());
        rig.deployment.backend.spoil_reads(move |read| {
            let hangs = unreadable.values().any(|object| object.starts_with(&read));
            if hangs { pending().boxed() } else { ready(read).boxed() }
        });
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        rig.deployment.finish("a write", rig.write(30, 10)).await;
        rig.await_tiering().await;
    });
}

/// One container has four objects, of which the oldest cannot be read, and the hosts are off. Gives the second.
async fn stop_with_an_unreadable_object(world: &World) -> (Rig, String, Bytes) {
    let rig = Rig::start(world, tiering_soon(), 1).await;
    for _ in 0..4 {
        rig.write(30, 10).await.unwrap();
        rig.await_tiering().await;
    }
    let objects = Vec::from_iter(rig.deployment.objects());
    let (unreadable, (name, object)) = (objects[0].1.clone(), objects[1].clone());
    rig.deployment.backend.spoil_reads(move |read| {
        if unreadable.starts_with(&read) { pending().boxed() } else { ready(read).boxed() }
    });
    rig.deployment.hosts().iter().for_each(|host| host.lose_power());
    (rig, name, object)
}

async fn require_tiering_only_once_restored(rig: &Rig, name: &str, object: &[u8]) {
    let is_named = async || {
        let missing = ObjectCheck::Missing(name.split_once('/').unwrap().1.into());
        rig.containers().await.iter().any(|it| it.object_check == missing)
    };
    rig.deployment.finish("a write", rig.write(30, 10)).await;
    rig.world.sleep(300 * SECOND).await;
    assert!(rig.backlog_bytes().await > 0, "an object was put into storage that lacks {name}");
    let was_named = is_named().await;

    let mut draft = rig.deployment.backend.begin(name, 0).await.unwrap();
    draft.push(object);
    draft.publish().await.unwrap();
    rig.world.sleep(120 * SECOND).await;
    assert_eq!(rig.backlog_bytes().await, 0, "tiering never resumed");
    assert_eq!((was_named, is_named().await), (true, false));
}

#[test]
fn tiering_resumes_once_a_missing_object_is_back_though_another_cannot_be_read() {
    World::run(0, async |world| {
        let (rig, name, object) = stop_with_an_unreadable_object(&world).await;
        rig.deployment.backend.lose(&name);
        rig.deployment.hosts().iter().for_each(|host| host.start());
        require_tiering_only_once_restored(&rig, &name, &object).await;

        rig.deployment.backend.lose(&name);
        require_tiering_only_once_restored(&rig, &name, &object).await;
    });
}

#[test]
fn replaced_storage_is_checked_though_an_object_cannot_be_read() {
    World::run(0, async |world| {
        let (rig, name, object) = stop_with_an_unreadable_object(&world).await;
        rig.deployment.hosts().iter().for_each(|host| host.start());
        world.sleep(60 * SECOND).await;
        let mut copy = rig.deployment.backend.objects();
        copy.remove(&name).unwrap();
        rig.deployment.backend.swap_for(copy);
        require_tiering_only_once_restored(&rig, &name, &object).await;
    });
}

#[test]
fn tiering_goes_on_though_no_old_objects_metadata_can_be_read() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 1).await;
        let require_tiering = async |when| {
            rig.deployment.finish("a write", rig.write(30, 10)).await;
            world.sleep(90 * SECOND).await;
            assert_eq!(rig.backlog_bytes().await, 0, "nothing is tiered {when}");
            rig.deployment.objects().keys().for_each(|name| rig.deployment.backend.spoil_metadata(name));
        };
        require_tiering("at first").await;
        require_tiering("by the same owner").await;
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        require_tiering("after a takeover").await;

        let (mut copy, (name, object)) =
            (rig.deployment.backend.objects(), rig.deployment.objects().pop_first().unwrap());
        copy.remove(&name).unwrap();
        rig.deployment.backend.swap_for(copy);
        rig.deployment.finish("a write", rig.write(30, 10)).await;
        world.sleep(120 * SECOND).await;
        assert!(rig.backlog_bytes().await > 0, "an object was put into storage that lacks {name}");
        let mut draft = rig.deployment.backend.begin(&name, 0).await.unwrap();
        draft.push(&object);
        draft.publish().await.unwrap();
        require_tiering("in replaced storage").await;
    });
}

#[test]
fn another_stream_is_read_from_storage_though_many_readers_have_met_an_object_that_hangs() {
    read_beside_hung_objects(1);
}

#[test]
#[should_panic(expected = "a sound stream cannot be read")] // Known bug 1421
fn another_stream_is_read_from_storage_though_four_objects_hang() {
    read_beside_hung_objects(4);
}

/// Forty readers of them give up one after another, and forty more stay.
fn read_beside_hung_objects(count: usize) {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..tiering_soon() }, 1).await;
        let stored = async |name: String| {
            let stream = rig.client.create_stream(&name, 1, Default::default()).await.unwrap();
            assert_eq!(stream.map().await.unwrap().segments[0].container, rig.segments().await[0].container);
            stream.writer().write("key", name).await.unwrap().await.unwrap();
            world.sleep(30 * SECOND).await;
            stream
        };
        let mut spoilt = Vec::new();
        for number in 0..count {
            spoilt.push(stored(format!("spoilt-{number}")).await);
        }
        let (hung, other) = (rig.deployment.objects(), stored("sound".into()).await);
        rig.deployment.backend.spoil_reads(move |read| {
            let hangs = hung.values().any(|object| object.starts_with(&read));
            if hangs { pending().boxed() } else { ready(read).boxed() }
        });
        let first_of = |stream: &Stream| {
            let stream = stream.clone();
            async move { stream.reader(Default::default()).await?.next_event().await }
        };
        let reads = || spoilt.iter().cycle().take(40).map(first_of);
        for read in reads() {
            assert!(world.env().timeout(15 * SECOND, read).await.is_none());
        }
        let _staying = Vec::from_iter(reads().map(|read| world.env().spawn(read)));
        world.sleep(30 * SECOND).await;
        let read =
            world.env().timeout(SECOND, first_of(&other)).await.expect("a sound stream cannot be read");
        assert_eq!(read.unwrap().unwrap().payload()[..], *b"sound");
    });
}

#[test]
fn an_object_that_cannot_be_read_holds_up_no_rolling_restart() {
    World::run(0, async |world| {
        let (rig, ..) = stop_with_an_unreadable_object(&world).await;
        world.sleep(10 * SECOND).await;
        rig.deployment.hosts().iter().for_each(|host| host.start());
        let whole = world.env().timeout(60 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
        assert_eq!(whole, Some(Ok(())), "{:?}", rig.containers().await);
    });
}

#[test]
fn commits_that_cannot_be_merged_leave_room_for_other_streams_transactions() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        tuning.controller.limits.transaction_bytes = 32 << 10;
        let rig = Rig::start(&world, tuning, 1).await;
        let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        rig.commit_behind_a_stuck_pull(50).await;
        let commit_one = async || {
            let mut transaction = rig.client.begin(AGES).await.unwrap();
            rig.fill(&mut transaction, 1).await.unwrap();
            rig.commit(&mut transaction).await.unwrap();
        };
        let mut commits = 0;
        let held_back = loop {
            let mut commit = Box::pin(commit_one());
            commits += 1;
            if world.env().timeout(10 * SECOND, &mut commit).await.is_none() {
                break commit;
            }
        };
        assert!(commits > 20, "only {commits} commits were let in");

        let mut transaction = rig.deployment.finish("beginning", rig.client.begin(AGES)).await;
        transaction.write(&other, "key", "event").await.unwrap();
        rig.deployment.finish("another stream's commit", transaction.commit()).await;

        rig.deployment.set_storage(Default::default()).await;
        rig.deployment.finish("the commit that waited", held_back.map(Ok)).await;
        assert_eq!(rig.audit().await, 50 + commits);
    });
}

/// Each caller gives up after a second, and its transaction stays behind.
#[test]
fn commits_that_pile_up_before_a_stuck_merge_leave_room_for_other_streams_transactions() {
    for (transaction_bytes, open_transactions) in [(32 << 10, 100_000), (1 << 20, 30)] {
        World::run(0, async |world| {
            let mut tuning = tiering_soon();
            tuning.controller.limits =
                Limits { transaction_bytes, open_transactions, unmerged_bytes: 1, ..Limits::default() };
            let rig = Rig::start(&world, tuning, 1).await;
            let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
            rig.commit_behind_a_stuck_pull(50).await;
            let mut waiting = Vec::new();
            for _ in 0..200 {
                let mut transaction = rig.begin_filled(AGES, 1).await;
                match world.env().timeout(SECOND, rig.commit(&mut transaction)).await {
                    Some(Err(Error::Aborted { reason: AbortReason::OverQuota(_), .. })) => {}
                    Some(other) => panic!("{other:?}"),
                    None => waiting.push(transaction),
                }
            }
            let mut transaction = rig.deployment.finish("beginning", rig.client.begin(AGES)).await;
            transaction.write(&other, "key", "event").await.unwrap();
            rig.deployment.finish("another stream's commit", transaction.commit()).await;

            rig.deployment.set_storage(Default::default()).await;
            for transaction in &mut waiting {
                rig.deployment.finish("a commit that waited", rig.commit(transaction)).await;
            }
            assert_eq!(rig.audit().await, 50 + waiting.len());
        });
    }
}

#[test]
fn what_a_named_writer_asks_about_does_not_grow_with_the_streams_history() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 2).await;
        let settings = PeerSettings { cluster: None, rpc_timeout: AGES };
        let leader = Peer::new(&world.env(), rig.leader().await.node.address(7400), settings);
        let (mut all, stream) = (rig.segments().await, rig.stream.map().await.unwrap().stream);
        for (count, epoch) in [16, 2].into_iter().cycle().zip(1..=60) {
            rig.scale(count).await;
            let current = rig.segments().await;
            all.extend(&current);
            let given = leader.call(&GetSegments { stream, through: Epoch(epoch) }).await.unwrap().segments;
            let anchors =
                all.iter().filter_map(|it| all.iter().find(|first| first.container == it.container));
            assert!(anchors.chain(&all[..2]).chain(&current).all(|it| given.contains(it)));
            assert!(given.is_sorted_by_key(|it| it.id));
            assert!(given.len() <= 34, "the answer has grown to {} segments", given.len());
        }
        let first = leader.call(&GetSegments { stream, through: Epoch(0) }).await.unwrap();
        assert_eq!(first.segments, all[..2]);
    });
}

/// Each day has ten busy seconds. The room is enough for about ten days of growing and shrinking.
#[test]
fn autoscaling_leaves_a_stream_at_its_peak_size_before_its_history_has_used_up_the_room() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.controller.limits.metadata_bytes = 12_000;
        world.set_time_limit(10 * AGES);
        let rig = Rig::start(&world, tuning, 1).await;
        let autoscale = Some(Autoscale { min_segments: 1, max_segments: 8, events_per_s: 2.0, react_s: 1 });
        rig.stream.configure(StreamSettings { autoscale, ..StreamSettings::default() }).await.unwrap();
        let mut nights = Vec::new();
        for day in 0..20 {
            for _ in 0..10 {
                rig.write(100, 0).await.unwrap();
                world.sleep(SECOND).await;
            }
            assert_eq!(rig.segments().await.len(), 8, "on day {day}");
            world.sleep(60 * SECOND).await;
            nights.push(rig.segments().await.len());
        }
        assert_eq!((nights[0], nights[19]), (1, 8), "{nights:?}");
        rig.client.create_stream("other", 8, Default::default()).await.unwrap();
    });
}
