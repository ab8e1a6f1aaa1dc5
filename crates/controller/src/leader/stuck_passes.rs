//! What compactors have said of the passes that they cannot finish.
//!
//! A stream whose passes do not end grows without a limit, so that is a problem of the cluster. It is one from a
//! compactor's first failure until a pass is finished. A pass that no compactor works on says nothing, and becomes a
//! problem by its age.

use std::collections::BTreeMap;

use anabranch_model::{Error, StreamId};
use anabranch_wire::calls::control::{Cause, PassFailure, Problem};

use crate::CompactionPace;
use crate::state::{Record, Stream, Streams, Uptime};

#[derive(Default)]
pub struct StuckPasses {
    /// Each stream's latest failure, with the time since which the stream then had an unfinished pass.
    failures: BTreeMap<StreamId, (Uptime, PassFailure)>,
    /// The streams whose passes are due, and cannot begin.
    without_room: BTreeMap<StreamId, Error>,
}

impl StuckPasses {
    pub fn note(&mut self, failures: Vec<PassFailure>, streams: &Streams) {
        for failure in failures {
            if let Some(id) = streams.get(failure.new_base).ok().and_then(|base| base.base_of)
                && let Ok(Stream { compacted, .. }) = streams.get(id)
                && let Some(since) = compacted.unfinished_since()
                && compacted.new_base() == Some(failure.new_base)
                && !self
                    .failures
                    .get(&id)
                    .is_some_and(|(_, it)| it.is_final && it.new_base == failure.new_base)
            {
                self.failures.insert(id, (since, failure));
            }
        }
    }

    pub fn note_lack_of_room(&mut self, stream: StreamId, error: Option<Error>) {
        self.without_room.remove(&stream);
        self.without_room.extend(error.map(|error| (stream, error)));
    }

    /// Forgets the failures that are over, and gives up the passes that cannot be finished.
    pub fn settle(&mut self, streams: &Streams) -> Vec<Record> {
        self.failures.retain(|&id, (since, _)| {
            streams.get(id).is_ok_and(|stream| stream.compacted.unfinished_since() == Some(*since))
        });
        self.without_room.retain(|&id, _| streams.get(id).is_ok_and(|it| it.compacted.setting.is_some()));
        let hopeless = self.failures.iter().filter(|(_, (_, failure))| failure.is_final);
        hopeless.filter_map(|(&id, (_, it))| streams.admit_give_up_pass(id, it.new_base)).collect()
    }

    pub fn problem(&self, stream: &Stream, bytes: impl FnOnce() -> u64, now: Uptime) -> Option<Problem> {
        let reason = match self.without_room.get(&stream.id()) {
            Some(error) => &error.to_string(),
            None => self.why_unfinished(stream, bytes, now)?,
        };
        let detail = format!("cannot be compacted, and so grows: {reason}");
        Some(Cause::CannotCompact.of(format_args!("stream {}", stream.name), detail))
    }

    fn why_unfinished(&self, stream: &Stream, bytes: impl FnOnce() -> u64, now: Uptime) -> Option<&str> {
        let since = stream.compacted.unfinished_since()?;
        Some(match self.failures.get(&stream.id()).filter(|(noted, _)| *noted == since) {
            Some((_, failure)) => &failure.reason,
            None if now.since(since).saturating_sub(stream.pass_delay().most)
                > CompactionPace::overdue_after(bytes(), stream.containers.len()) =>
            {
                "a host has not done its part of the pass"
            }
            None => return None,
        })
    }
}
