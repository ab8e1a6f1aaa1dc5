//! A way past an event that always fails: it goes to another stream, in the worker's transaction.
//!
//! The stage may have done half of its work for the event when it fails, and half a transfer must not be committed. So
//! that work is done under a *savepoint*. Its writes wait in memory, and its changes of state can be taken back.
//!
//! Only the stage knows whether the event is to blame, so only its own word makes a letter. No error does.

use anabranch_model::{Error, Event, NewEvent, Result};

use super::Worker;
use crate::tuning::DEAD_LETTER_REASON_BYTES;
use crate::{StoredEvent, Stream};

/// What a block of [`Worker::or_dead_letter`] has made of its event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict<T> {
    Accept(T),
    /// The event itself is at fault, for this reason, and goes to the dead letters.
    Reject(String),
}

pub(super) struct Savepoint {
    pub writes: Vec<(Stream, Event)>,
    /// What was unfinished before it. Whatever fails after it is taken back with it.
    unfinished: u64,
}

/// A block that fails or is cancelled stays unfinished, but makes way for the next.
struct Block<'a>(&'a mut Worker);

impl Drop for Block<'_> {
    fn drop(&mut self) {
        self.0.work.iter_mut().for_each(|work| work.savepoint = None);
    }
}

impl Worker {
    /// Runs `process`, which should do all of the stage's work for `event`. If it gives [`Verdict::Reject`], whatever it
    /// wrote or changed is taken back, the event is written to `dead_letters` instead, and the stage goes on. Gives `None`
    /// in that case.
    ///
    /// The copy keeps the event's key, payload, time and headers. It gains the headers `dead-letter-group`,
    /// `dead-letter-id` and `dead-letter-reason`, if there is room for them.
    ///
    /// An error of `process`, as from an outage or a missing stream, makes no letter, and is passed on. If this call fails
    /// or is cancelled, all input since the last commit comes again.
    pub fn or_dead_letter<T, E: From<Error>>(
        &mut self,
        event: &StoredEvent,
        dead_letters: &Stream,
        process: impl AsyncFnOnce(&mut Self) -> Result<Verdict<T>, E>,
    ) -> impl Future<Output = Result<Option<T>, E>> {
        let block = self.begin_savepoint().map(|()| Block(self));
        async move {
            let Block(worker) = &mut block?;
            let ended = match process(worker).await? {
                Verdict::Accept(done) => worker.keep_savepoint().await.map(|()| Some(done)),
                Verdict::Reject(why) => worker.dead_letter(event, dead_letters, &why).await.map(|()| None),
            };
            Ok(ended?)
        }
    }

    /// This and the next two are the parts of [`Worker::or_dead_letter`], for other languages' bindings.
    #[doc(hidden)]
    pub fn begin_savepoint(&mut self) -> Result<()> {
        self.begin_call()?;
        let work = self.work();
        if work.savepoint.is_some() {
            work.is_given_up = true;
            return Err(Error::Invalid(
                "a stage can try only one event at a time for its dead letters".into(),
            ));
        }
        work.savepoint = Some(Savepoint { writes: Vec::new(), unfinished: work.unfinished - 1 });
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
        let Some(Savepoint { unfinished, .. }) = self.take_savepoint() else { return Ok(()) };
        self.state.end_savepoint(true)?;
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
        let letter = letter.encode_copy(&mut self.scratch).ok().filter(|it| stream.require_fits(it).is_ok());
        let letter = letter.unwrap_or_else(|| event.event.clone());
        self.write_event(stream, &letter).await
    }

    fn take_savepoint(&mut self) -> Option<Savepoint> {
        self.work.as_mut()?.savepoint.take()
    }
}
