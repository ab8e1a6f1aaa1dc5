//! A stage's worker. It commits only inside `next_batch`, so never while Python is part-way through a batch.

use anabranch_client::{Error, Result};
use pyo3::prelude::*;
use tokio::sync::{oneshot, watch};

use crate::call::Call;
use crate::event::{Event, encode};
use crate::process::{Exclusive, Local, Process};
use crate::stream::Stream;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Worker {
    /// `None` once it has left its group.
    worker: Exclusive<Option<anabranch_client::Worker>>,
    stopping: Local<watch::Sender<bool>>,
}

impl Worker {
    pub fn new(worker: anabranch_client::Worker) -> Self {
        Self { worker: Local::exclusive(Some(worker)), stopping: Local::new(watch::Sender::new(false)) }
    }
}

#[pymethods]
impl Worker {
    /// After `stop`, this commits, leaves the group, and gives no events.
    fn next_batch(&self) -> PyResult<Call> {
        let (worker, stopping) = (self.worker.get()?.clone(), self.stopping.get()?.clone());
        Call::new(async move {
            let (mut worker, mut stopping) = (worker.lock().await, stopping.subscribe());
            present(worker.as_mut())?.finish_batch();
            let next_batch = present(worker.as_mut())?.next_batch();
            tokio::select! {
                biased;
                _ = stopping.wait_for(|&stopping| stopping) => {}
                events = next_batch => return events.map(|batch| batch.into_iter().map(Event::new).collect()),
            }
            present(worker.take())?.leave().await?;
            Ok(Vec::new())
        })
        .reading_from(&self.worker)
    }

    fn write(&self, stream: &Stream, key: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (worker, stream, event) = (self.worker.get()?.clone(), stream.get()?, encode(key, data)?);
        Call::new(async move { present(worker.lock().await.as_mut())?.write_event(&stream, &event).await })
            .writing_to(&self.worker)
    }

    fn stop(&self) -> PyResult<()> {
        self.stopping.get()?.send_replace(true);
        Ok(())
    }

    /// Gives up all that is uncommitted, and leaves the group. That goes on even if the call is cancelled, as it is when
    /// an event loop ends.
    fn give_up(&self, py: Python<'_>) -> PyResult<Call> {
        let (worker, process) = (self.worker.get()?.clone(), Process::current(py)?);
        let (leaving, (done, is_done)) = (process.leaving.subscribe(), oneshot::channel());
        let leave = async move {
            if let Some(mut worker) = worker.lock().await.take() {
                // Whatever the store answers, this rewinds the worker, so leaving finds nothing to commit.
                _ = worker.abort().await;
                _ = worker.leave().await;
            }
            drop(leaving);
            _ = done.send(());
        };
        let _entered = process.runtime.enter();
        process.env.spawn(leave).detach();
        Ok(Call::new(async move { Ok(is_done.await.is_ok()) }))
    }
}

/// Ends when no worker is still leaving its group.
#[pyfunction]
pub fn workers_left(py: Python<'_>) -> PyResult<Call> {
    let leaving = Process::current(py)?.leaving.clone();
    Ok(Call::new(async move {
        leaving.closed().await;
        Ok(())
    }))
}

fn present<T>(worker: Option<T>) -> Result<T> {
    worker.ok_or_else(|| Error::Invalid("this worker has left its stage".into()))
}
