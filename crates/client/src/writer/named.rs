//! Writers whose events are numbered by the caller, so that they can be written again after a restart.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_model::{Error, Event, GenerationInStream, Result, Sequence, WriterId};
use anabranch_wire::input_digest::InputDigest;

use super::queue::Fates;
use super::writers::Writers;
use super::{Ack, Outlet, Writer};
use crate::append::{Named, Outline};

/// A [`Writer`] whose events are numbered by the caller, from 1 upwards, perhaps with gaps.
///
/// After a restart or a failure, open it again and write, in order, at least every event not known to be saved.
/// Those that are stored already are *skipped*: acknowledged, and not stored again. A number must always mean the same
/// event, since a new event under a used number is skipped too. [`NamedWriter::counts`] shows when that has happened.
///
/// Each number is stored once, whatever its key, and however many processes write under the name. Those take turns, so
/// they slow each other down. The store remembers every number until the name is forgotten. It may have to look up an
/// old irregular one in long-term storage.
pub struct NamedWriter {
    writer: Writer,
    named: Arc<Named>,
    highest_stored: Option<Sequence>,
    /// How far the store has been told of its flushes.
    recorded: Sequence,
    /// That of the name's recorded inputs, when it last recorded one.
    inputs_version: u64,
}

/// How many of a named writer's events are known to have been stored by it, and how many to have been skipped.
///
/// The store does the counting, so lost answers and other processes under the same name make no difference. An event
/// is in neither count for as long as it is not known which it belongs in: see [`NamedWriter::uncounted`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteCounts {
    /// By this writer.
    pub stored: u64,
    /// Because an event with the same number had been stored under this name already.
    pub skipped: u64,
}

impl NamedWriter {
    pub(crate) async fn open(beside: &Outlet, outline: Outline, named: Named) -> Result<Self> {
        let (map_cache, id) = (&beside.append_sender.map_cache, named.id());
        let layout = map_cache.first_layout(outline, &named).await?;
        let (named, highest_stored) = (Arc::new(named), layout.named.highest);
        let outlet = Outlet::new(map_cache, &beside.buffer, Some(named.clone()), layout);
        let writer = Writer::with_id(outlet, id);
        Ok(Self { writer, named, highest_stored, recorded: Sequence(0), inputs_version: 0 })
    }

    /// For a gateway, which keeps writers open between requests: fails if the name has been forgotten since. In a stream
    /// of one segment it asks nothing, since any append goes to the very container that keeps the name.
    pub async fn require_not_forgotten(&self) -> Result<()> {
        if self.is_undivided() { Ok(()) } else { self.named.require_current().await }
    }

    /// The same, before events that begin at `first`. A used number sends no append, so it then asks in any stream.
    pub async fn require_not_forgotten_before(&self, first: Sequence) -> Result<()> {
        match self.is_known_unused(first) {
            true => self.require_not_forgotten().await,
            false => self.named.require_current().await,
        }
    }

    /// The highest number that was stored under this name when the writer was opened. After a crash, lower numbers with
    /// other keys may be missing, so this does not say where to go on from.
    pub fn highest_stored(&self) -> Option<Sequence> {
        self.highest_stored
    }

    /// Whether no event had this number when the store was last asked. It is false for an old number that would have to
    /// be looked up.
    pub fn is_known_unused(&self, sequence: Sequence) -> bool {
        self.writer.outlet.append_sender.look(|writers| writers.is_known_unused(sequence))
    }

    /// As [`Writer::has_stopped`].
    pub fn has_stopped(&self) -> bool {
        self.writer.has_stopped()
    }

    /// Since the writer was opened. Once every event is acknowledged, as after a flush, they include all but any that
    /// are [uncounted](Self::uncounted). While some are on their way, they may leave out acknowledged ones too.
    pub fn counts(&self) -> WriteCounts {
        let Fates { stored, skipped, .. } = &*self.writer.failure;
        WriteCounts { stored: stored.load(Relaxed), skipped: skipped.load(Relaxed) }
    }

    /// How many of the events that it has accepted are in neither of the [counts](Self::counts), such as those that
    /// are on their way or have failed.
    ///
    /// After a flush it is 0, unless an answer went astray while eight other openings of the name stored events. Such
    /// events are saved, but it cannot be known whether this writer stored them.
    pub fn uncounted(&self) -> u64 {
        let WriteCounts { stored, skipped } = self.counts();
        self.writer.accepted.saturating_sub(stored + skipped)
    }

    /// Which use of the name this is, to be kept as text or with serde. It changes only when the name is forgotten and
    /// opened again, or its stream is replaced.
    pub fn generation(&self) -> GenerationInStream {
        let WriterId::Named(_, generation) = self.writer.id else {
            unreachable!("it was opened with a name")
        };
        GenerationInStream(self.writer.outlet.map_cache.stream, generation)
    }

    /// For a gateway, which keeps many open: the memory that it takes to know which of the name's numbers are used.
    pub fn used_numbers_bytes(&self) -> usize {
        self.writer.outlet.append_sender.look(Writers::used_numbers_bytes)
    }

    /// As [`Writer::write`]. It also waits while 16,384 events have followed the oldest that is unacknowledged.
    pub async fn write(
        &mut self,
        sequence: Sequence,
        key: impl AsRef<[u8]>,
        payload: impl AsRef<[u8]>,
    ) -> Result<Ack> {
        self.write_event(sequence, self.writer.encode(key.as_ref(), payload.as_ref())?).await
    }

    pub async fn write_event(&mut self, sequence: Sequence, event: Event) -> Result<Ack> {
        if sequence <= self.writer.last {
            let last = self.writer.last;
            return Err(Error::Invalid(format!("sequence number {sequence} must be higher than {last}")));
        }
        let event = self.writer.outlet.map_cache.kind.place(Cow::Owned(event))?;
        self.writer.outlet.append_sender.wait_for(|writers| writers.has_room_in_window().then_some(())).await;
        self.writer.accept(sequence, event).await
    }

    /// As [`Writer::flush`]. It then has the store record how far this writer has flushed.
    pub async fn flush(&mut self) -> Result<()> {
        self.writer.flush().await?;
        if self.recorded < self.writer.last {
            let (flushed, crowded) =
                self.writer.outlet.append_sender.change(|writers, _| writers.note_flushed());
            self.named.record_flush(flushed, !self.is_undivided(), crowded).await?;
            self.recorded = self.writer.last;
        }
        Ok(())
    }

    /// The digests of the last four inputs that were recorded under this name.
    pub async fn recorded_inputs(&self) -> Result<Vec<InputDigest>> {
        Ok(self.named.recorded_inputs().await?.digests)
    }

    /// Has the store keep a digest of this writer's input, against which a replay can be checked. Call it before writing
    /// the events that it covers. It replaces any digest that begins within it.
    ///
    /// It gives the name's digests. They lack `input` if any was recorded that this writer has not been given here before,
    /// so that none is replaced unseen. Compare the input with those, and call it again.
    pub async fn record_input(&mut self, input: InputDigest) -> Result<Vec<InputDigest>> {
        let found = self.named.record_input(input, self.inputs_version).await?;
        self.inputs_version = found.version;
        Ok(found.digests)
    }

    fn is_undivided(&self) -> bool {
        self.writer.outlet.append_sender.look(Writers::is_undivided)
    }
}
