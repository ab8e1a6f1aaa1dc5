//! Gathers writers' small appends for the task that drives their container, which takes a beat's worth at a time.
//!
//! If each thread took the container's lock instead, they would all stand still during each write to the log, and would
//! then pass the writers' marks from cache to cache. Whoever takes the lock for a writer empties this first, so none overtakes.

use anabranch_model::WriterId;
use anabranch_wire::calls::events::{Sequenced, Source};
use parking_lot::Mutex;

use crate::Pending;
use crate::tuning::{INBOX_BATCH, INBOX_BYTES};

#[derive(Default)]
pub(crate) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    appends: Vec<Pending>,
    held_bytes: u64,
    has_driver: bool,
    /// The driver will empty it before its next write, without being told.
    is_expected: bool,
    is_closed: bool,
}

impl Inbox {
    /// Gives whether to wake the driver, or else the append, for the caller to submit itself.
    #[expect(clippy::result_large_err, reason = "it is given back, and is no error")]
    pub fn post(&self, pending: Pending) -> Result<bool, Pending> {
        let state = &mut *self.0.lock();
        if state.is_closed || !state.has_driver || state.held_bytes >= INBOX_BYTES {
            return Err(pending);
        }
        state.held_bytes += pending.held_bytes();
        state.appends.push(pending);
        Ok(state.appends.len() == INBOX_BATCH || !std::mem::replace(&mut state.is_expected, true))
    }

    /// The caller must hold the container's lock until it has submitted them.
    ///
    /// They are in order of segment, so that each segment's events lie together in the log: as one extent in the index, and as
    /// one slice for readers and for tiering. A named writer's keep their order, in which its numbers take least room.
    pub fn take(&self) -> Vec<Pending> {
        let mut appends = self.take_in_order_of_arrival();
        appends.sort_by_cached_key(|Pending { append, .. }| match append.source {
            Source::Writer(Sequenced { writer: WriterId::Anonymous(_), .. }) => Some(append.segment),
            _ => None,
        });
        appends
    }

    fn take_in_order_of_arrival(&self) -> Vec<Pending> {
        let state = &mut *self.0.lock();
        if state.appends.is_empty() {
            return Vec::new();
        }
        state.held_bytes = 0;
        let room = Vec::with_capacity(state.appends.len());
        std::mem::replace(&mut state.appends, room)
    }

    /// For the driver, as it is about to wait. Gives whether it must look again first.
    pub fn note_wait(&self, has_write_planned: bool) -> bool {
        let state = &mut *self.0.lock();
        (state.has_driver, state.is_expected) = (true, has_write_planned);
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

    fn pending(segment: u64, source: Source, bytes: u64) -> Pending {
        let (container, segment, caller) = (ContainerId(0), SegmentId(segment), Default::default());
        let append = Append { container, segment, bytes: bytes as u32, source, caller };
        Pending::new(append, vec![0; bytes as usize].into(), Slot::unheard())
    }

    fn post(inbox: &Inbox, bytes: u64) -> Option<bool> {
        inbox.post(pending(0, Source::Unchecked, bytes)).ok()
    }

    #[test]
    fn the_driver_is_woken_once_unless_it_will_come_anyway_and_never_sleeps_on_an_append_without_a_plan() {
        let inbox = Inbox::default();
        assert!(!inbox.note_wait(false));
        assert_eq!([post(&inbox, 1), post(&inbox, 1)], [Some(true), Some(false)]);
        assert!(inbox.note_wait(false) && !inbox.note_wait(true));
        let wakes = (2..INBOX_BATCH).map(|_| post(&inbox, 1).unwrap());
        assert!(wakes.eq((2..INBOX_BATCH).map(|held| held + 1 == INBOX_BATCH)));
        assert_eq!(inbox.take().len(), INBOX_BATCH);
    }

    #[test]
    fn an_append_is_given_back_without_a_driver_or_when_there_is_no_room_or_after_closing() {
        let inbox = Inbox::default();
        assert_eq!(post(&inbox, 1), None);
        inbox.note_wait(true);
        assert_eq!([post(&inbox, INBOX_BYTES), post(&inbox, 1)], [Some(false), None]);
        inbox.take();
        assert!(post(&inbox, 1).is_some());
        inbox.close();
        assert_eq!(post(&inbox, 1), None);
    }

    #[test]
    fn each_segments_appends_are_taken_together_and_in_their_order() {
        let inbox = Inbox::default();
        inbox.note_wait(true);
        let (previous, first, last, acknowledged, oldest_stamp, newest_stamp) = Default::default();
        let (writer, opening) = (WriterId::Anonymous([0; 16]), None);
        let source =
            Sequenced { writer, opening, previous, first, last, acknowledged, oldest_stamp, newest_stamp };
        (0..100)
            .for_each(|bytes| assert!(inbox.post(pending(bytes % 3, Source::Writer(source), bytes)).is_ok()));
        let in_order = (0..3).flat_map(|segment| (segment..100).step_by(3));
        assert!(inbox.take().iter().map(|it| it.append.bytes).eq(in_order));
    }
}
