//! Frees a file in which little is still needed, by copying those entries to the end of the journal.
//!
//! All logs share the files. While long-term storage is out, containers' logs cannot be truncated, and one of their entries
//! keeps a whole file, with all that the controller has since truncated there. So when the reserve runs low, such files
//! are compacted. The old file is given up only once every copy is durable. A recovery that finds both takes the later.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anabranch_model::{LedgerNumber, LogId, Lsn};
use anabranch_wire::calls::log_server::{EntryInfo, Parts, Read};

use crate::journal::Turn;
use crate::reader;
use crate::server::Shared;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Consecutive entries of one ledger.
#[derive(PartialEq, Eq)]
pub struct Run {
    pub log: LogId,
    pub ledger: LedgerNumber,
    pub entries: Range<Lsn>,
}

/// An entry that has been read back, and matches its checksums.
pub struct Survivor {
    pub log: LogId,
    pub ledger: LedgerNumber,
    pub info: EntryInfo,
    pub payload: Vec<u8>,
}

pub async fn compact_files(shared: &Shared) -> Infallible {
    let candidates = || Vec::from_iter(shared.state.lock().store.files_to_compact());
    loop {
        while candidates().is_empty() {
            shared.compaction_wanted.notified().await;
        }
        let mut has_freed_any = false;
        for turn in candidates() {
            has_freed_any |= compact(shared, turn).await.is_some();
            tokio::task::yield_now().await;
        }
        if !has_freed_any {
            shared.env.sleep(RETRY_PAUSE).await;
        }
    }
}

async fn compact(shared: &Shared, turn: Turn) -> Option<()> {
    let runs = shared.state.lock().store.runs_to_copy(turn)?;
    let mut survivors = Vec::new();
    for &Run { log, ledger, ref entries } in &runs {
        let read = Read { log, ledger, entries: entries.clone(), parts: Parts::Whole, max_bytes: u32::MAX };
        let (infos, parts) = reader::read(shared, &read).await;
        if infos.len() as u64 != entries.end - entries.start {
            return None;
        }
        let entries = infos.into_iter().zip(parts.chunks(2));
        survivors.extend(entries.map(|(info, parts)| Survivor {
            log,
            ledger,
            info,
            payload: parts.concat(),
        }));
    }
    let end = shared.update(|state| state.store.copy_forward(turn, &runs, &survivors))?;
    survivors.into_iter().for_each(|_| shared.env.count("journal_entry_copied"));
    while shared.state.lock().store.journal.durable() < end {
        shared.batch_written.notified().await;
    }
    shared
        .update(|state| state.store.release_if_copied(turn))
        .then(|| shared.env.count("journal_file_compacted"))
}
