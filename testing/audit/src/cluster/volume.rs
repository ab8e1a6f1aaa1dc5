//! A real file system on a loop device, so that it can lose what has not been synced.
//!
//! The image holds only what the kernel has sent to the device. A copy of it is what a power cut would leave of a disk
//! that has no cache of its own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::succeed;

/// It is unmounted when this is dropped, which frees the loop device.
pub struct Volume {
    folder: PathBuf,
    image: PathBuf,
    /// The image as it was when the disk stopped working.
    remains: PathBuf,
}

impl Volume {
    pub fn are_available() -> bool {
        Path::new("/dev/loop-control").exists() && succeed(Command::new("mkfs.ext4").arg("-V")).is_ok()
    }

    pub fn new(folder: PathBuf, size_bytes: u64) -> Result<Self> {
        let [image, remains] = ["image", "remains"].map(|extension| folder.with_extension(extension));
        fs::create_dir_all(&folder)?;
        File::create(&image)?.set_len(size_bytes)?;
        succeed(Command::new("mkfs.ext4").args(["-q", "-b", "4096", "-E", "lazy_journal_init"]).arg(&image))?;
        let volume = Self { folder, image, remains };
        volume.mount()?;
        fs::remove_dir(volume.folder.join("lost+found"))?;
        File::open(&volume.folder)?.sync_all()?;
        Ok(volume)
    }

    /// From now on every write to the device fails. Its processes must be frozen or dead.
    pub fn fail(&self) -> Result<()> {
        succeed(Command::new("cp").arg("--sparse=always").arg(&self.image).arg(&self.remains))?;
        let device = Command::new("findmnt").args(["-no", "SOURCE"]).arg(&self.folder).output()?.stdout;
        File::options().write(true).open(&self.image)?.set_len(0)?;
        succeed(Command::new("losetup").args(["--set-capacity", String::from_utf8(device)?.trim()]))
    }

    /// Mounts what the device had when it failed. Its processes must be dead.
    pub fn come_back(&self) -> Result<()> {
        succeed(Command::new("umount").arg(&self.folder))?;
        fs::rename(&self.remains, &self.image)?;
        self.mount()
    }

    /// The file system commits only when it is asked to, and does not make up for a missing sync before a rename.
    fn mount(&self) -> Result<()> {
        let options = "loop,commit=3600,noauto_da_alloc,noinit_itable,errors=continue";
        succeed(Command::new("mount").args(["-o", options]).arg(&self.image).arg(&self.folder))
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        succeed(Command::new("umount").arg("--lazy").arg(&self.folder)).ok();
    }
}
