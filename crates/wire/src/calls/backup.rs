//! What a backup asks of hosts. It takes the admin right to all streams. Any host relays what is not its own.

use std::ops::Range;

use anabranch_model::{
    Checksum, ClientId, ContainerId, Gap, Offset, SegmentId, StreamId, Timestamp, WriterGeneration,
    WriterName,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::events::Stretch;
use super::registry::Versioned;
use crate::input_digest::RecordedInputs;
use crate::used_numbers::{Series, UsedNumbers};

crate::service! {
    BackupCall = 20 {
        1: CopyEvents -> CopiedEvents,
        2: FollowWriters -> WriterNews,
        3: GetAccess -> Access,
        4: GetControllerSeed -> Bytes,
        5: GetControllerSeedPart -> Bytes,
        6: GetKnownAccess -> Option<KnownAccess>,
    }
}

/// Asks for the first few megabytes of `range`, which must lie before a cut. The reply's body has the bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyEvents {
    pub no_relay: bool,
    pub container: ContainerId,
    /// It may be one that [`WriterEvent::Pages`] has named.
    pub segment: SegmentId,
    pub range: Range<Offset>,
    /// The call is refused if the segment has other bytes just before the range, as after a start from old disks.
    pub follows: Option<TailDigest>,
}

/// Of the last bytes that have been copied of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailDigest {
    pub bytes: u16,
    pub checksum: Checksum,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopiedEvents {
    /// They follow each other from the start of the range. Each begins with an event.
    pub stretches: Vec<Stretch>,
    /// None of the events has a later time. For an empty range, none of those before it has.
    pub latest: Timestamp,
}

/// Reads a *feed*: what a container knew of its named writers when the feed began, and then all that they have done.
///
/// A feed is only in its owner's memory. If it is gone, the call fails with `Error::NotFound`, and the backup begins another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowWriters {
    pub no_relay: bool,
    pub container: ContainerId,
    /// Drawn at random by the caller, which has one feed in each container.
    pub follower: u64,
    /// With `None` a new feed begins. All that lies before this is dropped.
    pub from: Option<FeedPosition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPosition {
    /// Drawn by the container, so that a late copy of a first call cannot begin the same feed again.
    pub feed: u64,
    pub events: u64,
}

/// It tells only of what is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriterNews {
    pub events: Vec<WriterEvent>,
    pub next: FeedPosition,
    /// Otherwise it has all that happened before the call arrived.
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterEvent {
    Writer(WriterLife, WriterFact),
    /// The bytes of a hidden segment that held old numbers when the feed began.
    Pages {
        stream: StreamId,
        segment: SegmentId,
        range: Range<Offset>,
    },
    /// What an earlier restore has skipped.
    Gap(Gap),
}

/// No name has this hash.
const NO_NAME: WriterName = WriterName([0; 16]);

impl WriterEvent {
    /// Says that the container has issued every generation below `next`, so those that the feed lacks are over. It takes
    /// a form that release 0.2.0 saves, and passes over.
    pub fn issued(next: WriterGeneration) -> Self {
        Self::Writer(
            WriterLife { stream: StreamId(0), name: NO_NAME, generation: next },
            WriterFact::EarlierForgotten,
        )
    }

    pub fn as_issued(&self) -> Option<WriterGeneration> {
        let Self::Writer(life, _) = self else { return None };
        (*self == Self::issued(life.generation)).then_some(life.generation)
    }
}

/// One generation of a name in one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterLife {
    pub stream: StreamId,
    pub name: WriterName,
    pub generation: WriterGeneration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterFact {
    Registered(ClientId),
    /// Its numbers when the feed began. They include some that the writer has said are stored in other containers.
    Used {
        numbers: Box<UsedNumbers>,
        /// In the format of a container's log.
        old_numbers: Bytes,
    },
    /// The numbers of one append, and no others. Its events end at `end`.
    Stored {
        segment: SegmentId,
        end: Offset,
        numbers: Vec<Series>,
    },
    Enlisted(ContainerId, SegmentId),
    Inputs(RecordedInputs),
    /// Every earlier generation has been forgotten.
    EarlierForgotten,
    /// It lies in a gap, but that restore did not lose it.
    BackedUp,
    /// An earlier restore has locked it, and no one had unlocked it when the feed began.
    Locked,
    Unlocked,
}

impl WriterFact {
    /// Stands for a fact that another release lacks. Inputs of version 0 say nothing.
    pub fn nothing() -> Self {
        Self::Inputs(RecordedInputs::default())
    }
}

/// Asks for the registry's records of tokens and quotas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAccess {
    /// The digest that came with those that the caller has.
    pub known: Option<Checksum>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Access {
    Insecure,
    Unchanged,
    Records { digest: Checksum, records: AccessRecords },
}

/// Each with its key, as the registry stores them. Tokens are only hashes there.
pub type AccessRecords = Vec<(String, Bytes)>;

/// Asks for the tokens and quotas as one host last heard of them. It needs no registry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetKnownAccess {
    /// A host whose digest is among these sends nothing.
    pub known: Vec<Checksum>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownAccess {
    pub digest: Checksum,
    pub tokens: AccessRecords,
    pub quotas: Option<Versioned<Bytes>>,
}

/// Only for the first leader of a restored cluster, which cannot reach long-term storage itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetControllerSeed;

/// A part of the seed by its number. [`GetControllerSeed`] gives part 0, and the first short part is the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetControllerSeedPart(pub u32);

impl GetControllerSeedPart {
    pub const BYTES: usize = 24 << 20;
}
