//! Transactions.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{
    AbortReason, CommitNumber, ContainerId, Error, Offset, OrderNumber, PartName, Participant, Position,
    SegmentId, ShadowPart, Timestamp, TxnId,
};
use serde::{Deserialize, Serialize};

use super::{Attempt, Membership, RequestId};
use crate::voucher::{Voucher, WritePermit};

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
    /// It gets its vouchers only as it commits, as Kafka's do. So a rotation of the key spares it until it has a receipt.
    pub outlasts_keys: bool,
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
    /// Goes with each append. Only the bearer of a token gets one.
    pub permit: WritePermit,
}

/// Makes the transaction time out `timeout` from now, unless this or a later request has renewed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub request_id: RequestId,
    pub txn: TxnId,
    pub timeout: Duration,
}

/// All that one participant adds to a transaction. Its first receipt is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub participant: Participant,
    /// The length of its shadow of each segment that it wrote to, all acknowledged.
    pub shadows: Vec<(SegmentId, Offset)>,
    pub detours: Vec<Detour>,
    pub advances: Vec<Advance>,
    /// The last order that each container had accepted when it acknowledged. It shows a leader that cannot reach those
    /// containers whether its own log has gone back. A false one holds up only this receipt, so no voucher covers it.
    pub obeyed: Vec<(ContainerId, OrderNumber)>,
}

/// A later part of a shadow, all acknowledged, whose events follow those of the parts before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Detour {
    pub origin: SegmentId,
    pub part: ShadowPart,
    pub holder: ContainerId,
    pub length: Offset,
}

impl Receipt {
    /// The segments that it has events for, some perhaps more than once.
    pub fn origins(&self) -> impl Iterator<Item = SegmentId> {
        self.shadows.iter().map(|&(origin, _)| origin).chain(self.detours.iter().map(|detour| detour.origin))
    }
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
    /// The sum of those for the receipt's shadows and detours. A wrong one aborts the transaction.
    pub voucher: Voucher,
}

/// Hands in a receipt, closes joining, and commits once every participant has handed one in. Any number of
/// participants may call it.
///
/// The answer is the commit's number, or `Error::Aborted`, or `Error::Forgotten`. It comes once the decision is durable,
/// and no later write can overtake the commit. In a stream that writers use outside transactions, that takes its merges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub txn: TxnId,
    pub receipt: Option<Receipt>,
    /// As in [`HandIn`].
    pub voucher: Voucher,
    /// If it is undecided and any other number have joined, counting the one that began it, it is aborted. Without a
    /// receipt, so it is if its parts cannot be told apart, and only a repeat may leave this out.
    pub participants: Option<u32>,
}

impl Commit {
    /// The refusal of a first commit that has neither a receipt nor a count.
    pub fn expects_nothing(txn: TxnId) -> Error {
        Error::Invalid(format!(
            "a part of transaction {txn} may be missing, so its commit must say which it expects; give --parts or \
             --writes, or in a program `parts` or `participants`"
        ))
    }
}

/// Says which part of the transaction a participant writes. If another has that name, the transaction is aborted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamePart {
    pub txn: TxnId,
    pub participant: Participant,
    pub name: PartName,
}

/// As [`Commit`] without a receipt. If it is undecided, it is aborted unless those who have joined have just these names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitParts {
    pub txn: TxnId,
    pub parts: BTreeSet<PartName>,
}

/// As [`Commit`], and then as [`Begin`] if that has been decided as committed, which saves a worker a call and a log write.
///
/// The answer lacks the new transaction if the decision had to wait, or if `next` would have been refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitAndBegin {
    pub commit: Commit,
    pub next: Begin,
}

/// Answered as [`Commit`] is, but only once all of the transaction has been merged. It changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitMerges {
    pub txn: TxnId,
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
    /// A commit has been asked for, and is not decided. It may wait for other participants, and may still be aborted.
    Preparing,
    /// It is decided, and cannot be aborted, but its commit cannot be answered yet. Only [`ListTxns`] says this, since
    /// [`GetOutcome`] waits for the rest.
    Committing,
    Committed(CommitNumber),
    Aborted(AbortReason),
    Forgotten,
}

/// The transactions that are neither aborted nor merged everywhere.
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

/// Gives up those pieces of a committed transaction that containers now report as unreadable. It is refused if there are none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveUpPieces {
    pub request_id: RequestId,
    pub txn: TxnId,
}
