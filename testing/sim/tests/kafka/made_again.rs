//! A topic is deleted, and another is made under its name, while clients go on.

use anabranch_client::Force;
use anabranch_sim::kafka::Protocol;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use kafka_protocol::ResponseError::*;

use super::calls::metadata;
use super::site::{Site, TOPIC, numbered};
use super::transactions::{in_both_protocols, started, values};
use crate::rig::SECOND;

/// No listener is told.
async fn make_again(site: &Site) {
    let client = &site.rig.client;
    client.stream(TOPIC).await.unwrap().delete_with(Force::Yes).await.unwrap();
    client.create_topic(TOPIC, 4, None, Default::default()).await.unwrap();
}

#[test]
fn a_transactions_offset_for_a_deleted_topic_leaves_the_new_topics_alone() {
    in_both_protocols(async |site, protocol| {
        let (mut member, mut producer) = (site.member(), started(site, "till", protocol).await);
        producer.send_offsets(&mut member, TOPIC, &[(0, 7), (1, 7)]).await.unwrap();
        make_again(site).await;
        site.rig.world.sleep(SECOND).await;
        member.commit(TOPIC, &[(0, 2)]).await.unwrap();
        producer.commit().await.unwrap();
        assert_eq!((member.committed(TOPIC, 0).await, member.committed(TOPIC, 1).await), (Ok(2), Ok(-1)));
    });
}

#[test]
fn a_coordinator_never_takes_a_topic_that_has_just_been_made_again_for_the_old_one() {
    in_both_protocols(async |site, protocol| {
        let (mut member, mut producer) = (site.member(), started(site, "till", protocol).await);
        for (way, expected) in [("fetch", -1), ("commit", 2), ("transaction", 3)] {
            site.rig.world.sleep(SECOND).await;
            member.commit(TOPIC, &[(0, 500)]).await.unwrap();
            let began = site.rig.world.elapsed();
            make_again(site).await;
            assert!(site.rig.world.elapsed() - began < SECOND / 12, "the old view would be too old to use");
            match way {
                "fetch" => assert_eq!(member.committed(TOPIC, 0).await, Ok(-1)),
                "commit" => member.commit(TOPIC, &[(0, 2)]).await.unwrap(),
                _ => {
                    producer.send_offsets(&mut member, TOPIC, &[(0, 3)]).await.unwrap();
                    producer.commit().await.unwrap();
                }
            }
            site.rig.world.sleep(SECOND).await;
            assert_eq!(member.committed(TOPIC, 0).await, Ok(expected), "{way}");
        }
    });
}

#[test]
fn a_transactional_producer_goes_on_when_its_topic_has_been_made_again() {
    in_both_protocols(async |site, protocol| {
        let mut producer = started(site, "till", protocol).await;
        for value in ["old", "new", "newer"] {
            make_again(site).await;
            for partition in 0..4 {
                assert_eq!(producer.send(TOPIC, partition, &[value]).await, Ok(vec![0]));
            }
            producer.commit().await.unwrap();
            assert_eq!(values(site, 0).await, [value]);
        }
    });
}

#[test]
fn a_leader_with_an_old_view_does_not_add_a_deleted_topic_to_a_transaction() {
    World::run(1, |world| async move {
        let site = Site::tuned(&world, Tuning { hosts: 1, ..Default::default() }, 4).await;
        let mut producer = started(&site, "till", Protocol::New).await;
        site.connect_to_leader(0).await.call(&metadata(TOPIC), 9).await.unwrap();
        make_again(&site).await;
        world.sleep(60 * SECOND).await;
        let (batch, mut leader) =
            (producer.batch(TOPIC, 0, &["new"]), site.connect(&site.cluster.seeds[0]).await);
        leader.call(&producer.produce_request(TOPIC, 0, batch.clone()), 12).await.unwrap();
        producer.send_batches(TOPIC, 0, &[batch]).await.unwrap();
        assert_eq!(producer.commit().await, Ok(()));
    });
}

/// To librdkafka, a batch that is out of order is fatal.
#[test]
fn an_idempotent_producer_goes_on_in_a_topic_that_has_been_made_again() {
    World::run(1, |world| async move {
        let site = Site::tuned(&world, Tuning { hosts: 1, ..Default::default() }, 4).await;
        let mut leader = site.connect_to_leader(0).await;
        assert_eq!(leader.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap(), Ok(0));
        site.topic.delete().await.unwrap();
        assert_eq!(leader.produce(TOPIC, 0, numbered(7, 1..2)).await.unwrap(), Err(UnknownTopicOrPartition));
        site.rig.client.create_topic(TOPIC, 4, None, Default::default()).await.unwrap();
        assert_eq!(leader.produce(TOPIC, 0, numbered(7, 1..2)).await.unwrap(), Err(NotEnoughReplicas));
        assert_eq!(leader.produce(TOPIC, 0, numbered(7, 1..2)).await.unwrap(), Ok(0));
    });
}
