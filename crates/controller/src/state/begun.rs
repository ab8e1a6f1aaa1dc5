//! Which containers have begun.
//!
//! A registry that has no ledger of a container's log may be new to it, or may be an old backup. So this log decides: an
//! owner may create the log only of a container that is *new*. Once it has, the leader logs that the container has begun,
//! and only then does it get orders or enter the routes. So it can begin again, having acknowledged events, only if the
//! controller's own log has gone back.

use anabranch_model::{ContainerId, OrderNumber};
use anabranch_wire::calls::orders::Assign;

use super::{PlacementChange, Record, State};

impl State {
    /// A log from before `anabranch init` existed has only the orders to show it.
    pub fn has_begun(&self, container: ContainerId) -> bool {
        self.placement.begun.contains(&container) || self.queues.accepted(container) > OrderNumber(0)
    }

    /// Whether no container has begun, so that the cluster cannot have stored anything.
    pub fn is_unused(&self) -> bool {
        !self.placement.seats.keys().any(|&it| self.has_begun(it))
    }

    /// A container that is `serving` has a ledger in the registry.
    pub fn admit_begun(&self, serving: &[ContainerId]) -> Option<Record> {
        let is_new = |it: &ContainerId| self.placement.seats.contains_key(it) && !self.has_begun(*it);
        let begun = Vec::from_iter(serving.iter().copied().filter(is_new));
        (!begun.is_empty()).then_some(Record::Placement(PlacementChange::Begun(begun)))
    }

    pub fn assign(&self) -> Assign {
        self.placement
            .assign(self.placement.seats.keys().copied().filter(|&it| !self.has_begun(it)).collect())
    }
}
