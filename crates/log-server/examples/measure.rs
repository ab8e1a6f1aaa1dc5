//! Measures one real log server under TLS: many logs on a common beat, throughput, CPU for each entry, reads of heads, and the time to restart.
//!
//! ```text
//! cargo build --release && cargo run --release --example measure -- target/release/anabranch FOLDER
//! ```
//!
//! It needs 5 GB in `FOLDER`, and removes what it wrote.

use std::collections::VecDeque;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, ClusterId, ContainerId, LedgerNumber, LogId, Lsn, OwnerEpoch};
use anabranch_platform::Env;
use anabranch_processes::Process;
use anabranch_registry::Location;
use anabranch_tls::{Authority, NodeCerts};
use anabranch_wire::calls::log_server::{
    Append, Entry, EntryInfo, GetReplicaStatus, LogStart, Parts, Read, SpaceClass, Stored,
};
use anabranch_wire::rpc::{Peer, PeerSettings, Reply};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;

const BEAT: Duration = Duration::from_millis(10);
const BEATS: u32 = 500;
const HOSTS: usize = 3;
const LEDGER: LedgerNumber = LedgerNumber(1);
const WINDOW_BYTES: usize = 16 << 20;
/// How much stays untruncated, and so how much a takeover would replay.
const BACKLOG_BYTES: usize = 250_000_000;
/// Linux counts CPU time in these.
const TICK: Duration = Duration::from_millis(10);

struct Owner {
    env: Env,
    peer: Peer,
    log: LogId,
    boot: BootId,
    next: Lsn,
}

impl Owner {
    fn truncation(&self, lsn: Lsn) -> GetReplicaStatus {
        GetReplicaStatus { start: LogStart { ledger: LEDGER, lsn }, ..GetReplicaStatus::of(self.log) }
    }

    async fn truncate(&self, lsn: Lsn) -> Result<BootId> {
        Ok(self.peer.call(&self.truncation(lsn)).await?.identity.boot)
    }

    fn send(&mut self, Entry { info, head, body }: &Entry) -> Reply<Append> {
        let append = Append {
            log: self.log,
            owner: OwnerEpoch(1),
            ledger: LEDGER,
            boot: self.boot,
            first: Lsn(0),
            acknowledged: Lsn(0),
            space_class: SpaceClass::Data,
            entry: EntryInfo { lsn: self.next, ..*info },
        };
        self.next += 1;
        self.peer.call_with(&append, &[head.clone(), body.clone()])
    }

    /// Sends an entry on each beat, and keeps a second's worth. Gives how long after its beat each was durable.
    async fn keep_the_beat(mut self, entry: &Entry, began: Instant) -> Result<Vec<Duration>> {
        let mut waits = Vec::new();
        for beat in 0..BEATS {
            let (env, due) = (self.env.clone(), began + BEAT * beat);
            env.sleep_exactly_until(due).await;
            let reply = self.send(entry);
            waits.push(self.env.spawn(async move {
                ensure!(matches!(reply.await?.0, Stored::Durable(_)), "an entry was refused");
                Ok(env.now() - due)
            }));
            if beat % 100 == 99 {
                drop(self.peer.call(&self.truncation(Lsn(self.next.0 - 100))));
            }
        }
        let waits = try_join_all(waits).await?;
        self.truncate(self.next).await.map(|_| waits)
    }

    /// Sends an entry each `interval`, as far as the window allows, and truncates all but the last `keep`.
    async fn append(&mut self, count: u32, bytes: usize, interval: Duration, keep: u64) -> Result<Duration> {
        let (entry, began, mut replies) = (random_entry(bytes), self.env.now(), VecDeque::new());
        for sent in 0..count {
            if began + interval * sent > self.env.now() {
                self.env.sleep_until(began + interval * sent).await;
            }
            replies.push_back(self.send(&entry));
            let window = if sent + 1 == count { 0 } else { WINDOW_BYTES / bytes };
            for reply in replies.drain(..replies.len().saturating_sub(window)) {
                let (stored, _) = reply.await?;
                ensure!(matches!(stored, Stored::Durable(_)), "the server answered {stored:?}");
            }
            if sent % 100 == 0 {
                self.truncate(Lsn(self.next.0.saturating_sub(keep))).await?;
            }
        }
        Ok(self.env.now() - began)
    }

    async fn read_heads(&self, count: u64) -> Result<Duration> {
        let (began, mut entries) = (self.env.now(), Lsn(self.next.0 - count)..self.next);
        while !entries.is_empty() {
            let (log, ledger, parts) = (self.log, LEDGER, Parts::Heads);
            let read =
                self.peer.call(&Read { log, ledger, entries: entries.clone(), parts, max_bytes: 4 << 20 });
            entries.start = read.await?.last().context("an entry is missing")?.lsn.next();
        }
        Ok(self.env.now() - began)
    }
}

fn random_entry(bytes: usize) -> Entry {
    let payload = Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(bytes));
    Entry::new(Lsn(0), payload.slice(..bytes / 50), payload.slice(bytes / 50..))
}

/// User and system time.
fn cpu(process: &Process) -> Result<[Duration; 2]> {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", process.id()))?;
    let fields: Vec<_> = stat.split(' ').collect();
    Ok([TICK * fields[13].parse()?, TICK * fields[14].parse()?])
}

fn start(binary: &str, role: &str, folder: &Path, flags: &[&str]) -> Result<Process> {
    let mut command = Command::new(binary);
    command.args([role, "--log=warn", "--data-dir"]).arg(folder.join(role)).args(flags);
    Process::start_node(command)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, binary, folder] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("give the path of anabranch, and a folder on the disk to measure");
    };
    let (env, folder) = (Env::real(), tempfile::tempdir_in(folder)?);
    let certs = Authority::open(folder.path())?.issue(&["127.0.0.1"])?;
    let (env, certs) = (env.with_tls(Some(NodeCerts::load(&certs)?)), format!("--certs={}", certs.display()));
    let mut registry = start(binary, "registry", folder.path(), &[&certs])?;
    let address = registry.listening()?;
    Location::Embedded(address.clone()).connect(&env).create_cluster(ClusterId(env.secret()), None).await?;
    let flags = ["--name=measured", "--budget=8GB", &certs, &format!("--registry={address}")];
    let mut server = start(binary, "log-server", folder.path(), &flags)?;
    let settings = PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(30) };
    let address = server.listening()?;
    let peers = [(); HOSTS].map(|()| Peer::new(&env, address.clone(), settings));
    let mut owner = Owner {
        env: env.clone(),
        peer: peers[0].clone(),
        log: LogId::Controller,
        boot: BootId(0),
        next: Lsn(0),
    };
    owner.boot = owner.truncate(Lsn(0)).await?;

    let mut containers = (0..).map(|it| LogId::Container(ContainerId(it)));
    for (logs, megabytes_per_s) in [(6, 40), (6, 100), (6, 300), (48, 300), (48, 600)] {
        let (entry, before, began) =
            (random_entry(megabytes_per_s * 10_000 / logs), cpu(&server)?, env.now());
        let owners = containers.by_ref().zip(peers.iter().cloned().cycle()).take(logs);
        let owners = owners.map(|(log, peer)| Owner { env: env.clone(), peer, log, ..owner });
        let mut waits = try_join_all(owners.map(|it| it.keep_the_beat(&entry, began))).await?.concat();
        waits.sort();
        let used = cpu(&server)?.iter().sum::<Duration>() - before.iter().sum::<Duration>();
        let (cores, [p50, p99]) =
            (used.div_duration_f64(BEAT * BEATS), [50, 99].map(|it| waits[waits.len() * it / 100]));
        println!(
            "{logs} logs, {megabytes_per_s} MB/s: {cores:.2} cores, durable after {p50:.1?}, p99 {p99:.1?}"
        );
    }

    let millisecond = Duration::from_millis(1);
    let loads =
        [(1 << 20, Duration::ZERO), (300_000, millisecond), (100_000, millisecond), (10_000, millisecond)];
    for (bytes, interval) in loads {
        let (count, keep, before) = (4000, (BACKLOG_BYTES / bytes) as u64, cpu(&server)?);
        let took = owner.append(count, bytes, interval, keep).await?.as_secs_f64();
        let after = cpu(&server)?;
        let [user, system] = [0, 1].map(|kind| (after[kind] - before[kind]) / count);
        let (rate, megabytes) = (f64::from(count) / took, bytes as f64 / 1e6);
        println!(
            "{bytes} bytes: {rate:.0}/s, {:.0} MB/s, {user:?} user and {system:?} system each",
            rate * megabytes
        );
        owner.append(keep as u32, bytes, Duration::ZERO, keep).await?;
        println!("  the heads of {keep}: {:?}", owner.read_heads(keep).await?);
    }

    owner.append(400_000, 10_000, Duration::ZERO, u64::MAX).await?;
    let began = env.now();
    server.restart()?;
    server.listening()?;
    println!("a restart with 400,000 more entries of 10,000 bytes: {:?}", env.now() - began);
    Ok(())
}
