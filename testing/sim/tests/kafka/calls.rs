//! Every call in every version that is listed, and the errors for what is not served.

use anabranch_client::Compaction;
use anabranch_sim::kafka::{Connection, batch, fetch_request, produce_request, topic_name};
use anabranch_world::World;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;

use super::site::{Site, TOPIC, numbered};
use crate::rig::SECOND;

pub async fn versions<R: Request>(connection: &mut Connection) -> impl Iterator<Item = i16> + use<R> {
    let listed = connection.call(&ApiVersionsRequest::default(), 0).await.unwrap().api_keys;
    let listed = listed.into_iter().find(|it| it.api_key == R::KEY).unwrap();
    listed.min_version.max(R::VERSIONS.min)..=listed.max_version
}

pub fn metadata(name: &str) -> MetadataRequest {
    MetadataRequest::default()
        .with_topics(Some(vec![MetadataRequestTopic::default().with_name(Some(topic_name(name)))]))
}

pub fn creation(
    name: &str,
    partitions: i32,
    configs: &[(&'static str, &'static str)],
) -> CreateTopicsRequest {
    let config = |&(name, value): &(&'static str, &'static str)| {
        CreatableTopicConfig::default().with_name(name.into()).with_value(Some(value.into()))
    };
    let topic = CreatableTopic::default().with_name(topic_name(name)).with_num_partitions(partitions);
    CreateTopicsRequest::default().with_topics(vec![topic.with_configs(configs.iter().map(config).collect())])
}

fn error(code: i16) -> Option<ResponseError> {
    ResponseError::try_from_code(code)
}

#[test]
fn records_are_written_found_and_read_in_every_version() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let (mut connection, mut end) = (site.connect_to_leader(0).await, 0);
        for version in versions::<ProduceRequest>(&mut connection).await {
            for (partition, expected) in [(0, (None, end)), (1, (Some(UnknownTopicOrPartition), -1))] {
                let request = produce_request(TOPIC, partition, batch(None, [(5, "x".into())]));
                let answer = connection
                    .call(&request, version)
                    .await
                    .unwrap()
                    .responses
                    .remove(0)
                    .partition_responses
                    .remove(0);
                assert_eq!((error(answer.error_code), answer.base_offset), expected);
            }
            end += 1;
        }
        for version in versions::<FetchRequest>(&mut connection).await {
            for (topic, expected) in [(TOPIC, (None, end)), ("missing", (Some(UnknownTopicOrPartition), -1))]
            {
                let answer = connection
                    .call(&fetch_request(topic, 0, 0, 1000), version)
                    .await
                    .unwrap()
                    .responses
                    .remove(0)
                    .partitions
                    .remove(0);
                assert_eq!((error(answer.error_code), answer.high_watermark), expected);
            }
        }
        for version in versions::<ListOffsetsRequest>(&mut connection).await {
            let asked = [-1, 5, -9].map(|time_ms| ListOffsetsPartition::default().with_timestamp(time_ms));
            let asked =
                ListOffsetsTopic::default().with_name(topic_name(TOPIC)).with_partitions(asked.into());
            let response = connection
                .call(&ListOffsetsRequest::default().with_topics(vec![asked]), version)
                .await
                .unwrap();
            let answers = response.topics[0]
                .partitions
                .iter()
                .map(|it| (error(it.error_code), it.offset, it.timestamp));
            assert!(answers.eq([(None, end, -1), (None, 0, 5), (Some(UnsupportedVersion), -1, -1)]));
        }
        connection.send(&produce_request(TOPIC, 0, numbered(7, 0..1)).with_acks(0), 11).await.unwrap();
        connection.skip_reply();
        assert_eq!(connection.offset_at(TOPIC, 0, -1).await.unwrap(), Ok(end + 1));
    });
}

#[test]
fn the_cluster_is_described_in_every_version() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 6).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        for version in versions::<ApiVersionsRequest>(&mut connection).await {
            assert_eq!(connection.call(&ApiVersionsRequest::default(), version).await.unwrap().error_code, 0);
        }
        for version in versions::<MetadataRequest>(&mut connection).await {
            let all = MetadataRequest::default().with_topics((version == 0).then(Vec::new));
            let response = connection.call(&all, version).await.unwrap();
            assert_eq!(
                (response.brokers.len(), response.topics.len(), response.topics[0].partitions.len()),
                (3, 1, 6)
            );
            for name in ["payments", "no good", anabranch_kafka::CHECKPOINTS_STREAM] {
                let code = connection.call(&metadata(name), version).await.unwrap().topics[0].error_code;
                assert_eq!(error(code), Some(InvalidTopicException), "{name}");
            }
        }
        for version in versions::<DescribeClusterRequest>(&mut connection).await {
            assert_eq!(
                connection.call(&DescribeClusterRequest::default(), version).await.unwrap().brokers.len(),
                3
            );
        }
        for version in versions::<FindCoordinatorRequest>(&mut connection).await {
            let request =
                FindCoordinatorRequest::default()
                    .with_coordinator_keys(vec!["group".into(); usize::from(version >= 4)]);
            let response = connection.call(&request, version).await.unwrap();
            assert_eq!(response.coordinators.first().map_or(response.port, |it| it.port), 9092);
        }
        for version in versions::<InitProducerIdRequest>(&mut connection).await {
            let request = InitProducerIdRequest::default();
            let response =
                connection.call(&request.clone().with_transactional_id(None), version).await.unwrap();
            assert!(response.error_code == 0 && response.producer_id.0 >= 0);
            assert_eq!(
                error(connection.call(&request, version).await.unwrap().error_code),
                Some(InvalidTransactionTimeout)
            );
        }
    });
}

#[test]
fn topics_are_created_configured_and_deleted_in_every_version() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        for version in versions::<CreateTopicsRequest>(&mut connection).await {
            let name = &format!("topic-{version}");
            for (request, expected) in [
                (creation(name, 0, &[]), Some(InvalidPartitions)),
                (creation(name, 2, &[("cleanup.policy", "shred")]), Some(InvalidConfig)),
                (creation(name, 2, &[("retention.ms", "soon")]), Some(InvalidConfig)),
                (creation(name, 2, &[]).with_validate_only(true), None),
                (creation(name, 2, &[("retention.bytes", "500"), ("segment.ms", "1")]), None),
                (creation(name, 2, &[]), Some(TopicAlreadyExists)),
            ] {
                assert_eq!(
                    error(connection.call(&request, version).await.unwrap().topics[0].error_code),
                    expected
                );
            }
        }
        for version in versions::<IncrementalAlterConfigsRequest>(&mut connection).await {
            let config =
                AlterableConfig::default().with_name("retention.ms".into()).with_value(Some("60000".into()));
            let resource =
                AlterConfigsResource::default().with_resource_type(2).with_resource_name("topic-2".into());
            let request = IncrementalAlterConfigsRequest::default()
                .with_resources(vec![resource.with_configs(vec![config])]);
            assert_eq!(connection.call(&request, version).await.unwrap().responses[0].error_code, 0);
        }
        for version in versions::<DescribeConfigsRequest>(&mut connection).await {
            let resource =
                DescribeConfigsResource::default().with_resource_type(2).with_resource_name("topic-2".into());
            let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
            let configs = connection.call(&request, version).await.unwrap().results.remove(0).configs;
            assert!(configs[..2].iter().map(|it| it.value.as_deref().unwrap()).eq(["60000", "500"]));
        }
        for version in versions::<DeleteTopicsRequest>(&mut connection).await {
            let request = DeleteTopicsRequest::default()
                .with_topic_names(vec![topic_name(&format!("topic-{}", version + 1))]);
            for expected in [None, Some(UnknownTopicOrPartition)] {
                assert_eq!(
                    error(connection.call(&request, version).await.unwrap().responses[0].error_code),
                    expected
                );
            }
        }
        let native = DeleteTopicsRequest::default().with_topic_names(vec![topic_name("payments")]);
        assert_eq!(
            error(connection.call(&native, 5).await.unwrap().responses[0].error_code),
            Some(InvalidTopicException)
        );
    });
}

#[test]
fn a_topic_is_created_for_a_client_that_allows_it() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        for (allows, expected) in [(false, (Some(UnknownTopicOrPartition), 0)), (true, (None, 1))] {
            let topic = connection
                .call(&metadata("new").with_allow_auto_topic_creation(allows), 9)
                .await
                .unwrap()
                .topics
                .remove(0);
            assert_eq!((error(topic.error_code), topic.partitions.len()), expected);
        }
    });
}

#[test]
fn a_client_that_is_too_new_is_told_the_versions_and_any_other_call_ends_the_connection() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        connection.send_frame(8, &[0, 18, 0, 99, 0, 0, 0, 0]).await.unwrap();
        let response = connection.receive::<ApiVersionsRequest>(0).await.unwrap();
        assert!(error(response.error_code) == Some(UnsupportedVersion) && !response.api_keys.is_empty());
        assert!(connection.call(&ShareFetchRequest::default(), 1).await.is_err());
    });
}

#[test]
fn a_topics_settings_come_back_as_they_were_set_and_decide_its_retention_and_compaction() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        let set = async |connection: &mut Connection| {
            let resource =
                DescribeConfigsResource::default().with_resource_type(2).with_resource_name("table".into());
            let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
            let configs = connection.call(&request, 4).await.unwrap().results.remove(0).configs.into_iter();
            let own = configs
                .filter(|it| it.config_source == 1)
                .map(|it| format!("{}={}", it.name, it.value.unwrap()));
            Vec::from_iter(own).join(" ")
        };
        let configs = [("cleanup.policy", "compact"), ("retention.ms", "5000"), ("segment.ms", "1")];
        assert_eq!(
            connection.call(&creation("table", 1, &configs), 6).await.unwrap().topics[0].error_code,
            0
        );
        let table = site.rig.client.stream("table").await.unwrap();
        let real = async || {
            table
                .describe()
                .await
                .map(|it| (it.summary.settings.retention.age, it.summary.compaction))
                .unwrap()
        };
        assert_eq!(set(&mut connection).await, "retention.ms=5000 cleanup.policy=compact segment.ms=1");
        assert_eq!(real().await, (None, Some(Compaction::default())));
        for (operation, name, value, expected) in [
            (2, "cleanup.policy", "delete", (Some(5 * SECOND), None)),
            (3, "cleanup.policy", "delete", (None, Some(Compaction::default()))),
            (0, "delete.retention.ms", "1000", (None, Some(Compaction { keep_tombstones: SECOND }))),
            (0, "min.compaction.lag.ms", "1", (None, Some(Compaction { keep_tombstones: SECOND }))),
        ] {
            let config = AlterableConfig::default().with_name(name.into()).with_value(Some(value.into()));
            let resource =
                AlterConfigsResource::default().with_resource_type(2).with_resource_name("table".into());
            let resources = vec![resource.with_configs(vec![config.with_config_operation(operation)])];
            let request = IncrementalAlterConfigsRequest::default().with_resources(resources);
            assert_eq!(connection.call(&request, 1).await.unwrap().responses[0].error_code, 0);
            assert_eq!(real().await, expected, "{name}");
        }
        for version in versions::<AlterConfigsRequest>(&mut connection).await {
            let config = alter_configs_request::AlterableConfig::default().with_name("retention.ms".into());
            let resource = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
            let resource = resource
                .with_resource_name("table".into())
                .with_configs(vec![config.with_value(Some("7000".into()))]);
            let request = AlterConfigsRequest::default().with_resources(vec![resource]);
            assert_eq!(connection.call(&request, version).await.unwrap().responses[0].error_code, 0);
        }
        assert_eq!(
            (set(&mut connection).await, real().await),
            ("retention.ms=7000".into(), (Some(7 * SECOND), None))
        );
        table.configure(Default::default()).await.unwrap();
        table.set_compaction(Some(Compaction::default())).await.unwrap();
        assert_eq!(set(&mut connection).await, "cleanup.policy=compact delete.retention.ms=86400000");
    });
}

#[test]
fn only_a_topic_can_have_a_long_name_or_one_that_starts_with_an_underscore() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        for name in ["__heartbeats", &"x".repeat(249)] {
            assert!(site.rig.client.create_stream(name, 1, Default::default()).await.is_err());
            assert_eq!(connection.call(&creation(name, 1, &[]), 6).await.unwrap().topics[0].error_code, 0);
            let batches = [numbered(7, 0..2)];
            assert_eq!(
                anabranch_sim::kafka::produce(&site.cluster, (name, 0), &batches, SECOND, |it| it).await,
                [0]
            );
            let mut member = site.member();
            assert_eq!(
                (member.commit(name, &[(0, 2)]).await, member.committed(name, 0).await),
                (Ok(()), Ok(2))
            );
        }
        let code =
            connection.call(&creation(&"x".repeat(250), 1, &[]), 6).await.unwrap().topics[0].error_code;
        assert_eq!(error(code), Some(InvalidTopicException));
    });
}

#[test]
fn what_is_listed_but_not_served_gets_its_error_in_every_version() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        for version in versions::<CreatePartitionsRequest>(&mut connection).await {
            let request = CreatePartitionsRequest::default().with_topics(vec![Default::default()]);
            let code = connection.call(&request, version).await.unwrap().results[0].error_code;
            assert_eq!(error(code), Some(InvalidPartitions));
        }
        for version in versions::<DescribeAclsRequest>(&mut connection).await {
            let creation = CreateAclsRequest::default().with_creations(vec![Default::default()]);
            let deletion = DeleteAclsRequest::default().with_filters(vec![Default::default()]);
            let codes = [
                connection.call(&DescribeAclsRequest::default(), version).await.unwrap().error_code,
                connection.call(&creation, version).await.unwrap().results[0].error_code,
                connection.call(&deletion, version).await.unwrap().filter_results[0].error_code,
            ];
            assert_eq!(codes.map(error), [Some(SecurityDisabled); 3]);
        }
        assert_eq!(connection.authenticate("PLAIN", String::new()).await.unwrap(), Err(IllegalSaslState));
    });
}

/// librdkafka's producer would wait without end for a coordinator that is no longer listed.
#[test]
fn a_dead_broker_leads_nothing_but_stays_listed_beside_topics_for_a_minute() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 8).await;
        world.sleep(SECOND).await;
        let dead = &site.cluster.seeds[0];
        site.rig.deployment.cluster.process(dead.host()).crash();
        for (wait, is_listed) in [(10 * SECOND, true), (40 * SECOND, true), (30 * SECOND, false)] {
            world.sleep(wait).await;
            let mut connection = site.connect(&site.cluster.seeds[1]).await;
            let response = connection.call(&metadata(TOPIC), 9).await.unwrap();
            let listed = response.brokers.iter().find(|it| *it.host == *dead.host()).map(|it| it.node_id);
            let mut in_use = response.topics[0].partitions.iter().map(|it| it.leader_id);
            assert!(in_use.all(|it| Some(it) != listed) && Some(response.controller_id) != listed);
            assert_eq!((listed.is_some(), response.brokers.len()), (is_listed, 2 + usize::from(is_listed)));
            for topics in [None, Some(Vec::new())] {
                let response = connection.call(&MetadataRequest::default().with_topics(topics), 9).await;
                assert_eq!(response.unwrap().brokers.len(), 2);
            }
        }
    });
}
