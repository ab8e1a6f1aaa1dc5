//! Builds in a copy of the tree, so that no planted bug is ever in the tree itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::manifest::Files;

/// A copy of the tree, with its build beside it. Only files that differ are written, so the next build is short.
pub struct Copy(PathBuf);

/// A program that Cargo has built.
pub struct Program {
    pub path: PathBuf,
    /// Its package's folder, where Cargo would run it.
    pub folder: PathBuf,
    pub package: String,
    pub target: Target,
    pub is_test: bool,
}

#[derive(Deserialize)]
pub struct Target {
    pub name: String,
    pub kind: Vec<String>,
}

/// What the compiler says.
#[derive(Deserialize)]
pub struct Diagnostic {
    level: String,
    pub rendered: Option<String>,
    spans: Vec<Span>,
    children: Vec<Diagnostic>,
}

#[derive(Deserialize)]
struct Span {
    file_name: PathBuf,
    byte_start: usize,
    expansion: Option<Box<Expansion>>,
}

#[derive(Deserialize)]
struct Expansion {
    span: Span,
}

#[derive(Deserialize)]
struct Profile {
    test: bool,
}

#[derive(Deserialize)]
#[serde(tag = "reason", rename_all = "kebab-case")]
enum Line {
    CompilerArtifact {
        package_id: String,
        manifest_path: PathBuf,
        target: Target,
        profile: Profile,
        executable: Option<PathBuf>,
    },
    CompilerMessage {
        message: Diagnostic,
    },
    #[serde(other)]
    Other,
}

impl Diagnostic {
    /// Each file and byte that it points at, with the places that called the macros there.
    pub fn places(&self) -> impl Iterator<Item = (&Path, usize)> {
        let spans = self.spans.iter().chain(self.children.iter().flat_map(|child| &child.spans));
        spans
            .flat_map(|span| std::iter::successors(Some(span), |span| Some(&span.expansion.as_ref()?.span)))
            .map(|span| (&*span.file_name, span.byte_start))
    }
}

impl Copy {
    /// Leaves the files in `planted` to [`Self::write`].
    pub fn update(from: &Path, to: PathBuf, planted: &Files) -> Result<Self> {
        let copy = Self(to);
        copy.update_folder(from, Path::new(""), planted)?;
        Ok(copy)
    }

    fn update_folder(&self, root: &Path, folder: &Path, planted: &Files) -> Result<()> {
        fs::create_dir_all(self.0.join(folder))?;
        for entry in fs::read_dir(self.0.join(folder))? {
            let entry = entry?;
            if !root.join(folder).join(entry.file_name()).exists() {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
            }
        }
        for entry in fs::read_dir(root.join(folder))? {
            let entry = entry?;
            let (name, kind) = (entry.file_name(), entry.file_type()?);
            let path = folder.join(&name);
            if kind.is_dir() && name != "target" && !name.to_string_lossy().starts_with('.') {
                self.update_folder(root, &path, planted)?;
            } else if kind.is_file() && !planted.contains_key(&path) {
                self.write_file(&path, &fs::read(entry.path())?)?;
                fs::set_permissions(self.0.join(path), entry.metadata()?.permissions())?;
            }
        }
        Ok(())
    }

    /// Where several of the layers have a file, the last one's text is written.
    pub fn write(&self, layers: &[&Files]) -> Result<()> {
        let files = std::collections::BTreeMap::from_iter(layers.iter().copied().flatten());
        files.into_iter().try_for_each(|(path, text)| self.write_file(path, text.as_bytes()))
    }

    fn write_file(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        let path = self.0.join(path);
        if fs::read(&path).ok().as_deref() != Some(bytes) {
            fs::write(path, bytes)?;
        }
        Ok(())
    }

    /// Runs Cargo on the whole workspace, so that dependencies always have the same features and are built once.
    pub fn cargo<'a>(
        &self,
        arguments: impl IntoIterator<Item = &'a str>,
    ) -> Result<Result<Vec<Program>, Vec<Diagnostic>>> {
        let output = Command::new("cargo")
            .args(arguments)
            .args(["--workspace", "--message-format=json"])
            .current_dir(&self.0)
            .env("CARGO_TARGET_DIR", self.0.with_file_name("build"))
            .output()?;
        let (mut programs, mut errors) = (Vec::new(), Vec::new());
        for message in serde_json::Deserializer::from_slice(&output.stdout).into_iter() {
            match message? {
                Line::CompilerArtifact { package_id, manifest_path, target, profile, executable } => {
                    let Some(path) = executable else { continue };
                    // An id ends in `#name@version`.
                    let package =
                        package_id.rsplit(['#', '@']).nth(1).context("a package has no name")?.into();
                    let folder = manifest_path.with_file_name("");
                    programs.push(Program { path, folder, package, target, is_test: profile.test });
                }
                Line::CompilerMessage { message } if message.level == "error" => errors.push(message),
                _ => {}
            }
        }
        ensure!(output.status.success() || !errors.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(if errors.is_empty() { Ok(programs) } else { Err(errors) })
    }
}

pub fn rendered(errors: &[Diagnostic]) -> String {
    errors.iter().filter_map(|error| error.rendered.as_deref()).collect()
}

pub fn text(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned() + &String::from_utf8_lossy(&output.stdout)
}
