//! What is remembered of transactions that have ended.
//!
//! There are ten minutes' worth, so they take most of a busy cluster's snapshot. Those of one owner that ended in the
//! same second are stored, charged and forgotten together, and the indexes are rebuilt from them. That leaves about
//! 8 bytes for each outcome, and 10 for each participant. A commit without any attempt to remember, as a busy worker's
//! are, takes about 2.4 bytes in a [`CommitBlock`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_model::Resource::TransactionBytes;
use anabranch_model::{AbortReason, CommitNumber, Participant, TxnId};
use anabranch_wire::calls::control::Attempt;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::accounts::{Accounts, bytes_of};
use super::commit_block::{BLOCK_BYTES, CommitBlock, ENTRY_BYTES, block_of};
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
    /// The batches that have a part of each block.
    by_block: BTreeSet<(u64, BatchKey)>,
}

type BatchKey = (Uptime, Owner);

#[derive(Default, Serialize, Deserialize)]
struct Batch {
    /// Each with its number of participants.
    outcomes: Vec<(TxnId, Outcome, usize)>,
    /// Those of each transaction in turn.
    attempts: Vec<Attempt>,
    charged_bytes: u64,
    blocks: BTreeMap<u64, CommitBlock>,
}

impl Outcomes {
    pub fn get(&self, txn: TxnId) -> Option<Outcome> {
        self.find(txn).map(|(outcome, _)| outcome)
    }

    pub fn owner(&self, txn: TxnId) -> Option<&Owner> {
        self.find(txn).map(|(_, owner)| owner)
    }

    fn find(&self, txn: TxnId) -> Option<(Outcome, &Owner)> {
        if let Some((outcome, owner)) = self.by_txn.get(&txn) {
            return Some((*outcome, owner));
        }
        let block = block_of(txn);
        let mut parts = self.by_block.range((block, BatchKey::default())..).take_while(|it| it.0 == block);
        parts.find_map(|(_, key)| Some((Ok(self.batches[key].blocks[&block].get(txn)?), &key.1)))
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
        batch.charged_bytes = before.max(BATCH_BYTES + bytes_of(&owner));
        let is_in_block = outcome.is_ok_and(|commit| {
            let add_block = || {
                batch.charged_bytes += BLOCK_BYTES;
                self.by_block.insert((block_of(txn), (now.next_second(), owner.clone())));
                CommitBlock::new(commit)
            };
            attempts.is_empty()
                && batch.blocks.entry(block_of(txn)).or_insert_with(add_block).insert(txn, commit)
        });
        batch.charged_bytes += if is_in_block { ENTRY_BYTES } else { bytes_of(&(txn, outcome, attempts)) };
        accounts.adjust(&owner, TransactionBytes, before, batch.charged_bytes);
        if is_in_block {
            return;
        }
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
            let ((until, owner), batch) = self.batches.pop_first().expect("one has expired");
            for block in batch.blocks.into_keys() {
                self.by_block.remove(&(block, (until, owner.clone())));
            }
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
        let by_block =
            batches.iter().flat_map(|(key, batch)| batch.blocks.keys().map(|&block| (block, key.clone())));
        Ok(Self {
            by_block: by_block.collect(),
            by_txn: by_txn.collect(),
            by_attempt: by_attempt.collect(),
            batches,
        })
    }
}
