//! The records by which `anabranch rebuild` makes a lost registry anew. The `rebuild` crate says how they are used.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{BootId, ClusterId, Error, Level, LogId, Lsn, NodeName, OwnerEpoch, Result};
use serde::{Deserialize, Serialize};

use crate::records::{Badge, JournalMark, Ledger, LogServerRecord, Salvage, StorageClaim};
use crate::{Record, Registry, Revision, migration};

/// Tells a cluster's registries apart. The first has the default, and no record of it. Log servers start once this is there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Each rebuild raises it above that of every disk which it has seen.
    pub number: u64,
    /// A rebuild that was given up may have had the same number.
    pub nonce: u64,
}

impl Generation {
    pub const KEY: &str = "number";

    /// Waits for the registry for as long as it takes.
    pub async fn of(registry: &Registry) -> Result<Self> {
        Ok(registry.get_patiently::<Self>(Self::KEY).await?.map(|it| it.value).unwrap_or_default())
    }

    /// Fails if a registry of this generation has been replaced by that of a `disk`.
    pub fn require_not_replaced(self, disk: Self) -> Result<()> {
        if self == disk || self.number > disk.number {
            return Ok(());
        }
        Err(Error::Damaged(
            "the registry is older than the cluster, which has been rebuilt on another one since. This one can never be \
             used again; give --registry as `anabranch rebuild` had it"
                .into(),
        ))
    }
}

impl Record for Generation {
    const FOLDER: &str = "generation/";
    type Key = str;
}

/// The cluster's log servers, as one of them keeps the list on its disk. It is in the registry only during a rebuild.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub generation: Generation,
    pub level: Level,
    /// The sum of all marks' numbers when the members' were read.
    pub total: u64,
    pub members: BTreeMap<NodeName, RosterEntry>,
    pub removed: BTreeSet<NodeName>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// A server that is joining has none yet.
    pub record: Option<LogServerRecord>,
    pub mark: Option<JournalMark>,
}

impl Roster {
    /// A later roster has a higher one.
    pub fn age(&self) -> (u64, u64) {
        (self.generation.number, self.total)
    }

    pub fn encode(&self, registry: &Registry) -> Result<Vec<u8>> {
        migration::encode(registry.env.level(), self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        migration::decode(bytes)
    }
}

impl Record for Roster {
    const FOLDER: &str = "rosters/";
    type Key = NodeName;
}

/// A log server whose disk belongs to a cluster, and whose registry holds none. It answers reads, and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orphan {
    pub cluster: ClusterId,
    /// With its disk's lineage, and a boot that it has only while it waits.
    pub record: LogServerRecord,
    /// The latest that have run on its disk, newest first.
    pub boots: Vec<BootId>,
    /// How far its journal is durable.
    pub position: u64,
    /// The highest sum of all marks' numbers that it has seen, and its own number.
    pub confirmed: anabranch_wire::calls::log_server::ConfirmedMarks,
    /// The journal may have lost something during its present lineage.
    pub is_damaged: bool,
    /// Of its [`AccessCopy`](crate::AccessCopy), if it has one.
    pub access_age: Option<(u64, Revision)>,
}

impl Record for Orphan {
    const FOLDER: &str = "orphans/";
    type Key = NodeName;
}

/// All that a rebuild has decided, in one record, so that a second run finishes the same work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildPlan {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub level: Level,
    pub servers: Vec<PlannedServer>,
    pub logs: Vec<PlannedLog>,
    pub badge: Badge,
    pub claim: StorageClaim,
    /// An operator has accepted logs that disagree.
    pub salvage: Option<Salvage>,
    /// What the operator is told at the end.
    pub warnings: Vec<String>,
}

impl RebuildPlan {
    pub const KEY: &str = "plan";

    /// Waits for the registry for as long as it takes.
    pub async fn find(registry: &Registry) -> Result<Option<Self>> {
        let plan = registry.get_patiently::<Self>(Self::KEY).await?.map(|it| it.value);
        Ok(plan.inspect(|plan| registry.env.level().raise(plan.level)))
    }
}

impl Record for RebuildPlan {
    const FOLDER: &str = "rebuild/";
    type Key = str;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedServer {
    pub record: LogServerRecord,
    /// It describes the disk that the rebuild has read, or no disk at all if the server `is_lost`.
    pub mark: JournalMark,
    pub is_lost: bool,
}

/// A log, as its servers' disks have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedLog {
    pub id: LogId,
    /// Above that of every owner that the log has had.
    pub epoch: OwnerEpoch,
    /// Oldest first, and all closed. The log starts where the first does. They have stand-ins, and no members.
    pub ledgers: Vec<Ledger>,
    pub checkpoint: Lsn,
    /// The entries from here on may lack a quorum.
    pub acknowledged: Lsn,
    pub end: Lsn,
    pub snapshot_bytes: u64,
}
