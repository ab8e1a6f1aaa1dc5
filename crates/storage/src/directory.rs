//! Long-term storage in a folder that every host has mounted.
//!
//! A call to a mount that hangs keeps its thread, however soon its caller gives up. So the folder has a share of the
//! runtime's threads, and each call counts against that until it has really returned.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::file_store::Witness;
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::long_term::{check_name, folder_of, interrupted, missing, sizes, unavailable};
use crate::open_folder::OpenFolder;
use crate::partial_files::Partial;
use crate::{Listing, LongTerm, VolumeId, partial_files};

/// A quarter of those that tokio has for work that blocks.
const MAX_THREADS: usize = 128;
/// How long a host's start waits to learn whether its path is a mistake.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Directory {
    root: Arc<Root>,
    threads: Arc<Semaphore>,
    /// The only one on which a witness counts.
    volume: Mutex<Option<VolumeId>>,
}

struct Root {
    given: PathBuf,
    resolved: OnceLock<PathBuf>,
}

impl Root {
    /// The first call that succeeds creates the folder if need be, and follows its links for good.
    fn resolve(&self) -> io::Result<&Path> {
        if let Some(resolved) = self.resolved.get() {
            return Ok(resolved);
        }
        let resolved = create_folder(&self.given)?;
        Ok(self.resolved.get_or_init(|| resolved))
    }

    fn unusable(&self, error: &io::Error) -> Error {
        Error::Invalid(format!("cannot use {} ({error})", self.given.display()))
    }
}

impl Directory {
    fn new(path: &Path) -> Self {
        let root = Arc::new(Root { given: path.into(), resolved: OnceLock::new() });
        Self { root, threads: Arc::new(Semaphore::new(MAX_THREADS)), volume: Mutex::default() }
    }

    pub fn open(path: &Path) -> Result<Self> {
        let directory = Self::new(path);
        directory.root.resolve().map_err(|error| directory.root.unusable(&error))?;
        Ok(directory)
    }

    /// Refuses only a path that is a mistake. A mount that hangs or fails is opened by the first call that finds it sound.
    pub async fn open_despite_outage(env: &Env, path: &Path) -> Result<Self> {
        use ErrorKind::{AlreadyExists, NotADirectory, PermissionDenied, ReadOnlyFilesystem};
        // A folder that is merely missing is created. One that is still not found is how autofs reports a failed mount.
        let mistakes = [AlreadyExists, NotADirectory, PermissionDenied, ReadOnlyFilesystem];
        let directory = Self::new(path);
        let opened = env.timeout(CHECK_TIMEOUT, directory.run(|_| Ok(()))).await;
        match opened.unwrap_or_else(|| Err(ErrorKind::TimedOut.into())) {
            Ok(()) => {}
            Err(error) if mistakes.contains(&error.kind()) => return Err(directory.root.unusable(&error)),
            Err(error) => tracing::warn!(%error, "starting without {}, until it answers", path.display()),
        }
        Ok(directory)
    }

    /// Gives the folder's path to `work`, on one of the folder's threads.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let thread = self.threads.clone().acquire_owned().await.expect("it is never closed");
        let root = self.root.clone();
        spawn_blocking(move || {
            let _thread = thread;
            work(root.resolve()?)
        })
        .await?
    }

    fn witness(&self, name: &str) -> Witness {
        Witness { name: name.into(), volume: *self.volume.lock() }
    }
}

#[async_trait]
impl LongTerm for Directory {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        check_name(name)?;
        let file = name.to_owned();
        self.run(move |root| put_file(root, &file, &parts)).await.map_err(interrupted)
    }

    async fn put_beside(&self, witness: &str, name: &str, parts: Vec<Bytes>, _: &[Checksum]) -> Result<()> {
        check_name(witness).and(check_name(name))?;
        let names = (self.witness(witness), name.to_owned());
        let put = self.run(move |root| put_file_beside(root, &names.0, &names.1, &parts));
        put.await.map_err(interrupted)?.then_some(()).ok_or_else(|| missing(witness))
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        check_name(name)?;
        let file = name.to_owned();
        let read = self.run(move |root| read_file(&root.join(file), range));
        read.await.map_err(unavailable)?.ok_or_else(|| missing(name))
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        folder_of(prefix).map_or(Ok(()), check_name)?;
        let start = prefix.to_owned();
        let files = self.run(move |root| partial_files::files_under(root, &start, Partial::Counted));
        Ok(sizes(files.await.map_err(unavailable)?, prefix))
    }

    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        check_name(witness).and(folder_of(prefix).map_or(Ok(()), check_name))?;
        let names = (self.witness(witness), prefix.to_owned());
        let listing = self.run(move |root| list_files_beside(root, &names.0, &names.1));
        listing.await.map_err(unavailable)?.ok_or_else(|| missing(witness))
    }

    async fn volume_of(&self, name: &str) -> Result<Option<VolumeId>> {
        check_name(name)?;
        let file = name.to_owned();
        let look = self.run(move |root| {
            partial_files::unless_gone(OpenFolder::open(root))?.map_or(Ok(None), |root| root.volume_of(&file))
        });
        look.await.map_err(unavailable)?.map(Some).ok_or_else(|| missing(name))
    }

    fn keep_to(&self, _: usize, volume: VolumeId) {
        *self.volume.lock() = Some(volume);
    }

    async fn delete(&self, name: &str) -> Result<()> {
        check_name(name)?;
        let file = name.to_owned();
        self.run(move |root| partial_files::remove(&root.join(file))).await.map_err(interrupted)
    }
}

/// Makes the folder durable, whoever created it, and gives its path without links.
fn create_folder(path: &Path) -> io::Result<PathBuf> {
    // Of a mount that fails, `create_dir_all` would say only that it exists.
    fs::exists(path)?;
    fs::create_dir_all(path)?;
    let resolved = path.canonicalize()?;
    for folder in resolved.ancestors().filter_map(|folder| File::open(folder).ok()) {
        let is_mounted_above = || Ok(folder.metadata()?.dev() != resolved.metadata()?.dev());
        folder.sync_all().or_else(|error| excuse_sync(error, is_mounted_above))?;
    }
    Ok(resolved)
}

fn put_file(root: &Path, name: &str, parts: &[Bytes]) -> io::Result<()> {
    let put = || {
        if !fs::exists(root)? {
            create_folder(root)?;
        }
        OpenFolder::open(root)?.put(name, parts)
    };
    put().map_err(|error| with_path(&root.join(name), &error))
}

/// Gives as much of the range as the file has, or `None` if there is no such file.
fn read_file(path: &Path, range: Range<u64>) -> io::Result<Option<Bytes>> {
    let read = || {
        let mut file = File::open(path)?;
        let found = file.metadata()?;
        if found.is_dir() {
            return Ok(None);
        }
        let length = range.end.min(found.len()).saturating_sub(range.start);
        let mut bytes = Vec::with_capacity(length as usize);
        file.seek(SeekFrom::Start(range.start.min(found.len())))?;
        match file.take(length).read_to_end(&mut bytes)? as u64 == length {
            true => Ok(Some(bytes.into())),
            false => Err(io::Error::from(ErrorKind::UnexpectedEof)),
        }
    };
    match read() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map_err(|error| with_path(path, &error)),
    }
}

fn with_path(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Opens the last folder that both are in, since any above may be a mount point, and gives the length of its name.
/// Gives `None` unless the witness is there.
fn open_beside(root: &Path, witness: &Witness, name: &str) -> io::Result<Option<(OpenFolder, usize)>> {
    let folder_ends = name.match_indices('/').map(|(at, _)| at + 1);
    let shared = folder_ends.take_while(|&end| witness.name.starts_with(&name[..end])).last().unwrap_or(0);
    match partial_files::unless_gone(OpenFolder::open(&root.join(&name[..shared])))? {
        Some(folder) if witness.is(folder.volume_of(&witness.name[shared..])?) => Ok(Some((folder, shared))),
        _ => Ok(None),
    }
}

/// Tells whether the witness was there.
fn put_file_beside(root: &Path, witness: &Witness, name: &str, parts: &[Bytes]) -> io::Result<bool> {
    let Some((folder, shared)) = open_beside(root, witness, name)? else { return Ok(false) };
    folder.put(&name[shared..], parts).map(|()| true)
}

fn list_files_beside(root: &Path, witness: &Witness, prefix: &str) -> io::Result<Option<Listing>> {
    let Some((open, shared)) = open_beside(root, witness, prefix)? else { return Ok(None) };
    let (above, within) = prefix.split_at(shared);
    // Without /proc, the folder would seem empty.
    fs::metadata(open.path())?;
    let files = partial_files::files_under(&open.path(), within, Partial::Empty)?;
    Ok(Some(sizes(files.into_iter().map(|(name, bytes)| (format!("{above}{name}"), bytes)), prefix)))
}

/// A read-only file system has nothing to sync, and may say so with an error. But one that has just failed calls itself
/// read-only too, so that is believed only of another file system than the folder's own.
fn excuse_sync(error: io::Error, is_mounted_above: impl FnOnce() -> io::Result<bool>) -> io::Result<()> {
    match error.kind() {
        ErrorKind::InvalidInput => Ok(()),
        ErrorKind::ReadOnlyFilesystem if is_mounted_above()? => Ok(()),
        _ => Err(error),
    }
}

#[test]
fn a_read_only_file_system_is_excused_only_above_the_folders_own() {
    let excuses = |kind: ErrorKind| [true, false].map(|above| excuse_sync(kind.into(), || Ok(above)).is_ok());
    assert_eq!(excuses(ErrorKind::ReadOnlyFilesystem), [true, false]);
    assert_eq!(excuses(ErrorKind::StorageFull), [false, false]);
}
