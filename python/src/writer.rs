//! Writers, and their acknowledgements.

use anabranch_client::Sequence;
use futures::FutureExt;
use futures::future::Shared;
use pyo3::prelude::*;

use crate::call::Call;
use crate::event::encode;
use crate::process::{Exclusive, Local};

#[pyclass(frozen, module = "anabranch._native")]
pub struct Writer(Exclusive<anabranch_client::Writer>);

impl Writer {
    pub fn new(writer: anabranch_client::Writer) -> Self {
        Self(Local::exclusive(writer))
    }
}

#[pymethods]
impl Writer {
    fn write(&self, key: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (writer, event) = (self.0.get()?.clone(), encode(key, data)?);
        Ok(Call::new(async move { writer.lock().await.write_event(event).await.map(Ack::new) }))
    }

    fn flush(&self) -> PyResult<Call> {
        let writer = self.0.get()?.clone();
        Ok(Call::new(async move { writer.lock().await.flush().await }))
    }
}

#[pyclass(frozen, module = "anabranch._native")]
pub struct NamedWriter(Exclusive<anabranch_client::NamedWriter>);

impl NamedWriter {
    pub fn new(writer: anabranch_client::NamedWriter) -> Self {
        Self(Local::exclusive(writer))
    }
}

#[pymethods]
impl NamedWriter {
    fn write(&self, sequence: u64, key: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (writer, sequence, event) = (self.0.get()?.clone(), Sequence(sequence), encode(key, data)?);
        Ok(Call::new(async move { writer.lock().await.write_event(sequence, event).await.map(Ack::new) }))
    }

    fn flush(&self) -> PyResult<Call> {
        let writer = self.0.get()?.clone();
        Ok(Call::new(async move { writer.lock().await.flush().await }))
    }
}

/// Shared, so that it can be waited for again after a timeout.
#[pyclass(frozen, module = "anabranch._native")]
pub struct Ack(Local<Shared<anabranch_client::Ack>>);

impl Ack {
    fn new(ack: anabranch_client::Ack) -> Self {
        Self(Local::new(ack.shared()))
    }
}

#[pymethods]
impl Ack {
    fn saved(&self) -> PyResult<Call> {
        Ok(Call::new(self.0.get()?.clone()))
    }
}
