//! What `mutants.toml` says.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub checks: BTreeMap<String, Check>,
    pub mutants: Vec<Mutant>,
}

/// Shell commands, run at the root of the copy.
#[derive(Deserialize)]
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
    pub check: String,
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
        let manifest: Self = toml::from_str(&fs::read_to_string(root.join("crates/mutants/mutants.toml"))?)?;
        for mutant in &manifest.mutants {
            ensure!(manifest.checks.contains_key(&mutant.check), "{} names an unknown check", mutant.name);
            mutant.edited_files(root)?;
        }
        Ok(manifest)
    }
}

impl Mutant {
    /// The new text of each file that it changes.
    pub fn edited_files(&self, root: &Path) -> Result<BTreeMap<PathBuf, String>> {
        let mut files = BTreeMap::new();
        for Edit { file, find, replace } in &self.edits {
            let text = files.remove(file).map_or_else(|| fs::read_to_string(root.join(file)), Ok);
            let stale = || format!("the mutant {} no longer fits {}", self.name, file.display());
            let text = text.with_context(stale)?;
            let matches = text.matches(find).count();
            ensure!(matches == 1, "{}: {find:?} is there {matches} times. Update mutants.toml", stale());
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
            let mutant = Mutant { name: "m".into(), check: "c".into(), edits: vec![edit] };
            mutant.edited_files(crate::root()).is_ok()
        };
        assert_eq!(["no such text", "[workspace]", "workspace"].map(fits), [false, true, false]);
    }
}
