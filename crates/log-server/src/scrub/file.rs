//! Reads one journal file as a start would (`recovery`), and checks each entry that the server holds there.
//!
//! | what is damaged | what is done |
//! | --- | --- |
//! | an entry's bytes | it is no longer held |
//! | a batch's header or records, in a file without a sound summary | its entries are no longer held |
//! | a summary | it is written again, if the batches still give all its records |
//! | anything else | nothing, since no start and no reader needs it |
//!
//! A file may be freed and used again meanwhile. Its entries have then left the index, or lie elsewhere.

use anabranch_model::{Checksum, codec};

use super::rewrite;
use super::window::Window;
use crate::journal::{Found, Listed, Record, Turn};
use crate::recovery::decode_summary;
use crate::server::Shared;
use crate::store::HeldPieces;

/// Gives how many entries have proved damaged.
pub async fn scrub_file(shared: &Shared, turn: Turn, bytes_per_second: f64) -> u64 {
    let (durable, mut unverified) = {
        let store = &shared.state.lock().store;
        (store.journal.durable_part(turn), store.pieces_in(turn))
    };
    let Some((listed, end)) = durable.filter(|_| !unverified.is_empty()) else { return 0 };
    let mut window = Window::new(shared, listed, end, bytes_per_second);
    match listed.summary {
        None => drop(check_batches(&mut window, listed, &mut unverified).await),
        Some(summary) => {
            match decode_summary(&window.read(summary.offset, summary.bytes.into()).await, summary) {
                Some(records) => check_entries(&mut window, records, &mut unverified).await,
                None => {
                    let records = codec::encode(&check_batches(&mut window, listed, &mut unverified).await);
                    if Checksum::of(&records) == summary.checksum {
                        shared.env.count("journal_summary_rewritten");
                        rewrite(shared, |journal| journal.write_summary(turn, &records)).await;
                    }
                }
            }
        }
    }
    discard(shared, listed, unverified)
}

async fn check_entries(window: &mut Window<'_>, records: Vec<Record>, unverified: &mut HeldPieces) {
    for record in records {
        let (_, offset) = window.geometry.turn_and_offset(record.extent.start);
        if unverified.contains_key(&record.extent.start)
            && record.matches(window.at(offset, record.extent.bytes.into()).await)
        {
            note_intact(&record, unverified);
        }
    }
}

/// Gives all the records that it finds, looking at each block in turn where there is no header.
async fn check_batches(window: &mut Window<'_>, listed: Listed, unverified: &mut HeldPieces) -> Vec<Record> {
    let (geometry, mut records, mut offset) = (window.geometry, Vec::new(), 0);
    while offset < window.end {
        let bytes = window.at(offset, geometry.batch_bytes()).await;
        let Some(batch) = Found::at(geometry.position(listed.turn, offset), bytes, geometry, listed.salt)
        else {
            offset += geometry.block_bytes;
            continue;
        };
        let is_intact = |record: &&Record| batch.spoiled.iter().all(|it| it.extent != record.extent);
        batch.records.iter().filter(is_intact).for_each(|record| note_intact(record, unverified));
        offset += batch.end.0 - batch.start.0;
        records.extend(batch.records);
    }
    records
}

/// A copy of the folder that has gone on by itself has sound records of other entries, at the same places.
fn note_intact(record: &Record, unverified: &mut HeldPieces) {
    if unverified.get(&record.extent.start) == Some(&(record.log, record.ledger, record.entry)) {
        unverified.remove(&record.extent.start);
    }
}

fn discard(shared: &Shared, listed: Listed, pieces: HeldPieces) -> u64 {
    let (index, mut damaged) = (&mut shared.state.lock().store.index, 0);
    for (place, (log, ledger, info)) in pieces {
        if index.log(log).discard(ledger, info.lsn, place) {
            shared.env.count("log_server_read_damaged_entry");
            damaged += 1;
        }
    }
    if damaged > 0 {
        tracing::error!(slot = listed.slot.0, entries = damaged, "a journal file is damaged on the disk");
    }
    damaged
}
