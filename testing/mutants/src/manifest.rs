//! What the files in `mutants/` say. Each `find` must be in its file exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use serde::Deserialize;

const FOLDER: &str = "testing/mutants/mutants";

/// The text of some files, by their paths from the root of the tree.
pub type Files = BTreeMap<PathBuf, String>;

#[derive(Default)]
pub struct Manifest {
    pub mutants: Vec<Mutant>,
    /// Each file that a mutant changes, as it is in the tree.
    pub originals: Files,
}

pub struct Mutant {
    pub name: String,
    pub check: Check,
    /// It does not compile behind a switch. Saying so spares every run the attempt, and the rebuild that follows.
    pub alone: bool,
    /// The file that describes it.
    pub source: PathBuf,
    pub edits: Vec<Edit>,
}

/// What must fail when the bug is planted.
pub enum Check {
    Tests(Tests),
    /// The name of one of the simulator's scenarios.
    Storm(String),
}

/// The arguments of `cargo test` that a mutant may use.
#[derive(Parser)]
#[command(no_binary_name = true)]
pub struct Tests {
    #[arg(short)]
    pub package: String,
    #[arg(long)]
    pub lib: bool,
    #[arg(long)]
    pub test: Option<String>,
    pub filters: Vec<String>,
}

pub struct Edit {
    pub file: PathBuf,
    /// The bytes of the original that it replaces.
    pub range: Range<usize>,
    pub text: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenFile {
    mutants: Vec<WrittenMutant>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenMutant {
    name: String,
    test: Option<String>,
    storm: Option<String>,
    #[serde(default)]
    alone: bool,
    edits: Vec<WrittenEdit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenEdit {
    file: PathBuf,
    find: String,
    replace: String,
}

impl Manifest {
    /// Fails if any mutant no longer fits the tree.
    pub fn read(root: &Path) -> Result<Self> {
        let (mut manifest, mut misfits) = (Self::default(), Vec::new());
        let names = fs::read_dir(root.join(FOLDER))?.map(|entry| Ok(entry?.file_name()));
        for name in names.collect::<Result<BTreeSet<_>>>()? {
            let source = Path::new(FOLDER).join(name);
            let file: WrittenFile = toml::from_str(&fs::read_to_string(root.join(&source))?)
                .with_context(|| source.display().to_string())?;
            for mutant in file.mutants {
                let name = mutant.name.clone();
                if let Err(error) = manifest.add(root, &source, mutant) {
                    misfits.push(format!("update the mutant {name} in {}: {error:#}", source.display()));
                }
            }
        }
        ensure!(misfits.is_empty(), "{}", misfits.join("\n"));
        Ok(manifest)
    }

    fn add(&mut self, root: &Path, source: &Path, written: WrittenMutant) -> Result<()> {
        let WrittenMutant { name, test, storm, alone, edits: written_edits } = written;
        ensure!(self.mutants.iter().all(|other| other.name != name), "its name is taken");
        let check = match (test, storm) {
            (Some(arguments), None) => Check::Tests(Tests::try_parse_from(arguments.split_whitespace())?),
            (None, Some(scenario)) => Check::Storm(scenario),
            _ => bail!("it needs either a test or a storm"),
        };
        let mut edits = Vec::new();
        for WrittenEdit { file, find, replace } in written_edits {
            let about_file = || file.display().to_string();
            if !self.originals.contains_key(&file) {
                let text = fs::read_to_string(root.join(&file)).with_context(about_file)?;
                self.originals.insert(file.clone(), text);
            }
            let range = only_match(&self.originals[&file], &find).with_context(about_file)?;
            edits.push(Edit { file, range, text: replace });
        }
        edits.sort_by(|a, b| (&a.file, a.range.start).cmp(&(&b.file, b.range.start)));
        ensure!(
            edits.is_sorted_by(|a, b| a.file != b.file || a.range.end <= b.range.start),
            "its edits overlap"
        );
        self.mutants.push(Mutant { name, check, alone, source: source.into(), edits });
        Ok(())
    }
}

fn only_match(text: &str, find: &str) -> Result<Range<usize>> {
    match Vec::from_iter(text.match_indices(find))[..] {
        [(start, _)] => Ok(start..start + find.len()),
        ref matches => bail!("{find:?} is there {} times", matches.len()),
    }
}

impl Mutant {
    /// Whether it is described in `file`, or changes it.
    pub fn concerns(&self, file: &Path) -> bool {
        self.source == file || self.edits.iter().any(|edit| edit.file == file)
    }

    /// The new text of each file that it changes.
    pub fn edited_files(&self, originals: &Files) -> Files {
        let mut files = Files::new();
        for Edit { file, range, text } in self.edits.iter().rev() {
            files
                .entry(file.clone())
                .or_insert_with(|| originals[file].clone())
                .replace_range(range.clone(), text);
        }
        files
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_fits_the_tree() {
        assert!(!Manifest::read(crate::root()).unwrap().mutants.is_empty());
    }

    #[test]
    fn an_edit_must_match_exactly_once() {
        assert_eq!(["c", "b", "a"].map(|find| only_match("aba", find).ok()), [None, Some(1..2), None]);
    }
}
