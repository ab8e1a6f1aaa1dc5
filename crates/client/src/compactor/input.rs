//! The events from which one part is made, in the order of their ids. Every reading gives the same.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anabranch_model::{Error, EventId, Offset, Place, Result, SegmentId, StreamId};
use anabranch_wire::calls::control::PartWork;

use super::unless_stalled;
use crate::StoredEvent;
use crate::position::within;
use crate::reader::base::{leg_in, parts_for, restore_origin};
use crate::reader::cursor::Leg;
use crate::reader::subscription::LegReader;
use crate::transport::Hosts;
use crate::tuning::MIN_READ_WINDOW_BYTES;
use crate::tuning::compaction::WINDOW_BYTES;

/// Merges sources that are each in order.
pub struct Input {
    hosts: Arc<Hosts>,
    /// By the id of their next event.
    ready: BTreeMap<EventId, (VecDeque<StoredEvent>, Source)>,
    drained: Vec<Source>,
}

enum Source {
    OldPart(LegReader),
    Segments(Segments),
}

/// The stream's own segments, one after another. A successor's id is higher than its predecessors'.
struct Segments {
    stream: StreamId,
    cut: Place,
    unread: BTreeMap<SegmentId, Place>,
    reading: Option<LegReader>,
}

impl Input {
    pub fn new(hosts: &Arc<Hosts>, stream: StreamId, PartWork { old_base, from, cut }: &PartWork) -> Self {
        let unread = within(from, cut.range).map(|place| (place.segment.id, place)).collect();
        let mut drained = vec![Source::Segments(Segments { stream, cut: *cut, unread, reading: None })];
        if let Some(base) = old_base {
            let window_bytes = (WINDOW_BYTES / base.parts.len() as u32).max(MIN_READ_WINDOW_BYTES);
            for (part, start) in parts_for(base, &Place::compacted(cut.range, EventId::default(), 0)) {
                drained.push(Source::OldPart(LegReader::new(
                    hosts,
                    base.id,
                    leg_in(part, &start),
                    window_bytes,
                    None,
                )));
            }
        }
        Self { hosts: hosts.clone(), ready: BTreeMap::new(), drained }
    }

    pub async fn next(&mut self) -> Result<Option<VecDeque<StoredEvent>>> {
        while let Some(mut source) = self.drained.pop() {
            let Some(events) = unless_stalled(&self.hosts.env, source.next(&self.hosts)).await? else {
                continue;
            };
            match events.front().map(StoredEvent::id) {
                None => self.drained.push(source),
                Some(id) if self.ready.contains_key(&id) => {
                    return Err(Error::Damaged(format!("two events have the id {id}")));
                }
                Some(id) => drop(self.ready.insert(id, (events, source))),
            }
        }
        let Some((_, (mut events, source))) = self.ready.pop_first() else { return Ok(None) };
        let rival = self.ready.keys().next();
        let count = rival.map_or(events.len(), |rival| events.partition_point(|event| event.id() <= *rival));
        let Some(next) = events.get(count).map(StoredEvent::id) else {
            self.drained.push(source);
            return Ok(Some(events));
        };
        let first = events.drain(..count).collect();
        self.ready.insert(next, (events, source));
        Ok(Some(first))
    }
}

impl Source {
    async fn next(&mut self, hosts: &Arc<Hosts>) -> Result<Option<VecDeque<StoredEvent>>> {
        match self {
            Self::Segments(segments) => segments.next(hosts).await,
            Self::OldPart(part) => {
                let Some(mut verified) = part.next().await? else { return Ok(None) };
                verified.events.iter_mut().try_for_each(restore_origin)?;
                Ok(Some(verified.events))
            }
        }
    }
}

impl Segments {
    async fn next(&mut self, hosts: &Arc<Hosts>) -> Result<Option<VecDeque<StoredEvent>>> {
        loop {
            if let Some(reading) = &mut self.reading
                && let Some(verified) = reading.next().await?
            {
                // Those of the cut's own segment came after the cut.
                for &segment in verified.successors.iter().flatten().filter(|it| it.id <= self.cut.segment.id)
                {
                    let start = |range| (segment.id, Place { range, segment, offset: Offset(0) });
                    self.unread.extend(segment.range.intersection(self.cut.range).map(start));
                }
                return Ok(Some(verified.events));
            }
            let Some((id, from)) = self.unread.pop_first() else { return Ok(None) };
            let leg = Leg { from, until: (id == self.cut.segment.id).then_some(self.cut.offset) };
            self.reading = Some(LegReader::new(hosts, self.stream, leg, WINDOW_BYTES, None));
        }
    }
}
