//! A worker's readers, one for each of its group's sources. They cover the same keys, and take turns.

use std::collections::VecDeque;

use anabranch_model::{EventId, KeyRange, Position, Result, StreamId, StreamName};
use anabranch_wire::calls::control::{Advance, GroupDescription, Membership, Share};
use futures::future::select_all;

use super::WorkerOptions;
use crate::reader::BatchLimit;
use crate::{ReadOptions, Reader, Start, StoredEvent, Stream, position};

/// A position in each source.
#[derive(Clone)]
pub struct Positions(Vec<Position>);

impl Positions {
    pub fn of(share: &Share) -> Self {
        Self([&share.position].into_iter().chain(&share.other_positions).cloned().collect())
    }

    pub fn of_group(group: &GroupDescription) -> Self {
        Self(group.sources().into_iter().map(|source| source.position).collect())
    }

    /// These, and `other` for the keys that these lack.
    pub fn extended(&self, other: &Self) -> Self {
        Self(self.0.iter().map(|own| position::extended(own, other.of_stream(own.stream))).collect())
    }

    /// Whether these have read less than `other` of any key, or lack any of its keys.
    pub fn may_be_behind(&self, other: &Self) -> bool {
        other.0.iter().any(|other| {
            self.0.iter().find(|own| own.stream == other.stream).is_none_or(|own| {
                position::is_behind(own, other)
                    || position::extended(own, other).places.len() > own.places.len()
            })
        })
    }

    /// One for each source in which `to` differs.
    pub fn advances(&self, to: &Self, member: &Membership) -> Vec<Advance> {
        // Receipts are kept in the controller's log, which has no use for the cluster's id.
        let bare = |position: &Position| Position { cluster: None, ..position.clone() };
        let pairs = self.0.iter().map(|from| (from, to.of_stream(from.stream)));
        let moved = pairs.filter(|(from, to)| position::differ(from, to));
        moved.map(|(from, to)| Advance { member: member.clone(), from: bare(from), to: bare(to) }).collect()
    }

    fn of_stream(&self, stream: StreamId) -> &Position {
        self.0
            .iter()
            .find(|it| it.stream == stream)
            .expect("a member has joined with just its group's sources")
    }
}

pub struct Inputs {
    /// The one whose turn it is comes first.
    readers: VecDeque<(Stream, Reader)>,
    /// As in the latest share.
    pub skipped: Vec<EventId>,
}

impl Inputs {
    pub fn new(
        sources: &[&Stream],
        from: &Positions,
        skipped: Vec<EventId>,
        options: &WorkerOptions,
    ) -> Self {
        let open = |&source: &&Stream| {
            let position = from.of_stream(source.id());
            let reading = ReadOptions {
                from: Start::At(position.clone()),
                linger: options.read_linger(),
                buffer_bytes: options.buffer_bytes / sources.len() as u32,
                ..ReadOptions::default()
            };
            (source.clone(), Reader::new(source, position.clone(), reading, Some(options.clock())))
        };
        Self { readers: sources.iter().map(open).collect(), skipped }
    }

    pub fn position(&self) -> Positions {
        Positions(self.readers.iter().map(|(_, reader)| reader.position()).collect())
    }

    pub fn keys(&self) -> Vec<KeyRange> {
        position::keys(&self.readers[0].1.position())
    }

    pub fn seek(&mut self, to: &Positions) {
        self.readers.iter_mut().for_each(|(source, reader)| reader.seek(to.of_stream(source.id())));
    }

    /// Safe to cancel.
    pub async fn next(
        &mut self,
        limit: impl Fn() -> BatchLimit + Copy,
    ) -> Result<(StreamName, Vec<StoredEvent>)> {
        loop {
            let (events, index) = match self.readers.len() {
                1 => (self.readers[0].1.next(limit).await, 0),
                _ => {
                    let (events, index, _) =
                        select_all(self.readers.iter_mut().map(|it| Box::pin(it.1.next(limit)))).await;
                    (events, index)
                }
            };
            let source = self.readers[index].0.name().clone();
            self.readers.rotate_left(index + 1);
            let mut events = events?.expect("a worker reads for ever");
            drop_skipped(&mut events, &self.skipped);
            if !events.is_empty() {
                return Ok((source, events));
            }
        }
    }
}

/// `skipped` is in order.
pub fn drop_skipped(events: &mut Vec<StoredEvent>, skipped: &[EventId]) {
    if !skipped.is_empty() {
        for event in events.extract_if(.., |event| skipped.binary_search(&event.id()).is_ok()) {
            tracing::warn!("passing over the event {}, as an operator has asked", event.id());
        }
    }
}
