//! Finds the types that a crate can decode, by reading its source, so that a new call or record cannot be overlooked.

use std::fs;
use std::path::Path;

/// The full name of each type in the crate that derives `Deserialize`, outside tests and migrations.
pub(crate) fn decodable_types(folder: &Path) -> Vec<String> {
    let name = folder.file_name().expect("a crate has a folder").to_string_lossy().replace('-', "_");
    types_under(&folder.join("src"), &format!("anabranch_{name}"))
}

fn types_under(folder: &Path, module: &str) -> Vec<String> {
    let mut types = Vec::new();
    for entry in fs::read_dir(folder).expect("the source is there") {
        let path = entry.expect("the source can be listed").path();
        let inner = match &*path.file_stem().expect("a file has a name").to_string_lossy() {
            "tests" | "migration" => continue,
            "lib" | "mod" => module.into(),
            stem => format!("{module}::{stem}"),
        };
        if path.is_dir() {
            types.extend(types_under(&path, &inner));
        } else {
            let source = fs::read_to_string(&path).expect("the source can be read");
            types.extend(types_in(&source).map(|name| format!("{inner}::{name}")));
        }
    }
    types
}

pub(crate) fn types_in(source: &str) -> impl Iterator<Item = &str> {
    source.split("#[derive(").skip(1).filter_map(|rest| {
        let (derived, item) = rest.split_once(')').filter(|(derived, _)| derived.contains("Deserialize"))?;
        let words = item.split(|c: char| !c.is_alphanumeric() && c != '_');
        let name = words.skip_while(|word| !["struct", "enum"].contains(word)).nth(1);
        Some(name.unwrap_or_else(|| panic!("no type follows derive({derived})")))
    })
}
