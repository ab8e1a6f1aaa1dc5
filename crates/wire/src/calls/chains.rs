//! Appends that are stored only if nothing else has been added to their *chain* since their sender last looked.
//!
//! A segment keeps one number for each chain, its *link*, which is 0 at first. A Kafka listener has a chain for each
//! partition. It never uses a link twice, so no late copy of an append can be stored.
//!
//! A transaction's shadow has chains of its own, which last until the transaction has ended. So any listener can go on where
//! another left off, and any can [close](CloseShadows) the shadow and make the receipt.

use anabranch_model::{
    ContainerId, Offset, OrderNumber, Participant, SegmentId, ShadowId, ShadowPart, TxnId,
};
use serde::{Deserialize, Serialize};

use crate::voucher::Voucher;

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
    /// It goes to the segment's [shadow](chained_shadow) in this transaction. A seal does not stop that, but a close does.
    pub txn: Option<TxnId>,
}

/// The shadow that chained appends go to. It is that of the participant who began the transaction.
pub fn chained_shadow(txn: TxnId, origin: SegmentId) -> ShadowId {
    ShadowId { txn, origin, participant: Participant(0), part: ShadowPart(0) }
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

/// Only for nodes. Makes a transaction's [chained shadows](chained_shadow) of these segments take no more appends, whether
/// or not they have had any. It may be repeated, and has the same answer until the transaction is decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseShadows {
    pub no_relay: bool,
    pub container: ContainerId,
    pub txn: TxnId,
    pub segments: Vec<SegmentId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedShadows {
    /// One for each segment. It is `None` if the transaction has ended, or the segment is gone.
    pub shadows: Vec<Option<ClosedShadow>>,
    /// The last order that the container has accepted, for the receipt.
    pub obeyed: OrderNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedShadow {
    pub length: Offset,
    pub voucher: Voucher,
    /// Of each chain that has had an append.
    pub links: Vec<(u16, u64)>,
}
