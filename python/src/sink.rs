//! A worker whose positions are kept in the user's own database.

use anabranch_client::{Error, Result, SinkBatch};
use pyo3::prelude::*;
use tokio::sync::watch;

use crate::call::Call;
use crate::event::Event;
use crate::number::Number;
use crate::process::{Exclusive, Local};
use crate::stream::GivenStart;

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct SinkArguments {
    pub slots: Number<u32>,
    pub start: Option<GivenStart>,
    pub name: Option<String>,
    pub max_batch_events: Number<usize>,
    pub member_timeout: Number<f64>,
    pub batch_timeout: Option<Number<f64>>,
}

#[pyclass(frozen, module = "anabranch._native")]
pub struct Sink {
    /// `None` once it has left its group.
    sink: Exclusive<Option<anabranch_client::Sink>>,
    stopping: Local<watch::Sender<bool>>,
}

impl Sink {
    pub fn new(sink: anabranch_client::Sink) -> Self {
        Self { sink: Local::exclusive(Some(sink)), stopping: Local::new(watch::Sender::new(false)) }
    }
}

#[pymethods]
impl Sink {
    /// After `stop`, it gives no slots.
    fn ready(&self) -> PyResult<Call> {
        let (sink, stopping) = (self.sink.get()?.clone(), self.stopping.get()?.clone());
        Call::new(async move {
            let (mut sink, mut stopping) = (sink.lock().await, stopping.subscribe());
            let ready = present(sink.as_mut())?.ready();
            tokio::select! {
                biased;
                _ = stopping.wait_for(|&stopping| stopping) => Ok(Vec::new()),
                slots = ready => slots,
            }
        })
        .reading_from(&self.sink)
    }

    fn advance(&self, stored: Vec<String>) -> PyResult<Call> {
        let sink = self.sink.get()?.clone();
        Call::new(async move {
            let SinkBatch { events, positions } = present(sink.lock().await.as_mut())?.advance(&stored)?;
            Ok((Vec::from_iter(events.into_iter().map(Event::new)), positions))
        })
        .reading_from(&self.sink)
    }

    fn stop(&self) -> PyResult<()> {
        self.stopping.get()?.send_replace(true);
        Ok(())
    }

    fn leave(&self) -> PyResult<Call> {
        let sink = self.sink.get()?.clone();
        Call::new(async move { present(sink.lock().await.take())?.leave().await }).writing_to(&self.sink)
    }
}

fn present<T>(sink: Option<T>) -> Result<T> {
    sink.ok_or_else(|| Error::Invalid("this worker has left its sink".into()))
}
