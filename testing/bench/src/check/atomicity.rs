//! Each transaction is one unbroken run in each segment, all segments agree on one order of transactions, and no cut
//! splits one.

use rustc_hash::{FxHashMap, FxHashSet};

use super::layout::{Layout, Place};
use super::transactions::Transactions;
use super::{Breach, Findings};
use crate::history::Cut;

/// Events of one transaction that lie side by side.
struct Run {
    txn: usize,
    stream: u32,
    first: Place,
    last: Place,
}

/// Gives the most segments that any transaction is in.
pub fn check(layouts: &[Layout], transactions: &Transactions, cuts: &[Cut], findings: &Findings) -> u32 {
    let runs: Vec<_> = layouts.iter().flat_map(|layout| runs(layout, transactions)).collect();
    let all = transactions.all();
    let (mut widths, mut followers) = (vec![0; all.len()], vec![Vec::new(); all.len()]);
    for segment in runs.chunk_by(|a, b| (a.stream, a.first.segment) == (b.stream, b.first.segment)) {
        let (mut present, mut before) = (FxHashSet::default(), None);
        for run in segment {
            if !present.insert(run.txn) {
                let name = || all[run.txn].name();
                findings.add(Breach::Interleaved, || format!("{} resumes at {:?}", name(), run.first));
                continue;
            }
            widths[run.txn] += 1;
            if let Some(before) = before.replace(run.txn) {
                followers[before].push(run.txn);
            }
        }
    }
    if let Some(txn) = in_or_behind_a_cycle(&followers) {
        findings.add(Breach::Tangled, || {
            format!("segments order {} or an earlier one differently", all[txn].name())
        });
    }
    cuts.iter().for_each(|cut| check_cut(cut, &runs, transactions, findings));
    widths.into_iter().max().unwrap_or(0)
}

fn runs(layout: &Layout, transactions: &Transactions) -> impl Iterator<Item = Run> {
    let side_by_side = layout.events.chunk_by(|a, b| {
        let same_txn = || transactions.index_of(a.origin) == transactions.index_of(b.origin);
        a.place.segment == b.place.segment && (a.origin == b.origin || same_txn())
    });
    side_by_side.filter_map(|run| {
        let txn = transactions.index_of(run[0].origin)?;
        Some(Run { txn, stream: layout.stream, first: run[0].place, last: run[run.len() - 1].place })
    })
}

/// Takes away transactions that follow no other, for as long as there are any.
fn in_or_behind_a_cycle(followers: &[Vec<usize>]) -> Option<usize> {
    let mut leaders = vec![0; followers.len()];
    followers.iter().flatten().for_each(|&txn| leaders[txn] += 1);
    let mut free: Vec<_> = (0..leaders.len()).filter(|&txn| leaders[txn] == 0).collect();
    while let Some(txn) = free.pop() {
        for &follower in &followers[txn] {
            leaders[follower] -= 1;
            if leaders[follower] == 0 {
                free.push(follower);
            }
        }
    }
    leaders.iter().position(|&left| left > 0)
}

/// A segment that the cut does not name was replaced before it, or made after it. Ids rise with time, so they tell.
fn check_cut(cut: &Cut, runs: &[Run], transactions: &Transactions, findings: &Findings) {
    let offsets: Vec<FxHashMap<_, _>> =
        cut.streams.iter().map(|places| places.iter().copied().collect()).collect();
    let newest: Vec<_> = offsets.iter().map(|offsets| offsets.keys().copied().max()).collect();
    let mut sides = vec![[false; 2]; transactions.all().len()];
    for run in runs.iter().filter(|run| (run.stream as usize) < offsets.len()) {
        for place in [run.first, run.last] {
            let before = match offsets[run.stream as usize].get(&place.segment) {
                Some(&offset) => place.offset < offset,
                None => Some(place.segment) < newest[run.stream as usize],
            };
            sides[run.txn][usize::from(before)] = true;
        }
    }
    for (txn, _) in transactions.all().iter().zip(sides).filter(|(_, sides)| *sides == [true; 2]) {
        findings
            .add(Breach::SplitByCut, || format!("the cut at {} s splits {}", cut.at.seconds(), txn.name()));
    }
}
