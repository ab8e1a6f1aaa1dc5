//! What the controller holds must not grow until it refuses work that has nothing to do with it.

use anabranch_client::{Retention, ScalePlan, Stream, StreamSettings};
use anabranch_model::Epoch;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::GetMap;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use futures::future::join_all;

use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

/// One container has no quorum and stays where it is, as it would if it had halted, or if no other host could reach its
/// log servers either. Returns a stream of 256 segments, some of which are there.
async fn start_with_a_stuck_container(world: &World, mut tuning: Tuning) -> (Rig, Stream) {
    (tuning.controller.takeover_timeout, tuning.controller.max_sick_hosts) = (10 * AGES, 0);
    let rig = start(world, tuning).await;
    let wide = rig.client.create_stream("wide", 256, Default::default()).await.unwrap();
    let host = rig.deployment.hosts().swap_remove(0);
    rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &host.node));
    (rig, wide)
}

/// These involve no container at all.
async fn require_commits(rig: &Rig) -> Outcome {
    for number in 0..500 {
        let commit = async { rig.client.begin(AGES).await.unwrap().commit().await.unwrap() };
        let stopped = || format!("transaction {number} could not be committed in 5 minutes");
        rig.world.env().timeout(TEN_MINUTES / 2, commit).await.ok_or_else(stopped)?;
    }
    Ok(())
}

/// One cut is asked for at a time, and each is given up before the next.
#[test]
fn cuts_that_were_given_up_while_one_container_is_stuck_stop_no_commit() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let mut tuning = sized(3, 3);
        tuning.shape.budget_bytes = 64 << 20;
        let (rig, wide) = start_with_a_stuck_container(world, tuning).await;
        for _ in 0..if has_fault { 300 } else { 1 } {
            assert!(world.env().timeout(ms(100), wide.tail()).await.is_none());
        }
        require_commits(&rig).await
    });
}

#[test]
fn cuts_that_were_given_up_while_one_container_is_stuck_stop_no_cut_elsewhere() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let mut tuning = sized(3, 3);
        tuning.shape.budget_bytes = 64 << 20;
        let (rig, wide) = start_with_a_stuck_container(world, tuning).await;
        let mut well = None;
        for name in ["a", "b", "c"] {
            let created = rig.client.create_stream(name, 1, Default::default());
            well = well.or(world.env().timeout(SECOND, created).await.map(Result::unwrap));
        }
        for _ in 0..if has_fault { 300 } else { 1 } {
            assert!(world.env().timeout(ms(100), wide.tail()).await.is_none());
        }
        let tail = world.env().timeout(SECOND, well.expect("two containers are well").tail()).await;
        tail.map(|it| drop(it.unwrap())).ok_or("the cut was not answered".into())
    });
}

/// The limit is 256 MiB by default, and 32 MiB for a client of a secure cluster.
#[test]
fn calls_that_were_given_up_while_a_deletion_waits_stop_no_commit() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let mut tuning = sized(3, 3);
        tuning.controller.limits.waiting_call_bytes = 1 << 20;
        let (rig, wide) = start_with_a_stuck_container(world, tuning).await;
        assert!(world.env().timeout(SECOND, wide.delete()).await.is_none());
        for _ in 0..if has_fault { 2500 } else { 1 } {
            assert!(world.env().timeout(ms(20), rig.client.stream("wide")).await.is_none());
        }
        require_commits(&rig).await
    });
}

/// The host answers these from a map of its own. Together the replies are more than all its connections may hold, and it
/// would close some to make room.
#[test]
fn a_host_holds_few_replies_at_a_time_when_thousands_of_calls_wait_for_one_map() {
    World::run(0, async |world| {
        let mut tuning = sized(3, 3);
        tuning.host.memory_bytes = 4 << 20;
        let rig = start(&world, tuning).await;
        let wide = rig.client.create_stream("wide", 4000, Default::default()).await.unwrap();
        let settings = PeerSettings { cluster: Some(rig.deployment.cluster.id), rpc_timeout: AGES };
        let host = Peer::new(&world.env(), rig.deployment.hosts()[0].node.address(7400), settings);
        let request = GetMap { stream: wide.id(), after: Epoch(0) };
        let flood = join_all((0..4000).map(|_| async { host.call(&request).await.map(|map| map.epoch) }));
        let (epochs, _) = futures::join!(flood, wide.scale(ScalePlan::To(4001)));
        assert_eq!(world.count("connection_evicted"), 0);
        assert!(epochs.iter().all(|epoch| *epoch == Ok(Epoch(1))));
        require_commits(&rig).await.unwrap();
    });
}

/// The stream keeps no event for longer than a second. Without the fault the limit is the default, of 96 MiB.
#[test]
fn a_stream_can_grow_and_shrink_every_day_for_ever() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let mut tuning = sized(3, 3);
        if has_fault {
            tuning.controller.limits.metadata_bytes = 1 << 20;
        }
        let rig = start(world, tuning).await;
        let retention = Retention { age: Some(SECOND), bytes: None };
        rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        for day in 1..=40 {
            for segments in [32, 64, 128, 256, 128, 64, 32, 16] {
                let refused = |error| format!("on day {day}, the scale to {segments} failed: {error}");
                rig.stream.scale(ScalePlan::To(segments)).await.map_err(refused)?;
                rig.write(KEYS, 10).await.unwrap();
            }
            world.sleep(20 * SECOND).await;
        }
        Ok(())
    });
}
