//! Paces the containers that go home.
//!
//! Each replays its log, and then holds its writers up while it is taken over. A zone that is back would have a third of
//! all do that at once, while its log servers are being repaired. So only a few are under way, and one for each host.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::ContainerId;
use anabranch_wire::calls::orders::Phase;

use super::ContainerPlacer;
use crate::state::{ContainerAssignment, Placement};
use crate::tuning::CONTAINERS_PER_HOMECOMING;

/// When each that is under way began.
#[derive(Default)]
pub(super) struct Homecomings(BTreeMap<ContainerId, Instant>);

impl Homecomings {
    /// Whether a container that could go home may do so now.
    pub fn admit(
        &mut self,
        container: ContainerId,
        seat: &ContainerAssignment,
        placement: &Placement,
        now: Instant,
    ) -> bool {
        let home = &seat.preferred_host;
        if seat.successor.as_ref() == Some(home) {
            return true;
        }
        let has_room = self.0.len() < placement.seats.len().div_ceil(CONTAINERS_PER_HOMECOMING)
            && self.0.keys().all(|other| placement.seats[other].preferred_host != *home);
        self.0.extend(has_room.then_some((container, now)));
        has_room
    }
}

impl ContainerPlacer {
    /// One that cannot reach its log, or is stuck, goes on trying, but holds no other up.
    pub(super) fn end_homecomings(&mut self, placement: &Placement, now: Instant) {
        let mut under_way = std::mem::take(&mut self.homecomings.0);
        under_way.retain(|&container, began| {
            let (seat, limit) = (&placement.seats[&container], self.settings.takeover_timeout);
            let home = &seat.preferred_host;
            let is_on_its_way = match seat.host == *home {
                true => self.phase(container, seat) != Some(Phase::Serving),
                false => seat.successor.as_ref() == Some(home),
            };
            let is_in_reach = self.contacts.get(home).is_some_and(|it| !it.out_of_reach.contains(&container));
            is_on_its_way && is_in_reach && now < *began + limit
        });
        self.homecomings.0 = under_way;
    }
}
