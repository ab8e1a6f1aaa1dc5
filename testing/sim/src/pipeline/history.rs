//! All that clients asked, and all that they were told. It outlives their crashes.
//!
//! Every event is written with a payload that names it, so whatever is read can be traced to its one write.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{NamedWriter, StoredEvent, Stream, WriteCounts};
use anabranch_model::{
    CommitNumber, Error, ErrorKind, KeyHash, Offset, Position, Result, SegmentId, StreamId, Timestamp, TxnId,
};
use anabranch_world::World;
use parking_lot::{Mutex, MutexGuard};

use super::stateful::StateUse;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventId(pub(super) usize);

/// A writer, or one participant of a transaction. It writes its events in the order of their ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Author(u64);

/// Orders all that happens, on every machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

impl Moment {
    pub(super) const FIRST: Self = Self(0);
    pub(super) const LAST: Self = Self(u64::MAX);
}

/// An event, ready to be written.
#[derive(Clone)]
pub struct Draft {
    pub id: EventId,
    pub key: [u8; 4],
    pub payload: Vec<u8>,
}

#[derive(Debug)]
pub(super) struct Fact {
    pub stream: StreamId,
    pub key: u32,
    /// All the keys that a named writer has given it, if it got another before it was known to be saved. It may be stored
    /// under any one of them, which `key` then is, and later events with that key may have come first.
    pub rival_keys: Vec<u32>,
    pub author: Author,
    pub made: Moment,
    pub made_at: Duration,
    pub fate: Fate,
    /// What a worker made it from.
    pub input: Option<EventId>,
    /// Where any reader saw it.
    pub seen: Option<Seen>,
    filler_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Unknown,
    Saved(Moment),
    NotStored,
    Within(TxnId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Seen {
    pub segment: SegmentId,
    pub offset: Offset,
    pub end: Offset,
    pub commit: Option<CommitNumber>,
    pub time: Timestamp,
}

/// One opening of a named writer. It gives its events its own `time`, which shows who stored each.
#[derive(Clone, Debug)]
pub struct Opening {
    pub(super) author: Author,
    pub(super) began: Moment,
    pub(super) events: Vec<EventId>,
}

/// What an opening said of its events.
#[derive(Debug)]
pub(super) struct Counted {
    pub opening: Opening,
    pub counts: WriteCounts,
    pub uncounted: u64,
    pub has_flushed: bool,
}

impl Opening {
    pub fn time(&self) -> Timestamp {
        Timestamp(self.began.0)
    }
}

/// A transaction that has none was never asked to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    Unknown,
    Committed(CommitNumber, Moment),
    Aborted,
}

/// What a reader gave on its way from one position to another.
#[derive(Clone, Debug)]
pub struct Reading {
    pub from: Position,
    pub to: Position,
    pub events: Vec<EventId>,
}

/// A stream's head is a cut too, taken at an unknown time.
#[derive(Clone, Debug)]
pub struct TakenCut {
    pub asked: Option<Moment>,
    pub(super) answered: Moment,
    pub positions: Vec<Position>,
}

#[derive(Default)]
pub(super) struct Notes {
    pub events: Vec<Fact>,
    pub endings: BTreeMap<TxnId, Ending>,
    pub readings: Vec<Reading>,
    pub cuts: Vec<TakenCut>,
    pub counted: Vec<Counted>,
    pub state_uses: BTreeMap<EventId, StateUse>,
    moments: u64,
}

#[derive(Clone)]
pub struct History {
    world: World,
    notes: Arc<Mutex<Notes>>,
}

impl Fact {
    pub fn hash(&self) -> KeyHash {
        KeyHash::of(&self.key.to_le_bytes())
    }

    fn draft(&self, id: EventId) -> Draft {
        let filler = (0..self.filler_bytes).map(|at| (at ^ id.0) as u8);
        let payload = (id.0 as u32).to_le_bytes().into_iter().chain(filler).collect();
        Draft { id, key: self.key.to_le_bytes(), payload }
    }
}

impl History {
    pub fn new(world: &World) -> Self {
        Self { world: world.clone(), notes: Arc::default() }
    }

    pub(super) fn world(&self) -> &World {
        &self.world
    }

    pub(super) fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    pub fn now(&self) -> Moment {
        let mut notes = self.notes();
        notes.moments += 1;
        Moment(notes.moments)
    }

    pub fn new_author(&self) -> Author {
        Author(self.now().0)
    }

    pub fn draft(&self, author: Author, stream: &Stream, key: u32, filler_bytes: usize) -> Draft {
        let (stream, made, made_at, fate) = (stream.id(), self.now(), self.world.elapsed(), Fate::Unknown);
        let fact = Fact {
            stream,
            key,
            rival_keys: Vec::new(),
            author,
            made,
            made_at,
            fate,
            input: None,
            seen: None,
            filler_bytes,
        };
        let mut notes = self.notes();
        let draft = fact.draft(EventId(notes.events.len()));
        notes.events.push(fact);
        draft
    }

    /// As [`History::draft`], for a transaction. It must not appear unless it is then [`History::enlist`]ed.
    pub fn draft_hidden(&self, author: Author, stream: &Stream, key: u32, filler_bytes: usize) -> Draft {
        let draft = self.draft(author, stream, key, filler_bytes);
        self.notes().events[draft.id.0].fate = Fate::NotStored;
        draft
    }

    pub fn enlist(&self, event: EventId, txn: TxnId, input: Option<EventId>) {
        let fact = &mut self.notes().events[event.0];
        (fact.fate, fact.input) = (Fate::Within(txn), input);
    }

    /// Notes what a writer was told.
    pub fn settle(&self, event: EventId, answer: &Result<()>) {
        let fate = match answer {
            Ok(()) => Fate::Saved(self.now()),
            Err(error) if error.kind() == ErrorKind::Unknown => return,
            Err(_) => Fate::NotStored,
        };
        let known = &mut self.notes().events[event.0].fate;
        if *known == Fate::Unknown {
            *known = fate;
        }
    }

    pub fn is_saved(&self, event: EventId) -> bool {
        matches!(self.notes().events[event.0].fate, Fate::Saved(_))
    }

    /// To be called before the writer is opened.
    pub fn begin_opening(&self, author: Author) -> Opening {
        Opening { author, began: self.now(), events: Vec::new() }
    }

    /// The same event under another key. Whichever is stored first is the only one that may appear.
    pub fn rekey(&self, draft: Draft, key: u32) -> Draft {
        self.notes().events[draft.id.0].rival_keys.extend([u32::from_le_bytes(draft.key), key]);
        Draft { key: key.to_le_bytes(), ..draft }
    }

    pub fn note_counts(&self, opening: Opening, writer: &NamedWriter, has_flushed: bool) {
        let (counts, uncounted) = (writer.counts(), writer.uncounted());
        self.notes().counted.push(Counted { opening, counts, uncounted, has_flushed });
    }

    pub fn ask_to_commit(&self, txn: TxnId) {
        self.notes().endings.entry(txn).or_insert(Ending::Unknown);
    }

    /// Notes what a commit request was told, which must be what any earlier one was.
    pub fn end(&self, txn: TxnId, answer: &Result<CommitNumber>) {
        match answer {
            Ok(commit) => self.note_ending(txn, Ending::Committed(*commit, self.now())),
            Err(Error::Aborted { .. } | Error::GivenUp { .. }) => self.note_aborted(txn),
            Err(_) => {}
        }
    }

    pub fn note_aborted(&self, txn: TxnId) {
        self.note_ending(txn, Ending::Aborted);
    }

    fn note_ending(&self, txn: TxnId, ending: Ending) {
        let mut notes = self.notes();
        match (notes.endings.get(&txn).copied(), ending) {
            (Some(Ending::Unknown), _) | (None | Some(Ending::Aborted), Ending::Aborted) => {
                notes.endings.insert(txn, ending);
            }
            (Some(Ending::Committed(first, _)), Ending::Committed(again, _)) if first == again => {}
            (before, _) => panic!("transaction {txn} is {ending:?}, and was {before:?}"),
        }
    }

    /// Names an event that has been read. It must be as written, and where every other reader saw it.
    pub fn see(&self, stream: StreamId, event: &StoredEvent) -> EventId {
        let id = event.payload().first_chunk().map(|id| EventId(u32::from_le_bytes(*id) as usize));
        let mut notes = self.notes();
        let found = id.and_then(|id| Some((id, notes.events.get_mut(id.0)?)));
        let (id, fact) = found.unwrap_or_else(|| panic!("no one wrote {event:?}"));
        if let Some(&key) = fact.rival_keys.iter().find(|key| key.to_le_bytes() == event.key()) {
            assert!(fact.seen.is_none() || fact.key == key, "stored twice: {fact:?} also has the key {key}");
            fact.key = key;
        }
        let Draft { key, payload, .. } = fact.draft(id);
        assert!(
            (stream, event.key(), event.payload()) == (fact.stream, &key, &payload),
            "{fact:?} was altered"
        );
        let seen = Seen {
            segment: event.segment,
            offset: event.offset,
            end: event.end(),
            commit: event.commit,
            time: event.time(),
        };
        assert!(*fact.seen.get_or_insert(seen) == seen, "stored twice: {fact:?} is also {seen:?}");
        id
    }

    /// Gives the reading's number.
    pub fn begin_reading(&self, from: Position) -> usize {
        let readings = &mut self.notes().readings;
        readings.push(Reading { to: from.clone(), from, events: Vec::new() });
        readings.len() - 1
    }

    pub fn note_read(&self, reading: usize, events: &[StoredEvent], to: Position) {
        let events: Vec<_> = events.iter().map(|event| self.see(to.stream, event)).collect();
        let reading = &mut self.notes().readings[reading];
        reading.events.extend(events);
        reading.to = to;
    }

    pub fn reading(&self, reading: usize) -> Reading {
        self.notes().readings[reading].clone()
    }

    pub fn note_cut(&self, asked: Option<Moment>, positions: Vec<Position>) -> TakenCut {
        let cut = TakenCut { asked, answered: self.now(), positions };
        self.notes().cuts.push(cut.clone());
        cut
    }
}
