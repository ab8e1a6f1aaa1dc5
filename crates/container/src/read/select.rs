//! Finds the events in a segment's bytes, and picks out those of a key range. Payloads are not touched.

use std::ops::Range;
use std::sync::Arc;

use anabranch_model::{
    ClientId, Error, EventHeader, KeyHash, KeyRange, MAX_EVENT_BYTES, Offset, Result, SegmentId,
};
use anabranch_wire::calls::events::Stretch;
use bytes::Bytes;

use super::Chunk;
use crate::tuning::SMALL_BYTES;
use crate::{Container, Origin};

/// Consecutive whole events.
pub struct Events {
    chunks: Vec<Chunk>,
    /// Each one's key, which a loss marker lacks, and its place. Left empty if the reader wants them all and their end is known.
    headers: Vec<(Option<KeyHash>, Range<Offset>)>,
    pub range: Range<Offset>,
}

#[derive(Default)]
pub struct Selection {
    pub stretches: Vec<Stretch>,
    pub parts: Vec<Bytes>,
}

impl Container {
    /// Reads whole events from the start of `range`: at least one, and otherwise up to `limit_bytes`.
    ///
    /// `range` must be durable. Only with `by_key` can the result be asked for part of its keys.
    pub async fn read_events(
        self: &Arc<Self>,
        origin: Origin,
        range: Range<Offset>,
        limit_bytes: u64,
        by_key: bool,
    ) -> Result<Events> {
        if let bytes @ SMALL_BYTES.. = limit_bytes.min(range.end - range.start) {
            match origin {
                Origin::Segment(id, client) => {
                    let stream = self.serving()?.state().segment(id)?.stream;
                    self.bulk_scheduler.wait_to_read(client, stream, bytes).await;
                }
                Origin::Shadow(_) | Origin::NumberPages(..) => self.bulk_scheduler.wait(bytes).await,
            }
        }
        self.read_events_out_of_turn(origin, range, limit_bytes, by_key).await
    }

    /// Damage that only a client has seen may have been done on the way there, and is no loss.
    pub async fn require_damage_at(
        self: &Arc<Self>,
        id: SegmentId,
        client: ClientId,
        at: Offset,
    ) -> Result<()> {
        let sound = Error::Invalid(format!("segment {id} is not damaged at offset {at}; read it again"));
        let length = self.serving()?.tails.durable(id).length;
        if at >= length {
            return Err(sound);
        }
        match self.read_events(Origin::Segment(id, client), at..length, SMALL_BYTES, false).await {
            Ok(_) => Err(sound),
            Err(Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Whether a reader may look through `bytes` without taking turns. If not, it has waited for a small one, since
    /// a small read takes none of its own.
    pub async fn admit_out_of_turn(&self, segment: SegmentId, client: ClientId, bytes: u64) -> Result<bool> {
        if self.serving()?.tails.admit_out_of_turn(bytes) {
            return Ok(true);
        }
        let stream = self.serving()?.state().segment(segment)?.stream;
        self.bulk_scheduler.wait_to_read(client, stream, SMALL_BYTES).await;
        Ok(false)
    }

    pub async fn read_events_out_of_turn(
        self: &Arc<Self>,
        origin: Origin,
        range: Range<Offset>,
        limit_bytes: u64,
        by_key: bool,
    ) -> Result<Events> {
        let mut end = range.end.min(range.start + limit_bytes.max(EventHeader::BYTES as u64));
        loop {
            let chunks = self.read(origin, range.start..end, range.end).await?;
            let reached = chunks.last().map_or(end, |last| last.offset + last.bytes.len() as u64);
            if reached < end {
                // The events before any damage are given first. Once there are none, reading it gives the error.
                match headers(&chunks, range.start..reached).iter().rfind(|(_, event)| event.end <= reached) {
                    Some((_, last)) => end = last.end,
                    None => drop(self.read(origin, reached..end, end).await?),
                }
                continue;
            }
            // Finding an event's end by the headers would bring each into the processor's cache.
            let last_extent = chunks.iter().rfind(|chunk| chunk.leads_extent).map(|chunk| chunk.offset);
            let known_end = (end == range.end).then_some(end).or(last_extent.filter(|at| *at > range.start));
            if let Some(end) = known_end.filter(|_| !by_key) {
                return Ok(Events { chunks, headers: Vec::new(), range: range.start..end });
            }
            let mut headers = headers(&chunks, range.start..end);
            match headers.pop_if(|(_, event)| event.end > end) {
                Some((_, first))
                    if headers.is_empty()
                        && first.end <= range.end.min(range.start + MAX_EVENT_BYTES as u64) =>
                {
                    end = first.end
                }
                _ => {
                    let misplaced = || {
                        Error::Invalid(format!(
                            "no event starts at offset {}; use a position that a reader gave",
                            range.start
                        ))
                    };
                    let end = headers.last().ok_or_else(misplaced)?.1.end;
                    return Ok(Events { chunks, headers, range: range.start..end });
                }
            }
        }
    }
}

/// Every event whose header lies in `range`. The last may run past it.
fn headers(mut chunks: &[Chunk], range: Range<Offset>) -> Vec<(Option<KeyHash>, Range<Offset>)> {
    let mut headers = Vec::new();
    let mut offset = range.start;
    while offset + EventHeader::BYTES as u64 <= range.end {
        while chunks[0].offset + chunks[0].bytes.len() as u64 <= offset {
            chunks = &chunks[1..];
        }
        let rest = &chunks[0].bytes[(offset - chunks[0].offset) as usize..];
        let header = EventHeader::peek(rest).or_else(|| {
            let joined = rest.iter().chain(chunks[1..].iter().flat_map(|chunk| chunk.bytes.iter()));
            EventHeader::peek(&joined.take(EventHeader::BYTES).copied().collect::<Vec<_>>())
        });
        let header = header.expect("the chunks cover the range");
        let event = offset..offset + header.event_bytes() as u64;
        offset = event.end;
        headers.push(((!header.is_loss_marker()).then_some(header.key_hash), event));
    }
    headers
}

impl Events {
    pub fn has_commit(&self) -> bool {
        self.chunks.iter().any(|chunk| chunk.commit.is_some())
    }

    pub fn all(&self) -> Selection {
        self.slice(std::iter::once(self.range.clone()))
    }

    /// Those in `keys`, from `from` on.
    pub fn select(&self, keys: KeyRange, from: Offset) -> Selection {
        let wanted = self
            .headers
            .iter()
            .filter(|(key, event)| key.is_none_or(|key| keys.contains(key)) && event.start >= from);
        let mut ranges: Vec<Range<Offset>> = Vec::new();
        for (_, event) in wanted {
            match ranges.last_mut() {
                Some(last) if last.end == event.start => last.end = event.end,
                _ => ranges.push(event.clone()),
            }
        }
        self.slice(ranges.into_iter())
    }

    fn slice(&self, ranges: impl Iterator<Item = Range<Offset>>) -> Selection {
        let mut selection = Selection::default();
        for range in ranges {
            let first = self.chunks.partition_point(|chunk| chunk.offset <= range.start) - 1;
            for Chunk { offset, commit, bytes, .. } in
                self.chunks[first..].iter().take_while(|chunk| chunk.offset < range.end)
            {
                let start = range.start.max(*offset);
                let part =
                    bytes.slice((start - *offset) as usize..bytes.len().min((range.end - *offset) as usize));
                match selection.stretches.last_mut() {
                    Some(last) if last.offset + last.bytes.into() == start && last.commit == *commit => {
                        last.bytes += part.len() as u32
                    }
                    _ => selection.stretches.push(Stretch {
                        offset: start,
                        bytes: part.len() as u32,
                        commit: *commit,
                    }),
                }
                selection.parts.push(part);
            }
        }
        selection
    }
}
