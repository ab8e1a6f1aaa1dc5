//! Writers that keep many events in flight, and record each one's own answer.

use std::collections::BTreeSet;

use anabranch_client::{Ack, ErrorKind, Result, Sequence};
use tokio::task::JoinSet;

use super::actor::{Actor, Asking, Life, Temper};
use crate::event::{Author, EventId, Topic};
use crate::record::{Answer, Fact, Given, Request};

const MOST_IN_FLIGHT: usize = 500;

pub struct Anonymous {
    pub topic: Topic,
}

impl Actor for Anonymous {
    fn name(&self) -> String {
        format!("writer to {:?}", self.topic)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut writer = life.stream(self.topic).writer();
        let first = EventId::first_of(life.shared.new_author());
        write_from(life, self.topic, first, &mut 0, async |id| {
            writer.write(id.key().bytes(), id.payload()).await
        })
        .await
    }
}

/// Starts each life by writing again what it does not know to be saved, and usually more.
pub struct Named {
    topic: Topic,
    author: Author,
    /// All events up to this one have been acknowledged.
    saved: u32,
}

impl Named {
    pub fn new(topic: Topic, author: Author) -> Self {
        Self { topic, author, saved: 0 }
    }
}

impl Actor for Named {
    fn name(&self) -> String {
        format!("named writer to {:?}", self.topic)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut writer = life.stream(self.topic).named_writer(&format!("author-{}", self.author.0)).await?;
        let needlessly = if life.one_in(8) { life.rng.u32(..2000) } else { life.rng.u32(..100) };
        let first = EventId { author: self.author, number: self.saved.saturating_sub(needlessly) + 1 };
        let write = async |id: EventId| {
            writer.write(Sequence(id.number.into()), id.key().bytes(), id.payload()).await
        };
        write_from(life, self.topic, first, &mut self.saved, write).await
    }
}

/// Writes until an event fails, and then hears out the rest.
async fn write_from(
    life: &mut Life,
    topic: Topic,
    mut id: EventId,
    saved: &mut u32,
    mut write: impl AsyncFnMut(EventId) -> Result<Ack>,
) -> Result<()> {
    let (mut flights, mut landed) = (JoinSet::new(), BTreeSet::new());
    let failure = loop {
        let answered = match flights.len() < MOST_IN_FLIGHT {
            true => flights.try_join_next(),
            false => flights.join_next().await,
        };
        match answered.map(|answered| answered.expect("hearing an answer does not panic")) {
            Some(Ok(number)) => {
                landed.extend((number > *saved).then_some(number));
                while landed.remove(&(*saved + 1)) {
                    *saved += 1;
                }
            }
            Some(Err(error)) => break error,
            None => {
                let asking = life.ask(Request::Write(id));
                life.record(Fact::Gave(Given {
                    id,
                    topic,
                    key: id.key(),
                    at: life.now(),
                    txn: None,
                    source: None,
                }));
                match write(id).await {
                    Ok(ack) => flights.spawn(hear(life.clone(), asking, ack, id.number, id.number > *saved)),
                    Err(error) => break asking.answer::<()>(Err(error), |()| Answer::Done).unwrap_err(),
                };
                if id.number > *saved && life.one_in(4) {
                    life.pause(1..80).await;
                }
                id = id.next();
            }
        }
    };
    flights.join_all().await;
    if life.temper == Temper::Patient && failure.kind() == ErrorKind::Refused {
        life.record(Fact::Stalled { what: format!("a writer with no deadline was refused: {failure}") });
    }
    Err(failure)
}

async fn hear(life: Life, asking: Asking, ack: Ack, number: u32, is_new: bool) -> Result<u32> {
    let asked = asking.call.asked;
    asking.answer(ack.await, |()| Answer::Done)?;
    if is_new {
        life.progressed(asked);
    }
    Ok(number)
}
