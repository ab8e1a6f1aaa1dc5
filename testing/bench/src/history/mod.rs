//! What happened in a run: what each client sent and got back, what readers saw, and what befell the servers.
//!
//! It holds observations and no judgement. Each part of a run records its own, and they merge by being laid end to end.

mod files;
mod notes;

use std::fmt;
use std::time::Duration;

pub use notes::*;
use serde::{Deserialize, Serialize};

#[derive(Default)]
pub struct History {
    pub sent: Vec<Sent>,
    pub attempts: Vec<Attempt>,
    pub readings: Vec<Reading>,
    pub notes: Notes,
}

impl History {
    pub fn absorb(&mut self, other: Self) {
        self.sent.extend(other.sent);
        self.attempts.extend(other.attempts);
        self.readings.extend(other.readings);
        self.notes.absorb(other.notes);
    }
}

/// Time since time 0, in steps of 10 microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u32);

impl Moment {
    pub const NEVER: Self = Self(u32::MAX);
    const STEP_US: u64 = 10;

    pub fn time(self) -> Duration {
        Duration::from_micros(u64::from(self.0) * Self::STEP_US)
    }

    pub fn seconds(self) -> f64 {
        self.time().as_micros() as f64 / 1e6
    }
}

impl From<Duration> for Moment {
    fn from(time: Duration) -> Self {
        Self((time.as_micros() / u128::from(Self::STEP_US)).try_into().unwrap_or(u32::MAX))
    }
}

impl std::ops::Add<Duration> for Moment {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        (self.time() + span).into()
    }
}

/// A terminal event. Each stage's copy of it, and its audit records, keep the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventId(pub u32);

/// One worker's part in one transaction. The benchmark numbers these itself, and writes the number in each output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptId(pub u32);

impl AttemptId {
    pub const NONE: Self = Self(0);
}

/// Of all of an event that no stage changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u32);

impl Digest {
    /// The event's checksum, size or routing key was wrong.
    pub const DAMAGED: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Answer {
    Ok,
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    pub event: EventId,
    pub account: u64,
    pub writer: u64,
    pub sequence: u32,
    pub amount: i16,
    pub bytes: u32,
    pub direct: bool,
    pub digest: Digest,
    pub intended: Moment,
    pub answered: Moment,
    pub answer: Answer,
}

/// What a worker asked of its transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// The worker crashed, or the transaction failed first.
    Nothing,
    Commit,
    Abort,
    /// A commit by a worker that had been replaced.
    LateCommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub id: AttemptId,
    pub stage: u32,
    pub worker: u32,
    /// The id that the store gave at the beginning. Workers that share a transaction have the same.
    pub txn: Option<u64>,
    pub began: Moment,
    pub tick: Moment,
    pub request: Request,
    pub answered: Moment,
    pub answer: Answer,
}

/// Of the amounts of an account's events so far. Stages keep these in their state, and write them in each output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub count: u32,
    pub sum: i64,
}

impl Totals {
    #[must_use]
    pub fn with(self, amount: i16) -> Self {
        Self { count: self.count + 1, sum: self.sum + i64::from(amount) }
    }

    pub fn encode(self) -> [u8; 12] {
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&self.count.to_le_bytes());
        bytes[4..].copy_from_slice(&self.sum.to_le_bytes());
        bytes
    }

    pub fn take_from(bytes: &mut impl bytes::Buf) -> Self {
        Self { count: bytes.get_u32_le(), sum: bytes.get_i64_le() }
    }
}

/// One delivery of one event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub event: EventId,
    pub digest: Digest,
    /// The attempt that wrote it, by its own header.
    pub origin: AttemptId,
    pub segment: u32,
    pub offset: u64,
    pub at: Moment,
    /// The attempt that it was input to.
    pub consumer: AttemptId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reader {
    Stage(u32),
    Final,
    Tail(u32),
    Catchup(u32),
    /// Follows the audit stream, where retention would take its records before the drain is over.
    Auditor,
    /// Reads a stream from its head after the drain.
    Inspector(u32),
}

impl fmt::Display for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stage(stage) => write!(f, "stage {stage}"),
            Self::Final => f.write_str("the final reader"),
            Self::Tail(index) => write!(f, "tail reader {index}"),
            Self::Catchup(index) => write!(f, "catch-up reader {index}"),
            Self::Auditor => f.write_str("the audit stream's reader"),
            Self::Inspector(stream) => write!(f, "the reader of stream {stream} after the drain"),
        }
    }
}

/// What one worker saw, or one reader in one key range, in the order of delivery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub reader: Reader,
    pub stream: u32,
    pub started: Moment,
    /// When it last learned where the stream's head was, and went there.
    pub at_head: Moment,
    /// When it had read all that was readable as it started.
    pub caught_up: Moment,
    /// It read up to a cut that was taken after all writing had stopped.
    pub complete: bool,
    /// In chunks, so that recording never stops to move what it has.
    #[serde(skip)]
    pub seen: Vec<Vec<Seen>>,
    /// Accounts and their balances. Only the final reader keeps them.
    #[serde(skip)]
    pub balances: Vec<(u64, i64)>,
    /// Those of each event that was seen, in a run with state.
    #[serde(skip)]
    pub totals: Vec<Totals>,
}

impl Reading {
    const CHUNK_EVENTS: usize = 16 << 10;

    pub fn new(reader: Reader, stream: u32, started: Moment) -> Self {
        let (seen, balances, totals) = Default::default();
        Self {
            reader,
            stream,
            started,
            at_head: started,
            caught_up: Moment::NEVER,
            complete: false,
            seen,
            balances,
            totals,
        }
    }

    pub fn push(&mut self, seen: Seen) {
        match self.seen.last_mut() {
            Some(chunk) if chunk.len() < Self::CHUNK_EVENTS => chunk.push(seen),
            _ => self.seen.push(vec![seen]),
        }
    }

    pub fn events(&self) -> impl Iterator<Item = &Seen> {
        self.seen.iter().flatten()
    }
}
