//! Writers, and their acknowledgements.

use std::sync::{Mutex, OnceLock};

use anabranch_client::{Sequence, WriteCounts};
use anabranch_model::GenerationInStream;
use futures::FutureExt;
use futures::future::Shared;
use pyo3::prelude::*;

use crate::call::Call;
use crate::error::write_exception;
use crate::event::{Draft, encode};
use crate::number::Number;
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
    /// Writes only if that needs no wait. This is the usual case, and it costs no `Call`.
    fn try_write(&self, event: Draft) -> PyResult<Option<Ack>> {
        let Ok(mut writer) = self.0.get()?.try_lock() else { return Ok(None) };
        let accepted = writer.write_event(encode(event)?).now_or_never();
        Ok(accepted.transpose().map_err(|error| write_exception(error, writer.has_stopped()))?.map(Ack::new))
    }

    fn write(&self, event: Draft) -> PyResult<Call> {
        let (writer, event) = (self.0.get()?.clone(), encode(event)?);
        Call::raising(async move {
            let mut writer = writer.lock().await;
            let accepted = writer.write_event(event).await;
            accepted.map(Ack::new).map_err(|error| write_exception(error, writer.has_stopped()))
        })
        .writing_to(&self.0)
    }

    fn flush(&self) -> PyResult<Call> {
        let writer = self.0.get()?.clone();
        Call::new(async move { writer.lock().await.flush().await }).writing_to(&self.0)
    }
}

#[pyclass(frozen, module = "anabranch._native")]
pub struct NamedWriter(Exclusive<anabranch_client::NamedWriter>, GenerationInStream);

impl NamedWriter {
    pub fn new(generation: GenerationInStream, writer: anabranch_client::NamedWriter) -> Self {
        Self(Local::exclusive(writer), generation)
    }
}

#[pymethods]
impl NamedWriter {
    fn generation(&self) -> String {
        self.1.to_string()
    }

    fn write(&self, sequence: Number<u64>, event: Draft) -> PyResult<Call> {
        let (writer, sequence, event) = (self.0.get()?.clone(), Sequence(sequence.0), encode(event)?);
        Call::raising(async move {
            let mut writer = writer.lock().await;
            let accepted = writer.write_event(sequence, event).await;
            accepted.map(Ack::new).map_err(|error| write_exception(error, writer.has_stopped()))
        })
        .writing_to(&self.0)
    }

    fn flush(&self) -> PyResult<Call> {
        let writer = self.0.get()?.clone();
        Call::new(async move { writer.lock().await.flush().await }).writing_to(&self.0)
    }

    fn counts(&self) -> PyResult<Call> {
        let writer = self.0.get()?.clone();
        Call::new(async move {
            let writer = writer.lock().await;
            // Answers may come in between, and then an event must not be in two of the numbers, or in none.
            loop {
                let (counts @ WriteCounts { stored, skipped }, uncounted) =
                    (writer.counts(), writer.uncounted());
                if counts == writer.counts() {
                    return Ok((stored, skipped, uncounted));
                }
            }
        })
        .writing_to(&self.0)
    }
}

/// Few are ever waited for. One that is becomes shared, so that it can be waited for again after a timeout.
#[pyclass(frozen, module = "anabranch._native")]
pub struct Ack {
    unasked: Local<Mutex<Option<anabranch_client::Ack>>>,
    shared: Local<OnceLock<Shared<anabranch_client::Ack>>>,
}

impl Ack {
    fn new(ack: anabranch_client::Ack) -> Self {
        Self { unasked: Local::new(Mutex::new(Some(ack))), shared: Local::new(OnceLock::new()) }
    }
}

#[pymethods]
impl Ack {
    fn saved(&self) -> PyResult<Call> {
        let mut unasked = self.unasked.get()?.lock().expect("nothing panics with this lock");
        let share = || unasked.take().expect("it is shared only once").shared();
        Ok(Call::new(self.shared.get()?.get_or_init(share).clone()))
    }
}
