//! Identities and counters. Each is a type of its own, so that one cannot stand in for another.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }
    };
}

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        id!($(#[$doc])* $name($inner), "{}");

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    };
}

/// A counter whose differences mean something.
macro_rules! measure {
    ($(#[$doc:meta])* $name:ident) => {
        counter!($(#[$doc])* $name(u64));

        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, distance: u64) -> Self {
                Self(self.0 + distance)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, distance: u64) {
                self.0 += distance;
            }
        }

        impl Sub for $name {
            type Output = u64;
            fn sub(self, earlier: Self) -> u64 {
                self.0.checked_sub(earlier.0).expect("a distance is never negative")
            }
        }
    };
}

id!(
    /// Drawn at random when a cluster's registry is first used. Disks and connections carry it.
    ClusterId(u64),
    "{:016x}"
);
id!(
    /// Drawn at random each time a node starts.
    BootId(u64),
    "{:016x}"
);
id!(
    /// Names a log server's unbroken history. It survives a restart only if the disk is undamaged and
    /// has reached the position that the server last noted in the registry.
    Lineage(u64),
    "{:016x}"
);
id!(
    /// The start of the hash of a client's name, for where the name would take too much room.
    ClientId(u64),
    "{:016x}"
);
id!(
    /// The start of a token's hash. It is no secret.
    TokenId(u64),
    "{:016x}"
);
id!(
    /// Drawn at random each time that a named writer is opened.
    OpeningId(u64),
    "{:016x}"
);
counter!(
    /// Raised by each takeover of a log. It has nothing to do with a stream's [`Epoch`].
    OwnerEpoch(u64)
);
counter!(
    /// A ledger's number within its log.
    LedgerNumber(u64)
);

impl LedgerNumber {
    /// No other owner can use the number. Each counts from a random start, so nor does the same epoch's in another history.
    pub fn new(owner: OwnerEpoch, nth: u32) -> Self {
        Self(owner.0 << 32 | u64::from(nth))
    }

    pub fn owner(self) -> OwnerEpoch {
        OwnerEpoch(self.0 >> 32)
    }
}

measure!(
    /// An entry's number within its log. Numbers run on from one ledger to the next, without gaps.
    Lsn
);
counter!(ContainerId(u32));
counter!(
    /// Never used twice, even for a stream that takes a deleted one's name.
    StreamId(u64)
);
counter!(
    /// Unique in the cluster. A segment's id is higher than those of all its predecessors.
    SegmentId(u64)
);
counter!(
    /// Raised by each scale of a stream.
    Epoch(u64)
);
measure!(
    /// A distance in bytes from the start of a segment or a shadow.
    Offset
);
counter!(
    /// A writer's own number for an event. The first is 1, so 0 is the mark of a writer with no events.
    Sequence(u64)
);
counter!(
    /// Transactions are numbered in the order in which they begin.
    TxnId(u64)
);
counter!(
    /// One of a transaction's writers. The one that began it is 0.
    Participant(u32)
);
counter!(
    /// Counts a participant's shadows of one segment. The first, 0, lies beside the segment, and the rest are detours.
    ShadowPart(u32)
);
counter!(
    /// A transaction's place in the one order of all commits.
    CommitNumber(u64)
);
counter!(
    /// An order's place in its container's queue. The first is 1.
    OrderNumber(u64)
);
counter!(
    /// Raised each time that a member joins a reader group.
    Generation(u64)
);
counter!(
    /// One life of a named writer, from its first opening until it is forgotten. Each is higher than the last.
    WriterGeneration(u64)
);
counter!(
    /// Raised each time that a container registers or forgets a named writer.
    WritersRevision(u64)
);
counter!(
    /// Administrative requests are numbered in the order in which they begin. The first is 1.
    RequestNumber(u64)
);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogId {
    Controller,
    Container(ContainerId),
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Controller => f.write_str("controller"),
            Self::Container(id) => write!(f, "container-{id}"),
        }
    }
}

impl FromStr for LogId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.strip_prefix("container-").map(str::parse) {
            Some(Ok(number)) => Ok(Self::Container(ContainerId(number))),
            None if text == "controller" => Ok(Self::Controller),
            _ => Err(Error::Invalid(format!("{text:?} is not a log: write controller, or container-N"))),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum WriterId {
    /// Drawn at random. Its marks expire when it has long been idle.
    Anonymous([u8; 16]),
    /// Its marks stay until it is forgotten, since it may replay its outbox at any time.
    Named(WriterName, WriterGeneration),
}

/// The hash of a writer's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterName(pub [u8; 16]);

impl WriterName {
    pub fn of(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(name.as_bytes()).to_le_bytes())
    }
}

/// Who made a call. The default stands for a node, and for every client of a cluster without security.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallerId {
    pub client: ClientId,
    pub token: TokenId,
}

/// What one participant of a transaction wrote for one segment.
///
/// The order of these is the order in which pieces are merged: older segments first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShadowId {
    pub txn: TxnId,
    /// The segment that it was written for.
    pub origin: SegmentId,
    pub participant: Participant,
    pub part: ShadowPart,
}

impl ShadowId {
    /// A detour lies in any container that was quicker than its segment's own.
    pub fn is_detour(self) -> bool {
        self.part > ShadowPart(0)
    }
}
