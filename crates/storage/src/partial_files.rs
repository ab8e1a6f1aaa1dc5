//! The half-written objects that killed hosts leave in a directory.
//!
//! `object_store` writes an object as `NAME#NUMBER` and then renames it, and can neither list nor delete such files.
//! Here they are listed and deleted under the object's name. So the rule that says when that name is garbage covers
//! them too, and no age need be guessed at after which a slow upload must have died.

use std::fs::{self, DirEntry};
use std::io;
use std::path::Path;

use crate::UNKNOWN_SIZE;

/// What size a half-written file is listed with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Partial {
    Counted,
    Empty,
}

/// For every file whose name has this `prefix`, whole or not, its object's name and its size. A name may come more than once.
/// Nothing else is opened, since it may be another program's.
pub(crate) fn files_under(root: &Path, prefix: &str, partial: Partial) -> io::Result<Vec<(String, u64)>> {
    let (folder, start) = prefix.rsplit_once('/').unwrap_or(("", prefix));
    files_in(root, folder.as_ref(), start, partial)
}

fn files_in(root: &Path, folder: &Path, start: &str, partial: Partial) -> io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    for entry in entries(&root.join(folder))?.into_iter().filter(|it| object_of(it).starts_with(start)) {
        if unless_gone(entry.file_type())?.is_some_and(|it| it.is_dir()) {
            files.extend(files_in(root, &folder.join(entry.file_name()), "", partial)?);
        } else if let Some(bytes) = listed_size(entry.metadata(), partial == Partial::Empty)? {
            let counts = partial == Partial::Counted || entry.file_name() == *object_of(&entry);
            files.push((
                folder.join(object_of(&entry)).to_string_lossy().into(),
                if counts { bytes } else { 0 },
            ));
        }
    }
    Ok(files)
}

/// `None` if the file has gone. A listing beside a witness is to show what is missing, and one bad file must not prevent that.
pub(crate) fn listed_size(
    found: io::Result<fs::Metadata>,
    is_beside_witness: bool,
) -> io::Result<Option<u64>> {
    match unless_gone(found) {
        Err(_) if is_beside_witness => Ok(Some(UNKNOWN_SIZE)),
        found => Ok(found?.map(|it| it.len())),
    }
}

/// Removes the object at `path`, or if there is none, its half-written files. Looking for those reads the whole
/// folder, which would be too slow for every deletion.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    if unless_gone(fs::remove_file(path))?.is_none() {
        for entry in entries(path.parent().expect("an object is in a folder"))? {
            if path.ends_with(object_of(&entry)) {
                unless_gone(fs::remove_file(entry.path()))?;
            }
        }
    }
    Ok(())
}

fn object_of(entry: &DirEntry) -> String {
    entry.file_name().to_string_lossy().split('#').next().unwrap_or_default().into()
}

fn entries(folder: &Path) -> io::Result<Vec<DirEntry>> {
    unless_gone(fs::read_dir(folder))?.into_iter().flatten().collect()
}

pub(crate) fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[test]
fn a_file_whose_size_cannot_be_read_is_listed_only_beside_a_witness() {
    use io::ErrorKind::{NotFound, PermissionDenied};

    assert_eq!(listed_size(Err(PermissionDenied.into()), true).unwrap(), Some(UNKNOWN_SIZE));
    assert_eq!(listed_size(Err(NotFound.into()), true).unwrap(), None);
    listed_size(Err(PermissionDenied.into()), false).unwrap_err();
}
