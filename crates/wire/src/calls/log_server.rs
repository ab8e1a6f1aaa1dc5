//! What a log's owner asks of a log server.
//!
//! A server tells only of entries that are on its disk. It never says that it lacks one: it says what it holds
//! and who it is, and the owner judges what that is worth.

use std::ops::Range;
use std::time::Duration;

use anabranch_model::{
    Address, BootId, Checksum, Error, LedgerNumber, Lineage, LogId, Lsn, OwnerEpoch, Result,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::calls::keepers::{
    ChangeKeepers, GetKeeperStatus, InstallKeepers, KeepLog, KeeperStatus, Kept, Vote, VoteFromMemory,
    WatchKeeper,
};
use crate::rpc::Registration;

crate::service! {
    LogServerCall = 2 {
        1: Append -> Stored,
        2: WriteBack -> Stored,
        3: Fence -> Result<Tail, Superseded>,
        4: Read -> Vec<EntryInfo>,
        5: GetReplicaStatus -> ReplicaStatus,
        6: LimitWrites -> (),
        7: GetAcknowledged -> Lsn,
        8: Vouch -> bool,
        9: MakeMark -> MarkNumber,
        20: GetUnbrokenSince -> Option<OwnerEpoch>,
        21: SetUnbrokenSince -> (),
        22: FindNonce -> NonceSearch,
        23: GetRegistryFault -> Option<String>,
        30: AwaitScrub -> bool,
        40: KeepLog -> Kept,
        41: GetKeeperStatus -> Option<KeeperStatus>,
        42: ChangeKeepers -> Option<Vote>,
        43: InstallKeepers -> (),
        44: WatchKeeper -> (),
        45: VoteFromMemory -> Option<Vote>,
    }
}

/// Asks whether the server's registry has the nonce that a node has just written to its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNonce {
    pub node: Address,
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NonceSearch {
    /// The two share a registry, which has every mark that the server knows of.
    Found,
    /// The server's own registry answers, and is another one.
    Absent,
    /// The server has no registry that it trusts.
    Unknown,
}

/// Asks for the lowest value that this boot of the server has been given. Any other boot fails the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUnbrokenSince {
    pub boot: BootId,
    /// The server answers only if its own registry has this nonce for this controller.
    pub controller: Address,
    pub nonce: u64,
}

/// Has a server keep in memory the leader's epoch since which the cluster has run without a break.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetUnbrokenSince {
    /// Any other boot fails the call.
    pub boot: BootId,
    pub since: OwnerEpoch,
}

/// Has the server make a mark in the registry soon, even if it is idle. The reply is the last one that it
/// will require of any registry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MakeMark;

/// Asks whether the server has seen a process listed in the registry, for a node that cannot read that itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vouch(pub Registration);

/// The most that an entry's head and body may come to.
pub const MAX_ENTRY_BYTES: usize = 12 << 20;

/// Describes an entry. Its owner makes the checksums, and whoever receives or reads the bytes checks them.
///
/// An entry has two parts so that a takeover can replay the heads without reading the bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryInfo {
    pub lsn: Lsn,
    pub head_bytes: u32,
    pub body_bytes: u32,
    pub head_checksum: Checksum,
    pub body_checksum: Checksum,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub info: EntryInfo,
    pub head: Bytes,
    /// Empty, whatever `info` says, if only [`Parts::Heads`] were read.
    pub body: Bytes,
}

impl Entry {
    pub fn new(lsn: Lsn, head: Bytes, body: Bytes) -> Self {
        assert!(head.len() + body.len() <= MAX_ENTRY_BYTES, "an entry is over the limit");
        let info = EntryInfo {
            lsn,
            head_bytes: head.len() as u32,
            body_bytes: body.len() as u32,
            head_checksum: Checksum::of(&head),
            body_checksum: Checksum::of(&body),
        };
        Self { info, head, body }
    }

    /// Takes the entry that `info` describes off the front of `bytes`, if it is intact.
    pub fn split_from(info: EntryInfo, parts: Parts, bytes: &mut Bytes) -> Result<Self> {
        Error::require_size(
            "an entry",
            info.head_bytes as usize + info.body_bytes as usize,
            MAX_ENTRY_BYTES,
        )?;
        let mut take = |length: u32, checksum| match bytes.get(..length as usize) {
            Some(part) if Checksum::of(part) == checksum => Ok(bytes.split_to(length as usize)),
            _ => Err(Error::Damaged(format!("entry {} does not match its checksum", info.lsn))),
        };
        let head = take(info.head_bytes, info.head_checksum)?;
        let body = match parts {
            Parts::Heads => Bytes::new(),
            Parts::Whole => take(info.body_bytes, info.body_checksum)?,
        };
        Ok(Self { info, head, body })
    }

    pub fn bytes(&self) -> usize {
        self.head.len() + self.body.len()
    }
}

/// How deep into a server's disk budget a write may go. Nothing that frees room waits for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceClass {
    /// Events, and repairs. These stay out of the reserve.
    Data,
    /// Merges, seals and the controller's records. These may use a quarter of the reserve.
    Control,
    /// An administrator's changes, such as a deletion. These may use half of the reserve, and leave the rest for getting out again.
    Administration,
    /// What lets a log be truncated: tiering's records, snapshots and a takeover's copies. These may use it all.
    Reclaim,
}

/// The most that a server charges for an entry beyond its bytes, since it writes whole blocks and indexes each entry.
pub const ENTRY_CHARGE_BYTES: u64 = 4096;

/// A server's room for [`SpaceClass::Data`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// With the reserve. Unlike the total, it does not change with the logs' snapshots.
    pub budget_bytes: u64,
    /// An event of this size will find room sooner or later. A larger one might wait for ever.
    pub largest_event_bytes: u64,
    /// What is free for [`SpaceClass::Control`].
    pub control_bytes: u64,
    /// What is free for [`SpaceClass::Administration`].
    pub administration_bytes: u64,
    /// What the server's logs expect their snapshots to take, one of each.
    pub snapshot_bytes: u64,
}

impl LogSpace {
    /// What frees room is never held back for want of it.
    pub fn free_bytes_for(&self, class: SpaceClass) -> u64 {
        match class {
            SpaceClass::Data => self.free_bytes,
            SpaceClass::Control => self.control_bytes,
            SpaceClass::Administration => self.administration_bytes,
            SpaceClass::Reclaim => u64::MAX,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub boot: BootId,
    pub lineage: Lineage,
}

/// Counts the marks that a server has put in the registry, through all its boots and disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MarkNumber(pub u64);

/// What the registry has confirmed to a server. A registry that has less is stale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmedMarks {
    /// The server's own latest mark.
    pub own: MarkNumber,
    /// The sum of all servers' mark numbers.
    pub total: u64,
}

/// Adds the next entry to an open ledger. The call's body is the entry's head, then its body.
///
/// A server takes it only if it has every earlier entry of the ledger, so storing one vouches for them all.
/// A repeat is answered like the first, if it has the same sizes and checksums. Like [`Fence`], it fences all lower epochs of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub log: LogId,
    pub owner: OwnerEpoch,
    pub ledger: LedgerNumber,
    /// The boot that the ledger is bound to.
    pub boot: BootId,
    /// The ledger's first entry.
    pub first: Lsn,
    /// Every entry before this has been acknowledged. Kept with the entry.
    pub acknowledged: Lsn,
    pub space_class: SpaceClass,
    pub entry: EntryInfo,
}

/// Gives a server copies of entries, for a takeover or a repair. The call's body is each one's head and body.
///
/// It takes them whichever boot the ledger is bound to, and they may leave gaps. Like [`Fence`], it fences all
/// lower epochs of the log. Entries that are held already, or truncated, are skipped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteBack {
    pub log: LogId,
    pub owner: OwnerEpoch,
    pub ledger: LedgerNumber,
    /// The boot that the sender means. Any other answers [`Stored::Restarted`], since it may lack the copies before.
    pub boot: BootId,
    /// As in [`Append`].
    pub acknowledged: Lsn,
    pub space_class: SpaceClass,
    pub entries: Vec<EntryInfo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stored {
    /// Synced to disk.
    Durable(LogSpace),
    /// The log has a later owner.
    Fenced,
    /// The ledger is bound to another boot of this server.
    Restarted,
    /// An earlier entry is missing.
    Gap,
    /// There is no room at this space class.
    Full(LogSpace),
    /// It has a different entry under the same ledger and number, so the registry has let an epoch be used twice.
    Conflict,
}

/// Refuses all writes to `log` by epochs below `owner`, to any ledger, for the rest of the server's boot.
///
/// The reply waits until every write that was accepted before it is durable, and counts them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub log: LogId,
    pub owner: OwnerEpoch,
    pub ledger: LedgerNumber,
}

/// Asks for [`Tail::acknowledged`] without fencing. The ledger's entries before that are in the log for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAcknowledged {
    pub log: LogId,
    pub ledger: LedgerNumber,
}

/// A still later owner has fenced the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded;

/// What a server has of a fenced ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub identity: Identity,
    /// The server found damage when it started, so it may have had entries that it knows nothing of.
    pub damaged: bool,
    /// The entries that it can deliver, in order.
    pub held: Vec<Range<Lsn>>,
    /// It knows of no entry from here on. Damage and truncation shrink `held`, but never lower this.
    pub end: Lsn,
    /// The highest `acknowledged` that came with any entry.
    pub acknowledged: Lsn,
    pub confirmed: ConfirmedMarks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parts {
    Heads,
    Whole,
}

/// Reads consecutive entries from the start of `entries`. The reply's body is their `parts`, in order.
///
/// The reply stops before an entry that is not held intact, so it may be empty, and after the entry that takes
/// it to `max_bytes`. An entry that proves damaged is no longer held, so that a repair will replace it.
/// A server also stops at limits of its own, but never before the first entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub log: LogId,
    pub ledger: LedgerNumber,
    pub entries: Range<Lsn>,
    pub parts: Parts,
    pub max_bytes: u32,
}

/// Where a log now starts. Earlier ledgers, and earlier entries of any ledger, will never be read again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStart {
    pub ledger: LedgerNumber,
    pub lsn: Lsn,
}

/// Tells a server where a log starts, as the registry has it, and asks how it is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReplicaStatus {
    pub log: LogId,
    pub start: LogStart,
    /// About what the log's next snapshot will take, or 0 if the caller does not know. While the server holds any
    /// of the log it adds this to its reserve, since the log cannot be truncated without one.
    pub snapshot_bytes: u64,
    /// How many deletions the log may be ordered to record, if the caller knows its `snapshot_bytes`. They stay for as long
    /// as older events wait for storage. So the server keeps room for them, which only an administrator's calls may use.
    pub deletions: u64,
    /// Where each ledger after the first begins, if the caller is the owner. What a lower ledger has from there on was
    /// sent again under the later one, or given up, and will never be read.
    pub later_ledgers: Vec<LogStart>,
    /// The server first makes sure that its disk takes writes, and still has its files. That waits for the disk, so owners
    /// seldom ask it.
    pub checks_files: bool,
}

impl GetReplicaStatus {
    /// One that only asks.
    pub fn of(log: LogId) -> Self {
        Self {
            log,
            start: LogStart::default(),
            snapshot_bytes: 0,
            deletions: 0,
            later_ledgers: Vec::new(),
            checks_files: false,
        }
    }

    /// For a caller who may give up another copy on the strength of the answer.
    pub fn checked(log: LogId) -> Self {
        Self { checks_files: true, ..Self::of(log) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub identity: Identity,
    pub room: LogSpace,
    /// The highest epoch that has fenced the log during this boot, so that an idle owner learns of its successor.
    pub fence: OwnerEpoch,
    /// In order.
    pub held: Vec<(LedgerNumber, Range<Lsn>)>,
    /// The log keeps old journal files from being reused. Truncating it at this entry would release them.
    pub pinned_before: Option<Lsn>,
    pub confirmed: ConfirmedMarks,
    /// The log's latest ledger here, and its [`Tail::acknowledged`].
    pub latest: Option<(LedgerNumber, Lsn)>,
    pub scrub: ScrubReport,
}

/// How the search for damage stands, in a journal or among a container's objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubReport {
    /// How long ago the last whole pass began, so that all which was stored then has been read since. `None` until this
    /// process has made one.
    pub age: Option<Duration>,
    /// Since the log server started, or the container was taken over.
    pub running_for: Duration,
    /// The entries that it has found damaged in that time, or the objects that still are.
    pub damaged: u64,
}

impl ScrubReport {
    /// Before the first pass has ended, it is only known to be at least this.
    pub fn unchecked_for(&self) -> Duration {
        self.age.unwrap_or(self.running_for)
    }
}

/// Tells one operator's wait from another. Its client draws it at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitId(pub u64);

/// Has the server read its whole journal back, quickly, unless it has begun to since it first heard of this wait.
///
/// It soon replies whether that has ended. It then no longer holds what was damaged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AwaitScrub(pub WaitId);

/// Why the server lacks the registry, if it does. It answers from what it has seen, and asks the registry nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRegistryFault;

/// For an operator: caps the rate at which a server writes its journal, until it restarts. Reads are not capped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LimitWrites {
    /// 0 holds all writes back, and `None` lifts the cap.
    pub bytes_per_second: Option<u64>,
}
