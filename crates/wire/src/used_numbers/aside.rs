//! Keeps one opening's acknowledgements from making a container evict the scattered numbers of another.
//!
//! An opening vouches only for its own events. Another that has other numbers may still have unsaved events below, and
//! would have to look each one up if its scattered numbers around them were evicted. So they are set aside until it is
//! back, a series takes their place, or the container has had to evict higher numbers anyway.

use std::collections::VecDeque;

use anabranch_model::{OpeningId, Sequence};

use super::{Series, UsedNumbers};

/// For so many openings.
const OPENINGS_SET_ASIDE: usize = 8;

impl UsedNumbers {
    /// What is added and acknowledged from now on is this opening's.
    pub fn turn_to(&mut self, opening: OpeningId) {
        let before = std::mem::replace(&mut self.opening, opening);
        if before == opening {
            return;
        }
        if !self.recent.is_empty() {
            self.aside.push((before, std::mem::take(&mut self.recent).into()));
        }
        self.take_back(|of| of == opening);
        if self.aside.len() > OPENINGS_SET_ASIDE {
            let oldest = self.aside[0].0;
            self.take_back(|of| of == oldest);
        }
    }

    /// If turning to `opening` would take the oldest one's numbers back, they go to the history instead, since no
    /// acknowledgement may ever come. Gives what is evicted.
    #[must_use]
    pub fn make_room_for(&mut self, opening: OpeningId) -> Vec<Series> {
        let is_new = opening != self.opening && self.aside.iter().all(|(of, _)| *of != opening);
        if !is_new || self.recent.is_empty() || self.aside.len() < OPENINGS_SET_ASIDE {
            return Vec::new();
        }
        self.aside.remove(0).1.into_iter().filter_map(|series| self.add_to_history(series)).collect()
    }

    /// Moves the present opening's numbers to the history, though they are not acknowledged. Gives what is evicted.
    #[must_use]
    pub fn evict_recent(&mut self) -> Vec<Series> {
        std::mem::take(&mut self.recent)
            .into_iter()
            .filter_map(|series| self.add_to_history(series))
            .collect()
    }

    /// Lets the next acknowledgement speak for every opening.
    pub fn take_all_back(&mut self) {
        self.take_back(|_| true);
    }

    /// At most how many series would be outside the history after this acknowledgement.
    pub fn recent_after(&self, opening: OpeningId, acknowledged: Sequence) -> usize {
        let left = |of, all, above| if of == opening { above } else { all };
        let aside = self.aside.iter().map(|(of, all)| left(*of, all.len(), count_above(all, acknowledged)));
        left(self.opening, self.recent.len(), self.own_above(acknowledged)) + aside.sum::<usize>()
    }

    /// The same if all were taken back first.
    pub fn recent_above(&self, acknowledged: Sequence) -> usize {
        let aside = self.aside.iter().map(|(_, all)| count_above(all, acknowledged));
        self.own_above(acknowledged) + aside.sum::<usize>()
    }

    /// Drops those that say nothing new beside `used`, and evicts those that must be looked up in any case.
    pub(super) fn prune_aside(&mut self, used: Option<Series>, evicted: &mut Vec<Series>) {
        self.aside.retain_mut(|(_, all)| {
            all.retain(|it| used.is_none_or(|used| it.without(used).is_some()));
            evicted.extend(all.extract_if(.., |it| it.last() <= self.evicted_through));
            all.shrink_to_fit();
            !all.is_empty()
        });
    }

    fn own_above(&self, acknowledged: Sequence) -> usize {
        self.recent.len() - self.recent.partition_point(|series| series.last() <= acknowledged)
    }

    fn take_back(&mut self, is_meant: impl Fn(OpeningId) -> bool) {
        let meant = self.aside.extract_if(.., |(of, _)| is_meant(*of));
        let mut all = Vec::from_iter(meant.flat_map(|(_, all)| all));
        if !all.is_empty() {
            all.extend(&self.recent);
            all.sort_by_key(|series| series.last());
            self.recent = VecDeque::from(all);
        }
    }
}

fn count_above(all: &[Series], acknowledged: Sequence) -> usize {
    all.len() - all.partition_point(|series| series.last() <= acknowledged)
}
