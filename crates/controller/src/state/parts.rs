//! Holds a commit by id to the parts that it expects.
//!
//! A participant that never reached the store is missed only if the commit says what it expects. One that ran twice must
//! not stand in for it, so no two parts of a transaction have the same name.

use std::collections::BTreeSet;

use anabranch_model::Resource::TransactionBytes;
use anabranch_model::{AbortReason, Error, PartName, Participant, Result, TxnId};
use anabranch_wire::calls::control::NamePart;

use super::accounts::{Purpose, bytes_of};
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

    pub(super) fn name_part(&mut self, request: NamePart) {
        self.charge_transaction(request.txn, bytes_of(&request));
        self.transactions.open_mut(request.txn).parts.insert(request.name, request.participant);
    }
}
