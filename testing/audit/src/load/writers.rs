//! Writers that keep many events in flight, and record each one's own answer.

use std::collections::BTreeSet;

use anabranch_client::{Ack, ErrorKind, Result, Secret, Sequence};
use tokio::task::JoinSet;

use super::actor::{Actor, Asking, Life, Temper};
use crate::event::{Author, EventId, Topic};
use crate::record::{Answer, Fact, Request};

const MOST_IN_FLIGHT: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// So light that its events go as datagrams. Now and then it rests for longer than some clusters keep its mark.
    Terminal(u8),
    /// Runs of events a few milliseconds apart. Each goes alone, before the last one has been answered.
    Brisk,
    Easy,
    /// So steady that hosts read its socket on their beat.
    Busy,
    /// Megabytes at once, which a log with little room sends back to be cut down.
    Bursts,
}

impl Pace {
    async fn keep(self, life: &mut Life) {
        let (one_in, ms) = match self {
            Self::Terminal(_) if life.one_in(60) => (1, 3000..6000),
            Self::Terminal(_) => (1, 10..200 * life.slowdown().isqrt()),
            Self::Brisk if life.one_in(12) => (1, 100..600 * life.slowdown().isqrt()),
            Self::Brisk => (1, 1..6),
            Self::Easy => (4, 1..80 * life.slowdown()),
            Self::Busy => (1, 1..2 * life.slowdown()),
            Self::Bursts => (20, 1000..4000),
        };
        if life.one_in(one_in) {
            life.pause(ms).await;
        }
    }
}

pub struct Anonymous {
    pub topic: Topic,
    pub pace: Pace,
}

impl Actor for Anonymous {
    fn name(&self) -> String {
        format!("{:?} writer to {:?}", self.pace, self.topic)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut writer = life.stream(self.topic).writer();
        let author = life.shared.new_author();
        let first = EventId::first_of(if self.pace == Pace::Bursts { author.bulky() } else { author });
        write_from(life, self.topic, self.pace, first, &mut 0, async |id| {
            writer.write(id.key().bytes(), id.payload()).await
        })
        .await
    }
}

/// Brisk terminals that share one client, so that a scale or a move finds several datagrams of each on their way.
pub struct Tills(pub Topic);

impl Actor for Tills {
    fn name(&self) -> String {
        format!("tills on {:?}", self.0)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let tills = [(); 3].map(|()| {
            let (rng, mut till) = (life.rng.fork(), Anonymous { topic: self.0, pace: Pace::Brisk });
            let mut life = life.clone();
            life.rng = rng;
            async move { till.live(&mut life).await }
        });
        futures::future::try_join_all(tills).await.map(drop)
    }
}

/// Starts each life by writing again what it does not know to be saved, and usually more.
pub struct Named {
    topic: Topic,
    author: Author,
    name: String,
    pace: Pace,
    /// Another client's, if it is a namesake.
    token: Option<Secret>,
    /// All events up to this one have been acknowledged.
    saved: u32,
}

impl Named {
    pub fn new(topic: Topic, author: Author) -> Self {
        Self { topic, author, name: format!("author-{}", author.0), pace: Pace::Easy, token: None, saved: 0 }
    }

    pub fn terminal(topic: Topic, author: Author) -> Self {
        Self { pace: Pace::Terminal(0), ..Self::new(topic, author) }
    }

    /// Another client's writer of the same name, whose numbers must not be taken for this one's.
    pub fn namesake(&self, author: Author, token: Secret) -> Self {
        Self { name: self.name.clone(), token: Some(token), ..Self::new(self.topic, author) }
    }
}

impl Actor for Named {
    fn name(&self) -> String {
        format!("writer {} to {:?}", self.author.0, self.topic)
    }

    fn token(&self) -> Option<Secret> {
        self.token.clone()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut writer = life.stream(self.topic).named_writer(&self.name).await?;
        let needlessly = match self.pace {
            // At its pace, a short life would never get past more.
            Pace::Terminal(_) => life.rng.u32(..4),
            _ if life.one_in(8) => life.rng.u32(..2000),
            _ => life.rng.u32(..100),
        };
        let first = EventId { author: self.author, number: self.saved.saturating_sub(needlessly) + 1 };
        let write = async |id: EventId| {
            writer.write(Sequence(id.number.into()), id.key().bytes(), id.payload()).await
        };
        write_from(life, self.topic, self.pace, first, &mut self.saved, write).await
    }
}

/// Writes until an event fails, and then hears out the rest.
async fn write_from(
    life: &mut Life,
    topic: Topic,
    pace: Pace,
    mut id: EventId,
    saved: &mut u32,
    mut write: impl AsyncFnMut(EventId) -> Result<Ack>,
) -> Result<()> {
    let (mut flights, mut landed) = (JoinSet::new(), BTreeSet::new());
    let mut was_turned_away = false;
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
                life.give(id, topic, None);
                match write(id).await {
                    Ok(ack) => flights.spawn(hear(life.clone(), asking, ack, id.number, id.number > *saved)),
                    Err(error) => {
                        was_turned_away = true;
                        break asking.answer::<()>(Err(error), |()| Answer::Done).unwrap_err();
                    }
                };
                if id.number > *saved {
                    pace.keep(life).await;
                }
                id = id.next();
            }
        }
    };
    let mut errors: Vec<_> = flights.join_all().await.into_iter().filter_map(Result::err).collect();
    // A retry that has outlived its mark stops the writer, which may turn the next event away before that is heard.
    if !(was_turned_away && errors.iter().any(|error| error.kind() == ErrorKind::Unknown)) {
        errors.push(failure.clone());
    }
    if life.temper == Temper::Patient
        && let Some(refusal) = errors.iter().find(|error| error.kind() == ErrorKind::Refused)
    {
        life.record(Fact::Stalled { what: format!("a writer with no deadline was refused: {refusal}") });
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
