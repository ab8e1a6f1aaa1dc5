//! Reads entries from the disk, and sends only those that match their checksums.
//!
//! A file may be truncated or compacted, and used again, under a read. The checksums catch that too.

use anabranch_wire::calls::log_server::{Entry, EntryInfo, Parts, Read};
use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::folder::Folder;
use crate::journal::{Position, Slot};
use crate::server::Shared;
use crate::store::Store;

const MAX_REPLY_BYTES: u32 = 32 << 20;
const MAX_REPLY_ENTRIES: usize = 16_384;
/// Reading past this much costs less than another read.
const MAX_GAP_BYTES: u64 = 32 << 10;
const MAX_SPAN_BYTES: u64 = 1 << 20;
const SPANS_AT_ONCE: usize = 16;

/// Gives the reply and its body.
pub async fn read(shared: &Shared, read: &Read) -> (Vec<EntryInfo>, Vec<Bytes>) {
    loop {
        if let Some(reply) = read_in_place(shared, read).await {
            return reply;
        }
        shared.env.count("log_server_read_moved_entry");
    }
}

/// `None` if an entry is no longer where it was when the read began, and is held elsewhere.
async fn read_in_place(shared: &Shared, read: &Read) -> Option<(Vec<EntryInfo>, Vec<Bytes>)> {
    let Plan { entries, spans } = Plan::new(&shared.state.lock().store, read);
    let cuts = stream::iter(spans).map(|span| span.read(&shared.folder)).buffered(SPANS_AT_ONCE);
    let mut cuts = cuts.flat_map(stream::iter);
    let (mut infos, mut body) = (Vec::new(), Vec::new());
    let mut is_unbroken = true;
    for &Planned { info, place, cut_count } in &entries {
        let mut pieces: Vec<_> = cuts.by_ref().take(cut_count).collect().await;
        let has_failed = pieces.iter().any(Bytes::is_empty);
        let mut bytes = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
        let Ok(entry) = Entry::split_from(info, read.parts, &mut bytes) else {
            let index = &mut shared.state.lock().store.index;
            let held = index.ledger(read.log, read.ledger).and_then(|it| it.run_from(info.lsn).next());
            let is_in_place = held.is_some_and(|it| it.extents[0].start == place);
            if has_failed && is_in_place && !shared.failed_reads.lock().note_failure(place, shared.env.now())
            {
                shared.env.count("log_server_read_failed");
            } else if index.log(read.log).discard(read.ledger, info.lsn, place) {
                shared.env.count("log_server_read_damaged_entry");
                tracing::error!(log = %read.log, lsn = %info.lsn, "an entry is damaged on the disk");
            } else if index
                .ledger(read.log, read.ledger)
                .is_some_and(|it| it.run_from(info.lsn).next().is_some())
            {
                return None;
            }
            // The rest is checked too, or a repair would learn of only one damaged entry in each round.
            is_unbroken = false;
            continue;
        };
        if is_unbroken {
            infos.push(info);
            body.extend([entry.head, entry.body]);
        }
    }
    shared.failed_reads.lock().note_success(entries[..infos.len()].iter().map(|it| it.place));
    Some((infos, body))
}

#[derive(Default)]
struct Plan {
    entries: Vec<Planned>,
    spans: Vec<Span>,
}

struct Planned {
    info: EntryInfo,
    place: Position,
    cut_count: usize,
}

/// One read of the disk, and the parts of it that are wanted.
struct Span {
    slot: Slot,
    start: u64,
    end: u64,
    cuts: Vec<std::ops::Range<usize>>,
}

impl Plan {
    fn new(store: &Store, read: &Read) -> Self {
        let (mut plan, mut reply_bytes) = (Self::default(), 0);
        let Some(ledger) = store.index.ledger(read.log, read.ledger) else { return plan };
        let asked = ledger.run_from(read.entries.start).take_while(|entry| entry.info.lsn < read.entries.end);
        for entry in asked.take(MAX_REPLY_ENTRIES) {
            let (info, mut cut_count) = (entry.info, 0);
            let mut left_bytes =
                info.head_bytes + if read.parts == Parts::Whole { info.body_bytes } else { 0 };
            reply_bytes += left_bytes;
            for extent in &entry.extents {
                let bytes = extent.bytes.min(left_bytes);
                if bytes > 0 {
                    let (slot, offset) = store.journal.locate(extent.start);
                    plan.cut(slot, offset, offset + u64::from(bytes));
                    left_bytes -= bytes;
                    cut_count += 1;
                }
            }
            plan.entries.push(Planned { info, place: entry.extents[0].start, cut_count });
            if reply_bytes >= read.max_bytes.min(MAX_REPLY_BYTES) {
                break;
            }
        }
        plan
    }

    fn cut(&mut self, slot: Slot, start: u64, end: u64) {
        let reaches = |span: &Span| {
            span.slot == slot
                && (span.end..=span.end + MAX_GAP_BYTES).contains(&start)
                && end - span.start <= MAX_SPAN_BYTES
        };
        if !self.spans.last().is_some_and(reaches) {
            self.spans.push(Span { slot, start, end, cuts: Vec::new() });
        }
        let span = self.spans.last_mut().expect("there is a span");
        span.end = end;
        span.cuts.push((start - span.start) as usize..(end - span.start) as usize);
    }
}

impl Span {
    /// What cannot be read comes back empty.
    async fn read(self, folder: &Folder) -> Vec<Bytes> {
        let span_bytes = (self.end - self.start) as usize;
        // A file that has been truncated away meanwhile may have been deleted.
        let read = async {
            folder
                .find(self.slot)?
                .read(self.start, span_bytes)
                .await
                .inspect_err(|error| tracing::warn!(%error, "cannot read the journal"))
                .ok()
        };
        let bytes = match read.await {
            Some(bytes) if bytes.len() == span_bytes => bytes,
            _ => return vec![Bytes::new(); self.cuts.len()],
        };
        // A few heads must not keep all that lay between them in memory.
        let sparse = self.cuts.iter().map(|cut| cut.len()).sum::<usize>() < span_bytes / 2;
        self.cuts
            .into_iter()
            .map(|cut| if sparse { Bytes::copy_from_slice(&bytes[cut]) } else { bytes.slice(cut) })
            .collect()
    }
}
