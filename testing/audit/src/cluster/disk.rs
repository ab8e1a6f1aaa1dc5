//! A log server's disk, and what can happen to it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use super::succeed;

pub struct Disk {
    root: PathBuf,
    /// Lies outside the disk.
    old_copy: PathBuf,
    mounted: bool,
}

impl Disk {
    /// With a size it is a file system of its own, in memory, which can be filled.
    pub fn new(root: PathBuf, size_bytes: Option<u64>) -> Result<Self> {
        fs::create_dir_all(&root)?;
        if let Some(size) = size_bytes {
            succeed(
                Command::new("mount").args(["-t", "tmpfs", "-o", &format!("size={size}"), "disk"]).arg(&root),
            )?;
        }
        Ok(Self { old_copy: root.with_extension("old"), root, mounted: size_bytes.is_some() })
    }

    pub fn data(&self) -> PathBuf {
        self.root.join("data")
    }

    pub fn used_bytes(&self) -> u64 {
        files(&self.data())
            .iter()
            .filter_map(|file| file.metadata().ok())
            .map(|metadata| metadata.len())
            .sum()
    }

    /// Every file, with all that it holds.
    pub fn contents(&self) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
        files(&self.data()).into_iter().map(|path| Ok((path.clone(), fs::read(path)?))).collect()
    }

    pub fn wipe(&self) -> Result<()> {
        remove(&self.data())
    }

    /// Removes what its dead server had noted in shared memory, which is the file there that ends with its folder's path.
    pub fn lose_shared_memory(&self) -> Result<()> {
        let data = self.data();
        let is_its =
            |note: &PathBuf| fs::read(note).is_ok_and(|it| it.ends_with(data.as_os_str().as_bytes()));
        let places = files(Path::new("/dev/shm"))
            .into_iter()
            .filter(|it| it.to_string_lossy().contains("/anabranch-"));
        Ok(places.flat_map(|it| files(&it)).filter(is_its).try_for_each(fs::remove_file)?)
    }

    /// Its server must be frozen or dead.
    pub fn keep_copy(&self) -> Result<()> {
        copy(&self.data(), &self.old_copy)
    }

    pub fn restore_copy(&self) -> Result<()> {
        copy(&self.old_copy, &self.data())
    }

    /// Flips a few bits, in bytes that are not zero, since much of a disk is unused.
    pub fn damage(&self, rng: &mut fastrand::Rng) -> Result<()> {
        let files = files(&self.data());
        for _ in 0..rng.u8(1..20) {
            let Some(path) = rng.choice(&files) else { break };
            let bytes = fs::read(path)?;
            let mut places = (0..1000).filter_map(|_| rng.choice(0..bytes.len()));
            if let Some(place) = places.find(|&place| bytes[place] != 0) {
                let file = File::options().write(true).open(path)?;
                file.write_all_at(&[bytes[place] ^ 1 << rng.u8(..8)], place as u64)?;
            }
        }
        Ok(())
    }

    /// Flips one bit of the last byte that has been written since the copy was kept. Tells whether there was one.
    pub fn damage_newest(&self) -> Result<bool> {
        let mut files = files(&self.data());
        files.sort_by_cached_key(|file| file.metadata().and_then(|it| it.modified()).ok());
        // The small files are not the journal's.
        for path in files.iter().rev().filter(|file| file.metadata().is_ok_and(|it| it.len() > 1 << 16)) {
            let old = fs::read(self.old_copy.join(path.strip_prefix(self.data())?)).unwrap_or_default();
            let new = fs::read(path)?;
            if let Some(place) = (0..new.len()).rfind(|&at| new[at] != 0 && old.get(at) != Some(&new[at])) {
                File::options().write(true).open(path)?.write_all_at(&[new[place] ^ 1], place as u64)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn fill(&self) -> Result<()> {
        ensure!(self.mounted, "only a disk of its own may be filled");
        let mut filler = File::options().create(true).append(true).open(self.root.join("filler"))?;
        match io::copy(&mut io::repeat(1), &mut filler) {
            Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn unfill(&self) -> Result<()> {
        Ok(fs::write(self.root.join("filler"), [])?)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.mounted {
            succeed(Command::new("umount").arg("--lazy").arg(&self.root)).ok();
        }
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> =
        fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
    files.sort();
    files
}

fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// Replaces whatever is at `to`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    fs::create_dir_all(from)?;
    succeed(Command::new("cp").arg("-r").arg(from).arg(to))
}
