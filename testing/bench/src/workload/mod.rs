//! A workload: one run's load, faults and limits. `testing/bench/workloads.md` defines the format.
//!
//! Holding a [`Workload`] proves that every value in it can be honoured.

mod fault;
mod numbers;
mod parse;
mod rate;
#[cfg(test)]
mod tests;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

pub use fault::{Action, Fault, Grace, Role, Trigger};
pub use rate::Rate;
use serde::{Deserialize, Serialize};

use crate::history::EventId;

pub const CONTROLLERS: u32 = 3;

/// All that a workload is made from. Every part of a run must be given the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub toml: String,
    pub load_factor: f64,
    /// Overrides the file's.
    pub seed: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub source: Source,
    pub seed: u64,
    pub duration: Duration,
    pub hosts: u32,
    pub client_machines: u32,
    /// Host i is in zone i mod this.
    pub zones: u32,
    pub log_budget_bytes: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub retention: Option<Duration>,
    pub terminals: Terminals,
    pub stages: Stages,
    pub segments: Vec<(Duration, u32)>,
    pub autoscale: Option<Autoscale>,
    pub tail_readers: u32,
    pub catchups: Vec<Catchup>,
    pub faults: Vec<Fault>,
    pub limits: Limits,
}

#[derive(Clone, Debug)]
pub struct Terminals {
    /// With the load factor applied.
    pub rate: Rate,
    pub burst: Option<Burst>,
    pub writers: u32,
    pub clients: u32,
    /// The clients connect only at time 0.
    pub cold_start: bool,
    pub writer_life: Option<Duration>,
    pub accounts: u64,
    pub zipf: f64,
    pub hot: Vec<Hot>,
    /// Weights, and the sizes that they stand for.
    pub event_bytes: Vec<(f64, RangeInclusive<u32>)>,
    pub direct_share: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Burst {
    pub period: Duration,
    pub width: Duration,
    pub share: f64,
}

#[derive(Clone, Debug)]
pub struct Hot {
    pub span: Range<Duration>,
    pub accounts: u64,
    pub share: f64,
    pub drift: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct Stages {
    pub rows: Vec<Stage>,
    pub audit: Option<Audit>,
    pub abort_share: f64,
    pub abandon_share: f64,
    pub state: bool,
    pub txn_timeout: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Stage {
    pub workers: u32,
    pub commit_every: Duration,
    pub mode: Mode,
    pub rekey: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Worker,
    Aligned,
    Stage,
}

#[derive(Clone, Copy, Debug)]
pub struct Audit {
    pub share: f64,
    pub segments: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Autoscale {
    pub min_segments: u32,
    pub max_segments: u32,
    /// With the load factor applied.
    pub events_per_s: f64,
    pub react: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Catchup {
    pub start: Duration,
    pub stream: u32,
    pub within: Duration,
}

/// A limit that is `None` is reported but not enforced.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub ack_p99: Option<Duration>,
    pub ack_p999: Option<Duration>,
    pub commit_p99: Option<Duration>,
    pub read_p99: Option<Duration>,
    pub end_to_end_p99: Option<Duration>,
    pub stall: Option<Duration>,
    pub commit_stall: Option<Duration>,
    pub recover: Duration,
}

impl Terminals {
    pub fn mean_event_bytes(&self) -> f64 {
        let sizes = &self.event_bytes;
        let weighted =
            sizes.iter().map(|(weight, bytes)| weight * f64::from(bytes.start() + bytes.end()) / 2.0);
        weighted.sum::<f64>() / sizes.iter().map(|row| row.0).sum::<f64>()
    }
}

impl Workload {
    /// The stream that the final reader tails. It is also the number of stages.
    pub fn last_stream(&self) -> u32 {
        self.stages.rows.len() as u32
    }

    pub fn audit_stream(&self) -> u32 {
        self.last_stream() + 1
    }

    /// Every stream, with the audit stream last if there is one.
    pub fn streams(&self) -> Range<u32> {
        0..self.audit_stream() + u32::from(self.stages.audit.is_some())
    }

    /// Stages are numbered from 1.
    pub fn stage(&self, number: u32) -> Stage {
        self.stages.rows[number as usize - 1]
    }

    /// Workers are numbered from 0, on through all the stages.
    pub fn workers_of(&self, stage: u32) -> Range<u32> {
        let first = (1..stage).map(|earlier| self.stage(earlier).workers).sum();
        first..first + self.stage(stage).workers
    }

    pub fn workers(&self) -> u32 {
        self.stages.rows.iter().map(|stage| stage.workers).sum()
    }

    pub fn drain_deadline(&self) -> Duration {
        let commits: Duration = self.stages.rows.iter().map(|stage| stage.commit_every).sum();
        self.duration + Duration::from_secs(60) + 2 * commits
    }

    /// Whether `stage` writes an audit record for `event`.
    pub fn audits(&self, stage: u32, event: EventId) -> bool {
        self.stages
            .audit
            .is_some_and(|audit| self.chance("audit", [stage.into(), event.0.into()]) < audit.share)
    }

    /// A random number that depends only on the seed, its purpose and `about`, so that every machine draws the same.
    pub fn draw(&self, purpose: &str, about: [u64; 2]) -> u64 {
        let purpose = xxhash_rust::xxh3::xxh3_64_with_seed(purpose.as_bytes(), self.seed);
        let about = u128::from(about[0]) << 64 | u128::from(about[1]);
        xxhash_rust::xxh3::xxh3_64_with_seed(&about.to_le_bytes(), purpose)
    }

    /// As [`Workload::draw`], from 0 up to but not including 1.
    pub fn chance(&self, purpose: &str, about: [u64; 2]) -> f64 {
        (self.draw(purpose, about) >> 11) as f64 / (1u64 << 53) as f64
    }
}
