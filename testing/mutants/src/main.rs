//! Plants the bugs in `mutants/` one at a time, and requires that each is caught.
//!
//! The bugs exist only in a copy of the tree, so no build of Anabranch has a switch for them. A catch counts only
//! if the same check passes without the bug, and the copy compiles with it.

mod copy;
mod manifest;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Parser;

use crate::copy::{Copy, Verdict, text};
use crate::manifest::{Manifest, Mutant};

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in the workspace")
}

/// With no argument, every mutant is run.
#[derive(Parser)]
struct Selection {
    names: Vec<String>,
    /// Only the mutants of files that differ from this Git revision.
    #[arg(long, value_name = "REVISION")]
    changed: Option<String>,
    /// Only this one of the `--shards` equal parts, counted from 0. Each has its own build, so they can run at once.
    #[arg(long, default_value_t = 0)]
    shard: usize,
    #[arg(long, default_value_t = 1)]
    shards: usize,
}

impl Selection {
    fn choose<'a>(&self, mutants: &'a [Mutant]) -> Result<Vec<&'a Mutant>> {
        ensure!(self.shard < self.shards, "--shard must be less than --shards");
        if let Some(name) = self.names.iter().find(|name| mutants.iter().all(|mutant| mutant.name != **name))
        {
            bail!("there is no mutant {name}");
        }
        let changed = self.changed.as_deref().map(files_changed_since).transpose()?;
        let is_wanted = |mutant: &&Mutant| {
            (self.names.is_empty() || self.names.contains(&mutant.name))
                && changed.as_ref().is_none_or(|files| files.iter().any(|file| mutant.concerns(file)))
        };
        let mut wanted = Vec::from_iter(mutants.iter().filter(is_wanted));
        // In this order, taking one bug out and planting the next rebuilds the fewest crates.
        wanted.sort_by_key(|mutant| (mutant.program(), mutant.first_file()));
        Ok(wanted.into_iter().skip(self.shard).step_by(self.shards).collect())
    }
}

fn files_changed_since(revision: &str) -> Result<Vec<PathBuf>> {
    let output =
        Command::new("git").args(["diff", "--name-only", revision, "--"]).current_dir(root()).output()?;
    ensure!(output.status.success(), "{}", text(&output));
    Ok(String::from_utf8(output.stdout)?.lines().map(PathBuf::from).collect())
}

fn main() -> Result<()> {
    let (selection, manifest) = (Selection::parse(), Manifest::read(root())?);
    let mutants = selection.choose(&manifest.mutants)?;
    let copy = Copy::make(root(), root().join(format!("target/mutants/{}/tree", selection.shard)))?;
    let (mut baselines, mut missed) = (BTreeMap::new(), Vec::new());
    // The checks of one test program run first with no bug planted, so that it is built that way only once.
    for group in mutants.chunk_by(|a, b| a.program() == b.program()) {
        for mutant in group {
            if let Entry::Vacant(entry) = baselines.entry(manifest.check_of(mutant)?) {
                let baseline = copy.baseline(entry.key())?;
                entry.insert(baseline);
            }
        }
        for mutant in group {
            let check = &manifest.check_of(mutant)?;
            let verdict = match &baselines[check] {
                Ok(took) => copy.judge(check, &mutant.edited_files(copy.path())?, time_limit(*took))?,
                Err(said) => Verdict::FailsWithNoBug(said.clone()),
            };
            println!("{}: {verdict}", mutant.name);
            if !matches!(verdict, Verdict::Caught(_)) {
                missed.push(&mutant.name);
            }
        }
    }
    ensure!(missed.is_empty(), "{} of {} were not caught: {missed:?}", missed.len(), mutants.len());
    println!("all {} mutants were caught", mutants.len());
    Ok(())
}

/// A bug may make a test wait out its own timeouts before it fails, so the limit is generous.
fn time_limit(with_no_bug: Duration) -> Duration {
    Duration::from_secs(300) + 5 * with_no_bug
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn shards_have_every_mutant_once() {
        let mutants = Manifest::read(root()).unwrap().mutants;
        let shard = |shard| {
            Selection { names: Vec::new(), changed: None, shard, shards: 3 }.choose(&mutants).unwrap()
        };
        let names = Vec::from_iter((0..3).flat_map(shard).map(|mutant| &mutant.name));
        assert_eq!([names.len(), BTreeSet::from_iter(&names).len()], [mutants.len(); 2]);
    }
}
