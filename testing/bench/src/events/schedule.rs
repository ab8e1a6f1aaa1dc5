//! The events of several client instances, in the order of their intended times.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use super::{Generator, Planned};

/// A thread that has slept finds the generator's code out of the cache, so it plans this many events at a time. That
/// takes some tens of microseconds, by which an event can be late.
const PLANNED_AT_ONCE: usize = 32;

/// It gives each event with the index of its generator.
pub struct Schedule {
    /// Each with its next event.
    generators: Vec<(Option<Planned>, Generator)>,
    turns: BinaryHeap<Reverse<(Duration, usize)>>,
    planned: VecDeque<(usize, Planned)>,
}

impl Schedule {
    pub fn new(generators: impl IntoIterator<Item = Generator>) -> Self {
        let generators = Vec::from_iter(generators.into_iter().map(|mut it| (it.next(), it)));
        let turn = |index: usize| Some(Reverse((generators[index].0?.header.intended, index)));
        Self { turns: (0..generators.len()).filter_map(turn).collect(), generators, planned: VecDeque::new() }
    }

    /// When the next event is due.
    pub fn due(&mut self) -> Option<Duration> {
        if self.planned.is_empty() {
            self.plan();
        }
        self.planned.front().map(|(_, next)| next.header.intended)
    }

    fn plan(&mut self) {
        while self.planned.len() < PLANNED_AT_ONCE
            && let Some(mut turn) = self.turns.peek_mut()
        {
            let Reverse((at, index)) = &mut *turn;
            let (next, generator) = &mut self.generators[*index];
            let event = std::mem::replace(next, generator.next()).expect("it has a turn");
            self.planned.push_back((*index, event));
            match next {
                Some(next) => *at = next.header.intended,
                None => _ = PeekMut::pop(turn),
            }
        }
    }
}

impl Iterator for Schedule {
    type Item = (usize, Planned);

    fn next(&mut self) -> Option<Self::Item> {
        self.due()?;
        self.planned.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::workload::Workload;

    #[test]
    fn a_schedule_has_just_its_generators_events_in_order_of_time() {
        let workload = Arc::new(Workload::from_toml("duration_s = 1\nburst = [100, 10, 0.5]").unwrap());
        let generators = || (0..5).map(|client| Generator::new(workload.clone(), client));
        let events = generators().enumerate().flat_map(|(index, it)| it.map(move |event| (index, event)));
        let mut events = Vec::from_iter(events);
        events.sort_by_key(|(_, event)| event.header.intended);
        assert!(events.len() > 10 * PLANNED_AT_ONCE);
        assert_eq!(Vec::from_iter(Schedule::new(generators())), events);
    }
}
