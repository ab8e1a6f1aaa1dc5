//! What any node asks of the embedded registry, and what it can tell of either kind's health.

use std::fmt;

use anabranch_model::Address;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

crate::service! {
    RegistryCall = 1 {
        1: Get -> Option<Versioned<Bytes>>,
        2: List -> Listing<Bytes>,
        3: CompareAndSet -> Swap<Bytes>,
        4: Watch -> (),
        5: ListChanges -> Listing<Bytes>,
        6: GetIncarnation -> Incarnation,
        7: CountWrites -> Vec<(Bytes, u64)>,
    }
}

/// A random name for a span of time in which the registry was not restarted, and so not restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetIncarnation;

/// Counts the writes to the whole registry. It never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned<T> {
    pub value: T,
    /// When it was last written.
    pub revision: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing<T> {
    /// In key order.
    pub entries: Vec<(String, Versioned<T>)>,
    /// When it was taken.
    pub revision: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Swap<T> {
    Written(Revision),
    /// The key is not as expected. It holds this instead.
    Conflict(Option<Versioned<T>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Get {
    pub key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub prefix: String,
}

/// The keys under `prefix` that have been written later than `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChanges {
    pub prefix: String,
    pub since: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareAndSet {
    pub key: String,
    /// `None` expects the key to be absent.
    pub expected: Option<Revision>,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
}

/// Answered once a key under `prefix` has changed later than `since`.
///
/// It is asked for as a stream, though it has one reply, so that the server hears when the caller loses interest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub prefix: String,
    pub since: Revision,
}

/// Asks for each value under `prefix`, and how often its key has been written since the registry started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountWrites {
    pub prefix: String,
}

/// The registry's own id for one of its members, which is the same whatever name a process calls that by.
pub type MemberId = u64;

/// The registry as one process finds it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegistryHealth {
    /// Why it cannot be read, or cannot be written.
    pub fault: Option<RegistryFault>,
    /// The members of etcd that cannot be used. The registry may well work without them.
    pub members: Vec<(Address, RegistryFault)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegistryFault {
    pub kind: RegistryFaultKind,
    /// In the words of the registry, or of the operating system.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistryFaultKind {
    /// There is no connection, or no answer.
    Unreachable,
    /// An election is under way, or too few members are left for one.
    NoLeader,
    /// It sheds requests, or they time out inside it.
    Overloaded,
    /// The member is starting, stopping, or still catching up as a learner.
    NotServing,
    /// It is over its quota: etcd's NOSPACE alarm.
    Full,
    /// Its members' data differ: etcd's CORRUPT alarm.
    Corrupt,
    /// It does not know this process, or does not allow it the keys.
    Denied,
    /// The address is answered by another etcd cluster than the one that most of the addresses belong to.
    Foreign,
    /// It will never take this request, as when that is over its size limit.
    Rejected,
    /// A failure that this build does not know.
    Other,
    /// It answers, but the log servers have not shown that it is the one which this process had before.
    Unconfirmed,
}

impl RegistryFaultKind {
    /// Whether every member has the fault, and keeps it until someone acts.
    pub fn needs_operator(self) -> bool {
        matches!(self, Self::Full | Self::Corrupt | Self::Denied)
    }
}

impl fmt::Display for RegistryFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use RegistryFaultKind::*;
        let what = match self.kind {
            Unreachable => "does not answer",
            NoLeader => "has no leader",
            Overloaded => "is overloaded",
            NotServing => "is not serving",
            Full => {
                "is full (NOSPACE), and takes no writes until it is compacted, defragmented and its alarm disarmed"
            }
            Corrupt => "has found a member's data corrupt, and serves nothing until that member is replaced",
            Denied => "denies this node access",
            Foreign => "belongs to another etcd cluster, and is not used",
            Rejected => "rejects a request",
            Other => "fails",
            Unconfirmed => "is not known to be this cluster's own, and is not used",
        };
        write!(f, "{what} ({})", self.detail)
    }
}
