//! What becomes of a producer's open transaction when a group has lost the member that it is tied to. No I/O happens here.
//!
//! | the transaction | it is |
//! | --- | --- |
//! | has the member's offsets | doomed |
//! | has another member's, as when consumers take turns with a pool of producers | left alone |
//! | has none, and so may be the lost member's punctuation | doomed, until a member that was there before sends offsets in it |
//!
//! The last two are known only to the tenure that saw them. A later one dooms more, which is safe.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::TxnId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::access::Actor;

/// How a group's lost member is tied to a transactional id.
#[derive(Serialize, Deserialize)]
pub enum Tie {
    /// As `LastSentIn`, for a coordinator of release 0.4.0. It dooms any transaction.
    SentOffsets(u64),
    /// It is a thread of Streams, and has only named the id, as anyone could. That counts for whichever instance has the id,
    /// if the member may use it.
    NamedBy(Actor),
    /// This instance of the producer last sent the member's offsets in this transaction.
    LastSentIn { instance: u64, txn: TxnId, member: String },
}

/// A member of a group, whose offsets a transaction is about to get.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sender {
    pub member: String,
    /// Since it first asked for an assignment.
    pub age: Duration,
}

enum Standing {
    UsedBy(String),
    DoomedAt(Instant),
}

/// Those of a shard's open transactions, under their transactional ids.
#[derive(Default)]
pub(super) struct Standings(Mutex<BTreeMap<String, (TxnId, Standing)>>);

impl Standings {
    /// Gives whether the transaction is to be doomed, or to stay so.
    pub fn note_lost(&self, id: &str, (open, is_doomed): (TxnId, bool), tie: &Tie, now: Instant) -> bool {
        let mut all = self.0.lock();
        match (tie, all.get(id).filter(|(txn, _)| *txn == open)) {
            (Tie::LastSentIn { txn, .. }, _) if *txn == open => drop(all.remove(id)),
            (Tie::LastSentIn { member, .. }, Some((_, Standing::UsedBy(user)))) if user != member => {
                return is_doomed;
            }
            (Tie::LastSentIn { .. }, None) if is_doomed => {}
            (Tie::LastSentIn { .. }, _) => drop(all.insert(id.to_owned(), (open, Standing::DoomedAt(now)))),
            _ => drop(all.remove(id)),
        }
        true
    }

    /// The same. A lost member that has joined again is too young to save the transaction that it had open.
    pub fn note_sender(
        &self,
        id: &str,
        (open, is_doomed): (TxnId, bool),
        sender: &Sender,
        now: Instant,
    ) -> bool {
        let mut all = self.0.lock();
        let is_older = |(txn, standing): &(TxnId, Standing)| {
            *txn == open && matches!(standing, Standing::DoomedAt(at) if now - *at <= sender.age)
        };
        let stays_doomed = is_doomed && !all.get(id).is_some_and(is_older);
        if !stays_doomed {
            all.insert(id.to_owned(), (open, Standing::UsedBy(sender.member.clone())));
        }
        stays_doomed
    }

    pub fn note_ended(&self, id: &str) {
        self.0.lock().remove(id);
    }
}
