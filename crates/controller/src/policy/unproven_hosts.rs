//! The hosts' addresses that a leader has found in its state and its registry, and that may be another cluster's.
//!
//! A copy of a cluster, or one that is restored from a backup, begins with the addresses of the original's hosts. Nodes refuse
//! each other's calls across the two, but a client cannot tell them apart. So no host, and therefore no client, is told such
//! an address until it has been proved to be this cluster's.

use std::collections::BTreeSet;

use anabranch_model::Address;
use anabranch_wire::calls::orders::Assign;

use crate::state::Placement;

/// An address that a host registers while the leader runs is never among them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct UnprovenHosts {
    addresses: BTreeSet<Address>,
    /// No host has ever been placed, so none has an assignment, and every first one waits for all that it names.
    is_new_cluster: bool,
    has_inherited: bool,
}

impl UnprovenHosts {
    /// For a leader's first listing of the registry.
    pub fn new<'a>(placement: &'a Placement, registered: impl Iterator<Item = &'a Address>) -> Self {
        Self {
            addresses: placement.addresses().chain(registered).cloned().collect(),
            is_new_cluster: placement.seats.is_empty(),
            has_inherited: false,
        }
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.addresses.contains(address)
    }

    /// Whether the host at this address may be placed before it has reported.
    pub fn may_place(&self, address: &Address) -> bool {
        self.is_new_cluster || !self.contains(address)
    }

    pub fn are_named_by(&self, assign: &Assign) -> bool {
        let stranded = assign.stranded.iter().map(|it| &it.address);
        assign.hosts.iter().map(|it| &it.address).chain(stranded).any(|it| self.contains(it))
    }

    /// A host that has an assignment shows that a leader of this running cluster has proved the whole placement, since a
    /// copy's hosts begin without one. So a leader that takes over from another waits for no silent host.
    ///
    /// Returns whether any address has been proved.
    pub fn note_report(&mut self, from: &Address, has_assignment: bool, placement: &Placement) -> bool {
        let before = self.addresses.len();
        self.addresses.remove(from);
        if has_assignment && !std::mem::replace(&mut self.has_inherited, true) {
            placement.addresses().for_each(|address| _ = self.addresses.remove(address));
        }
        self.addresses.len() < before
    }
}
