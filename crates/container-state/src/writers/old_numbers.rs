//! The numbers that a name has stored in this container, and that its [`UsedNumbers`] has had no room for.
//!
//! They are written out in *pages*, so every number can be looked up for as long as the name lives. A page may refer to
//! earlier ones, which then leave memory. So a name holds only a few references, however many pages it has.
//!
//! Pages are filled in the order of eviction, so each may span the numbers of many others. Once several do, they are
//! rewritten in order (`page_sort`), as in an LSM tree. So a name has a few *sorted sets* of pages, and the *fresh* ones since.
//!
//! [`UsedNumbers`]: anabranch_wire::used_numbers::UsedNumbers

use std::ops::Range;

use anabranch_model::{Offset, Sequence};
use anabranch_wire::used_numbers::Series;
use serde::{Deserialize, Serialize};

use super::page_sort::PageSort;

/// Fewer series than this stay in memory.
const LEAST_PAGE_SERIES: usize = 12;
pub(super) const MOST_PAGE_SERIES: usize = 64;
/// With so many references, a million pages are 18 levels deep, and a billion are 46.
const ROOTS: usize = 8;
/// A lookup may have to read so many fresh pages in vain.
const MOST_OVERLAPPING_PAGES: u32 = 12;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OldNumbers {
    unpaged: Vec<Series>,
    /// The fresh pages that no other refers to. Their levels never rise.
    roots: Vec<NumberPageRef>,
    fresh: Tally,
    /// The oldest first. Each is about twice as large as the next, or more.
    sorted: Vec<SortedSet>,
    /// None that is needed lies before this.
    first_page: Offset,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Tally {
    bytes: u64,
    /// Pages that do not begin above all the earlier ones.
    overlapping: u32,
}

/// With the sets before it, it has all that the name's pages before `since` had. Its own lie at or after that.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct SortedSet {
    root: NumberPageRef,
    since: Offset,
    bytes: u64,
}

/// What a sort takes the place of: the fresh pages before `since`, and all sorted sets but the first `kept`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Replaced {
    since: Offset,
    fresh: Tally,
    kept: u32,
}

#[derive(Serialize, Deserialize)]
pub struct SortedPages {
    pub(super) replaced: Replaced,
    pub(super) root: NumberPageRef,
    pub(super) bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct NumberPage {
    pub(super) series: Vec<Series>,
    pub(super) earlier: Vec<NumberPageRef>,
}

/// Where a page lies among its stream's, and what numbers it and those below it span.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NumberPageRef {
    pub(super) lowest: Sequence,
    highest: Sequence,
    pub(super) start: Offset,
    bytes: u32,
    pub(super) level: u32,
}

impl NumberPage {
    /// For when it has been written here.
    pub(super) fn reference(&self, start: Offset, bytes: u32) -> NumberPageRef {
        let spans = self.series.iter().map(|it| (it.first, it.last()));
        let spans = spans.chain(self.earlier.iter().map(|it| (it.lowest, it.highest)));
        let (lowest, highest) = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).expect("no page is empty");
        let level = self.earlier.first().map_or(0, |it| it.level + 1);
        NumberPageRef { start, bytes, level, lowest, highest }
    }
}

impl NumberPageRef {
    pub(super) fn place(&self) -> Range<Offset> {
        self.start..self.start + self.bytes.into()
    }
}

impl OldNumbers {
    pub fn extend(&mut self, evicted: Vec<Series>) {
        self.unpaged.extend(evicted);
    }

    pub fn is_due(&self) -> bool {
        self.unpaged.len() >= LEAST_PAGE_SERIES
    }

    /// Where the pages that are needed begin, and their bytes.
    pub fn extent(&self) -> Option<(Offset, u64)> {
        let bytes = self.fresh.bytes + self.sorted.iter().map(|it| it.bytes).sum::<u64>();
        (bytes > 0).then_some((self.first_page, bytes))
    }

    /// Once there are enough roots, it takes the place of those of the lowest level.
    pub fn next_page(&self) -> NumberPage {
        let pages = self.unpaged.len().div_ceil(MOST_PAGE_SERIES).max(1);
        let series = self.unpaged[..self.unpaged.len().div_ceil(pages)].to_vec();
        let lowest = self.roots.chunk_by(|a, b| a.level == b.level).next_back();
        NumberPage { series, earlier: lowest.filter(|_| self.roots.len() == ROOTS).unwrap_or(&[]).to_vec() }
    }

    /// [`Self::next_page`] has been written here.
    pub fn note_paged(&mut self, start: Offset, bytes: u32) {
        let page = self.next_page();
        if self.extent().is_none() {
            self.first_page = start;
        }
        let highest = self.roots.iter().map(|it| it.highest).max();
        self.fresh.overlapping += u32::from(page.series.iter().any(|it| Some(it.first) <= highest));
        self.fresh.bytes += u64::from(bytes);
        self.unpaged.drain(..page.series.len());
        self.unpaged.shrink_to(2 * self.unpaged.len());
        self.roots.truncate(self.roots.len() - page.earlier.len());
        self.roots.push(page.reference(start, bytes));
    }

    pub fn needs_sorting(&self) -> bool {
        self.fresh.overlapping >= MOST_OVERLAPPING_PAGES
    }

    /// A fresh page may refer to ones before this, which have been sorted since.
    fn first_fresh(&self) -> Offset {
        self.sorted.last().map_or(Offset(0), |it| it.since)
    }

    /// The stream's pages end at `since`. Unless it `is_of_all`, it leaves out the sets that are much larger than the rest.
    pub(super) fn plan_sort(&self, since: Offset, is_of_all: bool) -> PageSort {
        let (mut kept, mut bytes) = (&self.sorted[..], self.fresh.bytes);
        while let Some((last, earlier)) =
            kept.split_last().filter(|(it, _)| is_of_all || it.bytes <= 2 * bytes)
        {
            (kept, bytes) = (earlier, bytes + last.bytes);
        }
        let sorted = self.sorted[kept.len()..].iter().map(|it| (it.root, it.since));
        let fresh = self.roots.iter().map(|it| (*it, self.first_fresh()));
        PageSort::new(sorted.chain(fresh), Replaced { since, fresh: self.fresh, kept: kept.len() as u32 })
    }

    pub fn note_sorted(
        &mut self,
        SortedPages { replaced: Replaced { since, fresh, kept }, root, bytes }: SortedPages,
    ) {
        self.roots.retain(|it| it.start >= since);
        self.fresh.bytes -= fresh.bytes;
        self.fresh.overlapping -= fresh.overlapping;
        self.sorted.truncate(kept as usize);
        self.sorted.push(SortedSet { root, since, bytes });
        self.first_page = self.sorted[0].since;
    }

    /// `numbers` must rise. What was in pages before `since` may be left out.
    pub fn search(&self, numbers: Vec<Sequence>, since: Offset) -> NumberSearch {
        let unread = self.sorted.iter().filter(|it| it.since > since).map(|it| (it.root, it.since)).collect();
        let (used, since) = (vec![false; numbers.len()], since.max(self.first_fresh()));
        let mut search = NumberSearch { used, numbers, since, unread };
        search.take(NumberPage { series: self.unpaged.clone(), earlier: self.roots.clone() });
        search
    }
}

/// Finds out which of some numbers are in a name's pages. The caller reads each page that it asks for.
pub struct NumberSearch {
    numbers: Vec<Sequence>,
    /// Of the pages that the last one refers to, those before this are left out.
    since: Offset,
    /// For each of them. It is final once no page is asked for.
    pub used: Vec<bool>,
    /// Each with its `since`.
    unread: Vec<(NumberPageRef, Offset)>,
}

impl NumberSearch {
    pub fn next_page(&mut self) -> Option<Range<Offset>> {
        while let Some((page, since)) = self.unread.pop() {
            if page.start >= since && self.used[self.places(page.lowest, page.highest)].contains(&false) {
                self.since = since;
                return Some(page.place());
            }
        }
        None
    }

    pub fn take(&mut self, NumberPage { series, earlier }: NumberPage) {
        for series in series {
            for place in self.places(series.first, series.last()) {
                self.used[place] |= series.contains(self.numbers[place]);
            }
        }
        self.unread.extend(earlier.into_iter().map(|page| (page, self.since)));
    }

    fn places(&self, lowest: Sequence, highest: Sequence) -> Range<usize> {
        self.numbers.partition_point(|it| *it < lowest)..self.numbers.partition_point(|it| *it <= highest)
    }
}
