//! What is asked of *keepers*: the few log servers that keep each log's record, by majority.
//!
//! The calls belong to the [log server's service](super::log_server). A keeper answers only once all that its answer rests on
//! is on its disk, but for [`VoteFromMemory`]. `specs/src/keepers.rs` models the protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anabranch_model::{BootId, LogId, NodeName, OwnerEpoch, Timestamp};
use serde::{Deserialize, Serialize};

/// Orders a cluster's sets of keepers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SetNumber {
    /// Rises only when an operator has declared every keeper lost.
    pub founding: u32,
    /// The first set of a founding has 0, and starts with no records.
    pub changes: u64,
}

impl fmt::Display for SetNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.founding, self.changes)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperSet {
    pub number: SetNumber,
    /// Each counts only in this boot, since any later one may have an old or empty disk. One that can show otherwise stands for it.
    pub members: BTreeMap<NodeName, BootId>,
}

impl KeeperSet {
    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    pub fn names(&self, server: &NodeName, boot: BootId) -> bool {
        self.members.get(server) == Some(&boot)
    }

    /// Whether this is an upgrade's first set, which counts no one, and `server` is among those that must answer.
    pub fn awaits(&self, server: &NodeName) -> bool {
        self.names(server, BootId(0))
    }

    pub fn is_first(&self) -> bool {
        self.number.changes == 0
    }
}

/// One try at taking a log over. A later one supersedes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub epoch: OwnerEpoch,
    /// Two copies of the registry may each grant an epoch. Any order would be safe, and this one favours the try that still runs.
    pub made: Timestamp,
    pub nonce: u64,
}

/// Orders the records of one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordVersion {
    pub claim: Claim,
    pub writes: u64,
}

/// What a keeper has of one log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptLog {
    /// It takes nothing under an earlier one.
    pub claim: Claim,
    pub version: RecordVersion,
    /// Encoded as in the registry. It is empty until one has been stored.
    pub record: Vec<u8>,
}

impl KeptLog {
    /// Takes the later claim, and the later record.
    pub fn merge(&mut self, other: Self) {
        self.claim = self.claim.max(other.claim);
        if other.version > self.version {
            (self.version, self.record) = (other.version, other.record);
        }
    }
}

pub type KeptLogs = BTreeMap<LogId, KeptLog>;

/// Has a keeper of `set` merge this with what it has. Without a record it only claims the log, or checks a claim.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepLog {
    pub set: SetNumber,
    pub log: LogId,
    pub kept: KeptLog,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kept {
    /// What it now has. The record is left out if the caller has sent it.
    Stored(KeptLog),
    /// There has been a later claim, of this epoch.
    Superseded(OwnerEpoch),
    /// It has this later set, which the registry may have yet to publish.
    Moved(KeeperSet),
    /// It has an earlier set, has accepted a successor, or has restarted since the set was chosen.
    DoesNotCount,
}

/// The reply is `None` if the server's disk takes over a second, or fails its check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GetKeeperStatus {
    Plain,
    /// As [`GetReplicaStatus::checks_files`](super::log_server::GetReplicaStatus::checks_files).
    CheckingDisk,
    /// From a keeper that has missed a member. It has the server look at them all too.
    Alerting,
}

/// A stream that never has a reply. It ends when the server stops, so that the other keepers learn that at once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WatchKeeper;

/// Any log server gives one, whether or not it is a keeper.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperStatus {
    pub boot: BootId,
    /// The latest that it has taken up. If that has it for a member, it has been given the records.
    pub set: Option<KeeperSet>,
    pub promised: Ballot,
    /// It has accepted a successor to its set, and takes nothing more from owners.
    pub is_sealed: bool,
    /// The members that did not answer when it last asked them all.
    pub silent: BTreeSet<NodeName>,
}

impl KeeperStatus {
    pub fn is_in(&self, set: &KeeperSet) -> bool {
        self.set.as_ref().is_some_and(|own| own.number == set.number)
    }

    /// Whether `server`, which gave this, would serve owners as a member of `set`.
    pub fn counts(&self, server: &NodeName, set: &KeeperSet) -> bool {
        self.is_in(set) && set.names(server, self.boot) && !self.is_sealed
    }
}

/// Orders the tries at changing one set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub nonce: u64,
}

/// One of the two phases of Paxos, in which the members of `set` choose its successor. They take part in any boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeKeepers {
    pub set: SetNumber,
    pub ballot: Ballot,
    /// `None` in the first phase. A member that accepts one is sealed.
    pub successor: Option<KeeperSet>,
}

/// For a member whose disk is stuck. It answers at once, so its vote tells what it remembers, and does not count as stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteFromMemory(pub ChangeKeepers);

/// A member refuses a change, and gives none, if it has another set or has promised a later ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub boot: BootId,
    pub accepted: Option<(Ballot, KeeperSet)>,
    /// Only in the second phase, after which they cannot change.
    pub logs: KeptLogs,
}

/// Gives a member a set that has been chosen, with all that its predecessor had. It changes nothing if the member has that or a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallKeepers {
    pub set: KeeperSet,
    pub logs: KeptLogs,
}
