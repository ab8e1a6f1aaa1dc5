//! What clients hold, and how an administrator frees it.

use std::collections::BTreeMap;

use anabranch_model::{ClientId, ClientName, ContainerId, Usage};
use serde::{Deserialize, Serialize};

use super::RequestId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterUsage {
    /// Of a resource that is counted in each host or container, this is the most that any one holds.
    pub clients: BTreeMap<ClientId, Usage>,
    /// These did not answer, so what they hold is left out.
    pub unanswered: Vec<ContainerId>,
}

/// Aborts a client's open transactions, removes its groups' members and forgets its writers. Its streams and their
/// events stay. It is refused while the client has a token, and answered once every container has done its part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeClient {
    pub request_id: RequestId,
    pub client: ClientName,
    /// How many tokens it has ever had. A late copy is refused if it has been given another since.
    pub tokens: u64,
    /// Its groups go too, with their positions.
    pub deletes_groups: bool,
}
