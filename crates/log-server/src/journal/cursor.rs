//! Decides where the next bytes go. It is only numbers, so a write can be rehearsed to learn its exact cost.

use super::Geometry;
use super::batch::{HEADER_BYTES, RECORD_BYTES, batch_bytes};

/// Every record has a place in the index. So that the budget bounds that memory too, however small the entries,
/// a file takes only one record for each so many bytes. A small file takes as many as one of a few MB.
const FILE_BYTES_PER_RECORD: u64 = 4096;
const MIN_RECORDS_PER_FILE: u64 = 1024;

fn records_per_file(geometry: Geometry) -> u64 {
    (geometry.file_bytes / FILE_BYTES_PER_RECORD).max(MIN_RECORDS_PER_FILE)
}

/// How much of a file so many records take, with their payload and summary, if there is no padding between them.
pub fn packed_bytes(geometry: Geometry, payload_bytes: u64, records: u64) -> u64 {
    (payload_bytes + 2 * records * RECORD_BYTES)
        .max(records * geometry.file_bytes / records_per_file(geometry))
}

pub enum Step {
    /// Put this much of the entry in the open batch, with a record.
    Put(u64),
    SealBatch,
    NextFile {
        summary_offset: u64,
    },
}

#[derive(Clone, Copy)]
pub struct Cursor {
    geometry: Geometry,
    /// Where the open batch starts in the newest file.
    offset: u64,
    payload_bytes: u64,
    batch_records: u64,
    file_records: u64,
}

impl Cursor {
    pub fn new(geometry: Geometry, offset: u64, file_records: usize) -> Self {
        Self { geometry, offset, payload_bytes: 0, batch_records: 0, file_records: file_records as u64 }
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// What is left of the newest file.
    pub fn free_bytes(&self) -> u64 {
        let records_bytes = (self.batch_records + self.file_records) * RECORD_BYTES;
        let free_bytes =
            self.geometry.file_bytes.saturating_sub(self.offset + self.payload_bytes + records_bytes);
        free_bytes.min(self.records_left() * FILE_BYTES_PER_RECORD)
    }

    /// Takes the next step toward placing an entry of which `left_bytes` remain.
    pub fn advance(&mut self, left_bytes: u64) -> Step {
        match self.room_bytes() {
            Some(room_bytes) if room_bytes > 0 && self.records_left() > 0 => {
                let bytes = left_bytes.min(room_bytes);
                self.payload_bytes += bytes;
                self.batch_records += 1;
                self.file_records += 1;
                Step::Put(bytes)
            }
            _ if self.batch_records > 0 => {
                self.seal_batch();
                Step::SealBatch
            }
            _ => {
                let full = std::mem::replace(self, Self::new(self.geometry, 0, 0));
                Step::NextFile { summary_offset: full.offset }
            }
        }
    }

    pub fn seal_batch(&mut self) {
        self.offset += batch_bytes(self.geometry, self.payload_bytes, self.batch_records);
        (self.payload_bytes, self.batch_records) = (0, 0);
    }

    /// Steps past an entry, and tells how many files that begins.
    pub fn skip(&mut self, mut left_bytes: u64) -> usize {
        let mut files = 0;
        loop {
            match self.advance(left_bytes) {
                Step::Put(bytes) if bytes == left_bytes => return files,
                Step::Put(bytes) => left_bytes -= bytes,
                Step::SealBatch => {}
                Step::NextFile { .. } => files += 1,
            }
        }
    }

    fn records_left(&self) -> u64 {
        records_per_file(self.geometry).saturating_sub(self.file_records)
    }

    /// The payload that one more record may bring, leaving room for the file's summary.
    fn room_bytes(&self) -> Option<u64> {
        let summary_bytes = self.geometry.round_up((self.file_records + 1) * RECORD_BYTES);
        let rest_bytes = self.geometry.file_bytes.checked_sub(self.offset + summary_bytes)?;
        let used_bytes = HEADER_BYTES + self.payload_bytes + (self.batch_records + 1) * RECORD_BYTES;
        rest_bytes.min(self.geometry.batch_bytes()).checked_sub(used_bytes)
    }
}
