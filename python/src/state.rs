//! A batch's view of its worker's keyed state.
//!
//! The worker lends its state to each batch, and takes it back before the next. So no call here waits for the worker,
//! even while another task or thread is in a write, and a batch that is over can change nothing.

use anabranch_client::Result;
use pyo3::prelude::*;

use crate::error::exception;
use crate::event::{bytes, since_1970};
use crate::number::{any_timestamp, seconds, timestamp};
use crate::process::Local;
use crate::scope::{Access, Owner, Scope, Ticket};

type Any<'a, 'py> = &'a Bound<'py, PyAny>;

/// Each call takes the dead-letter block that it is made in, if any.
#[pyclass(frozen, module = "anabranch._native")]
pub struct State {
    scope: Local<Scope>,
    batch: Ticket,
}

impl State {
    pub fn new(scope: Scope, batch: Ticket) -> Self {
        Self { scope: Local::new(scope), batch }
    }

    /// A change counts as unfinished unless it succeeds, even if it is only its arguments that are wrong.
    fn call<A, T>(
        &self,
        block: Option<Ticket>,
        is_change: bool,
        arguments: impl FnOnce() -> PyResult<A>,
        action: impl FnOnce(&mut anabranch_client::State, A) -> Result<T>,
    ) -> PyResult<T> {
        let arguments = arguments();
        let access = if is_change { Access::Output } else { Access::Other };
        self.scope.get()?.admit(Owner { batch: self.batch, block }, access, |batch| {
            let result = arguments.and_then(|arguments| {
                let result = action(&mut batch.state.state(), arguments);
                result.inspect_err(|error| batch.on_error(error)).map_err(exception)
            });
            batch.unfinished_changes += u64::from(is_change && result.is_err());
            Ok(result)
        })?
    }
}

#[pymethods]
impl State {
    /// `is_change` says that this is the first step of one.
    fn get(&self, block: Option<Ticket>, key: Any, is_change: bool) -> PyResult<Option<Vec<u8>>> {
        self.call(block, is_change, || bytes(key), |state, key| state.get(key))
    }

    fn put(&self, block: Option<Ticket>, key: Any, value: Any, ttl: Option<Any>) -> PyResult<()> {
        let arguments =
            || Ok((bytes(key)?, bytes(value)?, ttl.map(|it| seconds(it.extract()?)).transpose()?));
        self.call(block, true, arguments, |state, (key, value, ttl)| match ttl {
            Some(ttl) => state.put_with_ttl(key, value, ttl),
            None => state.put(key, value),
        })
    }

    fn delete(&self, block: Option<Ticket>, key: Any) -> PyResult<()> {
        self.call(block, true, || bytes(key), |state, key| state.delete(key))
    }

    fn set_timer(&self, block: Option<Ticket>, key: Any, time: Any) -> PyResult<()> {
        let arguments = || Ok((bytes(key)?, timestamp(time.extract()?)?));
        self.call(block, true, arguments, |state, (key, time)| state.set_timer(key, time))
    }

    fn cancel_timer(&self, block: Option<Ticket>, key: Any, time: Any) -> PyResult<()> {
        let arguments = || Ok((bytes(key)?, any_timestamp(time.extract()?)?));
        self.call(block, true, arguments, |state, (key, time)| state.cancel_timer(key, time))
    }

    fn next_after(&self, block: Option<Ticket>, key: Option<&[u8]>) -> PyResult<Option<(Vec<u8>, Vec<u8>)>> {
        self.call(block, false, || Ok(key), |state, key| state.next_after(key))
    }

    fn now(&self, block: Option<Ticket>) -> PyResult<f64> {
        self.call(block, false, || Ok(()), |state, ()| Ok(since_1970(state.now())))
    }
}
