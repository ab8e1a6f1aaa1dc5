//! Whether an append is stored, and what its sender is told.
//!
//! | source | stored if | the answer |
//! | --- | --- | --- |
//! | a writer | the segment is open, no higher term has begun, and `previous <= mark < first` | the mark, stale, fenced or forgotten |
//! | a chain | the segment or its shadow is open, and the chain's link is `previous` | the link |
//! | a shadow or a detour | the transaction is open, and the offset is the shadow's length | that length |
//! | a pulled piece | `from` is as far as the piece has come | nothing that anyone needs |

use std::cmp::Ordering;

use anabranch_model::{
    CallerId, ClientId, Error, KeyRange, Offset, Resource, Result, SegmentId, Sequence, ShadowId, StreamId,
    Timestamp, WriterId,
};
use anabranch_wire::calls::events::{
    Append, Counter, Mark, Outcome, PieceId, Sequenced, Source, Term, chained_shadow,
};
use anabranch_wire::voucher::Voucher;

use super::run::{Extent, ObjectNumber, Run, RunId};
use super::writers::{Displacement, MarkUpdate, Marks};
use super::{CheckedEvents, DETOURS, Limits, Record, SegmentState, Shadow, State, Target};

/// So many take about as much memory as is allowed for a shadow.
const EXTENTS_PER_WEIGHT: usize = 32;

pub struct AppendDecision {
    /// `None` if the append is not stored.
    pub record: Option<Record>,
    /// True once the record, or else a barrier, is durable.
    pub outcome: Outcome,
}

impl AppendDecision {
    fn timed(mut self, time: Option<Timestamp>) -> Self {
        if let Some(Record::Store { latest, .. }) = &mut self.record {
            *latest = time.unwrap_or_default();
        }
        self
    }
}

pub fn unchecked() -> Error {
    Error::Unavailable(
        "rights cannot be checked, since neither the container nor the controller answers".into(),
    )
}

impl State {
    /// The stream that an append counts as part of, and the keys that its events may have.
    pub fn destination(&self, append: &Append) -> Result<(StreamId, KeyRange)> {
        match append.source {
            Source::Detour { part, .. } if part.0 == 0 => {
                Err(Error::Invalid("a detour cannot be part 0".into()))
            }
            Source::Unchecked => Err(unchecked()),
            Source::Detour { keys, .. } => {
                match append.shadow().and_then(|(it, _)| self.detour_keys.get(&it.into())) {
                    Some(first) if *first != keys => {
                        Err(Error::Invalid("a detour keeps the keys that it was begun with".into()))
                    }
                    _ => Ok((DETOURS, keys)),
                }
            }
            _ => {
                let &SegmentState { stream, range, .. } = self.segment(append.segment)?;
                // A changelog is never opened, so a writer would wait for ever.
                if append.source.is_direct() && self.is_closed(stream) {
                    self.stream_names
                        .get(&stream)
                        .map_or(Ok(()), |name| name.require_not_changelog("write to"))?;
                }
                Ok((stream, range))
            }
        }
    }

    /// Unsound events are an error only if they would have been stored.
    pub fn judge(
        &self,
        append: &Append,
        events: Result<&CheckedEvents, &Error>,
        limits: &Limits,
    ) -> Result<AppendDecision> {
        let (id, (_, keys)) = (append.segment, self.destination(append)?);
        let latest = events.ok().and_then(|it| it.latest);
        let count_events = || events.map_err(Error::clone)?.count_within(keys);
        let verdict = match append.source {
            Source::Pulled { piece, from, to } => self.judge_pulled(piece, from, to),
            Source::Unchecked => return Err(unchecked()),
            _ if append.bytes == 0 => return Err(Error::Invalid("an append must not be empty".into())),
            Source::Writer(sequenced) => {
                return Ok(self
                    .judge_writer(id, append.caller, &sequenced, limits, count_events)?
                    .timed(latest));
            }
            Source::Chained(chained) => self.judge_chained(id, append.caller.client, chained)?,
            Source::Shadow { .. } | Source::Detour { .. } => self.judge_shadow(append),
        };
        if verdict.record.is_some() {
            self.require_room_for_shadow(append, limits)?;
            count_events()?;
        }
        Ok(verdict.timed(latest))
    }

    /// Refuses to begin a shadow beyond the limit, or to make one count for more. Waiting would not help transactions
    /// that each hold a part of the room.
    pub fn require_room_for_shadow(&self, append: &Append, limits: &Limits) -> Result<()> {
        let Some(shadow) = shadow_of(append) else { return Ok(()) };
        let client = append.caller.client;
        self.shadows_held.require_room(client, limits.of(client, Resource::Shadows)).or_else(|error| {
            let found = self.shadows.get(&shadow.into());
            let fits = found.is_some_and(|it| weight_once_longer(self.runs.get(it.run)) <= it.weight);
            fits.then_some(()).ok_or(error)
        })
    }

    /// Whether an append has events, and all could be stored where it says.
    pub fn is_storable(&self, append: &Append, events: &CheckedEvents) -> bool {
        self.destination(append).and_then(|(_, keys)| events.count_within(keys)).is_ok_and(|count| count > 0)
    }

    /// For an append that [was storable](State::is_storable), and which lies `at` this place in an object that has been
    /// recorded. `None` means that it must take the log, where its earlier events still are, or be answered from there.
    pub fn judge_bypassing(
        &self,
        append: &Append,
        checked: &CheckedEvents,
        (within, at): (ObjectNumber, u32),
        limits: &Limits,
    ) -> Option<AppendDecision> {
        self.destination(append).ok()?;
        let (decision, run) = match append.source {
            Source::Pulled { piece, from, to } => {
                (self.judge_pulled(piece, from, to), self.run_pulled_to(piece, from))
            }
            Source::Writer(sequenced) => {
                let count_events = || Ok(checked.keys.len() as u64);
                (
                    self.judge_writer(append.segment, append.caller, &sequenced, limits, count_events)
                        .ok()?,
                    None,
                )
            }
            Source::Chained(chained) => {
                self.require_room_for_shadow(append, limits).ok()?;
                let decision = self.judge_chained(append.segment, append.caller.client, chained).ok()?;
                (decision, shadow_of(append).and_then(|shadow| self.shadow(shadow)))
            }
            _ => {
                self.require_room_for_shadow(append, limits).ok()?;
                (self.judge_shadow(append), self.shadow(append.shadow()?.0))
            }
        };
        let Some(Record::Store { target, .. }) = decision.record else { return None };
        let extent = Extent { start: run.map_or(0, |run| run.length), bytes: append.bytes, within, at };
        let decision = AppendDecision { record: Some(target.in_object(extent)), outcome: decision.outcome };
        run.is_none_or(|run| run.logged.is_empty()).then_some(decision.timed(checked.latest))
    }

    fn judge_pulled(&self, piece: PieceId, from: Offset, through: Offset) -> AppendDecision {
        let record = self.is_pulled_to(piece, from).then(|| Target::Piece { piece, through }.in_log());
        AppendDecision { record, outcome: shadow_outcome(through, false) }
    }

    /// `count_events` checks the events, and is called only if they are to be stored.
    fn judge_writer(
        &self,
        id: SegmentId,
        caller: CallerId,
        append: &Sequenced,
        limits: &Limits,
        count_events: impl FnOnce() -> Result<u64>,
    ) -> Result<AppendDecision> {
        let segment = self.segment(id)?;
        let (named, stream, sealed) = (&self.marks.named, segment.stream, segment.is_sealed());
        let counter = match self.outcome_unless_stored((stream, id), sealed, caller, append)? {
            Outcome::Mark(mark) if !sealed && (append.previous..append.first).contains(&mark.sequence) => {
                mark.counter
            }
            outcome => return Ok(AppendDecision { record: None, outcome }),
        };
        let mut displaces_others = Displacement::Nothing;
        if let WriterId::Named(name, _) = append.writer {
            displaces_others = named.require_room_for(
                (stream, name),
                id,
                append,
                limits.of(caller.client, Resource::NamedWriters),
            )?;
        }
        let events = count_events()?;
        let mut mark = MarkUpdate::new(caller, append, events);
        mark.displaces_others = displaces_others;
        let record = Target::Segment { segment: id, mark }.in_log();
        let counter = counter.map(|before| Counter { stored: before.stored + events, ..before });
        let outcome = Outcome::Mark(Mark { sequence: append.last, sealed, stored: true, counter });
        Ok(AppendDecision { record: Some(record), outcome })
    }

    pub(super) fn outcome_unless_stored(
        &self,
        (stream, id): (StreamId, SegmentId),
        sealed: bool,
        caller: CallerId,
        append: &Sequenced,
    ) -> Result<Outcome> {
        if append.previous.max(append.acknowledged) >= append.first || append.first > append.last {
            return Err(Error::Invalid("an append's sequence numbers must rise".into()));
        }
        let Marks { anonymous, named } = &self.marks;
        let mark = match append.writer {
            WriterId::Named(name, generation) => {
                let (mark, term) =
                    (named.mark_for((stream, name), generation, id)?, named.term((stream, name)));
                match append.opening.unwrap_or_default().term().cmp(&term) {
                    Ordering::Less => return Ok(Outcome::Fenced(term)),
                    Ordering::Equal if term == Term::default() => {
                        let shared = named.shared_mark((stream, name), id, sealed, append);
                        let Some(mark) = shared else { return Ok(Outcome::Fenced(term)) };
                        mark
                    }
                    Ordering::Equal => mark,
                    // The term has enlisted this container itself, so no earlier one can have written here.
                    Ordering::Greater => Sequence(0),
                }
            }
            WriterId::Anonymous(writer) => match anonymous.mark_for(caller, (stream, writer), id, append) {
                Some(mark) => mark,
                None if anonymous.fresh_stamp(caller).is_none() => {
                    return Err(Error::Invalid(
                        "this token has sent the last stamp that there is; use another".into(),
                    ));
                }
                None => return Ok(Outcome::Stale),
            },
        };
        let counter = match (append.writer, append.opening) {
            (WriterId::Named(name, _), Some(opening)) => named.counter((stream, name), opening.id),
            _ => None,
        };
        // What the writer has seen acknowledged is stored, whether or not this container has been told before.
        Ok(Outcome::Mark(Mark { sequence: mark.max(append.acknowledged), sealed, stored: false, counter }))
    }

    fn judge_shadow(&self, append: &Append) -> AppendDecision {
        let (shadow, offset) = append.shadow().expect("it is a shadow's append");
        if self.open_transactions.has_ended(shadow.txn) {
            return AppendDecision { record: None, outcome: Outcome::Ended };
        }
        let length = Offset(self.shadow(shadow).map_or(0, |run| run.length));
        let sealed = self.segments.get(&shadow.origin).is_some_and(SegmentState::is_sealed);
        if length != offset {
            return AppendDecision { record: None, outcome: shadow_outcome(length, sealed) };
        }
        let client = append.caller.client;
        let record = match append.source {
            Source::Detour { keys, .. } if length == Offset(0) => {
                Target::Detour { shadow, client, keys }.in_log()
            }
            _ => Target::Shadow { shadow, client }.in_log(),
        };
        AppendDecision { record: Some(record), outcome: shadow_outcome(length + append.bytes.into(), sealed) }
    }

    pub(super) fn grow_shadow(&mut self, id: ShadowId, client: ClientId) -> RunId {
        let shadow = self.shadows.entry(id.into()).or_insert_with(|| {
            let stream = if id.is_detour() { DETOURS } else { self.segments[&id.origin].stream };
            Shadow { client, weight: 0, run: self.runs.create(stream, id.origin) }
        });
        let weight = weight_once_longer(self.runs.get(shadow.run));
        self.shadows_held.change(shadow.client, shadow.weight, weight);
        shadow.weight = weight;
        shadow.run
    }

    /// What a participant has written for a segment, if it has written anything and it has not been merged.
    pub fn shadow(&self, shadow: ShadowId) -> Option<&Run> {
        self.shadows.get(&shadow.into()).map(|shadow| self.runs.get(shadow.run))
    }
}

fn shadow_of(append: &Append) -> Option<ShadowId> {
    match append.source {
        Source::Chained(chained) => chained.txn.map(|txn| chained_shadow(txn, append.segment)),
        _ => append.shadow().map(|(shadow, _)| shadow),
    }
}

/// The container adds what the state does not know.
fn shadow_outcome(mark: Offset, sealed: bool) -> Outcome {
    Outcome::Shadow {
        mark,
        sealed,
        throttled: false,
        voucher: Voucher::default(),
        obeyed: Default::default(),
    }
}

/// How many shadows this one counts as, after one more append. Its index stays in memory until it is merged.
fn weight_once_longer(run: &Run) -> u64 {
    (run.tiered.len() + run.logged.len() + 1).div_ceil(EXTENTS_PER_WEIGHT) as u64
}
