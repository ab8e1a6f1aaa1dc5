//! Whether an append is stored, and what its sender is told.
//!
//! | source | stored if | the answer |
//! | --- | --- | --- |
//! | a writer | the segment is open, and `previous <= mark < first` | the mark, or stale |
//! | a shadow | the transaction is open, and the offset is the shadow's length | that length |
//! | a carried piece | the transaction is open, and `from` is as far as the piece has come | how far that is |

use anabranch_ledger::BodyPlace;
use anabranch_model::{Error, EventHeader, KeyHash, KeyRange, Lsn, Offset, Result, SegmentId, ShadowId};
use anabranch_wire::calls::events::{Append, Mark, Outcome, Sequenced, Source};

use super::marks::MarkUpdate;
use super::run::{Extent, ObjectNumber, Run, RunId};
use super::{Record, SegmentState, Shadow, State};

pub(crate) struct Verdict {
    /// `None` if the append is not stored.
    pub record: Option<Record>,
    /// True once the record, or else a barrier, is durable.
    pub outcome: Outcome,
}

impl State {
    /// `saw` is given the key of each event that is to be stored.
    pub fn judge(
        &self,
        append: &Append,
        events: &[u8],
        max_named: usize,
        saw: impl FnMut(KeyHash),
    ) -> Result<Verdict> {
        let (id, segment) = (append.segment, self.segment(append.segment)?);
        let bytes = u64::from(append.bytes);
        let verdict = match append.source {
            Source::Carried { shadow, from, to } if from < to && bytes <= to - from && shadow.origin < id => {
                self.judge_shadow(id, segment, shadow, from..to, bytes)
            }
            Source::Writer(sequenced) if bytes > 0 => {
                self.judge_writer(id, segment, &sequenced, max_named)?
            }
            Source::Shadow { txn, participant, offset } if bytes > 0 => {
                let to = Offset(offset.0.saturating_add(bytes));
                self.judge_shadow(id, segment, ShadowId { txn, origin: id, participant }, offset..to, bytes)
            }
            _ => {
                return Err(Error::Invalid(
                    "an append must not be empty, or carry more than it covers".into(),
                ));
            }
        };
        if verdict.record.is_some() {
            check_events(events, segment.range, saw)?;
        }
        Ok(verdict)
    }

    /// Refuses to begin a shadow beyond the limit. Waiting would not help transactions that each hold a part of the
    /// room. Carried pieces count but are never refused, since a commit needs them, and then frees them.
    pub fn require_room_for_shadow(&self, append: &Append, max_shadows: usize) -> Result<()> {
        let Source::Shadow { txn, participant, .. } = append.source else { return Ok(()) };
        let shadow = ShadowId { txn, origin: append.segment, participant };
        if self.shadows.len() >= max_shadows && self.shadow(shadow).is_none() {
            let advice = "keep fewer transactions open, or write each to fewer segments";
            return Err(Error::Invalid(format!("a container has {max_shadows} shadows already; {advice}")));
        }
        Ok(())
    }

    /// The keys of an append's events, unless it has none, or any that could not be stored.
    pub fn keys(&self, append: &Append, events: &[u8]) -> Option<Vec<KeyHash>> {
        let mut keys = Vec::new();
        check_events(events, self.segment(append.segment).ok()?.range, |key| keys.push(key)).ok()?;
        Some(keys).filter(|keys| !keys.is_empty())
    }

    /// For a shadow's append whose [`State::keys`] were sound, and which lies `at` this place in an object that has
    /// been recorded. `None` means that it must take the log, where earlier events of the shadow still are.
    pub fn judge_bypassing(&self, append: &Append, (within, at): (ObjectNumber, u32)) -> Option<Verdict> {
        let Source::Shadow { txn, participant, offset } = append.source else { return None };
        let (id, bytes) = (append.segment, append.bytes);
        let shadow = ShadowId { txn, origin: id, participant };
        let covers = offset..Offset(offset.0.saturating_add(bytes.into()));
        let verdict = self.judge_shadow(id, self.segment(id).ok()?, shadow, covers, bytes.into());
        let extent = Extent { start: offset.0, bytes, within, at };
        let record = verdict.record.map(|_| Record::Bypassed { shadow, extent });
        self.shadow(shadow).is_none_or(|run| run.logged.is_empty()).then_some(Verdict { record, ..verdict })
    }

    fn judge_writer(
        &self,
        id: SegmentId,
        segment: &SegmentState,
        append: &Sequenced,
        max_named: usize,
    ) -> Result<Verdict> {
        if append.previous.max(append.acknowledged) >= append.first || append.first > append.last {
            return Err(Error::Invalid("an append's sequence numbers must rise".into()));
        }
        let Some(mark) = self.marks.mark_for(segment.stream, id, append) else {
            return Ok(Verdict { record: None, outcome: Outcome::Stale });
        };
        let sealed = segment.is_sealed();
        // What the writer has seen acknowledged is stored, whether or not this container has been told before.
        let mark = mark.max(append.acknowledged);
        if sealed || !(append.previous..append.first).contains(&mark) {
            let outcome = Outcome::Mark(Mark { sequence: mark, sealed, stored: false });
            return Ok(Verdict { record: None, outcome });
        }
        if !self.marks.has_room_for(segment.stream, append.writer, max_named) {
            let advice = "forget those that have finished, or raise max-writers";
            return Err(Error::Invalid(format!(
                "a container has {max_named} named writers already; {advice}"
            )));
        }
        let record = Record::Append { segment: id, mark: append.into() };
        let outcome = Outcome::Mark(Mark { sequence: append.last, sealed, stored: true });
        Ok(Verdict { record: Some(record), outcome })
    }

    fn judge_shadow(
        &self,
        id: SegmentId,
        segment: &SegmentState,
        shadow: ShadowId,
        covers: std::ops::Range<Offset>,
        bytes: u64,
    ) -> Verdict {
        if self.open_transactions.has_ended(shadow.txn) {
            return Verdict { record: None, outcome: Outcome::Ended };
        }
        let found = self.shadows.get(&(shadow, id));
        let (mark, length) = found
            .map_or_else(Default::default, |found| (found.mark, Offset(self.runs.get(found.run).length)));
        let sealed = segment.is_sealed();
        if mark != covers.start {
            return Verdict {
                record: None,
                outcome: Outcome::Shadow { mark, length, sealed, voucher: None },
            };
        }
        Verdict {
            record: Some(Record::Shadow { segment: id, shadow, mark: covers.end }),
            outcome: Outcome::Shadow { mark: covers.end, length: length + bytes, sealed, voucher: None },
        }
    }

    pub(super) fn append(&mut self, id: SegmentId, mark: &MarkUpdate, body: BodyPlace) {
        let segment = self.segments.get_mut(&id).expect("an append was judged");
        segment.append(body, &mut self.runs);
        self.marks.update(segment.stream, id, mark);
        self.shelves.entry(segment.stream).or_default().note_logged(body, false);
    }

    pub(super) fn append_to_shadow(
        &mut self,
        id: SegmentId,
        shadow: ShadowId,
        mark: Offset,
        body: BodyPlace,
    ) {
        let run = self.advance_shadow(id, shadow, mark);
        if body.bytes > 0 {
            let &Run { stream, length, .. } = self.runs.get(run);
            self.runs.append(run, body);
            self.shelves.entry(stream).or_default().note_logged(body, length == 0);
        }
    }

    pub(super) fn append_bypassed(&mut self, shadow: ShadowId, extent: Extent<ObjectNumber>, lsn: Lsn) {
        let run = self.advance_shadow(shadow.origin, shadow, Offset(extent.end()));
        self.runs.append_tiered(run, extent, lsn);
    }

    fn advance_shadow(&mut self, id: SegmentId, shadow: ShadowId, mark: Offset) -> RunId {
        let segment = self.segments.get_mut(&id).expect("an append was judged");
        segment.shadow_appends += u64::from(shadow.origin == id);
        let create = || Shadow { run: self.runs.create(segment.stream, id), mark };
        let shadow = self.shadows.entry((shadow, id)).or_insert_with(create);
        shadow.mark = mark;
        shadow.run
    }

    /// What a participant has written for a segment, if it has written anything and it has not been merged.
    pub fn shadow(&self, shadow: ShadowId) -> Option<&Run> {
        self.shadows.get(&(shadow, shadow.origin)).map(|shadow| self.runs.get(shadow.run))
    }

    /// Every shadow, but no carried piece, with its length.
    pub fn shadows(&self) -> impl DoubleEndedIterator<Item = (ShadowId, Offset)> {
        self.shadows
            .iter()
            .filter(|((shadow, beside), _)| shadow.origin == *beside)
            .map(|((id, _), shadow)| (*id, shadow.mark))
    }
}

/// A bad event would be met by every reader, and could hide those behind it, so none is let in.
fn check_events(mut events: &[u8], range: KeyRange, mut saw: impl FnMut(KeyHash)) -> Result<()> {
    while !events.is_empty() {
        let header = EventHeader::verify(events)?;
        if !range.contains(header.key_hash) {
            return Err(Error::Invalid(format!("an event's key is outside its segment's range, {range}")));
        }
        saw(header.key_hash);
        events = &events[header.event_bytes()..];
    }
    Ok(())
}
