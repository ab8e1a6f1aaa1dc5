//! This process's runtime, and what happens to it in a fork.
//!
//! A child gets none of its parent's threads, but shares its sockets and its writers' identities. So it starts a
//! runtime of its own, and may neither use nor drop anything that it inherited.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anabranch_platform::Env;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::error::ForkedError;
use crate::unanswered::Unanswered;

static FORKS: AtomicU64 = AtomicU64::new(0);
/// Locked only with the GIL held, and so never during a fork.
static CURRENT: Mutex<Option<&Process>> = Mutex::new(None);

pub struct Process {
    pub runtime: Runtime,
    pub env: Env,
    /// Each worker that is leaving its group in the background holds a receiver.
    pub leaving: watch::Sender<()>,
    pub unanswered: Mutex<Unanswered>,
}

impl Process {
    pub fn current(_: Python<'_>) -> PyResult<&'static Self> {
        let mut current = CURRENT.lock().expect("nothing panics with this lock");
        if let Some(process) = *current {
            return Ok(process);
        }
        // One thread keeps up with all that the GIL lets through.
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("anabranch").enable_all().build()?;
        let env = runtime.block_on(async { Env::real() });
        let process = Self { runtime, env, leaving: watch::Sender::new(()), unanswered: Mutex::default() };
        Ok(current.insert(Box::leak(Box::new(process))))
    }
}

/// To be called in the child, after every fork.
#[pyfunction]
pub fn forked() {
    FORKS.fetch_add(1, Ordering::Relaxed);
    *CURRENT.lock().expect("nothing panics with this lock") = None;
}

/// A value that only the process that made it can touch.
pub struct Local<T> {
    forks: u64,
    /// `None` only while it is being dropped.
    value: Option<T>,
}

/// For a value whose methods need it to themselves. Threads and tasks take turns, in the order of asking.
pub type Exclusive<T> = Local<Arc<tokio::sync::Mutex<T>>>;

impl<T> Local<T> {
    pub fn new(value: T) -> Self {
        Self { forks: FORKS.load(Ordering::Relaxed), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        let inherited = || ForkedError::new_err("this was made before a fork; connect again in the child");
        self.value.as_ref().filter(|_| !self.is_inherited()).ok_or_else(inherited)
    }

    fn is_inherited(&self) -> bool {
        self.forks != FORKS.load(Ordering::Relaxed)
    }
}

impl<T> Exclusive<T> {
    pub fn exclusive(value: T) -> Self {
        Self::new(Arc::new(tokio::sync::Mutex::new(value)))
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.value.take());
        }
    }
}
