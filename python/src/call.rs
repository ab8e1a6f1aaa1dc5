//! A request under way.
//!
//! The thread that asked polls it, and releases the GIL only to sleep. So a request that need not wait costs no
//! thread switch, no other thread ever needs the GIL, and cancelling is just dropping the future: whatever is safe to
//! cancel in Rust is safe to interrupt in Python.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use anabranch_client::Result;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyRuntimeError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;

use crate::bell::Bell;
use crate::error::exception;
use crate::process::{Local, Process};

/// Signals do not wake a parked thread, so it looks for them this often.
const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(100);

type Outcome = PyResult<Py<PyAny>>;
type Work = Box<dyn FnMut(Python<'_>, &mut Context<'_>) -> Poll<Outcome> + Send>;

thread_local! {
    static UNPARK: Waker = Arc::new(Unpark(thread::current())).into();
}

#[pyclass(frozen, generic, module = "anabranch._native")]
pub struct Call(Local<Mutex<Option<Work>>>);

impl Call {
    pub fn new<T: for<'py> IntoPyObject<'py>>(
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Self {
        let mut future = Box::pin(future);
        let work: Work = Box::new(move |py, context| {
            future.as_mut().poll(context).map(|result| result.map_err(exception)?.into_py_any(py))
        });
        Self(Local::new(Mutex::new(Some(work))))
    }

    fn work(&self) -> PyResult<MutexGuard<'_, Option<Work>>> {
        self.0.get()?.try_lock().map_err(|_| PyRuntimeError::new_err("this call is in use"))
    }

    fn step(&self, py: Python<'_>, waker: &Waker) -> PyResult<Option<Py<PyAny>>> {
        let _entered = Process::current(py)?.runtime.enter();
        let mut work = self.work()?;
        let poll = work.as_mut().ok_or_else(|| PyRuntimeError::new_err("this call has ended"))?;
        let Poll::Ready(outcome) = poll(py, &mut Context::from_waker(waker)) else { return Ok(None) };
        *work = None;
        outcome.map(Some)
    }

    fn block(&self, py: Python<'_>, timeout: Option<Duration>) -> Outcome {
        let env = &Process::current(py)?.env;
        let deadline = timeout.and_then(|timeout| env.now().checked_add(timeout));
        loop {
            if let Some(value) = UNPARK.with(|waker| self.step(py, waker))? {
                return Ok(value);
            }
            let left = deadline.map_or(Duration::MAX, |deadline| deadline.duration_since(env.now()));
            if left.is_zero() {
                return Err(PyTimeoutError::new_err(()));
            }
            py.detach(|| thread::park_timeout(left.min(CHECK_SIGNALS_EVERY)));
            py.check_signals()?;
        }
    }
}

#[pymethods]
impl Call {
    /// Blocks until the result comes. A timeout, or an exception from a signal handler, cancels the call.
    #[pyo3(signature = (timeout=None))]
    fn wait(&self, py: Python<'_>, timeout: Option<f64>) -> Outcome {
        self.block(py, timeout.map(seconds).transpose()?).inspect_err(|_| self.cancel())
    }

    /// Gives the result in a tuple if it has come. Otherwise `bell` rings with `ticket` when it is worth asking again.
    fn poll(&self, py: Python<'_>, bell: &Bell, ticket: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        Ok(self.step(py, &bell.waker(ticket))?.map(|value| (value,)))
    }

    fn cancel(&self) {
        if let Ok(mut work) = self.work() {
            *work = None;
        }
    }
}

pub fn seconds(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("{seconds} is not a span of time in seconds")))
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
