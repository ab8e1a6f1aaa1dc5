//! Plants the bugs in `mutants/` one at a time, and requires that each is caught.
//!
//! The bugs exist only in a copy of the tree, so no build of Anabranch has a switch for them. A catch counts only
//! if the same check passes without the bug, and the copy compiles with it.

mod manifest;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Result, bail, ensure};
use clap::Parser;

use crate::manifest::{Check, Manifest, Mutant};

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
        Ok(mutants.iter().filter(is_wanted).skip(self.shard).step_by(self.shards).collect())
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
    let copy = Copy::make(selection.shard)?;
    for check in mutants.iter().map(|mutant| manifest.check_of(mutant)).collect::<Result<BTreeSet<_>>>()? {
        let output = copy.run(&check)?;
        ensure!(output.status.success(), "`{}` fails with no bug planted:\n{}", check.run, text(&output));
        println!("passes with no bug planted: {}", check.run);
    }
    let mut survivors = Vec::new();
    for mutant in &mutants {
        let check = &manifest.check_of(mutant)?;
        let output = copy.run_edited(check, &mutant.edited_files(&copy.0)?)?;
        let said = text(&output);
        match said.lines().rfind(|line| line.contains(&check.caught)).filter(|_| !output.status.success()) {
            Some(catch) => println!("caught   {}: {catch}", mutant.name),
            None => {
                println!("SURVIVED {}: {}", mutant.name, said.lines().last().unwrap_or_default());
                survivors.push(&mutant.name);
            }
        }
    }
    ensure!(survivors.is_empty(), "not caught: {survivors:?}");
    println!("all {} mutants were caught", mutants.len());
    Ok(())
}

/// A copy of the tree under `target/`. Only its build is kept, for the next run.
struct Copy(PathBuf);

impl Copy {
    fn make(shard: usize) -> Result<Self> {
        let copy = Self(root().join(format!("target/mutants/{shard}/tree")));
        let _ = fs::remove_dir_all(&copy.0);
        copy_folder(root(), &copy.0)?;
        Ok(copy)
    }

    fn run_edited(&self, check: &Check, edited: &BTreeMap<PathBuf, String>) -> Result<Output> {
        let mut originals = Vec::new();
        for (file, text) in edited {
            let path = self.0.join(file);
            originals.push((path.clone(), fs::read(&path)?));
            fs::write(path, text)?;
        }
        let output = self.run(check)?;
        originals.into_iter().try_for_each(|(path, original)| fs::write(path, original))?;
        Ok(output)
    }

    fn run(&self, check: &Check) -> Result<Output> {
        let built = self.shell(&check.build)?;
        ensure!(built.status.success(), "the copy does not compile, which is no catch:\n{}", text(&built));
        self.shell(&check.run)
    }

    fn shell(&self, command: &str) -> Result<Output> {
        let mut shell = Command::new("sh");
        shell
            .args(["-c", command])
            .current_dir(&self.0)
            .env("CARGO_TARGET_DIR", self.0.with_file_name("build"));
        Ok(shell.output()?)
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

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned() + &String::from_utf8_lossy(&output.stdout)
}

#[cfg(test)]
mod tests {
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
