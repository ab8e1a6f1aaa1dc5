//! Which member of a group is due which keys.
//!
//! Each is due one unbroken range, because every fragment costs a read that the host must filter. A change of
//! members disturbs only as many neighbours as it takes to keep every share within [`MAX_WIDTH`] of the mean.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use anabranch_model::{KeyRange, MemberName};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::position::{key_range, span};

/// In means. A share wider than this is evened out with its neighbours.
const MAX_WIDTH: f64 = 1.25;

#[derive(Default, Serialize, Deserialize)]
pub struct Dues(RangeMap<u64, MemberName>);

/// In key order.
type Shares = Vec<(KeyRange, MemberName)>;

impl Dues {
    pub fn within(&self, range: KeyRange) -> impl Iterator<Item = (KeyRange, &MemberName)> {
        let overlapping = self.0.overlapping(span(range));
        overlapping.filter_map(move |(keys, name)| Some((key_range(keys).intersection(range)?, name)))
    }

    pub fn vacate(&mut self, range: KeyRange) {
        self.0.remove(span(range));
    }

    /// Leaves every key due to a member, and every member due some keys.
    pub fn share_out(&mut self, mut newcomers: VecDeque<MemberName>, segments: usize) {
        let gaps: Vec<_> = self.0.gaps(&span(KeyRange::ALL)).collect();
        self.0.extend(gaps.into_iter().map_while(|gap| Some((gap, newcomers.pop_front()?))));
        let shares = self.within(KeyRange::ALL).map(|(range, name)| (range, name.clone()));
        let mut shares = make_room(close_gaps(shares.collect()), newcomers);
        if segments.is_multiple_of(shares.len()) {
            // Then each member reads whole segments, and no host filters for it.
            even_out(&mut shares);
        }
        narrow_the_wide(&mut shares);
        self.0 = shares.into_iter().map(|(range, name)| (span(range), name)).collect();
    }
}

/// Divides each gap between the shares beside it.
fn close_gaps(mut shares: Shares) -> Shares {
    let mut start = 0;
    for at in 0..shares.len() {
        let end = shares
            .get(at + 1)
            .map_or(KeyRange::ALL.end(), |next| shares[at].0.end().midpoint(next.0.start()));
        shares[at].0 = key_range(&(start..end));
        start = end;
    }
    shares
}

/// Has newcomers split the widest shares with their members.
fn make_room(shares: Shares, mut newcomers: VecDeque<MemberName>) -> Shares {
    let mut parts = vec![1; shares.len()];
    let mut widest: BinaryHeap<_> =
        shares.iter().enumerate().map(|(at, it)| (it.0.width(), Reverse(at))).collect();
    for _ in 0..newcomers.len() {
        let (_, Reverse(at)) = widest.pop().expect("the first newcomer was given the gap");
        parts[at] += 1;
        widest.push((shares[at].0.width() / u64::from(parts[at]), Reverse(at)));
    }
    let mut divided = Shares::new();
    for ((range, member), parts) in shares.into_iter().zip(parts) {
        let members = [member].into_iter().chain(newcomers.drain(..parts as usize - 1));
        divided.extend(range.divide(parts).zip(members));
    }
    divided
}

fn narrow_the_wide(shares: &mut Shares) {
    let mean = KeyRange::ALL.width() as f64 / shares.len() as f64;
    let in_means = |run: &[(KeyRange, MemberName)]| extent(run).width() as f64 / run.len() as f64 / mean;
    for at in 0..shares.len() {
        if in_means(&shares[at..=at]) > MAX_WIDTH {
            let runs = (1..).map(|reach| at.saturating_sub(reach)..shares.len().min(at + reach + 1));
            let run = { runs }.find(|run| in_means(&shares[run.clone()]) <= MAX_WIDTH);
            even_out(&mut shares[run.expect("all the shares together are of the mean width")]);
        }
    }
}

fn even_out(run: &mut [(KeyRange, MemberName)]) {
    if !run.is_empty() {
        let ranges = extent(run).divide(run.len() as u32);
        run.iter_mut().zip(ranges).for_each(|(share, range)| share.0 = range);
    }
}

fn extent(run: &[(KeyRange, MemberName)]) -> KeyRange {
    key_range(&(run[0].0.start()..run[run.len() - 1].0.end()))
}
