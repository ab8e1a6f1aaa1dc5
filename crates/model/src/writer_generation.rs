//! Tells a named writer whether the generation that it wrote in is current, is over, or was lost in a restore.
//!
//! Generations and streams' ids only rise. So one that is higher than the current one was issued by another cluster, after
//! the backup. The current one then has the numbers of other events, and a replay that joined it would be skipped.

use std::fmt;

use serde::Deserialize;

use crate::{Error, Result, StreamId, WriterGeneration};

impl WriterGeneration {
    /// `current` must come from the name's primary container.
    pub fn require_current(self, current: Option<Self>) -> Result<()> {
        match current {
            Some(current) if current == self => Ok(()),
            Some(current) if current < self => Err(newer_than_backup("forget the writer")),
            _ => Err(Error::WriterForgotten),
        }
    }
}

/// A generation for callers that have only their stream's name, which another stream may have taken since.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct GenerationInStream(pub StreamId, pub WriterGeneration);

impl GenerationInStream {
    pub fn within(self, stream: StreamId) -> Result<WriterGeneration> {
        if self.0 > stream {
            return Err(newer_than_backup("replace the stream, as was done after the backup"));
        }
        (self.0 == stream).then_some(self.1).ok_or(Error::WriterForgotten)
    }
}

fn newer_than_backup(remedy: &str) -> Error {
    Error::Invalid(format!(
        "that generation is later than any that this cluster has for the name. If the cluster has been restored, it has \
         an earlier use of the name, and would skip a replay: {remedy}, and then open the writer and replay"
    ))
}

impl fmt::Display for GenerationInStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

impl TryFrom<String> for GenerationInStream {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = || {
            let (stream, generation) = text.split_once('-')?;
            Some(Self(StreamId(stream.parse().ok()?), WriterGeneration(generation.parse().ok()?)))
        };
        parse().ok_or("give the generation that opening the writer returned")
    }
}

#[test]
fn a_generation_of_a_later_stream_is_not_called_forgotten() {
    let generation = GenerationInStream(StreamId(2), WriterGeneration(0));
    assert!(matches!(generation.within(StreamId(1)), Err(Error::Invalid(_))));
    assert_eq!(generation.within(StreamId(3)), Err(Error::WriterForgotten));
}
