//! Runs checks in a copy of the tree, so that no planted bug is ever in the tree itself.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Context, Result};

use crate::manifest::Check;

/// The exit code of `timeout` when it has ended its command.
const TIMED_OUT: i32 = 124;
/// `timeout` takes zero for no limit.
const NO_LIMIT: Duration = Duration::ZERO;

/// What became of a mutant, with the output that shows it. Only the first is a catch.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Caught(String),
    Survived(String),
    TimedOut,
    DoesNotCompile(String),
    FailsWithNoBug(String),
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Caught(line) => write!(f, "caught: {line}"),
            Self::Survived(line) => write!(f, "SURVIVED: {line}"),
            Self::TimedOut => write!(f, "TIMED OUT before any test failed"),
            Self::DoesNotCompile(said) => write!(f, "DOES NOT COMPILE:\n{said}"),
            Self::FailsWithNoBug(said) => write!(f, "ITS CHECK FAILS with no bug planted:\n{said}"),
        }
    }
}

/// A copy of the tree. Only its build, which is beside it, is kept for the next run.
pub struct Copy(PathBuf);

impl Copy {
    pub fn make(from: &Path, to: PathBuf) -> Result<Self> {
        let copy = Self(to);
        let _ = fs::remove_dir_all(&copy.0);
        copy_folder(from, &copy.0)?;
        Ok(copy)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// How long the check takes to pass with no bug planted, or what it said if it fails.
    #[expect(clippy::disallowed_methods, reason = "this times a real process")]
    pub fn baseline(&self, check: &Check) -> Result<Result<Duration, String>> {
        let built = self.shell(&check.build, NO_LIMIT)?;
        let start = Instant::now();
        let output = if built.status.success() { self.shell(&check.run, NO_LIMIT)? } else { built };
        Ok(if output.status.success() { Ok(start.elapsed()) } else { Err(text(&output)) })
    }

    /// Runs the check with the files edited, and then restores them.
    pub fn judge(
        &self,
        check: &Check,
        edited: &BTreeMap<PathBuf, String>,
        limit: Duration,
    ) -> Result<Verdict> {
        let mut originals = Vec::new();
        for (file, text) in edited {
            let path = self.0.join(file);
            originals.push((path.clone(), fs::read(&path)?));
            fs::write(path, text)?;
        }
        let verdict = self.run(check, limit)?;
        originals.into_iter().try_for_each(|(path, original)| fs::write(path, original))?;
        Ok(verdict)
    }

    fn run(&self, check: &Check, limit: Duration) -> Result<Verdict> {
        let built = self.shell(&check.build, NO_LIMIT)?;
        if !built.status.success() {
            return Ok(Verdict::DoesNotCompile(text(&built)));
        }
        let output = self.shell(&check.run, limit)?;
        let said = text(&output);
        Ok(
            match said.lines().rfind(|line| line.contains(&check.caught)).filter(|_| !output.status.success())
            {
                Some(catch) => Verdict::Caught(catch.into()),
                None if output.status.code() == Some(TIMED_OUT) => Verdict::TimedOut,
                None => Verdict::Survived(said.trim_end().lines().last().unwrap_or_default().into()),
            },
        )
    }

    /// At the limit, `timeout` ends the command's whole process group, and so the servers that a test has started.
    fn shell(&self, command: &str, limit: Duration) -> Result<Output> {
        let mut shell = Command::new("timeout");
        // With no limit, the command stays in this process's group, where Ctrl-C reaches it.
        shell
            .args((limit == NO_LIMIT).then_some("--foreground"))
            .args(["--kill-after=10", &limit.as_secs_f64().to_string(), "sh", "-c", command])
            .current_dir(&self.0)
            .env("CARGO_TARGET_DIR", self.0.with_file_name("build"));
        shell.output().context("cannot run `timeout`, which is part of GNU coreutils")
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (name, kind) = (entry.file_name(), entry.file_type()?);
        if kind.is_file() {
            fs::copy(entry.path(), to.join(name))?;
        } else if kind.is_dir() && name != "target" && !name.to_string_lossy().starts_with('.') {
            copy_folder(&entry.path(), &to.join(name))?;
        }
    }
    Ok(())
}

pub fn text(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned() + &String::from_utf8_lossy(&output.stdout)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failed_test_is_a_catch_and_the_bug_is_always_taken_out() {
        let folder = tempfile::tempdir().unwrap();
        let copy = Copy::make(Path::new(env!("CARGO_MANIFEST_DIR")), folder.path().join("tree")).unwrap();
        let edited = BTreeMap::from([("Cargo.toml".into(), "bug FAILED".into())]);
        let judge = |build: &str, run: &str, limit| {
            let check = Check { build: build.into(), run: run.into(), caught: "FAILED".into() };
            let verdict = copy.judge(&check, &edited, limit).unwrap();
            assert_eq!(fs::read(copy.path().join("Cargo.toml")).unwrap(), include_bytes!("../Cargo.toml"));
            verdict
        };
        let said = || String::from("bug FAILED");
        assert_eq!(judge("true", "! cat Cargo.toml", NO_LIMIT), Verdict::Caught(said()));
        assert_eq!(judge("true", "cat Cargo.toml", NO_LIMIT), Verdict::Survived(said()));
        assert_eq!(judge("true", "false", NO_LIMIT), Verdict::Survived(String::new()));
        assert_eq!(judge("! cat Cargo.toml", "true", NO_LIMIT), Verdict::DoesNotCompile(said()));
        assert_eq!(judge("true", "exec sleep 1000", Duration::from_millis(100)), Verdict::TimedOut);
    }
}
