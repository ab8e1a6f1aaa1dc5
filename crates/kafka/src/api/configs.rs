//! A topic's configuration: DescribeConfigs and IncrementalAlterConfigs. Only its retention can be chosen.

use std::time::Duration;

use anabranch_model::{Retention, Right, StreamSettings};
use anabranch_records::MAX_BATCH_BYTES;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::incremental_alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    DescribeConfigsRequest, DescribeConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse,
};

use super::{Answer, Call};
use crate::failure::{Failure, Outcome, error_fields};
use crate::request::Close;

const RETENTION_MS: &str = "retention.ms";
/// For each partition. The store limits their sum.
const RETENTION_BYTES: &str = "retention.bytes";
const MAX_MESSAGE_BYTES: &str = "max.message.bytes";
const FIXED: [(&str, &str); 3] = [
    ("cleanup.policy", "delete"),
    ("compression.type", "producer"),
    ("message.timestamp.type", "CreateTime"),
];
/// They concern a Kafka broker's files and copies. The store does at least as much as any value of these asks for.
const IGNORED: [&str; 11] = [
    "file.delete.delay.ms",
    "flush.messages",
    "flush.ms",
    "index.interval.bytes",
    "min.insync.replicas",
    "preallocate",
    "segment.bytes",
    "segment.index.bytes",
    "segment.jitter.ms",
    "segment.ms",
    "unclean.leader.election.enable",
];

const TOPIC: i8 = 2;
const SET: i8 = 0;
const DELETE: i8 = 1;
const SOURCE_TOPIC: i8 = 1;
const SOURCE_DEFAULT: i8 = 5;
/// What one topic's configuration takes in a response.
const RESOURCE_BYTES: usize = 2048;

/// Without a value, it goes back to its default.
pub fn set(retention: &mut Retention, partitions: u32, name: &str, value: Option<&str>) -> Outcome<()> {
    let invalid = |why| Failure::new(Code::InvalidConfig, format!("{name} {why}"));
    let limit = || match value.map(|value| value.trim().parse::<i64>()) {
        None | Some(Ok(-1)) => Ok(None),
        Some(Ok(limit @ 0..)) => Ok(Some(limit as u64)),
        Some(_) => Err(invalid("must be a whole number, or -1 for no limit".to_owned())),
    };
    match (name, FIXED.iter().find(|(fixed, _)| *fixed == name)) {
        (RETENTION_MS, _) => retention.age = limit()?.map(Duration::from_millis),
        (RETENTION_BYTES, _) => {
            retention.bytes = limit()?.map(|bytes| bytes.saturating_mul(partitions.into()))
        }
        (MAX_MESSAGE_BYTES, _) if limit()? <= Some(MAX_BATCH_BYTES as u64) => {}
        (MAX_MESSAGE_BYTES, _) => return Err(invalid(format!("can be {MAX_BATCH_BYTES} at most"))),
        (_, Some((_, only))) if value.is_none_or(|value| value == *only) => {}
        (_, Some((_, only))) => return Err(invalid(format!("can only be {only} here"))),
        _ if IGNORED.contains(&name) => {}
        _ => return Err(invalid("is not a setting that a topic has here".to_owned())),
    }
    Ok(())
}

pub async fn describe(
    call: Call,
    request: DescribeConfigsRequest,
) -> Result<Answer<DescribeConfigsResponse>, Close> {
    let room = call.broker.memory.replies.take_unless_small(request.resources.len() * RESOURCE_BYTES).await;
    let mut results = Vec::new();
    for resource in request.resources {
        let configs = describe_one(&call, &resource).await.map_err(Failure::of_admin_call);
        let (code, message) = error_fields(&configs);
        let result = DescribeConfigsResult::default().with_error_code(code).with_error_message(message);
        let result =
            result.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name);
        results.push(result.with_configs(configs.unwrap_or_default()));
    }
    Ok(Answer(DescribeConfigsResponse::default().with_results(results), Some(room)))
}

/// A broker has none.
async fn describe_one(
    Call { broker, caller, .. }: &Call,
    resource: &DescribeConfigsResource,
) -> Outcome<Vec<DescribeConfigsResourceResult>> {
    if resource.resource_type != TOPIC {
        return Ok(Vec::new());
    }
    caller.require_sight(&resource.resource_name)?;
    let topic = broker.topics.latest(&broker.client, &resource.resource_name).await?.description;
    let age_ms = topic.retention.age.map(|age| age.as_millis());
    let bytes = topic.retention.bytes.map(|bytes| u128::from(bytes / u64::from(topic.partitions())));
    let limits = [(RETENTION_MS, age_ms), (RETENTION_BYTES, bytes)].map(|(name, limit)| match limit {
        Some(limit) => (name, limit.min(i64::MAX as u128).to_string(), SOURCE_TOPIC),
        None => (name, "-1".to_owned(), SOURCE_DEFAULT),
    });
    let fixed = FIXED.map(|(name, value)| (name, value.to_owned())).into_iter();
    let fixed = fixed.chain([(MAX_MESSAGE_BYTES, MAX_BATCH_BYTES.to_string())]);
    let keys = resource.configuration_keys.as_deref().filter(|keys| !keys.is_empty());
    let all = limits.into_iter().chain(fixed.map(|(name, value)| (name, value, SOURCE_DEFAULT)));
    let wanted = all.filter(|(name, ..)| keys.is_none_or(|keys| keys.iter().any(|key| key == *name)));
    Ok(Vec::from_iter(wanted.map(|(name, value, source)| {
        let config = DescribeConfigsResourceResult::default().with_name(name.into()).with_documentation(None);
        config.with_value(Some(value.into())).with_config_source(source)
    })))
}

pub async fn alter(
    call: Call,
    request: IncrementalAlterConfigsRequest,
) -> Result<Answer<IncrementalAlterConfigsResponse>, Close> {
    let mut results = Vec::new();
    for resource in request.resources {
        let altered = alter_one(&call, &resource, request.validate_only).await;
        let (code, message) = error_fields(&altered.map_err(Failure::of_admin_call));
        let result =
            AlterConfigsResourceResponse::default().with_error_code(code).with_error_message(message);
        results.push(
            result.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name),
        );
    }
    Ok(Answer(IncrementalAlterConfigsResponse::default().with_responses(results), None))
}

async fn alter_one(
    Call { broker, caller, .. }: &Call,
    resource: &AlterConfigsResource,
    validate_only: bool,
) -> Outcome<()> {
    if resource.resource_type != TOPIC {
        return Err(Failure::new(Code::InvalidRequest, "only topics have settings here"));
    }
    caller.require(Right::Admin, &resource.resource_name)?;
    let topic = broker.topics.latest(&caller.client(broker).await?, &resource.resource_name).await?;
    let change = |mut settings: StreamSettings| {
        for config in &resource.configs {
            let value = match config.config_operation {
                SET => config.value.as_deref(),
                DELETE => None,
                _ => return Err(Failure::new(Code::InvalidConfig, "no setting here is a list")),
            };
            set(&mut settings.retention, topic.description.partitions(), &config.name, value)?;
        }
        Ok(settings)
    };
    match validate_only {
        true => change(StreamSettings::default()).map(drop),
        false => topic.stream.change_settings(change).await,
    }
}
