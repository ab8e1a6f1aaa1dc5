//! Replaces a small file so that a power cut leaves its old contents or its new.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

/// A link stays, and its target is replaced. A file that exists keeps its permissions, and its owner if this process may
/// give it that. A new one gets `mode`, less the umask. The new contents are sure to last only after [`sync_folders_above`].
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let draft = path.with_added_extension("new");
    // One that was left behind could be open to others.
    fs::remove_file(&draft).ok();
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    if let Ok(old) = fs::metadata(&path) {
        fchown(&file, Some(old.uid()), Some(old.gid())).ok();
        file.set_permissions(old.permissions()).ok();
    }
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)
}

/// Makes the name of `path` last, and those of the folders that lead to it.
pub fn sync_folders_above(path: &Path) -> io::Result<()> {
    for parent in path.canonicalize()?.ancestors().skip(1).filter_map(|parent| File::open(parent).ok()) {
        // A read-only file system above it has nothing to sync, and may say so with an error.
        parent.sync_all().or_else(|error| match error.kind() {
            io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        })?;
    }
    Ok(())
}

#[test]
fn a_file_is_never_written_in_place_and_keeps_its_links_and_permissions() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let folder = tempfile::tempdir().unwrap();
    let [file, link, old] = ["file", "link", "old"].map(|name| folder.path().join(name));
    replace(&file, b"first", 0o600).unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
    fs::hard_link(&file, &old).and_then(|()| symlink(&file, &link)).unwrap();
    replace(&link, b"second", 0o600).unwrap();
    assert_eq!([&file, &old].map(|it| fs::read_to_string(it).unwrap()), ["second", "first"]);
    assert!(link.is_symlink() && fs::metadata(&file).unwrap().mode() & 0o777 == 0o640);
}
