//! Arithmetic on what servers hold.

use std::ops::Range;

use anabranch_model::{LedgerNumber, Lsn};
use anabranch_wire::calls::log_server::ReplicaStatus;

/// The parts of `wanted` that are not in `held`, which is in order.
pub(crate) fn missing(wanted: Range<Lsn>, held: impl IntoIterator<Item = Range<Lsn>>) -> Vec<Range<Lsn>> {
    let mut gaps = Vec::new();
    let mut next = wanted.start;
    for range in held.into_iter().chain(std::iter::once(wanted.end..wanted.end)) {
        let gap = next..range.start.min(wanted.end);
        if !gap.is_empty() {
            gaps.push(gap);
        }
        next = next.max(range.end);
    }
    gaps
}

pub(crate) fn missing_from(
    holdings: &ReplicaStatus,
    ledger: LedgerNumber,
    wanted: Range<Lsn>,
) -> Vec<Range<Lsn>> {
    missing(wanted, holdings.held.iter().filter(|(of, _)| *of == ledger).map(|(_, range)| range.clone()))
}

pub(crate) fn holds_all(holdings: &ReplicaStatus, ledger: LedgerNumber, wanted: Range<Lsn>) -> bool {
    missing_from(holdings, ledger, wanted).is_empty()
}
