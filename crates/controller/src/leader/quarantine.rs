//! Keeps a bug that one call or job meets from stopping every controller in turn.
//!
//! A panic ends the leader's term as a crash would: its state and its unsent records are dropped, and the next leader
//! replays the log. But the process lives, and sets aside the work that it had in hand, so retries cost it nothing more.
//! Another leader may have done that work, so its callers are told only that the outcome is unknown.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Checksum, Error, Result, TxnId};
use anabranch_platform::Env;
use anabranch_wire::calls::control::ControlCall;
use parking_lot::Mutex;

use super::backlog::Job;
use crate::state::Owner;
use crate::tuning::QUARANTINE_TIME;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspect {
    /// Any copy of one request.
    Call {
        client: Owner,
        name: &'static str,
        checksum: u32,
    },
    /// Calls with receipts are many and large, so they are known by their transaction.
    Receipt {
        client: Owner,
        txn: TxnId,
    },
    Job(Job),
}

impl Suspect {
    pub fn of(call: &ControlCall, client: Owner) -> Self {
        match call {
            ControlCall::HandIn(call) => Self::Receipt { client, txn: call.request.txn },
            ControlCall::Commit(call) => Self::Receipt { client, txn: call.request.txn },
            ControlCall::CommitAndBegin(call) => Self::Receipt { client, txn: call.request.commit.txn },
            _ => {
                let (name, request) = call.encode_request();
                Self::Call { client, name, checksum: Checksum::of(&request).0 }
            }
        }
    }
}

/// It outlasts a leader's term.
#[derive(Clone, Default)]
pub struct Quarantine(Arc<Mutex<Suspects>>);

#[derive(Default)]
struct Suspects {
    /// Innermost last, since a call may go on to decide a commit.
    in_hand: Vec<Suspect>,
    held_until: BTreeMap<Suspect, Instant>,
}

impl Quarantine {
    /// If this succeeds, any panic until [`Quarantine::end`] is blamed on `work`.
    pub(super) fn begin(&self, work: Suspect, now: Instant) -> Result<()> {
        let mut suspects = self.0.lock();
        if suspects.held_until.get(&work).is_some_and(|until| now < *until) {
            return Err(Error::Interrupted("the request met a bug in the controller; see its log".into()));
        }
        suspects.in_hand.push(work);
        Ok(())
    }

    pub(super) fn end(&self) {
        self.0.lock().in_hand.pop();
    }

    /// Gives `None` after a panic, and the leader must then be dropped. A panic outside any call or job would only come
    /// again, so that still stops the process.
    pub(super) fn confine<T>(&self, env: &Env, turn: impl FnOnce() -> T) -> Option<T> {
        let broken = match env.confine(turn) {
            Ok(done) => return Some(done),
            Err(broken) => broken,
        };
        let mut suspects = self.0.lock();
        let Some(work) = std::mem::take(&mut suspects.in_hand).pop() else { panic!("{broken}") };
        tracing::error!(
            ?work,
            "giving up the lead, and setting aside work that broke an invariant: {broken}"
        );
        env.count("controller_work_quarantined");
        suspects.held_until.retain(|_, until| env.now() < *until);
        suspects.held_until.insert(work, env.now() + QUARANTINE_TIME);
        None
    }
}
