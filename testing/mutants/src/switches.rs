//! Plants many mutants at once, each behind a switch, so that one build serves them all ("mutant schemata").
//!
//! A block that holds an edit becomes `{ if SWITCH { edited } else { original } }`. A switch is a variable of the
//! environment, so the programs that a test starts have it too. Its value names a file that the program makes when it
//! first runs the edited block, which tells a test that does not notice a bug from one that never reaches it.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use syn::spanned::Spanned;
use syn::visit::{self, Visit};

use crate::manifest::{Edit, Files, Mutant};

/// The name of the variable that turns a mutant on.
pub fn variable(mutant: &str) -> String {
    format!("MUTANT_{}", mutant.replace('-', "_"))
}

fn switch(mutant: &str) -> String {
    format!(
        "{{ static ON: ::std::sync::LazyLock<bool> = ::std::sync::LazyLock::new(|| \
         ::std::env::var_os({:?}).map(|path| ::std::fs::write(path, [])).is_some()); *ON }}",
        variable(mutant)
    )
}

/// The files with the switches in them.
#[derive(Default)]
pub struct Switched<'a> {
    pub files: Files,
    /// The mutants that have no switch, such as those that change a type or a constant.
    pub left_out: Vec<&'a str>,
    /// Where each edited block is in `files`.
    arms: Vec<(PathBuf, Range<usize>, &'a str)>,
}

/// A mutant's version of a block.
struct Arm<'a> {
    mutant: &'a str,
    block: Range<usize>,
    text: String,
}

impl<'a> Switched<'a> {
    pub fn plant(originals: &Files, mutants: impl Iterator<Item = &'a Mutant>) -> Result<Self> {
        let mut blocks = BTreeMap::new();
        for (file, text) in originals.iter().filter(|(file, _)| file.extension() == Some("rs".as_ref())) {
            let mut found = Blocks::default();
            found.visit_file(&syn::parse_file(text).with_context(|| file.display().to_string())?);
            blocks.insert(file, found.ranges);
        }
        let (mut switched, mut arms) = (Self::default(), BTreeMap::<_, Vec<_>>::new());
        for mutant in mutants {
            let in_file = |edits: &'a [Edit]| {
                let file = &edits[0].file;
                Some((file, arms_of(&mutant.name, edits, &originals[file], blocks.get(file)?)?))
            };
            match mutant.edits.chunk_by(|a, b| a.file == b.file).map(in_file).collect::<Option<Vec<_>>>() {
                Some(all) => {
                    all.into_iter().for_each(|(file, new)| arms.entry(file).or_default().extend(new))
                }
                None => switched.left_out.push(&mutant.name),
            }
        }
        for (file, arms) in arms {
            switched.write(file, &originals[file], &arms);
        }
        Ok(switched)
    }

    /// Arms go in front of their block, and a brace behind it, so those of nested blocks stay in the original.
    fn write(&mut self, file: &Path, original: &str, arms: &[Arm<'a>]) {
        let mut insertions =
            Vec::from_iter(arms.iter().flat_map(|arm| [(arm.block.start, Some(arm)), (arm.block.end, None)]));
        insertions.sort_by_key(|&(at, arm)| (at, arm.is_some()));
        let (mut text, mut copied) = (String::new(), 0);
        for (at, arm) in insertions {
            text += &original[copied..at];
            copied = at;
            match arm {
                Some(arm) => {
                    let start = text.len();
                    write!(text, "{{ if {} {} else ", switch(arm.mutant), arm.text).expect("it is a string");
                    self.arms.push((file.into(), start..text.len(), arm.mutant));
                }
                None => text += " }",
            }
        }
        self.files.insert(file.into(), text + &original[copied..]);
    }

    /// The mutant whose code is at a byte of one of `files`.
    pub fn mutant_at(&self, file: &Path, byte: usize) -> Option<&'a str> {
        self.arms.iter().find(|(path, range, _)| path == file && range.contains(&byte)).map(|arm| arm.2)
    }
}

/// For each edit of one file, takes the smallest block around it that is still a block when it is edited.
fn arms_of<'a>(mutant: &'a str, edits: &[Edit], text: &str, blocks: &[Range<usize>]) -> Option<Vec<Arm<'a>>> {
    let changes = Vec::from_iter(edits.iter().map(|edit| change(edit, text)));
    let arm = |block: &Range<usize>| {
        let mut text = text[block.clone()].to_owned();
        for (range, new) in changes.iter().rev().filter(|(range, _)| surrounds(block, range)) {
            text.replace_range(range.start - block.start..range.end - block.start, new);
        }
        syn::parse_str::<syn::Block>(&text).is_ok().then(|| Arm { mutant, block: block.clone(), text })
    };
    let mut arms = Vec::<Arm>::new();
    for (range, _) in &changes {
        if arms.iter().all(|known| !surrounds(&known.block, range)) {
            let new = blocks.iter().rev().filter(|block| surrounds(block, range)).find_map(arm)?;
            arms.retain(|known| !surrounds(&new.block, &known.block));
            arms.push(new);
        }
    }
    Some(arms)
}

fn surrounds(block: &Range<usize>, inner: &Range<usize>) -> bool {
    block.start < inner.start && inner.end < block.end
}

/// An edit without the text at its two ends that it only quotes.
fn change<'a>(edit: &'a Edit, text: &str) -> (Range<usize>, &'a str) {
    fn common(a: impl Iterator<Item = char>, b: impl Iterator<Item = char>) -> usize {
        a.zip(b).take_while(|(a, b)| a == b).map(|(a, _)| a.len_utf8()).sum()
    }
    let (old, new) = (&text[edit.range.clone()], &edit.text);
    let head = common(old.chars(), new.chars());
    let tail = common(old[head..].chars().rev(), new[head..].chars().rev());
    (edit.range.start + head..edit.range.end - tail, &new[head..new.len() - tail])
}

/// Finds the blocks that can take a switch, outer ones first.
///
/// Those inside a closure or an `async` block cannot, since it would capture what either version uses, and so hold a
/// guard that the mutant drops. In a function that returns `impl Trait` they must, since two closures differ in type.
#[derive(Default)]
struct Blocks {
    ranges: Vec<Range<usize>>,
    returns_opaque_type: bool,
}

impl<'ast> Visit<'ast> for Blocks {
    fn visit_block(&mut self, block: &'ast syn::Block) {
        self.ranges.push(block.span().byte_range());
        visit::visit_block(self, block);
    }

    fn visit_signature(&mut self, signature: &'ast syn::Signature) {
        self.returns_opaque_type = false;
        self.visit_return_type(&signature.output);
    }

    fn visit_type_impl_trait(&mut self, _: &'ast syn::TypeImplTrait) {
        self.returns_opaque_type = true;
    }

    fn visit_expr(&mut self, expression: &'ast syn::Expr) {
        if self.returns_opaque_type || !matches!(expression, syn::Expr::Closure(_) | syn::Expr::Async(_)) {
            visit::visit_expr(self, expression);
        }
    }
}
