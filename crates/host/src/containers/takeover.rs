//! Takes a container over, and runs it until another host has it.

use std::convert::Infallible;
use std::sync::Arc;

use anabranch_container::backup::seed;
use anabranch_container::{Container, ContainerContext, check_log_against_storage};
use anabranch_ledger::{IfMissing, Log, LogClient, Preload, Replicated, Stopped, Wait};
use anabranch_model::{ContainerId, LogId, OwnerEpoch};
use anabranch_platform::Env;
use anabranch_wire::calls::orders::Phase;

use super::pull::Puller;
use super::slots::{Slots, Tenant};
use super::successor::Successor;
use crate::node::NodeHandle;
use crate::tuning::BLOCKED_TAKEOVER_AWAITED_FOR;

/// What a host's takeovers need of it.
pub(super) struct Takeovers {
    pub env: Env,
    pub node: NodeHandle,
    pub context: ContainerContext,
    pub logs: LogClient,
    pub slots: Arc<Slots>,
    pub puller: Arc<Puller>,
}

impl Takeovers {
    /// The container does its bulk work in `shard`.
    pub async fn hold(
        self: Arc<Self>,
        shard: Env,
        id: ContainerId,
        epoch: OwnerEpoch,
        if_missing: IfMissing,
        successor: Option<Successor>,
    ) {
        let began = self.env.now();
        let waiting = |what: Wait| {
            // It can go out with the next regular report.
            if let Some(slot) = self.slots.lock().at_epoch(id, epoch) {
                slot.tenant = Tenant::Absent(Phase::TakingOver(Some(what.to_string())));
                slot.awaits_proof = what.is_for_proof();
            }
        };
        let take_over = async {
            let preload = match successor {
                Some(successor) => successor.stop().await,
                None => Preload::default(),
            };
            let log = Log::take_over(&self.logs, LogId::Container(id), epoch, if_missing, &waiting).await?;
            let fenced_in = self.env.now() - began;
            let mut machine = Replicated::recover_from(preload, log, &waiting).await?;
            if if_missing == IfMissing::Create {
                seed::plant_if_restored(&self.context, (self.logs.cluster(), id), &mut machine).await?;
            }
            check_log_against_storage(&self.context, id, &machine).await?;
            Ok((machine, fenced_in))
        };
        let watchdog = self.env.spawn(self.clone().check_reach(id, epoch));
        let taken = take_over.await;
        drop(watchdog);
        self.slots.set_reach(id, epoch, true);
        let stopped = match taken {
            Ok((machine, fenced_in)) => {
                tracing::info!(container = %id, %epoch, took = ?self.env.now() - began, ?fenced_in, "took over");
                let context = ContainerContext { env: shard, ..self.context.clone() };
                let container = Arc::new(Container::new(id, machine, context));
                self.slots.set_tenant(id, epoch, Tenant::Serving(container.clone()));
                self.slots.empty_takeover_buffer(id, epoch);
                tokio::select! {
                    biased;
                    stopped = container.run() => stopped,
                    never = self.puller.pull_pieces(&container) => match never {},
                }
            }
            Err(stopped) => stopped,
        };
        let phase = match stopped {
            Stopped::Superseded(by) => Phase::Lost(by),
            Stopped::Halted(reason) => {
                tracing::error!(container = %id, reason, "a container has halted; see the runbook");
                self.env.count("container_halted");
                Phase::Halted(reason)
            }
            Stopped::Failed(error) => {
                tracing::error!(container = %id, %error, "cannot serve a container");
                Phase::TakingOver(Some(format!("an operator: {error}")))
            }
        };
        let is_lost = matches!(phase, Phase::Lost(by) if by > epoch);
        self.slots.set_tenant(id, epoch, Tenant::Absent(phase));
        self.slots.empty_takeover_buffer(id, epoch);
        if is_lost {
            self.node.on_fenced(id).await;
        }
    }

    /// A takeover that is slow for want of a link can be made elsewhere. One that is slow for any other reason cannot.
    async fn check_reach(self: Arc<Self>, id: ContainerId, epoch: OwnerEpoch) -> Infallible {
        tokio::select! {
            biased;
            never = self.logs.watch_reach(LogId::Container(id), |it| self.slots.set_reach(id, epoch, it)) => never,
            never = self.measure_reach(id, epoch) => never,
            never = self.close_buffer_if_blocked(id, epoch) => never,
        }
    }

    /// Under pressure it is the clients that hold the takeover up, and turning them away would only bring them back.
    async fn close_buffer_if_blocked(&self, id: ContainerId, epoch: OwnerEpoch) -> Infallible {
        let mut advanced = self.env.now();
        while self.env.now() < advanced + BLOCKED_TAKEOVER_AWAITED_FOR {
            self.env.sleep(self.context.settings.rpc_timeout).await;
            let is_blocked = self.slots.lock().at_epoch(id, epoch).is_some_and(|it| it.is_blocked());
            if !is_blocked || self.node.is_under_pressure() {
                advanced = self.env.now();
            }
        }
        self.slots.empty_takeover_buffer(id, epoch);
        std::future::pending().await
    }

    async fn measure_reach(&self, id: ContainerId, epoch: OwnerEpoch) -> Infallible {
        loop {
            self.env.sleep(self.context.settings.rpc_timeout).await;
            if self.slots.lock().at_epoch(id, epoch).is_some_and(|it| it.awaits_proof) {
                let reach = self.logs.reach(LogId::Container(id)).await;
                self.slots.lock().at_epoch(id, epoch).into_iter().for_each(|it| it.reach = Some(reach));
            }
        }
    }
}
