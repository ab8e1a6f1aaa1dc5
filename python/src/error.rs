//! Errors as the exceptions in `anabranch.errors`. Each is a subclass of the one for its kind.

use anabranch_client::{Error, ErrorKind};
use pyo3::exceptions::PyTypeError;
use pyo3::import_exception;
use pyo3::prelude::*;

import_exception!(anabranch.errors, _CallCancelledError);
import_exception!(anabranch.errors, AbortedError);
import_exception!(anabranch.errors, DeniedError);
import_exception!(anabranch.errors, ForkedError);
import_exception!(anabranch.errors, InUseError);
import_exception!(anabranch.errors, NotAppliedError);
import_exception!(anabranch.errors, OutcomeUnknownError);
import_exception!(anabranch.errors, RefusedByStoreError);
import_exception!(anabranch.errors, RefusedError);
import_exception!(anabranch.errors, ReplacedError);
import_exception!(anabranch.errors, StreamExistsError);
import_exception!(anabranch.errors, TruncatedError);
import_exception!(anabranch.errors, UnfinishedBatchError);
import_exception!(anabranch.errors, UnknownStreamError);
import_exception!(anabranch.errors, WaitTimeoutError);
import_exception!(anabranch.errors, WriterForgottenError);
import_exception!(anabranch.errors, WriterLockedError);
import_exception!(anabranch.errors, WriterLostError);

pub fn exception(error: Error) -> PyErr {
    let message = error.to_string();
    match (error.kind(), error) {
        (ErrorKind::NotApplied, _) => NotAppliedError::new_err(message),
        (ErrorKind::Unknown, _) => OutcomeUnknownError::new_err(message),
        (ErrorKind::Refused, Error::Aborted { .. }) => AbortedError::new_err(message),
        (ErrorKind::Refused, Error::Denied(_)) => DeniedError::new_err(message),
        (ErrorKind::Refused, Error::InUse(_)) => InUseError::new_err(message),
        (ErrorKind::Refused, Error::Replaced { .. }) => ReplacedError::new_err(message),
        (ErrorKind::Refused, Error::StreamExists(_)) => StreamExistsError::new_err(message),
        (ErrorKind::Refused, Error::Truncated { .. }) => TruncatedError::new_err(message),
        (ErrorKind::Refused, Error::UnknownStream(_)) => UnknownStreamError::new_err(message),
        (ErrorKind::Refused, Error::WriterForgotten) => WriterForgottenError::new_err(message),
        (ErrorKind::Refused, Error::WriterLocked) => WriterLockedError::new_err(message),
        (ErrorKind::Refused, Error::WriterLost) => WriterLostError::new_err(message),
        (ErrorKind::Refused, error) if is_bad_request(&error) => RefusedError::new_err(message),
        (ErrorKind::Refused, _) => RefusedByStoreError::new_err(message),
    }
}

/// Whether what was asked is itself at fault. Only for such an error can an event be to blame.
pub fn is_bad_request(error: &Error) -> bool {
    matches!(error, Error::Invalid(_) | Error::Malformed(_) | Error::TooLarge { .. } | Error::Closed(_))
}

/// For a plain writer's write. One that has stopped refuses every event, however sound.
pub fn write_exception(error: Error, has_stopped: bool) -> PyErr {
    match has_stopped && is_bad_request(&error) {
        true => RefusedByStoreError::new_err(error.to_string()),
        false => exception(error),
    }
}

/// Takes a call's keyword arguments. The derived error names the one that is wrong, and leaves the reason to its cause.
pub fn keywords<'py, T: FromPyObjectOwned<'py>>(given: &Bound<'py, PyAny>) -> PyResult<T> {
    given.extract::<T>().map_err(Into::into).map_err(|error: PyErr| match error.cause(given.py()) {
        Some(cause) => {
            PyTypeError::new_err(format!("{}: {}", error.value(given.py()), cause.value(given.py())))
        }
        None => error,
    })
}
