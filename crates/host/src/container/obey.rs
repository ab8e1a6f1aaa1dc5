//! The controller's side of a container: orders, and the checking of receipts.

use anabranch_ledger::Urgency;
use anabranch_model::{Offset, OrderNumber, Result, SegmentId, ShadowId, TxnId};
use anabranch_wire::calls::orders::{Obey, Obeyed, Order};

use super::Container;
use super::core::Core;
use crate::state::Record;

impl Container {
    /// The orders are carried out before this returns, so calls keep their order. The future waits for the log.
    ///
    /// An order may go through all that the container holds, and a host that is silent for a second is replaced. So
    /// the call ends when its time is up, and its answer says how far it got.
    pub fn obey(&self, obey: Obey) -> impl Future<Output = Result<Obeyed>> + use<> {
        let (env, slice_ends) = (self.env.clone(), self.env.now() + self.settings.time_slice);
        self.durably(Urgency::Control, move |core| {
            if core.state().keeps_results_up_to(obey.logged) {
                core.propose(Record::Logged(obey.logged), Urgency::Control);
            }
            for (order, number) in obey.orders.into_iter().zip(obey.first.0..) {
                if OrderNumber(number) != core.state().obeyed().next() {
                    env.count("order_passed_over");
                    continue;
                }
                carry_out(core, order);
                if env.now() >= slice_ends {
                    env.count("orders_ran_out_of_time");
                    break;
                }
            }
            Ok(core.state().results())
        })
    }

    /// Gives the transactions whose shadows are not as stated.
    ///
    /// A durable shadow stays until its transaction ends, so agreeing needs no word from the log. Disagreeing does.
    pub async fn verify(&self, shadows: &[(ShadowId, Offset)]) -> Result<Vec<TxnId>> {
        let all_hold = |core: &Core| {
            let durable = core.durable();
            shadows.iter().all(|(id, length)| {
                core.state().shadow(*id).is_some_and(|run| run.length == length.0 && run.is_durable(durable))
            })
        };
        if all_hold(&*self.serving()?) {
            return Ok(Vec::new());
        }
        let false_receipts = |core: &mut Core| {
            let is_false = |(id, length): &&(ShadowId, Offset)| {
                core.state().shadow(*id).map_or(0, |run| run.length) != length.0
            };
            let mut txns: Vec<_> = shadows.iter().filter(is_false).map(|(id, _)| id.txn).collect();
            txns.sort_unstable();
            txns.dedup();
            Ok(txns)
        };
        self.durably(Urgency::Control, false_receipts).await
    }
}

fn carry_out(core: &mut Core, order: Order) {
    let mut grown: Vec<SegmentId> = match &order {
        Order::Merge { pieces, .. } => pieces.iter().map(|piece| piece.segment).collect(),
        Order::Seal { segment, .. } => vec![*segment],
        _ => Vec::new(),
    };
    let ends_segments = matches!(order, Order::Seal { .. } | Order::Delete { .. });
    let frees_room = matches!(order, Order::Delete { .. } | Order::FreeClient(_));
    let lsn = core.propose(Record::Order(order), if frees_room { Urgency::Relief } else { Urgency::Control });
    if frees_room {
        core.note_scan();
    }
    grown.dedup();
    grown.into_iter().for_each(|segment| core.reveal(segment, lsn));
    if ends_segments {
        core.forget_ended_segments();
    }
}
