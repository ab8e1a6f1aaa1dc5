//! What a process knows of etcd's members: where they are, which are the registry's, and which is in use.

use std::collections::BTreeSet;
use std::time::Instant;

use anabranch_model::Address;

use super::connection::Connection;
use super::identity::{Identity, Pinned};
use super::routing::Route;
use crate::RegistryFault;

pub struct State {
    /// First those that the process was told of, and then any others that etcd has listed.
    pub members: Vec<Member>,
    pub named: usize,
    /// The others in the latest list.
    pub discovered: Vec<Address>,
    /// The first etcd cluster that has served this process, with the members that the one in use has last listed.
    pub pinned: Option<Pinned>,
    pub route: Option<Route>,
    pub searching_since: Option<Instant>,
    pub connections_ended: u64,
}

pub struct Member {
    pub address: Address,
    pub connection: Option<Connection>,
    /// What last answered there.
    pub identity: Option<Identity>,
    /// Whether the connection has been found to lead to the registry. A member can be taken out of its cluster only by a
    /// restart, so that holds while the connection lasts, however its list changes.
    pub is_admitted: bool,
    /// What it last met, if it has not answered since.
    pub fault: Option<RegistryFault>,
}

impl Member {
    pub fn at(address: Address) -> Self {
        Self { address, connection: None, identity: None, is_admitted: false, fault: None }
    }
}

impl State {
    pub fn require_registry(&self, index: usize) -> Result<(), RegistryFault> {
        let Member { identity, is_admitted, .. } = &self.members[index];
        let called = self.called().take(if self.pinned.is_some() { usize::MAX } else { self.named });
        let untried = identity.as_ref().filter(|_| !is_admitted);
        untried.map_or(Ok(()), |it| it.require_registry(called, self.pinned.as_ref()))
    }

    pub fn called(&self) -> impl Iterator<Item = (&Address, Option<&Identity>)> {
        self.members.iter().map(|member| (&member.address, member.identity.as_ref()))
    }

    /// Takes in what a member has said of its cluster.
    pub fn learn(&mut self, index: usize, identity: Identity) {
        self.members[index].identity = Some(identity);
        self.discover_members(index);
        self.follow_member_in_use();
    }

    pub fn follow_member_in_use(&mut self) {
        let Some(Route { member, connection, .. }) = &self.route else { return };
        if self.is_usable(*member, connection) {
            self.pinned = self.members[*member].identity.as_ref().map(|it| it.pin(self.called()));
        }
        for index in 0..self.members.len() {
            self.members[index].is_admitted = self.usable(index).is_some();
        }
    }

    pub fn is_wanted(&self, index: usize) -> bool {
        index < self.named || self.discovered.contains(&self.members[index].address)
    }

    /// If the member has another name for itself than this process has, its names for the others may not work here either.
    fn discover_members(&mut self, index: usize) {
        let Member { address, identity, .. } = &self.members[index];
        let trusted = identity.as_ref().filter(|it| it.advertises(address) && self.usable(index).is_some());
        let Some(identity) = trusted else { return };
        // One that no longer answers at its named address may have moved.
        let named = self.members[..self.named].iter();
        let named = named.map(|it| (&it.address, it.connection.as_ref().and(it.identity.as_ref())));
        self.discovered = identity.unnamed_members(named);
        for address in &self.discovered {
            if self.members.iter().all(|it| it.address != *address) {
                self.members.push(Member::at(address.clone()));
            }
        }
    }

    /// One for each member, though it may answer at several addresses.
    pub fn connections(&self) -> impl Iterator<Item = (&Connection, &Identity)> {
        let mut seen = BTreeSet::new();
        let usable =
            (0..self.members.len()).filter_map(|it| self.usable(it).zip(self.members[it].identity.as_ref()));
        usable.filter(move |(_, identity)| seen.insert(identity.member))
    }

    /// Nothing else would tell of a missing member's successor.
    pub fn lacks_a_member(&self) -> bool {
        let listed = self.connections().map(|(_, identity)| identity.members.len());
        self.connections().count() < listed.fold(self.named, usize::max)
    }

    /// The connection to a member, if there is one and the member is the registry's.
    pub fn usable(&self, index: usize) -> Option<&Connection> {
        self.members[index].connection.as_ref().filter(|_| self.require_registry(index).is_ok())
    }

    pub fn is_usable(&self, index: usize, connection: &Connection) -> bool {
        self.usable(index).is_some_and(|present| present.incarnation == connection.incarnation)
    }

    pub fn do_lists_differ(&self) -> bool {
        let usable = (0..self.members.len()).filter(|index| self.usable(*index).is_some());
        let lists = usable.filter_map(|index| Some(&self.members[index].identity.as_ref()?.members));
        BTreeSet::from_iter(lists).len() > 1
    }

    pub fn faults(&self) -> Vec<(Address, RegistryFault)> {
        let wanted = self.members.iter().enumerate().filter(|(index, _)| self.is_wanted(*index));
        let faults = wanted.filter_map(|(index, member)| {
            let foreign = member.connection.as_ref().and_then(|_| self.require_registry(index).err());
            Some((member.address.clone(), foreign.or_else(|| member.fault.clone())?))
        });
        faults.collect()
    }
}
