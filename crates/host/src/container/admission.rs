//! Appends that wait for room, and whose turn it is.
//!
//! Each stream's transactions have a lane, and so do its pulled pieces and its writers. The lane that has been given the fewest
//! bytes goes next. So streams share a throttled log evenly, and a stage's burst does not bury the terminals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anabranch_model::{Error, StreamId};
use anabranch_platform::Env;
use anabranch_wire::calls::events::{Append, Source};
use bytes::Bytes;

use crate::state::State;
use crate::write::Pending;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lane {
    pub kind: Kind,
    pub stream: StreamId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Pulled,
    Shadow,
    Writer,
    /// A writer's, to a closed stream. It could overtake a commit that has been answered, so it gets no turn.
    Unopened,
}

impl Lane {
    pub fn of(stream: StreamId, append: &Append, state: &State) -> Self {
        let kind = match append.source {
            Source::Pulled { .. } => Kind::Pulled,
            Source::Shadow { .. } | Source::Detour { .. } => Kind::Shadow,
            Source::Writer(_) if state.is_closed(stream) => Kind::Unopened,
            Source::Writer(_) => Kind::Writer,
        };
        Self { kind, stream }
    }
}

#[derive(Default)]
pub(super) struct Admission {
    /// Only those with appends waiting.
    lanes: BTreeMap<Lane, Queue>,
    /// The same lanes in the order of their turns, by kind.
    turns: [BTreeSet<(u64, Lane)>; Kind::Unopened as usize + 1],
    /// What the last lane to go had been given. A new lane starts level with it.
    given_bytes: u64,
    /// Lanes that may have been given more than that. A large append is paid for even if it came alone.
    ahead: BTreeMap<Lane, u64>,
    /// How many of those were left when the rest were last dropped.
    ahead_kept: usize,
    held_bytes: u64,
    limit_bytes: u64,
}

struct Queue {
    /// Its key in `turns`.
    given_bytes: u64,
    appends: VecDeque<Pending>,
    held_bytes: u64,
}

impl Admission {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn unopened(&self) -> impl Iterator<Item = StreamId> {
        self.turns[Kind::Unopened as usize].iter().map(|(_, lane)| lane.stream)
    }

    /// Gives back what was waiting for a stream to be opened.
    pub fn take_unopened(&mut self, stream: StreamId) -> VecDeque<Pending> {
        let lane = Lane { kind: Kind::Unopened, stream };
        let Some(queue) = self.lanes.remove(&lane) else { return VecDeque::new() };
        self.turns[lane.kind as usize].remove(&(queue.given_bytes, lane));
        self.held_bytes -= queue.held_bytes;
        queue.appends
    }

    pub fn is_waiting(&self, lane: Lane) -> bool {
        self.lanes.contains_key(&lane)
    }

    /// Queues an append, or fails it if memory is short and its lane has its share. Gives whether the lane is new.
    pub fn push(&mut self, lane: Lane, mut pending: Pending, env: &Env) -> bool {
        let share_bytes = self.limit_bytes / (self.lanes.len() as u64).max(1);
        let given_bytes = self.given_to(lane);
        let queue = self.lanes.entry(lane).or_insert_with(|| {
            self.turns[lane.kind as usize].insert((given_bytes, lane));
            Queue { given_bytes, appends: VecDeque::new(), held_bytes: 0 }
        });
        if self.held_bytes > self.limit_bytes && queue.held_bytes > share_bytes {
            env.count("append_turned_away");
            pending.slot.fail(Error::Throttled);
            return false;
        }
        // The rest of its request may be turned away, and it would then keep all of that buffer for itself.
        if self.held_bytes > self.limit_bytes / 2 {
            pending.events = Bytes::copy_from_slice(&pending.events);
        }
        queue.held_bytes += pending.held_bytes();
        self.held_bytes += pending.held_bytes();
        queue.appends.push_back(pending);
        queue.appends.len() == 1
    }

    /// Gives the next append, among the lanes that are open. That must be the same for all of one kind.
    pub fn pop(&mut self, is_open: impl Fn(Lane) -> bool) -> Option<(Lane, Pending)> {
        let open = self.turns.iter().filter_map(|turns| Some(turns.first()?.1)).filter(|lane| is_open(*lane));
        let lane = open.min_by_key(|lane| self.given_to(*lane))?;
        let queue = self.lanes.get_mut(&lane)?;
        let pending = queue.appends.pop_front().expect("an empty lane is removed");
        queue.held_bytes -= pending.held_bytes();
        self.held_bytes -= pending.held_bytes();
        if queue.appends.is_empty() {
            self.turns[lane.kind as usize].remove(&(queue.given_bytes, lane));
            self.lanes.remove(&lane);
        }
        Some((lane, pending))
    }

    /// Notes what came of a lane's turn. A repeat stores nothing, so it costs its lane nothing.
    pub fn charge(&mut self, lane: Lane, stored_bytes: u64) {
        self.given_bytes = self.given_to(lane);
        let given_bytes = self.given_bytes + stored_bytes;
        self.ahead.insert(lane, given_bytes);
        if let Some(queue) = self.lanes.get_mut(&lane) {
            let turns = &mut self.turns[lane.kind as usize];
            turns.remove(&(std::mem::replace(&mut queue.given_bytes, given_bytes), lane));
            turns.insert((given_bytes, lane));
        }
        if self.ahead.len() > 2 * self.ahead_kept {
            self.ahead.retain(|_, given_bytes| *given_bytes > self.given_bytes);
            self.ahead_kept = self.ahead.len();
        }
    }

    fn given_to(&self, lane: Lane) -> u64 {
        self.ahead.get(&lane).map_or(self.given_bytes, |&bytes| bytes.max(self.given_bytes))
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Pending> + use<> {
        (self.held_bytes, self.turns) = Default::default();
        std::mem::take(&mut self.lanes).into_values().flat_map(|queue| queue.appends)
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{ContainerId, Offset, SegmentId};
    use anabranch_world::World;

    use super::*;
    use crate::write::Slot;

    const LARGE: Lane = Lane { kind: Kind::Writer, stream: StreamId(1) };
    const SMALL: Lane = Lane { kind: Kind::Writer, stream: StreamId(2) };

    fn pending(bytes: u32) -> Pending {
        let source =
            Source::Shadow { txn: Default::default(), participant: Default::default(), offset: Offset(0) };
        let append = Append {
            container: ContainerId(0),
            segment: SegmentId(0),
            bytes,
            source,
            caller: Default::default(),
        };
        Pending { append, events: vec![0; bytes as usize].into(), slot: Slot::unheard() }
    }

    #[test]
    fn a_lane_pays_for_a_large_append_even_if_it_came_alone() {
        World::run(0, async |world| {
            let mut admission = Admission::new(u64::MAX);
            let send = |admission: &mut Admission, lane| {
                admission.push(lane, pending(if lane == LARGE { 1000 } else { 100 }), &world.env())
            };
            assert!(send(&mut admission, LARGE) && send(&mut admission, SMALL));
            let turns = (0..110).map(|_| {
                let (lane, pending) = admission.pop(|_| true).unwrap();
                admission.charge(lane, pending.events.len() as u64);
                send(&mut admission, lane);
                lane
            });
            assert_eq!(turns.filter(|lane| *lane == LARGE).count(), 10);
        });
    }

    #[test]
    fn choosing_whose_turn_it_is_does_not_look_at_every_lane() {
        World::run(0, async |world| {
            let (mut admission, looks) = (Admission::new(u64::MAX), std::cell::Cell::new(0));
            let lanes = (0..1000)
                .map(|id| Lane { kind: [Kind::Writer, Kind::Shadow][id as usize % 2], stream: StreamId(id) });
            lanes.clone().chain(lanes).for_each(|lane| _ = admission.push(lane, pending(1), &world.env()));
            let mut turns = Vec::new();
            while let Some((lane, _)) = admission.pop(|_| looks.replace(looks.get() + 1) < 4000) {
                admission.charge(lane, 1);
                turns.push(lane);
            }
            assert!(turns.len() == 2000 && turns[..1000] == turns[1000..]);
        });
    }
}
