//! Reader groups.

use std::time::Duration;

use anabranch_model::{
    Checksum, Generation, GroupName, KeyRange, MemberName, Position, StreamId, StreamMap, StreamName,
};
use serde::{Deserialize, Serialize};

use super::RequestId;

/// Creates the group if need be. A member of the same name is replaced, and this one takes over its keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinGroup {
    pub request_id: RequestId,
    pub group: GroupName,
    pub stream: StreamId,
    pub member: MemberName,
    /// Where a new group starts. `None` is the stream's head.
    pub start: Option<Position>,
    /// A member that has not polled for this long is removed.
    pub timeout: Duration,
    /// What `start` stands for. A new group remembers it, and one that exists refuses a tail or a position that is not its own.
    pub origin: Option<GroupOrigin>,
}

/// Where a group was asked to start. Unlike the position of a head or a tail, it is the same whenever a program runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupOrigin {
    Head,
    Tail,
    /// The checksum of a position's places.
    At(Checksum),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub group: GroupName,
    pub member: MemberName,
    /// Unique in the cluster.
    pub generation: Generation,
}

/// Shows that a member is alive. Answered when its share's version is not `seen`, or after a third of its timeout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub member: Membership,
    pub seen: Option<u64>,
}

/// A member's keys. It loses some only by releasing them, leaving or being replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Raised when the keys or `wanted` change, but not by commits.
    pub version: u64,
    /// The committed position of all its keys.
    pub position: Position,
    /// Keys that another member is waiting for. It should commit what it has read of them, then release them.
    pub wanted: Vec<KeyRange>,
    /// Whether the group has a changelog. If not, none of these keys has any state to restore.
    pub has_state: bool,
}

/// Finds the stream that holds the state of the member's group, and creates it if need be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenChangelog {
    pub member: Membership,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangelogMap {
    pub name: StreamName,
    pub map: StreamMap,
}

/// Gives up keys, at their committed position. Ignored unless `version` is the share's latest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub member: Membership,
    pub version: u64,
    pub ranges: Vec<KeyRange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaveGroup {
    pub member: Membership,
}

/// Every group, or only the one named.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListGroups {
    pub only: Option<GroupName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDescription {
    pub name: GroupName,
    pub stream: StreamName,
    pub position: Position,
    /// An estimate of what lies past the committed position.
    pub lag_bytes: u64,
    pub members: Vec<MemberDescription>,
    /// The stream that holds its keyed state, if it has ever had any.
    pub changelog: Option<StreamName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberDescription {
    pub name: MemberName,
    pub generation: Generation,
    pub ranges: Vec<KeyRange>,
    /// It is due keys that another member has not yet released.
    pub waiting: bool,
}

/// Deletes its state too. Refused while the group has members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteGroup {
    pub request_id: RequestId,
    pub group: GroupName,
}
