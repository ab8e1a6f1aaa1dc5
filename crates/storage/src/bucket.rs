//! A directory or S3, through `object_store`.
//!
//! An object goes to S3 in one request, so no unfinished multipart upload is ever left there.
//!
//! S3 has no folders. There a *marker* beside the witness, which is put once, tells the volume by when that was.

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::file_store::Witness;
use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use crate::long_term::{check_name, missing};
use crate::open_folder::OpenFolder;
use crate::partial_files::Partial;
use crate::put_timeouts::{self, PutTimeouts};
use crate::{Listing, LongTerm, VolumeId, partial_files};

const UNMARKED: VolumeId = VolumeId(0);

pub(crate) struct Bucket {
    store: Box<dyn ObjectStore>,
    /// Where a directory is.
    root: Option<PathBuf>,
    /// The only one on which a witness counts.
    volume: Mutex<Option<VolumeId>>,
    /// For S3, a client without the fixed limit that reads have on their time.
    puts: Option<(Box<dyn ObjectStore>, PutTimeouts)>,
}

impl Bucket {
    pub fn directory(path: &Path) -> Result<Self> {
        let unusable =
            |error: &dyn Display| Error::Invalid(format!("cannot use {} ({error})", path.display()));
        let root =
            fs::create_dir_all(path).and_then(|()| path.canonicalize()).map_err(|error| unusable(&error))?;
        sync_folders(root.ancestors().filter(|folder| File::open(folder).is_ok()))
            .map_err(|error| unusable(&error))?;
        let store = LocalFileSystem::new_with_prefix(&root).map_err(|error| unusable(&error))?;
        Ok(Self {
            store: Box::new(store.with_fsync(true)),
            root: Some(root),
            volume: Mutex::default(),
            puts: None,
        })
    }

    pub fn s3(env: &Env, bucket: &str, prefix: &str) -> Result<Self> {
        // This fails only if there is a provider already.
        #[expect(
            deprecated,
            reason = "it lacks post-quantum key exchange, but it builds in seconds, anywhere"
        )]
        rustls::crypto::ring::default_provider().install_default().ok();
        // Signing a payload would hash all of it on the host's one thread. TLS guards it instead.
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_unsigned_payload(true);
        let build = |builder: AmazonS3Builder| match builder.build() {
            Ok(store) => Ok(Box::new(PrefixStore::new(store, prefix))),
            Err(error) => Err(Error::Invalid(format!("cannot use s3://{bucket} ({error})"))),
        };
        let longest = format!("{}s", put_timeouts::LONGEST.as_secs());
        let puts =
            build(builder.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), longest))?;
        Ok(Self {
            store: build(builder)?,
            root: None,
            volume: Mutex::default(),
            puts: Some((puts, PutTimeouts::new(env))),
        })
    }

    /// `object_store` syncs only the folders that this very put created. One that another put, or a process that
    /// crashed, has just created may not be durable yet.
    async fn sync_path_to(&self, name: &str) -> io::Result<()> {
        let Some(root) = &self.root else { return Ok(()) };
        let folders: Vec<_> = Path::new(name).ancestors().skip(2).map(|folder| root.join(folder)).collect();
        spawn_blocking(|| sync_folders(folders)).await?
    }

    fn witness(&self, name: &str) -> Witness {
        Witness { name: name.into(), volume: *self.volume.lock() }
    }

    async fn marked_volume(&self, witness: &str) -> Result<Option<VolumeId>> {
        match self.store.head(&marker_beside(witness).into()).await {
            Ok(marker) => Ok(Some(VolumeId(xxh3_64(marker.last_modified.to_rfc3339().as_bytes())))),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(unavailable(error)),
        }
    }

    /// Storage that has no marker and takes no put must still be read.
    async fn volume_in_s3(&self, witness: &str) -> Result<VolumeId> {
        if let (_, Some(volume)) = try_join(self.get(witness, 0..1), self.marked_volume(witness)).await? {
            return Ok(volume);
        }
        self.put(&marker_beside(witness), vec![Bytes::from_static(b"anabranch volume\n")]).await.ok();
        Ok(self.marked_volume(witness).await?.unwrap_or(UNMARKED))
    }

    /// No request to S3 can depend on another object. So one that reached another bucket is only found out afterwards.
    async fn in_s3_beside<T>(&self, witness: &str, request: impl Future<Output = Result<T>>) -> Result<T> {
        let kept = *self.volume.lock();
        let require_kept = async || match kept {
            Some(kept) if self.marked_volume(witness).await?.unwrap_or(UNMARKED) != kept => {
                Err(missing(witness))
            }
            _ => Ok(()),
        };
        try_join(self.get(witness, 0..1), require_kept()).await?;
        let answer = request.await?;
        require_kept().await.map(|()| answer)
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
impl LongTerm for Bucket {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        check_name(name)?;
        let (path, payload) = (name.into(), PutPayload::from_iter(parts));
        if let Some((store, timeouts)) = &self.puts {
            let bytes = payload.content_length();
            return timeouts
                .limit(name, bytes, async { store.put(&path, payload).await.map(drop).map_err(interrupted) })
                .await;
        }
        self.store.put(&path, payload).await.map_err(interrupted)?;
        self.sync_path_to(name).await.map_err(interrupted)
    }

    async fn put_beside(&self, witness: &str, name: &str, parts: Vec<Bytes>, _: &[Checksum]) -> Result<()> {
        let Some(root) = self.root.clone() else {
            return self.in_s3_beside(witness, self.put(name, parts)).await;
        };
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
        let folder = folder_of(prefix);
        folder.map_or(Ok(()), check_name)?;
        let objects = match self.root.clone() {
            Some(root) => {
                let folder = PathBuf::from(folder.unwrap_or_default());
                let files =
                    spawn_blocking(move || partial_files::files_under(&root, &folder, Partial::Counted));
                files.await.map_err(unavailable)?.map_err(unavailable)?
            }
            None => {
                let objects = self.store.list(folder.map(Into::into).as_ref());
                objects
                    .map_ok(|object| (object.location.to_string(), object.size))
                    .try_collect()
                    .await
                    .map_err(unavailable)?
            }
        };
        Ok(sizes(objects, prefix))
    }

    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        let Some(root) = self.root.clone() else {
            return self.in_s3_beside(witness, self.list(prefix)).await;
        };
        check_name(witness).and(folder_of(prefix).map_or(Ok(()), check_name))?;
        let names = (self.witness(witness), prefix.to_owned());
        let listing = spawn_blocking(move || list_files_beside(&root, &names.0, &names.1));
        listing.await.map_err(unavailable)?.map_err(unavailable)?.ok_or_else(|| missing(witness))
    }

    async fn volume_of(&self, name: &str) -> Result<Option<VolumeId>> {
        let Some(root) = self.root.clone() else { return self.volume_in_s3(name).await.map(Some) };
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
        if let Some(path) = self.root.as_ref().map(|root| root.join(name)) {
            let removal = spawn_blocking(move || partial_files::remove(&path));
            return removal.await.map_err(interrupted)?.map_err(interrupted);
        }
        match self.store.delete(&name.into()).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(interrupted(error)),
        }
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
    let files = partial_files::files_under(
        &open.path(),
        Path::new(folder_of(within).unwrap_or_default()),
        Partial::Empty,
    )?;
    Ok(Some(sizes(files.into_iter().map(|(name, bytes)| (format!("{above}{name}"), bytes)), prefix)))
}

fn marker_beside(witness: &str) -> String {
    folder_of(witness).map_or("volume".into(), |folder| format!("{folder}/volume"))
}

/// Only whole folders can be listed.
fn folder_of(prefix: &str) -> Option<&str> {
    prefix.rsplit_once('/').map(|(folder, _)| folder)
}

fn sizes(files: impl IntoIterator<Item = (String, u64)>, prefix: &str) -> Listing {
    let mut listing = Listing::new();
    for (name, bytes) in files.into_iter().filter(|(name, _)| name.starts_with(prefix)) {
        *listing.entry(name).or_default() += bytes;
    }
    listing
}

fn sync_folders(folders: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
    folders.into_iter().try_for_each(|folder| match File::open(folder)?.sync_all() {
        // A read-only file system has nothing to sync, and may say so with an error.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        synced => synced,
    })
}

fn unavailable(error: impl Display) -> Error {
    Error::Unavailable(format!("long-term storage failed ({error})"))
}

fn interrupted(error: impl Display) -> Error {
    Error::Interrupted(format!("long-term storage failed ({error})"))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    const WITNESS: &str = "c/witnesses/1";

    /// As a tool does that copies a bucket, under the name that the host uses.
    async fn swap_for_a_copy(bucket: &Bucket) {
        for name in bucket.list("").await.unwrap().into_keys() {
            let contents = bucket.get(&name, 0..100).await.unwrap();
            bucket.put(&name, vec![contents]).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_witness_in_a_copy_of_a_bucket_does_not_count_once_a_volume_is_kept_to() {
        let bucket =
            Bucket { store: Box::new(InMemory::new()), root: None, volume: Mutex::default(), puts: None };
        let put = |name| bucket.put_beside(WITNESS, name, vec!["events".into()], &[]);
        let follow = async || bucket.volume_of(WITNESS).await.unwrap().inspect(|it| bucket.keep_to(0, *it));
        assert_eq!(bucket.volume_of(WITNESS).await, Err(missing(WITNESS)));
        bucket.put(WITNESS, vec!["badge".into()]).await.unwrap();
        let first = follow().await;
        put("c/first").await.unwrap();
        assert_eq!(follow().await, first);

        swap_for_a_copy(&bucket).await;
        assert_eq!(put("c/second").await, Err(missing(WITNESS)));
        assert_eq!(bucket.list_beside(WITNESS, "c/").await, Err(missing(WITNESS)));
        assert!(bucket.list("c/second").await.unwrap().is_empty());
        assert_ne!(follow().await, first);
        put("c/second").await.unwrap();

        let swapped_meanwhile = async {
            swap_for_a_copy(&bucket).await;
            Ok(())
        };
        assert_eq!(bucket.in_s3_beside(WITNESS, swapped_meanwhile).await, Err(missing(WITNESS)));
    }
}
