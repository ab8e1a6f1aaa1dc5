//! Records where exceptions are raised in the code that holds a batch, which lines run after them, and which events it visits.
//! `../anabranch/_copies.py` tells from that whether one has ended a loop.
//!
//! Only a trace function sees an exception that is caught. It is native, because one in Python would let other threads
//! and signal handlers run, and before Python 3.13 that can undo their changes to the traced function's variables.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::{self, ThreadId};

use pyo3::exceptions::PyGeneratorExit;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};

/// The flag of a function's code.
const CO_OPTIMIZED: u32 = 1;

static STARTED: Mutex<Vec<Weak<Log>>> = Mutex::new(Vec::new());

thread_local! {
    /// Those that record this thread. It is traced for as long as one is open.
    static LOGS: RefCell<Vec<Weak<Log>>> = RefCell::default();
}

/// One batch's. It holds no frame, since that would keep a stage alive after its function has returned.
#[pyclass(frozen, module = "anabranch._native")]
pub struct ExceptionLog(Mutex<Option<Arc<Log>>>);

struct Log {
    /// The addresses of the batch's events, and of the batch and its state, in order.
    items: Vec<usize>,
    handles: Vec<usize>,
    trails: Mutex<BTreeMap<u64, Trail>>,
    visits: Mutex<Visits>,
}

/// A visit is a thread's run of looks at one event.
#[derive(Default)]
struct Visits {
    /// How many there have been.
    clock: u64,
    threads: Vec<Visitor>,
    latest: HashMap<(usize, usize), Visit>,
}

/// Its time, its thread's number, and the code and offset that made it.
type Visit = (u64, usize, Py<PyAny>, i64);

struct Visitor {
    thread: ThreadId,
    event: Option<usize>,
    counts: Vec<u64>,
}

impl Visits {
    fn this_thread(&mut self, events: usize) -> usize {
        let thread = thread::current().id();
        self.threads.iter().position(|it| it.thread == thread).unwrap_or_else(|| {
            self.threads.push(Visitor { thread, event: None, counts: vec![0; events] });
            self.threads.len() - 1
        })
    }
}

impl Log {
    fn visit(&self, event: usize, code: Py<PyAny>, offset: i64) {
        let visits = &mut *lock(&self.visits);
        let thread = visits.this_thread(self.items.len());
        if visits.threads[thread].event.replace(event) != Some(event) {
            visits.threads[thread].counts[event] += 1;
            visits.clock += 1;
            visits.latest.insert((thread, event), (visits.clock, thread, code, offset));
        }
    }

    fn moment(&self, error: &Bound<'_, PyAny>) -> Moment {
        let mut visits = lock(&self.visits);
        let thread = visits.this_thread(self.items.len());
        let Visitor { event, counts, .. } = &visits.threads[thread];
        let is_midway = event.is_none_or(|event| counts.iter().any(|it| *it < counts[event]));
        (error.as_ptr().addr(), visits.clock, thread, is_midway)
    }
}

/// An exception's address, time and thread, and whether some event had had fewer visits than the one in hand.
type Moment = (usize, u64, usize, bool);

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
    /// Where it returned, yielded or passed an exception on, unless it has run since.
    exit: Option<i64>,
}

/// An offset in the code. An exception also has its moment, the names of the variables that held items, and of those that held handles.
type Step = (i64, Option<(Moment, Vec<String>, Vec<String>)>);

#[pymethods]
impl ExceptionLog {
    #[new]
    fn new(items: &Bound<'_, PyList>, handles: &Bound<'_, PyList>) -> Self {
        let [items, handles] = [items, handles].map(|all| {
            let mut addresses = Vec::from_iter(all.iter().map(|it| it.as_ptr().addr()));
            addresses.sort_unstable();
            addresses
        });
        Self(Mutex::new(Some(Arc::new(Log {
            items,
            handles,
            trails: Mutex::default(),
            visits: Mutex::default(),
        }))))
    }

    /// Records this thread from now on, and any other once it looks at one of the batch's events.
    fn start(&self, py: Python<'_>) -> PyResult<()> {
        let Some(log) = lock(&self.0).clone() else { return Ok(()) };
        add(&mut lock(&STARTED), &log);
        trace_thread(py, &log, true)
    }

    /// Gives the code, origin, steps and exit of each frame that has had an exception while it held some of the batch,
    /// and each thread's latest visit to each event.
    fn close(&self, py: Python<'_>) -> PyResult<(Vec<ClosedTrail>, Vec<Visit>)> {
        let log = lock(&self.0).take();
        let (trails, visits) =
            log.map(|log| (take(&mut *lock(&log.trails)), take(&mut *lock(&log.visits)))).unwrap_or_default();
        stop_tracing_if_idle(py)?;
        let trails = trails.into_values().filter_map(|it| Some((it.code?, it.origin, it.steps, it.exit)));
        Ok((trails.collect(), visits.latest.into_values().collect()))
    }
}

/// A thread that looks at an event may have been given a copy of its batch.
pub fn on_look(event: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = event.py();
    let place = |log: Arc<Log>| Some((log.items.binary_search(&event.as_ptr().addr()).ok()?, log));
    let Some((index, log)) = lock(&STARTED).iter().filter_map(Weak::upgrade).find_map(place) else {
        return Ok(());
    };
    let frame = py.import(intern!(py, "sys"))?.call_method0(intern!(py, "_getframe"))?;
    log.visit(index, frame.getattr(intern!(py, "f_code"))?.unbind(), offset_of(&frame)?);
    let is_new = LOGS.with_borrow(|own| own.iter().all(|it| it.as_ptr() != Arc::as_ptr(&log)));
    if is_new { trace_thread(py, &log, false) } else { Ok(()) }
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

type ClosedTrail = (Py<PyAny>, Option<i64>, Vec<Step>, Option<i64>);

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
        let (code, offset, variables) =
            (frame.getattr("f_code")?, offset_of(frame)?, frame.getattr("f_locals")?);
        // Outside a function they can be any mapping, whose methods are the program's own.
        if code.getattr("co_flags")?.extract::<u32>()? & CO_OPTIMIZED == 0
            && !variables.is_exact_instance_of::<PyDict>()
        {
            return Ok(());
        }
        let variables = variables.call_method0("items")?.try_iter()?;
        let variables: Vec<(Bound<PyAny>, Bound<PyAny>)> =
            variables.map(|it| it?.extract()).collect::<PyResult<_>>()?;
        let holders = |objects: &[usize]| {
            let holding = variables.iter().filter(|(_, value)| objects.contains(&value.as_ptr().addr()));
            Vec::from_iter(holding.map(|(name, _)| name.to_string()))
        };
        for log in open_logs() {
            let (items, handles) = (holders(&log.items), holders(&log.handles));
            if items.len() + handles.len() > 0 {
                let mut trails = lock(&log.trails);
                let trail = trails.entry(self.0).or_default();
                trail.code.get_or_insert_with(|| code.clone().unbind());
                trail.steps.push((offset, Some((log.moment(&error), items, handles))));
                trail.reached.clear();
            }
        }
        Ok(())
    }

    fn on_step(&self, frame: &Bound<'_, PyAny>, is_exit: bool) -> PyResult<()> {
        let offset = offset_of(frame)?;
        for log in open_logs() {
            if let Some(trail) = lock(&log.trails).get_mut(&self.0).filter(|it| it.code.is_some()) {
                trail.exit = is_exit.then_some(offset);
                if !is_exit && trail.reached.insert(offset) {
                    trail.steps.push((offset, None));
                }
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
            "line" | "return" if this.get().0 > 0 => this.get().on_step(frame, event == "return")?,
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
