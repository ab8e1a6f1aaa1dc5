//! What clients ask of the controller: streams, cuts, transactions and reader groups.
//!
//! Every call may be repeated after an unknown outcome. Where the request alone cannot tell a repeat from a new
//! wish, it carries an [`Attempt`].

use std::time::Duration;

use anabranch_model::{
    AbortReason, Address, CommitNumber, Cut, Epoch, Generation, GroupName, KeyRange, LogId, Machine,
    MemberName, NodeName, Offset, OwnerEpoch, Participant, Position, Segment, SegmentId, StreamId, StreamMap,
    StreamName, StreamSettings, Timestamp, TxnId,
};
use serde::{Deserialize, Serialize};

use super::log_server::Room;
use super::orders::ContainerReport;

crate::service! {
    ControlCall = 5 {
        1: CreateStream -> StreamMap,
        2: OpenStream -> StreamMap,
        3: GetMap -> StreamMap,
        4: ListStreams -> Vec<StreamSummary>,
        5: DescribeStream -> StreamDescription,
        6: ConfigureStream -> (),
        7: DeleteStream -> (),
        8: Scale -> StreamMap,
        9: GetHead -> Position,
        10: TakeCut -> Cut,
        11: GetSegments -> Vec<Segment>,

        20: Begin -> Enlisted,
        21: JoinTxn -> Enlisted,
        22: Renew -> (),
        23: HandIn -> (),
        24: Commit -> CommitNumber,
        25: Abort -> (),
        26: GetOutcome -> TxnStatus,
        27: ListTxns -> Vec<TxnSummary>,

        40: JoinGroup -> Membership,
        41: Poll -> Share,
        42: Release -> Share,
        43: LeaveGroup -> (),
        44: ListGroups -> Vec<GroupDescription>,
        45: DeleteGroup -> (),

        60: GetStatus -> Status,
    }
}

/// Drawn at random for a request, and kept for its repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt(pub u64);

// Streams

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateStream {
    pub attempt: Attempt,
    pub name: StreamName,
    pub segments: u32,
    pub settings: StreamSettings,
}

/// Gives the stream's latest published epoch. One is published when all its segments have been created and all
/// their predecessors sealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenStream {
    pub name: StreamName,
}

/// Gives a published epoch later than `after`. Waits a little for one, then fails in a way that can be retried.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMap {
    pub stream: StreamId,
    pub after: Epoch,
}

/// Every segment that the stream had in any epoch up to `through`. A named writer may have marks in them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSegments {
    pub stream: StreamId,
    pub through: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStreams;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamSummary {
    pub name: StreamName,
    pub id: StreamId,
    pub epoch: Epoch,
    pub segments: u32,
    pub settings: StreamSettings,
    /// As last reported, without what has been truncated.
    pub bytes: u64,
    pub events_per_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeStream {
    pub name: StreamName,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamDescription {
    pub summary: StreamSummary,
    /// When each epoch began, from epoch 0.
    pub epochs: Vec<Timestamp>,
    /// Past and present, in the order of their ids.
    pub segments: Vec<SegmentDescription>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentDescription {
    pub segment: Segment,
    pub created: Epoch,
    /// The first epoch without it.
    pub sealed: Option<Epoch>,
    /// As last reported, unless it is sealed.
    pub length: Offset,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigureStream {
    pub stream: StreamId,
    pub settings: StreamSettings,
}

/// Deletes its groups too. Deleting a deleted stream succeeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteStream {
    pub stream: StreamId,
}

/// Answered once the new epoch is published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scale {
    pub attempt: Attempt,
    pub stream: StreamId,
    pub plan: ScalePlan,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScalePlan {
    /// Halves the widest range, or merges the narrowest adjacent pair, lowest keys first on a tie, until there
    /// are this many. It all takes one epoch.
    To(u32),
    /// The new ranges must cover exactly what the sealed segments did, without overlapping.
    Replace { seal: Vec<SegmentId>, ranges: Vec<KeyRange> },
}

/// Where the stream's oldest events are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHead {
    pub stream: StreamId,
}

/// A cut that includes all that was acknowledged before this was sent. Its positions are in the order asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeCut {
    pub streams: Vec<StreamId>,
}

// Transactions

/// Begins a transaction, and joins it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Begin {
    pub attempt: Attempt,
    pub timeout: Duration,
    /// If this member leaves or is replaced, the transaction is aborted.
    pub member: Option<Membership>,
    /// Members of a group that name the same round share one transaction: if that round has one that can still
    /// be joined, this joins it instead of beginning another.
    pub round: Option<u64>,
}

/// The transaction cannot commit until the new participant has handed in a receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinTxn {
    pub attempt: Attempt,
    pub txn: TxnId,
    pub member: Option<Membership>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enlisted {
    pub txn: TxnId,
    pub participant: Participant,
}

/// Makes the transaction time out `timeout` from now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub txn: TxnId,
    pub timeout: Duration,
}

/// All that one participant adds to a transaction. Its first receipt is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub participant: Participant,
    /// The length of its shadow of each segment that it wrote to, all acknowledged.
    pub shadows: Vec<(SegmentId, Offset)>,
    pub advances: Vec<Advance>,
}

/// Moves a group's committed position, for keys that `member` holds. Both positions cover the same keys.
///
/// `from` must mean the same as the committed position, however either is cut into places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    pub member: Membership,
    pub from: Position,
    pub to: Position,
}

/// Hands in a receipt, and leaves the commit to another participant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandIn {
    pub txn: TxnId,
    pub receipt: Receipt,
}

/// Hands in a receipt, closes joining, and commits once every participant has handed one in. Any number of
/// participants may call it.
///
/// The answer is the commit's number, once all of it can be read, or `Error::Aborted`, or `Error::Forgotten`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub txn: TxnId,
    pub receipt: Option<Receipt>,
}

/// Succeeds if the transaction is now aborted, for whatever reason. Gives `Error::Closed` if it has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abort {
    pub txn: TxnId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOutcome {
    pub txn: TxnId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TxnStatus {
    Open,
    /// A commit has been asked for, and is undecided or cannot all be read yet.
    Committing,
    Committed(CommitNumber),
    Aborted(AbortReason),
    Forgotten,
}

/// The transactions that are open or committing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTxns;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxnSummary {
    pub txn: TxnId,
    pub status: TxnStatus,
    pub began: Timestamp,
    pub participants: u32,
    pub receipts: u32,
}

// Reader groups

/// Creates the group if need be. A member of the same name is replaced, and this one takes over its keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinGroup {
    pub attempt: Attempt,
    pub group: GroupName,
    pub stream: StreamId,
    pub member: MemberName,
    /// Where a new group starts. `None` is the stream's head.
    pub start: Option<Position>,
    /// A member that has not polled for this long is removed.
    pub timeout: Duration,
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberDescription {
    pub name: MemberName,
    pub generation: Generation,
    pub ranges: Vec<KeyRange>,
    /// It is due keys that another member has not yet released.
    pub waiting: bool,
}

/// Refused while the group has members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteGroup {
    pub group: GroupName,
}

// The cluster

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub leader: NodeName,
    pub hosts: Vec<HostStatus>,
    pub log_servers: Vec<LogServerStatus>,
    pub logs: Vec<LogStatus>,
    pub open_transactions: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: NodeName,
    pub machine: Machine,
    pub address: Address,
    pub up: bool,
    pub containers: Vec<ContainerReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerStatus {
    pub name: NodeName,
    pub machine: Machine,
    pub address: Address,
    /// `None` if it did not answer.
    pub room: Option<Room>,
}

/// A log, as the registry has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    pub log: LogId,
    pub owner: NodeName,
    pub epoch: OwnerEpoch,
    /// The members of its open ledger.
    pub servers: Vec<NodeName>,
}
