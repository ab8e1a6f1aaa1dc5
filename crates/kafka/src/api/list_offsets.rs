//! ListOffsets: a partition's first offset, its end, or its first record from a time.

use std::sync::Arc;

use futures::future::join_all;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::list_offsets_request::ListOffsetsPartition;
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use tokio::sync::Semaphore;

use super::{Answer, Call, local_state};
use crate::broker::Broker;
use crate::failure::{Failure, Outcome, error_fields};
use crate::request::Close;
use crate::topics::Topic;
use crate::tuning::{CALL_DEADLINE, SCAN_WINDOW_BYTES, SCANS_AT_ONCE};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const NONE: i64 = -1;

pub async fn list_offsets(
    Call { broker, caller, client_id, .. }: Call,
    request: ListOffsetsRequest,
) -> Result<Answer<ListOffsetsResponse>, Close> {
    let (broker, scans, mut topics) = (&*broker, &Semaphore::new(SCANS_AT_ONCE), Vec::new());
    for asked in request.topics {
        let topic = broker.topics.fresh_for(&caller, &asked.name).await;
        let shows_gap = local_state::asks_for_loader(&client_id, &asked.name);
        topics.push(async move {
            let partitions = join_all(
                asked.partitions.iter().map(|it| answer(broker, topic.clone(), it, scans, shows_gap)),
            )
            .await;
            ListOffsetsTopicResponse::default().with_name(asked.name).with_partitions(partitions)
        });
    }
    Ok(Answer(ListOffsetsResponse::default().with_topics(join_all(topics).await), None))
}

async fn answer(
    broker: &Broker,
    topic: Outcome<Arc<Topic>>,
    asked: &ListOffsetsPartition,
    scans: &Semaphore,
    shows_gap: bool,
) -> ListOffsetsPartitionResponse {
    let found =
        broker.env.timeout(CALL_DEADLINE, Box::pin(find(broker, topic, asked, scans, shows_gap))).await;
    let found = found.unwrap_or_else(|| Err(Failure::try_again("the partition cannot be read at present")));
    let (code, (offset, time_ms)) = (error_fields(&found).0, found.unwrap_or((NONE, NONE)));
    ListOffsetsPartitionResponse::default()
        .with_partition_index(asked.partition_index)
        .with_error_code(code)
        .with_offset(offset)
        .with_timestamp(time_ms)
}

async fn find(
    broker: &Broker,
    topic: Outcome<Arc<Topic>>,
    asked: &ListOffsetsPartition,
    scans: &Semaphore,
    shows_gap: bool,
) -> Outcome<(i64, i64)> {
    let topic = topic?;
    let partition = topic.partition(asked.partition_index)?;
    match asked.timestamp {
        EARLIEST => Ok((topic.first_offset(partition), NONE)),
        LATEST => {
            let followed = broker.partitions.get(&topic, partition);
            let end = followed.true_end().await?;
            Ok((if shows_gap { end.max(followed.skipped_by_restore().end) } else { end }, NONE))
        }
        time_ms @ 0.. => {
            let followed = broker.partitions.get(&topic, partition);
            followed.true_end().await?;
            let _turn = scans.acquire().await;
            let _room = broker.memory.scans.take(2 * SCAN_WINDOW_BYTES as usize).await;
            Ok(followed.find_time(time_ms, topic.first_offset(partition)).await?.unwrap_or((NONE, NONE)))
        }
        _ => Err(Failure::new(Code::UnsupportedVersion, "no such kind of offset is served")),
    }
}
