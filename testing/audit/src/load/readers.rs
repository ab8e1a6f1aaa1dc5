//! Readers at the tail, from cut to cut, and from the head.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use anabranch_client::{
    Client, Cut, Error, KeyRange, Position, ReadOptions, Reader, Result, Start, StoredEvent, Stream,
};
use futures::future::try_join_all;

use super::actor::{Actor, Life, Shared, Temper};
use crate::event::{EventId, Topic};
use crate::record::{Fact, ReaderId, Sighting, Time};

/// Follows every stream from the head. After it is killed, it resumes from its positions.
#[derive(Default)]
pub struct Follower {
    reader: Option<ReaderId>,
    positions: [Option<Position>; Topic::ALL.len()],
}

impl Actor for Follower {
    fn name(&self) -> String {
        "follower".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (life, shared) = (&*life, &*life.shared);
        let id = *self.reader.get_or_insert_with(|| open(shared, None, KeyRange::ALL, None));
        let heard = &parking_lot::Mutex::new([Time::default(); Topic::ALL.len()]);
        let follow = async |(topic, position): (Topic, &mut Option<Position>)| {
            let from = position.clone().map_or(Start::Head, Start::At);
            let mut reader =
                life.stream(topic).reader(ReadOptions { from, ..ReadOptions::default() }).await?;
            while let Some(events) = read_batch(shared, id, topic, &mut reader).await? {
                *position = Some(reader.position());
                if life.temper == Temper::Patient {
                    shared.followed.lock()[topic as usize] += events.len() as u64;
                    let commits: BTreeSet<_> = events.iter().filter_map(|event| event.commit).collect();
                    commits.into_iter().for_each(|commit| life.record(Fact::Met { commit, at: life.now() }));
                }
                let mut heard = heard.lock();
                heard[topic as usize] = life.now();
                life.progressed(heard.iter().copied().min().unwrap_or_default());
            }
            Ok(())
        };
        try_join_all(Topic::ALL.into_iter().zip(&mut self.positions).map(follow)).await.map(drop)
    }
}

/// Reads every stream from one cut to the next.
pub struct CutReader;

impl Actor for CutReader {
    fn name(&self) -> String {
        "reader of cuts".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut last = TimedCut::take(&life.shared, &life.client, &life.streams).await?;
        let id = open(&life.shared, None, KeyRange::ALL, Some((last.asked, last.answered)));
        loop {
            life.pause(0..300 * life.slowdown().isqrt()).await;
            let next = TimedCut::take(&life.shared, &life.client, &life.streams).await?;
            next.read(&life.shared, &life.streams, id, KeyRange::ALL, Some(&last.cut)).await?;
            life.record(Fact::Reached {
                reader: id,
                asked: next.asked,
                answered: next.answered,
                whole: false,
            });
            life.progressed(next.asked);
            last = next;
        }
    }
}

/// Reads a few keys from the head, which takes it through long-term storage and every scale so far.
pub struct Visitor;

impl Actor for Visitor {
    fn name(&self) -> String {
        "reader from the head".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let keys = life.rng.choice(KeyRange::ALL.divide(23).collect::<Vec<_>>()).expect("there are 23");
        let id = open(&life.shared, None, keys, None);
        let cut = TimedCut::take(&life.shared, &life.client, &life.streams).await?;
        cut.read(&life.shared, &life.streams, id, keys, None).await?;
        life.record(Fact::Reached { reader: id, asked: cut.asked, answered: cut.answered, whole: false });
        life.progressed(cut.asked);
        life.pause(1000..3000).await;
        Ok(())
    }
}

pub async fn read_whole(shared: &Shared) -> Result<()> {
    let client = shared.connect(Temper::Patient).await?;
    let streams = shared.streams(&client).await?;
    let (id, cut) =
        (open(shared, None, KeyRange::ALL, None), TimedCut::take(shared, &client, &streams).await?);
    cut.read(shared, &streams, id, KeyRange::ALL, None).await?;
    shared.recorder.add(Fact::Reached { reader: id, asked: cut.asked, answered: cut.answered, whole: true });
    Ok(())
}

pub async fn count(shared: &Shared, topic: Topic) -> Result<u64> {
    let stream = shared.connect(Temper::Patient).await?.stream(&topic.name(&shared.prefix)).await?;
    let mut reader =
        stream.reader(ReadOptions { until: Some(stream.tail().await?), ..ReadOptions::default() }).await?;
    let mut count = 0;
    while let Some(events) = reader.next_batch().await? {
        count += events.len() as u64;
    }
    Ok(count)
}

struct TimedCut {
    cut: Cut,
    asked: Time,
    answered: Time,
}

impl TimedCut {
    async fn take(shared: &Shared, client: &Client, streams: &[Stream]) -> Result<Self> {
        let asked = shared.recorder.now();
        let cut = client.cut(&streams.iter().collect::<Vec<_>>()).await?;
        Ok(Self { cut, asked, answered: shared.recorder.now() })
    }

    /// Reads up to this cut, from an earlier one or from the head.
    async fn read(
        &self,
        shared: &Shared,
        streams: &[Stream],
        id: ReaderId,
        keys: KeyRange,
        from: Option<&Cut>,
    ) -> Result<()> {
        let read = async |topic: Topic| {
            let from = from.map_or(Start::Head, |cut| Start::At(cut.positions[topic as usize].clone()));
            let until = Some(self.cut.positions[topic as usize].clone());
            let mut reader = streams[topic as usize]
                .reader(ReadOptions { from, until, keys, ..ReadOptions::default() })
                .await?;
            while read_batch(shared, id, topic, &mut reader).await?.is_some() {}
            Ok(())
        };
        try_join_all(Topic::ALL.map(read)).await.map(drop)
    }
}

pub fn open(
    shared: &Shared,
    only: Option<Topic>,
    keys: KeyRange,
    from_cut: Option<(Time, Time)>,
) -> ReaderId {
    let reader = ReaderId(fastrand::u64(..));
    shared.recorder.add(Fact::Opened { reader, only, keys, from_cut });
    reader
}

/// Records the next batch.
async fn read_batch(
    shared: &Shared,
    id: ReaderId,
    topic: Topic,
    reader: &mut Reader,
) -> Result<Option<Vec<StoredEvent>>> {
    let unreadable = |why: String| shared.recorder.add(Fact::Unreadable { why: format!("{topic:?}: {why}") });
    let refused = |error: &Error| {
        if error.is_refusal() && !shared.objects_are_away.load(Ordering::Relaxed) {
            unreadable(error.to_string());
        }
    };
    let Some(batch) = reader.next_batch().await.inspect_err(refused)? else { return Ok(None) };
    let sight = |event: &StoredEvent| {
        let known = EventId::of(event.key(), event.payload());
        if known.is_none() {
            unreadable(format!("nobody wrote the bytes at {:?} in {:?}", event.offset, event.segment));
        }
        known.map(|(id, key)| Sighting { id, key, offset: event.offset, commit: event.commit })
    };
    let events = batch.iter().filter_map(sight).collect();
    shared.recorder.add(Fact::Saw { reader: id, topic, segment: batch[0].segment, events });
    Ok(Some(batch))
}
