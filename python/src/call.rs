//! A request under way.
//!
//! The thread that asked polls it, and releases the GIL only to sleep. So a request that need not wait costs no
//! thread switch, no other thread ever needs the GIL, and cancelling is just dropping the future: whatever is safe to
//! cancel in Rust is safe to interrupt in Python.
//!
//! A signal handler runs inside the wait of the call that it interrupts, and that call may hold something which the
//! handler wants too: the turn at an object, or room in the client's buffer. The handler may also wait for another thread
//! that wants it. So while a handler runs, every wait in the process polls the interrupted call as well. A read is not
//! polled, since its events would be lost if the handler raised an exception. It gives up its turn, and begins again later.

use std::sync::TryLockError::WouldBlock;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread, ThreadId};
use std::time::Duration;

use anabranch_client::Result;
use futures::TryFutureExt;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyException, PyRuntimeError};
use pyo3::prelude::*;

use crate::bell::Bell;
use crate::error::{_CallCancelledError, WaitTimeoutError, exception};
use crate::number::{Number, seconds};
use crate::process::{Exclusive, Local, Process};
use crate::unanswered::{Awaited, Wait, lookup};

/// Signals do not wake a parked thread, so it looks for them this often.
const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(100);

type Outcome = PyResult<Py<PyAny>>;
type Work = Box<dyn FnMut(Python<'_>, &mut Context<'_>) -> Poll<Outcome> + Send>;

thread_local! {
    static UNPARK: Waker = Arc::new(Unpark(thread::current())).into();
}

/// The calls inside whose waits signal handlers are running, each with its thread.
fn interrupted(_: Python<'_>) -> MutexGuard<'static, Vec<(ThreadId, Py<Call>)>> {
    /// Locked only with the GIL held, and so never during a fork.
    static INTERRUPTED: Mutex<Vec<(ThreadId, Py<Call>)>> = Mutex::new(Vec::new());
    INTERRUPTED.lock().expect("nothing panics with this lock")
}

#[pyclass(frozen, generic, module = "anabranch._native")]
pub struct Call {
    work: Local<Mutex<Option<Work>>>,
    turn: Option<Turn>,
    /// Makes the work afresh.
    restart: Option<Local<Box<dyn Fn() -> Work + Send + Sync>>>,
    witness: Option<Local<Mutex<Option<Witness>>>>,
    /// From the first poll that found no result.
    wait: Local<Mutex<Option<Wait>>>,
    waits_for_cluster: bool,
}

/// What the program has been told of a call, or has decided by cancelling it.
#[derive(Clone, Copy, PartialEq)]
pub enum Told {
    Success,
    Failure,
}

type Witness = Box<dyn FnOnce(Told) + Send>;

/// The object at which a call takes its turn.
#[derive(Clone, Copy, PartialEq)]
struct Turn {
    address: usize,
    /// Whether the call's result would be lost if a handler got it, and then raised an exception.
    takes_events: bool,
}

fn work_of<T: for<'py> IntoPyObject<'py>>(
    future: impl Future<Output = PyResult<T>> + Send + 'static,
) -> Work {
    let mut future = Box::pin(future);
    Box::new(move |py, context| future.as_mut().poll(context).map(|result| result?.into_py_any(py)))
}

impl Call {
    pub fn new<T: for<'py> IntoPyObject<'py>>(
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Self {
        Self::raising(future.map_err(exception))
    }

    pub fn raising<T: for<'py> IntoPyObject<'py>>(
        future: impl Future<Output = PyResult<T>> + Send + 'static,
    ) -> Self {
        let work = Local::new(Mutex::new(Some(work_of(future))));
        Self {
            work,
            turn: None,
            restart: None,
            witness: None,
            wait: Local::new(Mutex::default()),
            waits_for_cluster: true,
        }
    }

    /// For a call that changes nothing, and so may go on after it is cancelled.
    pub fn lookup<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        py: Python<'_>,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> PyResult<Self> {
        Ok(Self::new(lookup(Process::current(py)?, future)))
    }

    /// For a call whose wait is no sign of an outage.
    pub fn unwatched(self) -> Self {
        Self { waits_for_cluster: false, ..self }
    }

    /// For a call that is made before it is awaited. A refusal is raised by the await, as any other error is.
    pub fn or_failure(make: impl FnOnce() -> PyResult<Self>) -> Self {
        make().unwrap_or_else(|error| Self::raising(async { Err::<(), _>(error) }))
    }

    /// For a future that loses nothing if it is dropped at any point, and is then made again.
    pub fn restartable<T: for<'py> IntoPyObject<'py>, F: Future<Output = PyResult<T>> + Send + 'static>(
        start: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        let first = Self::raising(start());
        Self { restart: Some(Local::new(Box::new(move || work_of(start())))), ..first }
    }

    /// `tell` is not called if the program may know nothing, as of a call that it drops.
    pub fn when_told(self, tell: impl FnOnce(Told) + Send + 'static) -> Self {
        Self { witness: Some(Local::new(Mutex::new(Some(Box::new(tell))))), ..self }
    }

    fn witness(&self) -> Option<MutexGuard<'_, Option<Witness>>> {
        Some(self.witness.as_ref()?.get().ok()?.lock().expect("nothing panics with this lock"))
    }

    fn tell(&self, told: Told) {
        if let Some(witness) = self.witness().and_then(|mut it| it.take()) {
            witness(told);
        }
    }

    /// For a call that needs `object` to itself.
    pub fn writing_to<T>(self, object: &Exclusive<T>) -> PyResult<Self> {
        Ok(self.at(object.get()?, false))
    }

    /// As [`Call::writing_to`], for one that takes events from it.
    pub fn reading_from<T>(self, object: &Exclusive<T>) -> PyResult<Self> {
        Ok(self.at(object.get()?, true))
    }

    pub fn at<T>(self, object: &Arc<T>, takes_events: bool) -> Self {
        Self { turn: Some(Turn { address: Arc::as_ptr(object).addr(), takes_events }), ..self }
    }

    fn work(&self) -> PyResult<MutexGuard<'_, Option<Work>>> {
        self.work.get()?.try_lock().map_err(|_| PyRuntimeError::new_err("this call is in use"))
    }

    fn ongoing_wait(&self) -> PyResult<MutexGuard<'_, Option<Wait>>> {
        Ok(self.wait.get()?.lock().expect("nothing panics with this lock"))
    }

    /// `None` for a stage's or a sink's wait for its next batch, which is no block's work.
    fn awaited(&self) -> Option<Awaited> {
        match self.turn {
            Some(Turn { takes_events: true, .. }) => self.restart.as_ref().map(|_| Awaited::Events),
            _ => self.waits_for_cluster.then_some(Awaited::Answer),
        }
    }

    fn step(&self, py: Python<'_>, waker: &Waker) -> PyResult<Option<Py<PyAny>>> {
        let process = Process::current(py)?;
        let _entered = process.runtime.enter();
        let mut work = self.work()?;
        let poll = work.as_mut().ok_or_else(|| PyRuntimeError::new_err("this call has ended"))?;
        let Poll::Ready(outcome) = poll(py, &mut Context::from_waker(waker)) else {
            if let Some(awaited) = self.awaited() {
                self.ongoing_wait()?.get_or_insert_with(|| Wait::begin(process, awaited));
            }
            return Ok(None);
        };
        *work = None;
        self.ongoing_wait()?.take().into_iter().for_each(Wait::answered);
        outcome.map(Some)
    }

    /// Polls the interrupted calls, which this one may be waiting for. Each keeps its outcome for its own caller.
    fn help_interrupted(&self, py: Python<'_>, waker: &Waker) -> PyResult<()> {
        let calls =
            Vec::from_iter(interrupted(py).iter().map(|(thread, call)| (*thread, call.clone_ref(py))));
        for (thread, call) in calls.iter().map(|(thread, call)| (*thread, call.get())) {
            if let Some(turn) = call.turn.filter(|turn| turn.takes_events) {
                if self.turn.is_none_or(|own| own.address != turn.address) {
                    continue;
                }
                if thread == thread::current().id() {
                    return Err(PyRuntimeError::new_err(
                        "a signal handler cannot use what it interrupted in a read",
                    ));
                }
                call.give_up_turn();
                continue;
            }
            // It was made before a fork, or is being polled already.
            if call.work().is_err() {
                continue;
            }
            if let Some(outcome) = call.step(py, waker).transpose() {
                let mut outcome = Some(outcome);
                *call.work()? =
                    Some(Box::new(move |_, _| Poll::Ready(outcome.take().expect("it ends once"))));
            }
        }
        Ok(())
    }

    /// Work that has not been polled neither holds its object nor waits in line for it.
    fn give_up_turn(&self) {
        if let (Some(Ok(restart)), Ok(mut work)) = (self.restart.as_ref().map(Local::get), self.work())
            && work.is_some()
        {
            *work = Some(restart());
        }
    }

    fn block(this: &Bound<'_, Self>, timeout: Option<Duration>) -> Outcome {
        let (call, py) = (this.get(), this.py());
        let env = &Process::current(py)?.env;
        let deadline = timeout.and_then(|timeout| env.now().checked_add(timeout));
        loop {
            if let Some(value) = UNPARK.with(|waker| call.step(py, waker))? {
                return Ok(value);
            }
            UNPARK.with(|waker| call.help_interrupted(py, waker))?;
            let left = deadline.map_or(Duration::MAX, |deadline| deadline.duration_since(env.now()));
            if left.is_zero() {
                return Err(WaitTimeoutError::new_err(()));
            }
            py.detach(|| thread::park_timeout(left.min(CHECK_SIGNALS_EVERY)));
            Self::run_handlers(this).inspect_err(|error| blame_the_wait(py, error))?;
        }
    }

    fn run_handlers(this: &Bound<'_, Self>) -> PyResult<()> {
        let py = this.py();
        interrupted(py).push((thread::current().id(), this.clone().unbind()));
        let handled = py.check_signals();
        interrupted(py).retain(|(_, call)| !call.is(this));
        // Another thread may have lost the GIL in the middle of polling it.
        while this.get().work.get().is_ok_and(|work| matches!(work.try_lock(), Err(WouldBlock))) {
            py.detach(thread::yield_now);
        }
        handled
    }
}

#[pymethods]
impl Call {
    /// Blocks until the result comes. A timeout, or an exception from a signal handler, cancels the call.
    #[pyo3(signature = (timeout=None))]
    fn wait(this: &Bound<'_, Self>, timeout: Option<Number<f64>>) -> Outcome {
        Self::block(this, timeout.map(seconds).transpose()?)
            .inspect(|_| this.get().tell(Told::Success))
            .inspect_err(|_| this.get().cancel())
    }

    /// Gives the result in a tuple if it has come. Otherwise `bell` rings with `ticket` when it is worth asking again.
    fn poll(&self, py: Python<'_>, bell: &Bell, ticket: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let result = self.step(py, &bell.waker(ticket))?;
        Ok(result.inspect(|_| self.tell(Told::Success)).map(|value| (value,)))
    }

    fn cancel(&self) {
        if let Ok(mut work) = self.work() {
            *work = None;
            drop(self.ongoing_wait().map(|mut wait| wait.take()));
            self.tell(Told::Failure);
        }
    }
}

/// What a signal's handler raises may be the program's own timeout, of any class, which must make no dead letter.
fn blame_the_wait(py: Python<'_>, error: &PyErr) {
    if error.is_instance_of::<PyException>(py) && error.cause(py).is_none() {
        error.set_cause(py, Some(_CallCancelledError::new_err(())));
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
