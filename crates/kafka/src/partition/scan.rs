//! Finds batches by offset or by time: in the cache, or by counting again from a checkpoint.

use anabranch_model::{Error, Result};
use anabranch_records::{Batch, Record};

use super::Followed;
use crate::tuning::SCAN_WINDOW_BYTES;

impl Followed {
    /// How many bytes of batches there are from this offset, counting no further than `enough_bytes`. `None` if they are
    /// not all in the cache.
    pub fn cached_bytes(&self, offset: i64, enough_bytes: usize) -> Option<usize> {
        let mut bytes = 0;
        self.state.lock().log.cached_from(offset)?.any(|batch| {
            bytes += batch.bytes().len();
            bytes >= enough_bytes
        });
        Some(bytes)
    }

    /// Hands over whole batches, from the one that has this offset, until `take` wants no more or the end is reached.
    /// It may be cancelled, and the next call then goes on from where this had got to.
    pub async fn read(&self, offset: i64, mut take: impl FnMut(&Batch) -> bool) -> Result<()> {
        let (from, end) = {
            let log = &self.state.lock().log;
            if let Some(mut batches) = log.cached_from(offset) {
                batches.all(take);
                return Ok(());
            }
            (log.checkpoint_before(offset), log.end)
        };
        let mut counter = self.counter(from, SCAN_WINDOW_BYTES);
        let mut bookmark = scopeguard::guard(from, |reached| self.state.lock().log.add_bookmark(reached));
        while bookmark.offset < end.offset && (bookmark.rank() < end.rank() || counter.is_before_gap()) {
            for counted in counter.next().await? {
                *bookmark = counted.from;
                // What lies past the end would be beyond the high watermark that goes with it.
                if counted.batch.first_offset() >= end.offset
                    || (counted.batch.end_offset() > offset && !take(&counted.batch))
                {
                    return Ok(());
                }
            }
            *bookmark = counter.reached();
        }
        Ok(())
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
