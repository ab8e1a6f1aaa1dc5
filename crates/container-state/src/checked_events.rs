//! The check of an append's events. A bad one would be met by every reader, and could hide those behind it, so none is let in.
//!
//! It needs nothing of a container's state. So the thread that has received the bytes does it, while they are in its cache,
//! and without the container's lock.

use anabranch_model::{Error, EventHeader, KeyHash, KeyRange, Result, Timestamp};
use anabranch_wire::calls::events::{Append, Source};
use smallvec::SmallVec;

/// All that a container needs to know of events that are whole and intact.
#[derive(Default)]
pub struct CheckedEvents {
    pub keys: SmallVec<[KeyHash; 4]>,
    pub(crate) latest: Option<Timestamp>,
}

impl CheckedEvents {
    /// A pull may bring a loss marker, which counts as no event.
    pub fn of(append: &Append, mut events: &[u8]) -> Result<Self> {
        let mut checked = Self::default();
        if matches!(append.source, Source::Pulled { .. })
            && let Some(marker) = as_loss_marker(events)
        {
            return Ok(Self { latest: Some(marker.time), ..checked });
        }
        while !events.is_empty() {
            let header = EventHeader::verify(events)?;
            // Everything after this goes by the hash alone, so a false one would give a key to two workers.
            if KeyHash::of(header.key(events)) != header.key_hash {
                return Err(Error::Invalid("an event's header does not have the hash of its key".into()));
            }
            checked.keys.push(header.key_hash);
            checked.latest = checked.latest.max(Some(header.time));
            events = &events[header.event_bytes()..];
        }
        Ok(checked)
    }

    /// Their number, if all their keys are in `range`.
    pub(crate) fn count_within(&self, range: KeyRange) -> Result<u64> {
        if !self.keys.iter().all(|key| range.contains(*key)) {
            return Err(Error::Invalid(format!("an event's key is outside its segment's range, {range}")));
        }
        Ok(self.keys.len() as u64)
    }
}

fn as_loss_marker(events: &[u8]) -> Option<EventHeader> {
    EventHeader::peek(events).filter(|header| events.len() == EventHeader::BYTES && header.is_loss_marker())
}
