//! One participant's part in a transaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anabranch_client::{Client, Result};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use pyo3::prelude::*;

use crate::call::Call;
use crate::error::exception;
use crate::event::addressed;
use crate::number::{Number, seconds};
use crate::outputs::Outputs;
use crate::process::Local;
use crate::turns::Turns;
use crate::write_outcomes::WriteOutcomes;

/// How often a commit makes way for tasks that are about to await its writes. Each wrapper, such as `wait_for`, can take a
/// turn of the event loop to start. It cannot wait for longer, since a write may never be awaited.
const YIELDS_FOR_WRITES: usize = 8;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Transaction {
    #[pyo3(get)]
    id: u64,
    turns: Local<Arc<Turns<(anabranch_client::Transaction, Outputs)>>>,
    outcomes: Arc<WriteOutcomes>,
    /// For calls that must not wait for their turn, since a commit keeps that until every participant has handed in.
    handle: Local<Arc<anabranch_client::Transaction>>,
    is_finishing: AtomicBool,
}

impl Transaction {
    pub fn new(part: anabranch_client::Transaction, client: Client) -> Self {
        Self {
            id: part.id().0,
            handle: Local::new(Arc::new(part.handle())),
            is_finishing: AtomicBool::new(false),
            turns: Local::new(Turns::new((part, Outputs::new(client)))),
            outcomes: Arc::default(),
        }
    }

    /// Ends this part. It is queued only once it is waited for, so that no later call commits on its behalf.
    fn finish<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        &self,
        end: fn(&mut anabranch_client::Transaction) -> BoxFuture<'_, Result<T>>,
    ) -> PyResult<Call> {
        self.is_finishing.store(true, Relaxed);
        let (turns, outcomes) = (self.turns.get()?.clone(), self.outcomes.clone());
        // The program decides now, so it accepts no failure that it learns of later.
        let left_out = outcomes.left_out();
        Ok(Call::new(async move {
            let expected = outcomes.begun() - left_out;
            let ended = turns.take(move |(part, _)| {
                let outcomes = outcomes.clone();
                async move {
                    for _ in 0..YIELDS_FOR_WRITES {
                        if outcomes.taken() == expected {
                            return end(part).await;
                        }
                        tokio::task::yield_now().await;
                    }
                    tracing::warn!(
                        txn = %part.id(),
                        "aborting, since a write was not awaited, or failed or was cancelled without its caller's knowing in time"
                    );
                    part.withhold_receipt();
                    end(part).await
                }
                .boxed()
            });
            ended.await
        }))
    }
}

#[pymethods]
impl Transaction {
    fn write(&self, write: &Bound<'_, PyAny>) -> Call {
        let outcome = self.outcomes.begin_write();
        let queued = addressed(write).and_then(|(stream, event)| {
            let outcome = outcome.clone();
            Ok(self.turns.get()?.take(move |(part, outputs)| {
                let (stream, event, outcome) = (stream.clone(), event.clone(), outcome.clone());
                async move { part.write_event(outputs.open(&stream).await?, &event).await }
                    .inspect_ok(move |()| outcome.on_written())
                    .boxed()
            }))
        });
        let answered = outcome.clone();
        Call::raising(async move { queued?.await.map(|()| answered.on_answered()).map_err(exception) })
            .when_told(move |told| outcome.on_told(told))
    }

    /// For a write whose failure the program has not seen after all.
    fn lose_write(&self) {
        self.outcomes.begin_write();
    }

    fn renew(&self, timeout: Number<f64>) -> PyResult<Call> {
        let (handle, timeout) = (self.handle.get()?.clone(), seconds(timeout)?);
        Ok(Call::new(async move { handle.renew(timeout).await }))
    }

    fn hand_in(&self) -> PyResult<Call> {
        self.finish(|part| part.hand_in().boxed())
    }

    fn commit(&self) -> PyResult<Call> {
        self.finish(|part| async { Ok(part.commit().await?.0) }.boxed())
    }

    fn abort(&self) -> PyResult<Call> {
        let in_turn = self.turns.get()?.take(|(part, _)| part.abort().boxed());
        let (mut handle, is_finishing) = (self.handle.get()?.handle(), self.is_finishing.load(Relaxed));
        Ok(Call::new(async move {
            tokio::select! {
                biased;
                aborted = in_turn => aborted,
                aborted = handle.abort(), if is_finishing => aborted,
            }
        }))
    }
}
