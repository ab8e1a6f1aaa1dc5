//! The numbers that a name has stored in this container, and that its [`UsedNumbers`] has had no room for.
//!
//! They are written out in *pages*, so every number can be looked up for as long as the name lives. A page may refer to
//! earlier ones, which then leave memory. So a name holds only a few references, however many pages it has.
//!
//! [`UsedNumbers`]: anabranch_wire::used_numbers::UsedNumbers

use std::ops::Range;

use anabranch_model::{Offset, Sequence};
use anabranch_wire::used_numbers::Series;
use serde::{Deserialize, Serialize};

/// Fewer series than this stay in memory.
const LEAST_PAGE_SERIES: usize = 12;
const MOST_PAGE_SERIES: usize = 64;
/// With so many references, a million pages are 18 levels deep, and a billion are 46.
const ROOTS: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OldNumbers {
    unpaged: Vec<Series>,
    /// The pages that no other refers to. Their levels never rise.
    roots: Vec<NumberPageRef>,
    first_page: Option<Offset>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NumberPage {
    series: Vec<Series>,
    earlier: Vec<NumberPageRef>,
}

/// Where a page lies among its stream's, and what numbers it and those below it span.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NumberPageRef {
    start: Offset,
    bytes: u32,
    level: u32,
    lowest: Sequence,
    highest: Sequence,
}

impl OldNumbers {
    pub fn extend(&mut self, evicted: Vec<Series>) {
        self.unpaged.extend(evicted);
    }

    pub fn is_due(&self) -> bool {
        self.unpaged.len() >= LEAST_PAGE_SERIES
    }

    pub fn first_page(&self) -> Option<Offset> {
        self.first_page
    }

    /// Once there are enough roots, it takes the place of those of the lowest level.
    pub fn next_page(&self) -> NumberPage {
        let series = self.unpaged[self.unpaged.len().saturating_sub(MOST_PAGE_SERIES)..].to_vec();
        let lowest = self.roots.chunk_by(|a, b| a.level == b.level).next_back();
        NumberPage { series, earlier: lowest.filter(|_| self.roots.len() == ROOTS).unwrap_or(&[]).to_vec() }
    }

    /// [`Self::next_page`] has been written here.
    pub fn note_paged(&mut self, start: Offset, bytes: u32) {
        let NumberPage { series, earlier } = self.next_page();
        self.unpaged.truncate(self.unpaged.len() - series.len());
        self.unpaged.shrink_to(2 * self.unpaged.len());
        self.roots.truncate(self.roots.len() - earlier.len());
        let spans = series.iter().map(|it| (it.first, it.last()));
        let spans = spans.chain(earlier.iter().map(|it| (it.lowest, it.highest)));
        let (lowest, highest) =
            spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).expect("a page is written when it is due");
        let level = earlier.first().map_or(0, |it| it.level + 1);
        self.roots.push(NumberPageRef { start, bytes, level, lowest, highest });
        self.first_page.get_or_insert(start);
    }

    /// `numbers` must rise. Pages before `since` are left out.
    pub fn search(&self, numbers: Vec<Sequence>, since: Offset) -> NumberSearch {
        let mut search =
            NumberSearch { used: vec![false; numbers.len()], numbers, since, unread: Vec::new() };
        search.take(NumberPage { series: self.unpaged.clone(), earlier: self.roots.clone() });
        search
    }
}

/// Finds out which of some numbers are in a name's pages. The caller reads each page that it asks for.
pub(crate) struct NumberSearch {
    numbers: Vec<Sequence>,
    since: Offset,
    /// For each of them. It is final once no page is asked for.
    pub used: Vec<bool>,
    unread: Vec<NumberPageRef>,
}

impl NumberSearch {
    pub fn next_page(&mut self) -> Option<Range<Offset>> {
        while let Some(page) = self.unread.pop() {
            if page.start >= self.since && self.used[self.places(page.lowest, page.highest)].contains(&false)
            {
                return Some(page.start..page.start + page.bytes.into());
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
        self.unread.extend(earlier);
    }

    fn places(&self, lowest: Sequence, highest: Sequence) -> Range<usize> {
        self.numbers.partition_point(|it| *it < lowest)..self.numbers.partition_point(|it| *it <= highest)
    }
}
