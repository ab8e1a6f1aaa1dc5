//! For a Kafka listener: [chained appends](Chained). It keeps nothing and repeats no append, which is left to the caller.

use std::sync::Arc;

use anabranch_model::{Error, Event, KeyRange, Result, Segment, TxnId};
use anabranch_wire::calls::events::{
    Append, ChainEnd, Chained, GetChainEnd, MAX_CALL_ITEMS, Mark, Outcome, Source, Write,
};
use bytes::Bytes;
use futures::future::join_all;

use super::SegmentMapCache;
use crate::Stream;
use crate::transport::{Need, Wait, retry_query};
use crate::tuning::FULL_CALL_BYTES;

#[derive(Clone)]
pub struct Chain {
    map_cache: Arc<SegmentMapCache>,
    number: u16,
    txn: Option<TxnId>,
}

/// One append. Its fields are those of [`Chained`].
#[derive(Clone)]
pub struct ChainedEvent {
    pub previous: u64,
    pub link: u64,
    pub is_urgent: bool,
    pub event: Event,
}

impl Chain {
    pub fn new(stream: &Stream, number: u16) -> Self {
        Self { map_cache: stream.0.map_cache.clone(), number, txn: None }
    }

    /// The chain of that number in a [transaction's](super::ChainedTransaction) shadows.
    #[must_use]
    pub fn in_transaction(self, txn: TxnId) -> Self {
        Self { txn: Some(txn), ..self }
    }

    /// It waits for as long as it takes, and also until the segment's epoch is published, as any writer does.
    pub async fn end_in(&self, Segment { id: segment, container, range }: Segment) -> Result<ChainEnd> {
        let (map_cache, hosts) = (&self.map_cache, &self.map_cache.hosts);
        let mut map = map_cache.map();
        let first_key = KeyRange::new(range.start(), range.start() + 1).expect("a range is never empty");
        while map.overlapping(first_key)[0].id < segment {
            map = map_cache.map_after(map.epoch, None).await?;
        }
        let ask = async || {
            let route = hosts.route(Need::Owner(container))?;
            let request = GetChainEnd { no_relay: route.direct, container, segment, chain: self.number };
            hosts.await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await
        };
        retry_query(hosts.retries(Some(container)), None, ask).await
    }

    /// Sends them at once, and in order. Gives for each whether this copy of it was stored.
    pub fn append(
        &self,
        segment: Segment,
        events: Vec<ChainedEvent>,
    ) -> impl Future<Output = Vec<Result<bool>>> + use<> {
        let (mut bytes, mut count) = (0, 0);
        let is_in_same_call = |last: &ChainedEvent, _: &ChainedEvent| {
            (bytes, count) = (bytes + last.event.encoded().len(), count + 1);
            let has_room = bytes < FULL_CALL_BYTES && count < MAX_CALL_ITEMS;
            (bytes, count) = if has_room { (bytes, count) } else { (0, 0) };
            has_room
        };
        let append = |&ChainedEvent { previous, link, is_urgent, ref event }: &ChainedEvent| {
            (
                Chained { chain: self.number, previous, link, is_urgent, txn: self.txn },
                event.encoded().clone(),
            )
        };
        let call = |events: &[ChainedEvent]| self.call(segment, events.iter().map(append).collect());
        let calls = join_all(events.chunk_by(is_in_same_call).map(call));
        async { calls.await.into_iter().flatten().map(|mark| Ok(mark?.stored)).collect() }
    }

    /// One urgent append, of which all the events are stored or none. Gives whether this copy of it was.
    pub async fn append_together(
        &self,
        segment: Segment,
        previous: u64,
        link: u64,
        events: &[Event],
    ) -> Result<bool> {
        Ok(self.extend(segment, (previous, link), true, events).await?.stored)
    }

    /// Sends one append at once. Gives the chain's link, and whether that is final.
    pub fn extend(
        &self,
        segment: Segment,
        (previous, link): (u64, u64),
        is_urgent: bool,
        events: &[Event],
    ) -> impl Future<Output = Result<Mark>> + use<> {
        let body = match events {
            [event] => event.encoded().clone(),
            _ => Vec::from_iter(events.iter().map(|event| &event.encoded()[..])).concat().into(),
        };
        let call = self.call(
            segment,
            vec![(Chained { chain: self.number, previous, link, is_urgent, txn: self.txn }, body)],
        );
        async { call.await.remove(0) }
    }

    fn call(
        &self,
        segment: Segment,
        events: Vec<(Chained, Bytes)>,
    ) -> impl Future<Output = Vec<Result<Mark>>> + use<> {
        let (hosts, count) = (self.map_cache.hosts.clone(), events.len());
        let append = |(chained, bytes): &(Chained, Bytes)| Append {
            container: segment.container,
            segment: segment.id,
            bytes: bytes.len() as u32,
            source: Source::Chained(*chained),
            caller: Default::default(),
        };
        let (sent_at, body) =
            (hosts.env.now(), Vec::from_iter(events.iter().map(|(_, bytes)| bytes.clone())));
        let sent = hosts.route(Need::Owner(segment.container)).map(|route| {
            let appends = events.iter().map(append).collect();
            let write = Write { no_relay: route.direct, from_relay: false, max_defer_ms: 0, appends };
            (route.peer.call_with(&write, &body), route)
        });
        let outcomes = async move {
            let (reply, route) = sent?;
            let (written, _) = hosts.await_reply(&route, Wait::Suspicious, reply).await?;
            let judge = |index| match written.outcomes.get(index) {
                Some(Outcome::Mark(mark)) => Ok(*mark),
                Some(Outcome::Failed(error)) => Err(error.clone()),
                _ => Err(Error::Interrupted("a reply was incomplete".into())),
            };
            let outcomes = Vec::from_iter((0..count).map(judge));
            match outcomes.iter().find_map(|outcome| outcome.as_ref().err()) {
                Some(error) => hosts.on_failed_append(&route, sent_at, error),
                None => hosts.budget.on_success(),
            }
            Ok(outcomes)
        };
        async move { outcomes.await.unwrap_or_else(|error| vec![Err(error); count]) }
    }
}
