//! Finds batches by offset or by time: in the cache, or by counting again from a checkpoint.
//!
//! A *scan* that has filled a fetch is kept for the next one, and reads ahead meanwhile.

use std::collections::VecDeque;
use std::time::Instant;

use anabranch_model::{Error, EventId, Result};
use anabranch_records::{Batch, Record};

use super::counter::{Checkpoint, Counted, Counter};
use super::gaps::empty_batch_before;
use super::{Followed, State};
use crate::memory::Room;
use crate::tuning::{SCAN_KEPT_FOR, SCAN_WINDOW_BYTES};

struct Scan {
    counter: Counter,
    /// What has been counted and not yet handed over.
    ahead: VecDeque<Counted>,
}

pub(super) struct KeptScan {
    scan: Scan,
    pub until: Instant,
    _room: Room,
}

impl Scan {
    fn reached(&self) -> Checkpoint {
        self.ahead.front().map_or_else(|| self.counter.reached(), |counted| counted.from)
    }

    fn is_before(&self, end: Checkpoint) -> bool {
        let (reached, has_more) = (self.reached(), !self.ahead.is_empty());
        reached.offset < end.offset && (reached.rank() < end.rank() || has_more)
    }
}

impl Followed {
    /// How many bytes of batches there are from this offset. `None` if they are not all in the cache.
    pub fn cached_bytes(&self, offset: i64) -> Option<usize> {
        self.state.lock().log.cached_bytes(offset)
    }

    /// Hands over whole batches, from the one that has this offset, until `take` wants no more or the end is reached.
    /// It may be cancelled, and the next call then goes on from where this had got to.
    ///
    /// Some clients mishandle a batch without records, so there is one only if no record lies between the offset and the end.
    pub async fn read(&self, offset: i64, mut take: impl FnMut(&Batch) -> bool) -> Result<()> {
        let (end, mut has_records) = (self.gaps.shown_end(self.state.lock().log.end), false);
        let take_records = |batch: &Batch| {
            has_records |= !batch.is_empty();
            batch.is_empty() || take(batch)
        };
        self.read_stored(offset, take_records).await?;
        if !has_records && offset < end && end == self.gaps.shown_end(self.state.lock().log.end) {
            take(&empty_batch_before(end));
        }
        Ok(())
    }

    /// The same, with the empty batches that passes have left, and no other.
    pub(super) async fn read_stored(&self, offset: i64, mut take: impl FnMut(&Batch) -> bool) -> Result<()> {
        let (mut scan, end) = {
            let State { log, scans, .. } = &mut *self.state.lock();
            let kept = scans.extract_if(.., |it| it.scan.reached().offset == offset).next();
            if let Some(mut batches) = log.cached_from(offset) {
                batches.all(take);
                return Ok(());
            }
            let counter = || self.counter(log.checkpoint_before(offset), SCAN_WINDOW_BYTES);
            (kept.map_or_else(|| Scan { counter: counter(), ahead: VecDeque::new() }, |it| it.scan), log.end)
        };
        let mut bookmark = scopeguard::guard(scan.reached(), |it| self.state.lock().log.add_bookmark(it));
        while scan.is_before(end) {
            match scan.ahead.front() {
                None => scan.ahead = scan.counter.next().await?.into(),
                // What lies past the end would be beyond the high watermark that goes with it.
                Some(counted) if counted.batch.first_offset() >= end.offset => break,
                Some(counted) if counted.batch.end_offset() > offset && !take(&counted.batch) => {
                    self.keep(scan);
                    break;
                }
                Some(_) => drop(scan.ahead.pop_front()),
            }
            *bookmark = scan.reached();
        }
        Ok(())
    }

    /// An id that is above those of all records before this offset, and of no others. The offset must not be past the end.
    pub async fn id_at(&self, offset: i64) -> Result<EventId> {
        let from = {
            let log = &self.state.lock().log;
            if offset >= log.end.offset { log.end } else { log.checkpoint_before(offset) }
        };
        let mut counter = self.counter(from, SCAN_WINDOW_BYTES);
        while counter.reached().offset < offset {
            if let Some(found) = counter.next().await?.iter().find(|it| it.batch.end_offset() > offset) {
                let (id, delta) = (found.from.rank(), (offset - found.batch.first_offset()).max(0));
                return Ok(EventId { offset: id.offset + delta as u64, ..id });
            }
        }
        Ok(counter.reached().rank())
    }

    /// Unless there is no room. Its subscription has a window on its way, and another that has arrived.
    fn keep(&self, scan: Scan) {
        let ahead_bytes = scan.ahead.iter().map(|counted| counted.batch.bytes().len()).sum::<usize>();
        if let Some(_room) = self.context.kept_scans.try_take(ahead_bytes + 2 * SCAN_WINDOW_BYTES as usize) {
            self.context.env.count("kafka_scan_kept");
            self.state.lock().scans.push(KeptScan {
                scan,
                until: self.context.env.now() + SCAN_KEPT_FOR,
                _room,
            });
        }
    }

    /// The offset and the time of the first record whose time is this or later, from an offset on.
    pub async fn find_time(&self, time_ms: i64, least_offset: i64) -> Result<Option<(i64, i64)>> {
        let mut searched = self.state.lock().log.head();
        loop {
            let stretch = self.state.lock().log.stretch_with_time(time_ms, searched);
            let Some([from, end]) = stretch else { return Ok(None) };
            let mut counter = self.counter(from, SCAN_WINDOW_BYTES);
            while counter.reached().rank() < end.rank() {
                for counted in counter.next().await?.iter().filter(|it| it.batch.latest_time_ms() >= time_ms)
                {
                    if let Some(found) = first_record_from(&counted.batch, time_ms, least_offset)? {
                        return Ok(Some(found));
                    }
                }
            }
            searched = end;
        }
    }
}

fn first_record_from(batch: &Batch, time_ms: i64, least_offset: i64) -> Result<Option<(i64, i64)>> {
    let offset_of = |record: &Record| batch.first_offset().saturating_add(record.offset_delta.into());
    let is_earlier = |record: &Record| record.time_ms < time_ms || offset_of(record) < least_offset;
    let find = || batch.records()?.find(|it| !it.as_ref().is_ok_and(is_earlier)).transpose();
    let found = find().map_err(|flaw| Error::Damaged(flaw.to_string()))?;
    Ok(found.map(|record| (offset_of(&record), record.time_ms)))
}
