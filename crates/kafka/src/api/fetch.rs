//! Fetch. Any listener serves any partition, and gives the same bytes. But one whose host has left the routes sends its
//! consumers on, since it may soon be stopped.
//!
//! A client that is told that its offset is out of range jumps to the start or the end, and so repeats or skips records.
//! That is therefore never said from an old view: a head only moves on, and the end is asked for first.

use std::sync::Arc;

use anabranch_model::Right;
use bytes::Bytes;
use futures::future::{join_all, select_all};
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::fetch_request::FetchPartition;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use parking_lot::Mutex;

use super::{Answer, Call, local_state, wait_of};
use crate::broker::Broker;
use crate::failure::{Failure, Outcome, error_fields};
use crate::partition::Followed;
use crate::request::Close;
use crate::topics::Topic;
use crate::tuning::{CATCH_UP_PATIENCE, MAX_FETCH_BYTES, SCAN_PATIENCE, SCAN_WINDOW_BYTES, SCANS_AT_ONCE};

/// A partition that can be read from the offset asked for.
struct Wanted {
    followed: Arc<Followed>,
    head: i64,
    offset: i64,
    limit_bytes: usize,
    /// Its end has all that had been acknowledged when the fetch came.
    is_end_true: bool,
    is_led_here: bool,
    batches: Vec<Bytes>,
}

pub async fn fetch(
    Call { broker, caller, client_id, .. }: Call,
    request: FetchRequest,
) -> Result<Answer<FetchResponse>, Close> {
    // No session is ever begun, so a client that names one must start again without it.
    if request.session_id != 0 {
        return Ok(Answer(
            FetchResponse::default().with_error_code(Code::FetchSessionIdNotFound.code()),
            None,
        ));
    }
    let (env, limit_bytes) = (&broker.env, bytes_of(request.max_bytes));
    let came_at = env.now();
    let deadline = came_at + wait_of(request.max_wait_ms);
    let has_departed = broker.brokers.recent().await?.has_departed();
    let (mut found, is_loader) = (Vec::new(), local_state::is_loader(&client_id));
    for asked in &request.topics {
        let topic = broker.topics.recent_for(&caller, Right::Read, &asked.topic).await;
        let topic = if has_departed { Err(Failure::try_again("this broker has left")) } else { topic };
        found.extend(
            asked.partitions.iter().map(|partition| find(&broker, topic.clone(), partition, is_loader)),
        );
    }
    let mut wanted = join_all(found).await;
    let catch_up =
        async |it: &mut Wanted| it.is_end_true = it.followed.catch_up(came_at, it.is_led_here).await;
    let unsure = wanted.iter_mut().flatten().filter(|it| !it.is_end_true);
    broker.within(CATCH_UP_PATIENCE, join_all(unsure.map(catch_up))).await;
    let enough = await_records(&wanted, bytes_of(request.min_bytes));
    env.timeout(deadline.saturating_duration_since(env.now()), enough).await;

    // The bytes are there twice while the reply is encoded.
    let (limit_bytes, room) = match cached_bytes(&wanted).map(|bytes| bytes.min(limit_bytes)) {
        Some(bytes) => (bytes, broker.memory.replies.take_unless_small(2 * bytes).await),
        None => {
            let asked = || wanted.iter().flatten().map(|it| it.limit_bytes);
            let windows_bytes = asked().count().min(SCANS_AT_ONCE) * SCAN_WINDOW_BYTES as usize;
            let bytes = asked().sum::<usize>().min(limit_bytes);
            (bytes, broker.memory.scans.take(2 * bytes + windows_bytes).await)
        }
    };
    broker.partitions.bulk().wait(limit_bytes).await;
    let spent = Mutex::new(0);
    let reads =
        stream::iter(&mut wanted).for_each_concurrent(SCANS_AT_ONCE, |it| read(it, &spent, limit_bytes));
    env.timeout(SCAN_PATIENCE, reads).await;

    let mut answers = wanted.into_iter();
    let topics = request.topics.into_iter().map(|asked| {
        let partitions =
            asked.partitions.iter().zip(&mut answers).map(|(asked, it)| answer(asked.partition, it));
        FetchableTopicResponse::default().with_partitions(partitions.collect()).with_topic(asked.topic)
    });
    Ok(Answer(FetchResponse::default().with_responses(topics.collect()), Some(room)))
}

fn bytes_of(asked: i32) -> usize {
    (asked.max(0) as usize).min(MAX_FETCH_BYTES)
}

async fn find(
    broker: &Broker,
    topic: Outcome<Arc<Topic>>,
    asked: &FetchPartition,
    is_loader: bool,
) -> Outcome<Wanted> {
    let (topic, offset) = (topic?, asked.fetch_offset);
    let partition = topic.partition(asked.partition)?;
    let (followed, head) = (broker.partitions.get(&topic, partition), topic.first_offset(partition));
    let brokers = broker.brokers.recent().await?;
    let is_led_here = brokers.leader(&topic.description.map, partition) == brokers.own;
    let known_end = followed.known_end()?.filter(|end| offset <= *end);
    let end = match known_end {
        Some(end) => end,
        None => {
            let behind = || Failure::try_again("the partition's end is not known yet");
            broker.env.timeout(CATCH_UP_PATIENCE, followed.true_end()).await.ok_or_else(behind)??
        }
    };
    if offset < head || (offset > end && offset > followed.next_offset()) {
        return Err(Failure::new(Code::OffsetOutOfRange, "the partition has no such offset"));
    }
    if is_loader && offset > head {
        Box::pin(local_state::require_within_backup(broker, &followed, offset)).await?;
    }
    let over_gap = is_loader.then(|| local_state::batch_over_gap(&followed, offset)).flatten();
    Ok(Wanted {
        followed,
        head,
        offset,
        limit_bytes: bytes_of(asked.partition_max_bytes),
        is_end_true: known_end.is_none(),
        is_led_here,
        batches: Vec::from_iter(over_gap.map(|it| it.bytes().clone())),
    })
}

/// `None` if some must be read from the store.
fn cached_bytes(wanted: &[Outcome<Wanted>]) -> Option<usize> {
    wanted.iter().flatten().map(|it| Some(it.followed.cached_bytes(it.offset)?.min(it.limit_bytes))).sum()
}

async fn await_records(wanted: &[Outcome<Wanted>], least_bytes: usize) {
    loop {
        let changes = Vec::from_iter(wanted.iter().flatten().map(|it| Box::pin(it.followed.changed())));
        let has_failed = wanted.iter().any(|it| !it.as_ref().is_ok_and(|it| it.followed.known_end().is_ok()));
        if has_failed || changes.is_empty() || cached_bytes(wanted).is_none_or(|bytes| bytes >= least_bytes) {
            return;
        }
        select_all(changes).await;
    }
}

/// Partitions get their shares of a reply in the order asked, which clients rotate. A scan sets its share aside, or cached
/// partitions could keep overtaking it. The first batch may pass the limits, or a large one would stop its consumer for ever.
async fn read(wanted: &mut Outcome<Wanted>, spent: &Mutex<usize>, total_bytes: usize) {
    let Ok(Wanted { followed, offset, limit_bytes, batches, .. }) = wanted else { return };
    let (earlier_bytes, mut own_bytes) = (*spent.lock(), 0);
    // A scan would probably find nothing that fits.
    let is_full = earlier_bytes > total_bytes - total_bytes / 16 && followed.cached_bytes(*offset).is_none();
    if is_full || !batches.is_empty() {
        return;
    }
    let share = total_bytes.saturating_sub(earlier_bytes).min(*limit_bytes).max(1);
    *spent.lock() += share;
    let read = followed.read(*offset, |batch| {
        let bytes = batch.bytes().len();
        let fits = earlier_bytes + own_bytes == 0 || own_bytes + bytes <= share;
        if fits {
            own_bytes += bytes;
            batches.push(batch.bytes().clone());
        }
        fits
    });
    let read = read.await;
    *spent.lock() += own_bytes;
    *spent.lock() -= share;
    if let Err(error) = read
        && batches.is_empty()
    {
        *wanted = Err(error.into());
    }
}

fn answer(index: i32, wanted: Outcome<Wanted>) -> PartitionData {
    // A client takes a reply without records for the partition's end.
    let unknown = || Failure::try_again("the partition's end is not known at present");
    let wanted =
        wanted.and_then(|it| if it.is_end_true || !it.batches.is_empty() { Ok(it) } else { Err(unknown()) });
    let found = wanted.and_then(|it| Ok((it.followed.known_end()?.map_or(-1, |end| end.max(it.offset)), it)));
    let data = PartitionData::default().with_partition_index(index).with_error_code(error_fields(&found).0);
    let Ok((end, Wanted { head, batches, .. })) = found else { return data.with_high_watermark(-1) };
    data.with_high_watermark(end)
        .with_last_stable_offset(end)
        .with_log_start_offset(head)
        .with_records(Some(batches.concat().into()))
}
