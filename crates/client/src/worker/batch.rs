//! The events that a stage is given at once, and whether it has been through them all.
//!
//! A loop over a batch can end early, or never begin: by `?`, by `break`, or because its future is dropped in a
//! `select!`. The events that it did not reach have no output, so the worker must not move its position past them.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::{StoredEvent, StreamName, Timer};

/// At least one event, all from one segment, or else at least one [timer](Batch::timers) and no events.
///
/// It has been dealt with once `for event in batch`, or `in &batch`, has run
/// to its end. If any such loop ends early, the worker gives up all since its last commit, and that input comes again.
///
/// It can also be used as a slice, as by `batch.iter()` or `batch.chunks(10)`. The worker cannot see how far that got,
/// so a stage that has no such loop must call [`Worker::finish_batch`](crate::Worker::finish_batch) after each batch.
///
/// A stage that writes once a loop is over, as from a copy of the events or in a second loop, could be stopped while
/// its batch looks dealt with. Such a write is refused, unless the worker has
/// [`WorkerOptions::explicit_finish`](crate::WorkerOptions::explicit_finish).
#[derive(Debug)]
pub struct Batch {
    source: Option<StreamName>,
    events: Vec<StoredEvent>,
    timers: Vec<Timer>,
    progress: Arc<Progress>,
}

/// How the loops over a batch stand. A loop is over only once it has asked for an event after the last, which shows
/// that it has dealt with that one too.
#[derive(Debug, Default)]
pub(super) struct Progress {
    has_had_a_loop: AtomicBool,
    open_loops: AtomicUsize,
    has_ended_early: AtomicBool,
    has_looked_finished: AtomicBool,
}

impl Progress {
    pub fn has_had_a_loop(&self) -> bool {
        self.has_had_a_loop.load(Relaxed)
    }

    /// Whether the stage is in a loop over the batch, or still holds it and has yet to begin one.
    pub fn is_in_hand(self: &Arc<Self>) -> bool {
        self.open_loops.load(Relaxed) > 0 || (!self.has_had_a_loop() && Arc::strong_count(self) > 1)
    }

    /// Whether there has been a moment at which the worker would have taken the batch as dealt with.
    pub fn has_looked_finished(&self) -> bool {
        self.has_looked_finished.load(Relaxed)
    }

    pub fn has_an_unfinished_loop(&self) -> bool {
        self.open_loops.load(Relaxed) > 0 || self.has_ended_early.load(Relaxed)
    }
}

/// A loop over a [`Batch`].
pub struct BatchIter<I> {
    events: I,
    /// `None` once the loop is over.
    progress: Option<Arc<Progress>>,
}

impl Batch {
    pub(super) fn new(
        source: Option<StreamName>,
        events: Vec<StoredEvent>,
        timers: Vec<Timer>,
        progress: Arc<Progress>,
    ) -> Self {
        Self { source, events, timers, progress }
    }

    /// The stream that its events are from. `None` if it has timers instead.
    pub fn source(&self) -> Option<&StreamName> {
        self.source.as_ref()
    }

    /// The timers that have fired, in the order of their times. A stage that sets any must loop over these in every
    /// batch, as it does over the events, and the same rules hold for that loop.
    pub fn timers(&self) -> BatchIter<std::slice::Iter<'_, Timer>> {
        BatchIter::new(self.timers.iter(), self.progress.clone())
    }
}

impl Deref for Batch {
    type Target = [StoredEvent];

    fn deref(&self) -> &[StoredEvent] {
        &self.events
    }
}

impl IntoIterator for Batch {
    type Item = StoredEvent;
    type IntoIter = BatchIter<std::vec::IntoIter<StoredEvent>>;

    fn into_iter(self) -> Self::IntoIter {
        BatchIter::new(self.events.into_iter(), self.progress)
    }
}

impl<'a> IntoIterator for &'a Batch {
    type Item = &'a StoredEvent;
    type IntoIter = BatchIter<std::slice::Iter<'a, StoredEvent>>;

    fn into_iter(self) -> Self::IntoIter {
        BatchIter::new(self.events.iter(), self.progress.clone())
    }
}

impl<I: ExactSizeIterator> BatchIter<I> {
    fn new(events: I, progress: Arc<Progress>) -> Self {
        // A loop over what the batch does not have shows nothing.
        if events.len() == 0 {
            return Self { events, progress: None };
        }
        progress.has_had_a_loop.store(true, Relaxed);
        progress.open_loops.fetch_add(1, Relaxed);
        Self { events, progress: Some(progress) }
    }
}

impl<I: Iterator> Iterator for BatchIter<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        let event = self.events.next();
        if let Some(progress) = self.progress.take_if(|_| event.is_none()) {
            progress.open_loops.fetch_sub(1, Relaxed);
            progress.has_looked_finished.fetch_or(!progress.has_an_unfinished_loop(), Relaxed);
        }
        event
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.events.size_hint()
    }
}

impl<I> Drop for BatchIter<I> {
    fn drop(&mut self) {
        if let Some(progress) = &self.progress {
            progress.has_ended_early.store(true, Relaxed);
            progress.open_loops.fetch_sub(1, Relaxed);
        }
    }
}
