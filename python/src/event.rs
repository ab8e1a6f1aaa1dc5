//! Events, on their way from Python and to it.

use std::cell::RefCell;

use anabranch_client::StoredEvent;
use anabranch_model::EventHeader;
use bytes::BytesMut;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};

use crate::error::exception;
use crate::process::Process;

/// Events share blocks, to spare the allocator. Blocks are small, since one unsaved event keeps all of its own.
const BLOCK_BYTES: usize = 16 << 10;
const BLOCK_EVENTS: usize = 16;

thread_local! {
    static BLOCK: RefCell<BytesMut> = RefCell::default();
}

/// An event that has been read.
#[pyclass(frozen, module = "anabranch")]
pub struct Event(StoredEvent);

impl Event {
    pub fn new(event: StoredEvent) -> Self {
        Self(event)
    }

    pub fn all(events: Vec<StoredEvent>) -> Vec<Self> {
        events.into_iter().map(Self).collect()
    }
}

#[pymethods]
impl Event {
    /// Its routing key. Events with one key are read in the order written.
    #[getter]
    fn key(&self) -> &[u8] {
        self.0.key()
    }

    /// Its payload.
    #[getter]
    fn data(&self) -> &[u8] {
        self.0.payload()
    }

    /// When it was written, by its writer's clock, in seconds since 1970.
    #[getter]
    fn time(&self) -> f64 {
        self.0.time().0 as f64 / 1e6
    }

    /// Its transaction's place in the order of all commits, or None if it was written outside any.
    #[getter]
    fn commit(&self) -> Option<u64> {
        self.0.commit.map(|number| number.0)
    }

    fn __repr__(&self) -> String {
        format!("<Event b'{}', {} bytes>", self.key().escape_ascii(), self.data().len())
    }
}

/// The only copy that is made of a payload before it is sent.
pub fn encode(key: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>) -> PyResult<anabranch_client::Event> {
    let now = Process::current(key.py())?.env.wall_clock();
    let (key, data) = (bytes(key)?, bytes(data)?);
    BLOCK.with_borrow_mut(|block| {
        let event_bytes = EventHeader::BYTES + key.len() + data.len();
        if block.capacity() < event_bytes {
            *block = new_block(event_bytes);
        }
        anabranch_client::Event::encode(block, key, data, now).map_err(exception)
    })
}

/// A shared block is filled first. That fetches its memory in one sweep, where each event would wait for its own.
fn new_block(event_bytes: usize) -> BytesMut {
    let events = (BLOCK_BYTES / event_bytes).clamp(1, BLOCK_EVENTS);
    let mut block = BytesMut::with_capacity(event_bytes * events);
    if events > 1 {
        block.resize(block.capacity(), 0);
        block.clear();
    }
    block
}

fn bytes<'a>(value: &'a Bound<'_, PyAny>) -> PyResult<&'a [u8]> {
    if let Ok(bytes) = value.cast::<PyBytes>() {
        Ok(bytes.as_bytes())
    } else if let Ok(text) = value.cast::<PyString>() {
        Ok(text.to_str()?.as_bytes())
    } else {
        Err(PyTypeError::new_err(format!("keys and data are bytes or str, not {}", value.get_type().name()?)))
    }
}
