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
        let mut skips = request.skips.iter().peekable();
        loop {
            while let Some(loss) = skips.next_if(|loss| loss.from <= from) {
                from = from.max(loss.to);
            }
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
            let end = skips.peek().map_or(Offset(stretch.end), |loss| loss.from.min(Offset(stretch.end)));
            if end <= from {
                continue;
            }
            let origin = Origin::Segment(segment, client);
            let events = self.read_events(origin, from..end, step_bytes, false).await?;
            let bytes = events.all().parts.concat();
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let misplaced = || Error::Invalid(format!("no event starts at offset {from}"));
                let header = EventHeader::peek(rest).ok_or_else(misplaced)?;
                if header.time >= time {
                    return Ok(FoundTime { offset: from, is_past_the_end: false });
                }
                rest = rest.get(header.event_bytes()..).ok_or_else(misplaced)?;
                from += header.event_bytes() as u64;
            }
            step_bytes = STEP_BYTES;
        }
    }
}
