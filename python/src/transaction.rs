//! One participant's part in a transaction, which commits only if every one of its writes has succeeded.
//!
//! A write may be run by a later call, and a commit may be asked for before a write has ended. So writes are counted when
//! they are called, and again when they succeed. No way of losing one, or its result, needs to be noticed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anabranch_client::{AbortReason, Client, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::prelude::*;

use crate::call::{Call, Told};
use crate::error::exception;
use crate::event::addressed;
use crate::number::{Number, seconds};
use crate::outputs::Outputs;
use crate::process::Local;
use crate::turns::Turns;

/// How often a commit makes way for tasks that are about to await its writes. Each wrapper, such as `wait_for`, can take a
/// turn of the event loop to start. It cannot wait for longer, since a write may never be awaited.
const YIELDS_FOR_WRITES: usize = 8;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Transaction {
    #[pyo3(get)]
    id: u64,
    turns: Local<Arc<Turns<(anabranch_client::Transaction, Outputs)>>>,
    writes: Arc<Writes>,
    /// For calls that must not wait for their turn, since a commit keeps that until every participant has handed in.
    handle: Local<Arc<anabranch_client::Transaction>>,
    is_finishing: AtomicBool,
}

#[derive(Default)]
struct Writes {
    called: AtomicU64,
    succeeded: AtomicU64,
    /// One has raised an exception, or been cancelled. A signal's handler can do that even to one that has succeeded.
    has_failed: AtomicBool,
}

impl Transaction {
    pub fn new(part: anabranch_client::Transaction, client: Client) -> Self {
        Self {
            id: part.id().0,
            handle: Local::new(Arc::new(part.handle())),
            is_finishing: AtomicBool::new(false),
            turns: Local::new(Turns::new((part, Outputs::new(client)))),
            writes: Arc::default(),
        }
    }

    /// Ends this part. It is queued only once it is waited for, so that no later call commits on its behalf.
    fn finish<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        &self,
        end: fn(&mut anabranch_client::Transaction) -> BoxFuture<'_, Result<T>>,
    ) -> PyResult<Call> {
        self.is_finishing.store(true, Relaxed);
        let (turns, writes) = (self.turns.get()?.clone(), self.writes.clone());
        Ok(Call::new(async move {
            let called = writes.called.load(Relaxed);
            let ended = turns.take(move |(part, _)| {
                let writes = writes.clone();
                async move {
                    for _ in 0..YIELDS_FOR_WRITES {
                        if writes.succeeded.load(Relaxed) == called && !writes.has_failed.load(Relaxed) {
                            return end(part).await;
                        }
                        tokio::task::yield_now().await;
                    }
                    part.withhold_receipt(AbortReason::WriteFailed);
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
        self.writes.called.fetch_add(1, Relaxed);
        let queued = addressed(write).and_then(|(stream, event)| {
            let writes = self.writes.clone();
            Ok(self.turns.get()?.take(move |(part, outputs)| {
                if writes.has_failed.load(Relaxed) {
                    part.withhold_receipt(AbortReason::WriteFailed);
                }
                let (stream, event) = (stream.clone(), event.clone());
                async move { part.append(outputs.open(&stream).await?, &event).await }.boxed()
            }))
        });
        let (writes, witness) = (self.writes.clone(), self.writes.clone());
        let written = async move {
            queued?.await.map_err(exception)?;
            writes.succeeded.fetch_add(1, Relaxed);
            Ok(())
        };
        Call::raising(written)
            .when_told(move |told| _ = witness.has_failed.fetch_or(told == Told::Failure, Relaxed))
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
