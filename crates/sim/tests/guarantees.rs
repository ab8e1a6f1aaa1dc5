//! The tests that `docs/guarantees.md` names must exist.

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
    let code = sources(&root.join("crates")) + &sources(&root.join("specs"));
    let document = fs::read_to_string(root.join("docs/guarantees.md")).unwrap();
    let names = Vec::from_iter(document.split('`').skip(1).step_by(2).filter(|it| it.contains('_')));
    let missing = Vec::from_iter(names.iter().filter(|name| !code.contains(&format!("fn {name}()"))));
    assert!(!names.is_empty() && missing.is_empty(), "there are no tests named {missing:?}");
}
