//! Keeps the registry's list of controllers true, and tells the leader where they are.
//!
//! Each controller keeps its own record there. The leader deletes that of one which has long not followed it, so a
//! controller that is moved or renamed needs no command. A wrong deletion costs nothing, since its subject writes the
//! record again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Instant;

use anabranch_ledger::Node;
use anabranch_model::Machine;
use anabranch_platform::Task;
use anabranch_registry::records::ControllerRecord;
use anabranch_registry::{Registry, Revision, Watched};

use super::ControllerContext;

/// A record is deleted up to one part in this many later than it is due.
const LOOKS_PER_RETIRE_TIME: u32 = 4;

pub async fn keep_own_record(registry: Registry, Node { name, machine, zone, address }: Node) -> Infallible {
    let own = ControllerRecord { name, machine, zone, address };
    let mut records = registry.follow::<ControllerRecord>();
    let mut is_written = false;
    loop {
        // Two controllers that were given one name must not write over each other for ever.
        let is_wanting = records.next().await.get(&own.name).is_none_or(|it| it.value != own && !is_written);
        is_written = !is_wanting || registry.put(&own.name, &own).await.is_ok();
    }
}

pub struct Controllers {
    records: Watched<ControllerRecord>,
    _forgetting: Task<Infallible>,
}

impl Controllers {
    pub fn follow(context: &ControllerContext) -> Self {
        let records = context.registry.follow();
        Self { _forgetting: context.env.spawn(forget_departed(context.clone(), records.clone())), records }
    }

    /// `None` until the registry has been read.
    pub fn machines(&self) -> Option<BTreeSet<Machine>> {
        let view = self.records.view();
        view.is_read().then(|| view.values().map(|it| it.machine.clone()).collect())
    }
}

async fn forget_departed(context: ControllerContext, records: Watched<ControllerRecord>) -> Infallible {
    let ControllerContext { env, name, registry, settings, standbys, .. } = &context;
    let mut absent_since = BTreeMap::<Revision, Instant>::new();
    loop {
        env.sleep((settings.retire_time / LOOKS_PER_RETIRE_TIME).max(settings.settle_time)).await;
        let (following, before) = (standbys.addresses(), std::mem::take(&mut absent_since));
        let mut absent = Vec::from_iter(records.view().records.values().cloned());
        absent.retain(|it| it.value.name != *name && !following.contains(&it.value.address));
        for record in absent {
            let since = before.get(&record.revision).copied().unwrap_or(env.now());
            absent_since.insert(record.revision, since);
            if env.now() - since >= settings.retire_time {
                registry.delete::<ControllerRecord>(&record.value.name, record.revision).await.ok();
            }
        }
    }
}
