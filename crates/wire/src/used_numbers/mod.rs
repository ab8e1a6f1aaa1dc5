//! The numbers of a named writer that are used, whatever their events' keys are.
//!
//! An event under one of them is acknowledged and not stored. So they must never include a number that no one has
//! written, such as one that a writer passed over. And an event under any other number is stored, so they must leave
//! none out without saying so. What there is no room for is *evicted*: given to the caller, to be kept elsewhere.

mod aside;
mod gaps;
mod series;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use anabranch_model::{OpeningId, Sequence};
use serde::{Deserialize, Serialize};

pub use self::gaps::Gaps;
pub use self::series::Series;

/// So many series of acknowledged numbers are kept. Irregular numbers take one for every two.
pub const HISTORY_SERIES: usize = 24;

/// A named writer runs at most this many events ahead of its oldest that is unacknowledged, since containers must keep
/// the number of each.
pub const WINDOW_EVENTS: usize = 16_384;

/// Every number that has been added is in one of its series, or has been evicted and is at most `evicted_through`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedNumbers {
    /// Some opening has had all its events up to this one saved.
    acknowledged: Sequence,
    /// The one that has last written.
    opening: OpeningId,
    /// Series that end above what it has had acknowledged, in the order of their ends. A crash may have left any number
    /// among them unsaved, and a replay must find out which. So they are evicted only for lack of room.
    recent: VecDeque<Series>,
    /// Those that other openings have left, the oldest opening first.
    aside: Vec<(OpeningId, Vec<Series>)>,
    /// The highest of the others, in the same order. They may overlap.
    history: Vec<Series>,
    evicted_through: Sequence,
}

impl UsedNumbers {
    pub fn series(&self) -> impl Iterator<Item = Series> {
        self.history.iter().chain(&self.recent).chain(self.aside.iter().flat_map(|(_, all)| all)).copied()
    }

    pub fn acknowledged(&self) -> Sequence {
        self.acknowledged
    }

    /// Numbers up to this one may be used though no series has them.
    pub fn evicted_through(&self) -> Sequence {
        self.evicted_through
    }

    /// Whether one of its series has all these numbers.
    pub fn has_series(&self, series: Series) -> bool {
        self.series().any(|kept| series.without(kept).is_none())
    }

    /// For an opening that is known to have had all its events up to this one saved, though it has not said so.
    pub fn note_saved_through(&mut self, through: Sequence) {
        self.acknowledged = self.acknowledged.max(through);
    }

    /// The series that ends highest among those that are acknowledged.
    pub fn latest(&self) -> Option<Series> {
        self.history.last().copied()
    }

    pub fn add(&mut self, series: Series) {
        let place = self.recent.partition_point(|kept| kept.last() <= series.last());
        match place.checked_sub(1).and_then(|before| self.recent[before].join(series)) {
            Some(joined) => self.recent[place - 1] = joined,
            None => self.recent.insert(place, series),
        }
    }

    /// An opening has had all its events up to `through` acknowledged, and `used` were among their numbers. One such
    /// series takes the place of the scattered parts of it that a container has stored. Gives what is evicted.
    #[must_use]
    pub fn acknowledge(&mut self, through: Sequence, used: Option<Series>) -> Vec<Series> {
        self.acknowledged = self.acknowledged.max(through);
        let used = used.filter(|used| used.is_sound() && used.last() <= through);
        let mut evicted = Vec::from_iter(used.and_then(|used| self.add_to_history(used)));
        while let Some(series) = self.recent.front().copied().filter(|it| it.last() <= through) {
            self.recent.pop_front();
            evicted.extend(self.add_to_history(series));
        }
        self.prune_aside(used, &mut evicted);
        if self.recent.capacity() > 2 * self.recent.len() + 8 {
            self.recent.shrink_to_fit();
        }
        evicted
    }

    /// Gives the series that makes room for it.
    fn add_to_history(&mut self, mut new: Series) -> Option<Series> {
        let is_single = |series: Series| series.steps == 0;
        while let Some((place, joined)) = self.find_join(new, |kept| !is_single(kept) || !is_single(new)) {
            self.history.remove(place);
            new = joined;
        }
        // Where two overlap, the longer keeps the numbers, since it is likelier to grow.
        let mut longer = self.history.iter().filter(|kept| kept.steps >= new.steps);
        let mut new = longer.try_fold(new, |new, kept| new.without(*kept))?;
        self.history.retain_mut(|kept| {
            kept.steps >= new.steps || kept.without(new).map(|rest| *kept = rest).is_some()
        });
        if let Some((place, pair)) = self.find_join(new, is_single) {
            self.history.remove(place);
            new = pair;
        }
        self.history.reserve_exact(1);
        self.history.push(new);
        self.history.sort_by_key(|series| series.last());
        let evicted = (self.history.len() > HISTORY_SERIES).then(|| self.history.remove(0))?;
        self.evicted_through = self.evicted_through.max(evicted.last());
        Some(evicted)
    }

    fn find_join(&self, new: Series, is_wanted: impl Fn(Series) -> bool) -> Option<(usize, Series)> {
        let mut wanted = self.history.iter().enumerate().rev().filter(|(_, kept)| is_wanted(**kept));
        wanted.find_map(|(place, kept)| Some((place, kept.join(new)?)))
    }
}
