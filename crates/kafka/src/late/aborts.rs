//! Keeps the batches of an aborted transaction out of the next one, where the producer's epoch stays.
//!
//! librdkafka gives the sequence numbers of the batches that it has given up to its next ones. So nothing in a late copy
//! shows that it is late. But it is on a connection from before the abort, and the coordinator counts the aborts.
//!
//! Such a connection must show that its client is still there, by sending again a batch that has been turned away. Closing it
//! would do too, but librdkafka waits twice as long before each reconnection.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::StreamId;
use parking_lot::Mutex;

use crate::tuning::{MAX_ABORTING_PRODUCERS, MAX_BATCHES_TURNED_AWAY};

/// A producer's epoch and its aborts, and the first connection that came after this listener heard of those.
type News = ((i16, u32), u64);

/// Under the producer's id.
#[derive(Default)]
pub struct Aborts(Mutex<BTreeMap<i64, News>>);

impl Aborts {
    /// The oldest connection on which a producer with so many aborts may write at once. `next` is the number that the next will get.
    pub fn oldest_connection(&self, (id, epoch): (i64, i16), aborts: u32, next: u64) -> u64 {
        if aborts == 0 {
            return 0;
        }
        let mut heard = self.0.lock();
        if heard.len() >= MAX_ABORTING_PRODUCERS {
            heard.clear();
        }
        let news = ((epoch, aborts), next);
        let latest = heard.entry(id).or_insert(news);
        if latest.0 < news.0 {
            *latest = news;
        }
        latest.1
    }
}

/// A batch's partition and first sequence number.
type BatchName = ((StreamId, u32), i32);

/// What an older connection has shown since its producer's latest abort.
#[derive(Default)]
pub struct Liveness {
    since: ((i64, i16), u32),
    turned_away: BTreeSet<BatchName>,
    is_shown: bool,
}

impl Liveness {
    /// Whether a request with these batches is taken.
    pub fn admit(&mut self, producer: (i64, i16), aborts: u32, batches: Vec<BatchName>) -> bool {
        if self.since != (producer, aborts) {
            *self = Self { since: (producer, aborts), ..Self::default() };
        }
        self.is_shown |= batches.iter().any(|it| self.turned_away.contains(it));
        if !self.is_shown {
            let room = MAX_BATCHES_TURNED_AWAY.saturating_sub(self.turned_away.len());
            self.turned_away.extend(batches.into_iter().take(room));
        }
        self.is_shown
    }
}
