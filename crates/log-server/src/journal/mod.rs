//! Turns entries into a queue of synced writes. Nothing here does I/O.
//!
//! Recovery rests on the order of that queue, and on each job being durable before the next begins:
//! - only the last batch can be torn, and it shares no block with an earlier one;
//! - a file's summary is durable before a manifest names it;
//! - a file is written only once both manifests list its new turn, and no longer its old one;
//! - a file is deleted only once neither lists it.

mod batch;
mod cursor;
mod files;
mod geometry;
mod manifest;

use std::collections::VecDeque;
use std::time::Duration;

use anabranch_model::{Checksum, LedgerNumber, LogId, Lsn, codec};
use anabranch_platform::AlignedBuffer;
use anabranch_wire::calls::log_server::EntryInfo;
use batch::Piece;
pub use batch::{Batch, Found, Record};
use cursor::Step;
pub use cursor::{Cursor, packed_bytes};
pub use files::{File, Files};
pub use geometry::{Extent, Geometry, Position, Slot, Turn};
pub use manifest::{Listed, Manifest, Summary};

/// One to write, and one to fill meanwhile, with some to spare for a burst.
const MAX_IDLE_BUFFERS: usize = 4;
/// More would not make the disk any busier.
const MAX_QUEUED_JOBS: usize = 2;
/// Nothing can overtake what is in a batch, so those that wait should hold no more than the disk writes in this time.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
/// They may always hold this much. A smaller batch says little about the disk's rate.
const MIN_BACKLOG_BYTES: usize = 1 << 20;

pub enum Job {
    Batch { slot: Slot, offset: u64, batch: Batch },
    Summary { slot: Slot, offset: u64, buffer: AlignedBuffer },
    Manifest(AlignedBuffer),
    Delete(Vec<Slot>),
}

/// What an entry is filed under.
#[derive(Clone, Copy)]
pub struct Label {
    pub log: LogId,
    pub ledger: LedgerNumber,
    pub acknowledged: Lsn,
}

/// How many files are in use.
#[derive(Clone, Copy)]
pub struct Usage {
    pub files: usize,
    /// What is left of the newest.
    pub free_bytes: u64,
}

pub struct Journal {
    /// Its list of files is brought up to date only when it is written.
    pub manifest: Manifest,
    pub files: Files,
    /// For the files that this boot begins.
    salt: u64,
    cursor: Cursor,
    /// All that the newest file has in sealed batches.
    records: Vec<Record>,
    open: Option<Batch>,
    jobs: VecDeque<Job>,
    buffers: Vec<AlignedBuffer>,
    durable: Position,
    /// What the disk writes in [`MAX_BACKLOG`], going by the last large batch.
    backlog_bytes: usize,
}

impl Journal {
    /// `newest` is where the file that is being filled ends, and its records, if there is such a file.
    pub fn resume(manifest: Manifest, files: Files, newest: Option<(u64, Vec<Record>)>, salt: u64) -> Self {
        let geometry = manifest.geometry;
        let (offset, records) = newest.unwrap_or((geometry.file_bytes, Vec::new()));
        let cursor = Cursor::new(geometry, offset, records.len());
        let durable = geometry.position(Turn(manifest.next_turn.0 - 1), offset);
        let (open, jobs, buffers) = Default::default();
        Self {
            manifest,
            files,
            salt,
            cursor,
            records,
            open,
            jobs,
            buffers,
            durable,
            backlog_bytes: usize::MAX,
        }
    }

    pub fn geometry(&self) -> Geometry {
        self.manifest.geometry
    }

    /// The end of the last batch that was synced.
    pub fn durable(&self) -> Position {
        self.durable
    }

    pub fn locate(&self, position: Position) -> (Slot, u64) {
        let (turn, offset) = self.geometry().turn_and_offset(position);
        (self.files.slot(turn), offset)
    }

    /// A file as far as it is durable, and where its batches end there.
    pub fn durable_part(&self, turn: Turn) -> Option<(Listed, u64)> {
        let (listed, (last, offset)) =
            (self.files.get(turn)?.listed, self.geometry().turn_and_offset(self.durable));
        match listed.summary.filter(|_| turn < last) {
            Some(summary) => Some((listed, summary.offset)),
            None => (turn == last).then_some((Listed { summary: None, ..listed }, offset)),
        }
    }

    pub fn queued_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn has_jobs(&self) -> bool {
        self.open.is_some() || !self.jobs.is_empty()
    }

    pub fn is_backed_up(&self) -> bool {
        self.jobs.len() >= MAX_QUEUED_JOBS
    }

    /// Whether the batches that wait will keep the disk busy for [`MAX_BACKLOG`].
    pub fn has_long_backlog(&self) -> bool {
        let sealed = self.jobs.iter().filter_map(|job| match job {
            Job::Batch { batch, .. } => Some(batch),
            _ => None,
        });
        sealed.chain(&self.open).map(|batch| batch.buffer.len()).sum::<usize>() >= self.backlog_bytes
    }

    /// Notes how long a batch of this size took to write.
    pub fn note_pace(&mut self, bytes: usize, took: Duration) {
        if bytes >= MIN_BACKLOG_BYTES {
            self.backlog_bytes =
                MIN_BACKLOG_BYTES.max((bytes as f64 * MAX_BACKLOG.div_duration_f64(took)) as usize);
        }
    }

    /// What would be used after adding entries of these sizes.
    pub fn usage_after(&self, entry_bytes: impl IntoIterator<Item = u64>) -> Usage {
        let mut cursor = self.cursor;
        let begun: usize = entry_bytes.into_iter().map(|bytes| cursor.skip(bytes)).sum();
        Usage { files: self.files.used_count() + begun, free_bytes: cursor.free_bytes() }
    }

    /// Copies an entry in. It is durable once [`Journal::durable`] has reached the position that this gives.
    ///
    /// The caller has made sure, with [`Journal::usage_after`], that there are enough free files.
    pub fn add(&mut self, label: Label, entry: EntryInfo, payload: &[u8]) -> Position {
        let mut rest = payload;
        loop {
            match self.cursor.advance(rest.len() as u64) {
                Step::Put(bytes) => {
                    let earlier_bytes = (payload.len() - rest.len()) as u32;
                    let part = rest.split_off(..bytes as usize).expect("no more is put than is left");
                    let piece = (part.len() < payload.len())
                        .then(|| Piece { earlier_bytes, checksum: Checksum::of(part) });
                    let end = self.put(label, entry, piece, part);
                    if rest.is_empty() {
                        return end;
                    }
                }
                Step::SealBatch => self.seal_batch(),
                Step::NextFile { summary_offset } => self.next_file(summary_offset),
            }
        }
    }

    /// The open batch is sealed only when the disk is ready for it, so all that arrives meanwhile shares its sync.
    pub fn next_job(&mut self) -> Option<Job> {
        if self.jobs.is_empty() && self.open.is_some() {
            self.cursor.seal_batch();
            self.seal_batch();
        }
        self.jobs.pop_front()
    }

    /// Gives back the records of a batch that is now durable.
    pub fn note_written(&mut self, batch: Batch) -> Vec<Record> {
        self.durable = batch.end();
        if self.buffers.len() < MAX_IDLE_BUFFERS {
            self.buffers.push(batch.buffer);
        }
        batch.records
    }

    /// Gives up so many of the free files.
    pub fn delete_files(&mut self, count: usize) {
        let slots = (0..count).map_while(|_| self.files.take_free()).collect();
        self.write_manifest();
        self.jobs.push_back(Job::Delete(slots));
    }

    pub fn write_manifest(&mut self) {
        if self.open.is_some() {
            self.cursor.seal_batch();
            self.seal_batch();
        }
        let manifest = self.next_manifest();
        self.jobs.push_back(Job::Manifest(manifest));
    }

    /// Does nothing unless the file is full, and still in use.
    pub fn write_summary(&mut self, turn: Turn, records: &[u8]) {
        if let Some(Listed { slot, summary: Some(summary), .. }) = self.files.get(turn).map(|it| it.listed) {
            let buffer = AlignedBuffer::padded(records, self.geometry().block_bytes as usize);
            self.jobs.push_back(Job::Summary { slot, offset: summary.offset, buffer });
        }
    }

    pub fn next_manifest(&mut self) -> AlignedBuffer {
        self.manifest.files = self.files.listing();
        self.manifest.next_edition()
    }

    fn put(&mut self, label: Label, entry: EntryInfo, piece: Option<Piece>, part: &[u8]) -> Position {
        let geometry = self.geometry();
        let turn = self.files.newest().expect("a file has been begun").turn;
        let batch = self.open.get_or_insert_with(|| {
            let fresh = || AlignedBuffer::with_capacity(geometry.batch_bytes() as usize);
            Batch::begin(
                geometry.position(turn, self.cursor.offset()),
                self.buffers.pop().unwrap_or_else(fresh),
            )
        });
        let Label { log, ledger, acknowledged } = label;
        let extent = Extent { start: batch.end(), bytes: part.len() as u32 };
        let record = Record { log, ledger, acknowledged, entry, extent, piece };
        self.files.pin(turn, &record);
        batch.records.push(record);
        batch.buffer.extend_from_slice(part);
        batch.end()
    }

    fn seal_batch(&mut self) {
        let (geometry, mut batch) = (self.geometry(), self.open.take().expect("a batch is open"));
        let Listed { slot, salt, .. } = *self.files.newest().expect("a batch lies in the newest file");
        batch.seal(geometry, salt);
        self.records.extend_from_slice(&batch.records);
        let (_, offset) = geometry.turn_and_offset(batch.start);
        self.jobs.push_back(Job::Batch { slot, offset, batch });
    }

    fn next_file(&mut self, summary_offset: u64) {
        if let Some(full) = self.files.newest() {
            let (offset, records) = (summary_offset, codec::encode(&std::mem::take(&mut self.records)));
            full.summary =
                Some(Summary { offset, bytes: records.len() as u32, checksum: Checksum::of(&records) });
            let turn = full.turn;
            self.write_summary(turn, &records);
            self.files.release();
        }
        let (turn, slot) =
            (self.manifest.next_turn, self.files.take_free().expect("the write was rehearsed"));
        self.files.add_used(Listed { turn, slot, salt: self.salt, summary: None });
        self.manifest.next_turn = Turn(turn.0 + 1);
        let manifest = self.next_manifest();
        self.jobs.push_back(Job::Manifest(manifest));
    }
}
