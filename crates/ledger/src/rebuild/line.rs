//! Puts a log's ledgers in line, from nothing but what its servers hold. Nothing here does I/O.
//!
//! Disks also hold what takeovers have left out and what truncations have let go of. Three facts tell the log from that:
//!
//! - One owner gives every ledger the same entries, and a later owner's entries replace an earlier one's.
//! - An owner begins where the log then ended, and tells each server that all before is acknowledged. So an owner that never
//!   knew as much of its first *surviving* entry began earlier, and that entry does not follow another owner's.
//! - What is acknowledged and on no disk has been truncated. The line may go on wrongly before such a gap, but the last whole
//!   snapshot then lies after it, and refers to nothing before it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{LedgerNumber, Lsn, OwnerEpoch};
use anabranch_wire::calls::log_server::HeldLedger;
use rangemap::RangeSet;

/// Consecutive entries of one ledger, each of which some server holds.
pub(super) type Stretch = (LedgerNumber, Range<Lsn>);

/// Every way in which the log may end, the latest first. Each goes back as far as it has no gap, and its ledgers' numbers rise.
pub(super) fn lines<'a>(held: impl Iterator<Item = &'a HeldLedger>) -> Vec<Vec<Stretch>> {
    let (mut by_ledger, mut acknowledged) =
        (BTreeMap::<_, RangeSet<Lsn>>::new(), BTreeMap::<OwnerEpoch, Lsn>::new());
    for ledger in held {
        by_ledger
            .entry(ledger.number)
            .or_default()
            .extend(ledger.held.iter().filter(|it| !it.is_empty()).cloned());
        let known = acknowledged.entry(ledger.number.owner()).or_default();
        *known = ledger.acknowledged.max(*known);
    }
    let mut lines = Vec::<Vec<Stretch>>::new();
    for (ledger, run) in
        by_ledger.iter().flat_map(|(&ledger, runs)| runs.iter().map(move |run| (ledger, run)))
    {
        let leads_here = |line: &&Vec<Stretch>| {
            let (earlier, entries) = last(line);
            let may_follow = earlier.owner() == ledger.owner() || acknowledged[&ledger.owner()] >= run.start;
            may_follow && entries.start < run.start && run.start <= entries.end
        };
        let best = lines.iter().filter(leads_here).max_by_key(|it| (last(it).0.owner(), reach(it)));
        let mut line = best.cloned().unwrap_or_default();
        line.last_mut().into_iter().for_each(|(_, entries)| entries.end = run.start);
        line.push((ledger, run.clone()));
        lines.push(line);
    }
    let ending = |line: &[Stretch]| (last(line).0.owner(), last(line).1.end);
    lines.sort_by_key(|line| Reverse((ending(line), reach(line))));
    lines.dedup_by_key(|line| ending(line));
    lines
}

fn last(line: &[Stretch]) -> &Stretch {
    line.last().expect("no line is empty")
}

/// The higher, the further back it goes. A roll that the registry never took adds a ledger and nothing else.
fn reach(line: &[Stretch]) -> impl Ord + use<> {
    Reverse((line[0].1.start, line.len()))
}

#[cfg(test)]
mod tests {
    use anabranch_model::LogId;

    use super::*;

    type Plain = (u64, u32, Range<u64>);

    /// Each stretch comes with how far its server was told that the log is acknowledged.
    fn lines_of<const N: usize>(held: [(Plain, u64); N]) -> Vec<Vec<Plain>> {
        let held = held.map(|((owner, nth, entries), acknowledged)| HeldLedger {
            log: LogId::Controller,
            number: LedgerNumber::new(OwnerEpoch(owner), nth),
            held: [Lsn(entries.start)..Lsn(entries.end)].into(),
            end: Lsn(entries.end),
            acknowledged: Lsn(acknowledged),
        });
        let plain = |(ledger, it): Stretch| (ledger.owner().0, ledger.0 as u32, it.start.0..it.end.0);
        lines(held.iter()).into_iter().map(|line| line.into_iter().map(plain).collect()).collect()
    }

    #[test]
    fn a_later_owners_entries_replace_those_that_its_takeover_left_out() {
        let held = [((1, 1, 0..30), 9), ((2, 1, 10..25), 19), ((3, 1, 20..22), 20), ((3, 1, 21..24), 20)];
        assert_eq!(lines_of(held)[0], [(1, 1, 0..10), (2, 1, 10..20), (3, 1, 20..24)]);
    }

    #[test]
    fn a_roll_that_was_cut_short_makes_no_gap() {
        let held = [((1, 1, 0..20), 10), ((1, 2, 10..12), 10), ((2, 1, 20..30), 25), ((2, 2, 25..26), 25)];
        assert_eq!(lines_of(held)[0], [(1, 1, 0..20), (2, 1, 20..30)]);
    }

    #[test]
    fn what_lies_before_a_gap_is_left_out() {
        let held = [((1, 1, 0..5), 9), ((1, 1, 8..10), 9), ((1, 2, 10..20), 19)];
        assert_eq!(lines_of(held)[0], [(1, 1, 8..10), (1, 2, 10..20)]);
    }

    #[test]
    fn a_ledger_that_a_roll_has_replaced_is_not_followed_into_a_gap() {
        let held = [((1, 1, 12..20), 10), ((1, 2, 10..14), 13), ((1, 3, 14..20), 19), ((2, 1, 20..21), 20)];
        assert_eq!(lines_of(held)[0], [(1, 2, 10..14), (1, 3, 14..20), (2, 1, 20..21)]);
    }

    #[test]
    fn an_owner_whose_first_entry_is_damaged_does_not_follow_what_its_takeover_left_out() {
        let held = [((1, 1, 0..12), 9), ((2, 1, 11..13), 10)];
        assert_eq!(lines_of(held), [[(2, 1, 11..13)], [(1, 1, 0..12)]]);
    }
}
