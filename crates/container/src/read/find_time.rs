//! Finds a segment's first event of a given time or later.

use std::sync::Arc;

use anabranch_model::{Error, EventHeader, Offset, Result};
use anabranch_wire::calls::events::{FindTime, FoundTime};

use crate::tuning::{SMALL_BYTES, STEP_BYTES};
use crate::{Container, Origin};

impl Container {
    pub async fn find_time(self: &Arc<Self>, request: &FindTime) -> Result<FoundTime> {
        let FindTime { segment, client, time, mut from, .. } = *request;
        let (tail, mut step_bytes) = (self.serving()?.tails.durable(segment), SMALL_BYTES);
        loop {
            let stretch = {
                let core = self.serving()?;
                let segment = core.state().segment(segment)?;
                segment.require_retained(from)?;
                segment.times.first_stretch(time, from.0..tail.length.0)
            };
            let Some(stretch) = stretch else {
                return Ok(FoundTime { offset: tail.length, is_past_the_end: tail.sealed });
            };
            from = Offset(stretch.start);
            let next_loss = request.skips.iter().find(|loss| from < loss.to);
            let (loss, end) = match next_loss {
                Some(loss) if loss.from <= from => (Some(loss), loss.to),
                later => (None, later.map_or(tail.length, |loss| loss.from)),
            };
            let (origin, range) = (Origin::Segment(segment, client), from..end.min(Offset(stretch.end)));
            // As for a reader, an accepted loss counts only if it is met: a restore or a mended object may have undone it.
            let events = match (self.read_events(origin, range, step_bytes, false).await, loss) {
                (Err(Error::Damaged(_) | Error::Unreadable(_)), Some(loss)) => {
                    from = loss.to;
                    continue;
                }
                (read, _) => read?,
            };
            let bytes = events.all().parts.concat();
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let misplaced = || Error::Invalid(format!("no event starts at offset {from}"));
                let header = EventHeader::peek(rest).ok_or_else(misplaced)?;
                if header.time >= time && !(loss.is_some() && header.is_loss_marker()) {
                    return Ok(FoundTime { offset: from, is_past_the_end: false });
                }
                rest = rest.get(header.event_bytes()..).ok_or_else(misplaced)?;
                from += header.event_bytes() as u64;
            }
            step_bytes = STEP_BYTES;
        }
    }
}
