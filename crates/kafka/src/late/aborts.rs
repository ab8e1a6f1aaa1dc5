//! Keeps the batches of an aborted transaction out of the next one, where the producer's epoch stays.
//!
//! librdkafka gives the sequence numbers of the batches that it has given up to its next ones. So nothing in a late copy
//! shows that it is late. But it is on a connection from before the abort, and the coordinator counts the aborts.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::tuning::MAX_ABORTING_PRODUCERS;

/// A producer's epoch and its aborts, and the first connection that came after this listener heard of those.
type News = ((i16, u32), u64);

/// Under the producer's id.
#[derive(Default)]
pub struct Aborts(Mutex<BTreeMap<i64, News>>);

impl Aborts {
    /// The oldest connection on which a producer with so many aborts may write. `next` is the number that the next will get.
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
