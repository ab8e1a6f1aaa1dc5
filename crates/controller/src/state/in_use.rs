//! Refuses a change that would take events from a group, unless it is forced.

use anabranch_model::{Error, KeyRange, Offset, Result, Retention, SegmentId, StreamId};

use super::lag::Unread;
use super::position::spots_within;
use super::{State, Uptime};

impl State {
    pub fn require_no_workers(&self, id: StreamId) -> Result<()> {
        let Some((group, ..)) = self.groups.readers_of(id).find(|(_, _, has_workers)| *has_workers) else {
            return Ok(());
        };
        let stream = &self.streams.get(id)?.name;
        Err(Error::InUse(format!("workers of group {group} are reading {stream}, and would be stopped")))
    }

    /// Only a limit that is tighter than the present one counts. A group is within it if all that it has yet to read would be
    /// kept for now. One that has no workers will not catch up, so no tighter age keeps what it has left.
    pub fn require_groups_within(
        &self,
        id: StreamId,
        wanted: Retention,
        now: Uptime,
        length: impl Fn(SegmentId) -> Offset,
    ) -> Result<()> {
        let stream = self.streams.get(id)?;
        let present = stream.settings.retention;
        let age = wanted.age.filter(|&age| present.age.is_none_or(|present| age < present));
        let bytes = wanted.bytes.filter(|&bytes| present.bytes.is_none_or(|present| bytes < present));
        let young_bytes = age
            .and_then(|age| stream.retained.bytes_older_than(age, now))
            .map(|old_bytes| self.streams.written_bytes(stream, &length).saturating_sub(old_bytes));
        let mut unread = Unread::new(&self.streams, stream);
        for (group, committed, has_workers) in self.groups.readers_of(id) {
            let by_age = if has_workers { young_bytes } else { age.map(|_| 0) };
            let Some(kept_bytes) = bytes.into_iter().chain(by_age).min() else { continue };
            let position = self.streams.position(id, spots_within(committed, KeyRange::ALL));
            let lag_bytes = unread.bytes_after(&position, &length);
            if lag_bytes > kept_bytes {
                return Err(Error::InUse(format!(
                    "group {group} has yet to read {lag_bytes} bytes of {}, and would lose events under this limit",
                    stream.name
                )));
            }
        }
        Ok(())
    }
}
