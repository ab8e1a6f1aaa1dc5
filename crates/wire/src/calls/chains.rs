//! Appends that are stored only if nothing else has been added to their *chain* since their sender last looked.
//!
//! A segment keeps one number for each chain, its *link*, which is 0 at first. A Kafka listener has a chain for each
//! partition. It never uses a link twice, so no late copy of an append can be stored.

use anabranch_model::{ContainerId, Offset, SegmentId};
use serde::{Deserialize, Serialize};

/// Of one segment. They are numbered from 0.
pub const MAX_CHAINS: u16 = 4096;

/// It is stored if the segment is not sealed and the chain's link is `previous`. The link then becomes `link`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chained {
    pub chain: u16,
    pub previous: u64,
    pub link: u64,
    /// Its producer can send no more until this is answered, so nothing is gained by waiting for the beat.
    pub is_urgent: bool,
}

/// Only for nodes. The answer tells of durable state, as it was at some time after the call arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetChainEnd {
    pub no_relay: bool,
    pub container: ContainerId,
    pub segment: SegmentId,
    pub chain: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainEnd {
    pub link: u64,
    /// Of the whole segment.
    pub length: Offset,
    pub is_sealed: bool,
}
