//! Lets a caller on an instance's own machine write an object's bytes straight into the draft, so that they move once.
//!
//! The instance still makes the draft, grants each range under its cap, syncs the file and publishes it. The caller writes
//! only to that very file under that very kernel, so the instance's sync covers its writes. If it cannot open the file,
//! as under another user or in another container, it sends pieces.
//!
//! A caller that wakes from a long pause can harm nothing: a draft is published only after its caller has said that all its
//! writes have returned, and one that is given up is unlinked.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anabranch_wire::calls::file_store::SharedDraft;
use bytes::Bytes;
use rustix::fs::{Mode, OFlags};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::blocks::{Blocks, PAGE_BYTES};
use super::disk::{DRAFT_PREFIX, WRITES_AT_ONCE, direct, turn, write_last};

static KERNEL: LazyLock<Option<String>> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty()));

pub(super) fn describe(draft: &File, path: &Path) -> io::Result<Option<SharedDraft>> {
    let (Some(kernel), Some(path), found) = (KERNEL.clone(), path.to_str(), draft.metadata()?) else {
        return Ok(None);
    };
    Ok(Some(SharedDraft { kernel, path: path.into(), device: found.dev(), inode: found.ino() }))
}

/// Writes for all of a caller's puts to one instance.
pub(super) struct InPlaceWriter {
    turns: Arc<Semaphore>,
    blocks: Blocks,
}

pub(super) enum Target {
    Offered(SharedDraft),
    Open(File),
}

impl Target {
    pub fn of(draft: SharedDraft) -> Option<Self> {
        let is_a_draft = draft.path.rsplit('/').next().is_some_and(|name| name.starts_with(DRAFT_PREFIX));
        (is_a_draft && KERNEL.as_ref() == Some(&draft.kernel)).then_some(Self::Offered(draft))
    }

    fn open(self) -> Option<File> {
        let draft = match self {
            Self::Offered(draft) => draft,
            Self::Open(file) => return Some(file),
        };
        let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(&draft.path, flags, Mode::empty()).ok()?);
        let found = file.metadata().ok()?;
        (found.is_file() && (found.dev(), found.ino()) == (draft.device, draft.inode))
            .then(|| direct(file).ok())?
    }
}

impl InPlaceWriter {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(WRITES_AT_ONCE).into(), blocks: Blocks::default() }
    }

    /// Gives `None`, with nothing written, if the draft cannot be opened.
    pub async fn write_block(
        &self,
        target: Target,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> io::Result<Option<Target>> {
        let (turn, blocks) = (turn(&self.turns).await, self.blocks.clone());
        let write = move || {
            let _turn = turn;
            let Some(file) = target.open() else { return Ok(None) };
            write_parts(&file, offset, &parts, &blocks).map(|()| Some(Target::Open(file)))
        };
        spawn_blocking(write).await?
    }
}

/// Direct I/O takes only whole pages that lie on page boundaries. From the first part that is not such, the rest is copied.
fn write_parts(file: &File, mut offset: u64, parts: &[Bytes], blocks: &Blocks) -> io::Result<()> {
    let is_aligned = |part: &&Bytes| (part.as_ptr().addr() | part.len()).is_multiple_of(PAGE_BYTES);
    let mut aligned = Vec::from_iter(parts.iter().take_while(is_aligned).map(|part| IoSlice::new(part)));
    let (rest, mut unwritten) = (&parts[aligned.len()..], &mut aligned[..]);
    IoSlice::advance_slices(&mut unwritten, 0);
    while !unwritten.is_empty() {
        let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, unwritten, offset))?;
        if written == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut unwritten, written);
        offset += written as u64;
    }
    if rest.is_empty() {
        return Ok(());
    }
    let (mut block, mut bytes) = (blocks.take(), 0);
    for part in rest {
        block[bytes..][..part.len()].copy_from_slice(part);
        bytes += part.len();
    }
    write_last(file, &block[..bytes], offset)
}
