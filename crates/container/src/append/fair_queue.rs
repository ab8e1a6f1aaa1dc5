//! Decides which of many lanes goes next, by weighted fair queueing.
//!
//! Imagine that all the lanes were served at once, a byte at a time: evenly among their groups, and evenly within each
//! group. The lane whose first item would then be finished soonest goes next. So an item's wait depends on its own size
//! and on the number of lanes, and not on the size of anyone else's items.
//!
//! That imagined service is measured by a *virtual clock*, which counts the bytes that each group would have had.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct FairQueue<G, L> {
    clock: u64,
    groups: BTreeMap<G, Group<L>>,
    /// The waiting lanes, by when their first items would start, and by when they would finish.
    starts: BTreeSet<(u64, G, L)>,
    finishes: BTreeSet<(u64, G, L)>,
    /// Lanes with nothing waiting are remembered until the clock has caught up with what they were given.
    resting: BTreeSet<(u64, G, L)>,
}

struct Group<L> {
    lanes: BTreeMap<L, Place>,
    /// What a byte counts as: the number of lanes, or a little more, so that it need not change with each lane.
    cost: u64,
}

#[derive(Clone, Copy)]
struct Place {
    start: u64,
    /// `None` while the lane is resting.
    first_bytes: Option<u64>,
}

impl<G, L> Default for FairQueue<G, L> {
    fn default() -> Self {
        let (starts, finishes, resting) = Default::default();
        Self { clock: 0, groups: BTreeMap::new(), starts, finishes, resting }
    }
}

impl<G: Copy + Ord, L: Copy + Ord> FairQueue<G, L> {
    /// The lane whose turn it is.
    pub fn next(&self) -> Option<(G, L)> {
        self.finishes.first().map(|&(_, group, lane)| (group, lane))
    }

    /// Those that are waiting, or have lately been served.
    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Notes that a lane which had nothing waiting now has an item of this size.
    pub fn enter(&mut self, group: G, lane: L, bytes: u64) {
        let start = self.remove(group, lane).map_or(self.clock, |place| place.start.max(self.clock));
        self.insert(group, lane, Place { start, first_bytes: Some(bytes) });
        self.adjust_cost(group);
    }

    /// Notes that a lane's first item is gone, what it was charged, and the size of its next one.
    pub fn serve(&mut self, group: G, lane: L, charged_bytes: u64, next_bytes: Option<u64>) {
        let place = self.remove(group, lane).expect("the lane was waiting");
        let start = place.start + charged_bytes * self.groups[&group].cost;
        self.insert(group, lane, Place { start, first_bytes: next_bytes });

        // Rounded up, or items that are smaller than the number of groups would never bring a large one's turn nearer.
        self.clock += charged_bytes.div_ceil(self.groups.len() as u64);
        // Once no one waits, no one is owed anything.
        let Some(&(earliest_start, ..)) = self.starts.first() else { return *self = Self::default() };
        self.clock = self.clock.max(earliest_start);
        while let Some(&(_, group, lane)) = self.resting.first().filter(|(start, ..)| *start <= self.clock) {
            self.remove(group, lane);
            self.adjust_cost(group);
        }
    }

    /// Forgets a group, with what it was owed or had been given.
    pub fn withdraw(&mut self, id: G) {
        let lanes = Vec::from_iter(self.groups.get(&id).into_iter().flat_map(|it| it.lanes.keys().copied()));
        lanes.into_iter().for_each(|lane| _ = self.remove(id, lane));
        self.groups.remove(&id);
    }

    /// Stretches or shrinks what is left of a group's turns, if its number of lanes has changed enough.
    fn adjust_cost(&mut self, id: G) {
        let group = &self.groups[&id];
        let (count, old) = (group.lanes.len() as u64, group.cost);
        if count == 0 {
            self.groups.remove(&id);
        } else if !(old - old / 4..=old).contains(&count) {
            let (lanes, new) = (Vec::from_iter(group.lanes.keys().copied()), count + count / 8);
            let places = Vec::from_iter(lanes.iter().filter_map(|&lane| self.remove(id, lane)));
            self.groups.entry(id).and_modify(|group| group.cost = new);
            for (lane, place) in lanes.into_iter().zip(places) {
                let lead = (i128::from(place.start) - i128::from(self.clock)) * new as i128 / old as i128;
                let start = self.clock.saturating_add_signed(lead as i64);
                self.insert(id, lane, Place { start, ..place });
            }
        }
    }

    fn insert(&mut self, id: G, lane: L, place: Place) {
        let group = self.groups.entry(id).or_insert_with(|| Group { lanes: BTreeMap::new(), cost: 1 });
        group.lanes.insert(lane, place);
        match place.first_bytes {
            Some(bytes) => {
                self.starts.insert((place.start, id, lane));
                self.finishes.insert((place.start + bytes * group.cost, id, lane));
            }
            None => drop(self.resting.insert((place.start, id, lane))),
        }
    }

    fn remove(&mut self, id: G, lane: L) -> Option<Place> {
        let group = self.groups.get_mut(&id)?;
        let place = group.lanes.remove(&lane)?;
        match place.first_bytes {
            Some(bytes) => {
                self.starts.remove(&(place.start, id, lane));
                self.finishes.remove(&(place.start + bytes * group.cost, id, lane));
            }
            None => drop(self.resting.remove(&(place.start, id, lane))),
        }
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: u64 = 1_000_000;
    const SMALL: u64 = 100;

    /// Lanes that never run out of large items.
    fn busy(lanes: impl IntoIterator<Item = (u8, u32)>) -> FairQueue<u8, u32> {
        let mut queue = FairQueue::default();
        lanes.into_iter().for_each(|(group, lane)| queue.enter(group, lane, LARGE));
        queue
    }

    fn serve_large(queue: &mut FairQueue<u8, u32>) -> (u8, u32) {
        let (group, lane) = queue.next().unwrap();
        queue.serve(group, lane, LARGE, Some(LARGE));
        (group, lane)
    }

    #[test]
    fn a_small_item_waits_for_no_large_one_of_its_own_group_or_another() {
        let mut queue = busy([(0, 0), (0, 1), (0, 2), (1, 0), (2, 0), (2, 1)]);
        let mut waits = 0;
        for lane in 10..1000 {
            serve_large(&mut queue);
            let group = (lane % 4) as u8;
            queue.enter(group, lane, SMALL);
            while queue.next() != Some((group, lane)) {
                serve_large(&mut queue);
                waits += 1;
            }
            queue.serve(group, lane, SMALL, None);
        }
        assert!(waits < 100, "990 small items waited for {waits} large ones");
    }

    #[test]
    fn groups_get_about_the_same_whatever_their_numbers_of_lanes() {
        let mut queue = busy((0..100).map(|lane| (0, lane)).chain([(1, 0)]));
        let alone = (0..2000).filter(|_| serve_large(&mut queue).0 == 1).count();
        assert!((950..1150).contains(&alone), "{alone}");
    }

    #[test]
    fn a_large_item_is_not_starved_by_ever_new_lanes_nor_by_a_crowd_that_has_left() {
        let mut queue = FairQueue::default();
        (1..1000).for_each(|lane| queue.enter(0, lane, SMALL));
        queue.enter(0, 0, LARGE);
        let mut before_bytes = 0;
        for newcomer in 0.. {
            queue.enter(1, newcomer, SMALL);
            let Some((group, lane)) = queue.next().filter(|it| *it != (0, 0)) else { break };
            queue.serve(group, lane, SMALL, None);
            before_bytes += SMALL;
            assert!(before_bytes < 3 * LARGE);
        }
    }

    #[test]
    fn a_large_item_is_not_starved_by_items_that_are_smaller_than_the_number_of_groups() {
        let mut queue = FairQueue::default();
        (1..200).for_each(|group| queue.enter(group, 0, LARGE));
        queue.enter(0, 0, 10 * SMALL);
        let is_its_turn = |newcomer| {
            queue.enter(200, newcomer, 1);
            let (group, lane) = queue.next().unwrap();
            queue.serve(group, lane, 1, None);
            group == 0
        };
        assert!((0..10_000).any(is_its_turn));
    }
}
