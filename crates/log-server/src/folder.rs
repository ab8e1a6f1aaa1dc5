//! The files in a log server's folder: two copies of the manifest, and the journal's own. See also `mark`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use anabranch_model::{Error, Result};
use anabranch_platform::{AlignedBuffer, Disk, DiskFile, Env, MemoKind};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::journal::{Manifest, Slot};
use crate::mark::Synced;
use crate::tuning::{FILE_CHECK_INTERVAL, READ_RETRY_PAUSES};

pub const MANIFEST_NAMES: [&str; 2] = ["manifest-a", "manifest-b"];
const JOURNAL_PREFIX: &str = "journal-";

/// After a failed write nobody knows what the disk holds, so the only way on is to start again.
pub fn disk_failed(error: io::Error) -> Error {
    Error::Interrupted(format!("the disk failed ({error}), so the log server has stopped"))
}

/// For a start. An error says nothing of the bytes, so they may be taken neither for absent nor for damaged.
pub async fn read_patiently(
    env: &Env,
    file: &dyn DiskFile,
    name: &str,
    offset: u64,
    bytes: usize,
) -> io::Result<Bytes> {
    for pause in READ_RETRY_PAUSES {
        match file.read(offset, bytes).await {
            Ok(read) => return Ok(read),
            Err(error) => tracing::warn!(name, offset, %error, "cannot read a file yet"),
        }
        env.sleep(pause).await;
    }
    file.read(offset, bytes).await.map_err(|error| {
        io::Error::other(format!(
            "cannot read {name} from byte {offset}: {error}; see \"A disk that cannot be read\" in the runbook"
        ))
    })
}

/// The journal's files, kept open.
pub struct Folder {
    disk: Arc<dyn Disk>,
    files: Mutex<BTreeMap<Slot, Arc<dyn DiskFile>>>,
}

impl Folder {
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for name in disk.list().await? {
            let slot = name.strip_prefix(JOURNAL_PREFIX).and_then(|number| number.parse().ok()).map(Slot);
            if let Some(slot) = slot.filter(|&slot| file_name(slot) == name) {
                files.insert(slot, disk.open(&name).await?);
            }
        }
        Ok(Self { disk, files: Mutex::new(files) })
    }

    pub fn slots(&self) -> Vec<Slot> {
        self.files.lock().keys().copied().collect()
    }

    pub fn find(&self, slot: Slot) -> Option<Arc<dyn DiskFile>> {
        self.files.lock().get(&slot).cloned()
    }

    pub fn file(&self, slot: Slot) -> Arc<dyn DiskFile> {
        self.find(slot).expect("the journal names only files that exist")
    }

    pub fn unused_slot(&self) -> Slot {
        let files = self.files.lock();
        (0..).map(Slot).find(|slot| !files.contains_key(slot)).expect("there are fewer files than numbers")
    }

    pub async fn allocate(&self, slot: Slot, bytes: u64) -> io::Result<()> {
        let file = self.disk.allocate(&file_name(slot), bytes).await?;
        self.files.lock().insert(slot, file);
        Ok(())
    }

    pub fn note_synced(&self, synced: &Synced) -> io::Result<()> {
        self.disk.set_memo(MemoKind::Journal, synced.encode())
    }

    /// Covers the manifests and the mark too.
    pub async fn require_files_in_place(&self) -> io::Result<()> {
        self.disk.require_files_in_place().await
    }

    /// A server whose files have gone holds no copy, so it stops, and the logs are repaired as for any lost disk.
    pub async fn watch_files(&self, env: &Env) -> io::Result<Infallible> {
        loop {
            env.sleep(FILE_CHECK_INTERVAL).await;
            self.require_files_in_place().await?;
        }
    }

    pub async fn remove(&self, slot: Slot) -> io::Result<()> {
        self.files.lock().remove(&slot);
        self.disk.remove(&file_name(slot)).await
    }
}

pub fn file_name(slot: Slot) -> String {
    format!("{JOURNAL_PREFIX}{:05}", slot.0)
}

/// Both copies of the manifest, as they were found.
pub struct FoundManifests {
    pub newest: Option<Manifest>,
    /// The longer copy's length.
    pub bytes: u64,
    stale_first: [&'static str; 2],
}

impl FoundManifests {
    /// Changes nothing on the disk. Either copy is enough, since nothing rests on an edition until both have it.
    pub async fn read(env: &Env, disk: &dyn Disk) -> Result<Self> {
        let mut failure = None;
        let mut found = Self { newest: None, bytes: 0, stale_first: MANIFEST_NAMES };
        for [name, other] in [MANIFEST_NAMES, [MANIFEST_NAMES[1], MANIFEST_NAMES[0]]] {
            let file = match disk.open(name).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened.map_err(disk_failed)?,
            };
            file.settle().await.map_err(disk_failed)?;
            found.bytes = found.bytes.max(file.bytes());
            let copy = match read_patiently(env, &*file, name, 0, file.bytes() as usize).await {
                Ok(bytes) => Manifest::decode(&bytes)?,
                Err(error) => {
                    failure = Some(disk_failed(error));
                    continue;
                }
            };
            let edition = |manifest: &Option<Manifest>| manifest.as_ref().map(|manifest| manifest.edition);
            if edition(&copy) > edition(&found.newest) {
                (found.newest, found.stale_first) = (copy, [other, name]);
            }
        }
        failure.filter(|_| found.newest.is_none()).map_or(Ok(found), Err)
    }

    pub async fn allocate(&self, disk: &dyn Disk, bytes: u64) -> io::Result<Manifests> {
        let [first, second] = self.stale_first;
        Ok(Manifests([disk.allocate(first, bytes).await?, disk.allocate(second, bytes).await?]))
    }
}

#[derive(Clone)]
pub struct Manifests([Arc<dyn DiskFile>; 2]);

impl Manifests {
    pub async fn both_begin_with(&self, manifest: &[u8]) -> bool {
        let reads = join_all(self.0.iter().map(|file| file.read(0, manifest.len()))).await;
        reads.into_iter().all(|read| read.is_ok_and(|it| it == manifest))
    }

    /// One after the other, so that a crash tears at most one. Both, so that damage to one loses nothing.
    pub async fn write(&self, mut manifest: AlignedBuffer) -> io::Result<()> {
        for file in &self.0 {
            manifest = file.write_synced(0, manifest).await?;
        }
        Ok(())
    }
}
