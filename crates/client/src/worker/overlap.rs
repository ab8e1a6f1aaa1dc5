//! A commit that goes on in the background while the worker fills its next transaction.
//!
//! Three rules keep that as safe as waiting. `specs/src/overlap.rs` shows that each is needed.
//!
//! 1. A receipt leaves only once the commit before it has been answered, so one commit is in flight at most.
//! 2. If that commit fails, the work that followed it is incomplete, and so is never committed.
//! 3. The worker neither asks for its committed position nor releases keys while a commit is in flight.

use std::pin::Pin;
use std::task::{Context, Poll};

use anabranch_model::{CommitNumber, Error, Result, TxnId};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::control::{Begin, Enlisted};
use futures::FutureExt;
use tokio::sync::oneshot;

use super::inputs::Positions;
use super::renewal::Renewal;
use crate::Transaction;

type Answer = Result<Option<CommitNumber>>;

/// The answer to a commit that [`Worker::start_commit`](super::Worker::start_commit) has started, as
/// [`Worker::commit`](super::Worker::commit) would have given it. Dropping it changes nothing.
pub struct PendingCommit(oneshot::Receiver<Answer>);

impl PendingCommit {
    pub(super) fn answered(commit: Option<CommitNumber>) -> Self {
        let (sender, receiver) = oneshot::channel();
        _ = sender.send(Ok(commit));
        Self(receiver)
    }
}

impl Future for PendingCommit {
    type Output = Answer;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Answer> {
        let dropped = |_| Err(Error::Interrupted("the worker was dropped during its commit".into()));
        self.0.poll_unpin(cx).map(|answer| answer.unwrap_or_else(dropped))
    }
}

/// All that a commit needs, however often it is tried.
pub struct Request {
    pub transaction: Transaction,
    pub renewal: Renewal,
    pub next: Option<Begin>,
}

type Outcome = Result<(CommitNumber, Option<Enlisted>)>;

pub struct InFlight {
    pub txn: TxnId,
    /// The position that it commits, if it has had any input.
    pub read_to: Option<Positions>,
    progress: Progress,
}

enum Progress {
    Trying(Task<(Box<Request>, Outcome)>),
    Answered(Box<Request>, Outcome),
    /// Only while one of the others is being made.
    Changing,
}

/// What the store has settled about a commit, for good.
pub struct Settled {
    pub outcome: Outcome,
    pub was_throttled: bool,
}

impl InFlight {
    pub fn start(env: &Env, request: Request, read_to: Option<Positions>) -> (Self, PendingCommit) {
        let ((sender, receiver), txn) = (oneshot::channel(), request.transaction.id());
        let task = env.spawn(try_once(Box::new(request)).inspect(|(_, outcome)| {
            _ = sender.send(outcome.clone().map(|(commit, _)| Some(commit)));
        }));
        (Self { txn, read_to, progress: Progress::Trying(task) }, PendingCommit(receiver))
    }

    /// Waits until the present try has ended. Safe to cancel.
    pub async fn answered(&mut self) {
        if let Progress::Trying(task) = &mut self.progress {
            let (request, outcome) = task.await;
            self.progress = Progress::Answered(request, outcome);
        }
    }

    /// For one that has been answered. If that left the matter open, it is tried again, and this gives the error.
    pub fn settle(&mut self, env: &Env) -> Result<Settled> {
        let Progress::Answered(request, outcome) = std::mem::replace(&mut self.progress, Progress::Changing)
        else {
            unreachable!("only a commit that has been answered is settled")
        };
        match outcome {
            Err(error) if is_open(&error) => {
                self.progress = Progress::Trying(env.spawn(try_once(request)));
                Err(error)
            }
            outcome => Ok(Settled { outcome, was_throttled: request.transaction.was_throttled() }),
        }
    }
}

async fn try_once(mut request: Box<Request>) -> (Box<Request>, Outcome) {
    let Request { transaction, renewal, next } = &mut *request;
if anabranch_platform::xon!("X_AHEAD") && let Some(n) = next.clone() && let Some(o) = Box::pin(transaction.ahead(n)).await { anabranch_platform::xt("done", transaction.id().0); return (request, o); }
    let outcome = match renewal.during(transaction.flush()).await {
        Ok(()) => transaction.commit_and_begin(next.clone()).await,
        Err(error) => Err(error),
    };
anabranch_platform::xt("done", transaction.id().0);
    if outcome.as_ref().is_err_and(|error| error.is_refusal() && !is_lost(error)) {
        _ = Box::pin(transaction.abort()).await;
    }
    // It will be tried again unasked, so it must not be called not applied.
    (request, outcome.map_err(|error| if is_open(&error) { error.in_doubt() } else { error }))
}

fn is_open(error: &Error) -> bool {
    !is_lost(error) && !error.is_refusal()
}

/// Whether a commit's error leaves nothing to do but to go back to the committed position.
pub fn is_lost(error: &Error) -> bool {
    matches!(error, Error::Aborted { .. } | Error::GivenUp { .. } | Error::Forgotten(_))
}
