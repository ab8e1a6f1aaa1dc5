//! Places a backup's containers on a new cluster's hosts, however many those are.
//!
//! They begin as a removed host's. So each host adopts as many as it is due, and segments are moved out of any others.

use anabranch_model::{Address, ContainerId, NodeName};

use super::{ContainerAssignment, PlacementChange};
use crate::state::{Record, State};

impl State {
    /// Each host comes with how many containers it should have.
    pub fn place_restored(&mut self, containers: u32, hosts: impl Iterator<Item = (NodeName, Address, u32)>) {
        let former: NodeName = "a-host-of-the-backup".parse().expect("it is valid");
        for id in (0..containers).map(ContainerId) {
            self.placement.seats.insert(id, ContainerAssignment::new(&former));
            self.placement.removed.insert(former.clone());
        }
        for (host, address, containers) in hosts {
            self.apply(Record::Placement(PlacementChange::HostUp { host, address, containers }));
        }
        let mut in_turn = self.placement.hosts.keys().cycle();
        for seat in self.placement.seats.values_mut() {
            let stand_in = (seat.preferred_host == former).then(|| in_turn.next()).flatten();
            seat.host = stand_in.unwrap_or(&seat.preferred_host).clone();
        }
    }
}
