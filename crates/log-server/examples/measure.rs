//! Measures one real log server: throughput, CPU for each entry, reads of heads, and the time to restart.
//!
//! ```text
//! cargo build --release && cargo run --release --example measure -- target/release/anabranch FOLDER
//! ```
//!
//! It needs 5 GB in `FOLDER`, and removes what it wrote.

use std::collections::VecDeque;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, LedgerNumber, LogId, Lsn, OwnerEpoch};
use anabranch_platform::Env;
use anabranch_processes::Process;
use anabranch_registry::Location;
use anabranch_wire::calls::log_server::{
    Append, Entry, EntryInfo, GetReplicaStatus, LogStart, Parts, Read, SpaceClass, Stored,
};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;

const LOG: LogId = LogId::Controller;
const LEDGER: LedgerNumber = LedgerNumber(1);
const WINDOW_BYTES: usize = 16 << 20;
/// How much stays untruncated, and so how much a takeover would replay.
const BACKLOG_BYTES: usize = 250_000_000;
/// Linux counts CPU time in these.
const TICK: Duration = Duration::from_millis(10);

struct Owner {
    env: Env,
    peer: Peer,
    boot: BootId,
    next: Lsn,
}

impl Owner {
    async fn truncate(&self, lsn: Lsn) -> Result<BootId> {
        Ok(self
            .peer
            .call(&GetReplicaStatus { start: LogStart { ledger: LEDGER, lsn }, ..GetReplicaStatus::of(LOG) })
            .await?
            .identity
            .boot)
    }

    /// Sends an entry each `interval`, as far as the window allows, and truncates all but the last `keep`.
    async fn append(&mut self, count: u32, bytes: usize, interval: Duration, keep: u64) -> Result<Duration> {
        let payload = Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(bytes));
        let Entry { info, head, body } =
            Entry::new(Lsn(0), payload.slice(..bytes / 50), payload.slice(bytes / 50..));
        let (began, mut replies) = (self.env.now(), VecDeque::new());
        for sent in 0..count {
            if began + interval * sent > self.env.now() {
                self.env.sleep_until(began + interval * sent).await;
            }
            let append = Append {
                log: LOG,
                owner: OwnerEpoch(1),
                ledger: LEDGER,
                boot: self.boot,
                first: Lsn(0),
                acknowledged: Lsn(0),
                space_class: SpaceClass::Data,
                entry: EntryInfo { lsn: self.next, ..info },
            };
            self.next += 1;
            replies.push_back(self.peer.call_with(&append, &[head.clone(), body.clone()]));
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
            let (log, ledger, parts) = (LOG, LEDGER, Parts::Heads);
            let read =
                self.peer.call(&Read { log, ledger, entries: entries.clone(), parts, max_bytes: 4 << 20 });
            entries.start = read.await?.last().context("an entry is missing")?.lsn.next();
        }
        Ok(self.env.now() - began)
    }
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
    let mut registry = start(binary, "registry", folder.path(), &[])?;
    let address = registry.listening()?;
    Location::Embedded(address.clone()).connect(&env).create_cluster(ClusterId(env.secret()), None).await?;
    let flags = ["--name=measured", "--budget=8GB", &format!("--registry={address}")];
    let mut server = start(binary, "log-server", folder.path(), &flags)?;
    let settings = PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(30) };
    let peer = Peer::new(&env, server.listening()?, settings);
    let mut owner = Owner { env: env.clone(), peer, boot: BootId(0), next: Lsn(0) };
    owner.boot = owner.truncate(Lsn(0)).await?;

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
