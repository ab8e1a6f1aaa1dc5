//! Plants the bugs of `mutants.toml` one at a time, and requires that each is caught. Name some to run only those.
//!
//! The bugs exist only in a copy of the tree, so no build of Anabranch has a switch for them. A catch counts only
//! if the same check passes without the bug, and the copy compiles with it.

mod manifest;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Result, bail, ensure};

use crate::manifest::{Check, Manifest};

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in the workspace")
}

fn main() -> Result<()> {
    let Manifest { checks, mut mutants } = Manifest::read(root())?;
    let named: Vec<String> = std::env::args().skip(1).collect();
    if let Some(name) = named.iter().find(|name| mutants.iter().all(|mutant| mutant.name != **name)) {
        bail!("there is no mutant {name}");
    }
    mutants.retain(|mutant| named.is_empty() || named.contains(&mutant.name));

    let copy = Copy::make()?;
    for name in mutants.iter().map(|mutant| &mutant.check).collect::<BTreeSet<_>>() {
        let output = copy.run(&checks[name])?;
        ensure!(output.status.success(), "the check {name} fails with no bug planted:\n{}", text(&output));
        println!("{name}: passes with no bug planted");
    }
    let mut survivors = Vec::new();
    for mutant in &mutants {
        let check = &checks[&mutant.check];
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
    fn make() -> Result<Self> {
        let copy = Self(root().join("target/mutants/tree"));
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
