//! The events that a stage is given at once, and whether it has been through them all.
//!
//! A loop over a batch can end early: by `?`, by `break`, or because its future is dropped in a `select!`. The events
//! that it did not reach have no output, so the worker must not move its position past them.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::StoredEvent;

/// At least one event, all from one segment. If a `for` loop over it ends early, the worker gives up all since its
/// last commit, and that input comes again. It can also be used as a slice, which is not watched in that way.
#[derive(Debug)]
pub struct Batch {
    events: Vec<StoredEvent>,
    progress: Arc<Progress>,
}

/// How the latest loop over a batch stands.
#[derive(Debug, Default)]
pub(super) struct Progress {
    has_events_left: AtomicBool,
    has_ended_early: AtomicBool,
}

impl Progress {
    pub fn is_in_the_middle(&self) -> bool {
        self.has_events_left.load(Relaxed) && !self.has_ended_early.load(Relaxed)
    }

    pub fn is_unfinished(&self) -> bool {
        self.has_events_left.load(Relaxed) || self.has_ended_early.load(Relaxed)
    }
}

/// A loop over a [`Batch`].
pub struct BatchIter<I> {
    events: I,
    /// `None` once the loop has asked for an event after the last, which shows that it has dealt with that one too.
    progress: Option<Arc<Progress>>,
}

impl Batch {
    pub(super) fn new(events: Vec<StoredEvent>, progress: Arc<Progress>) -> Self {
        Self { events, progress }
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

impl<I> BatchIter<I> {
    fn new(events: I, progress: Arc<Progress>) -> Self {
        progress.has_events_left.store(true, Relaxed);
        progress.has_ended_early.store(false, Relaxed);
        Self { events, progress: Some(progress) }
    }
}

impl<I: ExactSizeIterator> Iterator for BatchIter<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        let event = self.events.next();
        if let Some(progress) = self.progress.as_ref().filter(|_| self.events.len() == 0) {
            progress.has_events_left.store(false, Relaxed);
        }
        self.progress.take_if(|_| event.is_none());
        event
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.events.size_hint()
    }
}

impl<I> Drop for BatchIter<I> {
    fn drop(&mut self) {
        self.progress.iter().for_each(|progress| progress.has_ended_early.store(true, Relaxed));
    }
}
