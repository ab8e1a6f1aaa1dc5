//! How the runtime tells an event loop which calls to poll again, without the GIL: a socket that becomes readable.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use pyo3::prelude::*;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Bell(Arc<Wiring>);

struct Wiring {
    /// The socket holds one byte while this is not empty, and none otherwise, so neither end ever blocks.
    rung: Mutex<BTreeSet<u64>>,
    sender: UnixStream,
    receiver: UnixStream,
}

impl Wiring {
    fn rung(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.rung.lock().expect("nothing panics with this lock")
    }
}

impl Bell {
    pub fn waker(&self, ticket: u64) -> Waker {
        Arc::new(Button { wiring: self.0.clone(), ticket }).into()
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        Ok(Self(Arc::new(Wiring { rung: Mutex::default(), sender, receiver })))
    }

    fn fileno(&self) -> RawFd {
        self.0.receiver.as_raw_fd()
    }

    /// The tickets that have rung since this was last asked.
    fn answer(&self) -> PyResult<Vec<u64>> {
        let mut rung = self.0.rung();
        if !rung.is_empty() {
            (&self.0.receiver).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut *rung).into_iter().collect())
    }
}

struct Button {
    wiring: Arc<Wiring>,
    ticket: u64,
}

impl Wake for Button {
    fn wake(self: Arc<Self>) {
        let mut rung = self.wiring.rung();
        if rung.is_empty() {
            (&self.wiring.sender).write_all(&[0]).expect("the other end is open, and has room");
        }
        rung.insert(self.ticket);
    }
}
