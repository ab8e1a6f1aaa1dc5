//! Decides which stream gets the next object. The work follows what is written, and not how many streams there are.
//!
//! A stream with a backlog is *due*, or it *waits* for its time or for the log to need its room. Either way it stands in
//! an ordered set, and is looked at again only when something happens that could change that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use anabranch_container_state::ObjectNumber;
use anabranch_ledger::Progress;
use anabranch_model::{Lsn, StreamId};
use anabranch_platform::Env;
use tokio::sync::oneshot;

use crate::Container;
use crate::core::Core;
use crate::tuning::{MOST_EARLINESS, SMALLEST_OBJECT_SHARE};

/// How far one stream's uploads have been planned.
pub(super) struct Cursor {
    /// The next entry and object to plan.
    pub next: (Lsn, ObjectNumber),
    /// The size of the objects that this owner has planned, which is known once the last has been compressed.
    pub planned_bytes: Option<oneshot::Receiver<u32>>,
    /// An upload with pages of the index is not recorded yet.
    pub is_paging: bool,
    /// Its next object is due now, with all of the index that can be paged out.
    pub must_page: bool,
    /// When it was first seen to have anything to plan.
    waiting_since: Option<Instant>,
    /// By what share the next object comes sooner than it must. Hosts with like loads would otherwise upload together.
    earliness: f64,
}

impl Cursor {
    pub fn at(next: (Lsn, ObjectNumber), env: &Env) -> Self {
        let earliness = MOST_EARLINESS * env.random_fraction();
        Self { next, planned_bytes: None, is_paging: false, must_page: false, waiting_since: None, earliness }
    }
}

#[derive(Clone, PartialEq)]
enum Standing {
    /// Its object would take these entries.
    Due {
        turn: Lsn,
        entries: Range<Lsn>,
    },
    Waiting {
        first: Lsn,
        until: Instant,
    },
}

#[derive(Default)]
pub(super) struct Schedule {
    cursors: BTreeMap<StreamId, Cursor>,
    standings: BTreeMap<StreamId, Standing>,
    due: BTreeSet<(Lsn, Lsn, StreamId)>,
    waiting_by_entry: BTreeSet<(Lsn, StreamId)>,
    waiting_by_time: BTreeSet<(Instant, StreamId)>,
    /// These may become due with no other sign: as their entries are acknowledged, or as objects shrink.
    unsettled: BTreeSet<StreamId>,
}

/// What streams are judged by.
pub(super) struct Look<'a> {
    pub container: &'a Container,
    pub core: &'a Core,
    pub log: &'a Progress,
    pub object_bytes: u64,
}

impl Look<'_> {
    /// A small object is worth making early only if it holds the log back. All that do are made together, or each stream
    /// would wait until the object of the one before it had been put, listed and recorded.
    fn blocks_the_log(&self, first: Lsn) -> bool {
        let (room, state) = (self.log.room, self.core.state());
        // Servers are shared, so a shortage of room may be another log's doing.
        let pinned_before = self.log.pinned_before.filter(|_| room.free_bytes < room.total_bytes / 2);
        let is_index_crowded =
            state.runs().logged_extents() > self.container.settings.max_logged_extents() / 2;
        Some(first) < pinned_before.max(self.log.lost_before)
            || (is_index_crowded && Some(first) == state.oldest_body())
    }
}

impl Schedule {
    pub fn note_recorded_pages(&mut self, stream: StreamId) {
        self.cursors.entry(stream).and_modify(|cursor| cursor.is_paging = false);
    }

    pub fn demand_pages(&mut self, stream: StreamId, next_object: ObjectNumber, env: &Env) {
        let cursor = self.cursors.entry(stream).or_insert_with(|| Cursor::at((Lsn(0), next_object), env));
        cursor.must_page = !cursor.is_paging;
        self.unsettled.insert(stream);
    }

    /// The stream with the oldest backlog among those that are due, and the entries that its object takes. Pages and pulled
    /// events come first, since they may have no backlog that would grow old. Another large event counts as a backlog from
    /// when it came. The caller moves the cursor on.
    pub fn next(&mut self, look: &Look) -> Option<(StreamId, Range<Lsn>, &mut Cursor)> {
        let (mut streams, now) = (std::mem::take(&mut self.unsettled), look.container.env.now());
        streams.extend(look.core.state().shelves().take_changed());
        streams.extend(look.core.bypass.streams());
        streams.extend(self.waiting_by_time.iter().take_while(|it| it.0 <= now).map(|it| it.1));
        streams
            .extend(self.waiting_by_entry.iter().take_while(|it| look.blocks_the_log(it.0)).map(|it| it.1));
        streams.into_iter().for_each(|stream| self.review(look, stream));
        loop {
            // What made it due may have passed while it waited for its turn.
            let first @ (.., stream) = *self.due.first()?;
            self.review(look, stream);
            if self.due.first() == Some(&first)
                && let Some(Standing::Due { entries, .. }) = self.set_standing(stream, None)
            {
                self.unsettled.insert(stream);
                return Some((stream, entries, self.cursors.get_mut(&stream)?));
            }
        }
    }

    fn review(&mut self, look: &Look, stream: StreamId) {
        let Container { env, settings, .. } = look.container;
        look.container.count_streams_examined(1);
        let Some(queue) = look.core.state().shelves().get(&stream) else {
            self.cursors.remove(&stream);
            self.set_standing(stream, None);
            return;
        };
        let (now, acknowledged) = (env.now(), look.log.acknowledged);
        let cursor =
            self.cursors.entry(stream).or_insert_with(|| Cursor::at((Lsn(0), queue.next_object()), env));
        let (held, share) = (look.core.bypass.waiting(stream), 1.0 - cursor.earliness);
        let logged = queue.next_batch(cursor.next.0..acknowledged, look.object_bytes);
        let waiting = logged.as_ref().map(|(entries, _)| {
            (entries.start, *cursor.waiting_since.get_or_insert(now) + settings.tier_after.mul_f64(share))
        });
        let (entries, logged_bytes) = logged.unwrap_or((acknowledged..acknowledged, 0));
        let enough_bytes = match held.is_ripe(now) {
            true => look.core.smallest_object_bytes(),
            false => (look.object_bytes as f64 * share) as u64,
        };
        let is_due = waiting.is_some_and(|(first, until)| now >= until || look.blocks_the_log(first))
            || held.needs_object
            || cursor.must_page
            || logged_bytes + held.bytes >= enough_bytes.max(1);
        let turn =
            if cursor.must_page { Lsn(0) } else { entries.start.min(held.arrived.unwrap_or(entries.start)) };
        let may_fill_an_object =
            logged_bytes as f64 >= (settings.object_bytes / SMALLEST_OBJECT_SHARE) as f64 * share;
        if !is_due && (queue.reaches(acknowledged) || (logged_bytes > 0 && may_fill_an_object)) {
            self.unsettled.insert(stream);
        }
        let waiting = waiting.map(|(first, until)| Standing::Waiting { first, until });
        self.set_standing(stream, if is_due { Some(Standing::Due { turn, entries }) } else { waiting });
    }

    /// Gives the one that it had.
    fn set_standing(&mut self, stream: StreamId, new: Option<Standing>) -> Option<Standing> {
        if self.standings.get(&stream) == new.as_ref() {
            return new;
        }
        let old = self.standings.remove(&stream);
        match &old {
            Some(Standing::Due { turn, entries }) => _ = self.due.remove(&(*turn, entries.start, stream)),
            Some(Standing::Waiting { first, until }) => {
                self.waiting_by_entry.remove(&(*first, stream));
                self.waiting_by_time.remove(&(*until, stream));
            }
            None => {}
        }
        match &new {
            Some(Standing::Due { turn, entries }) => _ = self.due.insert((*turn, entries.start, stream)),
            Some(Standing::Waiting { first, until }) => {
                self.waiting_by_entry.insert((*first, stream));
                self.waiting_by_time.insert((*until, stream));
            }
            None => {}
        }
        self.standings.extend(new.map(|it| (stream, it)));
        old
    }
}
