//! Puts what servers hold of a log in line, without the registry's list of its ledgers.
//!
//! A ledger's number tells its owner, and a later owner's entries replace an earlier one's, so the line is found from the
//! newest entry backwards. No earlier owner's entry may fill a hole in a later one's, since a takeover may have left it out.
//!
//! An entry that was never acknowledged may have had one copy, which damage can take, or a roll can free. Those after it are
//! then *detached*. A truncation can leave a run that looks the same, but always with a whole snapshot in it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{LedgerNumber, Lsn};
use rangemap::RangeSet;

/// Consecutive entries of one ledger, each of which some server holds.
pub type Stretch = (LedgerNumber, Range<Lsn>);

/// What the log may be. Ledgers' numbers rise along each line.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Lines {
    /// Newest first. The first that a truncation can have left is the log.
    pub detached: Vec<Vec<Stretch>>,
    /// The log, if there is none: its newest entries, as far back as they have no gap.
    pub attached: Vec<Stretch>,
}

impl Lines {
    /// `acknowledged` is the highest that came with any entry of the last owner. It is not before that owner's first entry.
    pub fn of(stretches: impl Iterator<Item = Stretch>, acknowledged: Lsn) -> Self {
        let (mut held, mut detached) = (Held::default(), Vec::new());
        for (ledger, entries) in stretches.filter(|(_, entries)| !entries.is_empty()) {
            held.0.entry(ledger).or_default().insert(entries);
        }
        held.drop_replaced();
        let last = held.0.keys().next_back().map(|it| it.owner());
        loop {
            let mut own = held.line();
            own.retain(|(ledger, _)| Some(ledger.owner()) == last);
            let Some(&(first, Range { start, .. })) = own.first() else {
                held.0.values_mut().for_each(|it| drop_from(it, acknowledged));
                break;
            };
            // A roll from an earlier entry has replaced the run, but for what it has yet to send again.
            let is_rolled_past = held.runs().any(|(ledger, run)| ledger > first && run.start < start);
            if start <= acknowledged && !is_rolled_past {
                break;
            }
            own.iter().for_each(|(ledger, run)| held.0.entry(*ledger).or_default().remove(run.clone()));
            detached.push(own);
        }
        Self { detached, attached: held.line() }
    }
}

#[derive(Default)]
struct Held(BTreeMap<LedgerNumber, RangeSet<Lsn>>);

impl Held {
    fn runs(&self) -> impl Iterator<Item = Stretch> {
        self.0.iter().flat_map(|(&ledger, runs)| runs.iter().map(move |run| (ledger, run.clone())))
    }

    fn drop_replaced(&mut self) {
        for (later, Range { start, .. }) in Vec::from_iter(self.runs()) {
            let earlier = self.0.range_mut(..LedgerNumber::new(later.owner(), 0));
            earlier.for_each(|(_, entries)| drop_from(entries, start));
        }
    }

    fn line(&self) -> Vec<Stretch> {
        // One owner's ledgers agree where they overlap. The newest may be of a roll that a takeover cut short.
        let rank = |(ledger, entries): &Stretch| (ledger.owner(), entries.end, Reverse(entries.start));
        let mut line = Vec::from_iter(self.runs().max_by_key(rank));
        while let Some(&(later, Range { start: end, .. })) = line.last()
            && let Some(earlier) = self
                .runs()
                .filter(|(ledger, run)| *ledger < later && run.start < end && end <= run.end)
                .map(|(ledger, run)| (ledger, run.start..end))
                .max_by_key(rank)
        {
            line.push(earlier);
        }
        line.reverse();
        line
    }
}

fn drop_from(entries: &mut RangeSet<Lsn>, first: Lsn) {
    if let Some(end) = entries.last().map(|it| it.end).filter(|end| first < *end) {
        entries.remove(first..end);
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::OwnerEpoch;

    use super::*;

    fn stretches<const N: usize>(all: [(u64, u32, Range<u64>); N]) -> Vec<Stretch> {
        let stretch = |(owner, nth, it): (_, _, Range<_>)| {
            (LedgerNumber::new(OwnerEpoch(owner), nth), Lsn(it.start)..Lsn(it.end))
        };
        all.map(stretch).into()
    }

    fn line_up(held: impl Iterator<Item = Stretch>) -> Vec<Stretch> {
        Lines::of(held, Lsn(20)).attached
    }

    #[test]
    fn a_later_owners_entries_replace_those_that_its_takeover_left_out() {
        let held = stretches([(1, 1, 0..30), (2, 1, 10..25), (3, 1, 20..22), (3, 1, 21..24)]);
        assert_eq!(line_up(held.into_iter()), stretches([(1, 1, 0..10), (2, 1, 10..20), (3, 1, 20..24)]));
    }

    #[test]
    fn a_roll_that_was_cut_short_makes_no_gap() {
        let held = stretches([(1, 1, 0..20), (1, 2, 10..12), (2, 1, 20..30), (2, 2, 25..26)]);
        assert_eq!(line_up(held.into_iter()), stretches([(1, 1, 0..20), (2, 1, 20..30)]));
    }

    #[test]
    fn what_lies_before_a_gap_is_left_out() {
        let held = stretches([(1, 1, 0..5), (1, 1, 8..10), (1, 2, 10..20)]);
        assert_eq!(line_up(held.into_iter()), stretches([(1, 1, 8..10), (1, 2, 10..20)]));
    }

    #[test]
    fn a_log_ends_at_a_hole_that_was_never_acknowledged() {
        let held = stretches([(1, 1, 0..12), (2, 1, 12..15), (2, 1, 16..17)]);
        let (detached, attached) = (vec![held[2..].into()], held[..2].into());
        assert_eq!(Lines::of(held.into_iter(), Lsn(12)), Lines { detached, attached });
    }

    #[test]
    fn an_entry_that_a_takeover_left_out_fills_no_hole() {
        let held = stretches([(1, 1, 0..14), (2, 1, 13..15)]);
        let (detached, attached) = (vec![held[1..].into()], stretches([(1, 1, 0..12)]));
        assert_eq!(Lines::of(held.into_iter(), Lsn(12)), Lines { detached, attached });

        let held = stretches([(1, 1, 0..16), (2, 1, 12..13), (2, 1, 14..17)]);
        assert_eq!(Lines::of(held.into_iter(), Lsn(15)).attached, stretches([(2, 1, 14..17)]));
    }

    #[test]
    fn what_is_left_of_a_rolls_first_copies_does_not_hide_the_second() {
        let held = stretches([(1, 1, 0..14), (2, 1, 13..15), (2, 2, 12..14)]);
        let (detached, attached) = (vec![held[1..2].into()], stretches([(1, 1, 0..12), (2, 2, 12..14)]));
        assert_eq!(Lines::of(held.into_iter(), Lsn(13)), Lines { detached, attached });
    }

    #[test]
    fn a_log_never_ends_at_a_hole_that_was_acknowledged() {
        let held = stretches([(2, 1, 0..15), (2, 1, 16..17)]);
        let (detached, attached) = (Vec::new(), held[1..].into());
        assert_eq!(Lines::of(held.into_iter(), Lsn(16)), Lines { detached, attached });
    }
}
