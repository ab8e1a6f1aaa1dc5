//! Whether a transaction holds just the writes that the program thinks it does.
//!
//! A write may be run by a later call, and a commit may be asked for before a write has ended. The commit must not go
//! ahead if a write fails after it was asked for, or if one took effect and its caller was then cancelled.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

#[derive(Default)]
pub struct WriteOutcomes {
    /// Writes that have failed or been cancelled.
    failed: AtomicU64,
    /// Those of them that had no effect, and whose callers know.
    reported: AtomicU64,
}

impl WriteOutcomes {
    pub fn begin_write(self: &Arc<Self>) -> Caller {
        let write = Write { outcomes: self.clone(), is_written: false.into(), has_failed: false.into() };
        Caller { write: Arc::new(write), has_succeeded: false }
    }

    /// For a commit that is asked for now. What it gives tells whether that may go ahead, once its turn has come.
    pub fn begin_commit(self: &Arc<Self>) -> impl Fn() -> bool + use<> {
        let (outcomes, reported) = (self.clone(), self.reported.load(SeqCst));
        move || outcomes.failed.load(SeqCst) == reported
    }
}

pub struct Write {
    outcomes: Arc<WriteOutcomes>,
    is_written: AtomicBool,
    has_failed: AtomicBool,
}

impl Write {
    pub fn end(&self, is_written: bool) {
        if is_written {
            self.is_written.store(true, SeqCst);
        } else if !self.has_failed.swap(true, SeqCst) {
            self.outcomes.failed.fetch_add(1, SeqCst);
        }
    }
}

/// It is dropped when a write's caller gets the result, or is cancelled.
pub struct Caller {
    pub write: Arc<Write>,
    has_succeeded: bool,
}

impl Caller {
    pub fn succeed(mut self) {
        self.has_succeeded = true;
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        if !self.has_succeeded {
            self.write.end(false);
            self.write.outcomes.reported.fetch_add(u64::from(!self.write.is_written.load(SeqCst)), SeqCst);
        }
    }
}
