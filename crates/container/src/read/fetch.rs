//! Brings entries that the cache lacks back from the log.
//!
//! Every entry holds a little of every segment, so readers that went through a backlog each at its own pace would
//! each read all of it. The lowest entry that anyone wants is therefore read first. Readers then move on together, one
//! read serves them all, and tiering, which is what ends a backlog, is at the front.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_ledger::{LogReader, Parts};
use anabranch_model::{Error, Lsn, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Container;
use crate::tuning::LONG_FETCH_WAIT;

pub(crate) struct Fetches {
    reader: LogReader,
    /// Each read waits for one entry at a time.
    wanted: Mutex<BTreeMap<Lsn, Wanted>>,
    added: Notify,
}

struct Wanted {
    since: Instant,
    waiters: Vec<oneshot::Sender<Result<Bytes>>>,
}

impl Fetches {
    pub fn new(reader: LogReader) -> Self {
        Self { reader, wanted: Mutex::default(), added: Notify::new() }
    }

    /// Turns away those who wait.
    pub fn clear(&self) {
        self.wanted.lock().clear();
    }

    fn next(&self, waiting_since: Option<Instant>) -> Option<Lsn> {
        let mut wanted = self.wanted.lock();
        wanted.retain(|_, it| !it.waiters.iter().all(oneshot::Sender::is_closed));
        let overdue = wanted.iter().filter(|(_, it)| Some(it.since) <= waiting_since);
        overdue.min_by_key(|(_, it)| it.since).or(wanted.first_key_value()).map(|(lsn, _)| *lsn)
    }

    fn answer(&self, lsn: Lsn, body: &Result<Bytes>) {
        let waiters = self.wanted.lock().remove(&lsn).into_iter().flat_map(|wanted| wanted.waiters);
        waiters.for_each(|waiter| drop(waiter.send(body.clone())));
    }
}

impl Container {
    /// `lsn` must be durable.
    pub(crate) async fn entry_body(&self, lsn: Lsn) -> Result<Bytes> {
        if let Some(body) = self.cache.lock().entry(lsn) {
            return Ok(body.clone());
        }
        let (waiter, body) = oneshot::channel();
        let new = || Wanted { since: self.env.now(), waiters: Vec::new() };
        self.fetches.wanted.lock().entry(lsn).or_insert_with(new).waiters.push(waiter);
        self.fetches.added.notify_one();
        // Once the container is closed, nothing would answer.
        drop(self.serving()?);
        body.await.unwrap_or(Err(Error::NotOwner(self.id)))
    }
}

pub(crate) async fn fetch_entries(container: Arc<Container>) {
    let Container { env, fetches, cache, progress, .. } = &*container;
    let mut is_turn_of_overdue = false;
    loop {
        is_turn_of_overdue = !is_turn_of_overdue;
        let Some(lsn) = fetches.next(env.now().checked_sub(LONG_FETCH_WAIT).filter(|_| is_turn_of_overdue))
        else {
            fetches.added.notified().await;
            continue;
        };
        env.count("entry_fetched");
        let durable = progress.borrow().acknowledged;
        // What the cache cannot keep until it is used would be read again for every entry.
        let ahead_bytes = cache.lock().fetched_budget_bytes() / 2;
        match fetches.reader.read_up_to(lsn..durable, Parts::Whole, ahead_bytes).await {
            Ok(entries) => {
                entries.iter().for_each(|entry| fetches.answer(entry.info.lsn, &Ok(entry.body.clone())));
                cache
                    .lock()
                    .add_fetched_entries(entries.into_iter().map(|entry| (entry.info.lsn, entry.body)));
            }
            Err(error) => fetches.answer(lsn, &Err(error)),
        }
        // Those who have been answered say what they want next.
        tokio::task::yield_now().await;
    }
}
