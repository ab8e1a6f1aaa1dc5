//! Which batch and dead-letter block a stage's call belongs to, and whether all of a batch's calls have succeeded.
//!
//! Tasks and threads share a batch, so the borrow that ties a call to its block in Rust is a number here. It is checked
//! when the call is made, with the GIL held, and the call takes its turn at the worker in the same step.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use anabranch_client::{Error, LentState, Result};
use pyo3::PyResult;
use tokio::sync::watch;

use crate::error::{UnfinishedBatchError, exception, is_bad_request};

/// Names a batch, a block or a write. They ascend, and no two in a process are alike.
pub type Ticket = u64;

fn new_ticket() -> Ticket {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed) + 1
}

/// What a call says that it belongs to.
#[derive(Clone, Copy)]
pub struct Owner {
    pub batch: Ticket,
    pub block: Option<Ticket>,
}

/// What a call does with its batch.
#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    /// It writes, changes state or begins a dead-letter block.
    Output,
    Other,
}

const AFTER_THE_LOOP: &str = "a stage wrote or changed state after a loop over its batch had ended, as one over `list(batch)` \
    has; do that inside the first `for event in batch`, or give the stage `explicit_finish=True` and call `batch.finish()` \
    as the last step of each batch's work";
const AFTER_FINISH: &str =
    "a stage wrote or changed state after `batch.finish()`; make that the last step of the batch's work";

/// One worker's, for all its batches.
#[derive(Clone, Default)]
pub struct Scope {
    batch: Arc<Mutex<Option<OpenBatch>>>,
    /// Why the worker must commit no more. The caller that was refused may be a task whose error no one sees.
    stray_call: watch::Sender<Option<&'static str>>,
}

pub struct OpenBatch {
    ticket: Ticket,
    pub state: LentState,
    /// The writes and blocks that are not known to have succeeded.
    unfinished: BTreeSet<Ticket>,
    /// Likewise for changes of state.
    pub unfinished_changes: u64,
    block: Option<Block>,
    /// Why it takes no more output. It would be committed as it is, so a stage that had more to write could be stopped
    /// before that, by an exception that it swallows, and no one would know.
    closed: Option<&'static str>,
}

struct Block {
    ticket: Ticket,
    unfinished_changes: u64,
    /// One of its calls has failed for a reason that is no fault of its event's.
    has_met_trouble: bool,
}

impl Scope {
    pub fn begin_batch(&self, state: LentState) -> Ticket {
        let ticket = new_ticket();
        *self.lock() = Some(OpenBatch {
            ticket,
            state,
            unfinished: BTreeSet::new(),
            unfinished_changes: 0,
            block: None,
            closed: None,
        });
        ticket
    }

    /// Gives the batch's state back, and what keeps the batch from being finished, if anything.
    pub fn end_batch(&self) -> Option<(LentState, Option<&'static str>)> {
        let lack = self.lack();
        Some((self.lock().take()?.state, lack))
    }

    /// What keeps the open batch from being finished, if anything.
    pub fn lack(&self) -> Option<&'static str> {
        let batch = self.lock();
        let batch = batch.as_ref()?;
        let lack = if batch.unfinished_changes > 0 {
            Some("a change of state did not succeed, so its batch will come again")
        } else if !batch.unfinished.is_empty() {
            Some("a write or a dead-letter block did not succeed, so its batch will come again")
        } else {
            None
        };
        self.stray_call.borrow().or(lack)
    }

    /// Waits until a call has been refused for what it belongs to, and gives the reason.
    pub async fn stray_call(&self) -> &'static str {
        let mut reasons = self.stray_call.subscribe();
        reasons.wait_for(Option::is_some).await.ok().and_then(|it| *it).expect("this holds the sender")
    }

    /// Runs a call if its owner is the batch and the block that are open.
    pub fn admit<T>(
        &self,
        owner: Owner,
        access: Access,
        call: impl FnOnce(&mut OpenBatch) -> Result<T>,
    ) -> PyResult<T> {
        let reason = match self.lock().as_mut().filter(|batch| batch.ticket == owner.batch) {
            None => "the stage has moved on from this batch; use it only before taking the next",
            Some(&mut OpenBatch { closed: Some(reason), .. }) if access == Access::Output => reason,
            Some(batch) if batch.block.as_ref().map(|it| it.ticket) == owner.block => {
                return call(batch).map_err(exception);
            }
            Some(_) if owner.block.is_some() => {
                "a task used the batch after its dead-letter block had ended; end or cancel a block's tasks inside it"
            }
            Some(_) => {
                "another task or thread used the batch while a dead-letter block was open; let blocks run alone, and \
                 give a block's own threads its context, by `contextvars.copy_context().run`"
            }
        };
        self.stray_call.send_modify(|first| _ = first.get_or_insert(reason));
        Err(UnfinishedBatchError::new_err(reason))
    }

    /// Has the batch take no more output, if it is still open.
    pub fn close_batch(&self, batch: Ticket, is_explicit: bool) {
        if let Some(batch) = self.lock().as_mut().filter(|it| it.ticket == batch) {
            batch.closed = Some(if is_explicit { AFTER_FINISH } else { AFTER_THE_LOOP });
        }
    }

    /// Ends the block, unfinished, if it is still open.
    pub fn abandon_block(&self, block: Ticket) {
        self.lock().as_mut().and_then(|batch| batch.block.take_if(|it| it.ticket == block));
    }

    /// Records how a write or a block has ended.
    pub fn on_end(&self, call: Ticket, result: &Result<()>) {
        if let Some(batch) = self.lock().as_mut() {
            match result {
                Ok(()) => _ = batch.unfinished.remove(&call),
                Err(error) if batch.block.as_ref().is_some_and(|it| it.ticket < call) => {
                    batch.on_error(error)
                }
                Err(_) => {}
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<OpenBatch>> {
        self.batch.lock().expect("nothing panics with this lock")
    }
}

impl OpenBatch {
    pub fn begin_write(&mut self) -> Ticket {
        let ticket = new_ticket();
        self.unfinished.insert(ticket);
        ticket
    }

    pub fn begin_block(&mut self) -> Result<Ticket> {
        let ticket = self.begin_write();
        if let Some(outer) = &mut self.block {
            outer.has_met_trouble = true;
            return Err(Error::Invalid(
                "a stage can try only one event at a time for its dead letters".into(),
            ));
        }
        self.block =
            Some(Block { ticket, unfinished_changes: self.unfinished_changes, has_met_trouble: false });
        self.state.begin_savepoint();
        Ok(ticket)
    }

    /// An event can be to blame for a call that is invalid or too large, but not for a missing stream or an outage.
    pub fn on_error(&mut self, error: &Error) {
        if let Some(block) = &mut self.block {
            block.has_met_trouble |= !is_bad_request(error);
        }
    }

    /// Tells whether the block can end in that way. If not, it stays open.
    pub fn end_block(&mut self, rolls_back: bool) -> Result<bool> {
        let Some(block) = self.block.take_if(|it| !(rolls_back && it.has_met_trouble)) else {
            return Ok(false);
        };
        self.state.end_savepoint(rolls_back)?;
        if rolls_back {
            // Those of its writes that are still queued are ahead of its end, and so are taken back too.
            self.unfinished.split_off(&(block.ticket + 1));
            self.unfinished_changes = block.unfinished_changes;
        }
        Ok(true)
    }
}
