//! Plain writes: a few clients append to one stream in large batches, as fast as it takes them.
//!
//! The servers are measured until they have stopped writing, so that work which they put off counts too. Only then is
//! the stream read back, and judged by the same checker as a run.

mod anabranch;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::Serialize;

pub use self::anabranch::Anabranch;
use crate::check::check;
use crate::clock::Clock;
use crate::events::{Generator, Planned};
use crate::history::{Ending, History, Moment, Reading, Sent, Store, Usage};
use crate::link::Cue;
use crate::meter::Counters;
use crate::servers::{Site, Watched};
use crate::workload::{Source, Workload};

const EVENT_BYTES: u64 = 1000;
/// So high that every event is due at once.
const EVENTS_PER_S: f64 = 1e10;
const NOTICE: Duration = Duration::from_millis(200);
/// The servers have settled once they write less than this much in this long.
const QUIET: (u64, Duration) = (1_000_000, Duration::from_secs(2));

/// A store with one empty stream.
pub trait Subject: Sync {
    /// As a client instance of its own. Returns when every event has its answer.
    fn write(&self, events: &mut dyn Iterator<Item = Planned>, clock: &Clock) -> Result<Vec<Sent>>;
    /// The whole stream, as the final reader.
    fn read(&self, clock: &Clock) -> Result<Reading>;
}

#[derive(Serialize)]
pub struct Report {
    pub pass: bool,
    store: Store,
    violations: Vec<String>,
    misses: Vec<String>,
    events_sent: usize,
    events_verified: u64,
    score: f64,
    server_cpu_s: f64,
    /// Until the last acknowledgement.
    write_s: f64,
    written_bytes_per_byte: f64,
    processes: Vec<Usage>,
}

/// About `bytes` of events. The bounds on disk and memory are those of `pipeline.toml`.
pub fn workload(bytes: u64, clients: u32) -> Result<Workload> {
    let duration_s = (bytes / EVENT_BYTES) as f64 / EVENTS_PER_S;
    let toml = format!(
        "duration_s = {duration_s}
        load = [[0, {EVENTS_PER_S}]]
        writers = {clients}
        clients = {clients}
        event_bytes = [[1, {EVENT_BYTES}, {EVENT_BYTES}]]
        stages = []
        segments = [[0, 12]]
        log_budget_mb = 4000
        memory_mb = 4000"
    );
    Workload::new(Source { toml, load_factor: 1.0, seed: None })
}

pub fn run(
    workload: &Arc<Workload>,
    store: Store,
    site: Site,
    subject: &dyn Subject,
    limit: Duration,
) -> Result<Report> {
    let pids: Vec<_> = site.nodes.iter().map(|node| node.process.id()).collect();
    let (servers, clock) = (Watched::start(workload, site), Clock::new(SystemTime::now() + NOTICE));
    servers.cue(Cue::Start { zero: clock.wall_zero });
    clock.sleep_until(Duration::ZERO);
    let sent = write(subject, workload, &clock, limit)?;
    settle(&pids);
    servers.cue(Cue::Stop);
    let ending = Ending { at: clock.now(), drained: true, parts: 1 };

    eprintln!("written; reading it back");
    let readings = vec![subject.read(&clock)?];
    let mut history = History { sent, readings, notes: servers.finish()?, ..History::default() };
    (history.notes.ending, history.notes.store) = (Some(ending), store);
    Ok(Report::new(workload, history))
}

pub fn write(
    subject: &dyn Subject,
    workload: &Arc<Workload>,
    clock: &Clock,
    limit: Duration,
) -> Result<Vec<Sent>> {
    let client = |number| {
        let mut events = Generator::new(workload.clone(), number).take_while(|_| clock.now().time() < limit);
        subject.write(&mut events, clock)
    };
    std::thread::scope(|scope| {
        let clients: Vec<_> =
            (0..workload.terminals.clients).map(|number| scope.spawn(move || client(number))).collect();
        let sent = clients.into_iter().map(|client| client.join().expect("a panic ends the process"));
        Ok(sent.collect::<Result<Vec<_>>>()?.concat())
    })
}

fn settle(pids: &[u32]) {
    let written = || pids.iter().filter_map(|pid| Counters::of(*pid)).map(|it| it.written_bytes).sum::<u64>();
    loop {
        let before = written();
        std::thread::sleep(QUIET.1);
        if written() < before + QUIET.0 {
            return;
        }
    }
}

impl Report {
    fn new(workload: &Workload, history: History) -> Self {
        let verdict = check(workload, &history);
        let (violations, History { sent, notes, .. }) = (verdict.findings.violations(), history);
        let server_cpu_s = notes.processes.iter().map(Usage::cpu_s).sum();
        let written_bytes: u64 = notes.processes.iter().map(|usage| usage.written_bytes).sum();
        Self {
            pass: violations.is_empty() && notes.mishaps.is_empty(),
            store: notes.store,
            violations,
            misses: notes.mishaps,
            events_sent: sent.len(),
            events_verified: verdict.events_verified,
            score: verdict.events_verified as f64 / server_cpu_s,
            server_cpu_s,
            write_s: sent.iter().map(|sent| sent.answered).max().unwrap_or(Moment(0)).seconds(),
            written_bytes_per_byte: written_bytes as f64 / (sent.len() as u64 * EVENT_BYTES) as f64,
            processes: notes.processes,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            events_verified, events_sent, write_s, score, server_cpu_s, written_bytes_per_byte, ..
        } = self;
        let events_per_s = *events_sent as f64 / write_s;
        writeln!(
            f,
            "events      {events_verified} of {events_sent} verified, in {write_s:.1} s: {events_per_s:.0} a second"
        )?;
        writeln!(
            f,
            "score       {score:.0} (servers {server_cpu_s:.1} CPU s; {written_bytes_per_byte:.2} written for each byte)"
        )?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION   {violation}"))?;
        self.misses.iter().try_for_each(|miss| writeln!(f, "MISS        {miss}"))?;
        f.write_str(if self.pass { "PASS" } else { "FAIL" })
    }
}
