//! The controller's side of a container: its orders.

use anabranch_ledger::Urgency;
use anabranch_model::{OrderNumber, Result, SegmentId};
use anabranch_wire::calls::orders::{Obey, Obeyed, Order};

use super::Container;
use super::core::Core;
use crate::state::Record;

impl Container {
    /// The orders are accepted before this returns, so calls keep their order. The future waits for the log.
    pub fn obey(&self, obey: Obey) -> impl Future<Output = Result<Obeyed>> + use<> {
        let env = self.env.clone();
        self.merges_accepted.notify_one();
        self.durably(Urgency::Control, move |core| {
            if core.state().keeps_results_up_to(obey.logged) {
                core.propose(Record::Logged(obey.logged), Urgency::Control);
            }
            for (order, number) in obey.orders.into_iter().zip(obey.first.0..) {
                if OrderNumber(number) == core.state().obeyed().next() {
                    carry_out(core, order);
                } else {
                    env.count("order_passed_over");
                }
            }
            Ok(core.state().results())
        })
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
    grown.dedup();
    grown.into_iter().for_each(|segment| core.reveal(segment, lsn));
    if ends_segments {
        core.forget_ended_segments();
    }
}
