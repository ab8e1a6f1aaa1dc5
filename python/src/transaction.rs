//! One participant's part in a transaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anabranch_client::{Client, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::prelude::*;

use crate::call::Call;
use crate::error::exception;
use crate::event::addressed;
use crate::number::{Number, seconds};
use crate::outputs::Outputs;
use crate::process::Local;
use crate::turns::Turns;
use crate::write_outcomes::WriteOutcomes;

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
        let (turns, may_commit) = (self.turns.get()?.clone(), self.outcomes.begin_commit());
        Ok(Call::new(async move {
            let ended = turns.take(move |(part, _)| {
                if !may_commit() {
                    tracing::warn!(txn = %part.id(), "a write failed or was cancelled too late to be left out of its transaction");
                    part.withhold_receipt();
                }
                end(part)
            });
            ended.await
        }))
    }
}

#[pymethods]
impl Transaction {
    fn write(&self, write: &Bound<'_, PyAny>) -> Call {
        let caller = self.outcomes.begin_write();
        let queued = addressed(write).and_then(|(stream, event)| {
            let write = caller.write.clone();
            Ok(self.turns.get()?.take(move |(part, outputs)| {
                let (stream, event, write) = (stream.clone(), event.clone(), write.clone());
                async move { part.write_event(outputs.open(&stream).await?, &event).await }
                    .inspect(move |result| write.end(result.is_ok()))
                    .boxed()
            }))
        });
        Call::raising(async move { queued?.await.map(|()| caller.succeed()).map_err(exception) })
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
