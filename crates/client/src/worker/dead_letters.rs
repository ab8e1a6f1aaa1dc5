//! A way past an event that always fails: it goes to another stream, in the worker's transaction.
//!
//! The stage may have done half of its work for the event when it fails, and half a transfer must not be committed. So
//! that work is done under a *savepoint*. Its writes wait in memory, and its changes of state can be taken back.

use std::fmt::Display;
use std::time::Instant;

use anabranch_model::{Error, Event, NewEvent, Result};

use super::Worker;
use crate::tuning::{DEAD_LETTER_REASON_BYTES, SHORTEST_TIMEOUT};
use crate::{StoredEvent, Stream, trouble};

pub(super) struct Savepoint {
    pub writes: Vec<(Stream, Event)>,
    /// What was unfinished before it. Whatever fails after it is taken back with it.
    unfinished: u64,
    began: Instant,
}

/// A block that is cancelled stays unfinished, but makes way for the next.
struct Block<'a>(&'a mut Worker);

impl Drop for Block<'_> {
    fn drop(&mut self) {
        self.0.work.iter_mut().for_each(|work| work.savepoint = None);
    }
}

impl Worker {
    /// Runs `process`, which should do all of the stage's work for `event`. If it fails, whatever it wrote or changed is
    /// taken back, the event is written to `dead_letters` instead, and the stage goes on. Gives `None` in that case.
    ///
    /// The copy keeps the event's key, payload, time and headers. It gains the headers `dead-letter-group`,
    /// `dead-letter-id` and `dead-letter-reason`, if there is room for them. If this call fails or is cancelled, all
    /// input since the last commit comes again.
    ///
    /// An outage or a missing stream is no fault of the event's. If `process` fails after one of its requests to the store
    /// has failed in such a way, or has timed out, there is no letter, and this call fails with that request's error. If
    /// only another task of this client has met an outage meanwhile, or a refusal that the error of `process` quotes, the
    /// input comes again without an error.
    pub fn or_dead_letter<T, E: Display>(
        &mut self,
        event: &StoredEvent,
        dead_letters: &Stream,
        process: impl AsyncFnOnce(&mut Self) -> Result<T, E>,
    ) -> impl Future<Output = Result<Option<T>>> {
        let block = self.begin_savepoint().map(|()| Block(self));
        async move {
            let Block(worker) = &mut block?;
            let env = worker.source.hosts().env.clone();
            let processed = async { process(worker).await.map_err(|error| format!("{error:#}")) };
            match trouble::during(env, processed).await {
                (Ok(done), _) => worker.keep_savepoint().await.map(|()| Some(done)),
                (Err(_), Some(trouble)) => Err(trouble),
                (Err(reason), None) => worker.dead_letter(event, dead_letters, &reason).await.map(|()| None),
            }
        }
    }

    /// This and the next two are the parts of [`Worker::or_dead_letter`], for other languages' bindings.
    #[doc(hidden)]
    pub fn begin_savepoint(&mut self) -> Result<()> {
        self.begin_call()?;
        let (began, work) = (self.source.hosts().env.now(), self.work());
        if work.savepoint.is_some() {
            work.is_given_up = true;
            return Err(Error::Invalid(
                "a stage can try only one event at a time for its dead letters".into(),
            ));
        }
        work.savepoint = Some(Savepoint { writes: Vec::new(), unfinished: work.unfinished - 1, began });
        self.state.begin_savepoint();
        Ok(())
    }

    #[doc(hidden)]
    pub async fn keep_savepoint(&mut self) -> Result<()> {
        // Without one, the work has been aborted meanwhile, and the event will come again.
        let Some(Savepoint { writes, .. }) = self.take_savepoint() else { return Ok(()) };
        self.state.end_savepoint(false)?;
        for (stream, event) in writes {
            self.write_event(&stream, &event).await?;
        }
        self.finish_call();
        Ok(())
    }

    #[doc(hidden)]
    pub async fn dead_letter(&mut self, event: &StoredEvent, stream: &Stream, reason: &str) -> Result<()> {
        let Some(Savepoint { unfinished, began, .. }) = self.take_savepoint() else { return Ok(()) };
        self.state.end_savepoint(true)?;
        if let Some(trouble) = self.trouble_since(began, reason) {
            tracing::warn!(%trouble, reason, "an event may have failed through no fault of its own, and will come again");
            // The block stays unfinished.
            return Ok(());
        }
        self.work().unfinished = unfinished;
        let (group, id) = (self.member.membership.group.clone(), event.id().to_string());
        let reason = &reason[..reason.floor_char_boundary(DEAD_LETTER_REASON_BYTES)];
        tracing::warn!(%group, id, reason, "an event goes to {}", stream.name());
        let added =
            [("dead-letter-group", group.as_str()), ("dead-letter-id", &id), ("dead-letter-reason", reason)];
        let own = event.headers().filter(|(name, _)| added.iter().all(|(added, _)| added != name));
        let headers = Vec::from_iter(own.chain(added.map(|(name, value)| (name, value.as_bytes()))));
        let payload = (!event.is_tombstone()).then(|| event.payload());
        let letter = NewEvent { key: event.key(), payload, headers: &headers, time: event.time() };
        let letter = letter.encode(&mut self.scratch).unwrap_or_else(|_| event.event.clone());
        self.write_event(stream, &letter).await
    }

    /// Any task may have been working for the block. A request that is still trying matters only to a timeout.
    fn trouble_since(&self, began: Instant, reason: &str) -> Option<Error> {
        let hosts = self.source.hosts();
        let may_have_timed_out = hosts.env.now() >= began + SHORTEST_TIMEOUT;
        hosts
            .troubles
            .since(began, reason)
            .or_else(|| hosts.waits.outage_since(began).filter(|_| may_have_timed_out))
    }

    fn take_savepoint(&mut self) -> Option<Savepoint> {
        self.work.as_mut()?.savepoint.take()
    }
}
