//! What kind of stream a handle is on, and what that makes of an event.
//!
//! A topic holds only batches of records, and containers know nothing of topics. So writers and transactions take
//! nothing but a [`Placed`] event, and only a stream's kind can make one.

use std::borrow::Cow;
use std::ops::Deref;

use anabranch_model::{Event, MAX_PAYLOAD_BYTES, Result};

use crate::Stream;

/// Match it in full, so that no way to write or read can forget topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamKind {
    Plain,
    Topic { partitions: u32 },
}

/// An event in the form that its stream stores.
#[derive(Clone, Debug)]
pub struct Placed<'a>(Cow<'a, Event>);

impl StreamKind {
    /// It fails if the event is too large for this kind of stream.
    #[inline]
    pub fn place(self, event: Cow<'_, Event>) -> Result<Placed<'_>> {
        Ok(Placed(match self {
            Self::Plain => event.require_storable().map(|()| event)?,
            Self::Topic { partitions } => Cow::Owned(anabranch_records::place(&event, partitions)?),
        }))
    }
}

impl Stream {
    /// Refuses an event that a write would refuse for its size. In a topic it takes a little more room than in a stream.
    pub fn require_fits(&self, event: &Event) -> Result<()> {
        // Placing adds only some bytes to the event, and a few to each header.
        if event.encoded().len() < MAX_PAYLOAD_BYTES / 2 && event.require_storable().is_ok() {
            return Ok(());
        }
        self.kind().place(Cow::Borrowed(event)).map(drop)
    }
}

impl Placed<'_> {
    #[inline]
    pub fn into_event(self) -> Event {
        self.0.into_owned()
    }
}

impl Deref for Placed<'_> {
    type Target = Event;

    #[inline]
    fn deref(&self) -> &Event {
        &self.0
    }
}
