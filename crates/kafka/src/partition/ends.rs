//! Keeps a fetch from giving an end that leaves out what had been acknowledged when it came.
//!
//! A commit is answered once it has been merged, and a follower may take a while to count that. So a fetch asks for the
//! length of each partition's segment, and waits until that much has been counted. One call serves all of a segment's
//! partitions, and all the fetches that came before it began.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anabranch_client::{Chain, ChainEnd};
use anabranch_model::{Place, Segment, SegmentId, StreamId};
use futures::FutureExt;
use parking_lot::Mutex;

use super::Followed;
use crate::cached::Cached;
use crate::tuning::{FRESH_FOR, IDLE_PARTITION_TIMEOUT};

type End = Arc<Cached<ChainEnd>>;

#[derive(Default)]
pub struct SegmentEnds(Mutex<BTreeMap<(StreamId, SegmentId), End>>);

impl SegmentEnds {
    pub fn drop_idle(&self, now: Instant) {
        self.0.lock().retain(|_, it| it.asked_at().is_some_and(|at| now < at + IDLE_PARTITION_TIMEOUT));
    }
}

impl Followed {
    /// A transaction is writing to it through this listener.
    pub fn note_transaction(&self) {
        self.has_transactions.store(true, Relaxed);
    }

    /// Waits until its end has all that had been acknowledged `at` that time. Gives false if that cannot be known at present.
    ///
    /// A leader counts a plain batch before it answers. So where no transaction writes, it asks only for the sake of native
    /// writers, and makes do with an answer from a moment before.
    pub async fn catch_up(&self, at: Instant, is_leader: bool) -> bool {
        let may_be_older = is_leader && !self.has_transactions.load(Relaxed);
        let (place, since) =
            (self.reached(), at.checked_sub(FRESH_FOR).filter(|_| may_be_older).unwrap_or(at));
        if !place.is_compacted() {
            match self.end_of(place.segment).asked_since(since).await {
                None => return false,
                Some(Ok(end)) if !end.is_sealed => {
                    let is_counted = |it: Place| it.segment == place.segment && it.offset >= end.length;
                    loop {
                        let advanced = self.advanced.notified();
                        match self.reached() {
                            reached if is_counted(reached) => return true,
                            reached if reached.segment != place.segment || self.known_end().is_err() => break,
                            _ => advanced.await,
                        }
                    }
                }
                Some(_) => {}
            }
        }
        self.true_end().await.is_ok()
    }

    fn reached(&self) -> Place {
        self.state.lock().log.end.place
    }

    fn end_of(&self, segment: Segment) -> End {
        let cache = || {
            let chain = Chain::new(&self.stream, 0);
            let ask = move |_| {
                let chain = chain.clone();
                async move { chain.end_in(segment).await }.boxed()
            };
            Arc::new(Cached::new(&self.context.env, ask))
        };
        self.context.ends.0.lock().entry((self.stream.id(), segment.id)).or_insert_with(cache).clone()
    }
}
