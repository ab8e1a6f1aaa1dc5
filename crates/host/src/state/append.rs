//! Whether an append is stored, and what its sender is told.
//!
//! | source | stored if | the answer |
//! | --- | --- | --- |
//! | a writer | the segment is open, and `previous <= mark < first` | the mark, stale, or forgotten |
//! | a shadow | the transaction is open, and the offset is the shadow's length | that length |
//! | a carried piece | the transaction is open, and `from` is as far as the piece has come | how far that is |

use anabranch_ledger::BodyPlace;
use anabranch_model::{
    CallerId, ClientId, Error, EventHeader, KeyHash, KeyRange, Lsn, Offset, Resource, Result, SegmentId,
    ShadowId, WriterId,
};
use anabranch_wire::calls::events::{Append, Mark, Outcome, Sequenced, Source};

use super::marks::{MarkUpdate, Marks};
use super::run::{Extent, ObjectNumber, Run, RunId};
use super::{Limits, Record, SegmentState, Shadow, State};

/// So many take about as much memory as is allowed for a shadow.
const EXTENTS_PER_WEIGHT: usize = 32;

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
        limits: &Limits,
        saw: impl FnMut(KeyHash),
    ) -> Result<Verdict> {
        let (id, segment) = (append.segment, self.segment(append.segment)?);
        let bytes = u64::from(append.bytes);
        let verdict = match append.source {
            Source::Carried { shadow, from, to } if from < to && bytes <= to - from && shadow.origin < id => {
                self.judge_shadow(append, segment, shadow, from..to)
            }
            Source::Writer(sequenced) if bytes > 0 => {
                self.judge_writer(id, segment, append.caller, &sequenced, limits)?
            }
            Source::Shadow { txn, participant, offset } if bytes > 0 => {
                let to = Offset(offset.0.saturating_add(bytes));
                self.judge_shadow(append, segment, ShadowId { txn, origin: id, participant }, offset..to)
            }
            _ => {
                return Err(Error::Invalid(
                    "an append must not be empty, or carry more than it covers".into(),
                ));
            }
        };
        if verdict.record.is_some() {
            self.require_room_for_shadow(append, limits)?;
            check_events(events, segment.range, saw)?;
        }
        Ok(verdict)
    }

    /// Refuses to begin a shadow beyond the limit, or to make one count for more. Waiting would not help transactions that
    /// each hold a part of the room. Carried pieces count but are never refused, since a commit needs them, and frees them.
    pub fn require_room_for_shadow(&self, append: &Append, limits: &Limits) -> Result<()> {
        let Source::Shadow { txn, participant, .. } = append.source else { return Ok(()) };
        let found =
            self.shadows.get(&(ShadowId { txn, origin: append.segment, participant }, append.segment));
        if found.is_some_and(|shadow| weight_once_longer(self.runs.get(shadow.run)) <= shadow.weight) {
            return Ok(());
        }
        let client = append.caller.client;
        self.shadows_held.require_room(client, limits.of(client, Resource::Shadows))
    }

    /// The keys of an append's events, unless it has none, or any that could not be stored.
    pub fn keys(&self, append: &Append, events: &[u8]) -> Option<Vec<KeyHash>> {
        let mut keys = Vec::new();
        check_events(events, self.segment(append.segment).ok()?.range, |key| keys.push(key)).ok()?;
        Some(keys).filter(|keys| !keys.is_empty())
    }

    /// For a shadow's append whose [`State::keys`] were sound, and which lies `at` this place in an object that has
    /// been recorded. `None` means that it must take the log, where earlier events of the shadow still are.
    pub fn judge_bypassing(
        &self,
        append: &Append,
        (within, at): (ObjectNumber, u32),
        limits: &Limits,
    ) -> Option<Verdict> {
        let Source::Shadow { txn, participant, offset } = append.source else { return None };
        let (id, bytes) = (append.segment, append.bytes);
        let shadow = ShadowId { txn, origin: id, participant };
        let covers = offset..Offset(offset.0.saturating_add(bytes.into()));
        self.require_room_for_shadow(append, limits).ok()?;
        let verdict = self.judge_shadow(append, self.segment(id).ok()?, shadow, covers);
        let extent = Extent { start: offset.0, bytes, within, at };
        let record =
            verdict.record.map(|_| Record::Bypassed { shadow, client: append.caller.client, extent });
        self.shadow(shadow).is_none_or(|run| run.logged.is_empty()).then_some(Verdict { record, ..verdict })
    }

    fn judge_writer(
        &self,
        id: SegmentId,
        segment: &SegmentState,
        caller: CallerId,
        append: &Sequenced,
        limits: &Limits,
    ) -> Result<Verdict> {
        if append.previous.max(append.acknowledged) >= append.first || append.first > append.last {
            return Err(Error::Invalid("an append's sequence numbers must rise".into()));
        }
        let (Marks { anonymous, named }, stream) = (&self.marks, segment.stream);
        let mark = match append.writer {
            WriterId::Named(name, generation) => named.mark_for((stream, name), generation, id)?,
            WriterId::Anonymous(writer) => match anonymous.mark_for(caller, (stream, writer), id, append) {
                Some(mark) => mark,
                None if anonymous.fresh_stamp(caller).is_none() => {
                    return Err(Error::Invalid(
                        "this token has sent the last stamp that there is; use another".into(),
                    ));
                }
                None => return Ok(Verdict { record: None, outcome: Outcome::Stale }),
            },
        };
        let sealed = segment.is_sealed();
        // What the writer has seen acknowledged is stored, whether or not this container has been told before.
        let mark = mark.max(append.acknowledged);
        if sealed || !(append.previous..append.first).contains(&mark) {
            let outcome = Outcome::Mark(Mark { sequence: mark, sealed, stored: false });
            return Ok(Verdict { record: None, outcome });
        }
        if let WriterId::Named(name, _) = append.writer {
            named.require_room_for(
                (stream, name),
                id,
                append,
                limits.of(caller.client, Resource::NamedWriters),
            )?;
        }
        let record = Record::Append { segment: id, mark: MarkUpdate::new(caller, append) };
        let outcome = Outcome::Mark(Mark { sequence: append.last, sealed, stored: true });
        Ok(Verdict { record: Some(record), outcome })
    }

    fn judge_shadow(
        &self,
        append: &Append,
        segment: &SegmentState,
        shadow: ShadowId,
        covers: std::ops::Range<Offset>,
    ) -> Verdict {
        let (id, client, bytes) = (append.segment, append.caller.client, u64::from(append.bytes));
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
            record: Some(Record::Shadow { segment: id, shadow, client, mark: covers.end }),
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
        client: ClientId,
        mark: Offset,
        body: BodyPlace,
    ) {
        let run = self.advance_shadow(id, shadow, client, mark);
        if body.bytes > 0 {
            let &Run { stream, length, .. } = self.runs.get(run);
            self.runs.append(run, body);
            self.shelves.entry(stream).or_default().note_logged(body, length == 0);
        }
    }

    pub(super) fn append_bypassed(
        &mut self,
        shadow: ShadowId,
        client: ClientId,
        extent: Extent<ObjectNumber>,
        lsn: Lsn,
    ) {
        let run = self.advance_shadow(shadow.origin, shadow, client, Offset(extent.end()));
        self.runs.append_tiered(run, extent, lsn);
    }

    fn advance_shadow(&mut self, id: SegmentId, shadow: ShadowId, client: ClientId, mark: Offset) -> RunId {
        let segment = self.segments.get_mut(&id).expect("an append was judged");
        segment.shadow_appends += u64::from(shadow.origin == id);
        let create = || Shadow { client, weight: 0, run: self.runs.create(segment.stream, id), mark };
        let shadow = self.shadows.entry((shadow, id)).or_insert_with(create);
        let weight = weight_once_longer(self.runs.get(shadow.run));
        self.shadows_held.change(shadow.client, shadow.weight, weight);
        (shadow.mark, shadow.weight) = (mark, weight);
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

/// How many shadows this one counts as, after one more append. Its index stays in memory until it is merged.
fn weight_once_longer(run: &Run) -> u64 {
    (run.tiered.len() + run.logged.len() + 1).div_ceil(EXTENTS_PER_WEIGHT) as u64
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
