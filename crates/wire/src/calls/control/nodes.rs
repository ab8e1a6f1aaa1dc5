//! Taking nodes out of service, and telling when the cluster has caught up with that.
//!
//! No call here waits. Each gives what the cluster is still waiting for. A drain is begun by one request, and is then
//! followed with [`GetDrain`], which changes nothing. So a caller that is still waiting cannot undo an undrain.

use std::fmt;

use anabranch_model::NodeName;
use serde::{Deserialize, Serialize};

use super::RequestId;
use crate::calls::log_server::WaitId;
use crate::calls::registry::Revision;

/// What is yet to happen, for people. Each reads well after "waiting for".
pub type Pending = Vec<String>;

/// A controller holds nothing and is not registered, so it has no need of draining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NodeRole {
    Host,
    LogServer,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Host => "host",
            Self::LogServer => "log server",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNode {
    pub request_id: RequestId,
    pub role: NodeRole,
    pub name: NodeName,
    pub change: NodeChange,
    /// A log server can be undrained without the controller, so its drain begins only while its record has this revision.
    pub seen: Option<Revision>,
}

/// Asks for [`ChangeNode::seen`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogServerRevision {
    pub name: NodeName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeChange {
    /// Moves the node's work elsewhere. It stays drained through restarts.
    Drain,
    Undrain,
    /// Takes a node out of the registry if its drain is complete. It is no error that it is not there.
    Remove,
}

/// Nothing is pending when the node is safe to stop. Refused unless the node is draining.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDrain {
    pub role: NodeRole,
    pub name: NodeName,
    /// As in [`GetPending`].
    pub wait: WaitId,
}

/// Nothing is pending when every node that is not drained does its whole share, and every log has all its copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPending {
    /// How many should be leading or standing by.
    pub controllers: u32,
    /// The same in each call of one wait. Log servers' copies count only if they have been read back since it began.
    pub wait: WaitId,
}

/// Replaces the key that hosts make vouchers with and the master keys of datagrams, and aborts every transaction that is undecided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotateKey {
    pub request_id: RequestId,
}
