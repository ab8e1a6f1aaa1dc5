//! Metadata and DescribeCluster: the brokers, and each partition's leader. A topic that is asked for may be created, as in Kafka.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_model::Right;
use anabranch_records::Partition;
use bytes::Bytes;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_cluster_response::DescribeClusterBroker;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    DescribeClusterRequest, DescribeClusterResponse, MetadataRequest, MetadataResponse, TopicName,
};

use super::topics::DEFAULT_PARTITIONS;
use super::{Answer, Call};
use crate::access::Caller;
use crate::broker::Broker;
use crate::brokers::{Brokers, Node};
use crate::failure::Outcome;
use crate::request::Close;
use crate::topics::Topic;
use crate::tuning::{DEPARTED_LISTED_FOR, DEPARTED_LISTED_TO_ALL_FOR, LOOKUPS_AT_ONCE};

/// What a topic or a partition takes in a response, before and after that is encoded.
const ENTRY_BYTES: usize = 256;

/// librdkafka parses a reply into four times its size, which is too little for short names with one replica and no id.
/// So each topic has a field that clients skip.
const PADDING_TAG: i32 = 100;

pub async fn metadata(
    Call { broker, caller, version, .. }: Call,
    request: MetadataRequest,
) -> Result<Answer<MetadataResponse>, Close> {
    // In the first version, an empty list means all.
    let asked = request.topics.filter(|topics| version > 0 || !topics.is_empty());
    let may_create = asked.is_some() && request.allow_auto_topic_creation;
    // An administrator's client asks for no topic or for all, and then calls every broker that is listed.
    let is_for_topics = asked.as_ref().is_some_and(|topics| !topics.is_empty());
    let listed_for = if is_for_topics { DEPARTED_LISTED_FOR } else { DEPARTED_LISTED_TO_ALL_FOR };
    let names: BTreeSet<_> = match asked {
        Some(topics) => topics.into_iter().filter_map(|topic| topic.name).collect(),
        None => {
            let topics = broker.client.streams().await?.into_iter().filter(|it| it.partitions.is_some());
            let topics = topics.filter(|topic| caller.sees(topic.name.as_str()));
            topics.map(|topic| TopicName(topic.name.to_string().into())).collect()
        }
    };
    let lookups =
        stream::iter(names).map(|name| find(&broker, &caller, name, may_create)).buffered(LOOKUPS_AT_ONCE);
    let (topics, brokers): (Vec<_>, _) = tokio::join!(lookups.collect(), broker.brokers.fresh());
    let entries =
        topics.iter().map(|(_, it)| 1 + it.as_ref().map_or(0, |it| it.description.partitions() as usize));
    let (brokers, entries) = (brokers?, entries.sum::<usize>());
    let nodes = Vec::from_iter(brokers.nodes.iter().chain(brokers.departed(listed_for, broker.env.now())));
    let room = broker.memory.replies.take_unless_small((nodes.len() + entries) * ENTRY_BYTES).await;
    let list = |Node { id, host, port }| {
        MetadataResponseBroker::default().with_node_id(id).with_host(host).with_port(port)
    };
    let response = MetadataResponse::default()
        .with_brokers(nodes.into_iter().cloned().map(list).collect())
        .with_cluster_id(Some(broker.client.cluster().to_string().into()))
        // Any of them takes administrative calls.
        .with_controller_id(brokers.nodes[0].id)
        .with_topics(topics.into_iter().map(|(name, topic)| describe(&brokers, name, topic)).collect());
    Ok(Answer(response, Some(room)))
}

pub async fn describe_cluster(
    Call { broker, .. }: Call,
    request: DescribeClusterRequest,
) -> Result<Answer<DescribeClusterResponse>, Close> {
    let (brokers, response) = (broker.brokers.fresh().await?, DescribeClusterResponse::default());
    if request.endpoint_type != response.endpoint_type {
        return Ok(Answer(response.with_error_code(Code::MismatchedEndpointType.code()), None));
    }
    let list = |Node { id, host, port, .. }| {
        DescribeClusterBroker::default().with_broker_id(id).with_host(host).with_port(port)
    };
    let response = response.with_cluster_id(broker.client.cluster().to_string().into());
    let response = response.with_brokers(brokers.nodes.iter().cloned().map(list).collect());
    Ok(Answer(response.with_controller_id(brokers.nodes[0].id), None))
}

async fn find(
    broker: &Broker,
    caller: &Caller,
    name: TopicName,
    may_create: bool,
) -> (TopicName, Outcome<Arc<Topic>>) {
    let mut found = broker.topics.fresh_for(caller, &name).await;
    if may_create
        && caller.may(Right::Admin, &name)
        && found.as_ref().is_err_and(|failure| failure.code == Code::UnknownTopicOrPartition)
    {
        let create = async {
            broker
                .topics
                .create(&caller.client(broker).await?, &name, DEFAULT_PARTITIONS, &Default::default())
                .await
        };
        found = match create.await {
            Err(failure) if failure.code != Code::TopicAlreadyExists => Err(failure),
            _ => broker.topics.fresh(&name).await,
        };
    }
    (name, found)
}

fn describe(brokers: &Brokers, name: TopicName, topic: Outcome<Arc<Topic>>) -> MetadataResponseTopic {
    let described = MetadataResponseTopic::default().with_name(Some(name));
    let described = described.with_unknown_tagged_field(PADDING_TAG, Bytes::from_static(&[0; 24]));
    let description = match &topic {
        Ok(topic) => &topic.description,
        Err(it) if it.code == Code::NotLeaderOrFollower => {
            return described.with_error_code(Code::LeaderNotAvailable.code());
        }
        Err(failure) => return described.with_error_code(failure.code.code()),
    };
    let describe = |partition: Partition| {
        let leader = brokers.leader(&description.map, partition);
        MetadataResponsePartition::default()
            .with_partition_index(partition.index() as i32)
            .with_leader_id(leader)
            .with_replica_nodes(vec![leader])
            .with_isr_nodes(vec![leader])
    };
    described.with_partitions(Partition::all(description.partitions()).map(describe).collect())
}
