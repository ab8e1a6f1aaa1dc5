//! Records where exceptions are raised in the code that holds a batch, and which lines run after them.
//! `../anabranch/_copies.py` tells from that whether one has ended a loop.
//!
//! Only a trace function sees an exception that is caught. It is native, because one in Python would let other threads
//! and signal handlers run, and before Python 3.13 that can undo their changes to the traced function's variables.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use pyo3::exceptions::PyGeneratorExit;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyList;

static STARTED: Mutex<Vec<Weak<Log>>> = Mutex::new(Vec::new());

thread_local! {
    /// Those that record this thread. It is traced for as long as one is open.
    static LOGS: RefCell<Vec<Weak<Log>>> = RefCell::default();
}

/// One batch's. It holds no frame, since that would keep a stage alive after its function has returned.
#[pyclass(frozen, module = "anabranch._native")]
pub struct ExceptionLog(Mutex<Option<Arc<Log>>>);

struct Log {
    /// The addresses of the batch's events or timers, and of the batch and its state.
    items: Vec<usize>,
    handles: Vec<usize>,
    trails: Mutex<BTreeMap<u64, Trail>>,
}

/// What has happened in one frame.
#[derive(Default)]
struct Trail {
    /// Where it was when a loop over the batch ended, if it was running then.
    origin: Option<i64>,
    /// It is known from the first exception on, and so are the steps.
    code: Option<Py<PyAny>>,
    steps: Vec<Step>,
    /// Since the last exception.
    reached: HashSet<i64>,
}

/// An offset in the code. An exception also has the names of the variables that held items, and of those that held handles.
type Step = (i64, Option<(Vec<String>, Vec<String>)>);

#[pymethods]
impl ExceptionLog {
    #[new]
    fn new(items: &Bound<'_, PyList>, handles: &Bound<'_, PyList>) -> Self {
        let [items, handles] = [items, handles].map(|all| all.iter().map(|it| it.as_ptr().addr()).collect());
        Self(Mutex::new(Some(Arc::new(Log { items, handles, trails: Mutex::default() }))))
    }

    /// Records this thread from now on, and any other once it looks at one of the batch's events.
    fn start(&self, py: Python<'_>) -> PyResult<()> {
        let Some(log) = lock(&self.0).clone() else { return Ok(()) };
        add(&mut lock(&STARTED), &log);
        trace_thread(py, &log, true)
    }

    /// Gives the code, origin and steps of each frame that has had an exception while it held some of the batch.
    fn close(&self, py: Python<'_>) -> PyResult<Vec<ClosedTrail>> {
        let trails = lock(&self.0).take().map(|log| std::mem::take(&mut *lock(&log.trails)));
        stop_tracing_if_idle(py)?;
        let trails = trails.into_iter().flat_map(BTreeMap::into_values);
        Ok(trails.filter_map(|it| Some((it.code?, it.origin, it.steps))).collect())
    }
}

/// A thread that looks at an event may have been given a copy of its batch.
pub fn on_look(event: &Bound<'_, PyAny>) -> PyResult<()> {
    let is_new = |log: &&Weak<Log>| LOGS.with_borrow(|own| own.iter().all(|it| !it.ptr_eq(log)));
    let has_event = |log: &Arc<Log>| log.items.contains(&event.as_ptr().addr());
    let log = lock(&STARTED).iter().filter(is_new).filter_map(Weak::upgrade).find(has_event);
    log.map_or(Ok(()), |log| trace_thread(event.py(), &log, false))
}

/// It leaves a thread alone that a debugger or the like is tracing.
fn trace_thread(py: Python<'_>, log: &Arc<Log>, has_ended_a_loop: bool) -> PyResult<()> {
    let sys = py.import(intern!(py, "sys"))?;
    let tracer = sys.call_method0(intern!(py, "gettrace"))?;
    LOGS.with_borrow_mut(|logs| add(logs, log));
    if !tracer.is_none() && !tracer.is_instance_of::<Tracer>() {
        return Ok(());
    }
    let mut frame = sys.call_method0(intern!(py, "_getframe"))?;
    while !frame.is_none() {
        let (id, offset) = (Tracer::of(&frame)?.get().0, offset_of(&frame)?);
        if has_ended_a_loop {
            lock(&log.trails).entry(id).or_default().origin.get_or_insert(offset);
        }
        frame = frame.getattr(intern!(py, "f_back"))?;
    }
    sys.call_method1(intern!(py, "settrace"), (Tracer(0),)).map(drop)
}

fn add(logs: &mut Vec<Weak<Log>>, log: &Arc<Log>) {
    logs.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(log));
    logs.push(Arc::downgrade(log));
}

type ClosedTrail = (Py<PyAny>, Option<i64>, Vec<Step>);

/// A thread's trace function, or a frame's, whose number then names the frame.
#[pyclass(frozen, module = "anabranch._native")]
struct Tracer(u64);

impl Tracer {
    fn of<'py>(frame: &Bound<'py, PyAny>) -> PyResult<Bound<'py, Self>> {
        static LAST: AtomicU64 = AtomicU64::new(0);
        let field = intern!(frame.py(), "f_trace");
        if let Some(own) = frame.getattr(field)?.cast_into::<Self>().ok().filter(|it| it.get().0 > 0) {
            return Ok(own);
        }
        let tracer = Bound::new(frame.py(), Self(LAST.fetch_add(1, Relaxed) + 1))?;
        frame.setattr(field, &tracer).map(|()| tracer)
    }

    fn on_exception(&self, frame: &Bound<'_, PyAny>, exception: &Bound<'_, PyAny>) -> PyResult<()> {
        let (error, traceback) = (exception.get_item(1)?, exception.get_item(2)?);
        // The end of an `await` or of an iterator is reported too, but does not pass through the frame.
        let passes = !traceback.is_none() && traceback.getattr(intern!(frame.py(), "tb_frame"))?.is(frame);
        if !passes || error.is_instance_of::<PyGeneratorExit>() {
            return Ok(());
        }
        let variables = frame.getattr("f_locals")?.call_method0("items")?.try_iter()?;
        let variables: Vec<(Bound<PyAny>, Bound<PyAny>)> =
            variables.map(|it| it?.extract()).collect::<PyResult<_>>()?;
        let holders = |objects: &[usize]| {
            let holding = variables.iter().filter(|(_, value)| objects.contains(&value.as_ptr().addr()));
            Vec::from_iter(holding.map(|(name, _)| name.to_string()))
        };
        let (code, offset) = (frame.getattr("f_code")?, offset_of(frame)?);
        for log in open_logs() {
            let (items, handles) = (holders(&log.items), holders(&log.handles));
            if items.len() + handles.len() > 0 {
                let mut trails = lock(&log.trails);
                let trail = trails.entry(self.0).or_default();
                trail.code.get_or_insert_with(|| code.clone().unbind());
                trail.steps.push((offset, Some((items, handles))));
                trail.reached.clear();
            }
        }
        Ok(())
    }

    fn on_line(&self, frame: &Bound<'_, PyAny>) -> PyResult<()> {
        let offset = offset_of(frame)?;
        for log in open_logs() {
            if let Some(trail) = lock(&log.trails).get_mut(&self.0).filter(|it| it.code.is_some())
                && trail.reached.insert(offset)
            {
                trail.steps.push((offset, None));
            }
        }
        Ok(())
    }
}

#[pymethods]
impl Tracer {
    /// Frames share their thread's tracer until they have an exception.
    fn __call__<'py>(
        this: Bound<'py, Self>,
        frame: &Bound<'py, PyAny>,
        event: &str,
        argument: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, Self>>> {
        match event {
            "call" if stop_tracing_if_idle(frame.py())? => {}
            "call" if frame.getattr(intern!(frame.py(), "f_trace"))?.is_none() => return Ok(Some(this)),
            "exception" => Self::of(frame)?.get().on_exception(frame, argument)?,
            "line" if this.get().0 > 0 => this.get().on_line(frame)?,
            _ => {}
        }
        Ok(None)
    }
}

fn stop_tracing_if_idle(py: Python<'_>) -> PyResult<bool> {
    if LOGS.with_borrow(|logs| logs.iter().any(|it| it.strong_count() > 0)) {
        return Ok(false);
    }
    let sys = py.import(intern!(py, "sys"))?;
    if sys.call_method0(intern!(py, "gettrace"))?.is_instance_of::<Tracer>() {
        sys.call_method1(intern!(py, "settrace"), (py.None(),))?;
    }
    Ok(true)
}

fn open_logs() -> Vec<Arc<Log>> {
    LOGS.with_borrow(|logs| logs.iter().filter_map(Weak::upgrade).collect())
}

fn offset_of(frame: &Bound<'_, PyAny>) -> PyResult<i64> {
    frame.getattr(intern!(frame.py(), "f_lasti"))?.extract()
}

/// No Python runs under these locks, so the GIL is held throughout.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with this lock")
}
