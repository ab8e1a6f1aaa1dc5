//! What a host asks so that it can check a client's rights. The answers never change, since ids are never reused.

use anabranch_model::{SegmentId, StreamId, StreamName, TxnId};
use serde::{Deserialize, Serialize};

/// Which stream this is, or is part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Identify {
    Stream(StreamId),
    Segment(SegmentId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identified {
    pub name: StreamName,
    /// Some of its latest, which the host is likely to be asked about next.
    pub segments: Vec<SegmentId>,
}

/// The client that began a transaction, or `None` if a node did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOwner {
    pub txn: TxnId,
}
