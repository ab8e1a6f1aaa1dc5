//! Judges a mutant by its check, one test or seed to a process, and stops at the first that fails.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{Read, Seek};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::copy::{Program, Target, text};
use crate::manifest::{Check, Mutant, Tests};
use crate::switches;

/// The exit code of `timeout` when it has ended its command.
const TIMED_OUT: i32 = 124;
/// The signal with which a broken invariant stops a process.
const SIGABRT: i32 = 6;
const SIMULATOR: &str = "anabranch-sim";

/// One test, or one seed of a storm.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trial {
    program: PathBuf,
    folder: PathBuf,
    arguments: Vec<String>,
}

/// What became of a mutant. Only the first is a catch.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Caught(String),
    Survived,
    NotReached,
    SelectsNoTest,
    TimedOut(String),
    DoesNotCompile(String),
    FailsWithNoBug(String),
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Caught(said) => write!(f, "caught by {said}"),
            Self::Survived => write!(f, "SURVIVED"),
            Self::NotReached => write!(f, "SURVIVED, since its check never runs the block that it changes"),
            Self::SelectsNoTest => write!(f, "ITS CHECK SELECTS NO TEST"),
            Self::TimedOut(trial) => write!(f, "TIMED OUT or was killed in {trial}"),
            Self::DoesNotCompile(said) => write!(f, "DOES NOT COMPILE:\n{said}"),
            Self::FailsWithNoBug(said) => write!(f, "FAILS WITH NO BUG in {said}"),
        }
    }
}

#[derive(Clone)]
enum Outcome {
    Passed,
    /// With the start of what it said.
    Failed(String),
    TimedOut,
}

/// A trial that failed with a bug planted. It is a catch if the trial passes without.
pub struct Failure(Trial, String);

impl Check {
    /// The flags with which `cargo test` builds its programs.
    pub fn targets(&self) -> Vec<String> {
        match self {
            Self::Tests(Tests { lib: false, test: None, .. }) => vec!["--tests".into()],
            Self::Tests(Tests { lib, test, .. }) => {
                test.iter().map(|name| format!("--test={name}")).chain(lib.then(|| "--lib".into())).collect()
            }
            // Cargo builds a package's programs for its tests.
            Self::Storm(_) => vec!["--test=sim".into()],
        }
    }

    fn is_in(&self, program: &Program) -> bool {
        let Target { name, kind } = &program.target;
        let Self::Tests(Tests { package, lib, test, .. }) = self else {
            return !program.is_test && name == SIMULATOR;
        };
        let is_target = (!lib && test.is_none())
            || (*lib && *kind == ["lib"])
            || (*kind == ["test"] && test.as_ref() == Some(name));
        program.is_test && program.package == *package && is_target
    }
}

/// How long trials may run, and how many a storm has.
#[derive(clap::Args)]
pub struct Limits {
    /// The seconds that one test or seed may take. A bug may make a test wait out its own timeouts before it fails.
    #[arg(long, value_name = "SECONDS", default_value_t = 900.0)]
    pub timeout: f64,
    /// How many seeds of a storm to try.
    #[arg(long, default_value_t = 3000)]
    pub seeds: u64,
}

pub struct Judge {
    limits: Limits,
    /// What each trial does with no bug. Many mutants share one.
    baselines: Mutex<BTreeMap<Trial, Arc<Mutex<Option<Outcome>>>>>,
}

impl Judge {
    pub fn new(limits: Limits) -> Self {
        Self { limits, baselines: Mutex::default() }
    }

    /// Runs the mutant's check with its switch on, if it has one.
    pub fn try_to_catch(
        &self,
        mutant: &Mutant,
        has_switch: bool,
        programs: &[Program],
    ) -> Result<Result<Failure, Verdict>> {
        let folder = tempfile::tempdir()?;
        let (variable, mark) = (switches::variable(&mutant.name), folder.path().join("reached"));
        let is_reached = || !has_switch || mark.exists();
        let mut verdict = Verdict::SelectsNoTest;
        for trial in self.trials(&mutant.check, programs)? {
            match self.run(&trial, Some((&variable, &mark)))? {
                Outcome::Failed(said) if is_reached() => return Ok(Ok(Failure(trial, said))),
                Outcome::Failed(said) => return Ok(Err(Verdict::FailsWithNoBug(format!("{trial}: {said}")))),
                Outcome::TimedOut => return Ok(Err(Verdict::TimedOut(trial.to_string()))),
                Outcome::Passed => {
                    verdict = if is_reached() { Verdict::Survived } else { Verdict::NotReached }
                }
            }
        }
        Ok(Err(verdict))
    }

    /// Runs the trial that failed with no switch on. The build must have no other bug in it.
    pub fn confirm(&self, Failure(trial, said): Failure) -> Result<Verdict> {
        let baseline = self.baselines.lock().entry(trial.clone()).or_default().clone();
        let mut baseline = baseline.lock();
        let outcome = baseline.take().map_or_else(|| self.run(&trial, None), Ok)?;
        Ok(match baseline.insert(outcome) {
            Outcome::Passed => Verdict::Caught(format!("{trial}: {said}")),
            Outcome::Failed(said) => Verdict::FailsWithNoBug(format!("{trial}: {said}")),
            Outcome::TimedOut => Verdict::FailsWithNoBug(format!("{trial}: it timed out")),
        })
    }

    fn trials(&self, check: &Check, programs: &[Program]) -> Result<Vec<Trial>> {
        let mut trials = Vec::new();
        for program in programs.iter().filter(|program| check.is_in(program)) {
            let trial = |arguments: [&str; 2]| Trial {
                program: program.path.clone(),
                folder: program.folder.clone(),
                arguments: arguments.map(String::from).into(),
            };
            match check {
                Check::Storm(name) => {
                    trials
                        .extend((0..self.limits.seeds).map(|seed| trial([name, &format!("--seed={seed}")])));
                }
                Check::Tests(tests) => {
                    let list = Command::new(&program.path).arg("--list").args(&tests.filters).output()?;
                    ensure!(list.status.success(), "{}", text(&list));
                    let names =
                        str::from_utf8(&list.stdout)?.lines().filter_map(|l| l.strip_suffix(": test"));
                    trials.extend(names.map(|name| trial([name, "--exact"])));
                }
            }
        }
        Ok(trials)
    }

    /// At the limit, `timeout` ends the trial's whole process group, and so the servers that a test has started.
    fn run(&self, trial: &Trial, switch: Option<(&str, &Path)>) -> Result<Outcome> {
        // A pipe would stay open for as long as a server that the test left behind.
        let mut log = tempfile::tempfile()?;
        let status = Command::new("timeout")
            .args(["--kill-after=10", &self.limits.timeout.to_string()])
            .arg(&trial.program)
            .args(&trial.arguments)
            .current_dir(&trial.folder)
            .env("CARGO_MANIFEST_DIR", &trial.folder)
            .envs(switch)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log.try_clone()?)
            .status()
            .context("cannot run `timeout`, which is part of GNU coreutils")?;
        Ok(match (status.code(), status.signal()) {
            (Some(0), _) => Outcome::Passed,
            (Some(..TIMED_OUT), _) | (_, Some(SIGABRT)) => {
                let mut said = Vec::new();
                log.rewind()?;
                log.read_to_end(&mut said)?;
                Outcome::Failed(reason(&String::from_utf8_lossy(&said)))
            }
            _ => Outcome::TimedOut,
        })
    }
}

/// One line that starts where the output first tells of a failure.
fn reason(said: &str) -> String {
    let start = ["panicked at", "Error: ", "failed: "].into_iter().filter_map(|mark| said.find(mark)).min();
    Vec::from_iter(said[start.unwrap_or(0)..].split_whitespace()).join(" ").chars().take(240).collect()
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.arguments.join(" ").trim_end_matches(" --exact"))
    }
}
