//! A batch's writes and dead-letter blocks.

use std::sync::Arc;

use anabranch_client::Result;
use futures::{FutureExt, TryFutureExt};
use pyo3::prelude::*;

use crate::call::{Call, Told};
use crate::error::UnfinishedBatchError;
use crate::event::{Event, addressed};
use crate::process::Local;
use crate::scope::{Access, OpenBatch, Owner, Ticket};
use crate::state::State;
use crate::worker::{Running, Shared, present};

#[pyclass(frozen, module = "anabranch._native")]
pub struct Batch {
    shared: Local<Shared>,
    ticket: Ticket,
}

impl Batch {
    pub fn new(shared: Shared, ticket: Ticket) -> Self {
        Self { shared: Local::new(shared), ticket }
    }

    fn admit<T>(
        &self,
        block: Option<Ticket>,
        access: Access,
        call: impl FnOnce(&mut OpenBatch) -> Result<T>,
    ) -> PyResult<T> {
        self.shared.get()?.scope.admit(Owner { batch: self.ticket, block }, access, call)
    }

    /// A call that finishes `ticket` once the program is told of its success.
    fn finishing(
        &self,
        ticket: Ticket,
        call: impl Future<Output = Result<()>> + Send + 'static,
    ) -> PyResult<Call> {
        let scope = self.shared.get()?.scope.clone();
        let failed = scope.clone();
        let call = Call::new(call.inspect_err(move |error| failed.on_end(ticket, &Err(error.clone()))));
        Ok(call.when_told(move |told| {
            if told == Told::Success {
                scope.on_end(ticket, &Ok(()));
            }
        }))
    }
}

#[pymethods]
impl Batch {
    fn state(&self) -> PyResult<State> {
        Ok(State::new(self.shared.get()?.scope.clone(), self.ticket))
    }

    /// Says that the stage has called `finish`, or else that its loops over the batch have ended.
    fn close(&self, is_explicit: bool) -> PyResult<()> {
        self.shared.get()?.scope.close_batch(self.ticket, is_explicit);
        Ok(())
    }

    /// Asked before other tasks get a turn, so that a stage which leaves a write running fails always, and not by chance.
    fn require_finished(&self) -> PyResult<()> {
        self.shared.get()?.scope.lack().map_or(Ok(()), |lack| Err(UnfinishedBatchError::new_err(lack)))
    }

    fn write(&self, block: Option<Ticket>, write: &Bound<'_, PyAny>) -> Call {
        Call::or_failure(|| {
            // This may run Python, and so let in other threads. Nothing may come between the admission and the turn.
            let write = addressed(write);
            let ticket = self.admit(block, Access::Output, |batch| Ok(batch.begin_write()))?;
            let (stream, event) = write?;
            let written = self.shared.get()?.turns.take(move |running| {
                let (stream, event) = (stream.clone(), event.clone());
                async move {
                    let Running { worker, outputs } = present(running.as_mut())?;
                    let stream = outputs.open(&stream).await?;
                    worker.write_event(stream, &event).await
                }
                .boxed()
            });
            self.finishing(ticket, written)
        })
    }

    fn begin_block(&self, outer: Option<Ticket>, dead_letters: &str) -> PyResult<(Ticket, Call)> {
        let (block, stream) =
            (self.admit(outer, Access::Output, OpenBatch::begin_block)?, Arc::<str>::from(dead_letters));
        let begun = self.shared.get()?.turns.take(move |running| {
            let stream = stream.clone();
            async move {
                let Running { worker, outputs } = present(running.as_mut())?;
                outputs.open(&stream).await?;
                worker.begin_savepoint()
            }
            .boxed()
        });
        Ok((block, Call::new(begun)))
    }

    /// With a dead letter, it takes back all that the block did. `None` if its event is not to blame.
    fn end_block(
        &self,
        block: Ticket,
        letter: Option<(PyRef<Event>, String, String)>,
    ) -> PyResult<Option<Call>> {
        let letter = letter.map(|(event, stream, reason)| (event.stored.clone(), stream, reason));
        if !self.admit(Some(block), Access::Other, |batch| batch.end_block(letter.is_some()))? {
            return Ok(None);
        }
        let ended = self.shared.get()?.turns.take(move |running| {
            let letter = letter.clone();
            async move {
                let Running { worker, outputs } = present(running.as_mut())?;
                let Some((event, stream, reason)) = letter else { return worker.keep_savepoint().await };
                worker.dead_letter(&event, outputs.open(&stream).await?, &reason).await
            }
            .boxed()
        });
        self.finishing(block, ended).map(Some)
    }

    /// For a block that an exception has left open. It stays unfinished, but makes way for the stage's other calls.
    fn abandon_block(&self, block: Ticket) -> PyResult<()> {
        self.shared.get()?.scope.abandon_block(block);
        Ok(())
    }
}
