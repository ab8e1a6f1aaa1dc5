//! A host's containers, with the beat, the scheduler and the cache that they have in common.
//!
//! They follow the assignments that their node passes on. An assignment only says who should try.
//! Whether a container can write is settled by its log, so a stale assignment can cost nothing but time.

mod pull;
mod slots;
mod successor;
mod takeover;
mod takeover_buffer;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_container::backup::seed;
use anabranch_container::{Container, Pending, ReceiveBatcher, ReportKind};
use anabranch_container_state::State;
use anabranch_ledger::IfMissing;
use anabranch_model::{ClientId, ContainerId, Error, LogId, OwnerEpoch, Result, Usage};
use anabranch_platform::{Env, Priority, Task};
use anabranch_wire::calls::events::{Pull, Pulled};
use anabranch_wire::calls::orders::{ApplyOrders, Assign, OrdersApplied};
use bytes::Bytes;
use futures::future::BoxFuture;

use self::pull::Puller;
use self::slots::{ContainerSlot, Slots};
use self::successor::Successor;
use self::takeover::Takeovers;
use crate::node::{ContainersHandle, ContainersReport, NodeHandle};
use crate::relay::OtherHosts;

pub(crate) struct Containers {
    slots: Arc<Slots>,
    takeovers: Arc<Takeovers>,
    puller: Arc<Puller>,
    others: Arc<OtherHosts>,
}

impl Containers {
    pub fn new(env: &Env, node: &NodeHandle, others: &Arc<OtherHosts>) -> Arc<Self> {
        let context = node.container_context(env);
        let (slots, others) = (Slots::new(&context), others.clone());
        let puller = Arc::new(Puller {
            env: env.clone(),
            node: node.clone(),
            slots: slots.clone(),
            others: others.clone(),
        });
        let takeovers = Arc::new(Takeovers {
            env: env.clone(),
            node: node.clone(),
            context,
            logs: node.log_client(),
            slots: slots.clone(),
            puller: puller.clone(),
        });
        Arc::new(Self { slots, takeovers, puller, others })
    }

    /// It has the beat.
    pub fn receive_batcher(&self) -> &Arc<ReceiveBatcher> {
        &self.takeovers.context.receive_batcher
    }

    pub fn keep_time(&self) -> Task<Infallible> {
        let receive_batcher = self.receive_batcher().clone();
        self.takeovers.env.shard(Priority::Urgent).spawn(async move { receive_batcher.keep_time().await })
    }

    /// Fails unless it serves here.
    pub fn container(&self, id: ContainerId) -> Result<Arc<Container>> {
        self.slots.container(id)
    }

    /// Keeps an append until its container has been taken over here, or gives it back.
    pub fn await_takeover(&self, pending: Pending) -> Option<Pending> {
        self.slots.await_takeover(pending)
    }

    /// Waits while appends to a container would wait for its takeover.
    pub async fn await_open_buffer(&self, id: ContainerId) {
        self.slots.await_open_buffer(id).await;
    }

    /// For another host's pull.
    pub async fn fetch_pieces(&self, request: Pull) -> Result<(Vec<Pulled>, Vec<Bytes>)> {
        self.puller.fetch_pieces(request).await
    }

    /// What a restored cluster's log begins with.
    pub async fn seed(&self, log: LogId) -> Result<Option<Bytes>> {
        seed::read(&self.takeovers.context, self.takeovers.logs.cluster(), log).await
    }
}

impl ContainersHandle for Containers {
    fn assign(&self, assign: &Arc<Assign>) {
        let Takeovers { env, node, context, logs, .. } = &*self.takeovers;
        let own = || assign.hosts.iter().filter(|host| host.host == *node.name());
        let successor_for = Vec::from_iter(own().flat_map(|host| host.successor_for.iter().copied()));
        let own = BTreeMap::from_iter(own().flat_map(|host| host.containers.iter().copied()));
        // It is held to the end, so a request that no longer finds its container here finds the new owner.
        let mut slots = self.slots.lock();
        // A host that was declared down is left out until it is heard again. It keeps what no other host could be given.
        let is_assigned = |id| assign.hosts.iter().flat_map(|host| &host.containers).any(|it| it.0 == id);
        slots.own.retain(|&id, slot| own.get(&id) == Some(&slot.epoch) || !is_assigned(id));
        context.cache_bytes.store(context.settings.cache_bytes(own.len() as u64), Relaxed);
        for (id, epoch) in own {
            let successor = slots.successors.remove(&id);
            let if_missing = if assign.new_containers.contains(&id) {
                IfMissing::Create
            } else {
                IfMissing::RegistryIsStale
            };
            slots.own.entry(id).or_insert_with(|| {
                let shard = env.shard(Priority::Bulk);
                let hold = self.takeovers.clone().hold(shard.clone(), id, epoch, if_missing, successor);
                ContainerSlot::new(epoch, shard.spawn(hold))
            });
        }
        slots.successors.retain(|id, _| successor_for.contains(id));
        for id in successor_for {
            slots.successors.entry(id).or_insert_with(|| Successor::start(context, logs, id));
        }
        self.others.follow(assign);
    }

    fn report(&self, kind: ReportKind) -> ContainersReport {
        self.slots.report(kind)
    }

    fn owned(&self, container: ContainerId, epoch: OwnerEpoch) -> Result<Arc<Container>> {
        self.container(container).ok().filter(|it| it.epoch >= epoch).ok_or(Error::NotOwner(container))
    }

    fn obey(&self, request: ApplyOrders) -> BoxFuture<'static, Result<OrdersApplied>> {
        let obeying = self.owned(request.container, request.epoch).map(|container| container.obey(request));
        Box::pin(async move { obeying?.await })
    }

    fn usage(&self, container: ContainerId) -> Result<BTreeMap<ClientId, Usage>> {
        Ok(self.container(container)?.inspect(State::usage))
    }
}
