//! One log on three servers, against fio writing three synced files on the same disk: `make bench-log`.
//!
//! The two take turns, so that a noisy machine slows both. A round ends when all three servers have all of it. It
//! is then read back and checked, untimed, and is truncated bit by bit during the next. Set TMPDIR to choose the disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anabranch_ledger::{IfMissing, Log, LogClient, LogSettings, Parts, SpaceClass};
use anabranch_model::{ContainerId, LogId, Lsn, OwnerEpoch};
use anabranch_platform::Env;
use anabranch_processes::{Flags, Launcher, Node, Port, Role};
use anabranch_registry::records::LogRecord;
use anabranch_registry::{Location, Registry};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOG: LogId = LogId::Container(ContainerId(0));
const COPIES: usize = 3;
const ROUND_BYTES: usize = 1 << 30;
/// The first rounds allocate the files that later ones reuse.
const WARM_UPS: usize = 2;
const ROUNDS: usize = 7;
const ENTRY_BYTES: usize = 512 << 10;
/// Less than the lag at which a copy is given up.
const IN_FLIGHT_BYTES: u64 = 24 << 20;
const TRUNCATE_EVERY: u64 = 128;
const TICK: Duration = Duration::from_millis(1);
const LIGHT_TICKS: u32 = 5000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (env, folder) = (Env::real(), TempDir::new()?);
    let (nodes, _ports) = start_nodes(folder.path())?;
    let registry = Location::Embedded(nodes[0].address.clone()).connect(&env);
    let (name, machine, address) = ("bench".parse()?, "bench".parse()?, "bench:1".parse()?);
    let owner = anabranch_ledger::Node { name, machine, address, zone: None };
    let client = LogClient::new(&env, &registry, registry.cluster().await?, owner, LogSettings::default());
    let log = Log::take_over(&client, LOG, OwnerEpoch(1), IfMissing::Create, &|_| {}).await?;

    let (mut fio_rates, mut log_rates) = (Vec::new(), Vec::new());
    for round in 0..WARM_UPS + ROUNDS {
        let path = folder.path().to_owned();
        let fio_rate = tokio::task::spawn_blocking(move || fio(&path)).await??;
        let (first, ledger) = (log.next(), open_ledger(&env, &registry).await?);
        let log_rate = write_round(&env, &log).await?;
        let kept_its_servers = open_ledger(&env, &registry).await? == ledger;
        check(&log, first..log.next(), ENTRY_BYTES).await?;
        let counts = round >= WARM_UPS && kept_its_servers;
        let remark = if counts {
            ""
        } else if kept_its_servers {
            " (warm-up)"
        } else {
            " (rolled: not counted)"
        };
        println!("round {round}: fio {:.0} MB/s, log {:.0} MB/s{remark}", fio_rate / 1e6, log_rate / 1e6);
        fio_rates.extend(counts.then_some(fio_rate));
        log_rates.extend(counts.then_some(log_rate));
    }
    ensure!(log_rates.len() > ROUNDS / 2, "the log kept losing a server");
    let (fio_rate, log_rate) = (quantile(&mut fio_rates, 0.5), quantile(&mut log_rates, 0.5));
    let entry_bytes = (log_rate / 10.0 * TICK.as_secs_f64()) as usize;
    let first = log.next();
    let mut latencies_ms = write_lightly(&env, &log, entry_bytes).await?;
    check(&log, first..log.next(), entry_bytes).await?;

    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| quantile(&mut latencies_ms, share));
    println!(
        "median for each of three copies: fio {:.0} MB/s, log {:.0} MB/s",
        fio_rate / 1e6,
        log_rate / 1e6
    );
    println!("latency at a tenth of that: p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms");
    println!("log / fio: {:.0}% (target: 70%)", 100.0 * log_rate / fio_rate);
    Ok(())
}

/// The registry, then the log servers.
fn start_nodes(folder: &Path) -> Result<(Vec<Node>, Vec<Port>)> {
    let ports = (0..=COPIES).map(|_| Port::reserve()).collect::<Result<Vec<_>>>()?;
    let launcher = Launcher {
        binary: env!("CARGO_BIN_EXE_anabranch").into(),
        folder: folder.into(),
        registry: ports[0].address().to_string(),
        long_term: String::new(),
        flags: Flags::from([(Role::LogServer, vec![format!("--budget={}", 4 * ROUND_BYTES)])]),
        zones: 1,
        port_as_group: false,
    };
    let mut nodes = Vec::new();
    for (index, port) in ports.iter().enumerate() {
        let role = if index == 0 { Role::Registry } else { Role::LogServer };
        nodes.push(launcher.start(role, index, port.address())?);
        nodes[index].wait_until_serving()?;
    }
    launcher.init(&["--share-storage"])?;
    Ok((nodes, ports))
}

/// Bytes a second to each file.
fn fio(folder: &Path) -> Result<f64> {
    let mut command = Command::new("fio");
    command.current_dir(folder).args(["--name=fio", "--rw=write", "--bs=1M", "--direct=1", "--fdatasync=1"]);
    command.args([format!("--numjobs={COPIES}"), format!("--size={ROUND_BYTES}")]);
    command.args(["--fallocate=native", "--group_reporting", "--output-format=json"]);
    let output = command.output().context("fio must be installed")?;
    ensure!(output.status.success(), "fio failed: {}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    Ok(report["jobs"][0]["write"]["bw_bytes"].as_f64().context("fio gave no bandwidth")? / COPIES as f64)
}

/// Waits until the log has all its copies, and gives the ledger's number.
async fn open_ledger(env: &Env, registry: &Registry) -> Result<u64> {
    loop {
        let record = registry.get_patiently::<LogRecord>(&LOG).await?.context("the log has no record")?.value;
        match record.ledgers.last() {
            Some(ledger) if ledger.members.len() == COPIES => return Ok(ledger.number.0),
            _ => env.sleep(100 * TICK).await,
        }
    }
}

/// Different for every entry, and incompressible.
fn body(lsn: Lsn, bytes: usize) -> Bytes {
    let mut body = vec![0; bytes];
    fastrand::Rng::with_seed(lsn.0).fill(&mut body);
    body.into()
}

/// Gives bytes a second.
async fn write_round(env: &Env, log: &Log) -> Result<f64> {
    let (began, first, entries) = (env.now(), log.next(), (ROUND_BYTES / ENTRY_BYTES) as u64);
    for done in 1..=entries {
        while log.kept_bytes() > IN_FLIGHT_BYTES {
            env.sleep(TICK).await;
        }
        log.ready().await?;
        log.append(Bytes::new(), body(log.next(), ENTRY_BYTES), SpaceClass::Data);
        if done % TRUNCATE_EVERY == 0 {
            let start = Lsn((first.0 + done).saturating_sub(entries));
            log.truncate(start, start);
        }
        tokio::task::yield_now().await;
    }
    while log.kept_bytes() > 0 {
        env.sleep(TICK).await;
    }
    Ok(ROUND_BYTES as f64 / (env.now() - began).as_secs_f64())
}

/// Appends one entry each tick, whether or not earlier ones are acknowledged. Gives their latencies in ms.
async fn write_lightly(env: &Env, log: &Log, entry_bytes: usize) -> Result<Vec<f64>> {
    let (began, mut sent, mut in_flight, mut latencies_ms) = (env.now(), 0, VecDeque::new(), Vec::new());
    while latencies_ms.len() < LIGHT_TICKS as usize {
        let oldest = in_flight.front().map_or(log.next(), |(lsn, _)| *lsn);
        tokio::select! {
            biased;
            acknowledged = log.acknowledgement(oldest) => {
                acknowledged?;
                latencies_ms.extend(in_flight.pop_front().map(|(_, at)| env.now().duration_since(at).as_secs_f64() * 1e3));
            }
            () = env.sleep_until(began + TICK * sent), if sent < LIGHT_TICKS => {
                let (body, at) = (body(log.next(), entry_bytes), env.now());
                in_flight.push_back((log.append(Bytes::new(), body, SpaceClass::Data), at));
                sent += 1;
            }
        }
    }
    Ok(latencies_ms)
}

async fn check(log: &Log, mut entries: Range<Lsn>, entry_bytes: usize) -> Result<()> {
    while !entries.is_empty() {
        for entry in log.reader().read(entries.clone(), Parts::Whole).await? {
            ensure!(entry.body == body(entries.start, entry_bytes), "entry {} is wrong", entries.start);
            entries.start += 1;
        }
    }
    Ok(())
}

fn quantile(samples: &mut [f64], share: f64) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[(samples.len() as f64 * share) as usize]
}
