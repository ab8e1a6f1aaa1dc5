//! What can happen to the folder that holds long-term objects. Each fault ends when it is dropped, and loses nothing.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use super::succeed;

/// An object this young may still be being written.
const SETTLED_AFTER: Duration = Duration::from_millis(100);

/// Another folder, mounted over one. An empty one looks just like the mount point of a share that has gone.
pub struct Cover(PathBuf);

impl Cover {
    pub fn new(folder: &Path, with: &Path) -> Result<Self> {
        fs::create_dir_all(with)?;
        succeed(Command::new("mount").arg("--bind").arg(with).arg(folder))?;
        Ok(Self(folder.into()))
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        succeed(Command::new("umount").arg("--lazy").arg(&self.0)).expect("it is this process's own mount");
    }
}

/// Containers' objects that lack their ends, as they do while they are being copied into place.
#[derive(Default)]
pub struct ShortObjects(BTreeMap<PathBuf, (File, Vec<u8>)>);

impl ShortObjects {
    /// Those that are deleted meanwhile are passed over.
    pub fn shorten_all_in(&mut self, folder: &Path) {
        for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.is_dir() {
                self.shorten_all_in(&path);
            } else if path.to_string_lossy().contains("/container-") && !self.0.contains_key(&path) {
                self.shorten(path).ok();
            }
        }
    }

    fn shorten(&mut self, path: PathBuf) -> Result<()> {
        let file = File::options().write(true).open(&path)?;
        if file.metadata()?.modified()?.elapsed()? > SETTLED_AFTER && !path.to_string_lossy().contains('#') {
            let bytes = fs::read(&path)?;
            file.set_len(bytes.len() as u64 / 4)?;
            self.0.insert(path, (file, bytes));
        }
        Ok(())
    }
}

impl Drop for ShortObjects {
    fn drop(&mut self) {
        for (file, bytes) in self.0.values() {
            file.write_all_at(bytes, 0).expect("there was room for it before");
        }
    }
}
