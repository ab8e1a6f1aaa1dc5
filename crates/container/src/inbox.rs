//! Passes writers' small appends from other threads to the one that drives their container.
//!
//! If each thread took the container's lock instead, they would all stand still during each write to the log, and would
//! then pass the writers' marks from cache to cache. Whoever takes the lock for an append empties this first, so none overtakes.

use parking_lot::Mutex;

use crate::Pending;
use crate::tuning::{INBOX_BATCH, INBOX_BYTES};

#[derive(Default)]
pub(crate) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    appends: Vec<Pending>,
    held_bytes: u64,
    /// `None` unless the driver runs.
    drivers_thread: Option<usize>,
    /// The driver will empty it before its next write, without being told.
    is_expected: bool,
    is_closed: bool,
}

impl Inbox {
    /// Gives whether to wake the driver, or else the append, for the caller to submit itself.
    #[expect(clippy::result_large_err, reason = "it is given back, and is no error")]
    pub fn post(&self, pending: Pending, thread: usize) -> Result<bool, Pending> {
        let state = &mut *self.0.lock();
        if state.is_closed
            || state.drivers_thread.is_none_or(|it| it == thread)
            || state.held_bytes >= INBOX_BYTES
        {
            return Err(pending);
        }
        state.held_bytes += pending.held_bytes();
        state.appends.push(pending);
        Ok(state.appends.len() == INBOX_BATCH || !std::mem::replace(&mut state.is_expected, true))
    }

    /// The caller must hold the container's lock until it has submitted them.
    pub fn take(&self) -> Vec<Pending> {
        let state = &mut *self.0.lock();
        if state.appends.is_empty() {
            return Vec::new();
        }
        state.held_bytes = 0;
        let room = Vec::with_capacity(state.appends.len());
        std::mem::replace(&mut state.appends, room)
    }

    /// For the driver, as it is about to wait. Gives whether it must look again first.
    pub fn note_wait(&self, thread: usize, has_write_planned: bool) -> bool {
        let state = &mut *self.0.lock();
        (state.drivers_thread, state.is_expected) = (Some(thread), has_write_planned);
        state.appends.len() >= if has_write_planned { INBOX_BATCH } else { 1 }
    }

    pub fn close(&self) {
        self.0.lock().is_closed = true;
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{ContainerId, SegmentId};
    use anabranch_wire::calls::events::{Append, Source};

    use super::*;
    use crate::Slot;

    fn post(inbox: &Inbox, thread: usize, bytes: u64) -> Option<bool> {
        let (container, segment, caller) = (ContainerId(0), SegmentId(0), Default::default());
        let append = Append { container, segment, bytes: bytes as u32, source: Source::Unchecked, caller };
        inbox
            .post(Pending { append, events: vec![0; bytes as usize].into(), slot: Slot::unheard() }, thread)
            .ok()
    }

    #[test]
    fn the_driver_is_woken_once_unless_it_will_come_anyway_and_never_sleeps_on_an_append_without_a_plan() {
        let inbox = Inbox::default();
        assert!(!inbox.note_wait(1, false));
        assert_eq!([post(&inbox, 2, 1), post(&inbox, 3, 1)], [Some(true), Some(false)]);
        assert!(inbox.note_wait(1, false) && !inbox.note_wait(1, true));
        let wakes = (2..INBOX_BATCH).map(|_| post(&inbox, 2, 1).unwrap());
        assert!(wakes.eq((2..INBOX_BATCH).map(|held| held + 1 == INBOX_BATCH)));
        assert_eq!(inbox.take().len(), INBOX_BATCH);
    }

    #[test]
    fn an_append_is_given_back_without_a_driver_or_on_its_thread_or_when_there_is_no_room_or_after_closing() {
        let inbox = Inbox::default();
        assert_eq!(post(&inbox, 2, 1), None);
        inbox.note_wait(1, true);
        assert_eq!(
            [post(&inbox, 1, 1), post(&inbox, 2, INBOX_BYTES), post(&inbox, 2, 1)],
            [None, Some(false), None]
        );
        inbox.take();
        assert!(post(&inbox, 2, 1).is_some());
        inbox.close();
        assert_eq!(post(&inbox, 2, 1), None);
    }
}
