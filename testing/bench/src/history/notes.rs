//! The small part of a history: all that is not recorded event by event.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::Moment;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    /// Whose notes these are.
    pub parts: Vec<Part>,
    pub store: Store,
    /// The director's.
    pub ending: Option<Ending>,
    pub cuts: Vec<Cut>,
    pub shapes: Vec<Shape>,
    pub takeovers: Vec<Takeover>,
    pub hits: Vec<Hit>,
    /// Faults, and the time of the commit or scale that set each off.
    pub triggers: Vec<(usize, Moment)>,
    pub processes: Vec<Usage>,
    pub peak_log_bytes: u64,
    pub peak_memory_bytes: u64,
    pub client_cpu_s: f64,
    #[serde(default)]
    pub registry_requests: u64,
    #[serde(default)]
    pub storage_requests: u64,
    /// Sent to storage machines of other zones, apart from long-term storage. Only separate machines count them.
    #[serde(default)]
    pub cross_zone_bytes: u64,
    /// Terminal events that the benchmark itself offered over a millisecond late.
    pub late_events: u64,
    /// What went wrong that no other record shows, such as a server that ended by itself.
    pub mishaps: Vec<String>,
}

impl Notes {
    pub fn absorb(&mut self, other: Self) {
        self.parts.extend(other.parts);
        self.store = self.store.max(other.store);
        self.ending = self.ending.or(other.ending);
        self.cuts.extend(other.cuts);
        self.shapes.extend(other.shapes);
        self.takeovers.extend(other.takeovers);
        self.hits.extend(other.hits);
        self.triggers.extend(other.triggers);
        self.processes.extend(other.processes);
        self.peak_log_bytes = self.peak_log_bytes.max(other.peak_log_bytes);
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
        self.client_cpu_s += other.client_cpu_s;
        self.registry_requests += other.registry_requests;
        self.storage_requests += other.storage_requests;
        self.cross_zone_bytes += other.cross_zone_bytes;
        self.late_events += other.late_events;
        self.mishaps.extend(other.mishaps);
    }
}

/// What was under test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Store {
    #[default]
    Anabranch,
    /// Through its Kafka listeners, with the clients and the settings that Kafka gets.
    AnabranchAsKafka,
    /// Syncs every write before it is acknowledged.
    Kafka,
    KafkaNoFsync,
}

impl Store {
    /// Whether the servers are Kafka's brokers.
    pub fn is_kafka(self) -> bool {
        matches!(self, Self::Kafka | Self::KafkaNoFsync)
    }

    /// What it does not promise, and is therefore not held to.
    pub fn not_counted(self) -> &'static [&'static str] {
        const KAFKA: &[&str] = &[
            "fsync: what is acknowledged may be only in memory",
            "transactions are not unbroken within a partition, nor in one order, and no cuts are taken",
            "writers have no identities of their own: each client instance is one idempotent producer",
            "log_budget_mb: there is no long-term storage, so the logs keep everything",
        ];
        match self {
            Self::Anabranch => &[],
            Self::AnabranchAsKafka => &KAFKA[1..3],
            Self::Kafka => &KAFKA[1..],
            Self::KafkaNoFsync => KAFKA,
        }
    }
}

/// A run is made of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// The servers of one machine, and their faults.
    Servers(u32),
    /// A share of the terminals, workers and readers.
    Load(u32),
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Servers(index) => write!(f, "servers-{index}"),
            Self::Load(index) => write!(f, "load-{index}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    /// The end of the drain.
    pub at: Moment,
    pub drained: bool,
    /// How many parts the run had.
    pub parts: u32,
}

/// A cut of every stream, taken during the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub at: Moment,
    pub answered: Moment,
    /// For each stream, its segments and the offsets in them.
    pub streams: Vec<Vec<(u32, u64)>>,
}

/// A stream was seen in a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub at: Moment,
    pub stream: u32,
    pub segments: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Takeover {
    pub at: Moment,
    pub log: String,
    pub from: String,
    pub to: String,
}

/// What a fault can hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Owner(u32),
    Log(u32),
    Controller(u32),
    LongTerm,
    Client(u32),
    Worker(u32),
    Etcd(u32),
}

/// One fault on one target, as whoever carried it out saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// Its index in the workload.
    pub fault: usize,
    pub target: Target,
    pub name: String,
    pub pid: Option<u32>,
    pub start: Moment,
    pub undone: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    Registry,
    FileStore,
    LogServer,
    Host,
    Controller,
}

/// What a server used from time 0 to the end of the drain, in all its lives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub name: String,
    pub program: Program,
    pub user_s: f64,
    pub system_s: f64,
    pub written_bytes: u64,
}

impl Usage {
    pub fn cpu_s(&self) -> f64 {
        self.user_s + self.system_s
    }
}
