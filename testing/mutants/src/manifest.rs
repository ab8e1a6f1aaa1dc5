//! What the files in `mutants/` say. Each `find` must be in its file exactly once.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

const FOLDER: &str = "testing/mutants/mutants";

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Manifest {
    checks: BTreeMap<String, Check>,
    pub mutants: Vec<Mutant>,
}

/// Shell commands, run at the root of the copy.
#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(deny_unknown_fields)]
pub struct Check {
    pub build: String,
    pub run: String,
    /// Marks the line of output that tells of a catch, so that no other way of failing passes for one.
    pub caught: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    pub name: String,
    /// The name of the check that catches it, unless it has `test`.
    check: Option<String>,
    /// The arguments of the `cargo test` that catches it.
    test: Option<String>,
    /// The file that describes it.
    #[serde(skip)]
    source: PathBuf,
    edits: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    find: String,
    replace: String,
}

impl Manifest {
    /// Fails if any mutant no longer fits the tree.
    pub fn read(root: &Path) -> Result<Self> {
        let mut manifest = Self::default();
        for entry in fs::read_dir(root.join(FOLDER))? {
            let source = Path::new(FOLDER).join(entry?.file_name());
            let part: Self = toml::from_str(&fs::read_to_string(root.join(&source))?)
                .with_context(|| source.display().to_string())?;
            manifest.checks.extend(part.checks);
            manifest
                .mutants
                .extend(part.mutants.into_iter().map(|mutant| Mutant { source: source.clone(), ..mutant }));
        }
        manifest.mutants.sort_by(|a, b| a.source.cmp(&b.source));
        let misfits = manifest
            .mutants
            .iter()
            .filter_map(|mutant| manifest.check_of(mutant).and(mutant.edited_files(root)).err());
        let misfits = Vec::from_iter(misfits.map(|error| format!("{error:#}")));
        ensure!(misfits.is_empty(), "{}", misfits.join("\n"));
        Ok(manifest)
    }

    pub fn check_of(&self, mutant: &Mutant) -> Result<Check> {
        match (&mutant.check, &mutant.test) {
            (Some(name), None) => self
                .checks
                .get(name)
                .cloned()
                .with_context(|| format!("{} names an unknown check", mutant.name)),
            (None, Some(arguments)) => Ok(Check {
                build: format!("cargo test --quiet --no-run {arguments}"),
                run: format!("cargo test --quiet {arguments}"),
                caught: "--- FAILED".into(),
            }),
            _ => bail!("{} needs either a check or a test", mutant.name),
        }
    }
}

impl Mutant {
    /// Names the program that checks it: the check, or the arguments of `cargo test` without the tests' names.
    pub fn program(&self) -> Vec<&str> {
        let words = Vec::from_iter(self.test.iter().flat_map(|test| test.split_whitespace()));
        let targets = words.windows(2).filter(|pair| matches!(pair, ["-p" | "--test", _] | [_, "--lib"]));
        self.check.as_deref().into_iter().chain(targets.map(|pair| pair[1])).collect()
    }

    pub fn first_file(&self) -> Option<&Path> {
        self.edits.first().map(|edit| &*edit.file)
    }

    /// Whether it is described in `file`, or changes it.
    pub fn concerns(&self, file: &Path) -> bool {
        self.source == file || self.edits.iter().any(|edit| edit.file == file)
    }

    /// The new text of each file that it changes.
    pub fn edited_files(&self, root: &Path) -> Result<BTreeMap<PathBuf, String>> {
        let mut files = BTreeMap::new();
        for Edit { file, find, replace } in &self.edits {
            let text = files.remove(file).map_or_else(|| fs::read_to_string(root.join(file)), Ok);
            let stale = || format!("the mutant {} no longer fits {}", self.name, file.display());
            let text = text.with_context(stale)?;
            let matches = text.matches(find).count();
            ensure!(
                matches == 1,
                "{}: {find:?} is there {matches} times. Update {}",
                stale(),
                self.source.display()
            );
            files.insert(file.clone(), text.replace(find, replace));
        }
        Ok(files)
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
        let fits = |find: &str| {
            let edit = Edit { file: "Cargo.toml".into(), find: find.into(), replace: String::new() };
            let mutant = Mutant {
                name: "m".into(),
                check: None,
                test: None,
                source: PathBuf::new(),
                edits: vec![edit],
            };
            mutant.edited_files(crate::root()).is_ok()
        };
        assert_eq!(["no such text", "[workspace]", "workspace"].map(fits), [false, true, false]);
    }
}
