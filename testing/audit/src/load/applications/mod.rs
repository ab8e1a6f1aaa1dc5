//! Applications that act on what they are told. Each cycle tags its events, notes what some interface claimed about
//! them, and reads its own stream to see whether that was true.

mod balances;
mod jobs;
mod joins;
mod names;
mod numbers;
mod scripts;
mod tables;
mod workers;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anabranch_client::{Error, ErrorKind, Position, ReadOptions, Result, Start, Stream, StreamSettings};

pub use self::balances::{ACCOUNTS, Accountant, Bookkeeper, number, read_on};
pub use self::jobs::{Job, Language};
pub use self::joins::{Clerk, Joiner};
pub use self::names::Namesakes;
pub use self::numbers::Renumberer;
pub use self::scripts::Script;
pub use self::tables::Table;
pub use self::workers::Interrupted;
use super::actor::{Life, Temper};
use crate::record::{Claim, Claimant, Fact};

/// One application's stream, in which an event's payload is its tag.
pub struct Claims {
    name: String,
    tags: u64,
    read_to: Option<Position>,
    found: BTreeMap<String, u64>,
    /// By tag, with the count that was last recorded. An event that arrives late is judged again.
    made: BTreeMap<String, (Claim, Option<u64>)>,
}

impl Claims {
    pub fn new(name: String) -> Self {
        Self { name, tags: 0, read_to: None, found: BTreeMap::new(), made: BTreeMap::new() }
    }

    fn new_tag(&mut self) -> String {
        self.tags += 1;
        format!("tag-{}", self.tags)
    }

    fn add(&mut self, tag: &str, by: Claimant, stored: RangeInclusive<u64>, words: String) {
        self.made.insert(tag.into(), (Claim { by, stored, words }, None));
    }

    async fn read_back(&mut self, life: &Life) -> Result<()> {
        let stream = open(life, &self.name).await?;
        let from = self.read_to.clone().map_or(Start::Head, Start::At);
        let options = ReadOptions { from, until: Some(stream.tail().await?), ..ReadOptions::default() };
        let mut reader = stream.reader(options).await?;
        while let Some(events) = reader.next_batch().await? {
            for event in events {
                *self.found.entry(String::from_utf8_lossy(event.payload()).into()).or_default() += 1;
            }
            self.read_to = Some(reader.position());
        }
        for (tag, (claim, recorded)) in &mut self.made {
            let found = self.found.get(tag).copied().unwrap_or(0);
            if recorded.replace(found) != Some(found) {
                life.record(Fact::Claimed { claim: claim.clone(), found });
            }
        }
        Ok(())
    }
}

/// With a patient client. It makes the stream if need be.
pub async fn open(life: &Life, name: &str) -> Result<Stream> {
    let client = life.shared.connect(Temper::Patient).await?;
    match client.stream(name).await {
        Err(Error::UnknownStream(_)) => client.create_stream(name, 4, StreamSettings::default()).await,
        opened => opened,
    }
}

/// How many of a request's events may be stored, if its answer is true.
pub fn implied<T>(answer: &Result<T>, events: u64) -> RangeInclusive<u64> {
    match answer.as_ref().map_err(Error::kind) {
        Ok(_) => events..=events,
        Err(ErrorKind::Unknown) => 0..=events,
        Err(ErrorKind::NotApplied | ErrorKind::Refused) => 0..=0,
    }
}
