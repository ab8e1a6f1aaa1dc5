//! Shares a first-come, first-served queue fairly among streams.
//!
//! One client may have tens of thousands of subscriptions. Only a few of each stream's are let into the queue at once,
//! so other streams' readers and the pulls of commits do not wait for all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::StreamId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::tuning::READERS_IN_LINE;

#[derive(Default)]
pub(super) struct ReaderLines(Mutex<BTreeMap<StreamId, Arc<Semaphore>>>);

impl ReaderLines {
    /// `turn` waits in the shared queue.
    pub async fn wait<T>(&self, stream: StreamId, turn: impl Future<Output = T>) -> T {
        let new = || Arc::new(Semaphore::new(READERS_IN_LINE));
        let places = self.0.lock().entry(stream).or_insert_with(new).clone();
        let line = Line { lines: self, stream, places };
        let _place = line.places.acquire().await;
        turn.await
    }
}

/// The last to leave a stream's line removes it.
struct Line<'a> {
    lines: &'a ReaderLines,
    stream: StreamId,
    places: Arc<Semaphore>,
}

impl Drop for Line<'_> {
    fn drop(&mut self) {
        let mut lines = self.lines.0.lock();
        if Arc::strong_count(&self.places) == 2 {
            lines.remove(&self.stream);
        }
    }
}
