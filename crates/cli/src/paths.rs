//! Where a path leads, however it is spelt.

use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf, absolute};

/// As [`Path::canonicalize`], but what it leads to need not exist yet.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = absolute(path)?;
    let missing = match path.canonicalize() {
        Err(error) if error.kind() == ErrorKind::NotFound => error,
        found => return found,
    };
    let (Some(parent), Some(Component::Normal(name))) = (path.parent(), path.components().next_back()) else {
        return Err(missing);
    };
    match parent.join(name).read_link() {
        Ok(target) => resolve(&parent.join(target)),
        Err(_) => Ok(resolve(parent)?.join(name)),
    }
}
