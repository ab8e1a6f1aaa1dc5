//! One participant's part in a transaction.

use std::sync::Arc;

use anabranch_client::Client;
use futures::FutureExt;
use pyo3::prelude::*;

use crate::call::{Call, seconds};
use crate::event::addressed;
use crate::outputs::Outputs;
use crate::process::Local;
use crate::turns::Turns;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Transaction {
    #[pyo3(get)]
    id: u64,
    turns: Local<Arc<Turns<(anabranch_client::Transaction, Outputs)>>>,
}

impl Transaction {
    pub fn new(part: anabranch_client::Transaction, client: Client) -> Self {
        Self { id: part.id().0, turns: Local::new(Turns::new((part, Outputs::new(client)))) }
    }
}

#[pymethods]
impl Transaction {
    fn write(&self, write: &Bound<'_, PyAny>) -> Call {
        Call::or_failure(|| {
            let (turns, (stream, event)) = (self.turns.get()?, addressed(write)?);
            Ok(Call::new(turns.take(move |(part, outputs)| {
                let (stream, event) = (stream.clone(), event.clone());
                async move { part.write_event(outputs.open(&stream).await?, &event).await }.boxed()
            })))
        })
    }

    fn renew(&self, timeout: f64) -> PyResult<Call> {
        let timeout = seconds(timeout)?;
        Ok(Call::new(self.turns.get()?.take(move |(part, _)| part.renew(timeout).boxed())))
    }

    fn hand_in(&self) -> PyResult<Call> {
        Ok(Call::new(self.turns.get()?.take(|(part, _)| part.hand_in().boxed())))
    }

    fn commit(&self) -> PyResult<Call> {
        Ok(Call::new(self.turns.get()?.take(|(part, _)| async { Ok(part.commit().await?.0) }.boxed())))
    }

    fn abort(&self) -> PyResult<Call> {
        Ok(Call::new(self.turns.get()?.take(|(part, _)| part.abort().boxed())))
    }
}
