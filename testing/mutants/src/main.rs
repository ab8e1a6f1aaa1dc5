//! Plants the bugs in `mutants/`, and requires that each is caught.
//!
//! The bugs exist only in a copy of the tree, so no build of Anabranch has a switch for them. The copy is built once,
//! with every mutant behind a switch. One that cannot have a switch gets a build of its own. A catch counts only if the
//! test that failed passes without the bug.

mod copy;
mod manifest;
mod switches;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use anyhow::{Result, anyhow, bail, ensure};
use clap::Parser;
use parking_lot::Mutex;

use crate::copy::{Copy, Diagnostic, Program, rendered, text};
use crate::manifest::{Manifest, Mutant};
use crate::switches::Switched;
use crate::trial::{Judge, Limits, Verdict};

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in the workspace")
}

/// Plants bugs in a copy of the tree, and requires that each is caught.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    selection: Selection,
    /// How many mutants to try at once. [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    #[command(flatten)]
    limits: Limits,
}

#[derive(clap::Args)]
struct Selection {
    /// The mutants to run, in this order. [default: all]
    names: Vec<String>,
    /// Only the mutants of files that differ from this Git revision.
    #[arg(long, value_name = "REVISION")]
    changed: Option<String>,
}

impl Selection {
    fn choose<'a>(&self, all: &'a [Mutant]) -> Result<Vec<&'a Mutant>> {
        let named = |name: &String| {
            all.iter().find(|mutant| mutant.name == *name).ok_or_else(|| anyhow!("there is no mutant {name}"))
        };
        let mut chosen = match &self.names[..] {
            [] => Vec::from_iter(all),
            names => names.iter().map(named).collect::<Result<_>>()?,
        };
        if let Some(revision) = &self.changed {
            let files = files_changed_since(revision)?;
            chosen.retain(|mutant| files.iter().any(|file| mutant.concerns(file)));
        }
        Ok(chosen)
    }
}

fn files_changed_since(revision: &str) -> Result<Vec<PathBuf>> {
    let output =
        Command::new("git").args(["diff", "--name-only", revision, "--"]).current_dir(root()).output()?;
    ensure!(output.status.success(), "{}", text(&output));
    Ok(String::from_utf8(output.stdout)?.lines().map(PathBuf::from).collect())
}

fn main() -> Result<()> {
    let (Arguments { selection, jobs, limits }, manifest) = (Arguments::parse(), Manifest::read(root())?);
    let chosen = selection.choose(&manifest.mutants)?;
    let jobs = jobs.map_or_else(thread::available_parallelism, Ok)?.get();
    let copy = Copy::update(root(), root().join("target/mutants/tree"), &manifest.originals)?;
    let missed = Mutex::new(Vec::new());
    run(&copy, &manifest, &chosen, &Judge::new(limits), jobs, |mutant, verdict| {
        println!("{}: {verdict}", mutant.name);
        missed.lock().extend((!matches!(verdict, Verdict::Caught(_))).then(|| mutant.name.clone()));
    })?;
    let missed = missed.into_inner();
    ensure!(missed.is_empty(), "{} of {} were not caught: {}", missed.len(), chosen.len(), missed.join(" "));
    println!("all {} mutants were caught", chosen.len());
    Ok(())
}

fn run(
    copy: &Copy,
    manifest: &Manifest,
    chosen: &[&Mutant],
    judge: &Judge,
    jobs: usize,
    report: impl Fn(&Mutant, Verdict) + Sync,
) -> Result<()> {
    let switched = plant_all_that_compile(copy, manifest)?;
    let (alone, together): (Vec<&Mutant>, Vec<_>) =
        chosen.iter().partition(|mutant| switched.left_out.contains(&&*mutant.name));
    eprintln!("building {} mutants together, and then {} one by one", together.len(), alone.len());
    let build_with_no_bug = |mutants: &[&Mutant]| {
        copy.write(&[&manifest.originals, &switched.files])?;
        build(copy, mutants)?.map_err(|errors| anyhow!(rendered(&errors)))
    };

    let programs = build_with_no_bug(&together)?;
    let waiting = Mutex::new(together.into_iter());
    let work = || {
        for mutant in std::iter::from_fn(|| waiting.lock().next()) {
            let tried = judge.try_to_catch(mutant, true, &programs)?;
            report(mutant, tried.map_or_else(Ok, |failure| judge.confirm(failure))?);
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..jobs).map(|_| scope.spawn(work)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a job panicked"))
    })?;

    let mut failures = Vec::new();
    for &mutant in &alone {
        copy.write(&[&manifest.originals, &switched.files, &mutant.edited_files(&manifest.originals)])?;
        let tried = match build(copy, &[mutant])? {
            Ok(programs) => judge.try_to_catch(mutant, false, &programs)?,
            Err(errors) => Err(Verdict::DoesNotCompile(rendered(&errors))),
        };
        match tried {
            Ok(failure) => failures.push((mutant, failure)),
            Err(verdict) => report(mutant, verdict),
        }
    }
    build_with_no_bug(&Vec::from_iter(failures.iter().map(|(mutant, _)| *mutant)))?;
    for (mutant, failure) in failures {
        report(mutant, judge.confirm(failure)?);
    }
    Ok(())
}

/// Plants every mutant, chosen or not, so that the build serves the next choice too. Those that the compiler blames
/// for an error are left out.
fn plant_all_that_compile<'a>(copy: &Copy, manifest: &'a Manifest) -> Result<Switched<'a>> {
    let mut blamed = BTreeSet::from_iter(manifest.mutants.iter().filter(|it| it.alone).map(|it| &*it.name));
    loop {
        let wanted = manifest.mutants.iter().filter(|mutant| !blamed.contains(&*mutant.name));
        let mut switched = Switched::plant(&manifest.originals, wanted)?;
        copy.write(&[&manifest.originals, &switched.files])?;
        let Err(errors) = copy.cargo(["check", "--keep-going"])? else {
            switched.left_out.extend(blamed);
            eprintln!("these have no switch: {}", switched.left_out.join(" "));
            return Ok(switched);
        };
        let known = blamed.len();
        for error in &errors {
            if let Some(mutant) = error.places().find_map(|(file, byte)| switched.mutant_at(file, byte))
                && blamed.insert(mutant)
            {
                eprintln!(
                    "{mutant} does not compile behind a switch, so mend it or give it `alone = true`:\n{}",
                    rendered(std::slice::from_ref(error))
                );
            }
        }
        if blamed.len() == known {
            bail!("the copy does not compile:\n{}", rendered(&errors));
        }
    }
}

fn build(copy: &Copy, mutants: &[&Mutant]) -> Result<Result<Vec<Program>, Vec<Diagnostic>>> {
    if mutants.is_empty() {
        return Ok(Ok(Vec::new()));
    }
    let targets = BTreeSet::from_iter(mutants.iter().flat_map(|mutant| mutant.check.targets()));
    copy.cargo(["test", "--no-run"].into_iter().chain(targets.iter().map(String::as_str)))
}
