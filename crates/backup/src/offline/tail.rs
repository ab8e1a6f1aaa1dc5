//! Where a log may end, going by the numbers of the entries that are left.
//!
//! A roll sends unacknowledged entries again, and a server may free some of the first copies before it has the second. The
//! rest are then *detached*: they follow a hole that is not known to have been acknowledged. A truncation can leave such a
//! run too, but always with a whole snapshot in it. Either way the hole was that owner's, so no earlier owner's entry may fill it.

use std::ops::Range;

use anabranch_ledger::line_up;
use anabranch_model::{LedgerNumber, Lsn, OwnerEpoch};
use rangemap::RangeSet;

pub type Stretch = (OwnerEpoch, Range<Lsn>);

#[derive(Debug, PartialEq, Eq)]
pub struct Tail {
    /// Newest first. The first with a whole snapshot is the log.
    pub detached: Vec<Stretch>,
    /// The log, if none has one.
    pub line: Vec<Stretch>,
}

impl Tail {
    /// `acknowledged` is the highest that came with any entry of the `last` owner. It is not before that owner's first entry.
    pub fn of(
        held: impl Iterator<Item = (OwnerEpoch, Lsn)> + Clone,
        last: OwnerEpoch,
        acknowledged: Lsn,
    ) -> Self {
        let runs =
            RangeSet::from_iter(held.clone().filter(|it| it.0 == last).map(|(_, lsn)| lsn..lsn.next()));
        let (attached, detached): (Vec<_>, Vec<_>) =
            runs.into_iter().partition(|it| it.start <= acknowledged);
        let end = attached.last().map_or(acknowledged, |it| it.end);
        let kept = held
            .filter(|(_, lsn)| *lsn < end)
            .map(|(owner, lsn)| (LedgerNumber::new(owner, 0), lsn..lsn.next()));
        Self {
            detached: detached.into_iter().rev().map(|run| (last, run)).collect(),
            line: line_up(kept).into_iter().map(|(ledger, run)| (ledger.owner(), run)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stretches(all: &[(u64, Range<u64>)]) -> Vec<Stretch> {
        all.iter().map(|(owner, it)| (OwnerEpoch(*owner), Lsn(it.start)..Lsn(it.end))).collect()
    }

    fn tail(held: &[(u64, Range<u64>)], acknowledged: u64) -> Tail {
        let held = held.iter().flat_map(|(owner, run)| run.clone().map(|it| (OwnerEpoch(*owner), Lsn(it))));
        Tail::of(held, OwnerEpoch(2), Lsn(acknowledged))
    }

    #[test]
    fn a_log_ends_at_a_hole_that_was_never_acknowledged() {
        let (detached, line) = (stretches(&[(2, 16..17)]), stretches(&[(1, 0..12), (2, 12..15)]));
        assert_eq!(tail(&[(1, 0..12), (2, 12..15), (2, 16..17)], 12), Tail { detached, line });
    }

    #[test]
    fn an_entry_that_a_takeover_left_out_fills_no_hole() {
        let (detached, line) = (stretches(&[(2, 13..15)]), stretches(&[(1, 0..12)]));
        assert_eq!(tail(&[(1, 0..14), (2, 13..15)], 12), Tail { detached, line });
    }

    #[test]
    fn a_log_never_ends_at_a_hole_that_was_acknowledged() {
        let line = stretches(&[(2, 16..17)]);
        assert_eq!(tail(&[(2, 0..15), (2, 16..17)], 16), Tail { detached: Vec::new(), line });
    }
}
