//! Named writers' marks, which stay until the writer is forgotten.
//!
//! Only a registration makes an entry, and an append is stored only under an entry of exactly its generation. So an
//! append that comes after its writer was forgotten is refused, however late it is, and no tombstone is needed.
//! [`WriterChange`] says why late registrations and late requests to forget are harmless too.
//!
//! An entry's marks are those of its latest [`Term`]. What earlier terms have stored is in its used numbers, or
//! among its old ones.

mod locks;
mod restores;
mod saved;

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{
    ClientId, ContainerId, Error, KeyRange, Offset, OpeningId, Result, SegmentId, Sequence, StreamId,
    WriterGeneration, WriterName, WritersRevision,
};
use anabranch_wire::calls::events::{
    Counter, MAX_CALL_ITEMS, MeantUse, Registration, Sequenced, Term, WriterChange,
};
use anabranch_wire::input_digest::RecordedInputs;
use anabranch_wire::used_numbers::{Series, UsedNumbers, WINDOW_EVENTS};
use serde::{Deserialize, Deserializer, Serialize};

use self::locks::Locks;
use self::restores::Restores;
pub use self::saved::{SavedWriter, SavedWriters};
use super::by_stream::ByStream;
use super::counters::Counters;
use super::old_numbers::{NumberPage, NumberSearch, OldNumbers, SortedPages};
use super::page_index::PageIndex;
use super::page_sort::PageSort;
use super::streak::Streak;
use super::{Displacement, MarkUpdate, WriterMarks};
use crate::holdings::{Holdings, Limit};

/// Every name may have so many recent series of numbers and enlisted containers, which are its *entries*.
const FREE_ENTRIES: usize = 16;
/// So many more take about half as much of a snapshot as is allowed for a writer.
const ENTRIES_PER_WEIGHT: usize = 24;
/// More than honest openings can cause, and few enough to fit in one reply.
const MAX_ENTRIES: usize = WINDOW_EVENTS + MAX_CALL_ITEMS;

type Key = (StreamId, WriterName);

#[derive(Default, Serialize, Deserialize)]
pub struct NamedWriters {
    writers: ByStream<WriterName, Writer>,
    held: Holdings,
    /// The entries that are not free. They have the same limits as `held`, but are counted apart, since they come and go
    /// with bursts, and one name's burst must not take the place of another name.
    surplus: Holdings,
    revision: WritersRevision,
    /// When a name was last forgotten, for each client and each first byte of a name. That takes little room, and yet a
    /// registration seldom has to be repeated for another name's sake, and never for another client's.
    forgotten_at: BTreeMap<(ClientId, u8), WritersRevision>,
    /// The same, for all that are not in `forgotten_at`.
    all_forgotten_at: WritersRevision,
    /// Apart from the writers, since few names have any.
    inputs: BTreeMap<Key, RecordedInputs>,
    restores: Restores,
    locks: Locks,
    /// All the writers are from after so many changes of security.
    security_changes: u32,
    /// The names that have enough old numbers for a page.
    #[serde(skip)]
    due: BTreeSet<Key>,
    #[serde(skip)]
    pages: PageIndex,
}

#[derive(Serialize, Deserialize)]
struct Writer {
    client: ClientId,
    generation: WriterGeneration,
    registered_at: WritersRevision,
    marks: WriterMarks,
    counters: Counters,
    used: UsedNumbers,
    old: OldNumbers,
    streak: Streak,
    term: Term,
    enlisted: Vec<(ContainerId, SegmentId)>,
}

impl NamedWriters {
    pub(super) fn deserialize_and_index<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut this = Self::deserialize(from)?;
        for (&key, writer) in this.writers.iter() {
            this.pages.add(key, &writer.old);
            this.due.extend(writer.old.is_due().then_some(key));
        }
        Ok(this)
    }

    pub fn held(&self) -> &Holdings {
        &self.held
    }

    #[cfg(test)]
    pub fn surplus(&self) -> &Holdings {
        &self.surplus
    }

    pub fn registration(&self, key: Key) -> Registration {
        let writer = self.writers.get(&key);
        Registration {
            generation: writer.map(|it| it.generation),
            revision: self.revision,
            anchor: SegmentId::default(),
            next_counter: writer.map_or(0, |it| it.counters.next_number()),
            used: writer.map(|it| it.used.clone()).unwrap_or_default(),
            term: self.term(key),
            enlisted: writer.map(|it| it.enlisted.clone()).unwrap_or_default(),
            counter: None,
            inputs: self.inputs.get(&key).cloned().unwrap_or_default(),
            gaps: self.restores.gaps_of(key),
        }
    }

    pub fn next_generation(&self) -> WriterGeneration {
        WriterGeneration(self.revision.0)
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    /// Refuses a caller that leaves it open which use of a locked name it means. Tells whether this is the first opening
    /// since the restore, which must be recorded.
    pub fn validate_opening(&self, key: Key, meant: MeantUse) -> Result<bool> {
        match meant {
            MeantUse::Current => self.locks.require_unlocked(key).map(|()| false),
            MeantUse::Generation(given) => {
                Ok(self.locks.is_unopened(key) && self.current(key, given).is_ok())
            }
            MeantUse::None => Ok(false),
        }
    }

    pub(crate) fn note_opened(&mut self, key: Key) {
        self.locks.note_opened(key);
    }

    /// Refuses to forget a use that may not have been replayed since the restore.
    pub fn require_replay_begun(&self, key: Key, change: WriterChange) -> Result<()> {
        match change {
            WriterChange::Forget { before } if self.is_before(key, before) && self.locks.is_unopened(key) => {
                Err(Error::WriterLocked)
            }
            _ => Ok(()),
        }
    }

    fn is_before(&self, key: Key, generation: WriterGeneration) -> bool {
        self.writers.get(&key).is_some_and(|writer| writer.generation < generation)
    }

    pub(crate) fn unlock(&mut self, stream: StreamId, name: Option<WriterName>) {
        Vec::from_iter(self.locks.among(stream, name)).into_iter().for_each(|key| self.locks.unlock(key));
    }

    pub fn term(&self, key: Key) -> Term {
        self.writers.get(&key).map(|writer| writer.term).unwrap_or_default()
    }

    pub fn counter(&self, key: Key, opening: OpeningId) -> Option<Counter> {
        self.writers.get(&key).map(|writer| writer.counters.of(opening))
    }

    /// That of whichever generation is registered.
    pub fn mark(&self, key: Key, segment: SegmentId) -> Sequence {
        self.writers.get(&key).map_or(Sequence(0), |writer| writer.marks.mark(segment))
    }

    /// The mark to judge an append by.
    pub fn mark_for(&self, key: Key, generation: WriterGeneration, segment: SegmentId) -> Result<Sequence> {
        Ok(self.current(key, generation)?.marks.mark(segment))
    }

    fn current(&self, key: Key, generation: WriterGeneration) -> Result<&Writer> {
        self.writers.get(&key).filter(|writer| writer.generation == generation).ok_or(Error::WriterForgotten)
    }

    /// The same for a name that has had no term. `None` means that the append's opening needs one.
    pub fn shared_mark(
        &self,
        key: Key,
        segment: SegmentId,
        sealed: bool,
        append: &Sequenced,
    ) -> Option<Sequence> {
        let writer = self.writers.get(&key)?;
        writer.streak.mark_for(append, writer.marks.mark(segment), sealed, &writer.used)
    }

    /// Also gives the client whose name it is.
    pub fn search(
        &self,
        key: Key,
        generation: WriterGeneration,
        numbers: &[Sequence],
        since: Offset,
    ) -> Result<(ClientId, NumberSearch)> {
        if numbers.len() > MAX_CALL_ITEMS || !numbers.is_sorted() {
            return Err(Error::Invalid(format!("look up at most {MAX_CALL_ITEMS} numbers, in rising order")));
        }
        self.current(key, generation)
            .map(|writer| (writer.client, writer.old.search(numbers.to_vec(), since)))
    }

    pub(crate) fn due_page(&self) -> Option<(Key, NumberPage)> {
        let key = self.due.first()?;
        Some((*key, self.writers.get(key).expect("a name is due only while it is here").old.next_page()))
    }

    pub(crate) fn note_paged(&mut self, key: Key, start: Offset, bytes: u32) {
        self.due.remove(&key);
        self.modify_pages(key, |old| old.note_paged(start, bytes));
    }

    pub(crate) fn note_sorted(&mut self, key: Key, pages: SortedPages) {
        self.modify_pages(key, |old| old.note_sorted(pages));
    }

    fn modify_pages(&mut self, key: Key, modify: impl FnOnce(&mut OldNumbers)) {
        let old = &mut self.writers.get_mut(&key).expect("the record was validated").old;
        self.pages.remove(key, old);
        modify(old);
        self.pages.add(key, old);
        self.due.extend(old.is_due().then_some(key));
    }

    pub(crate) fn pages(&self) -> &PageIndex {
        &self.pages
    }

    /// The name's client, and what tells this use of the name from any other.
    pub fn holder(&self, key: Key) -> Option<(ClientId, WritersRevision)> {
        self.writers.get(&key).map(|writer| (writer.client, writer.registered_at))
    }

    pub(crate) fn plan_sort(&self, key: Key, since: Offset, is_of_all: bool) -> Option<PageSort> {
        self.writers.get(&key).map(|writer| writer.old.plan_sort(since, is_of_all))
    }

    /// Tells which numbers must give way to it. No append is refused for their sake, and they leave half of
    /// the room to enlisted containers, which cannot give way.
    pub fn require_room_for(
        &self,
        key: Key,
        segment: SegmentId,
        append: &Sequenced,
        limit: Limit,
    ) -> Result<Displacement> {
        let Some(writer) = self.writers.get(&key) else { return Ok(Displacement::Nothing) };
        if writer.marks.weight_with(segment, append) > writer.marks.weight() {
            self.held.require_room(writer.client, limit)?;
        }
        let new = append.opening.map_or(0, |opening| opening.gaps.numbers(append.first, append.last).len());
        let (opening, limit) = (append.opening.unwrap_or_default().term().opening, limit.halved());
        let require_room =
            |kept| self.require_room_to_grow(writer, kept + new + writer.enlisted.len(), limit);
        if require_room(writer.used.recent_after(opening, append.acknowledged)).is_ok() {
            return Ok(Displacement::Nothing);
        }
        match require_room(writer.used.recent_above(append.acknowledged)) {
            Ok(()) => Ok(Displacement::Acknowledged),
            Err(_) => Ok(Displacement::All),
        }
    }

    fn require_room_to_grow(&self, writer: &Writer, entries: usize, limit: Limit) -> Result<()> {
        if entries > MAX_ENTRIES {
            return Err(Error::Invalid(
                "this writer has too many events above any that it has seen acknowledged; replay them in order".into(),
            ));
        }
        if weight_of_entries(entries) > writer.surplus() {
            self.surplus.require_room(writer.client, limit)?;
        }
        Ok(())
    }

    /// Whether `change` is to be made.
    pub fn validate(&self, client: ClientId, key: Key, change: WriterChange, limit: Limit) -> Result<bool> {
        let writer = self.writers.get(&key);
        let current = |generation| writer.filter(|writer| writer.generation == generation);
        let (generation, seen) = match change {
            WriterChange::Register { generation, seen } => (generation, seen),
            WriterChange::Forget { .. } => return Ok(true),
            WriterChange::Flushed { generation, opening, through, .. } => {
                let flushed = writer.filter(|writer| writer.generation == generation);
                return Ok(flushed.is_some_and(|writer| {
                    let (used, opening) = (&writer.used, writer.apart(opening));
                    used.acknowledged() < through
                        || used.recent_after(opening, through) < used.recent_above(Sequence(0))
                }));
            }
            WriterChange::RecordInput { generation, seen, .. } => {
                return Ok(
                    current(generation).is_some() && self.inputs.get(&key).map_or(0, |it| it.version) == seen
                );
            }
            WriterChange::Fence { generation, term } => {
                return Ok(current(generation).is_some_and(|writer| writer.term < term));
            }
            WriterChange::Enlist { generation, term, container, .. } => {
                let is_new = |writer: &Writer| writer.enlisted.iter().all(|(known, _)| *known != container);
                let writer = current(generation).filter(|writer| writer.term == term && is_new(writer));
                let Some(writer) = writer else { return Ok(false) };
                // Its numbers will give way at its next append, if they must.
                return self.require_room_to_grow(writer, writer.enlisted.len() + 1, limit).map(|()| true);
            }
        };
        let forgotten_at = self.forgotten_at.get(&(client, key.1.0[0])).unwrap_or(&self.all_forgotten_at);
        let changed_at = writer.map_or(*forgotten_at, |writer| writer.registered_at.max(*forgotten_at));
        match writer {
            _ if changed_at > seen => Ok(false),
            Some(writer) => Ok(writer.generation != generation),
            None => self.held.require_room(client, limit).map(|()| true),
        }
    }

    pub(crate) fn change(&mut self, client: ClientId, key: Key, change: WriterChange) {
        let dropped = match change {
            WriterChange::Register { generation, .. } => {
                self.revision = self.revision.next();
                let ((marks, counters, used, old, streak, term, enlisted), registered_at) =
                    (Default::default(), self.revision);
                let writer = Writer {
                    client,
                    generation,
                    registered_at,
                    marks,
                    counters,
                    used,
                    old,
                    streak,
                    term,
                    enlisted,
                };
                self.held.change(client, 0, writer.marks.weight());
                self.writers.insert(key, writer)
            }
            WriterChange::Flushed { opening, through, used, .. } => {
                return self.modify(key, |writer| {
                    writer.used.turn_to(writer.apart(opening));
                    writer.acknowledge(through, used);
                });
            }
            WriterChange::Fence { term, .. } => return self.modify(key, |writer| writer.hear_of(term)),
            WriterChange::Enlist { container, segment, .. } => {
                return self.modify(key, |writer| writer.enlisted.push((container, segment)));
            }
            WriterChange::RecordInput { input, .. } => {
                return self.inputs.entry(key).or_default().record(input);
            }
            WriterChange::Forget { before } => {
                self.revision = self.revision.next();
                self.forgotten_at.insert((client, key.1.0[0]), self.revision);
                self.is_before(key, before).then(|| self.writers.remove(&key)).flatten()
            }
        };
        dropped.inspect(|writer| self.release(key, writer));
    }

    fn release(&mut self, key: Key, writer: &Writer) {
        self.held.change(writer.client, writer.marks.weight(), 0);
        self.surplus.change(writer.client, writer.surplus(), 0);
        self.inputs.remove(&key);
        self.locks.unlock(key);
        self.due.remove(&key);
        self.pages.remove(key, &writer.old);
    }

    pub(super) fn update(&mut self, key: Key, segment: SegmentId, keys: KeyRange, update: &MarkUpdate) {
        self.modify(key, |writer| {
            let opening = update.opening.map(|(opening, ..)| opening.id).unwrap_or_default();
            // An opening that ends after one append acknowledges nothing, and tells a lone segment of no flush.
            let must_relieve = keys == KeyRange::ALL && !writer.streak.is_of(opening) && writer.surplus() > 0;
            let saved = must_relieve.then(|| writer.used.acknowledged());
            writer.streak.note_stored(opening, writer.marks.mark(segment));
            // A segment that has every key stores an opening's events in order, so each stands for a flush.
            if keys == KeyRange::ALL {
                writer.used.note_saved_through(update.mark);
            }
            if let Some((opening, first, events)) = update.opening {
                writer.hear_of(opening.term());
                writer.counters.add(opening.id, events, update.mark);
                if writer.surplus() > 0 {
                    writer.old.extend(writer.used.make_room_for(opening.term().opening));
                }
                writer.used.turn_to(opening.term().opening);
                if update.displaces_others != Displacement::Nothing {
                    writer.used.take_all_back();
                }
                writer.acknowledge(update.acknowledged, opening.used);
                saved.inspect(|saved| writer.acknowledge(*saved, None));
                opening
                    .gaps
                    .numbers(first, update.mark)
                    .into_iter()
                    .for_each(|series| writer.used.add(series));
                if update.displaces_others == Displacement::All {
                    writer.old.extend(writer.used.evict_recent());
                }
            }
            writer.marks.update(segment, update);
        });
    }

    fn modify(&mut self, key: Key, modify: impl FnOnce(&mut Writer)) {
        let writer = self.writers.get_mut(&key).expect("the record was validated");
        let (weight, surplus) = (writer.marks.weight(), writer.surplus());
        modify(writer);
        self.held.change(writer.client, weight, writer.marks.weight());
        self.surplus.change(writer.client, surplus, writer.surplus());
        if writer.old.is_due() {
            self.due.insert(key);
        }
    }

    pub(super) fn can_compact(&self) -> bool {
        !self.forgotten_at.is_empty()
    }

    pub(super) fn compact(&mut self) {
        let forgotten_at = std::mem::take(&mut self.forgotten_at).into_values();
        self.all_forgotten_at = forgotten_at.fold(self.all_forgotten_at, Ord::max);
    }

    pub(super) fn drop_stream(&mut self, stream: StreamId) {
        self.restores.drop_stream(stream);
        for (key, writer) in Vec::from_iter(self.writers.remove_stream(stream)) {
            self.release(key, &writer);
        }
    }

    pub fn security_changes(&self) -> u32 {
        self.security_changes
    }

    pub(crate) fn note_security_changes(&mut self, changes: u32) {
        let clients = BTreeSet::from_iter(self.writers.values().map(|writer| writer.client));
        clients.into_iter().for_each(|client| self.drop_client(client));
        self.security_changes = changes;
    }

    pub(super) fn drop_client(&mut self, client: ClientId) {
        let mut dropped = Vec::new();
        self.writers.remove_if(|writer| writer.client == client, |key, writer| dropped.push((key, writer)));
        dropped.iter().for_each(|(key, writer)| self.release(*key, writer));
        self.revision = self.revision.next();
        self.forgotten_at.extend((0..=u8::MAX).map(|byte| ((client, byte), self.revision)));
    }
}

impl Writer {
    /// A new term may have to store a number that an earlier one left unsaved, under a key whose mark has passed it.
    fn hear_of(&mut self, term: Term) {
        if term > self.term {
            if self.term == Term::default() {
                // Without terms there was one segment, so no opening has unsaved events among its own numbers.
                let mark = self.used.series().map(Series::last).max().unwrap_or_default();
                self.used.take_all_back();
                self.acknowledge(mark, None);
            }
            (self.term, self.marks) = (term, WriterMarks::default());
        }
    }

    fn acknowledge(&mut self, through: Sequence, used: Option<Series>) {
        self.old.extend(self.used.acknowledge(through, used));
    }

    /// Openings that share the marks share their numbers too.
    fn apart(&self, opening: OpeningId) -> OpeningId {
        if self.term == Term::default() { OpeningId::default() } else { opening }
    }

    fn entries(&self) -> usize {
        self.used.recent_above(Sequence(0)) + self.enlisted.len()
    }

    fn surplus(&self) -> u64 {
        weight_of_entries(self.entries())
    }
}

fn weight_of_entries(entries: usize) -> u64 {
    entries.saturating_sub(FREE_ENTRIES).div_ceil(ENTRIES_PER_WEIGHT) as u64
}
