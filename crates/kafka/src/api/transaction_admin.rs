//! What administrators ask of transactions: ListTransactions, DescribeTransactions and DescribeProducers.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{Right, Timestamp};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use kafka_protocol::messages::describe_transactions_response::{self as described, TopicData};
use kafka_protocol::messages::{
    DescribeProducersRequest, DescribeProducersResponse, DescribeTransactionsRequest,
    DescribeTransactionsResponse, ListTransactionsRequest, ListTransactionsResponse, ProducerId, TopicName,
    TransactionalId, list_transactions_response as listed,
};

use super::{Answer, Budget, Call};
use crate::failure::{Failure, Outcome, error_fields};
use crate::request::Close;
use crate::transactions::{Stage, StoredId, remote};
use crate::tuning::MEMORY_BYTES_PER_ROW;

/// Kafka has these two as well, for a moment at a time.
const OTHER_STATES: [&str; 2] = ["Dead", "PrepareEpochFence"];
const STATES: [(Option<Stage>, &str); 7] = [
    (None, "Empty"),
    (Some(Stage::Open), "Ongoing"),
    (Some(Stage::Doomed), "Ongoing"),
    (Some(Stage::Committing), "PrepareCommit"),
    (Some(Stage::Aborting), "PrepareAbort"),
    (Some(Stage::Committed), "CompleteCommit"),
    (Some(Stage::Aborted), "CompleteAbort"),
];

fn state_name(row: &StoredId) -> &'static str {
    let is_taken_over =
        row.previous.is_none() && row.last.as_ref().is_some_and(|it| it.producer != row.producer);
    let stage = row.stage().filter(|_| !is_taken_over || row.is_ending());
    STATES.iter().find(|(it, _)| *it == stage).expect("each stage has a name").1
}

/// Of a transaction that is not over.
fn began_at(row: &StoredId) -> Option<Timestamp> {
    row.last.as_ref().filter(|_| row.open().is_some() || row.is_ending()).map(|txn| txn.began_at)
}

/// Each broker lists the ids that it coordinates.
pub async fn list(
    call: Call,
    request: ListTransactionsRequest,
) -> Result<Answer<ListTransactionsResponse>, Close> {
    let producers = BTreeSet::from_iter(request.producer_id_filters.iter().map(|id| id.0));
    let states = BTreeSet::from_iter(request.state_filters.iter().map(|it| it.as_str()));
    let (least_age, now) = (u64::try_from(request.duration_filter).ok(), call.broker.env.wall_clock());
    let passes = |row: &StoredId| {
        call.caller.may_watch(&row.owner)
            && (producers.is_empty() || producers.contains(&row.producer.id))
            && (states.is_empty() || states.contains(state_name(row)))
            && least_age
                .is_none_or(|ms| began_at(row).is_some_and(|at| now.since(at) > Duration::from_millis(ms)))
    };
    let confirmed = async {
        let shards = call.broker.coordinators.own_shards().await?;
        futures::future::try_join_all(shards.iter().map(|shard| shard.confirm())).await.map(|_| shards)
    };
    let (shards, mut found, mut budget) = (confirmed.await, Vec::new(), Budget::default());
    let response = ListTransactionsResponse::default().with_error_code(error_fields(&shards).0);
    for shard in shards.unwrap_or_default() {
        let size = |(id, row): (&String, _)| if passes(row) { MEMORY_BYTES_PER_ROW + id.len() } else { 0 };
        let bytes = shard.tables().transactional_ids.iter().map(size).sum();
        budget.add(&call.broker, bytes).await?;
        found.extend(shard.tables().transactional_ids.iter().filter(|(_, row)| passes(row)).map(
            |(id, row)| {
                listed::TransactionState::default()
                    .with_transactional_id(TransactionalId(id.clone().into()))
                    .with_producer_id(ProducerId(row.producer.id))
                    .with_transaction_state(state_name(row).into())
            },
        ));
    }
    let is_known = |state: &str| OTHER_STATES.contains(&state) || STATES.iter().any(|(_, it)| *it == state);
    let unknown = request.state_filters.iter().filter(|it| !is_known(it)).cloned().collect();
    Ok(Answer(response.with_transaction_states(found).with_unknown_state_filters(unknown), budget.room))
}

pub async fn describe(
    call: Call,
    request: DescribeTransactionsRequest,
) -> Result<Answer<DescribeTransactionsResponse>, Close> {
    let (mut states, mut budget) = (Vec::new(), Budget::default());
    for id in request.transactional_ids {
        let found = find(&call, &id).await;
        let state = described::TransactionState::default().with_error_code(error_fields(&found).0);
        let state = state.with_transactional_id(id);
        let Ok(row) = found else {
            states.push(state);
            continue;
        };
        let mut topics = Vec::new();
        for (name, partitions) in row.last.iter().flat_map(|txn| txn.topics.values()) {
            budget.add(&call.broker, MEMORY_BYTES_PER_ROW + name.len() + 8 * partitions.len()).await?;
            let topic =
                TopicData::default().with_partitions(partitions.keys().map(|it| *it as i32).collect());
            topics.extend(call.caller.sees(name).then(|| topic.with_topic(TopicName(name.clone().into()))));
        }
        states.push(
            state
                .with_transaction_state(state_name(&row).into())
                .with_transaction_timeout_ms(row.timeout.as_millis() as i32)
                .with_transaction_start_time_ms(began_at(&row).map_or(-1, milliseconds))
                .with_producer_id(ProducerId(row.producer.id))
                .with_producer_epoch(row.producer.epoch)
                .with_topics(topics),
        );
    }
    Ok(Answer(DescribeTransactionsResponse::default().with_transaction_states(states), budget.room))
}

async fn find(call: &Call, id: &str) -> Outcome<StoredId> {
    let shard = call.broker.coordinators.shard_of(id).await?;
    shard.require_room(0)?;
    shard.confirm().await?;
    let row = shard.tables().transactional_ids.get(id).cloned();
    let row = row.ok_or_else(|| Failure::new(Code::TransactionalIdNotFound, "there is no such id"))?;
    if !call.caller.may_watch(&row.owner) {
        call.caller
            .require_owner(&row.owner)
            .map_err(|it| it.with_code(Code::TransactionalIdAuthorizationFailed))?;
    }
    Ok(row)
}

/// It gives the producers whose open transactions have a partition. Their records have no offsets yet.
pub async fn describe_producers(
    call: Call,
    request: DescribeProducersRequest,
) -> Result<Answer<DescribeProducersResponse>, Close> {
    let (mut asked, mut budget) = (Vec::new(), Budget::default());
    for it in &request.topics {
        let topic = call.broker.topics.recent_for(&call.caller, Right::Read, &it.name).await;
        let find =
            |&index: &i32| topic.clone().and_then(|it| Ok((it.stream.id(), it.partition(index)?.index())));
        asked.extend(it.partition_indexes.iter().map(find));
    }
    let writers = remote::find_writers(&call.broker, asked.iter().flatten().copied().collect()).await;
    let (writers, mut asked) =
        (writers.map_err(|it| it.with_code(Code::NotLeaderOrFollower)), asked.into_iter());
    let mut topics = Vec::new();
    for topic in request.topics {
        let mut partitions = Vec::new();
        for (index, partition) in topic.partition_indexes.into_iter().zip(&mut asked) {
            let found = partition.and_then(|partition| {
                let own =
                    writers.as_ref().map_err(Clone::clone)?.iter().filter(|it| it.partition == partition);
                Ok(Vec::from_iter(own.map(describe_producer)))
            });
            let (code, message) = error_fields(&found);
            let producers = found.unwrap_or_default();
            budget.add(&call.broker, producers.len() * MEMORY_BYTES_PER_ROW).await?;
            let answer = PartitionResponse::default().with_error_code(code).with_error_message(message);
            partitions.push(answer.with_partition_index(index).with_active_producers(producers));
        }
        topics.push(TopicResponse::default().with_name(topic.name).with_partitions(partitions));
    }
    Ok(Answer(DescribeProducersResponse::default().with_topics(topics), budget.room))
}

fn describe_producer(writer: &remote::OpenWriter) -> ProducerState {
    ProducerState::default()
        .with_producer_id(ProducerId(writer.producer.id))
        .with_producer_epoch(writer.producer.epoch.into())
        .with_last_timestamp(milliseconds(writer.changed_at))
        .with_coordinator_epoch(-1)
}

fn milliseconds(time: Timestamp) -> i64 {
    (time.0 / 1000) as i64
}
