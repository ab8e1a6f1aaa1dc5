//! Errors as the exceptions in `anabranch.errors`. Each is a subclass of the one for its kind.

use anabranch_client::{Error, ErrorKind, is_trouble};
use pyo3::{PyErr, import_exception};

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
        (ErrorKind::Refused, error) if is_trouble(&error) => RefusedByStoreError::new_err(message),
        (ErrorKind::Refused, _) => RefusedError::new_err(message),
    }
}
