//! Readers. Nothing is read ahead on Python's side, so a position is exactly what Python has been given.

use anabranch_model::Token;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::call::Call;
use crate::event::Event;
use crate::process::{Exclusive, Local};

#[pyclass(frozen, module = "anabranch._native")]
pub struct Reader(Exclusive<anabranch_client::Reader>);

impl Reader {
    pub fn new(reader: anabranch_client::Reader) -> Self {
        Self(Local::exclusive(reader))
    }
}

#[pymethods]
impl Reader {
    fn next_event(&self) -> PyResult<Call> {
        let reader = self.0.get()?.clone();
        Call::restartable(move || {
            let turn = reader.clone().lock_owned();
            async move { Ok(turn.await.next_event().await?.map(Event::new)) }
        })
        .reading_from(&self.0)
    }

    fn next_batch(&self) -> PyResult<Call> {
        let reader = self.0.get()?.clone();
        Call::restartable(move || {
            let turn = reader.clone().lock_owned();
            async move { Ok(Event::all(turn.await.next_batch().await?.unwrap_or_default())) }
        })
        .reading_from(&self.0)
    }

    fn position(&self) -> PyResult<String> {
        let in_use = |_| PyRuntimeError::new_err("another thread or task is reading; ask between reads");
        Ok(Token::from(self.0.get()?.try_lock().map_err(in_use)?.position()).to_string())
    }
}
