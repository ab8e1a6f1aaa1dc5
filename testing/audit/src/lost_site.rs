//! A site with a standby is destroyed in the middle of a storm, and another is restored from what the standby has saved.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use anabranch_client::Timestamp;
use anabranch_processes::{Plan, Process, Role, wait_for};
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use strum::VariantArray;

use crate::cluster::{self, Clock, Cluster};
use crate::load::{Access, Bank, Load, Mix, wall_clock};
use crate::record::{self, Fact};
use crate::schedule::{Kind, Schedule};
use crate::storm::{Storm, keep_copy};

#[derive(clap::Args)]
pub struct LostSite {
    /// Of the first run. By default, a new one
    #[arg(long)]
    seed: Option<u64>,
    /// One after another, on consecutive seeds
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How many faults each run gets. The site is lost during the last of them
    #[arg(long, default_value_t = 4)]
    faults: usize,
    /// The `anabranch` program. By default, the one beside this one
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Set on the process that makes one run: whether it has namespaces of its own.
    #[arg(long, hide = true)]
    isolated: Option<bool>,
}

/// How the operator gets the clients past what a restore locks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Runbook {
    /// The standby is told that names are never reused, and to keep the tokens.
    Beforehand,
    /// The names are unlocked and the tokens resumed once the new cluster serves.
    Afterwards,
    /// The tokens are resumed, and the tellers give their generations.
    ByGeneration,
}

impl Runbook {
    fn of(seed: u64) -> Self {
        [Self::Beforehand, Self::Afterwards, Self::ByGeneration][(seed % 3) as usize]
    }
}

/// All that is left of the first site.
struct Remains {
    bank: Bank,
    is_secure: bool,
    lost_at: Timestamp,
}

impl LostSite {
    pub fn passes(self) -> Result<bool> {
        let (first, program) = (self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000)), env::current_exe()?);
        let binary = self.binary.clone().unwrap_or(program.with_file_name("anabranch"));
        let binary = binary.canonicalize().with_context(|| format!("build {} first", binary.display()))?;
        if let Some(is_isolated) = self.isolated {
            return self.run(first, &binary, is_isolated);
        }
        let (is_isolated, mut failed) = (cluster::can_isolate(), Vec::new());
        for seed in first..first + self.runs {
            let mut command = if is_isolated { cluster::isolated(&program) } else { Command::new(&program) };
            let flags =
                format!("lost-site --seed {seed} --faults {} --isolated {is_isolated} --binary", self.faults);
            command.args(flags.split(' ')).arg(&binary);
            failed.extend((!Process::start(command)?.wait()?.success()).then_some(seed));
        }
        match failed.is_empty() {
            true => println!("Passed: {} sites were lost and restored, with every balance right.", self.runs),
            false => println!("FAILED, at the seeds {failed:?}."),
        }
        Ok(failed.is_empty())
    }

    fn run(&self, seed: u64, binary: &Path, is_isolated: bool) -> Result<bool> {
        let evidence =
            tempfile::Builder::new().prefix(&format!("anabranch-lost-site-{seed}-")).tempdir()?.keep();
        println!("seed {seed}: the records and the logs stay in {} unless it passes.", evidence.display());
        let mut rng = Rng::with_seed(!seed);
        let remains = self.lose_site(seed, binary, &evidence, is_isolated, &mut rng)?;
        restore_site(seed, binary, &evidence, remains, &mut rng)?;

        let mut passed = true;
        for fact in ["lost", "restored"]
            .iter()
            .map(|it| record::read(&evidence.join(it)))
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .flatten()
        {
            match fact {
                Fact::Compared { what, expected, found, .. } if expected != found => {
                    println!("seed {seed}: BROKEN: {what} should be {expected}, and is {found}")
                }
                Fact::Stalled { what } | Fact::Unreadable { why: what } => {
                    println!("seed {seed}: BROKEN: {what}")
                }
                _ => continue,
            }
            passed = false;
        }
        if passed {
            fs::remove_dir_all(evidence)?;
        }
        Ok(passed)
    }

    fn lose_site(
        &self,
        seed: u64,
        binary: &Path,
        evidence: &Path,
        is_isolated: bool,
        rng: &mut Rng,
    ) -> Result<Remains> {
        let possible = |kind: &Kind| {
            (is_isolated || !kind.needs_root()) && (*kind != Kind::ClockJump || Clock::library().is_some())
        };
        let mut schedule = Schedule::draw(
            seed,
            self.faults.max(1),
            0,
            &Vec::from_iter(Kind::VARIANTS.iter().copied().filter(possible)),
        );
        let last_round = schedule.rounds.pop().expect("there is a fault");
        let (data, logs, vault) =
            (tempfile::tempdir_in(evidence)?, evidence.join("lost"), vault_in(evidence));
        let mut cluster = Cluster::start(binary, schedule.shape, data.path(), &logs, is_isolated)?;
        let mut load = Load::start(cluster.access(None)?, &logs, seed, Mix::Quiet)?;
        let bank = Bank::open(&mut load);
        let mut follow = vec!["backup", "--follow", "--to", &vault];
        if Runbook::of(seed) == Runbook::Beforehand {
            follow.extend(["--names-never-reused", "--keep-tokens"]);
        }
        let mut standby = cluster.operate(&follow)?;
        wait_for("the first backup", || {
            Ok(cluster.ask(&["backup", "verify", &vault])?.status.success().then_some(()))
        })?;

        let (label, stutters) = (format!("seed {seed}"), BTreeMap::new());
        let mut storm = Storm { label, cluster: &mut cluster, load: &load, chore: None, stutters, tap: None };
        schedule.frail.iter().try_for_each(|&node| keep_copy(&mut storm.cluster.nodes[node]))?;
        storm.run(&schedule)?;
        let length = last_round.iter().map(|it| it.starts + it.lasts).max().unwrap_or_default()
            + Duration::from_secs(1);
        storm.run_round_for(&last_round, length.mul_f64(rng.f64()))?;
        ensure!(standby.ended()?.is_none(), "the standby has stopped");
        storm.say("the site is lost".into());
        drop(storm);
        let lost_at = wall_clock();
        cluster.nodes.iter_mut().try_for_each(|it| it.freeze())?;
        drop((standby, cluster, data));
        load.recorder().flush()?;
        Ok(Remains { bank, is_secure: schedule.shape.is_secure, lost_at })
    }
}

fn vault_in(evidence: &Path) -> String {
    evidence.join("vault").display().to_string()
}

/// A secure site has certificates of its own, and the old tokens.
fn restore_site(seed: u64, binary: &Path, evidence: &Path, remains: Remains, rng: &mut Rng) -> Result<()> {
    let (folder, vault, is_in_place, hosts) =
        (evidence.join("restored"), vault_in(evidence), rng.bool(), rng.usize(1..=5));
    let (long_term, secure) = (is_in_place.then(|| vault.clone()), remains.is_secure);
    let cluster =
        Plan { hosts, long_term, secure, skips_init: true, ..Plan::new(binary, folder.join("nodes")) }
            .start()?;
    let started = Instant::now();
    let output = cluster
        .launcher
        .restore_command(&vault)
        .args(["--json", "--wait=5m"])
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "the restore has failed");
    let (took, said) = (started.elapsed(), serde_json::from_slice::<serde_json::Value>(&output.stdout)?);
    let time = Timestamp(said["time"].as_u64().context("the restore has not said the backup's time")?);

    lift_locks(Runbook::of(seed), binary, &cluster, &said, &remains.bank)?;

    let (hosts, ca) = (cluster.addresses(Role::Host), cluster.certs.as_ref().map(|it| it.join("ca.pem")));
    let how = format!("{} on {} hosts", if is_in_place { "in place" } else { "by copying" }, hosts.len());
    let access = Access { hosts, ca, ..Access::default() };
    let load = remains.bank.reopen(access, &folder, seed, time)?;
    load.require_progress(|_| Ok(()))?;
    let deposits = remains.bank.close(load)?;
    let age = remains.lost_at.since(time);
    println!(
        "seed {seed}: restored {how} in {took:.1?}, with the runbook {:?}, from a backup {age:.1?} old, and checked {deposits} deposits",
        Runbook::of(seed)
    );
    Ok(())
}

/// With no more than what the restore has `said`.
fn lift_locks(
    runbook: Runbook,
    binary: &Path,
    cluster: &anabranch_processes::Cluster,
    said: &serde_json::Value,
    bank: &Bank,
) -> Result<()> {
    let (is_locked, is_secure) = (runbook != Runbook::Beforehand, cluster.certs.is_some());
    ensure!(
        said["names_locked"] == is_locked && said["tokens_suspended"] == (is_locked && is_secure),
        "{said}"
    );
    let run = |words: [&str; 3]| {
        let mut command = Command::new(binary);
        command.args(words).args(["--connect", &cluster.hosts()]).stdout(Stdio::null());
        command.envs(cluster.certs.as_ref().map(|it| ("ANABRANCH_CA", it.join("ca.pem"))));
        command.envs(said["token"].as_str().map(|it| ("ANABRANCH_TOKEN", it)));
        ensure!(command.status()?.success(), "{words:?} has failed");
        Ok(())
    };
    if is_locked && is_secure {
        run(["token", "resume", "--all"])?;
    }
    if runbook != Runbook::ByGeneration {
        bank.drop_generations();
    }
    if is_locked && !bank.has_all_generations() {
        run(["writer", "unlock", "--all"])?;
    }
    Ok(())
}
