//! What a leader does in a cluster whose logs may have gone back by different amounts. See [`Salvage`].
//!
//! Its own log may then have forgotten ids that containers still use, so it hands out none, and queues no order. It
//! places containers, says which streams and segments it knows of, and passes on an operator's word to give up a piece.

use anabranch_model::{ContainerId, NodeName, Result};
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::control::{ControlCall, Lack};
use anabranch_wire::calls::orders::LeaderId;

use super::Leader;
use crate::state::Stream;

impl Leader {
    /// Cuts are refused since they are orders, and transactions' outcomes since the log may have lost them.
    pub(super) fn require_allowed(&self, call: &ControlCall) -> Result<()> {
        match (call, &self.salvage) {
            (_, None)
            | (
                ControlCall::OpenStream(_)
                | ControlCall::OpenTopic(_)
                | ControlCall::GetMap(_)
                | ControlCall::ListStreams(_)
                | ControlCall::DescribeStream(_)
                | ControlCall::GetHead(_)
                | ControlCall::GetBase(_)
                | ControlCall::GetAcceptedLosses(_)
                | ControlCall::GetSegments(_)
                | ControlCall::GetSuccessors(_)
                | ControlCall::NewRequestId(_)
                | ControlCall::ListGroups(_)
                | ControlCall::GetStatus(_)
                | ControlCall::GetCheckedStatus(_)
                | ControlCall::GetPending(_)
                | ControlCall::GetUsage(_)
                | ControlCall::GiveUpPieces(_)
                | ControlCall::Identify(_),
                _,
            ) => Ok(()),
            (_, Some(_)) => Err(Salvage::refusal()),
        }
    }

    /// Neither side's word is enough: this log may have forgotten a commit, and a container may never have been sent one.
    pub(super) fn containers_that_lack_commits(&self, stream: &Stream) -> Vec<(ContainerId, Lack)> {
        if self.salvage.is_none() {
            return Vec::new();
        }
        let (hosts, queues) = (self.hosts.placer.observations(), &self.state().queues);
        let lack = |container| {
            let reports = hosts.values().flat_map(|it| &it.containers).filter(|it| it.container == container);
            match reports.max_by_key(|it| it.epoch).and_then(|it| it.merges.as_ref()) {
                Some(progress) => {
                    queues.get(container).unwrap_or(&Default::default()).lack(stream.id(), progress)
                }
                None => Some(Lack::Report),
            }
        };
        self.state().placement.seats.keys().filter_map(|&it| Some((it, lack(it)?))).collect()
    }

    /// A leader asks for reports only once its ledger is in the registry, so a sound log knows of every such leader.
    pub(super) fn on_lost_leader(&mut self, host: &NodeName, LeaderId { epoch: former, .. }: LeaderId) {
        if self.salvage.is_none() {
            let evidence =
                format!("host {host} has had a leader of epoch {former}, which the controller's log lacks");
            self.declare_out_of_step_once_confirmed(Salvage { evidence, may_deliver_orders: false });
        }
    }

    /// A leader that has been deposed unawares hears of its successor and of its orders, and is never confirmed.
    pub(super) fn declare_out_of_step_once_confirmed(&mut self, salvage: Salvage) {
        match &mut self.doubt {
            Some((_, first)) => first.may_deliver_orders &= salvage.may_deliver_orders,
            None => self.doubt = Some((self.journal.ask_for_confirmation(), salvage)),
        }
    }

    /// This comes before any answer that the same entry lets go.
    pub(super) fn settle_doubt(&mut self) {
        let durable = self.journal.durable();
        if let Some((_, salvage)) = self.doubt.take_if(|(confirmed, _)| *confirmed <= durable) {
            self.declare_out_of_step(salvage);
        }
    }

    /// Makes the cluster read-only for good. A later leader could not tell, once it had queued as many orders.
    fn declare_out_of_step(&mut self, salvage: Salvage) {
        if self.salvage.is_some() {
            return;
        }
        tracing::error!("the cluster can only be read from now on: {}", salvage.evidence);
        self.context.env.count("logs_out_of_step");
        let registry = self.context.registry.clone();
        self.order_senders.note_salvage(&salvage);
        self.salvage = Some(salvage.clone());
        // What they wait for may be logged, and yet never be carried out.
        self.drop_callers();
        self.context.env.spawn(async move { salvage.declare(&registry).await }).detach();
    }
}
