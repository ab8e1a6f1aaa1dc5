//! Requests that arrive after their client has given them up, sent them again, and gone on.

use std::time::Duration;

use anabranch_sim::kafka::{Connection, Member, Protocol, topic_name};
use anabranch_world::World;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::*;

use super::site::{Site, TOPIC};
use super::transactions::started;
use crate::rig::SECOND;

/// A connection to the member's coordinator, which another listener has since replaced for a while.
async fn from_an_earlier_tenure(site: &Site, member: &mut Member) -> Connection {
    let address = member.coordinator().await;
    let (old, (twin, twins_address)) = (site.connect(&address).await, site.add_twin("twin", &address));
    site.rig.world.sleep(SECOND).await;
    member.talk_to(&twins_address).await;
    member.committed(TOPIC, 0).await.unwrap();
    twin.crash();
    member.committed(TOPIC, 0).await.unwrap();
    old
}

#[test]
fn a_late_deletion_spares_the_offsets_that_have_been_committed_since() {
    for is_of_group in [true, false] {
        World::run(1, async move |world| {
            let site = Site::start(&world, 1).await;
            let mut member = site.member();
            member.commit(TOPIC, &[(0, 1)]).await.unwrap();
            let mut old = from_an_earlier_tenure(&site, &mut member).await;
            member.commit(TOPIC, &[(0, 5)]).await.unwrap();

            let of_group = DeleteGroupsRequest::default().with_groups_names(vec![member.group.clone()]);
            let topic = OffsetDeleteRequestTopic::default().with_name(topic_name(TOPIC));
            let topics = vec![topic.with_partitions(vec![OffsetDeleteRequestPartition::default()])];
            let of_offset =
                OffsetDeleteRequest::default().with_group_id(member.group.clone()).with_topics(topics);
            match is_of_group {
                true => drop(old.call(&of_group, 2).await),
                false => drop(old.call(&of_offset, 0).await),
            }
            assert_eq!(member.committed(TOPIC, 0).await, Ok(5));
        });
    }
}

#[test]
fn a_late_request_by_an_instances_id_spares_its_present_member() {
    for is_join in [true, false] {
        World::run(1, async move |world| {
            let site = Site::start(&world, 1).await;
            let mut member = site.member();
            member.instance = Some("pod".into());
            member.commit(TOPIC, &[(0, 1)]).await.unwrap();
            let (join, mut old) = (member.join_request(), from_an_earlier_tenure(&site, &mut member).await);
            member.rebalance(1).await.unwrap();

            let members = vec![MemberIdentity::default().with_group_instance_id(member.instance.clone())];
            let leave =
                LeaveGroupRequest::default().with_group_id(member.group.clone()).with_members(members);
            match is_join {
                true => drop(old.call(&join, 9).await),
                false => drop(old.call(&leave, 5).await),
            }
            assert_eq!(member.heartbeat().await, Ok(()));
        });
    }
}

#[test]
fn a_late_takeover_of_a_transactional_id_does_not_fence_its_own_producer() {
    World::run(1, async |world| {
        let site = Site::start(&world, 1).await;
        let mut first = started(&site, "till", Protocol::New).await;
        let mut old = from_an_earlier_tenure(&site, &mut first.coordinator).await;
        let mut second = started(&site, "till", Protocol::New).await;
        second.send(TOPIC, 0, &["own"]).await.unwrap();

        let takeover = InitProducerIdRequest::default().with_transactional_id(Some(second.id.clone()));
        old.call(&takeover.with_transaction_timeout_ms(60_000), 4).await.ok();
        assert_eq!(second.commit().await, Ok(()));
    });
}

#[test]
fn a_late_copy_of_a_transactions_first_offsets_does_not_replace_its_second() {
    for has_moved in [true, false] {
        World::run(1, async move |world| {
            let site = Site::start(&world, 1).await;
            let (mut member, mut producer) = (site.member(), started(&site, "till", Protocol::New).await);
            let address = member.coordinator().await;
            let mut old = site.connect(&address).await;
            // After a move, the coordinator knows nothing of the connection that the offsets came on.
            let twin = has_moved.then(|| site.add_twin("twin", &address));
            world.sleep(SECOND).await;
            member.talk_to(twin.as_ref().map_or(&address, |(_, own)| own)).await;
            for offset in [10, 20] {
                producer.send_offsets(&mut member, TOPIC, &[(0, offset)]).await.unwrap();
            }
            twin.iter().for_each(|(twin, _)| twin.crash());
            world.sleep(SECOND).await;

            old.call(&producer.offsets_request(&member, TOPIC, &[(0, 10)]), 5).await.ok();
            producer.commit().await.unwrap();
            assert_eq!(member.committed(TOPIC, 0).await, Ok(20));
        });
    }
}

#[test]
fn a_coordinator_that_is_frozen_while_it_stores_a_transactions_offsets_moves_none_back() {
    World::run(1, async |world| {
        world.set_time_limit(900 * SECOND);
        let site = Site::start(&world, 1).await;
        let (mut member, mut producer) = (site.member(), started(&site, "till", Protocol::New).await);
        let (twin, address) = site.add_twin("twin", &member.coordinator().await);
        world.sleep(SECOND).await;
        for turn in 0..100 {
            // The twin takes over, and is frozen a little later in its request each time.
            member.talk_to(&address).await;
            member.committed(TOPIC, 0).await.unwrap();
            let (mut old, first) = (site.connect(&address).await, 2 * i64::from(turn));
            old.send(&producer.offsets_request(&member, TOPIC, &[(0, first)]), 5).await.unwrap();
            world.sleep(turn * Duration::from_micros(500)).await;
            twin.node.pause();

            member.talk_to(&member.coordinator().await).await;
            for offset in [first, first + 1] {
                producer.send_offsets(&mut member, TOPIC, &[(0, offset)]).await.unwrap();
            }
            twin.node.resume();
            old.receive_frame().await.ok();
            producer.commit().await.unwrap();
            assert_eq!(member.committed(TOPIC, 0).await, Ok(first + 1));
        }
    });
}
