//! What goes in one delivery.
//!
//! Sixty workers may share a segment by key. Each finds little in one read, so it gets several reads' worth at a time.

use std::ops::Range;
use std::sync::Arc;

use anabranch_container::{Container, Origin, Selection};
use anabranch_model::{KeyRange, Offset, Result};

use crate::tuning::READS_PER_REPLY;

pub(crate) struct DeliveryBuilder {
    pub selection: Selection,
    /// What has been looked through.
    pub range: Range<Offset>,
    pub has_commit: bool,
}

impl DeliveryBuilder {
    /// Takes at least one event's length of `unread`. Gives up to `limit_bytes` of events, and one more.
    pub async fn gather(
        container: &Arc<Container>,
        origin: Origin,
        unread: Range<Offset>,
        keys: Option<KeyRange>,
        limit_bytes: u64,
        is_in_turn: bool,
    ) -> Result<Self> {
        let by_key = keys.is_some();
        let mut builder =
            Self { selection: Selection::default(), range: unread.start..unread.start, has_commit: false };
        let mut left_bytes = limit_bytes;
        for _ in 0..READS_PER_REPLY {
            let rest = builder.range.end..unread.end;
            let read = match is_in_turn {
                true => container.read_events(origin, rest, left_bytes, by_key).await,
                false => container.read_events_out_of_turn(origin, rest, left_bytes, by_key).await,
            };
            let events = match read {
                Ok(events) => events,
                Err(error) if builder.range.is_empty() => return Err(error),
                // What lies before the failure is delivered first.
                Err(_) => break,
            };
            let Selection { stretches, parts } =
                keys.map_or_else(|| events.all(), |keys| events.select(keys, events.range.start));
            left_bytes = left_bytes.saturating_sub(stretches.iter().map(|it| u64::from(it.bytes)).sum());
            builder.selection.stretches.extend(stretches);
            (builder.range.end, builder.has_commit) =
                (events.range.end, builder.has_commit || events.has_commit());
            if !by_key || left_bytes < limit_bytes * 3 / 4 || builder.range.end == unread.end {
                builder.selection.parts.extend(parts);
                break;
            }
            // These few events would otherwise keep all that was read with them.
            builder.selection.parts.push(parts.concat().into());
        }
        Ok(builder)
    }
}
