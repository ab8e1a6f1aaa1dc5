//! What the registry holds.

use std::collections::BTreeSet;
use std::ops::Range;

use anabranch_model::formats::STORED;
use anabranch_model::{
    Address, BootId, ClusterId, ContainerId, Error, LedgerNumber, Level, LogId, Lsn, Machine, NodeName,
    OwnerEpoch, StreamId, Zone,
};
use anabranch_platform::Env;
use anabranch_wire::calls::keepers::RecordVersion;
use anabranch_wire::calls::log_server::{Identity, LogStart, MarkNumber};
use anabranch_wire::calls::orders::RecentLeaders;
use serde::{Deserialize, Serialize};

pub use crate::continuity::{ContinuityNonce, DeletionClaim};
use crate::{Marks, Record, Registry, Swap};

/// That of three copies, and so the fewest log servers with which a cluster can run.
pub const LEAST_QUORUM: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cluster {
    pub id: ClusterId,
    /// `None` in a cluster that is older than `anabranch init`.
    pub founding: Option<Founding>,
    pub level: Level,
    /// While an upgrade is being finalised. See [`Registry::finalise`].
    pub raising_to: Option<Level>,
    /// Of the formats in which the cluster stores its data.
    pub versions: [u8; STORED.len()],
}

/// What `anabranch init` decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// These belong to the cluster from the start. Any other server must join it.
    pub servers: Vec<LogServerRecord>,
    /// Of the controller's log. It stays empty, but the first leader must take it over like any other.
    pub first_ledger: Ledger,
}

impl Cluster {
    pub const KEY: &str = "id";
}

impl Record for Cluster {
    const FOLDER: &str = "cluster/";
    type Key = str;
}

/// Names the objects by which a host knows the cluster's long-term storage. They exist before this does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Badge {
    /// It rises as objects are added to the storage, so an old copy of that has only earlier ones.
    pub generation: u64,
    /// Tells apart the badges of hosts that make the same generation at once.
    pub nonce: u64,
}

impl Badge {
    pub const KEY: &str = "badge";
}

impl Record for Badge {
    const FOLDER: &str = "long-term/";
    type Key = str;
}

/// Where the log servers run of the cluster that may change long-term storage. A copy elsewhere has this record too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageClaim {
    pub homes: BTreeSet<Home>,
    /// An operator has asked that it ends once every log server has restarted, as those of any copy have.
    pub is_strict: bool,
    pub acceptance: Option<ForeignAcceptance>,
}

/// An operator's latest word that the cluster may go on beside another's objects, and must keep them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignAcceptance {
    /// Each container acts on it once, so objects that come later raise the alarm again.
    pub id: u64,
    /// The registry has since named a badge of the newest generation in the storage, which the other cluster may have begun.
    pub has_adopted_badge: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    /// A log server's address, without the port.
    pub machine: String,
    folder: u64,
    /// Only a strict claim has it.
    boot: Option<BootId>,
}

impl StorageClaim {
    pub const KEY: &str = "claim";

    pub fn home_of(&self, server: &LogServerRecord) -> Home {
        let boot = self.is_strict.then_some(server.identity.boot);
        Home { machine: server.address.host().into(), folder: server.folder, boot }
    }

    pub fn unfinished_acceptance(&self) -> Option<ForeignAcceptance> {
        self.acceptance.filter(|it| !it.has_adopted_badge)
    }

    /// Lets this cluster put objects, wherever its log servers now are. Waits for the registry for as long as it takes.
    pub async fn make(registry: &Registry) -> Result<Self, Error> {
        Self::update(registry, |_| {}).await
    }

    /// With `None`, it is as strict as the last one.
    pub async fn make_with(registry: &Registry, is_strict: Option<bool>) -> Result<Self, Error> {
        Self::update(registry, |claim| claim.is_strict = is_strict.unwrap_or(claim.is_strict)).await
    }

    /// As [`StorageClaim::make`], even though the storage has another cluster's objects.
    pub async fn accept_foreign(env: &Env, registry: &Registry) -> Result<Self, Error> {
        let acceptance = Some(ForeignAcceptance { id: env.random(), has_adopted_badge: false });
        Self::update(registry, |claim| claim.acceptance = acceptance).await
    }

    /// As [`StorageClaim::make`], with a further change.
    pub async fn update(registry: &Registry, change: impl Fn(&mut Self)) -> Result<Self, Error> {
        loop {
            let last = registry.get_patiently::<Self>(Self::KEY).await?;
            let servers = registry.list_patiently::<LogServerRecord>().await?.entries;
            let mut claim = last.as_ref().map(|it| it.value.clone()).unwrap_or_default();
            change(&mut claim);
            claim.homes = servers.iter().map(|(_, it)| claim.home_of(&it.value)).collect();
            if let Swap::Written(_) = registry.swap(Self::KEY, last.map(|it| it.revision), &claim).await? {
                return Ok(claim);
            }
        }
    }
}

impl Record for StorageClaim {
    const FOLDER: &str = "storage-claim/";
    type Key = str;
}

/// Whether a container's owner has found, in long-term storage, the objects that its log refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageVerdict {
    pub epoch: OwnerEpoch,
    pub lacks_objects: bool,
    /// It has found another cluster's objects there, which no operator has accepted.
    pub has_foreign: bool,
}

impl Record for StorageVerdict {
    const FOLDER: &str = "storage-verdicts/";
    type Key = ContainerId;
}

/// Objects that a container has put in long-term storage, and will not delete while they are listed here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectManifest {
    pub epoch: OwnerEpoch,
    /// Their numbers.
    pub objects: Vec<(StreamId, Range<u64>)>,
    /// The nonces in the names of another cluster's objects, which may have the same numbers.
    pub foreign_makers: BTreeSet<u64>,
    /// From this entry on, the container's log may list further objects.
    pub position: Lsn,
}

impl Record for ObjectManifest {
    const FOLDER: &str = "object-manifests/";
    type Key = ContainerId;
}

/// Written by a log server each time that it starts, before it answers anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerRecord {
    pub name: NodeName,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub address: Address,
    pub identity: Identity,
    /// Tells its folder from a copy of the files.
    pub folder: u64,
    pub draining: bool,
}

impl Record for LogServerRecord {
    const FOLDER: &str = "log-servers/";
    type Key = NodeName;
}

/// What a log server notes about once a second while it works. It shows the server whether its disk is an old copy,
/// and everyone whether the registry is. For that it must never be deleted, and its number must never fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalMark {
    pub identity: Identity,
    /// In this boot, the journal was durable at least this far.
    pub position: u64,
    pub number: MarkNumber,
}

impl JournalMark {
    /// Fails if what was `found` in the registry is older than a mark that it had confirmed before.
    pub fn require(found: Option<Self>, server: &NodeName, confirmed: MarkNumber) -> Result<(), Error> {
        match (found.map_or(0, |found| found.number.0), confirmed.0) {
            (found, confirmed) if found >= confirmed => Ok(()),
            (found, confirmed) => Err(stale_registry(format!(
                "it has mark {found} of log server {server}, but had confirmed mark {confirmed}"
            ))),
        }
    }
}

impl Record for JournalMark {
    const FOLDER: &str = "journal-marks/";
    type Key = NodeName;
}

/// An operator's word that what a log server had stored is gone for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostDisk {
    /// The server's latest mark at the time. A server that has made another since has a disk that this is not about.
    pub mark: MarkNumber,
    /// The open ledgers that may be ended without it, unless a later mark shows that it still has their lineage.
    pub ledgers: Vec<(LogId, LedgerNumber)>,
}

impl LostDisk {
    /// How an operator gives that word, for the messages of whatever waits for it.
    pub const COMMAND: &str = "anabranch node declare-lost";

    /// The log servers that have been declared lost, and have not written to the registry since.
    pub async fn servers(registry: &Registry) -> Result<BTreeSet<NodeName>, Error> {
        let (declarations, marks) =
            futures::try_join!(registry.list_patiently::<Self>(), Marks::read(registry))?;
        let standing = declarations.entries.into_iter().filter_map(|(name, declaration)| {
            name.parse()
                .ok()
                .filter(|name| marks.of(name).is_some_and(|it| it.number == declaration.value.mark))
        });
        Ok(standing.collect())
    }
}

impl Record for LostDisk {
    const FOLDER: &str = "lost-disks/";
    type Key = NodeName;
}

/// What a node writes only to show that it can. Nothing reads it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteProbe {
    pub nonce: u64,
    /// Fills a packet, since a network that drops only the large ones lets reads through and stops writes.
    pub padding: Vec<u8>,
}

impl Record for WriteProbe {
    const FOLDER: &str = "write-probes/";
    type Key = NodeName;
}

/// What a leader keeps writing while it serves, if it has been deposed by a controller that it never heard from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub epoch: OwnerEpoch,
    pub nonce: u64,
}

impl Heartbeat {
    pub const KEY: &str = "leader";
}

impl Record for Heartbeat {
    const FOLDER: &str = "heartbeats/";
    type Key = str;
}

/// The registry has forgotten something that it confirmed.
pub fn stale_registry(evidence: impl std::fmt::Display) -> Error {
    Error::Damaged(format!(
        "the registry is older than the cluster, as after a restore from a backup: {evidence}. Going on could lose \
         acknowledged events; see \"A stale registry\" in the runbook"
    ))
}

/// Makes the cluster read-only for good, because its logs may have gone back by different amounts. The controller might
/// then hand out ids that containers still use, or take a container's answer about old orders for one about new ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    /// For an operator.
    pub evidence: String,
    /// Nothing shows that the controller's log has gone back and then gone on. So the orders in it are the ones that
    /// containers which are in step have had under the same numbers.
    pub may_deliver_orders: bool,
}

impl Salvage {
    pub const KEY: &str = "declared";

    /// Waits for the registry for as long as it takes. An earlier declaration stands.
    pub async fn declare(&self, registry: &Registry) -> Result<(), Error> {
        registry.swap(Self::KEY, None, self).await.map(drop)
    }

    pub fn refusal() -> Error {
        Error::Invalid(
            "the cluster is read-only, since its logs may have gone back in time; move it to a new cluster \
             with `anabranch backup offline`, as \"A read-only cluster\" in the runbook says"
                .into(),
        )
    }
}

impl Record for Salvage {
    const FOLDER: &str = "salvage/";
    type Key = str;
}

/// Written by a host each time that it starts. It is how the controller finds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRecord {
    pub name: NodeName,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub address: Address,
    pub boot: BootId,
    /// How many containers it should have when no host is down.
    pub containers: u32,
    pub draining: bool,
}

impl Record for HostRecord {
    const FOLDER: &str = "hosts/";
    type Key = NodeName;
}

/// Written by a controller each time that it starts. It says where the controllers are, whether or not they run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerRecord {
    pub name: NodeName,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub address: Address,
}

impl Record for ControllerRecord {
    const FOLDER: &str = "controllers/";
    type Key = NodeName;
}

/// The last few processes that have had one name and address, newest first. See [`KnownBoots`](crate::KnownBoots).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boots(pub Vec<BootId>);

impl Record for Boots {
    const FOLDER: &str = "boots/";
    type Key = str;
}

/// The record of a node that an operator can drain.
pub trait Drainable: Record<Key = NodeName> {
    fn draining(&mut self) -> &mut bool;
}

impl Drainable for LogServerRecord {
    fn draining(&mut self) -> &mut bool {
        &mut self.draining
    }
}

impl Drainable for HostRecord {
    fn draining(&mut self) -> &mut bool {
        &mut self.draining
    }
}

/// A log. Only the owner named here writes it, except to become the owner.
///
/// The keepers have each version before the registry does, and an owner uses it only once both have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    pub owner: Owner,
    /// Of the other fields. A claim in the registry leaves it as it is.
    pub version: RecordVersion,
    /// Entries before this are truncated.
    pub start: Lsn,
    /// Where a takeover starts to replay.
    pub checkpoint: Lsn,
    /// The room that its servers keep for its next snapshot. It is here so that they know it when they start.
    pub snapshot_bytes: u64,
    /// The same for deletions. See [`GetReplicaStatus::deletions`](anabranch_wire::calls::log_server::Survey::deletions).
    pub deletions: u64,
    /// Oldest first. Each ends where the next begins, and the last is open. Empty only in a new log.
    pub ledgers: Vec<Ledger>,
    /// Only in the controller's log. Hosts compare them with the leaders that they have had.
    pub leaders: RecentLeaders,
}

impl LogRecord {
    /// Of a log that has no ledger yet.
    pub fn new(owner: Owner) -> Self {
        Self {
            owner,
            version: RecordVersion::default(),
            start: Lsn(0),
            checkpoint: Lsn(0),
            snapshot_bytes: 0,
            deletions: 0,
            ledgers: Vec::new(),
            leaders: RecentLeaders::default(),
        }
    }

    /// The controller's log has none until its first leader claims it.
    pub fn has_owner(&self) -> bool {
        self.owner.epoch > OwnerEpoch(0)
    }

    /// Every ledger but the open one, with those of its entries that are not truncated.
    pub fn closed_ledgers(&self) -> impl Iterator<Item = (&Ledger, Range<Lsn>)> {
        self.ledgers.windows(2).map(|pair| (&pair[0], pair[0].first.max(self.start)..pair[1].first))
    }

    /// The ledger that has the first of `entries`, which must not be truncated, and those of them that it has.
    pub fn first_ledger_of(&self, entries: Range<Lsn>) -> (&Ledger, Range<Lsn>) {
        let later = self.ledgers.partition_point(|ledger| ledger.first <= entries.start);
        let end = self.ledgers.get(later).map_or(entries.end, |next| next.first.min(entries.end));
        (&self.ledgers[later - 1], entries.start..end)
    }

    /// Every server that may hold part of the log, perhaps more than once.
    pub fn servers(&self) -> impl Iterator<Item = &NodeName> {
        self.ledgers.iter().flat_map(Ledger::servers)
    }

    pub fn log_start(&self) -> LogStart {
        LogStart {
            ledger: self.ledgers.first().map(|ledger| ledger.number).unwrap_or_default(),
            lsn: self.start,
        }
    }
}

impl Record for LogRecord {
    const FOLDER: &str = "logs/";
    type Key = LogId;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub epoch: OwnerEpoch,
    /// Drawn for each takeover, so that two who claim the same epoch can tell which of them got it.
    pub claim: BootId,
    pub node: NodeName,
    pub address: Address,
    /// Of the process that made the claim. Hosts and standbys take no other controller at that address for it.
    pub boot: BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub number: LedgerNumber,
    pub first: Lsn,
    /// 3 or 5. With fewer members than this, the rest are unbound.
    pub copies: usize,
    /// The servers that it was opened on.
    pub members: Vec<Member>,
    /// Other servers that a takeover or a repair has given copies to.
    pub stand_ins: Vec<NodeName>,
}

impl Ledger {
    /// Its members, then its stand-ins.
    pub fn servers(&self) -> impl Iterator<Item = &NodeName> {
        self.members.iter().map(|member| &member.server).chain(&self.stand_ins)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub server: NodeName,
    pub identity: Identity,
}
