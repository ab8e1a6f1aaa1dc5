//! Runs the mutants of a small crate, from their file to their verdicts.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;

use super::*;

const SOURCE: &str = r#"
const LIMIT: u8 = 7;

pub fn clamp(n: u8) -> u8 {
    let most = LIMIT;
    if n > most { most } else { n }
}

pub fn untested() -> u8 { 1 }

pub fn doubles() -> impl Iterator<Item = u8> { (1..3).map(|n| { n * 2 }) }

pub fn holder(guard: std::rc::Rc<()>) -> Box<dyn Fn()> { Box::new(move || { let _held = &guard; }) }

#[test]
fn clamps() { assert_eq!([clamp(2), clamp(9)], [2, 7]); }

#[test]
fn doubles_each() { assert!(doubles().eq([2, 4])); }

#[test]
fn holds() {
    let guard = std::rc::Rc::new(());
    let _holder = holder(guard.clone());
    assert_eq!(std::rc::Rc::strong_count(&guard), 2);
}

#[test]
fn is_broken() { assert_eq!(clamp(3), 4); }
"#;

/// Each has a name, a filter of tests, edits, and the start of its verdict.
type Case = (&'static str, &'static str, &'static [(&'static str, &'static str)], &'static str);

const CASES: &[Case] = &[
    ("outer-block", "clamps", &[("n > most", "false")], "caught by clamps"),
    ("inner-block", "clamps", &[("{ most }", "{ 0 }")], "caught by clamps"),
    ("both-blocks", "clamps", &[("= LIMIT;", "= 9; let x = 0;"), ("{ n }", "{ x }")], "caught by clamps"),
    ("across-blocks", "clamps", &[("{ most } else { n }", "{ n } else { most }")], "caught by clamps"),
    ("opaque-type", "doubles", &[("n * 2", "n")], "caught by doubles_each"),
    ("capture", "holds", &[("let _held = &guard;", "")], "caught by holds"),
    ("constant", "clamps", &[("= 7", "= 8")], "caught by clamps"),
    ("other-type", "doubles", &[("(1..3)", "(1..=3)")], "caught by doubles_each"),
    ("harmless", "clamps", &[("n > most", "n >= most")], "SURVIVED"),
    ("unreached", "clamps", &[("{ 1 }", "{ 2 }")], "SURVIVED, since"),
    ("no-test", "nothing", &[("n > most", "false")], "ITS CHECK SELECTS NO TEST"),
    ("broken-test", "is_broken", &[("n > most", "true")], "FAILS WITH NO BUG"),
    ("broken-test-of-a-constant", "is_broken", &[("= 7", "= 1")], "FAILS WITH NO BUG"),
    ("typo", "clamps", &[("n > most", "n > mist")], "DOES NOT COMPILE"),
];

fn verdicts(cases: &[Case], timeout: f64) -> (BTreeMap<String, String>, Vec<String>) {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().join("small");
    let mut mutants = String::new();
    for (name, filter, edits, _) in cases {
        writeln!(mutants, "[[mutants]]\nname = {name:?}\ntest = '-p little --lib {filter}'").unwrap();
        for (find, replace) in *edits {
            writeln!(
                mutants,
                "[[mutants.edits]]\nfile = 'src/lib.rs'\nfind = {find:?}\nreplace = {replace:?}"
            )
            .unwrap();
        }
    }
    for (file, text) in [
        ("Cargo.toml", "[package]\nname = 'little'\nedition = '2024'\n[workspace]"),
        ("src/lib.rs", SOURCE),
        ("testing/mutants/mutants/all.toml", &mutants),
    ] {
        fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
        fs::write(root.join(file), text).unwrap();
    }
    let manifest = Manifest::read(&root).unwrap();
    let copy = Copy::update(&root, folder.path().join("tree"), &manifest.originals).unwrap();
    let (judge, verdicts) = (Judge::new(Limits { timeout, seeds: 0 }), Mutex::new(BTreeMap::new()));
    run(&copy, &manifest, &Vec::from_iter(&manifest.mutants), &judge, 2, |mutant, verdict| {
        assert!(verdicts.lock().insert(mutant.name.clone(), verdict.to_string()).is_none());
    })
    .unwrap();
    assert_eq!(fs::read_to_string(root.join("src/lib.rs")).unwrap(), SOURCE);
    let left_out = plant_all_that_compile(&copy, &manifest).unwrap().left_out;
    (verdicts.into_inner(), left_out.into_iter().map(String::from).collect())
}

#[test]
fn only_a_test_that_fails_with_the_bug_and_passes_without_is_a_catch() {
    let (verdicts, left_out) = verdicts(CASES, 900.0);
    for (name, _, _, expected) in CASES {
        assert!(verdicts[*name].starts_with(expected), "{name}: {}", verdicts[*name]);
    }
    assert_eq!(verdicts["harmless"], "SURVIVED");
    assert_eq!(left_out, ["constant", "broken-test-of-a-constant", "other-type", "typo"]);
}

#[test]
fn a_test_that_hangs_is_no_catch() {
    let (verdicts, _) =
        verdicts(&[("hang", "clamps", &[("{ most }", "{ loop { std::thread::park() } }")], "")], 0.1);
    assert!(verdicts["hang"].starts_with("TIMED OUT"), "{verdicts:?}");
}
