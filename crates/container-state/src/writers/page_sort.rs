//! Rewrites some of a name's pages of old numbers as one tree in which the numbers rise. The caller does the I/O.
//!
//! The old pages count until the last record, so a sort that is given up leaves only bytes that nothing refers to.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use anabranch_model::{Offset, Sequence};
use anabranch_wire::used_numbers::Series;

use super::old_numbers::{MOST_PAGE_SERIES, NumberPage, NumberPageRef, Replaced, SortedPages};

const PAGES_PER_PARENT: usize = 32;
/// Any two numbers make a series, however many lie between them. So a shorter one is taken apart.
const LEAST_KEPT_STEPS: u64 = 4;
/// Beyond this they are written though an unread page has lower ones, which costs lookups only a few more reads.
const MOST_HELD_SERIES: usize = 1 << 18;

pub struct PageSort {
    replaced: Replaced,
    /// Each with where the pages begin that count below it.
    unread: BinaryHeap<Reverse<(NumberPageRef, Offset)>>,
    /// That of the page which is being read.
    since: Offset,
    held: BinaryHeap<Reverse<(Sequence, u64, u64)>>,
    leaf: Vec<Series>,
    /// New pages that no other refers to yet. Their levels never rise.
    written: Vec<NumberPageRef>,
    written_bytes: u64,
}

pub enum SortStep {
    /// Answered with [`PageSort::take`].
    Read(Range<Offset>),
    /// Answered with [`PageSort::note_written`].
    Write(NumberPage),
    Finish(SortedPages),
}

impl PageSort {
    pub(super) fn new(roots: impl Iterator<Item = (NumberPageRef, Offset)>, replaced: Replaced) -> Self {
        let (since, held, leaf, written, written_bytes) = Default::default();
        Self { replaced, unread: roots.map(Reverse).collect(), since, held, leaf, written, written_bytes }
    }

    pub fn next_step(&mut self) -> SortStep {
        let siblings = self.written.chunk_by(|a, b| a.level == b.level).next_back().map_or(0, <[_]>::len);
        if siblings == PAGES_PER_PARENT {
            return self.write_parent(siblings);
        }
        while self.leaf.len() < MOST_PAGE_SERIES {
            if let Some(place) = self.page_to_read() {
                return SortStep::Read(place);
            }
            let Some(Reverse((first, step, steps))) = self.held.pop() else { break };
            self.add_to_leaf(Series { first, step, steps });
        }
        if !self.leaf.is_empty() {
            return SortStep::Write(NumberPage {
                series: std::mem::take(&mut self.leaf),
                earlier: Vec::new(),
            });
        }
        match self.written[..] {
            [root] => {
                SortStep::Finish(SortedPages { replaced: self.replaced, root, bytes: self.written_bytes })
            }
            _ => self.write_parent(self.written.len()),
        }
    }

    pub fn take(&mut self, NumberPage { series, earlier }: NumberPage) {
        for series in series {
            match series.steps < LEAST_KEPT_STEPS {
                true => self.held.extend(series.numbers().map(|number| Reverse((number, 1, 0)))),
                false => self.held.push(Reverse((series.first, series.step, series.steps))),
            }
        }
        let counting = earlier.into_iter().filter(|page| page.start >= self.since);
        self.unread.extend(counting.map(|page| Reverse((page, self.since))));
    }

    pub fn note_written(&mut self, page: &NumberPage, start: Offset, bytes: u32) {
        self.written.push(page.reference(start, bytes));
        self.written_bytes += u64::from(bytes);
    }

    /// One that may have a lower number than all that are held.
    fn page_to_read(&mut self) -> Option<Range<Offset>> {
        let Reverse((page, since)) = *self.unread.peek()?;
        let is_next = self.held.peek().is_none_or(|Reverse((first, ..))| page.lowest < *first);
        (is_next && self.held.len() < MOST_HELD_SERIES).then(|| {
            self.unread.pop();
            self.since = since;
            page.place()
        })
    }

    fn add_to_leaf(&mut self, series: Series) {
        match self.leaf.last_mut().filter(|last| series.steps == 0 && last.last() < series.first) {
            Some(last) if last.steps == 0 => {
                *last = Series::between(last.first, series.first, series.first.0 - last.first.0)
            }
            Some(last) if series.first.0 - last.last().0 == last.step => last.steps += 1,
            _ => self.leaf.push(series),
        }
    }

    fn write_parent(&mut self, children: usize) -> SortStep {
        let earlier = self.written.split_off(self.written.len() - children);
        SortStep::Write(NumberPage { series: Vec::new(), earlier })
    }
}
