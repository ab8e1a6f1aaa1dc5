//! Every way in which a request can fail, and what each means for the caller.

use serde::{Deserialize, Serialize};

use crate::{
    Address, AtQuota, ClusterId, ContainerId, GroupName, MemberName, Offset, Resource, SegmentId, StreamName,
    TxnId,
};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// Nothing happened, and the same request may succeed later.
    NotApplied,
    /// Nothing happened, and the same request will never succeed.
    Refused,
    /// The request may or may not have taken effect.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("cannot reach {address} ({reason}); check that it is running, then try again")]
    Unreachable { address: Address, reason: String },
    #[error("{0}; try again")]
    Unavailable(String),
    #[error("this controller does not lead; try another")]
    NotLeader,
    #[error("container {0} is not served here at present; try again")]
    NotOwner(ContainerId),
    #[error("the log has room for appends of at most {limit_bytes} bytes at present; try again")]
    NoRoom { limit_bytes: u64 },
    #[error("the stream is being throttled; try again")]
    Throttled,

    #[error("lost the connection to {address} ({reason}); the request may have taken effect")]
    ConnectionLost { address: Address, reason: String },
    #[error("{0}; the request may have taken effect")]
    Interrupted(String),

    #[error("{0}")]
    Invalid(String),
    #[error("malformed data: {0}")]
    Malformed(String),
    #[error("damaged data: {0}")]
    Damaged(String),
    #[error("{what} of {bytes} bytes is over the limit of {limit_bytes}")]
    TooLarge { what: String, bytes: u64, limit_bytes: u64 },
    #[error(
        "{what} has version {found}, but this build supports version {supported}; run matching releases: {}",
        version_advice(*.found > *.supported)
    )]
    WrongVersion { what: String, found: u32, supported: u32 },
    #[error("{what} belongs to cluster {found}, not to cluster {expected}; check its path or address")]
    WrongCluster { what: String, found: ClusterId, expected: ClusterId },
    #[error("{0} does not exist")]
    NotFound(String),
    #[error("there is no stream named {0}; create it first")]
    UnknownStream(StreamName),
    #[error("a stream named {0} exists already")]
    StreamExists(StreamName),
    #[error(
        "segment {segment} has been truncated at offset {head}; a reader must start again from the stream's head, and a stage \
         or a sink must be stopped and reset, as by `anabranch group reset GROUP --to head`"
    )]
    Truncated { segment: SegmentId, head: Offset },
    #[error("transaction {txn} was aborted ({reason}), and nothing of it will appear; do its work again")]
    Aborted { txn: TxnId, reason: AbortReason },
    #[error("it is too late to change transaction {0}, which has committed or may yet; ask for its outcome")]
    Closed(TxnId),
    #[error("{member} has left group {group}, or been replaced; stop, or join again")]
    Replaced { group: GroupName, member: MemberName },
    #[error(
        "this writer has been forgotten; open it again to start afresh, and replay nothing that it has written"
    )]
    WriterForgotten,
    #[error("{0} is too old to check, and may have taken effect; read the stream to find out")]
    Forgotten(String),
    #[error(
        "a later request has changed the same thing, so this one never will; make it again if it is still wanted"
    )]
    Superseded,
    #[error("{0} took effect, but the stream has since been deleted")]
    Undone(String),
    #[error(
        "{0} may have taken effect, but the same thing has been changed since; look at it before you ask again"
    )]
    Overtaken(String),
    #[error("access denied: {0}")]
    Denied(String),
    #[error(
        "this client is at its quota of {limit} for {resource}; free some, or have an administrator raise it with \
         `anabranch client quota`"
    )]
    OverQuota { resource: Resource, limit: u64 },
    #[error(
        "the cluster has no more {resource} to spare of the {limit} that all its clients share; free some, or have \
         an administrator find who holds them with `anabranch client show`"
    )]
    ClusterFull { resource: Resource, limit: u64 },
    #[error(
        "transaction {txn} can never commit ({reason}), though the store could not be told and may call it open until \
         it times out; do its work again"
    )]
    GivenUp { txn: TxnId, reason: AbortReason },
    /// What was asked for exists, but its bytes are missing or archived until an operator restores them.
    #[error("unreadable data: {0}")]
    Unreadable(String),
    /// A host's word that it cannot reach a leader, with the likeliest cause that it knows.
    #[error("no leader answers ({0}); try again")]
    NoLeader(String),
    /// A reader has come to a [`LOSS_MARKER`](crate::LOSS_MARKER). It goes on once an operator has accepted the loss.
    #[error(
        "damaged data: at offset {offset} of segment {segment}, some of a transaction's events were damaged before \
         they could be merged, and have been given up; `anabranch stream accept-loss` lets readers go on"
    )]
    EventsLost { segment: SegmentId, offset: Offset },
    #[error("{0}; force the request if you mean that")]
    InUse(String),
    /// Its routes are probably old too, since news of moves does not reach it.
    #[error("this host cannot reach most of the others; try another")]
    CutOff,
    /// Why a node has ended, which can go on only under a new boot. No call is answered with it.
    #[error("this node must restart, since {0}")]
    MustRestart(String),
    #[error(
        "this generation of the writer was lost in a restore, with all its events; open the writer without a \
         generation, save the new one, and replay them under that, unless that has been done"
    )]
    WriterLost,
    /// A client that knows of topics asks again in another way, so only an older one shows this.
    #[error(
        "{0} is a Kafka topic, which a client from before release 0.4.0 would misread; upgrade the client"
    )]
    IsTopic(StreamName),
    #[error(
        "a restore has locked this writer's name, which may have been forgotten or used again since the backup. With a \
         client of release 0.4.0 or later, open it with the generation that it wrote in, replay its events, and only then \
         forget it, by that generation. If the name was never reused, unlock it with `anabranch writer unlock`, \
         `unlock_writer` or a POST to .../writer/unlock. To give up its replay, forget it with force"
    )]
    WriterLocked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AbortReason {
    #[error("a participant asked for that")]
    Requested,
    #[error("it timed out")]
    TimedOut,
    #[error("a receipt did not match what was written")]
    FalseReceipt,
    #[error("a member that joined it left its group, or was replaced")]
    MemberReplaced,
    #[error("a position did not start at its group's committed one, or was not its member's to move")]
    PositionConflict,
    #[error("a stream that it wrote to was deleted")]
    StreamDeleted,
    #[error("it is in too many pieces; use fewer participants or segments")]
    TooManyPieces,
    #[error("it needs more {0} than its client's quota or the cluster allows; see `anabranch client quota`")]
    OverQuota(Resource),
    #[error("an administrator freed all that its client held")]
    ClientFreed,
    #[error("an administrator replaced the key that its writes were vouched for with")]
    KeyRotated,
    #[error(
        "a part came twice, or its commit expected other parts or another number of participants; parts that share a \
         stream, or that are empty, need names"
    )]
    WrongParticipants,
    #[error("a participant's events were not acknowledged within its deadline for writes")]
    WriteDeadline,
    #[error("a segment that it wrote to is gone, with its stream or because it was replaced long ago")]
    SegmentGone,
    #[error("it wrote to the state of a group, which only that group's workers may do")]
    ForeignState,
    /// Only a client gives this reason, and the next.
    #[error("one of its writes failed, was cancelled or was never awaited")]
    WriteFailed,
    #[error("so long ago that the store has forgotten why")]
    Forgotten,
}

fn version_advice(is_too_old: bool) -> &'static str {
    match is_too_old {
        true => "this program is too old, so upgrade it",
        false => "this program is too new, so use an older one, or upgrade the rest one release at a time",
    }
}

impl Error {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Unreachable { .. }
            | Self::Unavailable(_)
            | Self::NotLeader
            | Self::NoLeader(_)
            | Self::CutOff
            | Self::NotOwner(_)
            | Self::NoRoom { .. }
            | Self::Throttled => ErrorKind::NotApplied,
            Self::ConnectionLost { .. }
            | Self::Interrupted(_)
            | Self::Forgotten(_)
            | Self::Undone(_)
            | Self::Overtaken(_) => ErrorKind::Unknown,
            Self::Invalid(_)
            | Self::Malformed(_)
            | Self::Damaged(_)
            | Self::Unreadable(_)
            | Self::InUse(_)
            | Self::MustRestart(_)
            | Self::EventsLost { .. }
            | Self::TooLarge { .. }
            | Self::WrongVersion { .. }
            | Self::WrongCluster { .. }
            | Self::NotFound(_)
            | Self::UnknownStream(_)
            | Self::StreamExists(_)
            | Self::Truncated { .. }
            | Self::Aborted { .. }
            | Self::GivenUp { .. }
            | Self::Closed(_)
            | Self::Replaced { .. }
            | Self::WriterForgotten
            | Self::WriterLost
            | Self::IsTopic(_)
            | Self::WriterLocked
            | Self::Superseded
            | Self::Denied(_) => ErrorKind::Refused,
            Self::OverQuota { resource, .. } | Self::ClusterFull { resource, .. } => {
                match resource.info().at_quota {
                    AtQuota::Retry => ErrorKind::NotApplied,
                    AtQuota::Refuse => ErrorKind::Refused,
                }
            }
        }
    }

    /// Whether trying again is pointless.
    pub fn is_refusal(&self) -> bool {
        self.kind() == ErrorKind::Refused
            || matches!(self, Self::Forgotten(_) | Self::Undone(_) | Self::Overtaken(_))
    }

    /// This error as it is true of a request of which another copy, or another part, may have taken effect or may yet.
    ///
    /// Most errors say nothing of that, and become unknown outcomes. The exceptions are the store's final word on what
    /// every copy does: it gives them only after it has looked for an earlier one, and they hold for good.
    #[must_use]
    pub fn in_doubt(self) -> Self {
        match self {
            Self::Aborted { .. }
            | Self::Closed(_)
            | Self::Replaced { .. }
            | Self::StreamExists(_)
            | Self::Superseded => self,
            _ if self.kind() == ErrorKind::Unknown => self,
            _ => Self::Interrupted(self.reason()),
        }
    }

    /// This error as it is true of a request that can have changed nothing, since it only reads or was never sent.
    #[must_use]
    pub fn without_effect(self) -> Self {
        match self.kind() {
            ErrorKind::Unknown => Self::Unavailable(self.reason()),
            ErrorKind::NotApplied | ErrorKind::Refused => self,
        }
    }

    /// The message without its advice on trying again. Quote this in another error, whose advice may be the opposite.
    pub fn reason(&self) -> String {
        let message = self.to_string();
        match message.rsplit_once("; ") {
            Some((reason, _advice)) if self.kind() != ErrorKind::Refused => reason.into(),
            _ => message,
        }
    }

    pub fn require_size(what: &str, bytes: usize, limit_bytes: usize) -> Result<()> {
        if bytes > limit_bytes {
            return Err(Self::TooLarge {
                what: what.into(),
                bytes: bytes as u64,
                limit_bytes: limit_bytes as u64,
            });
        }
        Ok(())
    }
}
