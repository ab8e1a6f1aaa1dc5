//! CreateTopics and DeleteTopics.

use anabranch_model::{Error, Retention, Right};
use anabranch_records::MAX_PARTITIONS;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    CreateTopicsRequest, CreateTopicsResponse, DeleteTopicsRequest, DeleteTopicsResponse,
};

use super::{Answer, Call, configs};
use crate::failure::{Failure, Outcome, error_fields};
use crate::request::Close;
use crate::topics::parse_name;
use crate::tuning::REFRESH_PATIENCE;

/// As in Kafka.
pub const DEFAULT_PARTITIONS: u32 = 1;

pub async fn create(call: Call, request: CreateTopicsRequest) -> Result<Answer<CreateTopicsResponse>, Close> {
    let mut results = Vec::new();
    for topic in request.topics {
        let created = create_one(&call, &topic, request.validate_only).await.map_err(Failure::of_admin_call);
        let (code, message) = error_fields(&created);
        let result = CreatableTopicResult::default().with_name(topic.name).with_error_code(code);
        results.push(match created {
            Ok(count) => {
                result.with_error_message(None).with_num_partitions(count as i32).with_replication_factor(1)
            }
            Err(_) => result.with_error_message(message),
        });
    }
    Ok(Answer(CreateTopicsResponse::default().with_topics(results), None))
}

/// Any replication factor is taken, since the store keeps its own copies. Gives the number of partitions.
async fn create_one(
    Call { broker, caller, .. }: &Call,
    topic: &CreatableTopic,
    validate_only: bool,
) -> Outcome<u32> {
    let name = parse_name(&topic.name)?;
    caller.require(Right::Admin, &topic.name)?;
    if !topic.assignments.is_empty() {
        return Err(Failure::new(Code::InvalidReplicaAssignment, "partitions are placed by the store"));
    }
    let partitions = match topic.num_partitions {
        -1 => DEFAULT_PARTITIONS,
        count if (1..=MAX_PARTITIONS as i32).contains(&count) => count as u32,
        _ => {
            return Err(Failure::new(
                Code::InvalidPartitions,
                format!("a topic has 1 to {MAX_PARTITIONS} partitions"),
            ));
        }
    };
    let mut retention = Retention::default();
    for config in &topic.configs {
        configs::set(&mut retention, partitions, &config.name, config.value.as_deref())?;
    }
    match validate_only {
        false => {
            broker.topics.create(&caller.client(broker).await?, &topic.name, partitions, retention).await?
        }
        true => match broker.client.stream(&topic.name).await {
            Ok(_) => Err(Error::StreamExists(name))?,
            Err(Error::UnknownStream(_)) => {}
            Err(error) => Err(error)?,
        },
    }
    Ok(partitions)
}

pub async fn delete(call: Call, request: DeleteTopicsRequest) -> Result<Answer<DeleteTopicsResponse>, Close> {
    let mut results = Vec::new();
    for name in request.topic_names {
        let (code, message) = error_fields(&delete_one(&call, &name).await.map_err(Failure::of_admin_call));
        let result = DeletableTopicResult::default().with_name(Some(name));
        results.push(result.with_error_code(code).with_error_message(message));
    }
    Ok(Answer(DeleteTopicsResponse::default().with_responses(results), None))
}

async fn delete_one(Call { broker, caller, .. }: &Call, name: &str) -> Outcome<()> {
    caller.require(Right::Admin, name)?;
    let topic = broker.topics.latest(&caller.client(broker).await?, name).await?;
    topic.stream.delete().await?;
    broker.topics.forget(topic.stream.name());
    // They would only take a little room.
    broker.env.timeout(REFRESH_PATIENCE, broker.partitions.delete_checkpoints(&topic)).await;
    Ok(())
}
