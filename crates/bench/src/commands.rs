//! The subcommands. Each tells whether what it judged has passed.

use std::ffi::OsString;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anabranch_platform::Env;
use anabranch_processes::Process;
use anabranch_tls::{CA_FILE, CA_VARIABLE, TOKEN_VARIABLE};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser};
use serde::Serialize;
use tokio::net::TcpListener;

use crate::check::check;
use crate::director::{self, Venue};
use crate::floor;
use crate::history::{History, Part, Store};
#[cfg(feature = "kafka")]
use crate::kafka;
use crate::load::{self, Share, block_on};
use crate::plain;
use crate::report::Report;
use crate::scratch;
use crate::servers::{self, Machines, Registry, Site};
use crate::store::{self, Address, Credentials, Entrance};
use crate::workload::{Source, Workload};

#[cfg(not(feature = "kafka"))]
const NO_KAFKA: &str = "this build has no Kafka client; `make build-kafka` makes one that has";

/// Runs the exactly-once pipeline against real processes, with faults, and checks every event.
///
/// Exits with 0 for a pass, 1 for a miss, and 2 where it could not run.
#[derive(Parser)]
#[command(name = "anabranch-bench", version)]
pub enum Command {
    /// Runs a workload on this machine
    Run(Run),
    /// Judges a recorded history against the promises
    Check {
        #[arg(value_name = "HISTORY_DIR")]
        history: PathBuf,
    },
    /// Measures what it costs only to move a workload's bytes through sockets and synced files
    Floor(Floor),
    /// Measures plain writes of 1 KB events in large batches, as fast as the store takes them
    Plain(Plain),
    /// Runs three Kafka brokers for another benchmark: prints their addresses, and ends when stdin does
    #[cfg(feature = "kafka")]
    Brokers(StoreArgs),
    #[command(hide = true)]
    FloorServer { folder: PathBuf },
    /// For a run on many machines: runs one storage machine's servers, and their faults
    Servers(Servers),
    /// For a run on many machines: runs one client machine's share of the load. The first also directs the run
    Load(Load),
    /// Merges the histories of a run's parts, and judges them as one
    Merge {
        /// Folders that hold the parts, at any depth
        #[arg(required = true, value_name = "HISTORY_DIR")]
        histories: Vec<PathBuf>,

        /// Where to write the report, in place of stdout
        #[arg(long, value_name = "FILE.json")]
        report: Option<PathBuf>,
    },
}

#[derive(Args)]
struct WorkloadArgs {
    #[arg(value_name = "WORKLOAD.toml")]
    workload: PathBuf,

    /// Multiplies the rates in `load` and `autoscale`
    #[arg(long, default_value = "1", value_name = "F")]
    load_factor: f64,

    /// Overrides the workload's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

#[derive(Args)]
struct SiteArgs {
    /// Where the servers keep their data, in a folder that is deleted afterwards. By default, the temporary folder
    #[arg(long)]
    dir: Option<PathBuf>,

    #[arg(long, value_enum, default_value_t)]
    registry: Registry,
}

#[derive(Args)]
pub struct StoreArgs {
    #[arg(long, value_enum, default_value_t)]
    store: Store,

    /// Overrides a line of crates/bench/kafka/settings.properties, or adds one
    #[cfg(feature = "kafka")]
    #[arg(long, value_name = "KEY=VALUE")]
    kafka_set: Vec<String>,
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    workload: WorkloadArgs,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,

    /// Where to keep the history, and the servers' logs
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,

    /// Secures the cluster: TLS on every connection, and a token that each call is checked against
    #[arg(long)]
    tls: bool,

    #[command(flatten)]
    site: SiteArgs,

    #[command(flatten)]
    store: StoreArgs,
}

#[derive(Args)]
pub struct Plain {
    /// The writing stops after this long,
    #[arg(long, default_value = "15")]
    seconds: u64,

    /// or at about this many megabytes. The servers need up to four times as much disk
    #[arg(long, default_value = "5000")]
    mb: u32,

    #[arg(long, default_value = "4")]
    clients: u32,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,

    #[command(flatten)]
    site: SiteArgs,

    #[command(flatten)]
    store: StoreArgs,
}

#[derive(Args)]
pub struct Floor {
    #[command(flatten)]
    workload: WorkloadArgs,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,

    /// Where to write the bytes, in a folder that is deleted afterwards. By default, the temporary folder
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Args)]
struct PartArgs {
    #[command(flatten)]
    workload: WorkloadArgs,

    /// Which machine of its kind this is, from 0
    #[arg(long)]
    index: u32,

    /// Where the first load part listens
    #[arg(long, value_name = "HOST:PORT")]
    director: Address,

    /// Where to put this part's history, in a folder named for the part
    #[arg(long, value_name = "DIR")]
    history: PathBuf,
}

#[derive(Args)]
pub struct Servers {
    #[command(flatten)]
    part: PartArgs,

    #[command(flatten)]
    machines: Machines,

    #[command(flatten)]
    site: SiteArgs,
}

#[derive(Args)]
pub struct Load {
    #[command(flatten)]
    part: PartArgs,

    /// Hosts for clients to start from. Each listens on its machine's first port
    #[arg(long, value_delimiter = ',', required = true, value_name = "HOST:PORT,...")]
    hosts: Vec<Address>,

    /// Among how many the load is shared. By default, `client_machines`
    #[arg(long)]
    parts: Option<u32>,

    /// For the first part: the earliest time 0, in seconds since 1970. By default, as soon as all are ready
    #[arg(long, default_value = "0", value_name = "SECONDS")]
    start_at: u64,
}

impl Command {
    pub fn run(self) -> Result<bool> {
        match self {
            Self::Run(run) => run.run(),
            Self::Floor(floor) => floor.run().map(|()| true),
            Self::Plain(plain) => plain.run(),
            #[cfg(feature = "kafka")]
            Self::Brokers(StoreArgs { store, kafka_set }) => {
                let settings = kafka::Settings::new(store, &kafka_set)?;
                kafka::lend_brokers(settings, &scratch::create(&std::env::temp_dir())?).map(|()| true)
            }
            Self::FloorServer { folder } => floor::server::run(&folder).map(|()| true),
            Self::Servers(servers) => servers.run().map(|()| true),
            Self::Load(load) => load.run().map(|()| true),
            Self::Merge { histories, report } => {
                let (workload, history) = History::load(&histories)?;
                judge(&workload, &history, report.as_deref())
            }
            Self::Check { history } => {
                let (workload, history) = History::load(&[history])?;
                let verdict = check(&workload, &history);
                let (violations, sent) = (verdict.findings.violations(), history.sent.len() as u64);
                violations.iter().for_each(|violation| println!("VIOLATION {violation}"));
                println!("{} of {sent} events verified", verdict.events_verified);
                Ok(violations.is_empty() && verdict.events_verified == sent)
            }
        }
    }
}

impl WorkloadArgs {
    fn read(&self) -> Result<Arc<Workload>> {
        let read = || {
            let toml = fs::read_to_string(&self.workload)?;
            Workload::new(Source { toml, load_factor: self.load_factor, seed: self.seed })
        };
        read().map(Arc::new).with_context(|| format!("cannot use {}", self.workload.display()))
    }
}

impl SiteArgs {
    fn folder(&self) -> Result<PathBuf> {
        scratch::create(&self.dir.clone().unwrap_or_else(std::env::temp_dir))
    }
}

impl Run {
    fn run(self) -> Result<bool> {
        let workload = self.workload.read()?;
        ensure!(
            workload.client_machines == 0,
            "client_machines > 0 needs `servers`, `load` and `merge`; see --help"
        );
        ensure!(!self.tls || self.store.store == Store::Anabranch, "--tls is only for Anabranch");
        let history = match self.store.store {
            Store::Anabranch => self.on_anabranch(&workload)?,
            #[cfg(feature = "kafka")]
            _ => self.on_kafka(&workload)?,
            #[cfg(not(feature = "kafka"))]
            _ => bail!(NO_KAFKA),
        };
        scratch::sweep();
        if let Some(folder) = &self.history {
            history
                .save(&workload, folder)
                .with_context(|| format!("cannot write to {}", folder.display()))?;
        }
        judge(&workload, &history, self.report.as_deref())
    }

    #[cfg(feature = "kafka")]
    fn on_kafka(&self, workload: &Arc<Workload>) -> Result<History> {
        raise_file_limit()?;
        let (StoreArgs { store, kafka_set }, folder) = (&self.store, self.site.folder()?);
        let history = kafka::run(workload, kafka::Settings::new(*store, kafka_set)?, &folder);
        if let Some(destination) = self.history.as_ref().filter(|_| folder.join("logs").exists()) {
            keep_logs(&folder, destination)?;
        }
        let mut history = history?;
        history.notes.store = *store;
        Ok(history)
    }

    fn on_anabranch(&self, workload: &Arc<Workload>) -> Result<History> {
        // One process may not have enough sockets for all the clients.
        let parts = load::sockets(workload).div_ceil(raise_file_limit()? * 4 / 5) as u32;
        let folder = self.site.folder()?;
        let site = Site::whole(workload, &folder, self.site.registry, self.tls)?;
        let (entrance, variables) = admit_load(&site)?;

        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let address: Address = listener.local_addr()?.to_string().parse()?;
        let helpers =
            (1..parts).map(|index| self.helper(Share { index, parts }, &entrance.hosts, &address, &folder));
        let helpers = helpers.map(|command| {
            let mut command = command?;
            command.envs(variables.clone());
            Process::start(command)
        });
        let helpers = helpers.collect::<Result<Vec<_>>>()?;
        let (for_servers, at) = (workload.clone(), address.clone());
        let servers = Job::start("servers", async move || {
            servers::run(&for_servers, Part::Servers(0), site, &at).await
        });
        let outcome = lead(
            workload,
            Share { index: 0, parts },
            entrance,
            &address,
            listener,
            1,
            SystemTime::UNIX_EPOCH,
        );
        let notes = servers.finish();
        if let Some(history) = &self.history {
            keep_logs(&folder, history)?;
        }
        let (mut history, notes) = match (outcome, notes) {
            (Err(first), Err(second)) => bail!("{first:#}; {second:#}"),
            (history, notes) => (history?, notes?),
        };
        history.notes.absorb(notes);
        for (mut helper, index) in helpers.into_iter().zip(1..) {
            ensure!(helper.wait()?.success(), "a part of the load failed");
            history.absorb(History::load_part(&folder.join(Part::Load(index).to_string()))?.1);
        }
        Ok(history)
    }

    fn helper(
        &self,
        share: Share,
        hosts: &[Address],
        director: &Address,
        folder: &Path,
    ) -> Result<std::process::Command> {
        let WorkloadArgs { workload, load_factor, seed } = &self.workload;
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command
            .arg("load")
            .arg(workload)
            .arg("--history")
            .arg(folder)
            .args(seed.map(|seed| format!("--seed={seed}")));
        command.args([format!("--load-factor={load_factor}"), format!("--director={director}")]);
        command.args([format!("--index={}", share.index), format!("--parts={}", share.parts)]);
        command.arg(format!("--hosts={}", servers::list(hosts)));
        Ok(command)
    }
}

/// Gives the load a token, if the site needs one, and the variables that pass it to another process.
fn admit_load(site: &Site) -> Result<(Entrance, Vec<(&'static str, OsString)>)> {
    let entrance = site.entrance();
    let Some((certs, folder)) = &site.certs else { return Ok((entrance, Vec::new())) };
    let token =
        block_on(async { Ok(store::create_token(&store::connect(&Env::real(), &entrance).await?).await?) })?;
    let variables = vec![(CA_VARIABLE, folder.join(CA_FILE).into()), (TOKEN_VARIABLE, token.reveal().into())];
    Ok((Entrance { credentials: Some(certs.credentials_for(token)), ..entrance }, variables))
}

impl Plain {
    fn run(self) -> Result<bool> {
        let workload = Arc::new(plain::workload(u64::from(self.mb) * 1_000_000, self.clients)?);
        let (store, folder, limit) =
            (self.store.store, self.site.folder()?, Duration::from_secs(self.seconds));
        let report = match store {
            Store::Anabranch => {
                let (site, subject) = plain::Anabranch::start(&workload, self.site.registry, &folder)?;
                plain::run(&workload, store, site, &subject, limit)?
            }
            #[cfg(feature = "kafka")]
            _ => {
                let settings = kafka::Settings::new(store, &self.store.kafka_set)?;
                let (site, subject) = kafka::Plain::start(&workload, settings, &folder)?;
                plain::run(&workload, store, site, &subject, limit)?
            }
            #[cfg(not(feature = "kafka"))]
            _ => bail!(NO_KAFKA),
        };
        publish(&report, self.report.as_deref()).map(|()| report.pass)
    }
}

impl Floor {
    fn run(self) -> Result<()> {
        let workload = self.workload.read()?;
        ensure!(workload.client_machines == 0, "the floor is for one machine");
        raise_file_limit()?;
        let folder = scratch::create(&self.dir.unwrap_or_else(std::env::temp_dir))?;
        publish(&floor::Floor::measure(&workload, &folder)?, self.report.as_deref())
    }
}

impl Servers {
    fn run(self) -> Result<()> {
        let PartArgs { workload, index, director, history } = self.part;
        let (workload, folder, part) = (workload.read()?, self.site.folder()?, Part::Servers(index));
        let site = Site::one_of(&self.machines, index as usize, &workload, &folder, self.site.registry)?;
        let notes = block_on(servers::run(&workload, part, site, &director));
        let destination = history.join(part.to_string());
        keep_logs(&folder, &destination)?;
        History { notes: notes?, ..History::default() }.save(&workload, &destination)
    }
}

impl Load {
    fn run(self) -> Result<()> {
        let PartArgs { workload, index, director, history: folder } = self.part;
        let workload = workload.read()?;
        let entrance = Entrance { hosts: self.hosts, credentials: Credentials::from_environment()? };
        let share = Share { index, parts: self.parts.unwrap_or(workload.client_machines) };
        ensure!(
            index < share.parts,
            "--index must be below the number of load parts, which is {}",
            share.parts
        );
        let sockets = load::sockets(&workload) / u64::from(share.parts);
        ensure!(
            sockets < raise_file_limit()?,
            "each part needs about {sockets} open files; use more --parts"
        );
        let history = if index == 0 {
            let listener = std::net::TcpListener::bind(director.as_str());
            let listener = listener.with_context(|| format!("cannot listen on {director}"))?;
            let not_before = SystemTime::UNIX_EPOCH + Duration::from_secs(self.start_at);
            lead(&workload, share, entrance, &director, listener, workload.hosts, not_before)?
        } else {
            block_on(load::run(workload.clone(), share, entrance, &director))?
        };
        history.save(&workload, &folder.join(Part::Load(index).to_string()))
    }
}

/// Runs the first share of the load, and the director beside it.
fn lead(
    workload: &Arc<Workload>,
    share: Share,
    entrance: Entrance,
    address: &Address,
    listener: std::net::TcpListener,
    machines: u32,
    not_before: SystemTime,
) -> Result<History> {
    let (for_load, its_entrance, at) = (workload.clone(), entrance.clone(), address.clone());
    let load = Job::start("load", async move || load::run(for_load, share, its_entrance, &at).await);
    let parts = (0..machines).map(Part::Servers).chain((0..share.parts).map(Part::Load)).collect();
    listener.set_nonblocking(true)?;
    let venue = Venue { workload, entrance: &entrance, parts, not_before };
    let notes = block_on(async { director::run(TcpListener::from_std(listener)?, venue).await });
    match (load.finish(), notes) {
        (Err(first), Err(second)) => bail!("{second:#}; {first:#}"),
        (history, notes) => {
            let mut history = history?;
            history.notes.absorb(notes?);
            Ok(history)
        }
    }
}

/// A part that runs on a thread of this process.
struct Job<T>(std::thread::JoinHandle<Result<T>>);

impl<T: Send + 'static> Job<T> {
    fn start(name: &str, work: impl AsyncFnOnce() -> Result<T> + Send + 'static) -> Self {
        Self(
            std::thread::Builder::new()
                .name(name.into())
                .spawn(|| block_on(work()))
                .expect("a thread can be started"),
        )
    }

    fn finish(self) -> Result<T> {
        self.0.join().expect("a panic ends the process")
    }
}

fn raise_file_limit() -> Result<u64> {
    rlimit::increase_nofile_limit(1 << 20).context("cannot raise the limit on open files")
}

fn keep_logs(folder: &Path, history: &Path) -> Result<()> {
    let destination = history.join("logs");
    fs::create_dir_all(&destination).with_context(|| format!("cannot create {}", destination.display()))?;
    for log in fs::read_dir(folder.join("logs"))? {
        let log = log?;
        fs::copy(log.path(), destination.join(log.file_name()))?;
    }
    Ok(())
}

fn judge(workload: &Workload, history: &History, path: Option<&Path>) -> Result<bool> {
    let report = Report::new(workload, history, &check(workload, history));
    publish(&report, path).map(|()| report.pass)
}

/// The summary comes last, so that it is what the end of the output shows.
fn publish(report: &(impl Serialize + Display), path: Option<&Path>) -> Result<()> {
    let json = serde_json::to_string(report)? + "\n";
    match path {
        Some(path) => fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?,
        None => print!("{json}"),
    }
    eprintln!("{report}");
    Ok(())
}
