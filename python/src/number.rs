//! Numbers from Python. Every numeric argument comes through here.
//!
//! Python counts `False` as 0, but whoever passes it means "none" or "off". As a limit, 0 means the opposite.

use std::time::Duration;

use anabranch_client::Timestamp;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt};

/// Whatever Python takes for a `T`, except a truth value, be it Python's own or NumPy's.
#[derive(Clone, Copy, PartialEq)]
pub struct Number<T>(pub T);

impl<'a, 'py, T: FromPyObject<'a, 'py>> FromPyObject<'a, 'py> for Number<T> {
    type Error = PyErr;

    fn extract(value: Borrowed<'a, 'py, PyAny>) -> PyResult<Self> {
        let is_plain = value.is_exact_instance_of::<PyInt>() || value.is_exact_instance_of::<PyFloat>();
        if !is_plain && value.extract::<bool>().is_ok() {
            return Err(PyTypeError::new_err(
                "a number is needed, not a bool; where there may be none, give None",
            ));
        }
        value.extract::<T>().map(Self).map_err(Into::into)
    }
}

pub fn seconds(Number(seconds): Number<f64>) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("{seconds} is not a span of time in seconds")))
}

pub fn timestamp(seconds: Number<f64>) -> PyResult<Timestamp> {
    any_timestamp(seconds)?.require_plausible().map_err(|_| {
        PyValueError::new_err(format!(
            "the time {} is after the year 9999, so it is in the wrong unit; give seconds since 1970, not milliseconds",
            seconds.0
        ))
    })
}

/// It rounds, so that a time which was given out comes back the same.
pub fn any_timestamp(Number(seconds): Number<f64>) -> PyResult<Timestamp> {
    match (seconds * 1e6).round() {
        micros if (0.0..u64::MAX as f64).contains(&micros) => Ok(Timestamp(micros as u64)),
        _ => Err(PyValueError::new_err(format!("{seconds} is not a time in seconds since 1970"))),
    }
}

/// A timeout for an event loop's timer, which may be endless or have passed already.
#[pyfunction]
pub fn timer_seconds(timeout: Number<f64>) -> PyResult<f64> {
    seconds(Number(timeout.0.clamp(0.0, u32::MAX.into()))).map(|span| span.as_secs_f64())
}
