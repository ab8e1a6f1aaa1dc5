//! One key range of one reader: the final one, a tail or catch-up reader, or one that reads a stream after the drain.
//!
//! Every reader ends by reading up to the run's last cut, so that what it lacks then is lost, and not merely late.

use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::Env;
use anyhow::Result;
use rustc_hash::FxHashMap;
use tokio::task::yield_now;

use super::observe;
use super::scene::Scene;
use crate::clock::Clock;
use crate::history::{AttemptId, History, Reader, Reading};
use crate::store::{self, Error, KeyRange, Position, ReadOptions, Start, StoredEvent, Stream};

/// After the drain, a reader that gets nothing for this long gives up.
const SILENCE: Duration = Duration::from_secs(60);

struct Shard {
    scene: Arc<Scene>,
    clock: Clock,
    stream: Stream,
    keys: KeyRange,
    open: Option<store::Reader>,
    reading: Reading,
    balances: FxHashMap<u64, i64>,
    /// The last offset read in each segment before retention sent the reader back to the head.
    read_before: FxHashMap<u32, u64>,
}

pub async fn run(scene: Arc<Scene>, reader: Reader, stream: u32, keys: KeyRange) -> Result<History> {
    let handle = store::open(&scene.connect(&Env::real()).await?, stream).await?;
    scene.tally.connecting.one_less();
    let clock = scene.clock().await;
    let (reading, (open, balances, read_before)) =
        (Reading::new(reader, stream, clock.now()), Default::default());
    let mut shard =
        Shard { scene: scene.clone(), clock, stream: handle, keys, open, reading, balances, read_before };

    let followed = scene.unless_stopped(shard.follow()).await.unwrap_or(Ok(()));
    let finished = match (followed, scene.last_cut.wait().await) {
        (Ok(()), Some(cut)) => shard.read(Some(&cut.positions[stream as usize])).await.map(|()| true),
        (followed, _) => followed.map(|()| false),
    };
    shard.reading.complete = finished == Ok(true);
    if let Err(error) = finished {
        scene.mishap(format!("{reader} failed: {error}"));
    }
    shard.reading.balances = shard.balances.into_iter().collect();
    scene.tally.reading.one_less();
    Ok(History { readings: vec![shard.reading], ..History::default() })
}

impl Shard {
    /// What the reader does during the run.
    async fn follow(&mut self) -> store::Result<()> {
        match self.reading.reader {
            Reader::Inspector(_) => return Ok(()),
            Reader::Catchup(index) => {
                self.clock.until(self.scene.workload.catchups[index as usize].start).await;
                self.read(Some(&self.stream.tail().await?)).await?;
                self.reading.caught_up = self.clock.now();
                self.scene.tally.catching_up.one_less();
            }
            Reader::Stage(_) | Reader::Final | Reader::Tail(_) | Reader::Auditor => {}
        }
        self.read(None).await
    }

    /// Goes on from where it was, or else starts at the head. Safe to cancel.
    async fn read(&mut self, until: Option<&Position>) -> store::Result<()> {
        let late_start = matches!(self.reading.reader, Reader::Catchup(_) | Reader::Inspector(_));
        loop {
            match self.read_on(until).await {
                Err(Error::Truncated { .. }) if late_start && self.scene.workload.retention.is_some() => {
                    self.read_before =
                        self.reading.events().map(|seen| (seen.segment, seen.offset)).collect();
                    self.open = None;
                }
                outcome => return outcome,
            }
        }
    }

    async fn read_on(&mut self, until: Option<&Position>) -> store::Result<()> {
        let scene = self.scene.clone();
        let from = match &self.open {
            Some(reader) => reader.position(),
            None => {
                if self.reading.seen.is_empty() {
                    self.reading.started = self.clock.now();
                }
                let head = patiently(&scene, self.stream.head()).await?;
                self.reading.at_head = self.clock.now();
                head
            }
        };
        let options = ReadOptions {
            from: Start::At(from),
            until: until.cloned(),
            keys: self.keys,
            ..Default::default()
        };
        self.open = Some(self.stream.reader(options).await?);
        while let Some(events) =
            patiently(&scene, self.open.as_mut().expect("it is open").next_batch()).await?
        {
            self.take(&events);
            if events.len() > 1 {
                yield_now().await;
            }
        }
        Ok(())
    }

    fn take(&mut self, events: &[StoredEvent]) {
        let (now, reading) = (self.clock.now(), &mut self.reading);
        for event in events {
            let (header, seen) = observe(&self.scene.workload, reading.stream, event, now, AttemptId::NONE);
            if self.read_before.get(&seen.segment).is_some_and(|last| seen.offset <= *last) {
                continue;
            }
            reading.push(seen);
            reading.totals.extend(self.scene.workload.stages.state.then_some(header.totals));
            if reading.reader == Reader::Final {
                *self.balances.entry(header.account).or_default() += i64::from(header.amount);
            }
        }
        match reading.reader {
            Reader::Final => self.scene.tally.final_events.add(events.len() as u64),
            Reader::Tail(_) => self.scene.tally.tail_events.add(events.len() as u64),
            _ => {}
        }
    }
}

async fn patiently<T>(scene: &Scene, work: impl Future<Output = store::Result<T>>) -> store::Result<T> {
    if !scene.stopped.initialized() {
        return work.await;
    }
    let silent = |_| Err(Error::Unavailable(format!("nothing came for {SILENCE:?}")));
    tokio::time::timeout(SILENCE, work).await.unwrap_or_else(silent)
}
