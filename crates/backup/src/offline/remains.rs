//! Writes what is left of a read-only cluster's events to a new cluster, and names what is not.
//!
//! Such a cluster takes no cuts, and its controller and containers may disagree about which segments there are and where
//! they end. So each segment that either knows of is read by itself, as far as its container has it.
//! Every container is asked, since the segments that led to the others may have been forgotten.
//! Nothing in a segment shows that a commit has yet to reach it, so the leader is asked that before any is read.
//! A successor's id is higher than its predecessors', which keeps each key's events in order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Reader, Start, Stream, Writer};
use anabranch_model::{ContainerId, Error, LOSS_MARKER, Offset, Place, Position, Result, Segment};
use anabranch_platform::{Backoff, Env};
use anabranch_records::{CHECKPOINTS_STREAM, COORDINATORS_STREAM};
use anabranch_wire::calls::control::{Lack, StreamSummary};
use anabranch_wire::calls::events::Subscribe;
use futures::future::join_all;

use super::gaps::Gaps;
use super::topic::TopicCopy;
use crate::progress::Progress;

pub struct Remains<'a> {
    pub env: &'a Env,
    pub source: &'a Client,
    pub gaps: &'a Gaps,
    pub progress: &'a Progress,
    pub patience: Duration,
}

impl Remains<'_> {
    pub async fn copy_to(&self, target: &Client) -> Result<()> {
        self.gaps.name(
            "only events are saved, under new positions: no group, state or named writer, none of Kafka's groups or \
             transactional ids, and no stream whose creation is lost. A key or a commit may lack some of its events"
                .into(),
        );
        self.progress.begin("finishing merges", 0);
        let streams = self.patiently(self.await_read_only_leader()).await?;
        let merged_by = self.env.now() + self.patience;
        for summary in streams {
            let name = summary.name.clone();
            if name.as_changelog().is_some()
                || [CHECKPOINTS_STREAM, COORDINATORS_STREAM].contains(&name.as_str())
            {
                continue;
            }
            self.progress.begin(format!("copying stream {name}"), summary.bytes);
            match self.copy_stream(summary, target, merged_by).await {
                Err(Error::Invalid(why)) => {
                    self.gaps.name(format!("stream {name} cannot be copied whole: {why}"))
                }
                copied => copied?,
            }
        }
        Ok(())
    }

    async fn copy_stream(
        &self,
        summary: StreamSummary,
        target: &Client,
        merged_by: std::time::Instant,
    ) -> Result<()> {
        let StreamSummary { name, segments, settings, compaction, partitions, .. } = summary;
        let (name, from) = (name.as_str(), self.patiently(self.source.stream(name.as_str())).await?);
        let (to, topic) = match partitions {
            None => (self.patiently(target.create_stream(name, segments, Default::default())).await?, None),
            Some(_) => {
                let topic = TopicCopy::new(self.patiently(self.source.topic(name)).await?.1);
                (self.patiently(topic.create(target, name, segments)).await?, Some(topic))
            }
        };
        let mut copy = StreamCopy { remains: self, stream: &from, topic, writer: to.writer() };
        copy.await_merges(merged_by).await?;
        copy.run().await?;
        self.patiently(to.configure(settings)).await?;
        if compaction.is_some() {
            self.patiently(to.set_compaction(compaction)).await?;
        }
        Ok(())
    }

    /// Only a leader that knows the cluster to be read-only says which commits are lacking.
    async fn await_read_only_leader(&self) -> Result<Vec<StreamSummary>> {
        let mut backoff = Backoff::default();
        while self.source.status().await?.read_only.is_none() {
            backoff.wait(self.env).await;
        }
        self.source.streams().await
    }

    /// Servers wait for ever for what is missing.
    async fn patiently<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let silence = || {
            Error::Unavailable(format!("no answer in {:?}. If it is only slow, raise --wait", self.patience))
        };
        self.env.timeout(self.patience, call).await.ok_or_else(silence)?
    }
}

struct StreamCopy<'a> {
    remains: &'a Remains<'a>,
    stream: &'a Stream,
    topic: Option<TopicCopy>,
    writer: Writer,
}

impl StreamCopy<'_> {
    fn note(&self, gap: impl std::fmt::Display) {
        self.remains.gaps.name(format!("stream {}: {gap}", self.stream.name()));
    }

    async fn await_merges(&self, deadline: std::time::Instant) -> Result<()> {
        let (env, mut backoff) = (self.remains.env, Backoff::default());
        let lacking = loop {
            let lacking = self.remains.patiently(self.stream.describe()).await?.lacking;
            if lacking.iter().all(|(_, lack)| *lack == Lack::Orders) || env.now() >= deadline {
                break lacking;
            }
            backoff.wait(env).await;
        };
        for (container, lack) in lacking {
            let what = match lack {
                Lack::Report => "has not said whether it has merged every commit",
                Lack::Merge => "has yet to merge a commit",
                Lack::Orders => "has gone back in time, and may have lost events",
            };
            self.note(format_args!("container {container} {what}"));
        }
        Ok(())
    }

    async fn run(&mut self) -> Result<()> {
        let (remains, stream) = (self.remains, self.stream);
        let facts = futures::future::try_join3(stream.compacted_until(), stream.describe(), stream.head());
        let (compacted, described, head) = remains.patiently(facts).await?;
        let cut = compacted.as_ref().map_or(&[][..], |it| &it.places);
        for part in cut {
            let options = ReadOptions {
                until: compacted.clone(),
                keys: part.range,
                keeps_batches: true,
                ..ReadOptions::default()
            };
            if let Err(error) =
                self.copy_all(&mut remains.patiently(stream.reader(options)).await?, &[]).await?
            {
                remains.gaps.require_loss(&error)?;
                self.note(format_args!("compacted events are missing: {error}"));
            }
        }
        let is_meant = |truncation: Place| {
            let mut bounds =
                [cut, &head.places].into_iter().flat_map(|it| Place::overlapping(it, truncation.range));
            bounds.any(|it| !it.is_compacted() && truncation.next_id() <= it.next_id())
        };
        let mut unread = BTreeMap::from_iter(described.segments.iter().map(|it| (it.segment.id, it.segment)));
        let (containers, mut silent) = ((0..described.containers).map(ContainerId), BTreeSet::new());
        let listings = join_all(containers.clone().map(|it| remains.patiently(stream.segments_in(it)))).await;
        for (container, listing) in containers.zip(listings) {
            match listing {
                Ok(segments) => unread.extend(segments.into_iter().map(|it| (it.id, it))),
                Err(error) => {
                    self.note(format_args!("container {container} may have more: {error}"));
                    silent.insert(container);
                }
            }
        }
        while let Some((_, segment)) = unread.pop_first() {
            if !silent.contains(&segment.container) {
                let successors = self.copy_segment(segment, cut, is_meant).await?;
                unread.extend(successors.into_iter().map(|it| (it.id, it)));
            }
        }
        remains.patiently(self.writer.flush()).await
    }

    /// Leaves out what lies before `cut`. The inner error is the reader's.
    async fn copy_all(&mut self, reader: &mut Reader, cut: &[Place]) -> Result<Result<()>> {
        loop {
            let events = match self.remains.patiently(reader.next_batch()).await {
                Ok(Some(events)) => events,
                end => return Ok(end.map(drop)),
            };
            self.remains.progress.advance(events.iter().map(|it| it.encoded().len()).sum());
            let write = async {
                for stored in events.into_iter().filter(|it| !it.is_before(cut)) {
                    let event = match &mut self.topic {
                        Some(topic) => topic.convert(stored)?,
                        None => Some(stored.event),
                    };
                    if let Some(event) = event {
                        drop(self.writer.write_as_stored(event).await?);
                    }
                }
                Ok(())
            };
            self.remains.patiently(write).await?;
        }
    }

    /// Gives the successors that its container knows of. A truncation `is_meant` if retention or compaction explains it.
    async fn copy_segment(
        &mut self,
        segment: Segment,
        cut: &[Place],
        is_meant: impl Fn(Place) -> bool,
    ) -> Result<Vec<Segment>> {
        let (id, stream) = (segment.id, self.stream);
        let place = |offset| Place { range: segment.range, segment, offset };
        let at = |offset| Position { cluster: None, stream: stream.id(), places: vec![place(offset)] };
        let (mut from, mut until) = (Offset(0), Subscribe::ALL_THAT_IS_LEFT);
        loop {
            let options = ReadOptions {
                from: Start::At(at(from)),
                until: Some(at(until)),
                keys: segment.range,
                keeps_batches: true,
                ..ReadOptions::default()
            };
            let mut reader = self.remains.patiently(stream.reader(options)).await?;
            let (end, places) = (self.copy_all(&mut reader, cut).await?, reader.position().places);
            let is_at_damage =
                std::mem::replace(&mut until, Subscribe::ALL_THAT_IS_LEFT) == Subscribe::PAST_DAMAGE;
            match end {
                Ok(()) => {
                    return Ok(places.iter().map(|it| it.segment).filter(|next| next.id > id).collect());
                }
                Err(Error::Truncated { head, .. }) => {
                    if !is_at_damage && !is_meant(place(head)) {
                        self.note(format_args!(
                            "segment {id} has lost its events before offset {head}, to a compaction or a truncation that \
                             the controller has forgotten"
                        ));
                    }
                    from = head;
                }
                Err(Error::EventsLost { offset, .. }) => {
                    self.note(format_args!(
                        "events that were given up are missing at offset {offset} of segment {id}"
                    ));
                    from = offset + LOSS_MARKER.len() as u64;
                }
                Err(error) => {
                    self.remains.gaps.require_loss(&error)?;
                    self.note(format_args!("events of segment {id} are missing: {error}"));
                    if is_at_damage || !matches!(error, Error::Unreadable(_) | Error::Damaged(_)) {
                        return Ok(Vec::new());
                    }
                    (from, until) = (places[0].offset, Subscribe::PAST_DAMAGE);
                }
            }
        }
    }
}
