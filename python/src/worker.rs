//! A stage's worker. It commits only inside `next_batch`, so never while Python is part-way through a batch.

use anabranch_client::{Error, Result};
use pyo3::prelude::*;
use tokio::sync::watch;

use crate::call::Call;
use crate::event::{Event, encode};
use crate::process::{Exclusive, Local};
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
        Ok(Call::new(async move {
            let (mut worker, mut stopping) = (worker.lock().await, stopping.subscribe());
            let next_batch = present(worker.as_mut())?.next_batch();
            tokio::select! {
                biased;
                _ = stopping.wait_for(|&stopping| stopping) => {}
                events = next_batch => return events.map(|batch| batch.into_iter().map(Event::new).collect()),
            }
            let mut worker = present(worker.take())?;
            worker.finish_batch();
            worker.leave().await?;
            Ok(Vec::new())
        }))
    }

    fn write(&self, stream: &Stream, key: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (worker, stream, event) = (self.worker.get()?.clone(), stream.get()?, encode(key, data)?);
        Ok(Call::new(
            async move { present(worker.lock().await.as_mut())?.write_event(&stream, &event).await },
        ))
    }

    fn stop(&self) -> PyResult<()> {
        self.stopping.get()?.send_replace(true);
        Ok(())
    }

    /// Gives up all that is uncommitted, and leaves the group.
    fn give_up(&self) -> PyResult<Call> {
        let worker = self.worker.get()?.clone();
        Ok(Call::new(async move {
            let Some(mut worker) = worker.lock().await.take() else { return Ok(()) };
            // Whatever the store answers, this rewinds the worker, so leaving finds nothing to commit.
            _ = worker.abort().await;
            worker.leave().await
        }))
    }
}

fn present<T>(worker: Option<T>) -> Result<T> {
    worker.ok_or_else(|| Error::Invalid("this worker has left its stage".into()))
}
