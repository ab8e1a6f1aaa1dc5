//! A tenure's task: it fences the shard's log, replays it, and then appends what requests write.
//!
//! Every append is chained to the one before, under a random link. The first is a *claim*, which follows whatever link
//! the container has, so nothing that an earlier tenure has sent can be stored after it. Once the claim has been read back,
//! so has all that came before.
//!
//! | what is read after the claim | it means |
//! | --- | --- |
//! | events with the link of the append that is under way | They are applied together, and their requests are answered. |
//! | an event with another link | Another listener has taken over. |
//! | an event with no link | A transaction has committed it. It is applied. |

use std::convert::Infallible;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_client::{Chain, ReadOptions, Reader, StoredEvent, Stream};
use anabranch_model::{Error, Place, Result, Segment, StreamMap};
use anabranch_platform::Env;

use super::shard::{Charge, Shard};
use super::tables::{Change, LINK_HEADER};
use crate::tuning::{CALL_DEADLINE, SHARD_READ_BUFFER_BYTES};

struct Log<'a> {
    env: &'a Env,
    shard: &'a Shard,
    chain: Chain,
    /// A scale seals it, which ends the tenure.
    segment: Segment,
    reader: Reader,
    /// That of the last append that has been read back.
    link: u64,
    is_claimed: bool,
    tables: Charge,
}

pub async fn follow(
    env: &Env,
    stream: &Stream,
    map: &StreamMap,
    shard: &Shard,
    connections: &AtomicU64,
) -> Result<Infallible> {
    let (chain, segment) =
        (Chain::new(stream, shard.number.index() as u16), *map.segment_for(shard.number.hash()));
    let key = Some(shard.number.routing_key().to_vec());
    let options = ReadOptions { key, buffer_bytes: SHARD_READ_BUFFER_BYTES, ..Default::default() };
    let reader = stream.reader(options).await?;
    let link = unless_stalled(env, chain.end_in(segment)).await?.link;
    let mut log =
        Log { env, shard, chain, segment, reader, link, is_claimed: false, tables: shard.charge(0) };
    log.append(&[&Change::claim()]).await?;
    env.count("kafka_coordinator_loaded");
    shard.note_loaded(connections.load(Relaxed));
    loop {
        let writes = shard.take_writes();
        let changes = Vec::from_iter(writes.iter().flat_map(|write| &write.changes));
        match (&writes[..], &changes[..]) {
            ([], _) => log.follow_until_written().await?,
            (_, []) => log.confirm().await?,
            (_, changes) => log.append(changes).await?,
        }
        for write in writes {
            write.applied.send(()).ok();
        }
    }
}

impl Log<'_> {
    async fn append(&mut self, changes: &[&Change]) -> Result<()> {
        let (link, now) = (self.env.random().max(1), self.env.wall_clock());
        let events = changes.iter().map(|change| change.encode(self.shard.number, Some(link), now));
        let events = events.collect::<Result<Vec<_>>>()?;
        if !unless_stalled(self.env, self.chain.append_together(self.segment, self.link, link, &events))
            .await?
        {
            return Err(Error::Interrupted("the log has been scaled or taken over".into()));
        }
        let mut own = Vec::new();
        while own.len() < events.len() {
            for event in unless_stalled(self.env, next(&mut self.reader)).await? {
                if link_of(&event) != Some(link) {
                    self.take_other(&event)?;
                    continue;
                }
                own.push(event);
                if own.len() == events.len() {
                    self.apply(&own)?;
                    (self.link, self.is_claimed) = (link, true);
                }
            }
        }
        Ok(())
    }

    async fn confirm(&mut self) -> Result<()> {
        let end = unless_stalled(self.env, self.chain.end_in(self.segment)).await?;
        if end.link != self.link || end.is_sealed {
            return Err(Error::Interrupted("the log has been scaled or taken over".into()));
        }
        // A reader cannot tell that nothing is on its way, except by coming to a later event of its own.
        let has_read_all = |it: &Place| it.segment.id == self.segment.id && it.offset >= end.length;
        match self.reader.position().places.iter().all(has_read_all) {
            true => Ok(()),
            false => self.append(&[&Change::claim()]).await,
        }
    }

    async fn follow_until_written(&mut self) -> Result<()> {
        loop {
            tokio::select! {
                biased;
                events = next(&mut self.reader) => events?.iter().try_for_each(|it| self.take_other(it))?,
                () = self.shard.has_writes.notified() => return Ok(()),
            }
        }
    }

    fn take_other(&mut self, event: &StoredEvent) -> Result<()> {
        if self.is_claimed && link_of(event).is_some() {
            self.shard.note_replaced();
            return Err(Error::Interrupted("another listener has taken over".into()));
        }
        self.apply(std::slice::from_ref(event))
    }

    fn apply(&mut self, events: &[StoredEvent]) -> Result<()> {
        self.shard.apply(events.iter().map(|event| &**event))?;
        self.tables.set(self.shard.tables().bytes());
        Ok(())
    }
}

async fn next(reader: &mut Reader) -> Result<Vec<StoredEvent>> {
    reader.next_batch().await?.ok_or_else(|| Error::Interrupted("the log has ended".into()))
}

fn link_of(event: &StoredEvent) -> Option<u64> {
    event.header(LINK_HEADER)?.try_into().ok().map(u64::from_le_bytes)
}

/// The store may never answer. And if compaction has overtaken the reader, some of an append's events will never come.
async fn unless_stalled<T>(env: &Env, work: impl Future<Output = Result<T>>) -> Result<T> {
    let stalled = || Err(Error::Unavailable("the coordinators' log does not answer".into()));
    env.timeout(CALL_DEADLINE, work).await.unwrap_or_else(stalled)
}
