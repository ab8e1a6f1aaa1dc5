//! FindCoordinator.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use kafka_protocol::protocol::StrBytes;

use super::{Answer, Call};
use crate::brokers::Node;
use crate::failure::{Failure, error_fields};
use crate::request::Close;

/// From this version on, one request has several keys.
const BATCHED: i16 = 4;
const GROUP: i8 = 0;
const TRANSACTIONAL_ID: i8 = 1;

pub async fn find(
    Call { broker, version, .. }: Call,
    request: FindCoordinatorRequest,
) -> Result<Answer<FindCoordinatorResponse>, Close> {
    let find = async |key: StrBytes| {
        let found = match request.key_type {
            GROUP | TRANSACTIONAL_ID => broker.coordinators.leader_of(&key).await,
            _ => {
                Err(Failure::new(Code::InvalidRequest, "only groups and transactional ids have coordinators"))
            }
        };
        let (code, message) = error_fields(&found);
        let Node { id, host, port } = found.unwrap_or(Node { id: BrokerId(-1), host: "".into(), port: -1 });
        let found = Coordinator::default().with_error_code(code).with_error_message(message);
        found.with_key(key).with_node_id(id).with_host(host).with_port(port)
    };
    let response = FindCoordinatorResponse::default();
    if version < BATCHED {
        let Coordinator { node_id, host, port, error_code, error_message, .. } = find(request.key).await;
        let response = response.with_error_code(error_code).with_error_message(error_message);
        return Ok(Answer(response.with_node_id(node_id).with_host(host).with_port(port), None));
    }
    let mut coordinators = Vec::new();
    for key in request.coordinator_keys {
        coordinators.push(find(key).await);
    }
    Ok(Answer(response.with_coordinators(coordinators), None))
}
