//! Keeps an error true of a request that has been sent more than once, or in several parts.
//!
//! A host's error speaks only of the copy that it answers. Once any copy may have taken effect, or may yet, every
//! later error is of the unknown kind, unless the store has settled the matter: see [`Error::in_doubt`].

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anabranch_model::{Error, ErrorKind, Result};

/// It lives for as long as its request can be sent again, which may be across several calls by the user.
#[derive(Default)]
pub struct Doubt {
    /// How many copies have been begun and are not known to have had no effect.
    copies: AtomicU32,
}

impl Doubt {
    /// Counts a copy from before it is sent, so one that is cancelled or succeeds stays counted.
    pub async fn count<T>(&self, copy: impl Future<Output = Result<T>>) -> Result<T> {
        self.copies.fetch_add(1, Relaxed);
        let result = copy.await;
        if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::Unknown) {
            self.copies.fetch_sub(1, Relaxed);
        }
        result
    }

    /// Gives the error as it is true of all the copies.
    pub fn qualify(&self, error: Error) -> Error {
        if self.copies.load(Relaxed) > 0 { error.in_doubt() } else { error }
    }

    /// Counts a copy, and qualifies its error.
    pub async fn track<T>(&self, copy: impl Future<Output = Result<T>>) -> Result<T> {
        self.count(copy).await.map_err(|error| self.qualify(error))
    }
}
