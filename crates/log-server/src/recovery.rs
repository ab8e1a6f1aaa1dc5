//! Reads a journal back. Damage is never taken for its end, nor a torn write for damage.
//!
//! | what is found | what it is |
//! | --- | --- |
//! | a listed file that is missing or short | damage |
//! | a summary that does not match | damage; the file's batches are read instead |
//! | a gap or a bad batch, with a header after it | damage, since a batch is written only when the last is durable |
//! | a bad last batch that starts before the mark | damage, since the mark says that it was durable |
//! | any other bad last batch | torn, and never acknowledged; the next batch overwrites it |
//!
//! The entries of a full file are checked only when they are read.

use std::io;

use anabranch_model::{Checksum, codec};
use anabranch_platform::{DiskFile, Env};
use futures::{StreamExt, stream};

use crate::folder::Folder;
use crate::index::Index;
use crate::journal::{Files, Found, Geometry, Journal, Listed, Manifest, Position, Record, Summary};

const FILES_AT_ONCE: usize = 8;
/// How much an unreadable sector takes with it.
const CHUNK_BYTES: u64 = 1 << 20;

pub struct Recovered {
    pub journal: Journal,
    pub index: Index,
    pub damaged: bool,
}

/// `marked` is how far this disk is known to have been durable.
pub async fn recover(
    env: &Env,
    folder: &Folder,
    manifest: Manifest,
    marked: Position,
) -> io::Result<Recovered> {
    let (geometry, mut files, mut index) = (manifest.geometry, Files::default(), Index::default());
    let (mut newest, mut spoiled, mut damaged) = (None, Vec::new(), false);
    let read = |listed| async move { (listed, read_file(env, folder, listed, geometry, marked).await) };
    let mut reads = stream::iter(manifest.files.clone()).map(read).buffered(FILES_AT_ONCE);
    while let Some((listed, contents)) = reads.next().await {
        let Some(contents) = contents? else {
            tracing::error!(slot = listed.slot.0, "a journal file is missing");
            damaged = true;
            continue;
        };
        files.add_used(listed);
        for record in &contents.records {
            files.pin(listed.turn, record);
            index.add(record);
        }
        if contents.damaged {
            tracing::error!(slot = listed.slot.0, "a journal file is damaged");
            damaged = true;
        }
        spoiled.extend(contents.spoiled);
        if listed.summary.is_none() {
            newest = Some((contents.end_offset, contents.records));
        }
    }
    for record in spoiled {
        index.log(record.log).discard(record.ledger, record.entry.lsn, record.extent.start);
    }
    Ok(Recovered { journal: Journal::resume(manifest, files, newest, env.random()), index, damaged })
}

#[derive(Default)]
struct Contents {
    records: Vec<Record>,
    spoiled: Vec<Record>,
    end_offset: u64,
    damaged: bool,
}

async fn read_file(
    env: &Env,
    folder: &Folder,
    listed: Listed,
    geometry: Geometry,
    marked: Position,
) -> io::Result<Option<Contents>> {
    let Some(file) = folder.find(listed.slot) else { return Ok(None) };
    let mut contents = match listed.summary {
        Some(summary) => match read_summary(&*file, summary).await {
            Some(records) => Contents { records, ..Contents::default() },
            None => {
                env.count("journal_summary_damaged");
                let (bytes, _) = read_all(&*file, summary.offset).await;
                Contents { damaged: true, ..Contents::of(scan(&bytes, listed, geometry), listed, geometry) }
            }
        },
        None => {
            file.settle().await?;
            let (bytes, readable) = read_all(&*file, geometry.file_bytes).await;
            let mut batches = scan(&bytes, listed, geometry);
            let torn = batches.pop_if(|last| !last.is_intact() && last.start >= marked);
            let mut contents = Contents::of(batches, listed, geometry);
            if let Some(torn) = torn {
                env.count("journal_batch_torn");
                contents.damaged |= torn.start != geometry.position(listed.turn, contents.end_offset);
                (_, contents.end_offset) = geometry.turn_and_offset(torn.start);
            }
            Contents { damaged: contents.damaged || !readable, ..contents }
        }
    };
    if file.bytes() < geometry.file_bytes {
        folder.allocate(listed.slot, geometry.file_bytes).await?;
        contents.damaged = true;
    }
    Ok(Some(contents))
}

impl Contents {
    fn of(batches: Vec<Found>, listed: Listed, geometry: Geometry) -> Self {
        let mut contents = Self::default();
        for batch in batches {
            let follows = batch.start == geometry.position(listed.turn, contents.end_offset);
            contents.damaged |= !follows || !batch.is_intact();
            (_, contents.end_offset) = geometry.turn_and_offset(batch.end);
            contents.records.extend(batch.records);
            contents.spoiled.extend(batch.spoiled);
        }
        contents
    }
}

async fn read_summary(file: &dyn DiskFile, summary: Summary) -> Option<Vec<Record>> {
    let bytes = file.read(summary.offset, summary.bytes as usize).await.ok()?;
    (Checksum::of(&bytes) == summary.checksum).then(|| codec::decode(&bytes).ok())?
}

/// Puts zeros for what cannot be read, and tells whether everything could.
async fn read_all(file: &dyn DiskFile, bytes: u64) -> (Vec<u8>, bool) {
    let (mut all, mut readable) = (Vec::with_capacity(bytes as usize), true);
    for offset in (0..bytes).step_by(CHUNK_BYTES as usize) {
        let end = bytes.min(offset + CHUNK_BYTES);
        match file.read(offset, (end - offset) as usize).await {
            Ok(chunk) => all.extend_from_slice(&chunk),
            Err(_) => readable = false,
        }
        all.resize(end as usize, 0);
    }
    (all, readable)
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
