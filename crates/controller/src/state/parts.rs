//! Holds a commit by id to the parts that it expects.
//!
//! A participant that never reached the store is missed only if the commit says what it expects. One that ran twice must
//! not stand in for it, so no two parts of a transaction have the same name. A second run may write other keys and data, so
//! parts without names are told apart only by their streams.

use std::collections::BTreeSet;

use anabranch_model::Resource::TransactionBytes;
use anabranch_model::{AbortReason, Error, PartName, Participant, Result, TxnId};
use anabranch_wire::calls::control::{Commit, NamePart};

use super::accounts::{Purpose, bytes_of};
use super::transactions::Transaction;
use super::{Bounds, Record, State};

impl State {
    /// Gives no record for a repeat, and an abort if another participant has the name.
    pub fn admit_name_part(&self, request: NamePart, bounds: &Bounds) -> Result<Option<Record>> {
        let NamePart { txn, participant, ref name } = request;
        let transaction = self.transactions.get(txn)?;
        if let Some(&holder) = transaction.parts.get(name) {
            return Ok((holder != participant).then_some(Record::Abort(txn, AbortReason::WrongParticipants)));
        }
        if !transaction.has_joined(participant) || transaction.parts.values().any(|it| *it == participant) {
            return Err(Error::Invalid(format!(
                "transaction {txn} has no unnamed participant {participant}"
            )));
        }
        let more = (TransactionBytes, bytes_of(&request));
        self.accounts.require(&self.transactions.bill(txn).owner, more, Purpose::Continue, bounds)?;
        Ok(Some(Record::NamePart(request)))
    }

    /// Gives an abort unless just these have joined. The participant that began it needs no name.
    pub fn admit_parts(&self, txn: TxnId, expected: &BTreeSet<PartName>) -> Option<Record> {
        let parts = &self.transactions.get(txn).ok()?.parts;
        let joined = parts.values().filter(|it| **it != Participant(0)).count();
        match parts.keys().eq(expected) {
            true => self.transactions.admit_count(txn, Some(joined as u32 + 1)),
            false => Some(Record::Abort(txn, AbortReason::WrongParticipants)),
        }
    }

    /// For a commit by id that lists no names. Only a repeat may lack the count as well.
    pub fn admit_counted(&self, txn: TxnId, participants: Option<u32>) -> Result<Option<Record>> {
        let Ok(transaction) = self.transactions.get(txn) else { return Ok(None) };
        match participants {
            None if !transaction.closed => Err(Commit::expects_nothing(txn)),
            // With fewer, there is no second part for a repeat to stand in for.
            Some(3..) if !transaction.is_counted => Ok(Some(Record::CountParts(txn))),
            _ => Ok(None),
        }
    }

    /// Whether a count may have taken one part's second run for another part. Every receipt must be in.
    pub(super) fn may_have_counted_a_repeat(&self, transaction: &Transaction) -> bool {
        if !transaction.is_counted {
            return false;
        }
        let known = BTreeSet::from_iter(transaction.parts.values().chain([&Participant(0)]));
        let mut taken = BTreeSet::new();
        transaction.receipts.values().filter(|it| !known.contains(&it.participant)).any(|receipt| {
            let streams = BTreeSet::from_iter(
                receipt.origins().filter_map(|it| Some(self.streams.segment(it)?.stream)),
            );
            streams.is_empty() || !streams.into_iter().all(|stream| taken.insert(stream))
        })
    }

    pub(super) fn name_part(&mut self, request: NamePart) {
        self.charge_transaction(request.txn, bytes_of(&request));
        self.transactions.open_mut(request.txn).parts.insert(request.name, request.participant);
    }
}
