//! Whole runs: a cluster, the load, a storm of faults, and the verdict. Each is a process of its own.

use std::collections::BTreeMap;
use std::env;
use std::fs::File;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anabranch_processes::Process;
use anyhow::{Context, Result};
use strum::VariantArray;

use crate::cluster::{self, Clock, Cluster, Tap, Weather};
use crate::extras::Extras;
use crate::load::{Load, Mix};
use crate::record::Fact;
use crate::schedule::{Kind, Schedule};
use crate::storm::Storm;
use crate::{check, record};

/// Paths that the load aims at, as the nodes' metrics name them. Whether a short run reaches one is a matter of chance.
const AIMED_AT: [&str; 12] = [
    "log_bypassed",
    "bypass_given_up",
    "pieces_pulled",
    "pull_retried",
    "commit_answered_before_its_merges",
    "append_too_large_for_the_room",
    "throttle_engaged",
    "append_awaited_takeover",
    "detour_pulled",
    "takeover_preloaded",
    "leader_found_sick",
    "segments_moved",
];

#[derive(clap::Args)]
pub struct Run {
    /// Decides the cluster's shape and the faults. By default, a new one
    #[arg(long)]
    seed: Option<u64>,
    /// How many faults each cluster gets. By default, one of every kind
    #[arg(long, default_value_t = Kind::count(false))]
    faults: usize,
    /// How many more follow those, aimed at verdicts and planned moves. By default, a third as many
    #[arg(long)]
    failover_faults: Option<usize>,
    /// How many overloads come on top of those: floods, choked networks and shortages of CPU. By default, one for every seven faults
    #[arg(long)]
    overloads: Option<usize>,
    /// The most faults that overlap in one round, apart from overloads
    #[arg(long, default_value_t = Schedule::AT_ONCE)]
    at_once: u8,
    /// Uses a lighter load, of Rust clients and no administrators, which adds timers, joins and compaction
    #[arg(long)]
    light: bool,
    /// Makes most writers and transactions about so many times slower, for a machine that is short of CPU
    #[arg(long, default_value = "1")]
    slowdown: NonZeroU64,
    /// Requires progress only after so many rounds, so that faults also strike while the cluster recovers
    #[arg(long, default_value = "1")]
    progress_every: NonZeroUsize,
    /// How many clusters to run side by side, on consecutive seeds
    #[arg(long, default_value_t = 1)]
    clusters: u64,
    /// The `anabranch` program. By default, the one beside this one
    #[arg(long)]
    binary: Option<PathBuf>,
    #[command(flatten)]
    extras: Extras,
    /// Set on the process that runs one cluster: whether it has namespaces of its own.
    #[arg(long, hide = true)]
    isolated: Option<bool>,
}

impl Run {
    pub fn passes(self) -> Result<bool> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
        let binary = self.binary.clone().unwrap_or(env::current_exe()?.with_file_name("anabranch"));
        let binary = binary.canonicalize().with_context(|| format!("build {} first", binary.display()))?;
        match self.isolated {
            Some(is_isolated) => self.run_one(seed, binary, is_isolated),
            None => self.run_all(seed, binary),
        }
    }

    fn failover_faults(&self) -> usize {
        self.failover_faults.unwrap_or(self.faults.div_ceil(3))
    }

    fn overloads(&self) -> usize {
        self.overloads.unwrap_or(self.faults / 7)
    }

    fn fault_flags(&self) -> String {
        let (failover, overloads) = (self.failover_faults(), self.overloads());
        let light = if self.light { " --light" } else { "" };
        format!(
            "--faults {} --failover-faults {failover} --overloads {overloads} --at-once {} --slowdown {} --progress-every {}{light}",
            self.faults, self.at_once, self.slowdown, self.progress_every
        )
    }

    fn run_all(&self, first_seed: u64, binary: PathBuf) -> Result<bool> {
        let (program, is_isolated) = (env::current_exe()?, cluster::can_isolate());
        if !is_isolated {
            println!(
                "NOT TESTED: partitions, datagrams and full disks. They need root, iproute2 and nftables."
            );
        }
        if Clock::library().is_none() {
            println!("NOT TESTED: clock jumps. They need libfaketime.");
        }
        if self.extras.python.is_none() && !self.light {
            println!("NOT TESTED: Python. It needs --python.");
        }
        let start = |seed: u64| {
            let mut command = if is_isolated { cluster::isolated(&program) } else { Command::new(&program) };
            let flags = format!("run --seed {seed} {} --isolated {is_isolated} --binary", self.fault_flags());
            command.args(flags.split(' ')).arg(&binary).args(self.extras.flags());
            Ok((seed, Process::start(command)?))
        };
        let mut failed = Vec::new();
        for (seed, mut process) in
            (first_seed..first_seed + self.clusters).map(start).collect::<Result<Vec<_>>>()?
        {
            failed.extend((!process.wait()?.success()).then_some(seed));
        }
        for seed in &failed {
            println!(
                "FAILED. To repeat its faults: {} run --seed {seed} {} {}",
                program.display(),
                self.fault_flags(),
                self.extras.flags().join(" ")
            );
        }
        if failed.is_empty() {
            println!(
                "Passed: {} faults, with progress whenever it was required.",
                (self.faults + self.failover_faults() + self.overloads()) as u64 * self.clusters
            );
        }
        Ok(failed.is_empty())
    }

    fn run_one(&self, seed: u64, binary: PathBuf, is_isolated: bool) -> Result<bool> {
        let possible = |&kind: &Kind| {
            (is_isolated || !kind.needs_root()) && (kind != Kind::ClockJump || Clock::library().is_some())
        };
        let kinds = Vec::from_iter(Kind::VARIANTS.iter().copied().filter(possible));
        let mut schedule =
            Schedule::draw_up_to(self.at_once, seed, self.faults, self.failover_faults(), &kinds);
        schedule.add_overloads(seed, self.overloads(), &kinds);
        schedule.shape = self.extras.adapt(schedule.shape);
        schedule.progress_every = self.progress_every.get();
        let evidence = tempfile::Builder::new().prefix(&format!("anabranch-audit-{seed}-")).tempdir()?.keep();
        println!(
            "seed {seed}: {:?}. The record and the logs stay in {} unless it passes.",
            schedule.shape,
            evidence.display()
        );

        let log = Arc::new(File::create(evidence.join("clients.log"))?);
        tracing_subscriber::fmt().with_writer(log).with_ansi(false).with_thread_names(true).init();
        let data = tempfile::tempdir_in(&evidence)?;
        let mut cluster = Cluster::start(&binary, schedule.shape, data.path(), &evidence, is_isolated)?;
        let tap = start_tap(&cluster, seed);
        let mix = if self.light { Mix::Light } else { Mix::Full };
        let mut load = Load::start(self.extras.access(&cluster)?, &evidence, seed, mix)?;
        load.slow_down(self.slowdown.get());
        load.add_kafka()?;
        if self.overloads() > 0 {
            load.add_flooders();
        }
        let is_secure = schedule.shape.is_secure;
        let mut storm = Storm {
            label: format!("seed {seed}"),
            cluster: &mut cluster,
            load: &load,
            chore: None,
            stutters: BTreeMap::new(),
            tap: tap.as_ref(),
        };
        let counts = storm.run(&schedule)?;
        if self.light {
            storm.restart_owners()?;
        }
        // A copy may rightly be stored at any time, so none may come once the stages are catching up.
        if let Some(seen) = tap.map(Tap::stop).transpose()? {
            load.recorder().add(Fact::Tapped { is_secure, seen });
            if !is_secure && seen.readable == 0 {
                println!("seed {seed}: NOT TESTED: the tap could read no event, even without encryption.");
            }
            if seen.copies == 0 {
                println!("seed {seed}: NOT TESTED: no datagram was sent again.");
            }
        }
        load.finish()?;
        for what in AIMED_AT {
            if !cluster.nodes.iter().any(|node| node.occurrences.get(what) > Some(&0)) {
                println!("seed {seed}: NOT TESTED: no node counted {what}.");
            }
        }
        drop((cluster, data));

        let verdict = check::judge(&record::read(&evidence)?);
        for aim in if self.light { verdict.untested_by_light_load() } else { verdict.untested(is_secure) } {
            println!("seed {seed}: NOT TESTED: {aim}.");
        }
        println!("seed {seed}\nfaults: {counts:?}\n{verdict}");
        if verdict.passed() {
            std::fs::remove_dir_all(evidence)?;
        }
        Ok(verdict.passed())
    }
}

/// `None` where datagrams cannot be both dropped and copied.
fn start_tap(cluster: &Cluster, seed: u64) -> Option<Tap> {
    let tap = cluster.network.as_ref()?.lose_datagrams(Weather::default()).and_then(|()| Tap::start(seed));
    tap.inspect_err(|error| println!("seed {seed}: NOT TESTED: datagrams. {error:#}")).ok()
}
