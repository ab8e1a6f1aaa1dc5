//! A folder that is held open, so that all which is done through it is done on one file system.
//!
//! A path can lead to another file system at each use, since a mount can go or come at any moment.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use crate::VolumeId;
use crate::partial_files::unless_gone;

pub(crate) struct OpenFolder(File);

impl OpenFolder {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::open(path).map(Self)
    }

    /// Leads to this very folder for as long as it is open, whatever is mounted where it was.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    /// Identifies the folder that holds a file, if there is that file.
    pub fn volume_of(&self, name: &str) -> io::Result<Option<VolumeId>> {
        let (folder, file) = name.rsplit_once('/').unwrap_or((".", name));
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let identify = || {
            let folder = File::from(rustix::fs::openat(&self.0, folder, flags, Mode::empty())?);
            rustix::fs::statat(&folder, file, AtFlags::empty())?;
            let found = folder.metadata()?;
            // A device's number can change at a reboot, so it serves only where there is no time of birth.
            let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
            let identity = [found.ino(), born.map_or(found.dev(), |it| it.as_nanos() as u64)];
            Ok(VolumeId(xxh3_64(identity.map(u64::to_le_bytes).as_flattened())))
        };
        unless_gone(identify())
    }

    pub fn create_new(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.0, name, flags, Mode::from_raw_mode(0o666))?.into())
    }

    /// The new name is durable when this returns.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        rustix::fs::renameat(&self.0, from, &self.0, to)?;
        self.0.sync_all()
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    /// Stores an object durably, with the folders that lead to it. Until it is whole, it is named as `partial_files` expects.
    pub fn put(&self, name: &str, parts: &[Bytes]) -> io::Result<()> {
        if let Some((folder, rest)) = name.split_once('/') {
            return self.subfolder(folder)?.put(rest, parts);
        }
        let (partial, mut file) = self.create_partial(name)?;
        let written = parts.iter().try_for_each(|part| file.write_all(part)).and_then(|()| file.sync_all());
        written.and_then(|()| self.rename(&partial, name)).inspect_err(|_| drop(self.remove(&partial)))
    }

    /// One that is there already is synced too, since whoever made it may not have done that yet.
    fn subfolder(&self, name: &str) -> io::Result<Self> {
        match rustix::fs::mkdirat(&self.0, name, Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(Errno::EXIST) => self.0.sync_all()?,
            Err(error) => return Err(error.into()),
        }
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self(rustix::fs::openat(&self.0, name, flags, Mode::empty())?.into()))
    }

    fn create_partial(&self, name: &str) -> io::Result<(String, File)> {
        let mut number = 1;
        loop {
            let partial = format!("{name}#{number}");
            match self.create_new(&partial) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
                created => return Ok((partial, created?)),
            }
        }
    }
}
