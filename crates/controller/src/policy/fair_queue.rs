//! Takes work from whichever client has had the least time, so that one client's work delays mostly its own.
//!
//! Each client's work stays in order. A client earns nothing by being idle: it comes back level with whoever was served last.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// So that clients take turns even if the clock shows no time to have passed.
const MIN_COST: Duration = Duration::from_micros(1);

pub struct FairQueue<K, T> {
    clients: BTreeMap<K, Client<T>>,
    /// Those that have work, by the time that they have had.
    ready: BTreeSet<(Duration, K)>,
    /// What the client that was served last had had.
    level: Duration,
}

struct Client<T> {
    used: Duration,
    work: VecDeque<T>,
}

impl<K: Clone + Ord, T> FairQueue<K, T> {
    pub fn new() -> Self {
        Self { clients: BTreeMap::new(), ready: BTreeSet::new(), level: Duration::ZERO }
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    pub fn push(&mut self, key: K, work: T) {
        let new = || Client { used: Duration::ZERO, work: VecDeque::new() };
        let client = self.clients.entry(key.clone()).or_insert_with(new);
        if client.work.is_empty() {
            client.used = client.used.max(self.level);
            self.ready.insert((client.used, key));
        }
        client.work.push_back(work);
    }

    /// Call [`FairQueue::charge`] once it is done.
    pub fn pop(&mut self) -> Option<(K, T)> {
        let (used, key) = self.ready.first()?.clone();
        let queue = &mut self.clients.get_mut(&key)?.work;
        let work = queue.pop_front()?;
        if queue.is_empty() {
            self.ready.pop_first();
        }
        self.level = used;
        Some((key, work))
    }

    pub fn charge(&mut self, key: K, took: Duration) {
        let client = self.clients.get_mut(&key).expect("it has had work");
        let was_ready = self.ready.remove(&(client.used, key.clone()));
        client.used += took.max(MIN_COST);
        self.ready.extend(was_ready.then_some((client.used, key)));
    }

    pub fn retain(&mut self, keeps: impl Fn(&T) -> bool) {
        self.ready.retain(|(_, key)| {
            let work = &mut self.clients.get_mut(key).expect("it has work").work;
            work.retain(&keeps);
            !work.is_empty()
        });
    }
}
