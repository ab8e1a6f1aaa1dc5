//! Whether the store has failed some of the application's code, by an outage, a missing stream or the like.
//!
//! That code may wrap an error in a type of its own, or reduce it to text. So the failure is noted where the request ends.

use std::cell::Cell;

use anabranch_model::{Error, ErrorKind};
use futures::FutureExt;

tokio::task_local! {
    static LATEST: Cell<Option<Error>>;
}

/// Also gives the latest trouble of the requests that `work` has made in its own task.
pub fn during<T>(work: impl Future<Output = T>) -> impl Future<Output = (T, Option<Error>)> {
    LATEST.scope(Cell::default(), work.map(|done| (done, LATEST.with(Cell::take))))
}

/// For a request that has failed for good.
pub fn note(error: &Error) {
    if error.kind() != ErrorKind::Refused
        || matches!(error, Error::UnknownStream(_) | Error::Denied(_) | Error::Aborted { .. })
    {
        _ = LATEST.try_with(|latest| latest.set(Some(error.clone())));
    }
}
