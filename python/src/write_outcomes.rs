//! Whether a transaction holds just the writes that the program thinks it does.
//!
//! A write may be run by a later call, and a commit may be asked for before a write has ended. So a write is in doubt from
//! the moment that it is called, and a commit goes ahead only if it can account for each. No way of losing a write, or its
//! result, needs to be noticed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use crate::call::Told;

#[derive(Default)]
pub struct WriteOutcomes {
    begun: AtomicU64,
    /// Those that took effect, and whose callers know, or are waiting and will be told.
    taken: AtomicU64,
    /// Those that had no effect, and whose callers know.
    left_out: AtomicU64,
}

impl WriteOutcomes {
    pub fn begin_write(self: &Arc<Self>) -> Arc<Write> {
        self.begun.fetch_add(1, SeqCst);
        Arc::new(Write { outcomes: self.clone(), is_written: false.into(), is_taken: false.into() })
    }

    pub fn begun(&self) -> u64 {
        self.begun.load(SeqCst)
    }

    pub fn taken(&self) -> u64 {
        self.taken.load(SeqCst)
    }

    pub fn left_out(&self) -> u64 {
        self.left_out.load(SeqCst)
    }
}

pub struct Write {
    outcomes: Arc<WriteOutcomes>,
    is_written: AtomicBool,
    is_taken: AtomicBool,
}

impl Write {
    /// It has taken effect, whichever call ran it.
    pub fn on_written(&self) {
        self.is_written.store(true, SeqCst);
    }

    /// Its own call has seen that. Only a signal handler's exception can still keep it from the caller.
    pub fn on_answered(&self) {
        self.is_taken.store(true, SeqCst);
        self.outcomes.taken.fetch_add(1, SeqCst);
    }

    pub fn on_told(&self, told: Told) {
        if told == Told::Failure {
            self.outcomes.taken.fetch_sub(self.is_taken.load(SeqCst).into(), SeqCst);
            self.outcomes.left_out.fetch_add((!self.is_written.load(SeqCst)).into(), SeqCst);
        }
    }
}
