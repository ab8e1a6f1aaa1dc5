//! Reads a journal back. Damage is never taken for its end, nor a torn write for damage.
//!
//! | what is found | what it is |
//! | --- | --- |
//! | a read that keeps failing | unknown; the start fails, so that nothing is written over bytes that may be sound |
//! | a listed file that is missing or short | damage |
//! | a summary that does not match | damage; the file's batches are read instead |
//! | a gap or a bad batch, with a header after it | damage, since a batch is written only when the last is durable |
//! | a bad last batch that starts before the mark | damage, since the mark says that it was durable |
//! | any other bad last batch | torn, and never acknowledged; the next batch overwrites it |
//!
//! The entries of a full file are checked only when they are read, as `scrub` does. Damage stays on the disk after a repair, so it is new
//! only if it reaches past the beginning of the lineage.

use std::io;

use anabranch_model::{Checksum, Timestamp, codec};
use anabranch_platform::{DiskFile, Env};
use futures::{StreamExt, stream};

use crate::folder::{Folder, file_name, read_patiently};
use crate::index::Index;
use crate::journal::{Files, Found, Geometry, Journal, Listed, Manifest, Position, Record, Summary};

const FILES_AT_ONCE: usize = 8;
const CHUNK_BYTES: u64 = 1 << 20;

/// For a file that is missing or short. A start leaves neither for the next to find.
const ANYWHERE: Position = Position(u64::MAX);

pub struct Recovered {
    pub journal: Journal,
    pub index: Index,
    pub damaged: bool,
    /// The damage may have taken something that was stored during the present lineage.
    pub newly_damaged: bool,
    /// The start has found that the disk may be a snapshot.
    pub may_be_old: bool,
    /// `None` if the newest file has no batch, or only an earlier release's.
    pub last_written: Option<Timestamp>,
}

/// `marked` is how far this disk is known to have been durable.
pub async fn recover(
    env: &Env,
    folder: &Folder,
    manifest: Manifest,
    marked: Position,
) -> io::Result<Recovered> {
    let (geometry, mut files, mut index) = (manifest.geometry, Files::default(), Index::default());
    let (mut newest, mut spoiled, mut damage_end, mut last_written) = (None, Vec::new(), None, None);
    let read = |listed| async move { (listed, read_file(env, folder, listed, geometry, marked).await) };
    let mut reads = stream::iter(manifest.files.clone()).map(read).buffered(FILES_AT_ONCE);
    while let Some((listed, contents)) = reads.next().await {
        let Some(contents) = contents? else {
            tracing::error!(slot = listed.slot.0, "a journal file is missing");
            damage_end = Some(ANYWHERE);
            continue;
        };
        files.add_used(listed);
        for record in &contents.records {
            files.pin(listed.turn, record);
            index.add(record);
        }
        if contents.damage_end.is_some() {
            tracing::error!(slot = listed.slot.0, "a journal file is damaged");
            damage_end = damage_end.max(contents.damage_end);
        }
        spoiled.extend(contents.spoiled);
        if listed.summary.is_none() {
            last_written = contents.last_written;
            newest = Some((contents.end_offset, contents.records));
        }
    }
    for record in spoiled {
        index.log(record.log).discard(record.ledger, record.entry.lsn, record.extent.start);
    }
    let (damaged, newly_damaged) = (damage_end.is_some(), damage_end > Some(manifest.lineage_from));
    Ok(Recovered {
        may_be_old: false,
        journal: Journal::resume(manifest, files, newest, env.random()),
        index,
        damaged,
        newly_damaged,
        last_written,
    })
}

#[derive(Default)]
struct Contents {
    records: Vec<Record>,
    spoiled: Vec<Record>,
    end_offset: u64,
    /// Where the last of the damage ends.
    damage_end: Option<Position>,
    last_written: Option<Timestamp>,
}

async fn read_file(
    env: &Env,
    folder: &Folder,
    listed: Listed,
    geometry: Geometry,
    marked: Position,
) -> io::Result<Option<Contents>> {
    let Some(file) = folder.find(listed.slot) else { return Ok(None) };
    let name = file_name(listed.slot);
    let mut contents = match listed.summary {
        Some(summary) => {
            let bytes = read_patiently(env, &*file, &name, summary.offset, summary.bytes as usize).await?;
            match decode_summary(&bytes, summary) {
                Some(records) => Contents { records, ..Contents::default() },
                None => {
                    env.count("journal_summary_damaged");
                    let bytes = read_all(env, &*file, &name, summary.offset).await?;
                    let mut contents = Contents::of(scan(&bytes, listed, geometry), listed, geometry);
                    contents.note_damage(geometry.position(listed.turn, summary.offset + 1));
                    contents
                }
            }
        }
        None => {
            file.settle().await?;
            let bytes = read_all(env, &*file, &name, geometry.file_bytes).await?;
            let mut batches = scan(&bytes, listed, geometry);
            let torn = batches.pop_if(|last| !last.is_intact() && last.start >= marked);
            let mut contents = Contents::of(batches, listed, geometry);
            if let Some(torn) = torn {
                env.count("journal_batch_torn");
                if torn.start != geometry.position(listed.turn, contents.end_offset) {
                    contents.note_damage(torn.start);
                }
                (_, contents.end_offset) = geometry.turn_and_offset(torn.start);
            }
            contents
        }
    };
    if file.bytes() < geometry.file_bytes {
        contents.note_damage(ANYWHERE);
    }
    Ok(Some(contents))
}

impl Contents {
    fn note_damage(&mut self, end: Position) {
        self.damage_end = self.damage_end.max(Some(end));
    }

    fn of(batches: Vec<Found>, listed: Listed, geometry: Geometry) -> Self {
        let mut contents = Self::default();
        for batch in batches {
            if !batch.is_intact() {
                contents.note_damage(batch.end);
            } else if batch.start != geometry.position(listed.turn, contents.end_offset) {
                contents.note_damage(batch.start);
            }
            (_, contents.end_offset) = geometry.turn_and_offset(batch.end);
            contents.last_written = batch.written.or(contents.last_written);
            contents.records.extend(batch.records);
            contents.spoiled.extend(batch.spoiled);
        }
        contents
    }
}

pub fn decode_summary(bytes: &[u8], summary: Summary) -> Option<Vec<Record>> {
    (Checksum::of(bytes) == summary.checksum).then(|| codec::decode(bytes).ok())?
}

/// Puts zeros for what a short file lacks.
async fn read_all(env: &Env, file: &dyn DiskFile, name: &str, bytes: u64) -> io::Result<Vec<u8>> {
    let mut all = Vec::with_capacity(bytes as usize);
    for offset in (0..bytes).step_by(CHUNK_BYTES as usize) {
        let end = bytes.min(offset + CHUNK_BYTES);
        all.extend_from_slice(&read_patiently(env, file, name, offset, (end - offset) as usize).await?);
        all.resize(end as usize, 0);
    }
    Ok(all)
}

/// Every batch that has a header, looking at each block in turn where there is none.
fn scan(bytes: &[u8], listed: Listed, geometry: Geometry) -> Vec<Found> {
    let (mut batches, mut offset) = (Vec::new(), 0);
    while let Some(rest) = bytes.get(offset as usize..) {
        let batch = Found::at(geometry.position(listed.turn, offset), rest, geometry, listed.salt);
        offset += batch.as_ref().map_or(geometry.block_bytes, |batch| batch.end.0 - batch.start.0);
        batches.extend(batch);
    }
    batches
}
