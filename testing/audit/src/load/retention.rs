//! Fills a stream that keeps little, round by round, and reads what is left from its head and from old positions.
//!
//! Now and then it deletes the stream, and starts again under the same names with a new author.

use std::time::Duration;

use anabranch_client::{
    Error, Position, ReadOptions, Result, Retention, ScalePlan, Sequence, Start, Stream, StreamSettings,
    WorkerOptions,
};

use super::actor::{Actor, Life};
use crate::event::EventId;
use crate::record::{Fact, Remains};

const BY_AGE: Retention = Retention { age: Some(Duration::from_secs(10)), bytes: None };
const BY_SIZE: Retention = Retention { age: None, bytes: Some(500_000) };
pub const LIMITS: [Retention; 3] = [BY_AGE, BY_SIZE, BY_AGE];
/// The stream with this limit has a reader group that never commits. Its head moves on, but old positions last longer.
const AWAITED: usize = 2;
const WAIT_FOR_GROUPS: Duration = Duration::from_secs(30);
const EVENTS_IN_A_ROUND: usize = 40;
const ROUNDS_LOOKED_BACK: usize = 100;

pub struct Keeper {
    /// Its place in [`LIMITS`].
    limit: usize,
    /// `None` until there is a new stream to fill.
    next: Option<EventId>,
    /// After each round: the next event, and the tail.
    tails: Vec<(EventId, Position)>,
}

impl Keeper {
    pub fn new(limit: usize) -> Self {
        Self { limit, next: None, tails: Vec::new() }
    }

    async fn renew(&mut self, life: &Life, name: &str) -> Result<EventId> {
        match life.client.stream(name).await {
            Err(Error::UnknownStream(_)) => {}
            old => old?.delete_with(anabranch_client::Force::Yes).await?,
        }
        let settings = StreamSettings { retention: LIMITS[self.limit], autoscale: None };
        let stream = life.client.create_stream(name, 2, settings).await?;
        if self.limit == AWAITED {
            stream.worker(name, WorkerOptions::default()).await?;
        }
        self.tails.clear();
        Ok(*self.next.insert(EventId::first_of(life.shared.new_author())))
    }

    /// Tells whether retention had removed anything.
    async fn look(&self, life: &mut Life, stream: &Stream) -> Result<bool> {
        let (end, tail) = self.tails.last().expect("a round has been written").clone();
        let recent = &self.tails[self.tails.len().saturating_sub(ROUNDS_LOOKED_BACK)..];
        let start = life.rng.choice(recent).filter(|_| life.rng.bool());
        let from = start.map_or(Start::Head, |(_, position)| Start::At(position.clone()));
        let mut events = Vec::new();
        let read = async {
            let mut reader =
                stream.reader(ReadOptions { from, until: Some(tail), ..Default::default() }).await?;
            while let Some(event) = reader.next_event().await? {
                events.extend(life.recognize(event.key(), event.payload()).map(|(id, _)| id));
            }
            Ok(())
        };
        let truncated = match read.await {
            Ok(()) => false,
            Err(Error::Truncated { .. }) => true,
            Err(error) => return Err(error),
        };
        let has_expired = start.is_none() && events.len() + 1 < end.number as usize;
        let (mut retention, from) = (LIMITS[self.limit], start.map(|(next, _)| next.number));
        if self.limit == AWAITED && from.is_some() {
            retention.age = retention.age.map(|age| age + WAIT_FOR_GROUPS);
        }
        life.record(Fact::Remained(Remains {
            retention,
            from,
            end,
            events,
            truncated,
            answered: life.now(),
        }));
        Ok(has_expired)
    }
}

impl Actor for Keeper {
    fn name(&self) -> String {
        format!("keeper {}", self.limit)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let name = format!("{}-brief-{}", life.shared.prefix, self.limit);
        let mut next = match self.next {
            Some(next) => next,
            None => self.renew(life, &name).await?,
        };
        let stream = life.client.stream(&name).await?;
        let mut writer = stream.named_writer("keeper").await?;
        loop {
            let began = life.now();
            life.record(Fact::Stocked { first: next, began });
            for id in next.onwards().take(EVENTS_IN_A_ROUND) {
                writer.write(Sequence(id.number.into()), id.key().bytes(), id.payload()).await?;
                next = id.next();
            }
            writer.flush().await?;
            self.tails.push((next, stream.tail().await?));
            self.next = Some(next);
            if life.one_in(10) {
                stream.scale(ScalePlan::To(life.rng.u32(1..6))).await?;
            }
            let has_expired = self.look(life, &stream).await?;
            life.progressed(began);
            if has_expired {
                life.shared.expired.lock()[self.limit] = true;
                if life.one_in(50) {
                    self.next = None;
                    return Ok(());
                }
            }
            life.pause(100..400).await;
        }
    }
}
