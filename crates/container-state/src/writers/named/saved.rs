//! Named writers as a backup has them: how they are described to it, and made again from it.
//!
//! Terms, marks and counters are left out. They concern only openings, and no opening outlives its cluster.

use anabranch_model::{
    ClientId, ContainerId, Gap, Offset, Result, SegmentId, StreamId, WriterId, WriterName, WritersRevision,
    codec,
};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};
use anabranch_wire::calls::events::WriterChange;
use anabranch_wire::input_digest::RecordedInputs;
use anabranch_wire::used_numbers::{Series, UsedNumbers};
use bytes::Bytes;

use super::{Key, MarkUpdate, NamedWriters, Restores};

/// All that one container is to know of one name.
#[derive(Clone, Debug, Default)]
pub struct SavedWriter {
    pub client: ClientId,
    /// As in [`WriterFact::Used`].
    pub used: Option<(Box<UsedNumbers>, Bytes)>,
    /// What it has stored there since.
    pub stored: Vec<Series>,
    pub enlisted: Vec<(ContainerId, SegmentId)>,
    pub inputs: RecordedInputs,
    pub is_locked: bool,
}

/// All that one container is to know of named writers.
#[derive(Debug, Default)]
pub struct SavedWriters {
    pub living: Vec<(WriterLife, SavedWriter)>,
    /// Generations that the backup has, whether or not they are over.
    pub backed_up: Vec<WriterLife>,
    /// The last is that of this restore.
    pub gaps: Vec<Gap>,
}

impl MarkUpdate {
    pub(crate) fn describe(&self, stream: StreamId, segment: SegmentId, end: Offset) -> Option<WriterEvent> {
        let (WriterId::Named(name, generation), (opening, first, _)) = (self.writer, self.opening?) else {
            return None;
        };
        let stored = WriterFact::Stored { segment, end, numbers: opening.gaps.numbers(first, self.mark) };
        Some(WriterEvent::Writer(WriterLife { stream, name, generation }, stored))
    }
}

impl NamedWriters {
    pub(crate) fn describe_all(&self) -> impl Iterator<Item = WriterEvent> {
        let living = self.writers.iter().flat_map(|(&key @ (stream, name), writer)| {
            let (numbers, old_numbers) = (writer.used.clone().into(), codec::encode(&writer.old).into());
            let life = WriterLife { stream, name, generation: writer.generation };
            [WriterFact::Registered(writer.client), WriterFact::Used { numbers, old_numbers }]
                .into_iter()
                .chain(
                    writer
                        .enlisted
                        .iter()
                        .map(|&(container, anchor)| WriterFact::Enlisted(container, anchor)),
                )
                .chain(self.inputs.get(&key).cloned().map(WriterFact::Inputs))
                .chain(self.locks.is_locked(key).then_some(WriterFact::Locked))
                .map(move |fact| WriterEvent::Writer(life, fact))
        });
        living.chain(self.restores.describe()).chain([WriterEvent::issued(self.next_generation())])
    }

    /// For locks that are about to go.
    pub(crate) fn describe_unlocking(
        &self,
        stream: StreamId,
        name: Option<WriterName>,
    ) -> impl Iterator<Item = WriterEvent> {
        self.locks.among(stream, name).map(|key @ (stream, name)| {
            let generation = self.writers.get(&key).expect("a lock ends with its writer").generation;
            WriterEvent::Writer(WriterLife { stream, name, generation }, WriterFact::Unlocked)
        })
    }

    /// For a change that has just been made.
    pub(crate) fn describe_change(
        &self,
        client: ClientId,
        key @ (stream, name): Key,
        change: WriterChange,
    ) -> Vec<WriterEvent> {
        let of = |generation, fact| WriterEvent::Writer(WriterLife { stream, name, generation }, fact);
        match change {
            WriterChange::Register { generation, .. } => vec![of(generation, WriterFact::Registered(client))],
            WriterChange::Forget { before } => {
                vec![of(before, WriterFact::EarlierForgotten), WriterEvent::issued(self.next_generation())]
            }
            WriterChange::Enlist { generation, container, segment, .. } => {
                vec![of(generation, WriterFact::Enlisted(container, segment))]
            }
            WriterChange::RecordInput { generation, .. } => {
                vec![of(generation, WriterFact::Inputs(self.inputs[&key].clone()))]
            }
            WriterChange::Flushed { .. } | WriterChange::Fence { .. } => Vec::new(),
        }
    }

    pub(crate) fn restore(&mut self, SavedWriters { living, backed_up, gaps }: SavedWriters) -> Result<()> {
        let next = gaps.last().expect("a restore leaves a gap").generations.end;
        self.restores = Restores::new(gaps, backed_up);
        living.into_iter().try_for_each(|(life, saved)| self.restore_one(life, saved))?;
        self.revision = self.revision.max(WritersRevision(next.0));
        Ok(())
    }

    fn restore_one(&mut self, life: WriterLife, saved: SavedWriter) -> Result<()> {
        let (WriterLife { stream, name, generation }, seen) = (life, self.revision);
        let (SavedWriter { client, used, stored, enlisted, inputs, is_locked }, key) =
            (saved, (stream, name));
        self.change(client, key, WriterChange::Register { generation, seen });
        if let Some((numbers, old_numbers)) = used {
            let decoded = codec::decode(&old_numbers)?;
            self.modify_pages(key, |old| *old = decoded);
            self.modify(key, |writer| writer.used = *numbers);
        }
        self.modify(key, |writer| {
            writer.enlisted = enlisted;
            // No acknowledgement will come for these, so they go to the history at once.
            for series in stored {
                writer.used.add(series);
                writer.acknowledge(series.last(), None);
            }
        });
        if is_locked {
            self.locks.lock(key);
        }
        self.inputs.extend((inputs.version > 0).then_some((key, inputs)));
        Ok(())
    }
}
