//! What a relay has gathered or in flight, and whose appends it turns away when that is too much.
//!
//! A full lane is shared evenly among its clients, and a client's share among its segments. So neither a client that
//! floods it nor a stream whose appends must wait keeps anyone else out.
//!
//! An append counts until it is answered, but its events take memory only until they have been sent. So a client's total
//! is held against its large calls only where appends are backing up here. Those that wait at an owner are the owner's to limit.
//!
//! Only an owner knows which appends will wait. So a client that has used up its total still has a *reserve*, for appends
//! that their owners must take or refuse at once.

use std::collections::BTreeMap;

use anabranch_container_state::Holdings;
use anabranch_model::{ClientId, ContainerId, SegmentId};

use crate::tuning::{MAX_RELAY_LANE_BYTES, RELAY_OVERDRAFT, SMALL_BYTES};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Way {
    pub container: ContainerId,
    /// Outside any transaction.
    pub is_direct: bool,
}

/// Appends that wait for the same things, and count against the same client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flow {
    pub client: ClientId,
    pub segment: SegmentId,
}

pub(super) struct Backlog {
    limit_bytes: u64,
    /// A lane stays once it has been used, so that one which is stuck cannot take the room of those that are idle.
    lanes: BTreeMap<Way, LaneBacklog>,
    clients: Holdings,
    /// The part of that which is small appends. They have room that a client's large ones cannot use up.
    small: Holdings,
    /// It counts nowhere else.
    reserve: Holdings,
}

/// What an append counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    Lane,
    Reserve,
}

#[derive(Default)]
struct LaneBacklog {
    clients: Holdings,
    /// Only flows that hold something, by client.
    flows: BTreeMap<ClientId, BTreeMap<SegmentId, u64>>,
}

impl Backlog {
    pub fn new(limit_bytes: u64) -> Self {
        let (lanes, clients, small, reserve) = Default::default();
        Self { limit_bytes, lanes, clients, small, reserve }
    }

    /// Counts an append, unless it must be turned away. `unsent_bytes` tells how much has yet to leave on its way. One that
    /// `passes_through` takes no room once it has left.
    pub fn try_add(
        &mut self,
        way: Way,
        flow: Flow,
        bytes: u64,
        passes_through: bool,
        unsent_bytes: impl Fn() -> u64,
    ) -> Option<Room> {
        // A flow that holds nothing is always within its share, so only this bounds a client that has very many.
        let is_overdrawn = self.clients.has_its_share(flow.client, RELAY_OVERDRAFT * self.limit_bytes)
            && (!is_small(bytes) || self.small.has_its_share(flow.client, self.limit_bytes));
        let share_bytes = (self.limit_bytes / (self.lanes.len() as u64).max(1)).min(MAX_RELAY_LANE_BYTES);
        let is_backing_up = || unsent_bytes() > share_bytes;
        let lane = self.lanes.entry(way).or_default();
        let is_full = lane.clients.total() > share_bytes;
        if is_full && (lane.is_over_its_share(flow, share_bytes) || (is_overdrawn && is_backing_up())) {
            return None;
        }
        if is_full && is_overdrawn && !passes_through {
            let has_room = !self.reserve.has_its_share(flow.client, self.limit_bytes);
            return has_room.then_some(Room::Reserve).inspect(|_| self.reserve.change(flow.client, 0, bytes));
        }
        *lane.flows.entry(flow.client).or_default().entry(flow.segment).or_default() += bytes;
        lane.clients.change(flow.client, 0, bytes);
        self.clients.change(flow.client, 0, bytes);
        if is_small(bytes) {
            self.small.change(flow.client, 0, bytes);
        }
        Some(Room::Lane)
    }

    /// For a call's appends, each with the size that it was added with.
    pub fn remove_each(&mut self, way: Way, flow: Flow, room: Room, sizes: &[u64]) {
        if room == Room::Reserve {
            return self.reserve.change(flow.client, sizes.iter().sum(), 0);
        }
        self.small.change(flow.client, sizes.iter().filter(|it| is_small(**it)).sum(), 0);
        self.remove(way, flow, sizes.iter().sum());
    }

    fn remove(&mut self, way: Way, Flow { client, segment }: Flow, bytes: u64) {
        const ADDED: &str = "only what was added is removed";
        let lane = self.lanes.get_mut(&way).expect(ADDED);
        let segments = lane.flows.get_mut(&client).expect(ADDED);
        let held_bytes = segments.get_mut(&segment).expect(ADDED);
        *held_bytes -= bytes;
        if *held_bytes == 0 {
            segments.remove(&segment);
        }
        if segments.is_empty() {
            lane.flows.remove(&client);
        }
        lane.clients.change(client, bytes, 0);
        self.clients.change(client, bytes, 0);
    }
}

fn is_small(bytes: u64) -> bool {
    bytes < SMALL_BYTES
}

impl LaneBacklog {
    fn is_over_its_share(&self, Flow { client, segment }: Flow, lane_bytes: u64) -> bool {
        let Some(segments) = self.flows.get(&client) else { return false };
        let share_bytes = lane_bytes / self.flows.len() as u64 / segments.len() as u64;
        segments.get(&segment).is_some_and(|held_bytes| *held_bytes > share_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAY: Way = Way { container: ContainerId(0), is_direct: true };
    const LIMIT_BYTES: u64 = 1 << 20;

    fn flow(client: &str, segment: u64) -> Flow {
        Flow { client: ClientId::of(&client.parse().unwrap()), segment: SegmentId(segment) }
    }

    /// Nothing leaves for the owner.
    fn fill(backlog: &mut Backlog, flow: Flow) -> u64 {
        1024 * (0..).take_while(|_| backlog.try_add(WAY, flow, 1024, true, || u64::MAX).is_some()).count()
            as u64
    }

    #[test]
    fn a_flow_that_fills_its_lane_leaves_others_their_share() {
        for other in [flow("ann", 1), flow("mallory", 2)] {
            let mut backlog = Backlog::new(LIMIT_BYTES);
            assert!(fill(&mut backlog, flow("mallory", 1)) <= LIMIT_BYTES + 1024);
            assert!(fill(&mut backlog, other) >= LIMIT_BYTES / 2);
        }
    }

    #[test]
    fn a_client_with_any_number_of_segments_is_bounded_and_leaves_another_its_share() {
        let mut backlog = Backlog::new(LIMIT_BYTES);
        let held_bytes: u64 = (0..100_000).map(|segment| fill(&mut backlog, flow("mallory", segment))).sum();
        assert!(held_bytes <= RELAY_OVERDRAFT * LIMIT_BYTES / 2 + 1024);
        assert!(fill(&mut backlog, flow("ann", 0)) >= LIMIT_BYTES / 2);
    }

    #[test]
    fn nothing_is_kept_of_a_flow_that_has_been_answered() {
        let mut backlog = Backlog::new(LIMIT_BYTES);
        let held_bytes = fill(&mut backlog, flow("ann", 1));
        backlog.remove(WAY, flow("ann", 1), held_bytes);
        assert!(backlog.lanes[&WAY].flows.is_empty() && backlog.clients.total() == 0);
    }
}
