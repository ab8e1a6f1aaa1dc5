//! A few bytes about a folder that outlast its process, but not its machine's boot. They are in shared memory, so no snapshot,
//! backup or copy of a disk has them.

use std::fs::{self, DirBuilder, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;

const SHARED_MEMORY: &str = "/dev/shm";

/// See [`Disk::memo`](crate::Disk::memo).
pub type Memo = [u8; 24];

/// A folder has one memo of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoKind {
    Keeper,
    Journal,
}

/// The memo, and then the path of its folder.
pub(crate) struct MemoFile(File);

impl MemoFile {
    /// Fails if the machine has no place for it that is in memory, and that only this user can change.
    pub fn open(folder: &Path, kind: MemoKind) -> io::Result<Self> {
        let user = rustix::process::geteuid().as_raw();
        let place = Path::new(SHARED_MEMORY).join(format!("anabranch-{user}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&place)?;
        let found = fs::symlink_metadata(&place)?;
        let is_private = found.is_dir() && found.uid() == user && found.mode() & 0o022 == 0;
        if !is_private || rustix::fs::statfs(&place)?.f_type != libc::TMPFS_MAGIC {
            return Err(io::Error::other(format!("{} is not this user's folder in memory", place.display())));
        }
        for other in fs::read_dir(&place)?.flatten() {
            remove_if_orphaned(&other.path()).ok();
        }
        let mut name = DefaultHasher::new();
        folder.hash(&mut name);
        let suffix = match kind {
            MemoKind::Keeper => "",
            MemoKind::Journal => "-journal",
        };
        let path = place.join(format!("{:016x}{suffix}", name.finish()));
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // Containers that share their memory may have different folders at one path.
        file.try_lock()?;
        file.write_all_at(folder.as_os_str().as_bytes(), size_of::<Memo>() as u64)?;
        Ok(Self(file))
    }

    pub fn read(&self) -> io::Result<Memo> {
        let mut memo = Memo::default();
        self.0.read_exact_at(&mut memo, 0).map(|()| memo)
    }

    pub fn write(&self, memo: Memo) -> io::Result<()> {
        self.0.write_all_at(&memo, 0)
    }
}

fn remove_if_orphaned(memo: &Path) -> io::Result<()> {
    let bytes = fs::read(memo)?;
    let folder = bytes.get(size_of::<Memo>()..).map(std::ffi::OsStr::from_bytes);
    if let Some(folder) = folder
        && !Path::new(folder).try_exists()?
    {
        let file = File::open(memo)?;
        file.try_lock()?;
        fs::remove_file(memo)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_outlasts_its_process_and_goes_with_its_folder() {
        let [first, second] = [(); 2].map(|()| tempfile::TempDir::new().unwrap());
        let (path, open) = (first.path().to_owned(), |path: &Path| MemoFile::open(path, MemoKind::Keeper));
        open(&path).unwrap().write([7; _]).unwrap();
        assert_eq!(open(second.path()).unwrap().read().unwrap(), [0; _]);
        assert_eq!(MemoFile::open(&path, MemoKind::Journal).unwrap().read().unwrap(), [0; _]);
        let reopened = open(&path).unwrap();
        assert_eq!(reopened.read().unwrap(), [7; _]);
        assert!(open(&path).is_err());
        drop((reopened, first));
        assert_eq!(open(&path).unwrap().read().unwrap(), [0; _]);
    }
}
