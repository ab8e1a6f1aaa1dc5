//! Readers. Nothing is read ahead on Python's side, so a position is exactly what Python has been given.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anabranch_model::Token;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::call::Call;
use crate::event::Event;
use crate::process::{Exclusive, Local, Process};

/// How long a loop over a backlog may keep other tasks waiting. A turn of the event loop costs as much as 20 events.
const LONGEST_TURN: Duration = Duration::from_micros(500);

#[pyclass(frozen, module = "anabranch._native")]
pub struct Reader {
    reader: Exclusive<anabranch_client::Reader>,
    /// When `buffered_event` is next to give none. It is locked only with the GIL held.
    turn_ends: Mutex<Option<Instant>>,
}

impl Reader {
    pub fn new(reader: anabranch_client::Reader) -> Self {
        Self { reader: Local::exclusive(reader), turn_ends: Mutex::default() }
    }

    fn turn_ends(&self) -> MutexGuard<'_, Option<Instant>> {
        self.turn_ends.lock().expect("nothing panics with this lock")
    }
}

#[pymethods]
impl Reader {
    /// The next event, if it is at hand and the caller's turn has not ended. It costs no `Call`.
    fn buffered_event(&self, py: Python<'_>) -> PyResult<Option<Event>> {
        let (reader, process) = (self.reader.get()?, Process::current(py)?);
        let (_entered, has_turn) = (process.runtime.enter(), Some(process.env.now()) < *self.turn_ends());
        let event = reader.try_lock().ok().filter(|_| has_turn).and_then(|mut it| it.buffered_event());
        Ok(event.map(Event::new))
    }

    /// It begins a turn.
    fn next_event(&self, py: Python<'_>) -> PyResult<Call> {
        *self.turn_ends() = Some(Process::current(py)?.env.now() + LONGEST_TURN);
        let reader = self.reader.get()?.clone();
        Call::restartable(move || {
            let turn = reader.clone().lock_owned();
            async move { Ok(turn.await.next_event().await?.map(Event::new)) }
        })
        .reading_from(&self.reader)
    }

    fn next_batch(&self) -> PyResult<Call> {
        let reader = self.reader.get()?.clone();
        Call::restartable(move || {
            let turn = reader.clone().lock_owned();
            async move { Ok(Event::all(turn.await.next_batch().await?.unwrap_or_default())) }
        })
        .reading_from(&self.reader)
    }

    fn position(&self) -> PyResult<String> {
        let in_use = |_| PyRuntimeError::new_err("another thread or task is reading; ask between reads");
        Ok(Token::from(self.reader.get()?.try_lock().map_err(in_use)?.position()).to_string())
    }
}
