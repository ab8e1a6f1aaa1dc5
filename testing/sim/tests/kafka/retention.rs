//! Expired records go, and all others keep their offsets.

use anabranch_client::{Retention, StreamSettings};
use anabranch_sim::kafka::{answer, fetch_request, topic_name};
use anabranch_world::World;
use kafka_protocol::ResponseError::OffsetOutOfRange;
use kafka_protocol::messages::DeleteRecordsRequest;
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};

use super::site::{Site, TOPIC, numbered, sole_producers};
use crate::rig::{Rig, SECOND};

fn a_minute() -> StreamSettings {
    StreamSettings { retention: Retention { age: Some(60 * SECOND), bytes: None }, ..Default::default() }
}

#[test]
fn records_keep_their_offsets_as_older_ones_expire_and_the_end_stays_when_all_have() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 3).await;
        site.topic.configure(a_minute()).await.unwrap();
        site.produce(1, &[numbered(7, 0..4), numbered(7, 4..5)]).await;
        site.scale(7).await;
        site.produce(1, &[numbered(7, 5..10)]).await;
        site.produce(2, &[numbered(7, 0..3)]).await;
        world.sleep(50 * SECOND).await;
        site.scale(1).await;
        site.produce(1, &[numbered(7, 10..12)]).await;
        assert_eq!(site.agreed(1).await, sole_producers(7, 12));

        world.sleep(35 * SECOND).await;
        assert_eq!(site.agreed(1).await, sole_producers(7, 12)[10..]);
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        assert_eq!(
            connection.fetch(&fetch_request(TOPIC, 1, 9, 1000)).await.unwrap().err(),
            Some(OffsetOutOfRange)
        );
        assert_eq!(site.offset_at(&site.cluster.seeds[0], 1, 0).await, 10);

        world.sleep(60 * SECOND).await;
        assert_eq!(site.topic.describe().await.unwrap().summary.bytes, 0);
        for process in site.rig.deployment.hosts().iter().chain(&site.rig.deployment.controllers) {
            process.crash();
            process.start();
        }
        for (partition, end) in [(0, 0), (1, 12), (2, 3)] {
            for time_ms in [-2, -1] {
                assert_eq!(site.offset_at(&site.cluster.seeds[1], partition, time_ms).await, end);
            }
            assert_eq!(site.produce(partition, &[numbered(8, 0..1)]).await, [end]);
        }
    });
}

#[test]
fn a_batch_that_is_sent_again_after_it_has_expired_is_not_stored_again() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        site.topic.configure(a_minute()).await.unwrap();
        for producer in [7, 8] {
            site.produce(0, &[numbered(producer, 0..2), numbered(producer, 2..3)]).await;
            world.sleep(100 * SECOND).await;
        }
        site.topic.writer().write("key", "native").await.unwrap().await.unwrap();
        world.sleep(100 * SECOND).await;
        let (_twin, address) = site.add_twin("twin", &site.leader(0).await);
        assert_eq!(site.offset_at(&address, 0, -2).await, 7);
        let mut leader = site.connect(&address).await;
        for (batch, offset) in [(numbered(7, 0..2), 0), (numbered(8, 2..3), 5), (numbered(7, 3..4), 7)] {
            assert_eq!(leader.produce(TOPIC, 0, batch).await.unwrap(), Ok(offset));
        }
    });
}

#[test]
fn a_topic_loses_nothing_while_no_listener_can_count_what_has_expired() {
    World::run(1, |world| async move {
        let rig = Rig::start(&world, Default::default(), 1).await;
        let topic = rig.client.create_topic(TOPIC, 2, None, a_minute()).await.unwrap();
        topic.writer().write("key", "value").await.unwrap().await.unwrap();
        world.sleep(200 * SECOND).await;
        assert_eq!(topic.latest("key").await.unwrap().unwrap().payload(), b"value");
        let (_, description) = rig.client.topic(TOPIC).await.unwrap();
        assert_eq!(description.head_offsets, [0, 0]);
        let refusal = topic.expire_topic(description.expired.unwrap(), vec![-1, 0]).await.unwrap_err();
        assert!(refusal.to_string().contains("none can go back"), "{refusal}");
    });
}

#[test]
fn deleted_records_are_gone_at_once_and_free_their_room_only_when_no_other_lies_among_them() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 2).await;
        let delete = async |partition, offset, version| {
            let asked = DeleteRecordsPartition::default().with_partition_index(partition).with_offset(offset);
            let asked =
                DeleteRecordsTopic::default().with_name(topic_name(TOPIC)).with_partitions(vec![asked]);
            let request = DeleteRecordsRequest::default().with_topics(vec![asked]);
            let response = site.connect(&site.cluster.seeds[0]).await.call(&request, version).await.unwrap();
            let result = &response.topics[0].partitions[0];
            answer(result.error_code).map(|()| result.low_watermark)
        };
        let heads = async || {
            world.sleep(100 * SECOND).await;
            site.rig.client.topic(TOPIC).await.unwrap().1.head_offsets
        };
        site.produce(0, &[numbered(7, 0..4), numbered(7, 4..8)]).await;
        site.produce(1, &[numbered(7, 0..2)]).await;
        assert_eq!(
            [delete(0, 9, 0).await, delete(0, 6, 1).await, delete(0, 2, 2).await],
            [Err(OffsetOutOfRange), Ok(6), Ok(6)]
        );
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        assert_eq!(
            connection.fetch(&fetch_request(TOPIC, 0, 5, 1000)).await.unwrap().err(),
            Some(OffsetOutOfRange)
        );
        for time_ms in [-2, 0] {
            assert_eq!(connection.offset_at(TOPIC, 0, time_ms).await.unwrap(), Ok(6));
        }
        assert_eq!(heads().await, [0, 0]);
        assert_eq!((delete(0, -1, 2).await, heads().await), (Ok(8), vec![0, 0]));
        assert_eq!(site.agreed(1).await, sole_producers(7, 2));
        site.scale(3).await;
        site.produce(0, &[numbered(7, 8..9)]).await;
        assert_eq!((delete(1, 2, 2).await, heads().await), (Ok(2), vec![8, 2]));
        assert_eq!(site.agreed(0).await, sole_producers(7, 9)[8..]);
    });
}
