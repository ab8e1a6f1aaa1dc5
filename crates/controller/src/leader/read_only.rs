//! What a leader does in a cluster whose logs may have gone back by different amounts. See [`Salvage`].
//!
//! Its own log may then have forgotten ids that containers still use, so it hands out none, and queues no order. It
//! places containers, says which streams and segments it knows of, and passes on an operator's word to give up a piece.

use anabranch_model::Result;
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::control::ControlCall;

use super::Leader;

impl Leader {
    /// Cuts are refused since they are orders, and transactions' outcomes since the log may have lost them.
    pub(super) fn require_allowed(&self, call: &ControlCall) -> Result<()> {
        match (call, &self.salvage) {
            (_, None)
            | (
                ControlCall::OpenStream(_)
                | ControlCall::GetMap(_)
                | ControlCall::ListStreams(_)
                | ControlCall::DescribeStream(_)
                | ControlCall::GetHead(_)
                | ControlCall::GetSegments(_)
                | ControlCall::NewRequestId(_)
                | ControlCall::ListGroups(_)
                | ControlCall::GetStatus(_)
                | ControlCall::GetPending(_)
                | ControlCall::GetUsage(_)
                | ControlCall::GiveUpPieces(_)
                | ControlCall::Identify(_),
                _,
            ) => Ok(()),
            (_, Some(_)) => Err(Salvage::refusal()),
        }
    }

    /// Makes the cluster read-only for good. A later leader could not tell, once it had queued as many orders.
    pub(super) fn declare_out_of_step(&mut self, evidence: String) {
        if self.salvage.is_some() {
            return;
        }
        tracing::error!("the cluster can only be read from now on: {evidence}");
        self.around.env.count("logs_out_of_step");
        let (salvage, registry) =
            (Salvage { evidence, may_deliver_orders: false }, self.around.registry.clone());
        self.couriers.note_salvage(&salvage);
        self.salvage = Some(salvage.clone());
        self.around.env.spawn(async move { salvage.declare(&registry).await }).detach();
    }
}
