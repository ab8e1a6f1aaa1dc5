//! Kafka's calls: which of them are served, in which versions, and by what.

mod configs;
mod coordinators;
mod fetch;
mod list_offsets;
mod metadata;
mod produce;
mod topics;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};
use kafka_protocol::protocol::{Decodable, Encodable};

use crate::broker::Broker;
use crate::memory::Room;
use crate::request::{Close, Frame, Header, Reply};
use crate::tuning::LONGEST_WAIT;

/// A client that needs any other call sees that it is missing, and tells its user so. Later versions of these name
/// topics by id.
const SERVED: [(ApiKey, RangeInclusive<i16>); 11] = [
    // The first three are refused, as in Kafka 4. But librdkafka compresses nothing unless they are listed.
    (ApiKey::Produce, 0..=11),
    (ApiKey::Fetch, 4..=12),
    (ApiKey::ListOffsets, 1..=6),
    (ApiKey::Metadata, 0..=9),
    (ApiKey::FindCoordinator, 0..=4),
    (ApiKey::ApiVersions, 0..=4),
    (ApiKey::CreateTopics, 2..=6),
    (ApiKey::DeleteTopics, 1..=5),
    (ApiKey::InitProducerId, 0..=4),
    (ApiKey::DescribeConfigs, 1..=4),
    (ApiKey::IncrementalAlterConfigs, 0..=1),
];

/// It is awaited once all earlier requests have been answered. It gives no reply if the client wants none.
pub type Pending = BoxFuture<'static, Result<Option<Reply>, Close>>;

/// What lasts as long as a connection.
pub struct Session {
    pub broker: Arc<Broker>,
    failed_batches: produce::FailedBatches,
}

impl Session {
    pub fn new(broker: Arc<Broker>) -> Self {
        Self { broker, failed_batches: Default::default() }
    }
}

/// A response, with the room that it has taken if it can be much larger than its request.
struct Answer<R>(R, Option<Room>);

/// A Produce request's batches are on their way when this returns. Any other request has not yet begun.
pub async fn take(session: &Arc<Session>, frame: Frame, fills_window: bool) -> Result<Pending, Close> {
    let header @ Header { key, version, .. } = frame.header()?;
    let is_served = SERVED.iter().any(|(served, versions)| *served == key && versions.contains(&version));
    let broker = &session.broker;
    match key {
        ApiKey::ApiVersions => Ok(std::future::ready(versions(header, is_served).map(Some)).boxed()),
        _ if !is_served => Err(format!("{key:?} is not served in version {version}").into()),
        ApiKey::Produce => produce::take(session, frame, fills_window).await,
        ApiKey::Fetch => later(broker, frame, fetch::fetch).await,
        ApiKey::ListOffsets => later(broker, frame, list_offsets::list_offsets).await,
        ApiKey::Metadata => {
            later(broker, frame, move |broker, it| metadata::metadata(broker, it, version)).await
        }
        ApiKey::FindCoordinator => {
            later(broker, frame, move |broker, it| coordinators::find(broker, it, version)).await
        }
        ApiKey::InitProducerId => later(broker, frame, coordinators::init_producer_id).await,
        ApiKey::CreateTopics => later(broker, frame, topics::create).await,
        ApiKey::DeleteTopics => later(broker, frame, topics::delete).await,
        ApiKey::DescribeConfigs => later(broker, frame, configs::describe).await,
        ApiKey::IncrementalAlterConfigs => later(broker, frame, configs::alter).await,
        _ => unreachable!("every call that is served has its arm"),
    }
}

async fn later<Request: Decodable + Send + 'static, Response: Encodable, Work>(
    broker: &Arc<Broker>,
    frame: Frame,
    handle: impl FnOnce(Arc<Broker>, Request) -> Work + Send + 'static,
) -> Result<Pending, Close>
where
    Work: Future<Output = Result<Answer<Response>, Close>> + Send,
{
    let (header, broker) = (frame.header()?, broker.clone());
    let (request, request_room) = frame.decode(&broker.memory).await?;
    Ok(Box::pin(async move {
        let Answer(response, room) = handle(broker, request).await?;
        header.reply(&response, room).map(|reply| Some(reply.within(request_room)))
    }))
}

fn versions(header: Header, is_served: bool) -> Result<Reply, Close> {
    let list = |(key, versions): (ApiKey, RangeInclusive<i16>)| {
        let listed = ApiVersion::default().with_api_key(key as i16);
        listed.with_min_version(*versions.start()).with_max_version(*versions.end())
    };
    let response = ApiVersionsResponse::default().with_api_keys(SERVED.map(list).into());
    match is_served {
        true => header.reply(&response, None),
        false => header.as_oldest().reply(&response.with_error_code(Code::UnsupportedVersion.code()), None),
    }
}

fn wait_of(milliseconds: i32) -> Duration {
    Duration::from_millis(milliseconds.max(0) as u64).min(LONGEST_WAIT)
}
