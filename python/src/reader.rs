//! Readers. Nothing is read ahead on Python's side, so a position is exactly what Python has been given.
//!
//! A signal's handler can raise an exception just after a read has taken its events, and Python then drops the result.
//! So a read puts them in a list that its caller holds already, and the caller gives them back if it cannot return them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anabranch_client::StoredEvent;
use anabranch_model::Token;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::call::Call;
use crate::error::exception;
use crate::event::Event;
use crate::process::{Exclusive, Local, Process};

/// How long a loop over a backlog may keep other tasks waiting. A turn of the event loop costs as much as 20 events.
const LONGEST_TURN: Duration = Duration::from_micros(500);

#[pyclass(frozen, module = "anabranch._native")]
pub struct Reader {
    reader: Exclusive<anabranch_client::Reader>,
    /// When `buffered_event` is next to give none. It is locked only with the GIL held.
    turn_ends: Mutex<Option<Instant>>,
    /// Events that were given back after another thread had read on. They come first. It is locked likewise.
    given_back: Arc<Mutex<VecDeque<StoredEvent>>>,
}

impl Reader {
    pub fn new(reader: anabranch_client::Reader) -> Self {
        Self { reader: Local::exclusive(reader), turn_ends: Mutex::default(), given_back: Arc::default() }
    }
}

#[pymethods]
impl Reader {
    /// Takes the next event, if it is at hand and the caller's turn has not ended. It costs no `Call`.
    fn take_buffered(&self, taken: &Bound<'_, PyList>) -> PyResult<()> {
        let (reader, process) = (self.reader.get()?, Process::current(taken.py())?);
        let _entered = process.runtime.enter();
        let has_turn = Some(process.env.now()) < *lock(&self.turn_ends) && lock(&self.given_back).is_empty();
        let event = reader.try_lock().ok().filter(|_| has_turn).and_then(|mut it| it.buffered_event());
        event.map_or(Ok(()), |event| taken.append(Event::new(event)))
    }

    /// Takes the next event, or the next batch, or nothing at the end. It begins a turn.
    fn take(&self, taken: Bound<'_, PyList>, only_one: bool) -> PyResult<Call> {
        *lock(&self.turn_ends) = Some(Process::current(taken.py())?.env.now() + LONGEST_TURN);
        let shared = (self.reader.get()?.clone(), self.given_back.clone(), Arc::new(taken.unbind()));
        Call::restartable(move || {
            let (reader, given_back, taken) = shared.clone();
            async move {
                let first = lock(&given_back).pop_front();
                let events = match first {
                    Some(event) => Ok(vec![event]),
                    None if only_one => reader.lock().await.next_event().await.map(Vec::from_iter),
                    None => reader.lock().await.next_batch().await.map(Option::unwrap_or_default),
                };
                let events = Event::all(events.map_err(exception)?);
                Python::attach(|py| events.into_iter().try_for_each(|event| taken.bind(py).append(event)))
            }
        })
        .reading_from(&self.reader)
    }

    /// Has what one read took be read again.
    fn give_back(&self, py: Python<'_>, taken: Vec<PyRef<'_, Event>>) -> PyResult<()> {
        let Some(first) = taken.first() else { return Ok(()) };
        let _entered = Process::current(py)?.runtime.enter();
        if !self.reader.get()?.try_lock().is_ok_and(|mut reader| reader.unread(&first.stored)) {
            let mut given_back = lock(&self.given_back);
            taken.iter().rev().for_each(|event| given_back.push_front(event.stored.clone()));
        }
        Ok(())
    }

    fn position(&self) -> PyResult<String> {
        if !lock(&self.given_back).is_empty() {
            return Err(PyRuntimeError::new_err(
                "another thread has read past the events of an interrupted read; read those first",
            ));
        }
        let in_use = |_| PyRuntimeError::new_err("another thread or task is reading; ask between reads");
        Ok(Token::from(self.reader.get()?.try_lock().map_err(in_use)?.position()).to_string())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with this lock")
}
