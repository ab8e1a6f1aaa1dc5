//! One participant's part in a transaction.

use pyo3::prelude::*;

use crate::call::{Call, seconds};
use crate::event::{Draft, encode};
use crate::process::{Exclusive, Local};
use crate::stream::Stream;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Transaction {
    #[pyo3(get)]
    id: u64,
    part: Exclusive<anabranch_client::Transaction>,
}

impl Transaction {
    pub fn new(part: anabranch_client::Transaction) -> Self {
        Self { id: part.id().0, part: Local::exclusive(part) }
    }
}

#[pymethods]
impl Transaction {
    fn write(&self, stream: &Stream, event: Draft) -> PyResult<Call> {
        let (part, stream, event) = (self.part.get()?.clone(), stream.get()?, encode(event)?);
        Call::new(async move { part.lock().await.write_event(&stream, &event).await }).writing_to(&self.part)
    }

    fn renew(&self, timeout: f64) -> PyResult<Call> {
        let (part, timeout) = (self.part.get()?.clone(), seconds(timeout)?);
        Call::new(async move { part.lock().await.renew(timeout).await }).writing_to(&self.part)
    }

    fn hand_in(&self) -> PyResult<Call> {
        let part = self.part.get()?.clone();
        Call::new(async move { part.lock().await.hand_in().await }).writing_to(&self.part)
    }

    fn commit(&self) -> PyResult<Call> {
        let part = self.part.get()?.clone();
        Call::new(async move { Ok(part.lock().await.commit().await?.0) }).writing_to(&self.part)
    }

    fn abort(&self) -> PyResult<Call> {
        let part = self.part.get()?.clone();
        Call::new(async move { part.lock().await.abort().await }).writing_to(&self.part)
    }
}
