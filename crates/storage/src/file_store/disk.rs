//! Objects as files in one folder, written and read with direct I/O where the file system has it.
//!
//! A file is written under a draft's name, synced, renamed, and then the folder is synced. There are no
//! subfolders to make durable: a `/` in a name is stored as `+`.
//!
//! A put costs less for its bytes than for each time that a thread waits, so it makes as few trips to one as it can.

use std::fs::{self, DirEntry, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anabranch_platform::RealDisk;
use anabranch_wire::calls::file_store::{BLOCK_BYTES, SharedDraft, Witness};
use async_trait::async_trait;
use bytes::Bytes;
use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::Errno;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinHandle, spawn_blocking};

use super::blocks::{Block, Blocks, PAGE_BYTES};
use super::in_place::describe;
use super::{Draft, ObjectBackend};
use crate::open_folder::OpenFolder;
use crate::partial_files::listed_size;
use crate::{Listing, VolumeId};

/// No object's name starts with this.
pub(super) const DRAFT_PREFIX: &str = ".draft-";

/// A journal may share the disk, and its syncs wait behind all that has been handed to that. These few keep it busy.
const READS_AT_ONCE: usize = 3;
pub(super) const WRITES_AT_ONCE: usize = 2;

pub struct DiskBackend(Arc<Folder>);

struct Folder {
    path: PathBuf,
    blocks: Blocks,
    /// It counts on from a random number, so a host that wakes from a long pause finds no other put's draft.
    next_draft: AtomicU64,
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
    _lock: RealDisk,
}

impl Folder {
    /// Gives `None` unless the folder has the witness.
    fn open_beside(&self, witness: Option<Witness>) -> io::Result<Option<OpenFolder>> {
        let open = OpenFolder::open(&self.path)?;
        match witness {
            Some(witness) if !witness.is(open.volume_of(&file_name(&witness.name))?) => Ok(None),
            _ => Ok(Some(open)),
        }
    }
}

impl DiskBackend {
    /// Takes the folder for this process, creating it if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let lock = RealDisk::lock(path)?;
        for (draft, _) in files(path, DRAFT_PREFIX)? {
            fs::remove_file(path.join(draft))?;
        }
        let folder = Folder {
            path: std::path::absolute(path)?,
            blocks: Blocks::default(),
            next_draft: getrandom::u64().map_err(|it| io::Error::other(it.to_string()))?.into(),
            reads: Semaphore::new(READS_AT_ONCE).into(),
            writes: Semaphore::new(WRITES_AT_ONCE).into(),
            _lock: lock,
        };
        Ok(Self(Arc::new(folder)))
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.0.path.join(file_name(name))
    }
}

#[async_trait]
impl ObjectBackend for DiskBackend {
    type Draft = DiskDraft;

    async fn begin_beside(
        &self,
        name: &str,
        bytes: u64,
        beside: Option<&Witness>,
    ) -> io::Result<Option<DiskDraft>> {
        let (folder, target, beside) = (self.0.clone(), file_name(name), beside.cloned());
        let name = format!("{DRAFT_PREFIX}{}", folder.next_draft.fetch_add(1, Relaxed));
        let create = move || {
            let Some(within) = folder.open_beside(beside)? else { return Ok(None) };
            let file = direct(within.create_new(&name)?)?;
            let shared = describe(&file, &folder.path.join(&name))?;
            let unpublished = Arc::new(Unpublished { file, name, within, folder });
            if bytes > PAGE_BYTES as u64 {
                match rustix::fs::fallocate(&unpublished.file, FallocateFlags::empty(), 0, bytes) {
                    Ok(()) | Err(Errno::OPNOTSUPP) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(Some(DiskDraft {
                unpublished,
                shared,
                target,
                bytes,
                pushed_bytes: 0,
                filling: None,
                writing: None,
            }))
        };
        spawn_blocking(create).await?
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let turn = turn(&self.0.reads).await;
        let (path, mut block) = (self.path_of(name), self.0.blocks.take());
        let read = move || {
            let _turn = turn;
            let file = direct(File::open(path)?)?;
            let end = range.end.min(file.metadata()?.len());
            if range.start >= end {
                return Ok(Bytes::new());
            }
            let start = range.start - range.start % PAGE_BYTES as u64;
            let wanted = (range.start - start) as usize..(end - start) as usize;
            let mut filled = 0;
            while filled < wanted.end {
                match file.read_at(
                    &mut block[filled..wanted.end.next_multiple_of(PAGE_BYTES)],
                    start + filled as u64,
                )? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    read => filled += read,
                }
            }
            Ok(Bytes::from_owner(block).slice(wanted))
        };
        spawn_blocking(read).await?
    }

    async fn list(&self, prefix: &str, beside: Option<&Witness>) -> io::Result<Option<Listing>> {
        let (folder, prefix, beside) = (self.0.clone(), file_name(prefix), beside.cloned());
        let list = move || {
            let has_witness = beside.is_some();
            let Some(open) = folder.open_beside(beside)? else { return Ok(None) };
            let mut listing = Listing::new();
            for (name, entry) in
                files(&open.path(), &prefix)?.into_iter().filter(|(name, _)| !name.starts_with('.'))
            {
                let bytes = listed_size(entry.metadata(), has_witness)?;
                listing.extend(bytes.map(|bytes| (name.replace('+', "/"), bytes)));
            }
            Ok(Some(listing))
        };
        spawn_blocking(list).await?
    }

    async fn volume_of(&self, name: &str) -> io::Result<Option<VolumeId>> {
        let (folder, name) = (self.0.clone(), file_name(name));
        spawn_blocking(move || OpenFolder::open(&folder.path)?.volume_of(&name)).await?
    }

    /// Not synced: an object that comes back after a power cut is an orphan, and is collected as one.
    async fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path_of(name);
        spawn_blocking(|| fs::remove_file(path)).await?
    }
}

/// Fills one block while the one before it is written.
pub struct DiskDraft {
    unpublished: Arc<Unpublished>,
    shared: Option<SharedDraft>,
    target: String,
    bytes: u64,
    pushed_bytes: u64,
    filling: Option<Block>,
    writing: Option<JoinHandle<io::Result<()>>>,
}

impl DiskDraft {
    async fn written(&mut self) -> io::Result<()> {
        match self.writing.take() {
            Some(writing) => writing.await?,
            None => Ok(()),
        }
    }
}

#[async_trait]
impl Draft for DiskDraft {
    fn push(&mut self, piece: &[u8]) {
        let block = self.filling.get_or_insert_with(|| self.unpublished.folder.blocks.take());
        block[self.pushed_bytes as usize % BLOCK_BYTES..][..piece.len()].copy_from_slice(piece);
        self.pushed_bytes += piece.len() as u64;
    }

    fn shared(&self) -> Option<SharedDraft> {
        self.shared.clone()
    }

    fn note_written_in_place(&mut self, bytes: u64) {
        self.pushed_bytes += bytes;
    }

    /// The last block is left for [`Draft::publish`].
    async fn end_block(&mut self) -> io::Result<()> {
        self.written().await?;
        let Some(block) = self.filling.take_if(|_| self.pushed_bytes < self.bytes) else { return Ok(()) };
        let offset = self.pushed_bytes - BLOCK_BYTES as u64;
        let (unpublished, turn) = (self.unpublished.clone(), turn(&self.unpublished.folder.writes).await);
        self.writing = Some(spawn_blocking(move || {
            let _turn = turn;
            unpublished.file.write_all_at(&block[..BLOCK_BYTES], offset)
        }));
        Ok(())
    }

    async fn publish(mut self) -> io::Result<()> {
        assert_eq!(self.pushed_bytes, self.bytes, "only a whole object is published");
        self.written().await?;
        let turn = turn(&self.unpublished.folder.writes).await;
        let publish = move || {
            let Unpublished { file, name, within, .. } = &*self.unpublished;
            if let Some(block) = self.filling {
                let offset = self.bytes.next_multiple_of(BLOCK_BYTES as u64) - BLOCK_BYTES as u64;
                write_last(file, &block[..(self.bytes - offset) as usize], offset)?;
            }
            drop(turn);
            file.sync_data()?;
            within.rename(name, &self.target)
        };
        spawn_blocking(publish).await?
    }
}

/// Part of a page goes through the page cache. If it were padded and cut off again, the disk would have to read it back.
pub(super) fn write_last(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let (pages, rest) = bytes.split_at(bytes.len() - bytes.len() % PAGE_BYTES);
    file.write_all_at(pages, offset)?;
    if rest.is_empty() {
        return Ok(());
    }
    rustix::fs::fcntl_setfl(file, OFlags::empty())?;
    file.write_all_at(rest, offset + pages.len() as u64)
}

/// A draft's file, which goes when the draft and its last write have both ended.
struct Unpublished {
    file: File,
    name: String,
    within: OpenFolder,
    folder: Arc<Folder>,
}

impl Drop for Unpublished {
    fn drop(&mut self) {
        // After a rename there is nothing to remove, and after a failure the next start will.
        self.within.remove(&self.name).ok();
    }
}

pub(super) async fn turn(turns: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    turns.clone().acquire_owned().await.expect("it is never closed")
}

pub(super) fn direct(file: File) -> io::Result<File> {
    match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => Ok(file),
        Err(error) => Err(error.into()),
    }
}

fn file_name(object: &str) -> String {
    object.replace('/', "+")
}

fn files(folder: &Path, prefix: &str) -> io::Result<Vec<(String, DirEntry)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().into_string().ok().filter(|name| name.starts_with(prefix));
        files.extend(name.map(|name| (name, entry)));
    }
    Ok(files)
}
