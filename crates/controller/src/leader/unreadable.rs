//! Lets an operator give up committed events that cannot be read, so that their segments can go on.
//!
//! Nothing else ever gives them up, since a read that fails shows nothing about the next one.

use std::collections::BTreeMap;

use anabranch_model::{Error, Result, TxnId};
use anabranch_wire::calls::control::GiveUpPieces;
use anabranch_wire::rpc::Inbound;

use super::Leader;
use crate::state::{Record, Subject};

impl Leader {
    pub(super) fn give_up_pieces(&mut self, Inbound { request, responder, .. }: Inbound<GiveUpPieces>) {
        let GiveUpPieces { request_id, txn } = request;
        let admit = |leader: &mut Self| leader.admit_giving_up(txn).map(Some);
        let outcome = self
            .require_log_for_administrator()
            .and_then(|()| self.once(request_id, Subject::UnreadablePieces(txn), admit));
        self.journal.answer(responder, outcome);
    }

    /// It names only what the status shows, so that the transaction's sound pieces are never at risk.
    fn admit_giving_up(&self, txn: TxnId) -> Result<Record> {
        let mut pieces: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for report in self.hosts.roster.observations().into_values().flat_map(|host| host.containers) {
            for it in report.unreadable.iter().filter(|it| it.txn == txn) {
                pieces.entry(report.container).or_default().push((it.piece, it.from));
            }
        }
        if pieces.is_empty() {
            return Err(Error::Invalid(format!(
                "no piece of transaction {txn} is known to be unreadable; `anabranch status` lists those that are"
            )));
        }
        Ok(Record::GiveUpPieces(pieces))
    }
}
