//! A batch's view of its worker's keyed state.
//!
//! The worker lends its state to each batch, and takes it back before the next. So no call here waits for the worker,
//! even while another task or thread is in a write, and a batch that is over can change nothing.

use std::sync::{Arc, Mutex, MutexGuard};

use anabranch_client::{Error, LentState, Result};
use pyo3::prelude::*;

use crate::call::seconds;
use crate::error::exception;
use crate::event::{bytes, since_1970, timestamp};
use crate::process::Local;

#[derive(Clone, Default)]
pub struct Loan(Arc<Mutex<Option<LentState>>>);

impl Loan {
    pub fn new(state: LentState) -> Self {
        Self(Arc::new(Mutex::new(Some(state))))
    }

    pub fn lock(&self) -> MutexGuard<'_, Option<LentState>> {
        self.0.lock().expect("nothing panics with this lock")
    }

    pub fn with<T>(&self, action: impl FnOnce(&mut LentState) -> Result<T>) -> Result<T> {
        let is_over = || Error::Invalid("the stage has moved on from this batch; use the present one".into());
        action(self.lock().as_mut().ok_or_else(is_over)?)
    }
}

#[pyclass(frozen, module = "anabranch._native")]
pub struct State(Local<Loan>);

impl State {
    pub fn new(loan: Loan) -> Self {
        Self(Local::new(loan))
    }

    fn with<T>(&self, action: impl FnOnce(anabranch_client::State) -> Result<T>) -> PyResult<T> {
        self.0.get()?.with(|lent| action(lent.state())).map_err(exception)
    }
}

#[pymethods]
impl State {
    fn get(&self, key: &Bound<'_, PyAny>) -> PyResult<Option<Vec<u8>>> {
        let key = bytes(key)?;
        self.with(|mut state| state.get(key))
    }

    fn put(&self, key: &Bound<'_, PyAny>, value: &Bound<'_, PyAny>, ttl: Option<f64>) -> PyResult<()> {
        let (key, value, ttl) = (bytes(key)?, bytes(value)?, ttl.map(seconds).transpose()?);
        self.with(|mut state| match ttl {
            Some(ttl) => state.put_with_ttl(key, value, ttl),
            None => state.put(key, value),
        })
    }

    fn delete(&self, key: &Bound<'_, PyAny>) -> PyResult<()> {
        let key = bytes(key)?;
        self.with(|mut state| state.delete(key))
    }

    fn set_timer(&self, key: &Bound<'_, PyAny>, time: f64) -> PyResult<()> {
        let (key, time) = (bytes(key)?, timestamp(time)?);
        self.with(|mut state| state.set_timer(key, time))
    }

    fn cancel_timer(&self, key: &Bound<'_, PyAny>, time: f64) -> PyResult<()> {
        let (key, time) = (bytes(key)?, timestamp(time)?);
        self.with(|mut state| state.cancel_timer(key, time))
    }

    fn next_after(&self, key: Option<&[u8]>) -> PyResult<Option<(Vec<u8>, Vec<u8>)>> {
        self.with(|mut state| state.next_after(key))
    }

    fn now(&self) -> PyResult<f64> {
        self.with(|mut state| Ok(since_1970(state.now())))
    }
}
