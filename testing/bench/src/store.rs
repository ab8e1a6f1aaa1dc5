//! The store under test, as its public client shows it.
//!
//! This is the only module that names the client. Workloads, events, histories, the checker and the report know nothing
//! of it.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

pub use anabranch_client::{
    Ack, Address, Batch, Client, Credentials, Cut, Error, ErrorKind, KeyRange, PendingCommit, Position,
    ReadOptions, Reader, Result, ScalePlan, Secret, Segment, Start, Status, Step, StoredEvent, Stream,
    StreamMap, Transaction, Worker, Writer,
};
use anabranch_client::{
    Autoscale, CommitMode, Grant, Principal, Retention, Right, Settings, StreamSettings, Timestamp,
    WorkerOptions,
};
use anabranch_platform::Env;

use crate::clock::Clock;
use crate::history::Answer;
use crate::workload::{Mode, Workload};

/// Longer than any run.
const NEVER: Duration = Duration::from_secs(1 << 20);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A status asks every node, so a large cluster is looked at less often.
const HOSTS_PER_LOOK: u32 = 10;

/// What a client needs to connect.
#[derive(Clone)]
pub struct Entrance {
    pub hosts: Vec<Address>,
    pub credentials: Option<Credentials>,
}

/// A new instance of the client library. It outlasts any outage, since the director is what keeps time.
pub async fn connect(env: &Env, Entrance { hosts, credentials }: &Entrance) -> Result<Client> {
    let settings = Settings { credentials: credentials.clone(), call_deadline: None, ..Settings::default() };
    Client::connect_with(env, hosts, settings).await
}

/// It has every right, but its calls are checked as any other token's are.
pub async fn create_token(client: &Client) -> Result<Secret> {
    let grants = vec![Grant { right: Right::Admin, prefix: String::new() }];
    client.create_token(Principal { client: "bench".parse()?, grants }).await
}

/// Segments are placed as they are created, so every host must have come first. Among many, some host is nearly always
/// sick for a while, so they need not all serve at one moment.
pub async fn wait_for_hosts(client: &Client, workload: &Workload) -> Result<()> {
    let mut have_served = BTreeSet::new();
    loop {
        let hosts = client.status().await?.hosts.into_iter();
        have_served.extend(hosts.filter(|it| it.up && !it.containers.is_empty()).map(|it| it.name));
        if have_served.len() >= workload.hosts as usize {
            return Ok(());
        }
        tokio::time::sleep(LOOK_EVERY * workload.hosts.div_ceil(HOSTS_PER_LOOK)).await;
    }
}

pub async fn create(client: &Client, workload: &Workload, stream: u32) -> Result<Stream> {
    let audit = workload.stages.audit.filter(|_| stream == workload.audit_stream());
    // A stage writes a whole commit of the stage before it at once. Only stream 0 is held to `react_s`.
    let bursts_every = workload
        .stages
        .rows
        .iter()
        .take(stream.saturating_sub(1) as usize)
        .map(|row| row.commit_every)
        .max()
        .unwrap_or_default();
    let autoscale = workload.autoscale.filter(|_| audit.is_none()).map(|autoscale| Autoscale {
        min_segments: autoscale.min_segments,
        max_segments: autoscale.max_segments,
        events_per_s: autoscale.events_per_s,
        react_s: (autoscale.react.max(bursts_every * 3 / 2).as_secs() as u32).min(Autoscale::MAX_REACT_S),
    });
    let settings =
        StreamSettings { retention: Retention { age: workload.retention, bytes: None }, autoscale };
    let segments = audit.map_or(workload.segments[0].1, |audit| audit.segments);
    client.create_stream(&name(stream), segments, settings).await
}

pub async fn open(client: &Client, stream: u32) -> Result<Stream> {
    client.stream(&name(stream)).await
}

/// Joins a stage's group as `worker`, in place of any earlier life of it.
pub async fn join(
    input: &Stream,
    workload: &Workload,
    stage: u32,
    worker: u32,
    clock: &Clock,
) -> Result<Worker> {
    let row = workload.stage(stage);
    // The client would draw a phase itself, but not from the workload's seed.
    let phase = if row.mode == Mode::Worker { workload.chance("phase", [worker.into(), 0]) } else { 0.0 };
    let zero = clock.wall_zero.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let defaults = WorkerOptions::default();
    let options = WorkerOptions {
        name: Some(format!("worker-{worker}")),
        commit_every: row.commit_every,
        mode: match row.mode {
            Mode::Worker => CommitMode::Worker,
            Mode::Aligned => CommitMode::Aligned,
            Mode::Stage => CommitMode::Stage,
        },
        origin: Some(Timestamp(0) + zero + row.commit_every.mul_f64(phase)),
        transaction_timeout: workload.stages.txn_timeout,
        idle_commit_every: if workload.retention.is_some() { defaults.idle_commit_every } else { NEVER },
        ..defaults
    };
    input.worker(&format!("stage-{stage}"), options).await
}

pub fn answer<T>(result: &Result<T>) -> Answer {
    match result.as_ref().map_err(Error::kind) {
        Ok(_) => Answer::Ok,
        Err(ErrorKind::Refused | ErrorKind::NotApplied) => Answer::Refused,
        Err(ErrorKind::Unknown) => Answer::Unknown,
    }
}

fn name(stream: u32) -> String {
    format!("stream-{stream}")
}
