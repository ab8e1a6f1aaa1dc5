//! Scripted faults that a storm would not combine, or would heal too soon. Each runs on a cluster of its own, so
//! that one broken promise hides no other. The load, the record and the checker are those of a storm.

mod builds;
mod commands;
mod commits;
mod crowds;
mod disks;
mod etcd;
mod hostile;
mod identity;
mod lasting;
mod probe;
mod restores;
mod rig;
mod security;
mod storage;
mod upgrade;
mod zones;

use std::collections::{BTreeMap, VecDeque};
use std::env;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anabranch_processes::Process;
use anyhow::{Context, Result};
use clap::ValueEnum;

use self::rig::{Rig, Stalled};
use crate::cluster::{self, Cluster, Setup, Shape, Volume};
use crate::extras::Extras;
use crate::load::{Load, Mix};
use crate::storm::Storm;
use crate::{check, record};

/// The crate's README says what each does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    OldDiskAndPause,
    EmptyDiskAndPause,
    DamagedDiskAndPause,
    EmptyFolders,
    UnmountedStorage,
    EmptyFileStore,
    OldStorage,
    ShortReads,
    StaleRegistry,
    Stranger,
    RestoredCopy,
    Applications,
    FrozenStandbys,
    LongOutage,
    LostHost,
    LostLogServer,
    LastHostsApart,
    SlowRegistry,
    HostWithoutRegistry,
    LeaderWithoutRegistry,
    StaleTakeover,
    UnwitnessedStaleRegistry,
    AcceptedStaleRegistry,
    RunningCopy,
    SharedStorage,
    UsedNumbers,
    Contracts,
    LateAppends,
    LostRelay,
    LostPiece,
    ChangingLeaders,
    NoController,
    HostCannotWriteRegistry,
    LeaderCannotWriteRegistry,
    Drains,
    Doors,
    Revocation,
    HostileClient,
    PowerCuts,
    FailingDisks,
    Commands,
    MovedDisks,
    LostMachines,
    RestoredRegistry,
    Tampering,
    TotalPowerCuts,
    FiveCopies,
    ManyHosts,
    S3,
    Minio,
    CommitWithoutHosts,
    LoweredBudget,
    WideCommits,
    FailedWriters,
    ManyWriters,
    SmallAppends,
    LargeEvent,
    LateLogServer,
    OtherBuild,
    RollingUpgrade,
    RoughUpgrade,
    ExposedNodes,
    LostZones,
    OldEtcdDisks,
    ForkedEtcd,
}

use Scenario::*;

impl Scenario {
    fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }

    /// How many it runs at once.
    fn clusters(self) -> usize {
        if matches!(self, Stranger | RestoredCopy | RunningCopy | SharedStorage) { 2 } else { 1 }
    }

    fn can_run_with(self, security: Security) -> bool {
        match self {
            Doors | Revocation | HostileClient | Tampering => security == Security::On,
            // The proxy must be able to tell a write from a read.
            HostCannotWriteRegistry | LeaderCannotWriteRegistry => security == Security::Off,
            ExposedNodes => security == Security::Off,
            _ => true,
        }
    }

    fn shape(self, is_secure: bool) -> Shape {
        let (hosts, log_servers, setup) = match self {
            UnmountedStorage | OldStorage | ShortReads | RestoredCopy | RunningCopy | SharedStorage
            | LostPiece | Commands => (3, 3, Setup::Folder),
            // Two logs leave at least three servers idle.
            StaleRegistry | StaleTakeover => (1, 9, Setup::NoTiering),
            UnwitnessedStaleRegistry => (1, 6, Setup::NoTiering),
            AcceptedStaleRegistry => (3, 3, Setup::NoTiering),
            NoController => (3, 3, Setup::NoTiering),
            PowerCuts | FailingDisks => (3, 3, Setup::Volumes),
            TotalPowerCuts => (3, 3, Setup::AllVolumes),
            FiveCopies | OldEtcdDisks | ForkedEtcd => (3, 5, Setup::Usual),
            ManyHosts => (12, 7, Setup::Usual),
            S3 => (3, 3, Setup::S3),
            Minio => (3, 3, Setup::Minio),
            // Enough for the largest event. Its journal's files are still small enough for the usual budget.
            LoweredBudget => (3, 3, Setup::Budget(64)),
            WideCommits | ManyWriters => (3, 3, Setup::Budget(256)),
            RollingUpgrade | RoughUpgrade => (4, 4, Setup::Budget(256)),
            SmallAppends => (1, 3, Setup::Budget(256)),
            LateLogServer => (3, 3, Setup::LateLogServer),
            LostZones => (6, 6, Setup::Zones),
            LostMachines => (3, 6, Setup::SharedMachines),
            ChangingLeaders => (3, 3, Setup::BelievesRestarted),
            LateAppends => (3, 3, Setup::ShortMemory),
            // With one host each, two clusters place their segments alike.
            Stranger => (1, 3, Setup::Usual),
            SlowRegistry | HostCannotWriteRegistry | LeaderCannotWriteRegistry => {
                (3, 3, Setup::ProxiedRegistry)
            }
            _ => (3, 3, Setup::Usual),
        };
        let copies = if self == FiveCopies { 5 } else { 3 };
        let (marks_for_s, containers, threads, serves_kafka) = (3600, 1, 1, false);
        Shape {
            hosts,
            log_servers,
            copies,
            marks_for_s,
            is_secure,
            containers,
            threads,
            serves_kafka,
            reboots: false,
            setup,
        }
    }

    fn mix(self) -> Mix {
        match self {
            OldDiskAndPause | EmptyDiskAndPause | DamagedDiskAndPause | EmptyFolders => Mix::Quiet,
            StaleRegistry | Stranger | RestoredCopy | FrozenStandbys => Mix::Quiet,
            StaleTakeover | RunningCopy | SharedStorage | ChangingLeaders | NoController => Mix::Quiet,
            Drains | Doors | Revocation | HostileClient => Mix::Quiet,
            UnwitnessedStaleRegistry | AcceptedStaleRegistry | LateAppends | LostRelay | LostPiece => {
                Mix::Idle
            }
            Commands | SmallAppends | ExposedNodes => Mix::Idle,
            FiveCopies | CommitWithoutHosts | LoweredBudget | FailedWriters | ManyWriters => Mix::Quiet,
            LargeEvent | LateLogServer | OtherBuild => Mix::Quiet,
            UsedNumbers => Mix::Renumbering,
            Contracts => Mix::Contracts,
            LongOutage | WideCommits => Mix::Crowded,
            Applications => Mix::Applications,
            LostZones => Mix::Light,
            _ => Mix::Core,
        }
    }

    fn play(self, rig: &mut Rig, flags: &Scenarios) -> Result<()> {
        match self {
            OldDiskAndPause => disks::bad_disk_and_pause(rig, disks::Loss::Old),
            EmptyDiskAndPause => disks::bad_disk_and_pause(rig, disks::Loss::Empty),
            DamagedDiskAndPause => disks::bad_disk_and_pause(rig, disks::Loss::Damaged),
            EmptyFolders => disks::empty_folders(rig),
            UnmountedStorage => storage::unmounted(rig),
            EmptyFileStore => storage::empty_file_store(rig),
            OldStorage => storage::old_copy(rig),
            ShortReads => storage::short_reads(rig),
            LongOutage => storage::long_outage(rig),
            StaleRegistry => identity::stale_registry(rig),
            Stranger => identity::stranger(rig),
            RestoredCopy => identity::restored_copy(rig),
            Applications | UsedNumbers | Contracts => lasting::interruptions(rig),
            FrozenStandbys => lasting::frozen_standbys(rig),
            LostHost => lasting::lost_host(rig),
            LostLogServer => lasting::lost_log_server(rig),
            LastHostsApart => lasting::last_hosts_apart(rig),
            SlowRegistry => lasting::slow_registry(rig),
            HostWithoutRegistry => lasting::host_without_registry(rig),
            LeaderWithoutRegistry => lasting::leader_without_registry(rig),
            StaleTakeover => restores::takeover(rig),
            UnwitnessedStaleRegistry => restores::unwitnessed(rig),
            AcceptedStaleRegistry => restores::accepted(rig),
            RunningCopy => identity::running_copy(rig),
            SharedStorage => identity::shared_storage(rig),
            LateAppends => commits::late_appends(rig),
            LostRelay => commits::lost_relay(rig),
            LostPiece => commits::lost_piece(rig),
            ChangingLeaders => lasting::changing_leaders(rig),
            NoController => lasting::no_controller(rig),
            HostCannotWriteRegistry => lasting::host_cannot_write_registry(rig),
            LeaderCannotWriteRegistry => lasting::leader_cannot_write_registry(rig),
            Drains => lasting::drains(rig),
            PowerCuts | TotalPowerCuts => disks::power_cuts(rig),
            FailingDisks => disks::failing_disks(rig),
            Commands => commands::commands(rig),
            MovedDisks => disks::moved_disks(rig),
            LostMachines => disks::lost_machines(rig),
            RestoredRegistry => restores::exact(rig),
            Tampering => security::tampering(rig),
            Doors => security::doors(rig),
            Revocation => security::revocation(rig),
            HostileClient => hostile::client(rig),
            FiveCopies => disks::five_copies(rig),
            ManyHosts => crowds::many_hosts(rig),
            S3 => storage::s3(rig),
            Minio => storage::minio(rig),
            CommitWithoutHosts => commits::without_hosts(rig),
            LoweredBudget => commits::lowered_budget(rig),
            WideCommits => commits::wide(rig),
            FailedWriters => crowds::failed_writers(rig),
            ManyWriters => crowds::many_writers(rig),
            SmallAppends => crowds::small_appends(rig),
            LargeEvent => crowds::large_event(rig),
            LateLogServer => lasting::late_log_server(rig),
            OtherBuild => builds::other(rig, flags.other_build.as_ref().context("give --other-build")?),
            RollingUpgrade | RoughUpgrade => upgrade::rolling(
                rig,
                flags.next_build.as_ref().context("give --next-build")?,
                self == RoughUpgrade,
            ),
            ExposedNodes => builds::exposed(rig),
            LostZones => zones::lost(rig),
            OldEtcdDisks => etcd::old_disks(rig),
            ForkedEtcd => etcd::fork(rig),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Security {
    Off,
    On,
}

#[derive(clap::Args)]
pub struct Scenarios {
    /// Which to run. By default, all
    only: Vec<Scenario>,
    /// Whether the clusters have TLS and tokens. By default, each scenario runs both ways
    #[arg(long, value_delimiter = ',', default_value = "off,on")]
    security: Vec<Security>,
    /// Decides the load, and which nodes are struck. By default, a new one
    #[arg(long)]
    seed: Option<u64>,
    /// Makes most writers and transactions about so many times slower, for a machine that is short of CPU
    #[arg(long, default_value = "1")]
    slowdown: NonZeroU64,
    /// How many clusters to run side by side
    #[arg(long, default_value_t = 2)]
    clusters: usize,
    /// The `anabranch` program. By default, the one beside this one
    #[arg(long)]
    binary: Option<PathBuf>,
    #[command(flatten)]
    extras: Extras,
    /// An `anabranch` program whose protocol and formats all differ, for the scenario `other-build`
    #[arg(long)]
    other_build: Option<PathBuf>,
    /// The program that `scripts/build-next-release` makes, for `rolling-upgrade` and `rough-upgrade`
    #[arg(long)]
    next_build: Option<PathBuf>,
    /// Set on the process that runs one scenario, in namespaces of its own.
    #[arg(long, hide = true)]
    isolated: bool,
}

impl Scenarios {
    pub fn passes(self) -> Result<bool> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
        let binary = self.binary.clone().unwrap_or(env::current_exe()?.with_file_name("anabranch"));
        let binary = binary.canonicalize().with_context(|| format!("build {} first", binary.display()))?;
        if self.isolated {
            return self.run_one(self.only[0], self.security[0], seed, &binary);
        }
        if !cluster::can_isolate() {
            println!("NOT TESTED: the scenarios. They need root, iproute2 and nftables.");
            return Ok(true);
        }
        self.run_all(seed, &binary)
    }

    fn run_all(&self, seed: u64, binary: &Path) -> Result<bool> {
        let chosen = if self.only.is_empty() { Scenario::value_variants() } else { &self.only };
        let mut waiting: VecDeque<_> =
            self.security.iter().flat_map(|&security| chosen.iter().map(move |&it| (it, security))).collect();
        waiting.retain(|&(scenario, security)| scenario.can_run_with(security));
        if !Volume::are_available() {
            println!("NOT TESTED: power cuts and failing disks. They need loop devices and mkfs.ext4.");
            waiting.retain(|(scenario, _)| !scenario.shape(false).setup.has_volumes());
        }
        if Command::new("etcdctl").arg("version").output().is_err() {
            println!("NOT TESTED: a snapshot of the registry. It needs etcdctl.");
            waiting.retain(|&(scenario, _)| scenario != RestoredRegistry);
        }
        if Command::new("moto_server").arg("--help").output().is_err() {
            println!("NOT TESTED: S3. It needs moto_server.");
            waiting.retain(|&(scenario, _)| scenario != S3);
        }
        if Command::new("minio").arg("--version").output().is_err() {
            println!("NOT TESTED: a real S3 server. It needs minio.");
            waiting.retain(|&(scenario, _)| scenario != Minio);
        }
        if self.other_build.is_none() && chosen.contains(&OtherBuild) {
            println!("NOT TESTED: builds that do not match. It needs --other-build.");
            waiting.retain(|&(scenario, _)| scenario != OtherBuild);
        }
        let upgrades = [RollingUpgrade, RoughUpgrade];
        if self.next_build.is_none() && chosen.iter().any(|it| upgrades.contains(it)) {
            println!("NOT TESTED: a rolling upgrade. `make test-upgrade` runs it.");
            waiting.retain(|(scenario, _)| !upgrades.contains(scenario));
        }
        let (total, program) = (waiting.len(), env::current_exe()?);
        let (mut running, mut failed) = (Vec::<(Scenario, String, Process)>::new(), Vec::new());
        while !waiting.is_empty() || !running.is_empty() {
            let busy: usize = running.iter().map(|(scenario, ..)| scenario.clusters()).sum();
            let fits = waiting.iter().position(|(it, _)| busy == 0 || busy + it.clusters() <= self.clusters);
            if let Some((scenario, security)) = fits.and_then(|place| waiting.remove(place)) {
                let words = format!(
                    "scenarios {} --seed {seed} --slowdown {}",
                    title(scenario, security),
                    self.slowdown
                );
                let mut command = cluster::isolated(&program);
                command.args(words.split(' ')).arg("--isolated").arg("--binary").arg(binary);
                command.args(self.extras.flags());
                command.args(self.other_build.iter().map(|it| format!("--other-build={}", it.display())));
                command.args(self.next_build.iter().map(|it| format!("--next-build={}", it.display())));
                running.push((scenario, words, Process::start(command)?));
            }
            thread::sleep(Duration::from_millis(100));
            running.retain_mut(|(_, words, process)| match process.ended() {
                Ok(None) => true,
                ended => {
                    let passed = matches!(ended, Ok(Some(status)) if status.success());
                    failed.extend((!passed).then(|| words.clone()));
                    false
                }
            });
        }
        failed.iter().for_each(|words| println!("FAILED. To repeat it: {} {words}", program.display()));
        println!("{} of {total} scenarios passed.", total - failed.len());
        Ok(failed.is_empty())
    }

    fn run_one(&self, scenario: Scenario, security: Security, seed: u64, binary: &Path) -> Result<bool> {
        let (title, start) = (title(scenario, security), Instant::now());
        let prefix = format!("anabranch-audit-{}-", scenario.name());
        let evidence = tempfile::Builder::new().prefix(&prefix).tempdir()?.keep();
        println!("{title}: the record and the logs stay in {} unless it passes.", evidence.display());

        let (data, shape) = (tempfile::tempdir_in(&evidence)?, scenario.shape(security == Security::On));
        let mut cluster = Cluster::start(binary, self.extras.adapt(shape), data.path(), &evidence, true)?;
        let mut load = Load::start(self.extras.access(&cluster)?, &evidence, seed, scenario.mix())?;
        load.slow_down(self.slowdown.get());
        load.add_kafka()?;
        let label = title.clone();
        let storm = Storm {
            label,
            cluster: &mut cluster,
            load: &load,
            chore: None,
            stutters: BTreeMap::new(),
            tap: None,
        };
        let _context = probe::RUNTIME.enter();
        let mut rig = Rig::new(storm, seed);
        let played = rig.progress().and_then(|()| scenario.play(&mut rig, self));
        let faults = rig.faults;
        match played {
            Ok(()) => load.finish()?,
            Err(error) if error.is::<Stalled>() => load.abandon()?,
            Err(error) => return Err(error),
        }
        drop((cluster, data));

        let facts = record::read(&evidence)?;
        let verdict = check::judge(&facts);
        let events = facts.iter().filter(|fact| matches!(fact, record::Fact::Gave(_))).count();
        println!(
            "{title}\n{verdict}\nRESULT {title}: {faults} faults, {events} events written, {:.0?}, broken: {:?}",
            start.elapsed(),
            verdict.broken().collect::<Vec<_>>()
        );
        if verdict.passed() {
            std::fs::remove_dir_all(evidence)?;
        }
        Ok(verdict.passed())
    }
}

fn title(scenario: Scenario, security: Security) -> String {
    format!("{} --security {security:?}", scenario.name()).to_lowercase()
}
