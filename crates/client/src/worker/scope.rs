//! What a stage's writes and changes of state belong to, and when they count as finished.
//!
//! A batch, a write, a change and a dead-letter block are each *unfinished* from the moment that they are given or
//! called, before any await, until they are seen to have succeeded. Work with anything unfinished is aborted. So no way
//! of failing, or of being cancelled, needs to be noticed.

use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Error, EventHeader, Result, StreamName};

use super::batch::Progress;
use super::batch_size::Timed;
use super::{Batch, Worker};
use crate::{StoredEvent, Timer};

pub(super) enum Scope {
    /// No input is in hand, as at a tick. A call belongs to the next commit.
    Free,
    Batch(Given),
    /// The stage has asked for more, and got none. A call may be a late one, for input that is committed already.
    Waiting,
    /// The input that the stage last had will come again. A call may be for that input, and is given up with it.
    Rewound,
}

pub(super) struct Given {
    progress: Arc<Progress>,
    has_timers: bool,
    events: usize,
    bytes: usize,
    given_at: Instant,
}

impl Given {
    /// Only a loop gives timers, so the stage cannot have dealt with them in any other way.
    fn has_unseen_timers(&self) -> bool {
        self.has_timers && !self.progress.has_had_a_loop()
    }
}

impl Worker {
    pub(super) fn give(&mut self, read: Option<(StreamName, Vec<StoredEvent>)>, timers: Vec<Timer>) -> Batch {
        let (source, events) = read.map_or((None, Vec::new()), |(source, events)| (Some(source), events));
        let (count, has_timers, work) = (events.len() + timers.len(), !timers.is_empty(), self.work());
        work.tick.events += count as u64;
        work.timers.extend_from_slice(&timers);
        work.unfinished += 1;
        self.member.activity().on_batch(&events);
        let timers_bytes = timers.iter().map(|timer| EventHeader::BYTES + timer.key.len());
        let bytes = events.iter().map(|event| event.encoded().len()).chain(timers_bytes).sum();
        let (progress, given_at) = (Arc::<Progress>::default(), self.source.hosts().env.now());
        self.scope =
            Scope::Batch(Given { progress: progress.clone(), has_timers, events: count, bytes, given_at });
        self.slow_start.take(bytes);
        Batch::new(source, events, timers, progress)
    }

    /// Counts a write, a change or a block as unfinished, and refuses it if what it would belong to has ended.
    pub(super) fn begin_call(&mut self) -> Result<()> {
        if let (Some(commit), Scope::Free) = (&self.committing, &self.scope) {
            return Err(Error::Closed(commit.in_flight.txn));
        }
        self.work().unfinished += 1;
        let is_late = match &self.scope {
            Scope::Free => false,
            Scope::Batch(given) => given.progress.has_looked_finished(),
            Scope::Waiting => true,
            Scope::Rewound => {
                self.work().is_stray = true;
                false
            }
        };
        if is_late && !self.options.explicit_finish {
            return Err(Error::Invalid(
                "a stage wrote outside its loop over a batch; write inside the first loop, or set \
                 `WorkerOptions::explicit_finish` and call `finish_batch` once all of a batch's output is written"
                    .into(),
            ));
        }
        Ok(())
    }

    /// For a call that has succeeded.
    pub(super) fn finish_call(&mut self) {
        self.work().unfinished -= 1;
    }

    /// Says that the last batch has been dealt with. Call it after one that was used only as a slice, after each with
    /// [`WorkerOptions::explicit_finish`](crate::WorkerOptions::explicit_finish), and before [`Worker::leave`]. It does
    /// not make good a loop that ended early, or timers that have had no loop.
    pub fn finish_batch(&mut self) {
        match &self.scope {
            Scope::Batch(given) if !given.has_unseen_timers() => self.end_batch(true),
            Scope::Waiting if !self.options.explicit_finish => self.scope = Scope::Free,
            _ => {}
        }
    }

    /// Ends the last batch if a loop has shown how far the stage got. Otherwise the stage is told.
    pub(super) fn close_batch(&mut self) -> Result<()> {
        let Scope::Batch(given) = &self.scope else { return Ok(()) };
        if given.progress.is_in_hand() {
            return Err(Error::Invalid(
                "a worker can commit or read on only between batches; first loop over this one's events or timers to \
                 their end, or call `finish_batch`"
                    .into(),
            ));
        }
        let reason = match (self.options.explicit_finish, given.progress.has_had_a_loop()) {
            _ if given.has_unseen_timers() => Some("without a loop over its timers"),
            (true, _) => Some("without a call of `finish_batch`"),
            (false, false) => Some("with neither a loop over it nor a call of `finish_batch`"),
            (false, true) => None,
        };
        self.end_batch(reason.is_none());
        let Some(reason) = reason else { return Ok(()) };
        Err(Error::Unavailable(format!(
            "a batch was dropped {reason}, so the input since the last commit will come again"
        )))
    }

    pub(super) fn end_batch(&mut self, is_finished: bool) {
        let Scope::Batch(Given { ref progress, events, bytes, given_at, .. }) = self.scope else { return };
        let is_finished = is_finished && !progress.has_an_unfinished_loop();
        self.scope = Scope::Free;
        let (batch, work) = (Timed { events, took: self.source.hosts().env.now() - given_at }, self.work());
        work.unfinished -= u64::from(is_finished);
        work.cut_off.on_batch(batch.took);
        work.idle.on_batch(batch.took);
        self.busy += batch.took;
        let taken_bytes = self.slow_start.taken_bytes();
        self.batch_size.record(batch, taken_bytes - bytes..taken_bytes);
    }
}
