//! Long-term storage in a folder that every host has mounted.

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anabranch_model::{Checksum, Error, Result};
use anabranch_wire::calls::file_store::Witness;
use async_trait::async_trait;
use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::long_term::{check_name, folder_of, interrupted, missing, sizes, unavailable};
use crate::open_folder::OpenFolder;
use crate::partial_files::Partial;
use crate::{Listing, LongTerm, VolumeId, partial_files};

pub(crate) struct Directory {
    store: LocalFileSystem,
    root: PathBuf,
    /// The only one on which a witness counts.
    volume: Mutex<Option<VolumeId>>,
}

impl Directory {
    pub fn open(path: &Path) -> Result<Self> {
        let unusable =
            |error: &dyn Display| Error::Invalid(format!("cannot use {} ({error})", path.display()));
        let root =
            fs::create_dir_all(path).and_then(|()| path.canonicalize()).map_err(|error| unusable(&error))?;
        sync_folders(root.ancestors().filter(|folder| File::open(folder).is_ok()))
            .map_err(|error| unusable(&error))?;
        let store = LocalFileSystem::new_with_prefix(&root).map_err(|error| unusable(&error))?;
        Ok(Self { store: store.with_fsync(true), root, volume: Mutex::default() })
    }

    /// `object_store` syncs only the folders that this very put created. One that another put, or a process that
    /// crashed, has just created may not be durable yet.
    async fn sync_path_to(&self, name: &str) -> io::Result<()> {
        let folders: Vec<_> =
            Path::new(name).ancestors().skip(2).map(|folder| self.root.join(folder)).collect();
        spawn_blocking(|| sync_folders(folders)).await?
    }

    fn witness(&self, name: &str) -> Witness {
        Witness { name: name.into(), volume: *self.volume.lock() }
    }

    async fn read(&self, path: &object_store::path::Path, range: Range<u64>) -> object_store::Result<Bytes> {
        match self.store.get_range(path, range.clone()).await {
            // An empty range is refused, in words that differ from store to store.
            Err(_) if range.start >= range.end.min(self.store.head(path).await?.size) => Ok(Bytes::new()),
            read => read,
        }
    }
}

#[async_trait]
impl LongTerm for Directory {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        check_name(name)?;
        self.store.put(&name.into(), PutPayload::from_iter(parts)).await.map_err(interrupted)?;
        self.sync_path_to(name).await.map_err(interrupted)
    }

    async fn put_beside(&self, witness: &str, name: &str, parts: Vec<Bytes>, _: &[Checksum]) -> Result<()> {
        let root = self.root.clone();
        check_name(witness).and(check_name(name))?;
        let names = (self.witness(witness), name.to_owned());
        let put = spawn_blocking(move || put_file_beside(&root, &names.0, &names.1, &parts));
        put.await.map_err(interrupted)?.map_err(interrupted)?.then_some(()).ok_or_else(|| missing(witness))
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        check_name(name)?;
        self.read(&name.into(), range).await.map_err(|error| match error {
            object_store::Error::NotFound { .. } => missing(name),
            error => unavailable(error),
        })
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        folder_of(prefix).map_or(Ok(()), check_name)?;
        let (root, start) = (self.root.clone(), prefix.to_owned());
        let files = spawn_blocking(move || partial_files::files_under(&root, &start, Partial::Counted));
        Ok(sizes(files.await.map_err(unavailable)?.map_err(unavailable)?, prefix))
    }

    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        let root = self.root.clone();
        check_name(witness).and(folder_of(prefix).map_or(Ok(()), check_name))?;
        let names = (self.witness(witness), prefix.to_owned());
        let listing = spawn_blocking(move || list_files_beside(&root, &names.0, &names.1));
        listing.await.map_err(unavailable)?.map_err(unavailable)?.ok_or_else(|| missing(witness))
    }

    async fn volume_of(&self, name: &str) -> Result<Option<VolumeId>> {
        let root = self.root.clone();
        check_name(name)?;
        let file = name.to_owned();
        let look = move || {
            partial_files::unless_gone(OpenFolder::open(&root))?
                .map_or(Ok(None), |root| root.volume_of(&file))
        };
        spawn_blocking(look)
            .await
            .map_err(unavailable)?
            .map_err(unavailable)?
            .map(Some)
            .ok_or_else(|| missing(name))
    }

    fn keep_to(&self, _: usize, volume: VolumeId) {
        *self.volume.lock() = Some(volume);
    }

    async fn delete(&self, name: &str) -> Result<()> {
        check_name(name)?;
        let path = self.root.join(name);
        spawn_blocking(move || partial_files::remove(&path)).await.map_err(interrupted)?.map_err(interrupted)
    }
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

fn sync_folders(folders: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
    folders.into_iter().try_for_each(|folder| match File::open(folder)?.sync_all() {
        // A read-only file system has nothing to sync, and may say so with an error.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        synced => synced,
    })
}
