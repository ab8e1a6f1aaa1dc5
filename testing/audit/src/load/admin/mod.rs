//! Administrators. Each has a stream or a group of its own, changes it over and over, and looks at what came of that.
//!
//! A life is one cycle. One that ends in an error leaves its calls in doubt, and the next goes on from whatever it finds.

mod drains;
mod groups;
mod names;
mod quotas;
mod settings;
mod streams;
mod tokens;

use anabranch_client::{Error, Position, ReadOptions, Result, Start, Stream, StreamSettings};

pub use self::drains::{Drainer, Drains};
pub use self::groups::GroupRecreator;
pub use self::names::NameReuser;
pub use self::quotas::QuotaSetter;
pub use self::settings::Configurer;
pub use self::streams::StreamRecreator;
pub use self::tokens::TokenCycler;
use super::actor::{Asking, Life};
use crate::admin::{Period, Property, Setting};
use crate::event::{Author, EventId};
use crate::record::{Answer, Fact, Request};

/// What an administrator looks after. Its names and settings are its alone.
#[derive(Clone, Copy)]
pub struct Subject(pub Author);

impl Subject {
    fn name(self, life: &Life, what: &str) -> String {
        format!("{}-{what}-{}", life.shared.prefix, self.0.0)
    }

    fn setting(self, property: Property) -> Setting {
        Setting { property, of: self.0.0.into() }
    }

    /// Opens a stream that is never deleted, and makes it if need be.
    async fn stream(self, life: &Life, what: &str, segments: u32) -> Result<Stream> {
        let name = self.name(life, what);
        match life.client.stream(&name).await {
            Err(Error::UnknownStream(_)) => {
                life.client.create_stream(&name, segments, StreamSettings::default()).await
            }
            opened => opened,
        }
    }
}

impl Life {
    async fn change<T>(&self, setting: Setting, to: u64, call: impl Future<Output = Result<T>>) -> Result<T> {
        let asking = self.ask(Request::Change(setting, to));
        asking.answer(call.await, |_| Answer::Done)
    }

    fn observe(&self, setting: Setting, value: u64) {
        self.record(Fact::Observed { setting, value, at: self.now() });
    }

    fn ask_each(&self, ids: &[EventId], request: fn(EventId) -> Request) -> Vec<Asking> {
        ids.iter().map(|&id| self.ask(request(id))).collect()
    }

    /// The next few of an author's events.
    fn some(&mut self, next: &mut EventId) -> Vec<EventId> {
        let ids: Vec<_> = next.onwards().take(self.rng.usize(1..6)).collect();
        *next = ids[ids.len() - 1].next();
        ids
    }

    /// Writes with a new writer, and takes its flush for the answer to every event.
    async fn write(&self, stream: &Stream, ids: &[EventId]) -> Result<()> {
        let (mut writer, askings) = (stream.writer(), self.ask_each(ids, Request::Write));
        for id in ids {
            // Only a writer that has stopped turns an event away, and then its flush fails too.
            writer.write(id.key().bytes(), id.payload()).await.ok();
        }
        answer_each(askings, writer.flush().await)
    }

    /// Reads up to the tail, and returns that. What retention has left of earlier periods is of no interest.
    async fn list(&self, stream: &Stream, from: Start, period: Period, author: Author) -> Result<Position> {
        let (asked, tail) = (self.now(), stream.tail().await?);
        let options = ReadOptions { from, until: Some(tail.clone()), ..ReadOptions::default() };
        let (mut reader, mut events) = (stream.reader(options).await?, Vec::new());
        while let Some(event) = reader.next_event().await? {
            events.extend(self.recognize(event.key(), event.payload()).map(|(id, _)| id));
        }
        events.retain(|id| period != Period::LongRetention || id.author == author);
        self.record(Fact::Listed { period, author, asked, events });
        Ok(tail)
    }
}

fn answer_each<T: Clone>(askings: Vec<Asking>, result: Result<T>) -> Result<T> {
    for asking in askings {
        asking.answer(result.clone(), |_| Answer::Done).ok();
    }
    result
}
