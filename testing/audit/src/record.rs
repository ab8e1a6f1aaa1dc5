//! The record: all that clients sent and got back, as one fact on each line. The checker sees nothing else.

use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Instant, SystemTime};

use anabranch_client::{CommitNumber, Error, ErrorKind, KeyRange, Offset, Retention, SegmentId, TxnId};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::admin::{Period, Setting};
use crate::event::{Author, EventId, Key, Topic};
use crate::kafka::KafkaFact;
use crate::rights::{Deed, Guise};

/// Microseconds since 1970, on a clock that never jumps within one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Self = Self(u64::MAX);
}

/// Unique even among the processes that add to one record. A reader that resumes from its position keeps its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReaderId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    /// The names of the load's streams start with `prefix`.
    Began {
        prefix: String,
    },
    /// An event was accepted by a writer or a transaction. A named writer's may be given many times.
    Gave(Given),
    Called(Call),
    /// From now on the transaction must not commit, since a part is withheld or its member has been replaced.
    Doomed {
        txn: TxnId,
    },
    /// The reader starts at the head, or else at a cut that was taken between the two times.
    Opened {
        reader: ReaderId,
        /// `None` if it reads every stream.
        only: Option<Topic>,
        keys: KeyRange,
        from_cut: Option<(Time, Time)>,
    },
    Saw {
        reader: ReaderId,
        topic: Topic,
        segment: SegmentId,
        events: Vec<Sighting>,
    },
    /// As `Saw`, from a client that does not show where events lie.
    Glimpsed {
        reader: ReaderId,
        topic: Topic,
        events: Vec<(EventId, Key)>,
    },
    /// The reader has read its streams up to one cut. The last that is `whole` shows what the store holds.
    Reached {
        reader: ReaderId,
        asked: Time,
        answered: Time,
        whole: bool,
    },
    /// Another client of a secure cluster tried something.
    Tried {
        guise: Guise,
        deed: Deed,
        answer: Answer,
        at: Time,
    },
    /// A round of events is about to be written to a stream that keeps little.
    Stocked {
        first: EventId,
        began: Time,
    },
    Remained(Remains),
    Kafka(KafkaFact),
    /// An administrator looked at what it sets.
    Observed {
        setting: Setting,
        value: u64,
        at: Time,
    },
    /// What a stream held at the end of the period in which `author` wrote, less what has been listed before.
    Listed {
        period: Period,
        author: Author,
        asked: Time,
        events: Vec<EventId>,
    },
    /// What a named writer, or an HTTP request, said had become of all its events.
    Counted {
        events: Vec<EventId>,
        asked: Time,
        stored: u64,
        skipped: u64,
    },
    /// By this time, the deletion of the stream that `author` writes to had been answered, or its name reported unknown.
    Deleted {
        author: Author,
        at: Time,
    },
    /// A copy of a call was sent to a host `at` this time. Every failure of a native call counts as a refusal.
    Redelivered {
        call: String,
        /// No copy had reached a host when its sender was cut off.
        was_held: bool,
        sent: Time,
        at: Time,
        answer: Answer,
    },
    /// A reader at the tail had got an event of this commit by this time.
    Met {
        commit: CommitNumber,
        at: Time,
    },
    /// What an interface said of some events, and how many of them a later read of their stream found.
    Claimed {
        claim: Claim,
        found: u64,
    },
    /// What the documents say of one request, and what came of it.
    Compared {
        rule: Rule,
        what: String,
        expected: String,
        found: String,
    },
    /// The most memory that a node has had, and the most that the documents allow it under attack.
    Peaked {
        node: String,
        peak_bytes: u64,
        bound_bytes: u64,
    },
    /// `anabranch node wait` returned, although this was so.
    CalledWhole {
        despite: String,
    },
    /// A reader was given bytes that nobody wrote, or was refused for good.
    Unreadable {
        why: String,
    },
    /// Something made no progress though the cluster was whole, or a node ended by itself.
    Stalled {
        what: String,
    },
    Disk {
        server: String,
        used_bytes: u64,
        budget_bytes: u64,
    },
    /// One look at the cluster's status, which shows whether the faults ever filled the log.
    Looked {
        throttled: bool,
    },
    /// A node's metrics show that it has taken an uncommon path this many more times.
    Occurred {
        what: String,
        times: usize,
    },
    /// The same, of a client of the load.
    ClientCounted {
        what: String,
        times: usize,
    },
    /// All the UDP packets that were seen on the cluster's network.
    Tapped {
        is_secure: bool,
        seen: Datagrams,
    },
    /// A fault or a healing, for whoever reads the record.
    Note {
        at: Time,
        text: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub by: Claimant,
    /// The least and the most of the events that may be in the stream, if what was said is true.
    pub stored: RangeInclusive<u64>,
    /// What was asked, and what was said.
    pub words: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Claimant {
    /// `Worker::leave`.
    Leave,
    /// The end of a Python stage's loop, after `stop()`.
    Stop,
    /// The same, in a stage that catches the errors of its writes.
    StopAfterErrors,
    ExitCode,
    /// `anabranch write --txn`, where it failed.
    FailedParticipant,
    /// `anabranch txn status`.
    Status,
    /// The counts of one of two processes that write under one name.
    SharedName,
    /// The acknowledgement of new events under numbers that are used.
    UsedNumbers,
    /// Two writers of one name that are open at once, and give each number another key.
    RacingKeys,
    /// A replay with other keys, of numbers that were never flushed.
    UnflushedNumbers,
    /// The same, of flushed numbers with many gaps.
    SpacedNumbers,
    /// The acknowledgement of numbers that earlier writers of the name have passed over.
    UnusedNumbers,
    /// The answer to a scenario's own write or commit.
    Probe,
}

/// Which rows of docs/reference/promises.md a comparison is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// T26: a balance that a stage keeps in its state is the sum of the deposits so far.
    KeyedState,
    /// K2, K4 and K9.
    Timers,
    /// C1, C2 and C6 to C10.
    Compaction,
    /// C4.
    TombstonesStay,
    /// S1 and W1 to W3, for the events of a flood.
    Floods,
    /// S11.
    LossIsReported,
    /// S15.
    SalvageKeepsTheBackup,
    /// S16.
    BuildsRefuseEachOther,
    /// U2 to U4.
    RollingUpgrades,
    /// W18.
    FailedWritersStop,
    /// X1.
    OnlyLoopback,
    /// W12 and W15.
    Generations,
    /// W20.
    Resume,
    /// T14.
    TimeoutsPause,
    /// W21.
    LargeEvents,
    /// T8, T9 and T19.
    OutcomeStands,
    /// T16.
    CommitWaitsForAll,
    /// T18.
    ScalesSpareTransactions,
    /// E6.
    ReadsAreNeverUnknown,
    /// L4.
    RacingAdministrators,
    /// L10.
    Groups,
    /// X3 and X23.
    Doors,
    /// X6.
    Revocation,
    /// X9.
    OnlyHashes,
    /// X14.
    Rotation,
    /// X15, X16 and E11.
    Quotas,
    /// X18 and X21.
    OthersAreUnharmed,
    /// O3 to O5.
    Drains,
    /// X10.
    Forgeries,
    /// O8 and Z1.
    Placement,
    /// O12.
    StoredSize,
    /// O14 and E10.
    Signals,
    /// B1 to B4: a restore and a replay of the outboxes give every deposit once.
    Restores,
    /// Q1.
    KafkaOffsets,
    /// Q13: an idempotent producer without a deadline is never told that it has failed.
    KafkaProducersGoOn,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Datagrams {
    pub to_nodes: usize,
    pub to_clients: usize,
    /// Those that the audit sent again.
    pub copies: usize,
    /// Those in which an event of the load could be read.
    pub readable: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Given {
    pub id: EventId,
    pub topic: Topic,
    pub key: Key,
    pub at: Time,
    /// `None` also for a worker that is not told its transactions.
    pub txn: Option<TxnId>,
    /// The event that a stage made this one from.
    pub source: Option<EventId>,
}

/// One read of a stream that keeps little, while nothing is being written to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remains {
    pub retention: Retention,
    /// The number of the first event after the position at which it began. `None` for the head.
    pub from: Option<u32>,
    /// The first event that has not been written.
    pub end: EventId,
    pub events: Vec<EventId>,
    /// It ended in the error that says so.
    pub truncated: bool,
    pub answered: Time,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    pub request: Request,
    pub asked: Time,
    pub answered: Time,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Write(EventId),
    Commit(TxnId),
    Abort(TxnId),
    Outcome(TxnId),
    Scale(Topic),
    /// A write to whichever stream has some name.
    WriteByName(EventId),
    Change(Setting, u64),
    /// Of a writer's name.
    Forget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Committed(CommitNumber),
    Aborted,
    Open,
    Committing,
    Forgotten,
    NotApplied,
    Refused,
    /// Also stands for no answer, when the client was killed first.
    Unknown,
}

impl From<&Error> for Answer {
    fn from(error: &Error) -> Self {
        match (error, error.kind()) {
            (Error::Aborted { .. }, _) => Self::Aborted,
            (_, ErrorKind::NotApplied) => Self::NotApplied,
            (_, ErrorKind::Refused) => Self::Refused,
            (_, ErrorKind::Unknown) => Self::Unknown,
        }
    }
}

/// Written as an array, since these are most of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SightingFields", into = "SightingFields")]
pub struct Sighting {
    pub id: EventId,
    pub key: Key,
    pub offset: Offset,
    pub commit: Option<CommitNumber>,
}

type SightingFields = (Author, u32, Key, Offset, Option<CommitNumber>);

impl From<SightingFields> for Sighting {
    fn from((author, number, key, offset, commit): SightingFields) -> Self {
        Self { id: EventId { author, number }, key, offset, commit }
    }
}

impl From<Sighting> for SightingFields {
    fn from(Sighting { id, key, offset, commit }: Sighting) -> Self {
        (id.author, id.number, key, offset, commit)
    }
}

/// Adds one file to a record's folder.
pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    origin: (Time, Instant),
    has_unreadable: AtomicBool,
}

impl Recorder {
    pub fn create(folder: &Path) -> Result<Self> {
        let start = Time(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        fs::create_dir_all(folder)?;
        let file = File::create_new(folder.join(format!("{}.jsonl", start.0)))?;
        Ok(Self {
            file: Mutex::new(BufWriter::new(file)),
            origin: (start, Instant::now()),
            has_unreadable: AtomicBool::new(false),
        })
    }

    pub fn now(&self) -> Time {
        Time(self.origin.0.0 + self.origin.1.elapsed().as_micros() as u64)
    }

    /// Whether some reader has been refused or misled, after which it is no use to wait for readers.
    pub fn has_unreadable(&self) -> bool {
        self.has_unreadable.load(Ordering::Relaxed)
    }

    pub fn add(&self, fact: Fact) {
        if matches!(fact, Fact::Unreadable { .. }) {
            self.has_unreadable.store(true, Ordering::Relaxed);
        }
        let mut line = serde_json::to_vec(&fact).expect("a fact is plain data");
        line.push(b'\n');
        if let Err(error) = self.file.lock().write_all(&line) {
            eprintln!("cannot write the record ({error}), and one with a hole would be misjudged");
            std::process::exit(1);
        }
    }

    pub fn compare<T: Debug>(&self, rule: Rule, what: &str, expected: T, found: T) {
        let [expected, found] = [expected, found].map(|value| format!("{value:?}"));
        self.add(Fact::Compared { rule, what: what.into(), expected, found });
    }

    /// Whoever would add to the record waits meanwhile, so that no line is read in part.
    pub fn read_so_far(&self, folder: &Path) -> Result<Vec<Fact>> {
        let mut file = self.file.lock();
        file.flush()?;
        read(folder)
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.file.lock().flush()?)
    }
}

/// The facts of every file in `folder`, oldest first.
pub fn read(folder: &Path) -> Result<Vec<Fact>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
    paths.sort();
    let mut facts = Vec::new();
    for path in paths {
        for line in BufReader::new(File::open(&path)?).lines() {
            facts.push(serde_json::from_str(&line?).with_context(|| format!("in {}", path.display()))?);
        }
    }
    Ok(facts)
}
