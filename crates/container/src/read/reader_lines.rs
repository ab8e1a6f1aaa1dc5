//! Shares a first-come, first-served queue fairly among clients, and a client's share among its streams.
//!
//! One client may have tens of thousands of subscriptions. Only a few of them are let into the queue at once, so other
//! readers and the pulls of commits do not wait for all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ClientId, StreamId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::tuning::READERS_IN_LINE;

/// The readers that a client has of one stream, or of all.
type Readers = (ClientId, Option<StreamId>);

#[derive(Default)]
pub(crate) struct ReaderLines(Mutex<BTreeMap<Readers, Arc<Semaphore>>>);

impl ReaderLines {
    /// `turn` waits in the shared queue.
    pub async fn wait<T>(&self, client: ClientId, stream: StreamId, turn: impl Future<Output = T>) -> T {
        let (of_stream, of_client) = (self.join((client, Some(stream))), self.join((client, None)));
        let _places = (of_stream.places.acquire().await, of_client.places.acquire().await);
        turn.await
    }

    fn join(&self, readers: Readers) -> Line<'_> {
        let new = || Arc::new(Semaphore::new(READERS_IN_LINE));
        Line { lines: self, readers, places: self.0.lock().entry(readers).or_insert_with(new).clone() }
    }
}

/// The last to leave a line removes it.
struct Line<'a> {
    lines: &'a ReaderLines,
    readers: Readers,
    places: Arc<Semaphore>,
}

impl Drop for Line<'_> {
    fn drop(&mut self) {
        let mut lines = self.lines.0.lock();
        if Arc::strong_count(&self.places) == 2 {
            lines.remove(&self.readers);
        }
    }
}
