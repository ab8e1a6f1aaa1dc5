//! Transactions are whole, in one piece in each segment, in one order, and on one side of every cut.

use std::collections::BTreeMap;

use super::super::history::{Ending, Fate, TakenCut};
use super::{Case, is_before};

impl Case<'_> {
    pub(super) fn transactions_are_whole(&self) {
        let (mut commits, mut owners, mut appeared) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (&txn, ending) in &self.notes.endings {
            if let Ending::Committed(commit, _) = *ending {
                commits.insert(txn, commit);
            }
        }
        for (event, fact) in self.facts() {
            let commit = fact.seen.map(|seen| seen.commit);
            let Fate::Within(txn) = fact.fate else {
                assert!(commit.flatten().is_none(), "{fact:?} has a commit number, and no transaction");
                continue;
            };
            if let Some(commit) = commit {
                let commit = commit.unwrap_or_else(|| panic!("{fact:?} has no commit number"));
                assert_eq!(*commits.entry(txn).or_insert(commit), commit, "two commit numbers: {fact:?}");
                assert_eq!(*owners.entry(commit).or_insert(txn), txn, "a commit number is shared: {fact:?}");
            }
            let is_stored = self.stored.contains(&event);
            if is_stored || !self.may_be_gone(fact) {
                assert_eq!(*appeared.entry(txn).or_insert(is_stored), is_stored, "half applied: {fact:?}");
            }
        }
    }

    pub(super) fn transactions_have_one_order(&self) {
        let mut segments = BTreeMap::<_, Vec<_>>::new();
        for seen in self.facts().filter_map(|(_, fact)| fact.seen) {
            segments.entry(seen.segment).or_default().push((seen.offset, seen.commit));
        }
        for (segment, mut events) in segments {
            events.sort_unstable();
            assert!(events.is_sorted_by(|a, b| a.0 < b.0), "two events were seen in one place in {segment}");
            events.dedup_by_key(|(_, commit)| *commit);
            let commits: Vec<_> = events.into_iter().filter_map(|(_, commit)| commit).collect();
            assert!(
                commits.is_sorted_by(|a, b| a < b),
                "interleaved or out of order in {segment}: {commits:?}"
            );
        }
    }

    /// It has all that was saved before it was asked for, nothing made after it, and a prefix of the commits.
    pub(super) fn cut_is_consistent(&self, cut: &TakenCut) {
        let (mut last_in, mut first_out) = (None, None);
        for position in &cut.positions {
            for (_, fact) in self.facts() {
                let Some(is_in) = is_before(fact, position) else { continue };
                let is_due = self.saved(fact).is_some_and(|at| Some(at) < cut.asked);
                assert!(if is_in { fact.made < cut.answered } else { !is_due }, "{cut:?} misplaces {fact:?}");
                let commit = fact.seen.and_then(|seen| seen.commit);
                match is_in {
                    true => last_in = last_in.max(commit),
                    false => first_out = first_out.into_iter().chain(commit).min(),
                }
            }
        }
        assert!(first_out.is_none() || last_in < first_out, "{cut:?} has {last_in:?} without {first_out:?}");
    }
}
