//! A keeper's contents on disk, in two files that take turns.
//!
//! A file begins with the whole contents, and goes on with the logs that have changed. When it is full, or the set changes, the
//! next *edition* begins in the other file. So a crash tears only what no answer has rested on. Each frame is padded to whole blocks:
//!
//! ```text
//! checksum u32 | body bytes u32 | body
//! ```
//!
//! Damage looks like an old disk, which the protocol allows for, since a keeper that has restarted does not count.
//! The exception is one that can show that it has forgotten nothing. Before any answer, the frame behind it is named in the
//! disk's [memo](Disk::memo). A start that finds that frame on the disk goes on as the same keeper.

use std::io;
use std::sync::Arc;

use anabranch_model::formats::KEEPER_FILE;
use anabranch_model::{BootId, Checksum, NodeName, Result, codec};
use anabranch_platform::{AlignedBuffer, Disk, DiskFile, Env, Memo, MemoKind};
use anabranch_wire::calls::keepers::KeptLogs;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::state::{Contents, KeeperState};
use crate::folder::{disk_failed, read_patiently};

pub const FILE_NAMES: [&str; 2] = ["keeper-a", "keeper-b"];
const HEADER_BYTES: usize = 8;

/// Each file is given one part in this many of the budget, within these bounds. A log's record takes about 250 bytes.
const BUDGET_SHARE: u64 = 256;
const FILE_BYTES: (u64, u64) = (16 << 10, 4 << 20);

#[derive(Serialize, Deserialize)]
pub struct Frame {
    edition: u64,
    id: FrameId,
    /// The last frame whose contents this one adds to.
    follows: FrameId,
    part: Part,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct FrameId {
    boot: u64,
    /// From 1.
    number: u64,
}

/// The last frame that an answer may have rested on, and the boot by which the keeper then counted.
struct Answered(FrameId, BootId);

impl Answered {
    fn encode(&self) -> Memo {
        let mut memo = Memo::default();
        let mut rest = &mut memo[..];
        [self.0.boot, self.0.number, self.1.0].into_iter().for_each(|it| rest.put_u64_le(it));
        memo
    }

    fn decode(memo: Memo) -> Option<Self> {
        let mut rest = &memo[..];
        let [boot, number, counted_as] = [(); 3].map(|()| rest.get_u64_le());
        (number > 0).then_some(Self(FrameId { boot, number }, BootId(counted_as)))
    }
}

pub struct EncodedFrame {
    bytes: AlignedBuffer,
    answered: Answered,
}

#[derive(Serialize, Deserialize)]
enum Part {
    Whole(Contents),
    Logs(KeptLogs),
}

/// The two files, as a start finds them.
#[derive(Default)]
pub struct FoundKeeperFiles {
    pub contents: Contents,
    edition: u64,
    /// The last frame, and the one before it. A crash may have come between the last and its memo.
    last: [FrameId; 2],
    /// Of each.
    lengths: [u64; 2],
}

impl FoundKeeperFiles {
    /// Changes nothing on the disk.
    pub async fn read(env: &Env, disk: &dyn Disk) -> Result<Self> {
        let mut found = Self::default();
        for (index, name) in FILE_NAMES.into_iter().enumerate() {
            let file = match disk.open(name).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened.map_err(disk_failed)?,
            };
            file.settle().await.map_err(disk_failed)?;
            found.lengths[index] = file.bytes();
            let bytes =
                read_patiently(env, &*file, name, 0, file.bytes() as usize).await.map_err(disk_failed)?;
            if let Some(later) = replay(&bytes)?.filter(|it| it.edition > found.edition) {
                found = Self { lengths: found.lengths, ..later };
            }
        }
        Ok(found)
    }

    /// The boot that wrote the last frame.
    pub fn writer(&self) -> Option<BootId> {
        (self.edition > 0).then_some(BootId(self.last[0].boot))
    }

    /// Goes on as if they were blank. The next edition outranks theirs.
    pub fn ignore_contents(&mut self) {
        (self.contents, self.last) = Default::default();
    }

    /// What each file takes of this budget.
    pub fn file_bytes(&self, budget_bytes: u64) -> u64 {
        let share = (budget_bytes / BUDGET_SHARE).clamp(FILE_BYTES.0, FILE_BYTES.1);
        (1 << share.ilog2()).max(self.lengths[0]).max(self.lengths[1])
    }

    pub fn resume(
        self,
        disk: Arc<dyn Disk>,
        wanted_bytes: u64,
        name: NodeName,
        boot: BootId,
    ) -> (KeeperState, KeeperFiles) {
        let Self { contents, edition, last, lengths } = self;
        let remembered = Answered::decode(disk.memo(MemoKind::Keeper)).filter(|it| last.contains(&it.0));
        let earlier =
            remembered.into_iter().flat_map(|Answered(frame, counted_as)| [BootId(frame.boot), counted_as]);
        let state = KeeperState::new(name, boot, earlier.collect(), contents);
        let (files, next) = (Vec::new(), FrameId { boot: boot.0, number: 1 });
        let bytes = lengths[0].min(lengths[1]);
        (state, KeeperFiles { disk, files, bytes, wanted_bytes, edition, end: None, last: last[0], next })
    }
}

/// What the journal says of the room that a keeper has asked for.
pub enum Room {
    Left,
    /// It is deleting free files, which waits for nothing but the disk.
    BeingFreed,
    InUse,
}

pub struct KeeperFiles {
    disk: Arc<dyn Disk>,
    /// Both, once they have been [opened](Self::open).
    files: Vec<Arc<dyn DiskFile>>,
    /// Of each.
    bytes: u64,
    wanted_bytes: u64,
    edition: u64,
    /// Of the edition's frames. A boot begins an edition of its own.
    end: Option<u64>,
    last: FrameId,
    next: FrameId,
}

impl KeeperFiles {
    /// Makes the files, with their share of the budget. On a full disk it makes do with those that are there, or the smallest.
    pub async fn open(&mut self) -> io::Result<()> {
        let least_bytes = FILE_BYTES.0.next_multiple_of(self.disk.block_bytes() as u64);
        // The smallest come first, since a larger one that fails may keep what room there was.
        self.allocate(self.bytes.max(least_bytes)).await?;
        if self.wanted_bytes > self.bytes { self.grow_if_there_is_room().await } else { Ok(()) }
    }

    async fn allocate(&mut self, bytes: u64) -> io::Result<()> {
        let [a, b] = FILE_NAMES;
        self.files = vec![self.disk.allocate(a, bytes).await?, self.disk.allocate(b, bytes).await?];
        self.bytes = bytes;
        Ok(())
    }

    async fn grow_if_there_is_room(&mut self) -> io::Result<()> {
        match self.allocate(self.wanted_bytes).await {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            outcome => outcome,
        }
    }

    /// Takes what is unsaved. The result must be [written](Self::write) before this is called again.
    pub fn next_frame(&mut self, state: &mut KeeperState) -> EncodedFrame {
        EncodedFrame {
            bytes: self.encode_unsaved(state),
            answered: Answered(self.next, state.counted_boot()),
        }
    }

    fn encode_unsaved(&mut self, state: &mut KeeperState) -> AlignedBuffer {
        let (unsaved, contents) = (state.take_unsaved(), state.contents());
        if let Some(end) = self.end.filter(|_| !unsaved.has_other_changes) {
            let logs = unsaved.logs.into_iter().map(|log| (log, contents.logs[&log].clone())).collect();
            let frame = self.encode(Part::Logs(logs));
            if end + frame.len() as u64 <= self.bytes {
                return frame;
            }
        }
        (self.edition, self.end) = (self.edition + 1, Some(0));
        self.encode(Part::Whole(contents.clone()))
    }

    /// Makes the files longer if the contents are outgrowing them. It fails for want of room only if the frame does not fit.
    ///
    /// `take_room` asks the journal to leave so many bytes for both files, and says whether that is urgent. It is asked early,
    /// since a frame that does not fit can wait only for the journal's reserve: the rest may be full until this very write lets
    /// a log be truncated. If the reserve is used up too, the budget is exceeded.
    pub async fn make_room(
        &mut self,
        frame: &EncodedFrame,
        take_room: impl Fn(u64, bool) -> Room,
    ) -> io::Result<()> {
        let needed = frame.bytes.len() as u64;
        if needed > self.bytes / 2 {
            self.wanted_bytes = self.wanted_bytes.max((2 * needed).next_power_of_two());
        }
        if self.wanted_bytes <= self.bytes {
            return Ok(());
        }
        let is_urgent = needed > self.bytes;
        match take_room(2 * self.wanted_bytes, is_urgent) {
            Room::BeingFreed => Err(io::ErrorKind::StorageFull.into()),
            _ if is_urgent => self.allocate(self.wanted_bytes).await,
            Room::Left => self.grow_if_there_is_room().await,
            Room::InUse => Ok(()),
        }
    }

    /// Gives the memo that names the frame.
    pub async fn write(&mut self, EncodedFrame { bytes, answered }: EncodedFrame) -> io::Result<Memo> {
        let offset = self.end.expect("an edition has begun");
        (self.end, self.last) = (Some(offset + bytes.len() as u64), self.next);
        self.next.number += 1;
        self.files[(self.edition % 2) as usize].write_synced(offset, bytes).await?;
        Ok(answered.encode())
    }

    fn encode(&self, part: Part) -> AlignedBuffer {
        let body = codec::encode_versioned(
            KEEPER_FILE.version,
            &Frame { edition: self.edition, id: self.next, follows: self.last, part },
        );
        let header = [Checksum::of(&body).0.to_le_bytes(), (body.len() as u32).to_le_bytes()];
        AlignedBuffer::padded(&[header.as_flattened(), &body].concat(), self.disk.block_bytes())
    }
}

/// Gives what a file holds, unless its first frame is blank, torn or damaged.
fn replay(mut bytes: &[u8]) -> Result<Option<FoundKeeperFiles>> {
    let Some(Frame { edition, id, follows, part: Part::Whole(mut contents) }) = next_frame(&mut bytes)?
    else {
        return Ok(None);
    };
    let mut last = [id, follows];
    while let Some(Frame { id, follows, part: Part::Logs(logs), .. }) =
        next_frame(&mut bytes)?.filter(|it| it.follows == last[0])
    {
        logs.into_iter().for_each(|(log, kept)| contents.logs.entry(log).or_default().merge(kept));
        last = [id, follows];
    }
    Ok(Some(FoundKeeperFiles { contents, edition, last, lengths: [0; 2] }))
}

/// The folder may have moved to a disk with other blocks, so a frame is looked for at each multiple of the header's size.
fn next_frame(bytes: &mut &[u8]) -> Result<Option<Frame>> {
    while let Some(rest) = bytes.strip_prefix(&[0; HEADER_BYTES]) {
        *bytes = rest;
    }
    let (Ok(checksum), Ok(length)) = (bytes.try_get_u32_le(), bytes.try_get_u32_le()) else {
        return Ok(None);
    };
    let Some(body) = bytes.get(..length as usize).filter(|it| Checksum::of(it).0 == checksum) else {
        return Ok(None);
    };
    *bytes = bytes.get(body.len().next_multiple_of(HEADER_BYTES)..).unwrap_or_default();
    codec::decode_versioned(KEEPER_FILE, body).map(Some)
}
