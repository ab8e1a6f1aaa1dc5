//! Bent requests and batches, for Kafka's listener.

use anabranch_model::Checksum;
use anabranch_records::{Batch, MAX_UNPACKED_BYTES};
use anabranch_sim::kafka::{
    self, Cluster, Connection, batch, fetch_request, produce, produce_request, topic_name,
};
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_world::World;
use bytes::Bytes;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;

use crate::rig::read_all;
use crate::{Dice, SECOND};

const TOPIC: &str = "orders";
const HEADER_BYTES: usize = 61;
/// One record, whose value is 40 zeros, in gzip, Snappy, LZ4 and zstd.
const PACKED: [&[u8]; 4] = [b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\x8b\x61\x60\x60\x60\x0c\x60\x20\x16\x00\x00\x66\xe0\x29\xdb\x2f\x00\x00\x00", b"\x2f\x18\x5c\x00\x00\x00\x01\x50\x00\x9e\x01\x00", b"\x04\x22\x4d\x18\x60\x40\x82\x11\x00\x00\x00\x7f\x5c\x00\x00\x00\x01\x50\x00\x01\x00\x10\x50\x00\x00\x00\x00\x00\x00\x00\x00\x00", b"\x28\xb5\x2f\xfd\x20\x2f\x30\x00\x00\x5c\x00\x00\x00\x01\x50\x4b\x01\x00\x00"];

/// Kafka's numbers are big-endian or varints, and most are lengths.
pub fn bend(dice: &mut Dice, bytes: &mut Vec<u8>, from: usize) {
    let at = from + dice.below(bytes.len() - from);
    match dice.below(6) {
        0 => bytes.truncate(at + 1),
        1 => drop(bytes.splice(at..at, dice.bytes(40).iter().copied())),
        2 => drop(bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, dice.byte()])),
        3 => bytes[at] = dice.byte(),
        _ => {
            let (number, width) = (dice.edge().wrapping_sub(dice.pick(&[0, 1])), dice.pick(&[2, 4, 8]));
            bytes[at..]
                .iter_mut()
                .zip(&number.to_be_bytes()[8 - width..])
                .for_each(|(byte, new)| *byte = *new);
        }
    }
}

/// Its length and its checksum are right, so that it gets further.
fn bent_batch(dice: &mut Dice) -> Bytes {
    let sequence =
        (dice.pick(&[-1, 1, i64::MAX]), dice.pick(&[0, 1, i16::MAX]), dice.pick(&[0, 1, 2, i32::MAX - 5]));
    let codec = dice.below(2 * PACKED.len());
    let count = if codec < PACKED.len() { 1 } else { dice.pick(&[1, 2, 5]) };
    let mut bytes =
        batch(Some(sequence), (0..count).map(|it| (it, Bytes::copy_from_slice(dice.bytes(20))))).to_vec();
    if let Some(packed) = PACKED.get(codec) {
        bytes.splice(HEADER_BYTES.., packed.iter().copied());
        bytes[22] = codec as u8 + 1;
    }
    (0..dice.pick(&[0, 1, 1, 3])).for_each(|_| bend(dice, &mut bytes, 21));
    let (length, checksum) = (bytes.len() as u32 - 12, Checksum::of(&bytes[21..]).0);
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes.into()
}

pub fn batches(mut dice: Dice) {
    let Ok(batch) = Batch::from_producer(bent_batch(&mut dice)) else { return };
    let records = batch.records().expect("it has been unpacked once");
    assert!(records.bytes() <= MAX_UNPACKED_BYTES);
    let deltas = records.map(|record| i64::from(record.expect("it has been checked").offset_delta));
    assert!(deltas.eq(0..batch.offsets()));
}

fn encode<R: Request>(dice: &mut Dice, connection: &Connection, request: R) -> Vec<u8> {
    let versions = R::VERSIONS.min..=R::VERSIONS.max.min(12);
    connection.encode(&request, dice.pick(&Vec::from_iter(versions))).to_vec()
}

fn any_request(dice: &mut Dice, connection: &Connection) -> Vec<u8> {
    let (name, partition) = (dice.pick(&[TOPIC, TOPIC, TOPIC, "other", ""]), dice.pick(&[0, 0, 0, 1, 2, -1]));
    let number = (dice.edge() as i64).wrapping_sub(dice.pick(&[0, 1, 2]));
    let (config, value) =
        (dice.pick(&["retention.ms", "retention.bytes", "x"]).into(), Some(number.to_string().into()));
    match dice.below(17) {
        0 => encode(dice, connection, ApiVersionsRequest::default()),
        1 => {
            let topics = vec![MetadataRequestTopic::default().with_name(Some(topic_name(name)))];
            encode(dice, connection, MetadataRequest::default().with_topics(Some(topics)))
        }
        2 => encode(dice, connection, FindCoordinatorRequest::default()),
        3 => encode(dice, connection, InitProducerIdRequest::default().with_transactional_id(None)),
        4 => {
            let configs = vec![CreatableTopicConfig::default().with_name(config).with_value(value)];
            let topic = CreatableTopic::default().with_name(topic_name(name)).with_configs(configs);
            let topics = vec![topic.with_num_partitions(dice.pick(&[-1, 3, 4096, i32::MAX]))];
            encode(dice, connection, CreateTopicsRequest::default().with_topics(topics))
        }
        5 => connection
            .encode(&DeleteTopicsRequest::default().with_topic_names(vec![topic_name("other")]), 5)
            .to_vec(),
        6 => {
            let resource =
                DescribeConfigsResource::default().with_resource_type(2).with_resource_name(name.into());
            encode(dice, connection, DescribeConfigsRequest::default().with_resources(vec![resource]))
        }
        7 => {
            let resource =
                AlterConfigsResource::default().with_resource_type(2).with_resource_name("other".into());
            let resource =
                resource.with_configs(vec![AlterableConfig::default().with_name(config).with_value(value)]);
            encode(dice, connection, IncrementalAlterConfigsRequest::default().with_resources(vec![resource]))
        }
        8 => {
            let asked =
                vec![ListOffsetsPartition::default().with_partition_index(partition).with_timestamp(number)];
            let asked = ListOffsetsTopic::default().with_name(topic_name(name)).with_partitions(asked);
            encode(dice, connection, ListOffsetsRequest::default().with_topics(vec![asked]))
        }
        14..=16 => transactional_request(dice, connection, (name, partition), number),
        9 | 10 => {
            let request =
                fetch_request(name, partition, number, dice.edge() as i32).with_max_bytes(dice.edge() as i32);
            encode(dice, connection, request)
        }
        _ => {
            let request =
                produce_request(name, partition, bent_batch(dice)).with_acks(dice.pick(&[-1, 1, 0, 2]));
            encode(dice, connection, request)
        }
    }
}

/// Its producer is seldom the id's, since that is drawn at random.
fn transactional_request(
    dice: &mut Dice,
    connection: &Connection,
    (name, partition): (&str, i32),
    number: i64,
) -> Vec<u8> {
    let id = TransactionalId(dice.pick(&["till", "till", ""]).into());
    let request = match dice.below(7) {
        0 => {
            let request = InitProducerIdRequest::default().with_transactional_id(Some(id));
            return encode(dice, connection, request.with_transaction_timeout_ms(number as i32));
        }
        1 => {
            let topics = vec![
                AddPartitionsToTxnTopic::default()
                    .with_name(topic_name(name))
                    .with_partitions(vec![partition]),
            ];
            let request = AddPartitionsToTxnRequest::default().with_v3_and_below_topics(topics);
            connection.encode(&request.with_v3_and_below_transactional_id(id), 3)
        }
        2 => connection.encode(
            &EndTxnRequest::default().with_transactional_id(id).with_producer_epoch(number as i16),
            5,
        ),
        3 => connection.encode(
            &TxnOffsetCommitRequest::default().with_transactional_id(id).with_group_id(GroupId("app".into())),
            5,
        ),
        4 => connection.encode(&ListTransactionsRequest::default().with_duration_filter(number), 1),
        5 => connection.encode(&DescribeTransactionsRequest::default().with_transactional_ids(vec![id]), 0),
        _ => connection
            .encode(&produce_request(name, partition, bent_batch(dice)).with_transactional_id(Some(id)), 12),
    };
    request.to_vec()
}

pub fn requests(mut dice: Dice) {
    World::run(dice.byte().into(), async |world| {
        let tuning = Tuning { hosts: 1, kafka_memory_bytes: Some(4 << 20), ..Tuning::default() };
        let deployment = Deployment::start(&world, tuning).await;
        let client = deployment.client().await;
        let topic =
            deployment.finish("a creation", client.create_topic(TOPIC, 2, None, Default::default())).await;
        let address = kafka::address_beside(&deployment.host_addresses()[0]);
        let cluster = Cluster { env: world.env(), seeds: vec![address.clone()] };
        while dice.has_more() {
            let mut connection = cluster.connect(&address).await.expect("the listener takes connections");
            connection.timeout = SECOND;
            for _ in 0..dice.pick(&[1, 2, 6]) {
                let mut bytes = any_request(&mut dice, &connection);
                (0..dice.pick(&[0, 0, 1, 3])).for_each(|_| bend(&mut dice, &mut bytes, 0));
                let length = if dice.one_in(20) { dice.edge() as u32 } else { bytes.len() as u32 };
                connection.send_frame(length, &bytes).await.ok();
            }
            while !dice.one_in(4) && connection.receive_frame().await.is_ok() {}
        }
        // What was sent last may still be on its way.
        world.sleep(5 * SECOND).await;
        let (mut records, last) = (0, [batch(Some((77, 0, 0)), [(0, "last".into())])]);
        for partition in 0..2 {
            let produce = async { Ok(produce(&cluster, (TOPIC, partition), &last, SECOND, |it| it).await) };
            records += deployment.finish("producing", produce).await[0] + 1;
        }
        assert_eq!(deployment.finish("a read", read_all(&topic)).await.len() as i64, records);
    });
}

#[test]
fn the_compressed_records_are_sound_until_they_are_bent() {
    for codec in 0..PACKED.len() as u8 {
        assert!(Batch::from_producer(bent_batch(&mut Dice(&[0, 0, 0, codec]))).unwrap().is_compressed());
    }
}
