//! An unbiased `select!` draws its order from a generator that no seed controls.

use std::fs;
use std::path::Path;

const SELECT: &str = concat!("select", "!");

/// The line numbers of the selects in `source` that are not biased.
fn unbiased(source: &str) -> Vec<usize> {
    let code: Vec<_> = source.lines().map(|line| line.split("//").next().unwrap_or_default()).collect();
    let code = code.join("\n");
    let is_unbiased = |&at: &usize| {
        let arms = code[at + SELECT.len()..].trim_start().strip_prefix(['{', '(', '[']);
        arms.is_some_and(|arms| !arms.trim_start().starts_with("biased;"))
    };
    let selects = code.match_indices(SELECT).map(|(at, _)| at);
    selects.filter(is_unbiased).map(|at| 1 + code[..at].matches('\n').count()).collect()
}

fn unbiased_under(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .flat_map(|entry| unbiased_under(&entry.unwrap().path()))
            .collect();
    }
    if path.extension().is_none_or(|extension| extension != "rs") {
        return Vec::new();
    }
    let lines = unbiased(&fs::read_to_string(path).unwrap());
    lines.iter().map(|line| format!("{}:{line}", path.display())).collect()
}

#[test]
fn every_select_is_biased() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let found = ["crates", "testing"].map(|folder| unbiased_under(&root.join(folder))).concat();
    assert_eq!(found, Vec::<String>::new(), "start each with `biased;`");
}

#[test]
fn an_unbiased_select_is_found() {
    let source = format!("{SELECT} {{ // why\n biased; }}\n// {SELECT} {{\n{SELECT} {{ () = a => b }}");
    assert_eq!(unbiased(&source), [4]);
}
