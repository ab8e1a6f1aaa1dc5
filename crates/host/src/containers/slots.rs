//! A slot for each container that is assigned to this host, whether it serves yet or not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_container::{Container, ContainerContext, Pending, ReportKind};
use anabranch_model::{ContainerId, Error, OwnerEpoch, Result};
use anabranch_platform::Task;
use anabranch_wire::calls::health::Reach;
use anabranch_wire::calls::orders::{ContainerReport, Phase};
use parking_lot::{Mutex, MutexGuard};

use super::successor::{Readiness, Successor};
use super::takeover_buffer::TakeoverBuffer;
use crate::node::ContainersReport;

pub(super) struct Slots {
    context: ContainerContext,
    table: Mutex<SlotTable>,
}

#[derive(Default)]
pub(super) struct SlotTable {
    pub own: BTreeMap<ContainerId, ContainerSlot>,
    pub successors: BTreeMap<ContainerId, Successor>,
}

pub(super) struct ContainerSlot {
    pub epoch: OwnerEpoch,
    pub tenant: Tenant,
    takeover_buffer: TakeoverBuffer,
    is_out_of_reach: bool,
    pub awaits_proof: bool,
    /// As it was last measured, which is only while the takeover waits for proof.
    pub reach: Option<Reach>,
    _task: Task,
}

pub(super) enum Tenant {
    Absent(Phase),
    Serving(Arc<Container>),
}

impl ContainerSlot {
    /// `task` takes the container over, and ends with the slot.
    pub fn new(epoch: OwnerEpoch, task: Task) -> Self {
        Self {
            epoch,
            tenant: Tenant::Absent(Phase::TakingOver(None)),
            takeover_buffer: TakeoverBuffer::default(),
            is_out_of_reach: false,
            awaits_proof: false,
            reach: None,
            _task: task,
        }
    }

    fn cannot_roll(&self) -> bool {
        matches!(&self.tenant, Tenant::Serving(container) if container.cannot_roll())
    }

    fn failing_pulls(&self) -> Vec<(ContainerId, ContainerId)> {
        let Tenant::Serving(container) = &self.tenant else { return Vec::new() };
        container.silent_holders.lock().iter().map(|&holder| (container.id, holder)).collect()
    }

    pub fn is_blocked(&self) -> bool {
        self.is_out_of_reach || matches!(self.tenant, Tenant::Absent(Phase::TakingOver(Some(_))))
    }
}

impl Drop for Tenant {
    fn drop(&mut self) {
        if let Self::Serving(container) = self {
            container.close();
        }
    }
}

impl SlotTable {
    /// `None` if a later assignment has replaced it.
    pub fn at_epoch(&mut self, id: ContainerId, epoch: OwnerEpoch) -> Option<&mut ContainerSlot> {
        self.own.get_mut(&id).filter(|slot| slot.epoch == epoch)
    }

    /// The takeover buffer of a container that is assigned here, but does not serve.
    fn buffer_if_absent(&mut self, id: ContainerId) -> Option<&mut TakeoverBuffer> {
        let slot = self.own.get_mut(&id)?;
        matches!(slot.tenant, Tenant::Absent(_)).then_some(&mut slot.takeover_buffer)
    }
}

impl Slots {
    pub fn new(context: &ContainerContext) -> Arc<Self> {
        Arc::new(Self { context: context.clone(), table: Mutex::default() })
    }

    pub fn lock(&self) -> MutexGuard<'_, SlotTable> {
        self.table.lock()
    }

    pub fn container(&self, id: ContainerId) -> Result<Arc<Container>> {
        match self.lock().own.get(&id) {
            Some(ContainerSlot { tenant: Tenant::Serving(container), .. }) => Ok(container.clone()),
            _ => Err(Error::NotOwner(id)),
        }
    }

    pub fn set_reach(&self, id: ContainerId, epoch: OwnerEpoch, reaches: bool) {
        // A takeover's watchdog may still be running on another thread once the container serves.
        if let Some(slot) = self.lock().at_epoch(id, epoch)
            && (reaches || matches!(slot.tenant, Tenant::Absent(_)))
            && std::mem::replace(&mut slot.is_out_of_reach, !reaches) == reaches
        {
            self.context.report_due.notify_waiters();
        }
    }

    pub fn set_tenant(&self, id: ContainerId, epoch: OwnerEpoch, tenant: Tenant) {
        if let Some(slot) = self.lock().at_epoch(id, epoch) {
            // What a takeover waits for can go out with the next regular report.
            if !matches!(tenant, Tenant::Absent(Phase::TakingOver(_))) {
                self.context.report_due.notify_waiters();
            }
            slot.is_out_of_reach &= matches!(tenant, Tenant::Absent(_));
            (slot.tenant, slot.awaits_proof) = (tenant, false);
        }
    }

    /// Keeps an append until its container has been taken over here, or gives it back.
    pub fn await_takeover(&self, pending: Pending) -> Option<Pending> {
        match self.lock().buffer_if_absent(pending.append.container) {
            Some(takeover_buffer) => takeover_buffer.admit(pending, self.context.settings.queue_bytes() / 2),
            None => Some(pending),
        }
    }

    /// Waits while appends to a container would wait in its takeover buffer.
    pub async fn await_open_buffer(&self, id: ContainerId) {
        let is_open = || self.lock().buffer_if_absent(id).is_some_and(|it| it.is_open());
        while let changed = self.context.report_due.notified()
            && is_open()
        {
            self.context.env.timeout(self.context.settings.rpc_timeout, changed).await;
        }
    }

    /// Closes a takeover buffer for good. Those in it go to their container if it serves, and otherwise fail.
    pub fn empty_takeover_buffer(&self, id: ContainerId, epoch: OwnerEpoch) {
        let waiting = self.lock().at_epoch(id, epoch).map(|slot| slot.takeover_buffer.close());
        for pending in waiting.into_iter().flatten() {
            self.context.env.count("append_awaited_takeover");
            match self.container(id) {
                Ok(container) => container.submit([pending], Duration::ZERO),
                Err(error) => pending.slot.fail(error),
            }
        }
    }

    pub fn report(&self, kind: ReportKind) -> ContainersReport {
        let slots = self.lock();
        let containers =
            slots.own.iter().map(|(&container, ContainerSlot { epoch, tenant, .. })| match tenant {
                Tenant::Serving(container) => container.report(kind),
                Tenant::Absent(phase) => ContainerReport::new(container, *epoch, phase.clone()),
            });
        let successors = |readiness| {
            slots.successors.iter().filter(move |(_, it)| it.readiness() == readiness).map(|(id, _)| *id)
        };
        let out_of_reach =
            slots.own.iter().filter(|(_, it)| it.is_out_of_reach || it.cannot_roll()).map(|(id, _)| *id);
        let successors_reach = slots.successors.iter().filter_map(|(&id, it)| Some((id, it.reach()?)));
        let awaiting_proof = slots.own.iter().filter(|(_, it)| it.awaits_proof);
        let own_reach = awaiting_proof.filter_map(|(&id, it)| Some((id, it.reach?)));
        ContainersReport {
            containers: containers.collect(),
            ready_for: successors(Readiness::Ready).collect(),
            out_of_reach: successors(Readiness::OutOfReach).chain(out_of_reach).collect(),
            reach: successors_reach.chain(own_reach).collect(),
            failing_pulls: slots.own.values().flat_map(ContainerSlot::failing_pulls).collect(),
        }
    }
}
