//! What a standby controller asks of the one that leads, and the reverse.

use anabranch_model::{Address, NodeName, OwnerEpoch};
use serde::{Deserialize, Serialize};

use super::health::Reach;
use super::registry::MemberId;
use crate::pressure::BeaconKey;

crate::service! {
    StandbyCall = 7 {
        1: Follow -> LeaderStatus,
        2: CanTakeOver -> Option<Vec<MemberId>>,
        3: Vacate -> bool,
    }
}

/// A stream of replies: one at once, and one at each change. It fails when the server neither leads nor is taking
/// over at `epoch` or later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follow {
    pub epoch: OwnerEpoch,
    pub standby: Address,
    pub beacon_key: BeaconKey,
}

/// Whether this controller reaches all that it would need in order to lead. If so, it gives the members of the registry
/// that it is connected to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanTakeOver;

/// A standby means to replace a leader that still serves, and cannot reach these hosts. The leader hands their containers
/// over to others for as long as it keeps being asked, and answers whether the standby may now go ahead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vacate {
    pub hosts: Vec<NodeName>,
    /// It lacks these too, and so could not take the leader's log over. Logs avoid them meanwhile.
    pub log_servers: Vec<NodeName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderStatus {
    Sound,
    /// Too few log servers answer it.
    WithoutQuorum,
    /// It is in touch with none of the hosts.
    WithoutHosts,
    /// None of the hosts that it is in touch with can reach some container's log.
    WithoutOwner,
    /// The registry does not answer it, so it cannot truncate its log.
    WithoutRegistry,
    /// It has claimed the log, and nothing holds it up.
    TakingOver,
    /// Its takeover is waiting, for proof of where the log ends or for something else.
    Waiting {
        reach: Reach,
        is_for_proof: bool,
    },
    /// As `WithoutQuorum`, and it cannot roll its log to other servers either.
    CannotRoll,
}

impl LeaderStatus {
    pub fn lacks_quorum(self) -> bool {
        matches!(self, Self::WithoutQuorum | Self::CannotRoll)
    }
}
