//! What a node tells those who watch it.
//!
//! Only timings and uncommon events are recorded as they happen. All else is read from the node's own state when
//! someone asks, so it costs nothing until then, and cannot drift from the truth.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::Latencies;
use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub enum Timing {
    /// From when a writer's events first reach a host to their acknowledgement.
    Acknowledgement,
    /// The same for a transaction's events, which may be deferred on purpose.
    TransactionWrite,
    /// From a commit request's arrival at the controller to its outcome.
    Commit,
    /// From a commit's decision to its last merge.
    Merge,
    /// One synced write of a log server's journal.
    Sync,
}

type Examiner = Box<dyn Fn() -> Option<HealthReport> + Send>;
type Readings = Box<dyn Fn() -> Vec<Reading> + Send>;

#[derive(Default)]
pub struct Metrics {
    counts: Mutex<BTreeMap<&'static str, u64>>,
    timings: [Mutex<Latencies>; Timing::Sync as usize + 1],
    registry_requests: AtomicU64,
    examiner: Mutex<Option<Examiner>>,
    other_readings: Mutex<Option<Readings>>,
}

impl Metrics {
    pub(crate) fn count(&self, event: &'static str) {
        *self.counts.lock().entry(event).or_default() += 1;
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.counts.lock().clone()
    }

    pub fn count_registry_request(&self) {
        self.registry_requests.fetch_add(1, Relaxed);
    }

    pub fn registry_requests(&self) -> u64 {
        self.registry_requests.load(Relaxed)
    }

    pub fn time(&self, timing: Timing, took: Duration) {
        self.timings[timing as usize].lock().note(took);
    }

    pub fn latencies(&self, timing: Timing) -> Latencies {
        self.timings[timing as usize].lock().clone()
    }

    /// `examine` must hold the node only weakly, since the node holds this.
    pub fn examine_with(&self, examine: impl Fn() -> Option<HealthReport> + Send + 'static) {
        *self.examiner.lock() = Some(Box::new(examine));
    }

    /// For a part of the process that is beside the node, such as a Kafka listener. `read` must hold that only weakly.
    pub fn read_also(&self, read: impl Fn() -> Vec<Reading> + Send + 'static) {
        *self.other_readings.lock() = Some(Box::new(read));
    }

    /// For a role that is ready once it listens, and tells only how many requests it has had. Gives what counts one.
    pub fn report_requests(&self) -> impl Fn() + use<> {
        let count = Arc::new(Mutex::new(0_u64));
        let reported = count.clone();
        self.examine_with(move || {
            Some(HealthReport {
                readings: vec![Metric::REQUESTS_SERVED.is(*reported.lock())],
                ..HealthReport::default()
            })
        });
        move || *count.lock() += 1
    }

    pub fn examine(&self) -> HealthReport {
        let health_report = self.examiner.lock().as_ref().and_then(|examine| examine());
        let mut report = health_report.unwrap_or_else(|| HealthReport {
            obstacles: vec!["it is starting, or waiting for the registry".into()],
            ..HealthReport::default()
        });
        report.readings.extend(self.other_readings.lock().iter().flat_map(|read| read()));
        report
    }
}

#[derive(Default)]
pub struct HealthReport {
    /// Why the node cannot do its job at present. With none, it is ready.
    pub obstacles: Vec<String>,
    /// What else is wrong, though it can do its job.
    pub warnings: Vec<String>,
    pub readings: Vec<Reading>,
}

/// A counter if its name ends in `_total`, and otherwise a gauge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Metric {
    pub name: &'static str,
    pub help: &'static str,
}

pub struct Reading {
    pub metric: Metric,
    pub label: Option<(&'static str, String)>,
    pub value: u64,
}

impl Metric {
    pub const LEADING: Self = Self::new("controller_leading", "1 on the controller that leads");
    const REQUESTS_SERVED: Self = Self::new("requests_served_total", "Requests that this server has had");
    /// Hosts and controllers both own logs, so both give this.
    pub const RECOVERY_WAITING: Self =
        Self::new("recovery_waiting", "1 while the takeover of a log waits for something. /readyz says what");

    pub const fn new(name: &'static str, help: &'static str) -> Self {
        Self { name, help }
    }

    pub fn is(self, value: impl Into<u64>) -> Reading {
        Reading { metric: self, label: None, value: value.into() }
    }
}

impl Reading {
    #[must_use]
    pub fn of(self, label: &'static str, subject: impl Display) -> Self {
        Self { label: Some((label, subject.to_string())), ..self }
    }
}
