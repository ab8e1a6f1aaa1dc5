//! A log's writer in a process of its own, which is this test program started again.
//!
//! It appends without end, and notes in a file what it has been told is acknowledged. An entry's bytes follow from
//! its writer's epoch and its number, so anyone can tell whether the log holds the right one.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anabranch_ledger::{IfMissing, Log, LogClient, LogSettings, Node, SpaceClass};
use anabranch_model::{ContainerId, LogId, Lsn, OwnerEpoch, codec};
use anabranch_platform::Env;
use anabranch_processes::{Process, wait_for};
use anabranch_registry::{Location, Registry};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const LOG: LogId = LogId::Container(ContainerId(0));
const ORDERS_VARIABLE: &str = "LOG_WRITER_ORDERS";
const TICK: Duration = Duration::from_millis(2);
const ENTRIES_PER_TICK: usize = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Orders {
    pub registry: String,
    pub epoch: OwnerEpoch,
    pub copies: usize,
    pub patience: Duration,
    pub upkeep_interval: Duration,
    pub body_bytes: Range<usize>,
    pub notes: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub tick: u64,
    pub acknowledged: Range<Lsn>,
    pub next: Lsn,
    pub is_ready: bool,
    pub has_quorum: bool,
    pub is_stopped: bool,
}

impl Orders {
    /// The head and body that this writer gives to an entry.
    pub fn entry(&self, lsn: Lsn) -> (Bytes, Bytes) {
        let mut rng = fastrand::Rng::with_seed(self.epoch.0 << 48 | lsn.0);
        let mut body = vec![0; rng.usize(self.body_bytes.clone())];
        rng.fill(&mut body);
        (codec::encode(&self.epoch).into(), body.into())
    }

    pub async fn take_over(&self, env: &Env, registry: &Registry) -> Result<Log> {
        let settings = LogSettings {
            copies: self.copies,
            rpc_timeout: self.patience,
            max_unacknowledged_bytes: 1 << 20,
            upkeep_interval: self.upkeep_interval,
            repair_after: Duration::from_millis(200),
            ..LogSettings::default()
        };
        let node = Node {
            name: "writer".parse()?,
            machine: "apart".parse()?,
            address: "apart:1".parse()?,
            zone: None,
        };
        let client = LogClient::new(env, registry, registry.cluster().await?, node, settings);
        Ok(Log::take_over(&client, LOG, self.epoch, IfMissing::Create, &|_| {}).await?)
    }

    async fn carry_out(&self) -> Result<()> {
        let env = Env::real();
        let log = self.take_over(&env, &self.registry.parse::<Location>()?.connect(&env)).await?;
        let (first, mut notes) = (log.next(), File::create(&self.notes)?);
        for tick in 0.. {
            for _ in (0..ENTRIES_PER_TICK).take_while(|_| log.is_ready()) {
                let (head, body) = self.entry(log.next());
                log.append(head, body, SpaceClass::Data);
            }
            let progress = log.progress();
            let note = Note {
                tick,
                acknowledged: first..progress.acknowledged,
                next: log.next(),
                is_ready: log.is_ready(),
                has_quorum: progress.has_quorum,
                is_stopped: progress.stopped.is_some(),
            };
            notes.write_all(format!("{}\n", serde_json::to_string(&note)?).as_bytes())?;
            env.sleep(TICK).await;
        }
        Ok(())
    }
}

/// In a process that [`Writer::start`] started, this never returns.
pub async fn become_writer_if_ordered() -> Result<()> {
    let Ok(orders) = std::env::var(ORDERS_VARIABLE) else { return Ok(()) };
    let outcome = serde_json::from_str::<Orders>(&orders)?.carry_out().await;
    eprintln!("the writer has ended: {outcome:?}");
    std::process::exit(1)
}

pub struct Writer {
    pub orders: Orders,
    pub process: Process,
}

impl Writer {
    pub fn start(orders: Orders) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["log_faults::", "--test-threads=1", "--nocapture"]).stdout(Stdio::null());
        command.env(ORDERS_VARIABLE, serde_json::to_string(&orders)?);
        Ok(Self { orders, process: Process::start(command)? })
    }

    pub fn last_note(&self) -> Option<Note> {
        let notes = fs::read_to_string(&self.orders.notes).ok()?;
        notes.lines().rev().find_map(|line| serde_json::from_str(line).ok())
    }

    pub fn wait_until(&mut self, what: &str, holds: impl Fn(&Note) -> bool) -> Result<Note> {
        wait_for(what, || match self.process.ended()? {
            Some(status) => bail!("the writer ended ({status}) before {what}"),
            None => Ok(self.last_note().filter(&holds)),
        })
    }

    /// A note that was begun after this call.
    pub fn fresh_note(&mut self) -> Result<Note> {
        let seen = self.wait_until("the takeover", |_| true)?.tick;
        self.wait_until("a fresh note", |note| note.tick > seen + 1)
    }

    /// Waits until so many entries, all appended after this call, are acknowledged.
    pub fn advance(&mut self, entries: u64) -> Result<()> {
        let goal = self.fresh_note()?.next + entries;
        let note = self.wait_until("appends", |note| note.acknowledged.end >= goal || note.is_stopped)?;
        ensure!(!note.is_stopped, "the writer stopped");
        Ok(())
    }

    /// Sees it fill its window and miss its quorum, with nothing acknowledged that was appended after this call.
    pub fn require_waiting(&mut self) -> Result<()> {
        let before = self.fresh_note()?;
        let is_stuck = |note: &Note| !note.is_ready && !note.has_quorum;
        let after =
            self.wait_until("a full window", |note| is_stuck(note) || note.acknowledged.end > before.next)?;
        ensure!(after.acknowledged.end <= before.next, "acknowledged without a quorum: {after:?}");
        ensure!(!after.is_stopped, "the writer stopped");
        Ok(())
    }
}
