//! Decides which producers are forgotten. All of a listener's partitions draw on one pool, each by its need.
//!
//! A partition forgets its oldest producer first. One that has less than its even share of a quarter of the pool is never
//! short of room. For any other:
//!
//! | the pool, or the most that one partition may have | what happens |
//! | --- | --- |
//! | is half full | Producers that can no longer retry are forgotten. |
//! | is nearly three quarters full | So are those of unknown age, which were counted before the partition's end was reached. |
//! | is three quarters full | New producers are told to try again. |
//! | is full, which takes batches that other listeners have let in | Any are forgotten. |

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anabranch_platform::Env;

use super::producers::Producers;
use crate::tuning::{MAX_PRODUCERS_PER_PARTITION, PRODUCERS_KEPT_FOR, PRODUCERS_RETRY_FOR};

const SILENT_GO_PERCENT: usize = 50;
const RECOUNTED_GO_PERCENT: usize = 70;
const NEW_WAIT_PERCENT: usize = 75;

pub struct ProducerPool {
    capacity: usize,
    held: AtomicUsize,
    shares: AtomicUsize,
}

/// One partition's part of the pool. Its producers' ages go by their offsets and the monotonic clock.
pub struct Share {
    pool: Arc<ProducerPool>,
    held: usize,
    /// Where the partition ended at some recent times, since it was first counted to its end.
    ends: VecDeque<(Instant, i64)>,
    recounted_before: Option<i64>,
    silent_before: i64,
}

impl ProducerPool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity: capacity.max(1), held: AtomicUsize::new(0), shares: AtomicUsize::new(0) })
    }

    pub fn share(self: &Arc<Self>) -> Share {
        self.shares.fetch_add(1, Relaxed);
        Share { pool: self.clone(), held: 0, ends: VecDeque::new(), recounted_before: None, silent_before: 0 }
    }
}

impl Share {
    /// For one more than the `count` that the partition has.
    pub fn has_room(&mut self, count: usize) -> bool {
        self.hold(count) < NEW_WAIT_PERCENT
    }

    /// For a partition that has been counted to its end.
    pub fn note_end(&mut self, offset: i64, now: Instant) {
        self.recounted_before.get_or_insert(offset);
        if self.ends.back().is_none_or(|(at, _)| now >= *at + PRODUCERS_RETRY_FOR / 10) {
            self.ends.push_back((now, offset));
        }
        while let Some((_, offset)) = self.ends.pop_front_if(|(at, _)| now >= *at + PRODUCERS_RETRY_FOR) {
            self.silent_before = offset;
        }
    }

    /// The partition holds room for so many `others` too.
    pub fn trim(&mut self, producers: &mut Producers, others: usize, env: &Env) {
        while let percent = self.hold(producers.len() + others)
            && let Some((offset, counted_at)) = producers.oldest()
        {
            let is_silent = offset < self.silent_before;
            let goes = match self.recounted_before {
                _ if is_silent => {
                    percent >= SILENT_GO_PERCENT || env.wall_clock().since(counted_at) > PRODUCERS_KEPT_FOR
                }
                Some(live_from) if offset >= live_from => percent >= 100,
                _ => percent >= RECOUNTED_GO_PERCENT,
            };
            if !goes {
                return;
            }
            if !is_silent {
                env.count("kafka_producer_evicted");
            }
            producers.forget_oldest();
        }
    }

    /// Gives how full the pool then is for this partition, in percent.
    fn hold(&mut self, count: usize) -> usize {
        let ProducerPool { capacity, held, shares } = &*self.pool;
        if count != self.held {
            held.fetch_add(count.wrapping_sub(std::mem::replace(&mut self.held, count)), Relaxed);
        }
        let is_within_share = count <= capacity / 4 / shares.load(Relaxed);
        let of_pool = if is_within_share { 0 } else { 100 * held.load(Relaxed) / capacity };
        of_pool.max(100 * count / MAX_PRODUCERS_PER_PARTITION)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.pool.held.fetch_sub(self.held, Relaxed);
        self.pool.shares.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::Timestamp;
    use anabranch_records::{Producer, Sender};
    use anabranch_world::World;

    use super::*;

    fn add(producers: &mut Producers, ids: std::ops::Range<i64>, at: Timestamp) {
        ids.for_each(|id| {
            producers.note(Producer { id, epoch: 0, first: 0, last: 0 }, Sender::default(), id, at)
        });
    }

    #[test]
    fn new_producers_wait_until_old_ones_can_no_longer_retry() {
        World::run(0, async |world| {
            world.set_time_limit(3 * PRODUCERS_RETRY_FOR);
            let (env, pool, mut producers) = (world.env(), ProducerPool::new(1000), Producers::default());
            let (mut busy, mut quiet) = (pool.share(), pool.share());
            busy.note_end(0, env.now());
            // By the wall clock they are long overdue.
            add(&mut producers, 0..800, Timestamp(0));
            busy.trim(&mut producers, 0, &env);
            assert_eq!((producers.len(), busy.has_room(800), quiet.has_room(100)), (800, false, true));
            for _ in 0..12 {
                world.sleep(PRODUCERS_RETRY_FOR / 10).await;
                busy.note_end(800, env.now());
            }
            add(&mut producers, 800..810, env.wall_clock());
            busy.trim(&mut producers, 0, &env);
            assert_eq!((producers.oldest().unwrap().0, busy.has_room(10)), (800, true));
        });
    }

    #[test]
    fn producers_of_unknown_age_stay_while_there_is_room_and_keep_no_new_one_waiting() {
        World::run(0, async |world| {
            let (env, pool, mut producers) = (world.env(), ProducerPool::new(1000), Producers::default());
            let mut share = pool.share();
            add(&mut producers, 0..2000, env.wall_clock());
            share.note_end(2000, env.now());
            share.trim(&mut producers, 0, &env);
            assert_eq!((producers.oldest().unwrap().0, share.has_room(producers.len())), (1301, true));
            drop(share);
            assert_eq!(pool.held.load(Relaxed), 0);
        });
    }
}
