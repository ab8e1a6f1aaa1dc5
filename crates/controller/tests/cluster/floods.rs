//! A client's replies count against it for as long as the controller holds them, however small the calls were.

use anabranch_model::Right::{Admin, Read};
use anabranch_model::{Error, Resource, Result, StreamId, StreamMap, codec};
use anabranch_wire::calls::control::{GetStatus, OpenStream, Scale, ScalePlan};
use futures::future::join_all;

use crate::callers::Caller;
use crate::cluster::*;

const LIMIT: u64 = 1 << 20;
const OVER: Error = Error::OverQuota { resource: Resource::WaitingCallBytes, limit: LIMIT };

async fn wide_stream_and_its_attacker(cluster: &Cluster) -> (StreamId, Caller) {
    let stream = cluster.client.create_stream("wide", 1000, Default::default()).await.unwrap();
    (stream.id(), mallory(cluster).await)
}

async fn mallory(cluster: &Cluster) -> Caller {
    Caller::new(cluster, "mallory", &[(Admin, "")]).await.with_quota(Resource::WaitingCallBytes, LIMIT)
}

fn open() -> OpenStream {
    OpenStream { name: "wide".parse().unwrap() }
}

/// For calls that were all handled before the log could answer any.
fn assert_within_limit(replies: &[Result<StreamMap>]) {
    let sizes = Vec::from_iter(replies.iter().flatten().map(|map| codec::encoded_bytes(map) as u64));
    let held: u64 = sizes.iter().sum();
    assert!(held <= LIMIT + sizes[0], "the leader held {held} bytes of replies");
}

#[test]
fn a_flood_of_openings_is_held_to_its_quota_while_another_client_goes_on() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let (_, mallory) = wide_stream_and_its_attacker(cluster).await;
        let victim = Caller::new(cluster, "victim", &[(Read, "")]).await.behind(&mallory);
        mallory.call(&open()).await.unwrap();
        let leader = cluster.leader().await;
        leader.pause();
        let (flood, last) = (join_all((0..250).map(|_| mallory.call(&open()))), victim.call(&open()));
        world.sleep(SECOND / 10).await;
        leader.resume();
        assert_within_limit(&flood.await);
        last.await.unwrap();
        mallory.call(&open()).await.unwrap();
    });
}

#[test]
fn calls_that_are_woken_together_are_held_to_their_quota() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let (stream, mallory) = wide_stream_and_its_attacker(cluster).await;
        let scale = Scale { request_id: mallory.request_id().await, stream, plan: ScalePlan::To(1001) };
        HOSTS.iter().for_each(|host| world.node(host).pause());
        let copies = join_all((0..250).map(|_| mallory.call(&scale)));
        world.sleep(SECOND / 10).await;
        HOSTS.iter().for_each(|host| world.node(host).resume());
        let replies = copies.await;
        assert_within_limit(&replies);
        assert!(
            replies.iter().all(|it| matches!(it, Ok(_) | Err(Error::Interrupted(_)))),
            "they took effect"
        );
    });
}

#[test]
fn unsent_replies_count_until_their_connection_is_given_up() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let (_, elsewhere) = wide_stream_and_its_attacker(cluster).await;
        let (leader, deaf) = (cluster.leader().await, world.node("deaf"));
        let mallory = mallory(cluster).await.through(&deaf, &leader);
        mallory.call(&open()).await.unwrap();
        world.cut_one_way(&leader, &deaf);
        let mut unanswered = Vec::new();
        for _ in 0..50 {
            unanswered.extend((0..20).map(|_| mallory.call(&open())));
            world.sleep(SECOND / 20).await;
        }
        assert_eq!(elsewhere.call(&open()).await.map(drop), Err(OVER));
        world.sleep(12 * SECOND).await;
        elsewhere.call(&open()).await.unwrap();
    });
}

#[test]
fn a_client_can_have_only_a_few_surveys_of_the_cluster_under_way() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let mallory = mallory(cluster).await;
        mallory.call(&GetStatus).await.unwrap();
        world.node("registry").pause();
        let flood = join_all((0..250).map(|_| mallory.call(&GetStatus)));
        world.sleep(SECOND / 10).await;
        world.node("registry").resume();
        assert_eq!(flood.await.iter().flatten().count(), 2);
    });
}
