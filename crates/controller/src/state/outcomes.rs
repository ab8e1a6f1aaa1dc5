//! What is remembered of transactions that have ended.
//!
//! There are ten minutes' worth, so they take most of a busy cluster's snapshot. Those of one owner that ended in the
//! same second are stored, charged and forgotten together, and the indexes are rebuilt from them. That leaves about
//! 8 bytes for each outcome, and 10 for each participant.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::Resource::TransactionBytes;
use anabranch_model::{AbortReason, CommitNumber, Participant, TxnId};
use anabranch_wire::calls::control::Attempt;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::accounts::{Accounts, bytes_of};
use super::{Owner, Uptime};

/// What a batch takes beside its owner's name and its contents.
const BATCH_BYTES: u64 = 48;

pub(super) type Outcome = Result<CommitNumber, AbortReason>;

#[derive(Default)]
pub(super) struct Outcomes {
    /// By a time before which all of the batch had ended. Only this is in the snapshot.
    batches: BTreeMap<(Uptime, Owner), Batch>,
    by_txn: BTreeMap<TxnId, (Outcome, Arc<Owner>)>,
    /// Kept as long as the outcome, so that a delayed request does not enlist a participant who will never speak.
    by_attempt: BTreeMap<Attempt, (TxnId, Participant)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Batch {
    /// Each with its number of participants.
    outcomes: Vec<(TxnId, Outcome, usize)>,
    /// Those of each transaction in turn.
    attempts: Vec<Attempt>,
    charged_bytes: u64,
}

impl Outcomes {
    pub fn get(&self, txn: TxnId) -> Option<Outcome> {
        self.by_txn.get(&txn).map(|(outcome, _)| *outcome)
    }

    pub fn owner(&self, txn: TxnId) -> Option<&Owner> {
        self.by_txn.get(&txn).map(|(_, owner)| &**owner)
    }

    pub fn enlisted(&self, attempt: Attempt) -> Option<(TxnId, Participant)> {
        self.by_attempt.get(&attempt).copied()
    }

    pub fn remember(
        &mut self,
        (txn, outcome): (TxnId, Outcome),
        attempts: &[Attempt],
        owner: Owner,
        now: Uptime,
        accounts: &mut Accounts,
    ) {
        let batch = self.batches.entry((now.next_second(), owner.clone())).or_default();
        let before = batch.charged_bytes;
        batch.charged_bytes =
            before.max(BATCH_BYTES + bytes_of(&owner)) + bytes_of(&(txn, outcome, attempts));
        accounts.adjust(&owner, TransactionBytes, before, batch.charged_bytes);
        let owner = batch.outcomes.first().map_or_else(|| Arc::new(owner), |it| self.by_txn[&it.0].1.clone());
        batch.outcomes.push((txn, outcome, attempts.len()));
        batch.attempts.extend(attempts);
        self.by_txn.insert(txn, (outcome, owner));
        self.by_attempt.extend(attempts.iter().copied().zip(participants(txn, attempts.len())));
    }

    pub fn have_expired(&self, ended_before: Uptime) -> bool {
        self.batches.keys().next().is_some_and(|(until, _)| *until <= ended_before)
    }

    pub fn expire(&mut self, ended_before: Uptime, accounts: &mut Accounts) {
        while self.have_expired(ended_before) {
            let ((_, owner), batch) = self.batches.pop_first().expect("one has expired");
            accounts.adjust(&owner, TransactionBytes, batch.charged_bytes, 0);
            for (txn, ..) in batch.outcomes {
                self.by_txn.remove(&txn);
            }
            for attempt in batch.attempts {
                self.by_attempt.remove(&attempt);
            }
        }
    }
}

fn participants(txn: TxnId, count: usize) -> impl Iterator<Item = (TxnId, Participant)> {
    (0..count).map(move |number| (txn, Participant(number as u32)))
}

impl Serialize for Outcomes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.batches.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Outcomes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let batches = BTreeMap::<(Uptime, Owner), Batch>::deserialize(deserializer)?;
        let by_txn = batches.iter().flat_map(|((_, owner), batch)| {
            let owner = Arc::new(owner.clone());
            batch.outcomes.iter().map(move |&(txn, outcome, _)| (txn, (outcome, owner.clone())))
        });
        let by_attempt = batches.values().flat_map(|batch| {
            let enlisted = batch.outcomes.iter().flat_map(|&(txn, _, count)| participants(txn, count));
            batch.attempts.iter().copied().zip(enlisted)
        });
        Ok(Self { by_txn: by_txn.collect(), by_attempt: by_attempt.collect(), batches })
    }
}
