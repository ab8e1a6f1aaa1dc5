//! Reader groups on a compacted stream.

use std::time::Duration;

use anabranch_client::{Error, Event, KeyRange, ReadOptions, Start, Timestamp, Worker, WorkerOptions};
use anabranch_wire::calls::control::{GetBase, JoinGroup};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{AGES, Rig, SECOND};

async fn write(rig: &Rig, key: &str, value: &str) {
    rig.stream.writer().write(key, value).await.unwrap().await.unwrap();
}

async fn join(rig: &Rig) -> Worker {
    rig.stream.worker("group", WorkerOptions::default()).await.unwrap()
}

/// A new worker commits the values up to `last`, and leaves.
async fn consume(rig: &Rig, last: &str) -> Vec<String> {
    let (mut worker, mut values) = (join(rig).await, Vec::new());
    while values.last().is_none_or(|value| value != last) {
        let batch = rig.deployment.finish("a batch", worker.next_batch()).await;
        values.extend(batch.into_iter().map(|event| text(event.payload())));
    }
    worker.commit().await.unwrap();
    worker.leave().await.unwrap();
    values
}

#[test]
fn a_group_that_is_a_little_behind_misses_no_event_when_its_worker_is_restarted() {
    World::run(1, async |world| {
        let rig = start(&world, Default::default(), AGES).await;
        join(&rig).await.leave().await.unwrap();
        for _ in 0..2 {
            world.sleep(60 * SECOND).await;
            for value in ["1", "2", "3"] {
                write(&rig, "a", value).await;
            }
            world.sleep(25 * SECOND).await;
            assert_eq!(consume(&rig, "3").await, ["1", "2", "3"]);
            world.sleep(3 * SECOND).await;
            assert_eq!(read(&rig.stream, Default::default()).await.unwrap().0.len(), 1);
        }
        // One that stays away does not stop compaction.
        for value in ["4", "5"] {
            write(&rig, "a", value).await;
        }
        world.sleep(45 * SECOND).await;
        assert_eq!(consume(&rig, "5").await, ["5"]);
    });
}

#[test]
fn a_position_that_was_saved_from_a_group_misses_no_deletion_in_silence() {
    World::run(2, async |world| {
        let rig = start(&world, hasty(), Duration::ZERO).await;
        write(&rig, "a", "1").await;
        consume(&rig, "1").await;
        let tombstone = Event::tombstone(&mut Default::default(), b"a", Timestamp(1)).unwrap();
        rig.stream.writer().write_event(tombstone).await.unwrap().await.unwrap();
        await_pass(&rig).await;
        let from = Start::At(rig.client.group("group").await.unwrap().position);
        let rest = async || {
            let rest = read(&rig.stream, ReadOptions { from: from.clone(), ..Default::default() }).await;
            rest.map(|(events, _)| events.len())
        };
        assert_eq!(rest().await, Ok(1));

        consume(&rig, "").await;
        let is_empty = async || {
            let (events, _) = read(&rig.stream, Default::default()).await.map_err(|it| it.to_string())?;
            events.is_empty().then_some(()).ok_or("the tombstone remains".into())
        };
        rig.deployment.require("an empty stream", is_empty).await;
        let rest = rest().await;
        assert!(matches!(rest, Err(Error::Truncated { .. })), "{rest:?}");
    });
}

#[test]
fn no_group_can_read_a_base_as_a_stream() {
    World::run(3, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        write(&rig, "a", "1").await;
        await_pass(&rig).await;
        let address = rig.deployment.host_addresses().swap_remove(0);
        let host = Peer::new(&world.env(), address, PeerSettings { cluster: None, rpc_timeout: SECOND });
        let base = host.call(&GetBase { stream: rig.stream.id(), keys: KeyRange::ALL }).await.unwrap();
        let join = JoinGroup {
            request_id: rig.client.request_id().await.unwrap(),
            group: "group".parse().unwrap(),
            stream: base.unwrap().id,
            member: "only".parse().unwrap(),
            start: None,
            origin: None,
            other_sources: Vec::new(),
            rejoin_of: None,
            commit_every: Default::default(),
            state_from: None,
            is_sink: None,
            timeout: AGES,
        };
        let joined = host.call(&join).await;
        write(&rig, "a", "2").await;
        await_pass(&rig).await;
        assert!(rig.client.groups().await.unwrap().is_empty());
        assert!(matches!(joined, Err(Error::NotFound(_))), "{joined:?}");
    });
}

async fn require_lag_to_age(rig: &Rig) {
    rig.world.sleep(60 * SECOND).await;
    let group = rig.client.group("group").await.unwrap();
    assert!(group.lag_bytes > 0);
    assert!(group.lag_seconds >= 20, "the lag is {} s after a minute", group.lag_seconds);
}

#[test]
fn the_lag_in_seconds_grows_for_a_group_that_is_stuck_at_the_head_of_a_base() {
    World::run(1, async |world| {
        let rig = start(&world, Default::default(), AGES).await;
        write(&rig, "a", "1").await;
        await_pass(&rig).await;
        join(&rig).await.leave().await.unwrap();
        require_lag_to_age(&rig).await;
    });
}

#[test]
fn the_lag_in_seconds_grows_under_a_new_leader_for_a_group_that_is_stuck_in_a_sealed_segment() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, Default::default(), 1).await;
        join(&rig).await.leave().await.unwrap();
        write(&rig, "a", "1").await;
        world.sleep(20 * SECOND).await;
        assert!(rig.client.group("group").await.unwrap().lag_seconds > 0);
        rig.scale(2).await;
        world.sleep(20 * SECOND).await;
        let leader = rig.leader().await;
        leader.crash();
        leader.start();
        require_lag_to_age(&rig).await;
    });
}

#[test]
fn a_new_leader_never_shows_a_stuck_group_as_caught_up_and_knows_how_long_it_has_been_stuck() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, Default::default(), 1).await;
        join(&rig).await.leave().await.unwrap();
        write(&rig, "a", "1").await;
        for least_s in [95, 195] {
            world.sleep(100 * SECOND).await;
            let (leader, owner) = (rig.leader().await, rig.owner_of(rig.segments().await[0].container).await);
            owner.crash();
            leader.crash();
            leader.start();
            for _ in 0..100 {
                let (group, status) = futures::join!(rig.client.group("group"), rig.client.status());
                let group = group.unwrap();
                assert!(group.lag_bytes > 0 && group.lag_seconds >= least_s, "{group:?}");
                assert!(status.unwrap().problems.iter().any(|it| it.subject == "group group"));
                world.sleep(ms(50)).await;
            }
            owner.start();
        }
        consume(&rig, "1").await;
        let group = rig.client.group("group").await.unwrap();
        assert_eq!((group.lag_bytes, group.lag_seconds), (0, 0));
    });
}
