//! Named writers' marks, which stay until the writer is forgotten.
//!
//! Only a registration makes an entry, and an append is stored only under an entry of exactly its generation. So an
//! append that comes after its writer was forgotten is refused, however late it is, and no tombstone is needed.
//! [`WriterChange`] says why late registrations and late requests to forget are harmless too.

use std::collections::BTreeMap;

use anabranch_model::{
    ClientId, Error, OpeningId, Result, SegmentId, Sequence, StreamId, WriterGeneration, WriterName,
    WritersRevision,
};
use anabranch_wire::calls::events::{Counter, Registration, Sequenced, WriterChange};
use anabranch_wire::used_numbers::UsedNumbers;
use serde::{Deserialize, Serialize};

use super::by_stream::ByStream;
use super::counters::Counters;
use super::{MarkUpdate, WriterMarks};
use crate::state::holdings::{Holdings, Limit};

type Key = (StreamId, WriterName);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NamedWriters {
    writers: ByStream<WriterName, Writer>,
    held: Holdings,
    revision: WritersRevision,
    /// When a name was last forgotten, for each client and each first byte of a name. That takes little room, and yet a
    /// registration seldom has to be repeated for another name's sake, and never for another client's.
    forgotten_at: BTreeMap<(ClientId, u8), WritersRevision>,
    /// The same, for all that are not in `forgotten_at`.
    all_forgotten_at: WritersRevision,
}

#[derive(Serialize, Deserialize)]
struct Writer {
    client: ClientId,
    generation: WriterGeneration,
    registered_at: WritersRevision,
    marks: WriterMarks,
    counters: Counters,
    used: UsedNumbers,
}

impl NamedWriters {
    pub fn held(&self) -> &Holdings {
        &self.held
    }

    pub fn registration(&self, key: Key) -> Registration {
        let writer = self.writers.get(&key);
        Registration {
            generation: writer.map(|it| it.generation),
            revision: self.revision,
            next_counter: writer.map_or(0, |it| it.counters.next_number()),
            used: writer.map(|it| it.used).unwrap_or_default(),
        }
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
        let writer = self.writers.get(&key).filter(|writer| writer.generation == generation);
        Ok(writer.ok_or(Error::WriterForgotten)?.marks.mark(segment))
    }

    pub fn require_room_for(
        &self,
        key: Key,
        segment: SegmentId,
        append: &Sequenced,
        limit: Limit,
    ) -> Result<()> {
        let growing = self.writers.get(&key).filter(|writer| writer.marks.grows_with(segment, append));
        growing.map_or(Ok(()), |writer| self.held.require_room(writer.client, limit))
    }

    /// Whether `change` is to be made.
    pub fn validate(&self, client: ClientId, key: Key, change: WriterChange, limit: Limit) -> Result<bool> {
        let writer = self.writers.get(&key);
        let (generation, seen) = match change {
            WriterChange::Register { generation, seen } => (generation, seen),
            WriterChange::Forget { .. } => return Ok(true),
            WriterChange::Flushed { generation, numbers } => {
                let flushed = writer.filter(|writer| writer.generation == generation);
                return Ok(flushed.is_some_and(|writer| writer.used.with(numbers) != writer.used));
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

    pub(in crate::state) fn change(&mut self, client: ClientId, key: Key, change: WriterChange) {
        let dropped = match change {
            WriterChange::Register { generation, .. } => {
                self.revision = self.revision.next();
                let (marks, counters, used) =
                    (WriterMarks::default(), Counters::default(), UsedNumbers::default());
                self.held.change(client, 0, marks.weight());
                self.writers.insert(
                    key,
                    Writer { client, generation, registered_at: self.revision, marks, counters, used },
                )
            }
            WriterChange::Flushed { numbers, .. } => {
                let writer = self.writers.get_mut(&key).expect("a flush was validated");
                writer.used = writer.used.with(numbers);
                None
            }
            WriterChange::Forget { before } => {
                self.revision = self.revision.next();
                self.forgotten_at.insert((client, key.1.0[0]), self.revision);
                let is_meant = self.writers.get(&key).is_some_and(|writer| writer.generation < before);
                is_meant.then(|| self.writers.remove(&key)).flatten()
            }
        };
        dropped.inspect(|writer| writer.release(&mut self.held));
    }

    pub(super) fn update(&mut self, key: Key, segment: SegmentId, update: &MarkUpdate) {
        let writer = self.writers.get_mut(&key).expect("an append was judged");
        let before = writer.marks.weight();
        writer.marks.update(segment, update);
        if let Some((opening, events)) = update.opening {
            writer.counters.add(opening.id, events, update.mark);
            writer.used.add(opening.used_from, update.acknowledged);
        }
        self.held.change(writer.client, before, writer.marks.weight());
    }

    pub(super) fn can_compact(&self) -> bool {
        !self.forgotten_at.is_empty()
    }

    pub(super) fn compact(&mut self) {
        let forgotten_at = std::mem::take(&mut self.forgotten_at).into_values();
        self.all_forgotten_at = forgotten_at.fold(self.all_forgotten_at, Ord::max);
    }

    pub(super) fn drop_stream(&mut self, stream: StreamId) {
        self.writers.remove_stream(stream).for_each(|writer| writer.release(&mut self.held));
    }

    pub(super) fn drop_client(&mut self, client: ClientId) {
        self.writers.remove_if(|writer| writer.client == client, |writer| writer.release(&mut self.held));
        self.revision = self.revision.next();
        self.forgotten_at.extend((0..=u8::MAX).map(|byte| ((client, byte), self.revision)));
    }
}

impl Writer {
    fn release(&self, held: &mut Holdings) {
        held.change(self.client, self.marks.weight(), 0);
    }
}
