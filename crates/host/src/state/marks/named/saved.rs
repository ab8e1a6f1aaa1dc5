//! Named writers as a backup has them: how they are described to it, and made again from it.
//!
//! Terms, marks and counters are left out. They concern only openings, and no opening outlives its cluster.

use anabranch_model::{ClientId, ContainerId, Offset, Result, SegmentId, WriterId, WritersRevision, codec};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};
use anabranch_wire::calls::events::WriterChange;
use anabranch_wire::input_digest::RecordedInputs;
use anabranch_wire::used_numbers::{Series, UsedNumbers};
use bytes::Bytes;

use super::{Key, MarkUpdate, NamedWriters};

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
}

impl MarkUpdate {
    pub(in crate::state) fn describe(
        &self,
        stream: anabranch_model::StreamId,
        segment: SegmentId,
        end: Offset,
    ) -> Option<WriterEvent> {
        let (WriterId::Named(name, generation), (opening, first, _)) = (self.writer, self.opening?) else {
            return None;
        };
        let stored = WriterFact::Stored { segment, end, numbers: opening.gaps.numbers(first, self.mark) };
        Some(WriterEvent::Writer(WriterLife { stream, name, generation }, stored))
    }
}

impl NamedWriters {
    pub(in crate::state) fn describe_all(&self) -> impl Iterator<Item = WriterEvent> {
        self.writers.iter().flat_map(|(&key @ (stream, name), writer)| {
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
                .map(move |fact| WriterEvent::Writer(life, fact))
        })
    }

    /// For a change that has just been made.
    pub(in crate::state) fn describe_change(
        &self,
        client: ClientId,
        key @ (stream, name): Key,
        change: WriterChange,
    ) -> Option<WriterEvent> {
        let (generation, fact) = match change {
            WriterChange::Register { generation, .. } => (generation, WriterFact::Registered(client)),
            WriterChange::Forget { before } => (before, WriterFact::EarlierForgotten),
            WriterChange::Enlist { generation, container, segment, .. } => {
                (generation, WriterFact::Enlisted(container, segment))
            }
            WriterChange::RecordInput { generation, .. } => {
                (generation, WriterFact::Inputs(self.inputs.get(&key)?.clone()))
            }
            WriterChange::Flushed { .. } | WriterChange::Fence { .. } => return None,
        };
        Some(WriterEvent::Writer(WriterLife { stream, name, generation }, fact))
    }

    pub(in crate::state) fn restore(&mut self, life: WriterLife, saved: SavedWriter) -> Result<()> {
        let (WriterLife { stream, name, generation }, seen) = (life, self.revision);
        let (SavedWriter { client, used, stored, enlisted, inputs }, key) = (saved, (stream, name));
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
        self.inputs.extend((inputs.version > 0).then_some((key, inputs)));
        Ok(())
    }

    /// A name's next generation is the revision, so it then differs from all that the backup's cluster has issued.
    pub(in crate::state) fn skip_revisions_to(&mut self, revision: WritersRevision) {
        self.revision = self.revision.max(revision);
    }
}
