//! What the coordinators' log keeps of a group. Heartbeats are not kept.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{ClientName, ClusterId, StreamId, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::access::Actor;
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
    /// Who it joined as.
    pub actor: Actor,
    pub client_id: String,
    pub client_host: String,
    pub session_timeout_ms: u32,
    pub rebalance_timeout_ms: u32,
    /// Each with its metadata, the preferred one first.
    pub protocols: Vec<(String, Bytes)>,
    pub assignment: Bytes,
}

/// Under the group's id: the members that its coordinator has yet to hear from, and for how long they have been silent to it
/// and to those before it. Without this, a dead member would never be dropped while the coordinator keeps moving.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Silences(pub BTreeMap<String, Duration>);

/// Under the id of a group that has members: the [history](Tables::history) in which they joined.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership(pub ClusterId);

/// An offset's group, its topic's name, its partition, and its topic's id. So it neither counts for a later topic of the same
/// name, nor takes the place of that one's offset.
pub type OffsetKey = (String, String, i32, StreamId);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    pub offset: i64,
    pub metadata: String,
    pub at: Timestamp,
}

impl Tables {
    pub fn members_of(&self, group: &str) -> impl Iterator<Item = &StoredMember> {
        let from_first = self.members.range((group.to_owned(), String::new())..);
        from_first.take_while(move |(key, _)| key.0 == group).map(|(_, member)| member)
    }

    pub fn offsets_of(&self, group: &str) -> impl Iterator<Item = (&OffsetKey, &Committed)> {
        let from_first = self.offsets.range((group.to_owned(), String::new(), i32::MIN, StreamId(0))..);
        from_first.take_while(move |(key, _)| key.0 == group)
    }

    /// One for each topic that has had the name, oldest first.
    pub fn offsets_at(
        &self,
        group: &str,
        topic: &str,
        partition: i32,
    ) -> impl Iterator<Item = (&OffsetKey, &Committed)> + use<'_> {
        let key = |id| (group.to_owned(), topic.to_owned(), partition, StreamId(id));
        self.offsets.range(key(0)..=key(u64::MAX))
    }
}
