//! Chained appends, each of which is stored only if it follows the last of its chain.
//!
//! A segment keeps its chains' links until it is sealed. They need not expire, since there are few. A restored segment has
//! none, and its listeners ask before they append.

use anabranch_model::{Error, Result, SegmentId, Sequence};
use anabranch_wire::calls::events::{ChainEnd, Chained, MAX_CHAINS, Mark, Outcome};

use super::append::AppendDecision;
use super::{State, Target};

impl State {
    pub fn chain_end(&self, id: SegmentId, chain: u16) -> Result<ChainEnd> {
        let segment = self.segment(id)?;
        let link = segment.links.get(&chain).copied().unwrap_or(0);
        Ok(ChainEnd { link, length: segment.length, is_sealed: segment.is_sealed() })
    }

    pub(super) fn judge_chained(&self, segment: SegmentId, append: Chained) -> Result<AppendDecision> {
        let Chained { chain, previous, link, .. } = append;
        if chain >= MAX_CHAINS || [0, previous].contains(&link) {
            return Err(Error::Invalid(
                "a chained append needs a chain within the limit, and a new link".into(),
            ));
        }
        let end = self.chain_end(segment, chain)?;
        let stored = !end.is_sealed && end.link == previous;
        let sequence = Sequence(if stored { link } else { end.link });
        Ok(AppendDecision {
            record: stored.then(|| Target::Chain { segment, chain, link }.in_log()),
            outcome: Outcome::Mark(Mark { sequence, sealed: end.is_sealed, stored, counter: None }),
        })
    }
}
