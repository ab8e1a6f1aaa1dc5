//! How many threads a process's shards need, and which goes where. A load is a share of one thread's time.
//!
//! Waking a thread costs more than most tasks do, so few busy threads are cheaper than many idle ones. But urgent work
//! comes in a burst each beat, and its writers wait for all of that burst. So threads are filled only so far.

use std::ops::Range;

use crate::Priority;

const URGENT_LOAD_PER_THREAD: f64 = 0.55;
const BULK_LOAD_PER_THREAD: f64 = 0.7;
/// A process that [takes no naps](crate::nap) has short beats, and so no long bursts. Each further thread then sleeps and wakes
/// thousands of times a second, which cost a fifth of the score and shortened no wait (journal/shards.md).
const LOAD_PER_THREAD_WITHOUT_NAPS: f64 = 0.9;
/// A shard moves with cold caches, and each of its sockets costs two system calls. So it moves only to even out this much.
const LEAST_MOVED_LOAD: f64 = 0.05;

/// How many threads each priority has. Bulk work has the first, and urgent work the last, or else shares the main one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    pub bulk: usize,
    pub urgent: usize,
}

pub(crate) struct Placed {
    pub priority: Priority,
    pub load: f64,
    pub thread: usize,
}

/// What a load counts as in [`Layout::for_demand`].
pub(crate) fn demand_of(priority: Priority, load: f64, takes_naps: bool) -> f64 {
    if takes_naps { load } else { load * load_per_thread(priority) / LOAD_PER_THREAD_WITHOUT_NAPS }
}

fn load_per_thread(priority: Priority) -> f64 {
    match priority {
        Priority::Urgent => URGENT_LOAD_PER_THREAD,
        Priority::Bulk => BULK_LOAD_PER_THREAD,
    }
}

impl Layout {
    pub const ONE_THREAD: Self = Self { bulk: 1, urgent: 0 };

    /// For a process that needs more than one thread. A full one hides any further demand, but counts as more than one. So a surge is met within a few reviews.
    pub fn for_demand(bulk: f64, urgent: f64, threads: usize) -> Self {
        let needs = |load: f64, priority| ((load / load_per_thread(priority)).ceil() as usize).max(1);
        let wanted = Self { bulk: needs(bulk, Priority::Bulk), urgent: needs(urgent, Priority::Urgent) };
        if wanted.bulk + wanted.urgent <= threads {
            return wanted;
        }
        let urgent = ((threads as f64 * urgent / (bulk + urgent)).round() as usize).clamp(1, threads - 1);
        Self { bulk: threads - urgent, urgent }
    }

    pub fn threads_of(self, priority: Priority, threads: usize) -> Range<usize> {
        match priority {
            Priority::Urgent if self.urgent > 0 => threads - self.urgent..threads,
            _ => 0..self.bulk,
        }
    }

    /// Evens out the threads of each priority by few moves. The main thread has `main_load` besides.
    pub fn pack(self, threads: usize, main_load: f64, shards: &mut [Placed]) {
        let mut loads = vec![0.0; threads];
        loads[0] = main_load;
        let allowed = |shard: &Placed| self.threads_of(shard.priority, threads);
        let lightest = |loads: &[f64], shard: &Placed| {
            allowed(shard).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).expect("each priority has a thread")
        };
        let (staying, leaving): (Vec<_>, Vec<_>) =
            shards.iter_mut().partition(|it| allowed(it).contains(&it.thread));
        staying.into_iter().for_each(|shard| loads[shard.thread] += shard.load);
        for shard in leaving {
            shard.thread = lightest(&loads, shard);
            loads[shard.thread] += shard.load;
        }
        // It is half of what the move takes off the sum of the loads' squares, so there can be no cycle of moves.
        let gain = |loads: &[f64], shard: &Placed| {
            shard.load * (loads[shard.thread] - loads[lightest(loads, shard)] - shard.load)
        };
        while let Some((best, shard)) =
            shards.iter_mut().map(|it| (gain(&loads, it), it)).max_by(|a, b| a.0.total_cmp(&b.0))
            && best > LEAST_MOVED_LOAD.powi(2)
        {
            let to = lightest(&loads, shard);
            loads[std::mem::replace(&mut shard.thread, to)] -= shard.load;
            loads[to] += shard.load;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Bulk, Urgent};
    use super::*;

    const ONE: Layout = Layout::ONE_THREAD;

    fn layout(bulk: usize, urgent: usize) -> Layout {
        Layout { bulk, urgent }
    }

    #[test]
    fn a_busy_process_takes_what_it_needs_of_the_threads_that_it_has() {
        let wanted = |bulk, urgent, threads| Layout::for_demand(bulk, urgent, threads);
        assert_eq!(wanted(0.5, 0.3, 8), layout(1, 1));
        assert_eq!(wanted(1.0, 1.0, 8), layout(2, 2));
        assert_eq!(wanted(3.0, 3.0, 8), layout(4, 4));
        assert_eq!([wanted(3.0, 0.0, 2), wanted(0.0, 3.0, 2)], [layout(1, 1); 2]);
    }

    #[test]
    fn a_process_without_naps_takes_another_thread_only_when_one_is_nearly_full() {
        let wanted = |load, takes_naps| {
            Layout::for_demand(demand_of(Bulk, load, takes_naps), demand_of(Urgent, load, takes_naps), 8)
        };
        assert_eq!([wanted(0.85, true), wanted(0.85, false)], [layout(2, 2), layout(1, 1)]);
        assert_eq!(wanted(0.95, false), layout(2, 2));
    }

    fn homes(layout: Layout, shards: &[(Priority, f64, usize)]) -> Vec<usize> {
        let mut shards =
            Vec::from_iter(shards.iter().map(|&(priority, load, thread)| Placed { priority, load, thread }));
        layout.pack(8, 0.0, &mut shards);
        shards.iter().map(|it| it.thread).collect()
    }

    #[test]
    fn urgent_shards_share_no_thread_with_bulk_work_once_there_are_two() {
        let shards = [(Urgent, 0.1, 0), (Bulk, 0.5, 0), (Urgent, 0.0, 3), (Bulk, 0.4, 7)];
        assert_eq!(homes(layout(1, 1), &shards), [7, 0, 7, 0]);
        assert_eq!(homes(ONE, &shards), [0; 4]);
    }

    #[test]
    fn a_heavy_shard_gets_a_thread_to_itself_and_an_even_placement_is_left_alone() {
        let uneven = [(Bulk, 0.2, 0), (Bulk, 0.6, 0), (Bulk, 0.2, 0), (Bulk, 0.2, 0)];
        assert_eq!(homes(layout(2, 1), &uneven), [0, 1, 0, 0]);
        let even = [(Bulk, 0.21, 1), (Bulk, 0.2, 0), (Bulk, 0.19, 0), (Bulk, 0.22, 1)];
        assert_eq!(homes(layout(2, 1), &even), [1, 0, 0, 1]);
    }
}
