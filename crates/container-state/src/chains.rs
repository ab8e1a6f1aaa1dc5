//! Chained appends, each of which is stored only if it follows the last of its chain.
//!
//! A segment keeps its chains' links until it is sealed. They need not expire, since there are few. A restored segment has
//! none, and its listeners ask before they append. A shadow's go with the sweep that follows its transaction's end.

use std::collections::BTreeMap;

use anabranch_model::{ClientId, Error, Offset, Result, SegmentId, Sequence, TxnId};
use anabranch_wire::calls::events::{
    ChainEnd, Chained, ClosedShadow, MAX_CHAINS, Mark, Outcome, chained_shadow,
};
use serde::{Deserialize, Serialize};

use super::append::AppendDecision;
use super::{Record, State, Target};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ShadowChains {
    pub links: BTreeMap<u16, u64>,
    pub is_closed: bool,
}

impl State {
    pub fn chain_end(&self, id: SegmentId, chain: u16) -> Result<ChainEnd> {
        let segment = self.segment(id)?;
        let link = segment.links.get(&chain).copied().unwrap_or(0);
        Ok(ChainEnd { link, length: segment.length, is_sealed: segment.is_sealed() })
    }

    /// With whether it is final.
    fn link_in_shadow(&self, txn: TxnId, segment: SegmentId, chain: u16) -> (u64, bool) {
        let chains = self.shadow_chains.get(&(txn, segment));
        let link = chains.and_then(|it| it.links.get(&chain).copied()).unwrap_or(0);
        (link, chains.is_some_and(|it| it.is_closed) || self.open_transactions.has_ended(txn))
    }

    pub(super) fn judge_chained(
        &self,
        segment: SegmentId,
        client: ClientId,
        append: Chained,
    ) -> Result<AppendDecision> {
        let Chained { chain, previous, link, txn, .. } = append;
        if chain >= MAX_CHAINS || [0, previous].contains(&link) {
            return Err(Error::Invalid(
                "a chained append needs a chain within the limit, and a new link".into(),
            ));
        }
        let (mut end, mut target) = (self.chain_end(segment, chain)?, Target::Chain { segment, chain, link });
        if let Some(txn) = txn {
            (end.link, end.is_sealed) = self.link_in_shadow(txn, segment, chain);
            target = Target::ShadowChain { txn, segment, client, chain, link };
        }
        let stored = !end.is_sealed && end.link == previous;
        let sequence = Sequence(if stored { link } else { end.link });
        Ok(AppendDecision {
            record: stored.then(|| target.in_log()),
            outcome: Outcome::Mark(Mark { sequence, sealed: end.is_sealed, stored, counter: None }),
        })
    }

    /// Gives no record if none of them is open. It fails if one of the segments has yet to be created.
    pub fn admit_close(&self, txn: TxnId, segments: &[SegmentId]) -> Result<Option<Record>> {
        let mut open = Vec::new();
        for &segment in segments {
            match self.segment(segment) {
                Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
                Ok(_) => open.extend((!self.link_in_shadow(txn, segment, 0).1).then_some(segment)),
            }
        }
        Ok((!open.is_empty()).then_some(Record::CloseShadows { txn, segments: open }))
    }

    pub(super) fn close_shadows(&mut self, txn: TxnId, segments: Vec<SegmentId>) {
        for segment in segments {
            self.shadow_chains.entry((txn, segment)).or_default().is_closed = true;
        }
    }

    /// The container adds the voucher.
    pub fn closed_shadow(&self, txn: TxnId, segment: SegmentId) -> Option<ClosedShadow> {
        self.segment(segment).ok()?;
        let chains = self.shadow_chains.get(&(txn, segment)).filter(|it| it.is_closed)?;
        Some(ClosedShadow {
            length: Offset(self.shadow(chained_shadow(txn, segment)).map_or(0, |run| run.length)),
            voucher: Default::default(),
            links: chains.links.iter().map(|(chain, link)| (*chain, *link)).collect(),
        })
    }
}
