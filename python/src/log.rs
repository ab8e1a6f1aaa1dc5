//! Writes what the client logs to a descriptor, from which `anabranch._log` passes it to Python's `logging`.
//!
//! So logging needs neither the GIL nor any lock, which a fork could leave held, and is safe while Python shuts down.

use std::fmt::{Debug, Write as _};
use std::fs::File;
use std::io::Write;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::OnceLock;

use pyo3::prelude::*;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

/// A pipe takes a write of this size whole, or not at all.
const MAX_LINE_BYTES: usize = 4096;

static DESCRIPTOR: OnceLock<RawFd> = OnceLock::new();

/// Where each record goes, as a line that starts with its level. The caller puts a pipe there with `dup2`.
#[pyfunction]
pub fn log_descriptor() -> PyResult<RawFd> {
    let file = File::options().write(true).open("/dev/null")?;
    Ok(*DESCRIPTOR.get_or_init(|| {
        let descriptor = file.as_raw_fd();
        tracing::subscriber::set_global_default(Lines(file)).expect("this library has no other subscriber");
        descriptor
    }))
}

struct Lines(File);

impl Subscriber for Lines {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= Level::INFO
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::INFO)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = event.metadata().level().to_string();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            _ = match field.name() {
                "message" => write!(line, " {value:?}"),
                name => write!(line, " {name}={value:?}"),
            };
        });
        let mut line = line.replace('\n', " ").into_bytes();
        line.truncate(MAX_LINE_BYTES - 1);
        line.push(b'\n');
        // If the pipe is full the record is lost, since the client must not wait for Python.
        _ = (&self.0).write(&line);
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
