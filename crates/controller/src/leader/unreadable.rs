//! Lets an operator give up committed events that cannot be read, so that their segments can go on, and accept the gaps, so
//! that readers can.
//!
//! Nothing else ever gives them up, since a read that fails shows nothing about the next one.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{ContainerId, Error, Offset, Result, TxnId};
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::control::{AcceptLosses, GetAcceptedLosses, GiveUpPieces, RequestId};
use anabranch_wire::calls::events::PieceId;
use anabranch_wire::calls::orders::Order;
use anabranch_wire::rpc::{Inbound, Responder};
use futures::future::join_all;

use super::Leader;
use crate::state::{Record, Subject};

/// In a read-only cluster, the caller tries again after this.
const TOLD_WITHIN: Duration = Duration::from_secs(5);

impl Leader {
    pub(super) fn accept_losses(&mut self, Inbound { request, responder, .. }: Inbound<AcceptLosses>) {
        let outcome = self.enact(self.state().streams.admit_accept_losses(request));
        self.journal.answer_freshly(responder, outcome);
    }

    pub(super) fn get_accepted_losses(&mut self, call: Inbound<GetAcceptedLosses>) {
        let losses = self.state().streams.get(call.request.stream).map(|it| it.accepted_losses.clone());
        self.journal.answer_freshly(call.responder, losses);
    }

    pub(super) fn give_up_pieces(&mut self, Inbound { request, responder, .. }: Inbound<GiveUpPieces>) {
        let GiveUpPieces { request_id, txn } = request;
        if self.salvage.is_some() {
            return self.give_up_in_salvage(request_id, txn, responder);
        }
        let admit =
            |leader: &mut Self| leader.unreadable_pieces(txn).map(|it| Some(Record::GiveUpPieces(it)));
        let outcome = self
            .require_log_for_administrator()
            .and_then(|()| self.once(request_id, Subject::UnreadablePieces(txn), admit));
        self.journal.answer(responder, outcome);
    }

    /// No order is queued in a read-only cluster, and the containers that wait may take none. So each is told by itself.
    /// The log keeps only that the request was accepted, so that a repeat is not refused once its pieces are gone.
    fn give_up_in_salvage(&mut self, id: RequestId, txn: TxnId, responder: Responder<GiveUpPieces>) {
        let pieces = self.unreadable_pieces(txn).unwrap_or_default();
        let outcome = match pieces.is_empty() {
            true => self.outcome_of(id).unwrap_or_else(|| Err(Salvage::refusal())),
            false => self.once(id, Subject::UnreadablePieces(txn), |_| Ok(None)),
        };
        if outcome.is_err() {
            return self.journal.answer(responder, outcome);
        }
        let send = |(container, pieces)| self.order_senders.send_unnumbered(container, Order::GiveUp(pieces));
        let (sent, env) = (join_all(pieces.into_iter().map(send)), self.context.env.clone());
        let silent = Error::Interrupted("a container has not confirmed that it gives the pieces up".into());
        let timer = env.clone();
        let answer =
            async move { responder.finish(timer.timeout(TOLD_WITHIN, sent).await.map(drop).ok_or(silent)) };
        self.journal.when_durable(move || env.spawn(answer).detach());
    }

    /// It names only what the status shows, so that the transaction's sound pieces are never at risk.
    fn unreadable_pieces(&self, txn: TxnId) -> Result<BTreeMap<ContainerId, Vec<(PieceId, Offset)>>> {
        let mut pieces: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for report in self.hosts.placer.observations().into_values().flat_map(|host| host.containers) {
            for it in report.unreadable.iter().filter(|it| it.txn == txn) {
                pieces.entry(report.container).or_default().push((it.piece, it.from));
            }
        }
        if pieces.is_empty() {
            return Err(Error::Invalid(format!(
                "no piece of transaction {txn} is known to be unreadable; `anabranch status` lists those that are"
            )));
        }
        Ok(pieces)
    }
}
