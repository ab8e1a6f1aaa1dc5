//! FindCoordinator and InitProducerId.
//!
//! A coordinator is named although none serves groups or transactions. The client then finds that their calls are missing,
//! and says so. Told that there is none, it would wait for ever.

use std::sync::Arc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::{
    FindCoordinatorRequest, FindCoordinatorResponse, InitProducerIdRequest, InitProducerIdResponse,
    ProducerId,
};

use super::Answer;
use crate::broker::Broker;
use crate::brokers::Node;
use crate::request::Close;

/// From this version on, one request has several keys.
const BATCHED: i16 = 4;

pub async fn find(
    broker: Arc<Broker>,
    request: FindCoordinatorRequest,
    version: i16,
) -> Result<Answer<FindCoordinatorResponse>, Close> {
    let (brokers, response) = (broker.brokers.fresh().await?, FindCoordinatorResponse::default());
    if version < BATCHED {
        let Node { id, host, port } = brokers.chosen_for(request.key.as_bytes()).clone();
        return Ok(Answer(response.with_node_id(id).with_host(host).with_port(port), None));
    }
    let coordinators = request.coordinator_keys.into_iter().map(|key| {
        let Node { id, host, port } = brokers.chosen_for(key.as_bytes()).clone();
        Coordinator::default().with_key(key).with_node_id(id).with_host(host).with_port(port)
    });
    Ok(Answer(response.with_coordinators(coordinators.collect()), None))
}

/// An idempotent producer's id is random, so nothing is stored until it writes.
pub async fn init_producer_id(
    broker: Arc<Broker>,
    request: InitProducerIdRequest,
) -> Result<Answer<InitProducerIdResponse>, Close> {
    let response = match request.transactional_id {
        None => {
            InitProducerIdResponse::default().with_producer_id(ProducerId((broker.env.secret() >> 1) as i64))
        }
        Some(_) => InitProducerIdResponse::default()
            .with_error_code(Code::UnsupportedVersion.code())
            .with_producer_epoch(-1),
    };
    Ok(Answer(response, None))
}
