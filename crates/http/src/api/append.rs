//! Appends. A request is checked whole before any of it is written, and answered once all of it is saved.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Ack, Stream};
use anabranch_model::{Error, ErrorKind, Event, Resource, Result, Right, Sequence};
use anabranch_platform::text;
use axum::Json;
use axum::extract::State;
use bytes::BytesMut;
use serde::Deserialize;
use serde_json::json;

use super::body::Incoming;
use super::caller::{DEADLINE, Target};
use super::writers::Generation;
use super::{Gateway, Parameters};
use crate::admission::Admitted;
use crate::failure::Answer;
use crate::json::{self, Given, invalid};

const MAX_BATCH_EVENTS: usize = 10_000;
/// Roughly what an event costs beyond its own bytes, from when it is parsed until it is acknowledged.
const EVENT_OVERHEAD_BYTES: usize = 384;
/// A default quota. Any body fits, unless its events take a long key from the query.
const MAX_BATCH_BYTES: usize = 16 << 20;
/// Longer than any one step may take, since a step's own error says more: often that nothing was stored.
const REQUEST_DEADLINE: Duration = DEADLINE.saturating_add(Duration::from_secs(5));

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    key: Option<String>,
    key_base64: Option<String>,
    writer: Option<String>,
    generation: Option<Generation>,
    sequence: Option<NonZeroU64>,
    #[serde(default)]
    tombstone: bool,
}

struct Batch {
    writer: Option<(String, Generation)>,
    /// Of events that bring none.
    key: Vec<u8>,
    /// Every event is one.
    tombstones: bool,
    next: Option<Sequence>,
    /// An anonymous writer numbers its events itself, so theirs are all 0 here.
    events: Vec<(Sequence, Event)>,
    /// What they take, which can be a hundred times what the body did.
    bytes: usize,
}

/// The body is one event's payload.
pub async fn event(
    State(gateway): State<Arc<Gateway>>,
    target: Target,
    Parameters(options): Parameters<Options>,
    body: Incoming,
) -> Answer {
    let bytes = body.receive_events(target.require(Right::Write)).await?;
    let mut batch = Batch::new(options)?;
    batch.push(&gateway, &target.admitted, Given { payload: bytes.into(), ..Given::default() })?;
    batch.store_in_time(&gateway, &target).await
}

/// Each line of the body is an event, unless it is blank.
pub async fn batch(
    State(gateway): State<Arc<Gateway>>,
    target: Target,
    Parameters(options): Parameters<Options>,
    body: Incoming,
) -> Answer {
    let bytes = body.receive_events(target.require(Right::Write)).await?;
    let mut batch = Batch::new(options)?;
    for (number, line) in (1..).zip(text::lines(&bytes[..])) {
        let pushed = line.map_err(invalid).and_then(|line| match line.trim_ascii() {
            [] => Ok(()),
            _ => batch.push(&gateway, &target.admitted, json::parse_event(&line)?),
        });
        pushed.map_err(|error| match error {
            Error::Invalid(reason) => invalid(format!("line {number}: {reason}")),
            error => error,
        })?;
        // The host's own work shares this thread.
        tokio::task::consume_budget().await;
    }
    drop(bytes);
    if batch.events.is_empty() {
        return Err(invalid("the batch has no events").into());
    }
    batch.store_in_time(&gateway, &target).await
}

impl Batch {
    fn new(Options { key, key_base64, writer, generation, sequence, tombstone }: Options) -> Result<Self> {
        if writer.is_some() != generation.is_some() {
            return Err(invalid(
                "`writer` and `generation` go together; POST to .../writer to get the generation",
            ));
        }
        let writer = writer.zip(generation);
        let key = json::either("key", key, key_base64)?.unwrap_or_default();
        Ok(Self {
            writer,
            key,
            tombstones: tombstone,
            next: sequence.map(|first| Sequence(first.get())),
            events: Vec::new(),
            bytes: 0,
        })
    }

    fn push(&mut self, gateway: &Gateway, admitted: &Admitted, mut given: Given) -> Result<()> {
        let last = self.events.last().map_or(Sequence(0), |(sequence, _)| *sequence);
        let sequence = match (&self.writer, given.sequence.or(self.next)) {
            _ if self.events.len() == MAX_BATCH_EVENTS => {
                return Err(invalid(format!("a batch has at most {MAX_BATCH_EVENTS} events")));
            }
            (None, None) => Sequence(0),
            (Some(_), Some(sequence)) if sequence > last => sequence,
            (Some(_), Some(sequence)) => {
                return Err(invalid(format!("`sequence` {sequence} must be over {last}")));
            }
            (Some(_), None) | (None, Some(_)) => return Err(invalid("`writer` and `sequence` go together")),
        };
        given.is_tombstone |= self.tombstones;
        let event = given.encode(&mut BytesMut::new(), &self.key, gateway.env.wall_clock())?;
        self.bytes += event.encoded().len() + EVENT_OVERHEAD_BYTES;
        Error::require_size("an encoded batch", self.bytes, MAX_BATCH_BYTES)?;
        admitted.take_up_to(Resource::HttpBodyBytes, self.bytes as u64)?;
        self.events.push((sequence, event));
        self.next = self.writer.as_ref().map(|_| Sequence(sequence.0.saturating_add(1)));
        Ok(())
    }

    /// An event's own deadline begins only once it has room in the buffer, which all of a token's requests share.
    async fn store_in_time(&self, gateway: &Gateway, target: &Target) -> Answer {
        let late =
            || Error::Interrupted(format!("the events were not acknowledged within {REQUEST_DEADLINE:?}"));
        gateway.env.timeout(REQUEST_DEADLINE, self.store(target)).await.ok_or_else(late)?
    }

    /// A refusal stores nothing, and may only mean that the name has passed to a new stream.
    async fn store(&self, target: &Target) -> Answer {
        if let Some(stream) = target.remembered() {
            match self.write(target, &stream).await {
                Err(failure) if failure.is_refusal() => {}
                answer => return answer,
            }
        }
        self.write(target, &target.open().await?).await
    }

    async fn write(&self, target: &Target, stream: &Stream) -> Answer {
        self.events.iter().try_for_each(|(_, event)| stream.require_fits(event))?;
        let mut acks = Vec::new();
        let skipped = if let Some((name, generation)) = &self.writer {
            let (first, last) = (self.events[0].0, self.events[self.events.len() - 1].0);
            let mut writer = target.take_writer(stream, name, *generation, first).await?;
            let skipped_before = writer.counts().skipped;
            for (sequence, event) in &self.events {
                acks.push(writer.write_event(*sequence, event.clone()).await);
                if acks.last().is_some_and(Result::is_err) {
                    break;
                }
            }
            outcome(acks, || writer.counts().skipped - skipped_before).await?;
            writer.flush().await?;
            if writer.uncounted() > 0 {
                let reason = "an answer was lost, so it is not known whether this request stored its events";
                return Err(Error::Interrupted(reason.into()).into());
            }
            let skipped = writer.counts().skipped - skipped_before;
            target.keep_writer(stream, name, *generation, writer, last);
            skipped
        } else {
            let mut writer = stream.writer();
            for (_, event) in &self.events {
                acks.push(writer.write_event(event.clone()).await);
                if acks.last().is_some_and(Result::is_err) {
                    break;
                }
            }
            outcome(acks, || 0).await?;
            0
        };
        Ok(Json(json!({ "stored": self.events.len() as u64 - skipped, "skipped": skipped })))
    }
}

/// A failure has an unknown outcome unless it is certain that not one event was stored. Those that were `skipped` were not.
async fn outcome(acks: Vec<Result<Ack>>, skipped: impl FnOnce() -> u64) -> Result<()> {
    let (mut first_error, mut may_be_saved) = (None, 0);
    for ack in acks {
        let saved = async { ack?.await }.await;
        may_be_saved +=
            u64::from(saved.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::Unknown));
        first_error = first_error.or(saved.err());
    }
    match first_error {
        None => Ok(()),
        Some(error) if may_be_saved > skipped() => Err(error.in_doubt()),
        Some(error) => Err(error),
    }
}
