//! What the coordinators' log keeps of a group. Heartbeats are not kept.

use anabranch_model::{ClientName, StreamId, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::coordinators::Tables;

/// See [`group`](super::group).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Empty,
    Joining,
    Syncing,
    Stable,
}

/// Under the group's id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredGroup {
    /// The first client to use it, in a secure cluster.
    pub owner: Option<ClientName>,
    /// It is empty if the group has only ever kept offsets.
    pub protocol_type: String,
    /// `None` while it has no members.
    pub protocol: Option<String>,
    pub phase: Phase,
    pub generation: i32,
    pub leader: Option<String>,
    pub changed_at: Timestamp,
}

/// Under its group's id and its own. It is stored before it is told its id or its assignment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredMember {
    pub id: String,
    /// A static member has one.
    pub instance: Option<String>,
    pub client_id: String,
    pub client_host: String,
    pub session_timeout_ms: u32,
    pub rebalance_timeout_ms: u32,
    /// Each with its metadata, the preferred one first.
    pub protocols: Vec<(String, Bytes)>,
    pub assignment: Bytes,
}

/// Under its group's id, its topic's name and its partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    /// It does not count for a later topic of the same name.
    pub topic: StreamId,
    pub offset: i64,
    pub metadata: String,
    pub at: Timestamp,
}

impl Tables {
    pub fn members_of(&self, group: &str) -> impl Iterator<Item = &StoredMember> {
        let from_first = self.members.range((group.to_owned(), String::new())..);
        from_first.take_while(move |(key, _)| key.0 == group).map(|(_, member)| member)
    }

    pub fn offsets_of(&self, group: &str) -> impl Iterator<Item = (&(String, String, i32), &Committed)> {
        let from_first = self.offsets.range((group.to_owned(), String::new(), i32::MIN)..);
        from_first.take_while(move |(key, _)| key.0 == group)
    }
}
