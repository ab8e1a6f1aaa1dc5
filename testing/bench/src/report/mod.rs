//! Judges a history against its workload's limits, and reports on it. `testing/bench/README.md` lists the keys.

mod bounds;
mod faults;
mod samples;
#[cfg(test)]
mod tests;

use std::fmt;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;

use self::faults::Happened;
use self::samples::{Kind, Sampler, Samples, Second, millis};
use crate::check::{Txn, Verdict};
use crate::history::{Ending, History, Program, Shape, Store, Takeover, Usage};
use crate::workload::Workload;

#[derive(Debug, Serialize)]
pub struct Report {
    pub pass: bool,
    pub violations: Vec<String>,
    pub misses: Vec<String>,
    pub store: Store,
    pub not_counted: &'static [&'static str],
    pub seed: u64,
    pub load_factor: f64,
    pub drained: bool,
    /// From time 0 to the end of the drain.
    pub run_s: f64,
    pub events_sent: usize,
    pub events_verified: u64,
    pub score: f64,
    pub server_cpu_s: f64,
    pub client_cpu_s: f64,
    /// The share of events that the benchmark itself offered over a millisecond late.
    pub generator_late_share: f64,
    #[serde(flatten)]
    pub latencies: Latencies,
    pub catchup_s: Vec<Option<f64>>,
    pub transactions_committed: usize,
    pub transactions_not_committed: usize,
    pub widest_commit_segments: u32,
    pub commits_across_scale: usize,
    pub faults: Vec<Happened>,
    pub takeovers: usize,
    pub peak_log_mb: f64,
    pub peak_memory_mb: f64,
    pub registry_requests_per_s: f64,
    /// Zero unless separate machines have counted them.
    pub cross_zone_bytes_per_byte: f64,
    pub storage_requests_per_gb: f64,
    pub log_bytes_per_byte: f64,
    pub long_term_bytes_per_byte: f64,
    pub processes: Vec<Usage>,
    pub timeline: Timeline,
}

#[derive(Debug, Serialize)]
pub struct Latencies {
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
    pub ack_p999_ms: f64,
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    pub read_p99_ms: f64,
    pub end_to_end_p99_ms: f64,
    pub stall_s: f64,
    pub commit_stall_s: f64,
    pub ack_samples: usize,
    pub commit_samples: usize,
    pub read_samples: usize,
    pub end_to_end_samples: usize,
}

/// For profiling. The latencies have an entry for each second.
#[derive(Debug, Serialize)]
pub struct Timeline {
    pub ack: Vec<Second>,
    pub commit: Vec<Second>,
    pub read: Vec<Second>,
    pub end_to_end: Vec<Second>,
    /// How many events were acknowledged in each second, and how many reached the final reader.
    pub acknowledged: Vec<usize>,
    pub delivered: Vec<usize>,
    pub segments: Vec<(f64, u32, u32)>,
    pub takeovers: Vec<(f64, String)>,
}

impl Report {
    pub fn new(workload: &Workload, history: &History, verdict: &Verdict) -> Self {
        let notes = &history.notes;
        let Ending { at: end, drained, .. } = notes.ending.expect("a whole history has an ending");
        let faults = faults::happened(workload, notes);
        let unstarted = faults.iter().zip(1..).filter(|(fault, _)| fault.is_none());
        let mut misses: Vec<_> =
            unstarted.map(|(_, number)| format!("fault {number} never started")).collect();
        let faults: Vec<_> = faults.into_iter().flatten().collect();

        let sampler =
            Sampler { workload, history, transactions: &verdict.transactions, faults: &faults, end };
        let kinds = [Kind::Ack, Kind::Commit, Kind::Read, Kind::EndToEnd];
        let samples: Vec<_> = kinds.par_iter().map(|kind| sampler.samples(*kind)).collect();
        let samples: [Samples; 4] = samples.try_into().ok().expect("there are four kinds");
        let catchups = bounds::catchup_times(workload, history);

        let committed = || verdict.transactions.iter().filter(|txn| txn.committed);
        let server_cpu_s = notes.processes.iter().map(Usage::cpu_s).sum();
        let event_bytes: u64 = history.sent.iter().map(|sent| u64::from(sent.bytes)).sum();
        let written_per_byte = |program| {
            let processes = notes.processes.iter().filter(|usage| usage.program == program);
            ratio(processes.map(|usage| usage.written_bytes).sum::<u64>() as f64, event_bytes as f64)
        };
        let mut report = Self {
            pass: false,
            violations: verdict.findings.violations(),
            misses: Vec::new(),
            store: notes.store,
            not_counted: notes.store.not_counted(),
            seed: workload.seed,
            load_factor: workload.source.load_factor,
            drained,
            run_s: end.seconds(),
            events_sent: history.sent.len(),
            events_verified: verdict.events_verified,
            score: ratio(verdict.events_verified as f64, server_cpu_s),
            server_cpu_s,
            client_cpu_s: notes.client_cpu_s,
            generator_late_share: ratio(notes.late_events as f64, history.sent.len() as f64),
            latencies: Latencies::new(&samples),
            catchup_s: catchups.iter().map(|took| took.map(|took| took.as_secs_f64())).collect(),
            transactions_committed: committed().count(),
            transactions_not_committed: verdict.transactions.len() - committed().count(),
            widest_commit_segments: verdict.widest_commit_segments,
            commits_across_scale: committed().filter(|txn| spans_a_scale(txn, &notes.shapes)).count(),
            faults,
            takeovers: notes.takeovers.len(),
            peak_log_mb: notes.peak_log_bytes as f64 / 1e6,
            peak_memory_mb: notes.peak_memory_bytes as f64 / 1e6,
            registry_requests_per_s: ratio(notes.registry_requests as f64, end.seconds()),
            cross_zone_bytes_per_byte: ratio(notes.cross_zone_bytes as f64, event_bytes as f64),
            storage_requests_per_gb: ratio(notes.storage_requests as f64, event_bytes as f64 / 1e9),
            log_bytes_per_byte: written_per_byte(Program::LogServer),
            // A host writes to a disk only into the drafts of a file store on its own machine.
            long_term_bytes_per_byte: written_per_byte(Program::FileStore) + written_per_byte(Program::Host),
            processes: notes.processes.clone(),
            timeline: Timeline::new(samples, &notes.shapes, &notes.takeovers),
        };
        misses.extend((!drained).then(|| format!("the pipeline had not drained at {} s", end.seconds())));
        misses.extend(report.over_limits(workload));
        misses.extend(bounds::segments(workload, &notes.shapes, &report.faults));
        misses.extend(bounds::autoscale(workload, &notes.shapes));
        misses.extend(bounds::catchups(workload, &catchups));
        misses.extend(verdict.findings.misses());
        misses.extend(notes.mishaps.iter().cloned());
        report.pass = misses.is_empty() && report.violations.is_empty();
        Self { misses, ..report }
    }

    fn over_limits(&self, workload: &Workload) -> Vec<String> {
        let (limits, measured) = (workload.limits, &self.latencies);
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        let log_budget_bytes = workload.log_budget_bytes.filter(|_| !self.store.is_kafka());
        let rows = [
            ("ack_p99_ms", measured.ack_p99_ms, limits.ack_p99.map(millis)),
            ("ack_p999_ms", measured.ack_p999_ms, limits.ack_p999.map(millis)),
            ("commit_p99_ms", measured.commit_p99_ms, limits.commit_p99.map(millis)),
            ("read_p99_ms", measured.read_p99_ms, limits.read_p99.map(millis)),
            ("end_to_end_p99_ms", measured.end_to_end_p99_ms, limits.end_to_end_p99.map(millis)),
            ("stall_s", measured.stall_s, limits.stall.map(seconds)),
            ("commit_stall_s", measured.commit_stall_s, limits.commit_stall.map(seconds)),
            ("log_budget_mb", self.peak_log_mb, log_budget_bytes.map(megabytes)),
            ("memory_mb", self.peak_memory_mb, workload.memory_bytes.map(megabytes)),
        ];
        let over = |(key, value, limit): (&str, f64, Option<f64>)| {
            limit.filter(|limit| value > *limit).map(|limit| format!("{key}: {value} is over {limit}"))
        };
        rows.into_iter().filter_map(over).collect()
    }
}

impl Latencies {
    fn new([ack, commit, read, end_to_end]: &[Samples; 4]) -> Self {
        Self {
            ack_p50_ms: millis(ack.counted.per_mille(500)),
            ack_p99_ms: millis(ack.counted.per_mille(990)),
            ack_p999_ms: millis(ack.counted.per_mille(999)),
            commit_p50_ms: millis(commit.counted.per_mille(500)),
            commit_p99_ms: millis(commit.counted.per_mille(990)),
            read_p99_ms: millis(read.counted.per_mille(990)),
            end_to_end_p99_ms: millis(end_to_end.counted.per_mille(990)),
            stall_s: seconds(ack.longest.max(commit.longest)),
            commit_stall_s: seconds(commit.longest),
            ack_samples: ack.counted.count(),
            commit_samples: commit.counted.count(),
            read_samples: read.counted.count(),
            end_to_end_samples: end_to_end.counted.count(),
        }
    }
}

impl Timeline {
    fn new(samples: [Samples; 4], shapes: &[Shape], takeovers: &[Takeover]) -> Self {
        let [(ack, acknowledged), (commit, _), (read, _), (end_to_end, delivered)] =
            samples.map(|samples| (samples.timeline, samples.ended));
        let segments =
            shapes.iter().map(|shape| (shape.at.seconds(), shape.stream, shape.segments)).collect();
        let takeover =
            |Takeover { at, log, from, to }: &Takeover| (at.seconds(), format!("{log}: {from} to {to}"));
        Self {
            ack,
            commit,
            read,
            end_to_end,
            acknowledged,
            delivered,
            segments,
            takeovers: takeovers.iter().map(takeover).collect(),
        }
    }
}

/// Whether its output stream entered a new epoch while it was open.
fn spans_a_scale(txn: &Txn, shapes: &[Shape]) -> bool {
    let spans = |shape: &Shape| {
        txn.attempts.iter().any(|a| a.stage == shape.stream && (a.began..=a.answered).contains(&shape.at))
    };
    shapes.iter().any(spans)
}

fn ratio(amount: f64, per: f64) -> f64 {
    if per > 0.0 { amount / per } else { 0.0 }
}

fn seconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e6
}

/// The short summary.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Latencies { ack_p50_ms, ack_p99_ms, ack_p999_ms, commit_p99_ms, stall_s, .. } = self.latencies;
        let Latencies { read_p99_ms, end_to_end_p99_ms, commit_stall_s, .. } = self.latencies;
        let Self { events_verified, events_sent, run_s, score, server_cpu_s, client_cpu_s, .. } = self;
        let Self { transactions_committed, widest_commit_segments, commits_across_scale, takeovers, .. } =
            self;
        let Self { peak_log_mb, peak_memory_mb, log_bytes_per_byte, long_term_bytes_per_byte, .. } = self;
        writeln!(f, "events      {events_verified} of {events_sent} verified, in {run_s:.1} s")?;
        writeln!(f, "score       {score:.0} (servers {server_cpu_s:.1} CPU s, clients {client_cpu_s:.1})")?;
        writeln!(
            f,
            "ack         p50 {ack_p50_ms} ms, p99 {ack_p99_ms}, p99.9 {ack_p999_ms}; stall {stall_s} s, of a commit {commit_stall_s}"
        )?;
        writeln!(
            f,
            "p99         commit {commit_p99_ms} ms, read {read_p99_ms}, end to end {end_to_end_p99_ms}"
        )?;
        write!(f, "commits     {transactions_committed}, {commits_across_scale} across a scale, ")?;
        writeln!(f, "the widest to {widest_commit_segments} segments; {takeovers} takeovers")?;
        write!(
            f,
            "peaks       log {peak_log_mb:.0} MB, memory {peak_memory_mb:.0} MB; written for each byte: "
        )?;
        writeln!(f, "{log_bytes_per_byte:.2} to logs, {long_term_bytes_per_byte:.2} long-term")?;
        let (registry, storage) = (self.registry_requests_per_s, self.storage_requests_per_gb);
        writeln!(
            f,
            "requests    {registry:.0} a second to the registry, {storage:.0} for each GB to storage"
        )?;
        if self.cross_zone_bytes_per_byte > 0.0 {
            writeln!(
                f,
                "zones       {:.2} bytes between storage machines of different zones for each byte",
                self.cross_zone_bytes_per_byte
            )?;
        }
        for Happened { action, targets, at_s, undone_s, .. } in &self.faults {
            let whom =
                if targets.len() > 4 { format!("{} targets", targets.len()) } else { targets.join(", ") };
            writeln!(f, "fault       {action:?} of {whom} from {at_s:.3} to {undone_s:.3} s")?;
        }
        self.not_counted.iter().try_for_each(|what| writeln!(f, "not counted {what}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION   {violation}"))?;
        self.misses.iter().try_for_each(|miss| writeln!(f, "MISS        {miss}"))?;
        f.write_str(if self.pass { "PASS" } else { "FAIL" })
    }
}
