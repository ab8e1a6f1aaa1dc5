//! What clients ask of the controller: streams, cuts, transactions and reader groups.
//!
//! Every call may be repeated after an unknown outcome. Where the request alone cannot tell a repeat from a new
//! wish, it carries an [`Attempt`].

mod groups;
mod nodes;
mod owners;
mod status;
mod streams;
mod transactions;

use anabranch_model::{ClientName, CommitNumber, Cut, Position, Principal, Quotas, Segment, StreamMap};
use serde::{Deserialize, Serialize};

pub use groups::*;
pub use nodes::*;
pub use owners::*;
pub use status::*;
pub use streams::*;
pub use transactions::*;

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
        61: ChangeNode -> Pending,
        62: GetPending -> Pending,

        80: Identify -> Identified,
        81: GetOwner -> Option<ClientName>,
    }
}

/// Drawn at random for a request, and kept for its repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt(pub u64);

/// The body of each call that a host passes on for a client. A call without a body is a node's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OnBehalfOf {
    pub principal: Principal,
    pub quotas: Quotas,
}
