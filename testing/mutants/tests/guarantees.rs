//! The tests that `docs/guarantees.md` and `docs/known-issues.md` name must exist.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

fn sources(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "rs") => fs::read_to_string(path).unwrap(),
        Err(_) => String::new(),
    }
}

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let code = String::from_iter(["crates", "testing", "specs"].map(|folder| sources(&root.join(folder))));
    let document = fs::read_to_string(root.join("docs/guarantees.md")).unwrap();
    let names = Vec::from_iter(document.split('`').skip(1).step_by(2).filter(|it| it.contains('_')));
    let missing = Vec::from_iter(names.iter().filter(|name| !code.contains(&format!("fn {name}()"))));
    assert!(!names.is_empty() && missing.is_empty(), "there are no tests named {missing:?}");
}

/// So a bug leaves that page with its fix, and no sooner.
#[test]
fn the_known_issues_name_just_the_tests_that_are_expected_to_fail() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let code = sources(&root.join("crates")) + &sources(&root.join("testing"));
    let page = fs::read_to_string(root.join("docs/known-issues.md")).unwrap();
    let is_marked = |test: &&str| {
        let body = test.split("\n}\n").next().unwrap_or_default();
        body.contains(concat!("// Known ", "bug")) || body.contains(concat!(" known", "_bug("))
    };
    let marked = code.split("#[test]\n").skip(1).filter(is_marked);
    let marked = BTreeSet::from_iter(marked.filter_map(|test| test.split_once("fn ")?.1.split('(').next()));
    let rows = page.lines().filter(|line| line.starts_with("| [") && line.contains("](../journal/bugs/"));
    let named = rows.flat_map(|row| row.rsplit('|').nth(1).unwrap_or_default().split('`').skip(1).step_by(2));
    assert_eq!(BTreeSet::from_iter(named), marked, "those in the known issues, and those that are marked");
}
