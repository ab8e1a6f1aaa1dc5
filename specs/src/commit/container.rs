//! A container: segments, the shadows and carried pieces beside them, and obedience to orders.

use std::collections::BTreeMap;

use super::controller::{Order, Piece};
use super::stream::{MAX_SEGMENTS, SegmentId};
use super::{Action, Commits, ContainerId, Event, Rule, Shadow, State};
use crate::{Set, require};

pub(super) type Lengths = [Option<u8>; MAX_SEGMENTS];

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Container {
    created: Set,
    pub sealed: Lengths,
    /// By segment, then in the segment's order.
    pub events: Vec<(SegmentId, Event)>,
    /// What lies beside a segment for a shadow: the shadow itself, or what was carried.
    runs: BTreeMap<(SegmentId, Shadow), Run>,
    /// Transactions that have been swept.
    ended: Set,
    pub obeyed: u8,
    /// The cut's result, under its order's number, until the controller has logged it.
    pub kept: Option<(u8, Lengths)>,
    /// The cut's result as first worked out. Only the promises read this.
    pub measured: Lengths,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Run {
    /// How much of the original shadow is accounted for.
    pub mark: u8,
    pub events: Vec<Event>,
}

impl Container {
    pub fn with(created: Set) -> Self {
        Self { created, ..Self::default() }
    }

    pub fn segment(&self, segment: SegmentId) -> impl Iterator<Item = Event> {
        self.events.iter().filter(move |(id, _)| *id == segment).map(|(_, event)| *event)
    }

    pub fn measure(&self, segments: Set) -> Lengths {
        std::array::from_fn(|id| segments.contains(id as u8).then(|| self.segment(id as u8).count() as u8))
    }

    pub fn run(&self, segment: SegmentId, shadow: Shadow) -> Option<&Run> {
        self.runs.get(&(segment, shadow))
    }

    pub fn mark(&self, segment: SegmentId, shadow: Shadow) -> u8 {
        self.run(segment, shadow).map_or(0, |run| run.mark)
    }

    /// A sealed segment's runs still grow.
    pub fn run_mut(&mut self, segment: SegmentId, shadow: Shadow) -> Option<&mut Run> {
        require(self.created.contains(segment) && !self.ended.contains(shadow.txn as u8))?;
        Some(self.runs.entry((segment, shadow)).or_default())
    }

    pub fn write(&mut self, segment: SegmentId, event: Event) -> Option<()> {
        require(self.created.contains(segment) && self.sealed[segment as usize].is_none())?;
        self.push(segment, event);
        Some(())
    }

    pub fn sweep(&mut self, ended: Set) {
        self.ended = ended;
        self.runs.retain(|(_, shadow), _| !ended.contains(shadow.txn as u8));
    }

    fn push(&mut self, segment: SegmentId, event: Event) {
        self.events.insert(self.events.partition_point(|(id, _)| *id <= segment), (segment, event));
    }

    /// An order cannot be refused, so a merge takes what it finds, and the promises judge the result.
    fn apply(&mut self, number: u8, order: &Order) {
        match *order {
            Order::Create { segment, .. } => self.created.insert(segment),
            Order::Seal { segment, .. } => {
                self.sealed[segment as usize] = Some(self.segment(segment).count() as u8)
            }
            Order::Merge { ref pieces, .. } => {
                for &Piece { segment, shadow, length } in pieces {
                    let run = self.run(segment, shadow).cloned().unwrap_or_default();
                    run.events.into_iter().take(length.into()).for_each(|event| self.push(segment, event));
                }
            }
            Order::Measure { segments } => {
                self.measured = self.measure(segments);
                self.kept = Some((number, self.measured));
            }
            Order::Sweep { ended } => self.sweep(ended),
        }
    }
}

impl Commits {
    pub(super) fn containers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (container, log) in state.containers.iter().enumerate() {
            let orders = 0..self.controller(state).queues[container].len() as u8;
            actions.extend(orders.map(|order| Action::Obey { container, order }));
            if log.lags() {
                actions.push(Action::SyncContainer(container));
                actions.extend(
                    (state.failovers < self.failovers).then_some(Action::ContainerFailsOver(container)),
                );
            }
        }
        // Copying starts at the plan or on a request, and a request may be late. So it may go to any later segment.
        for (txn, it) in state.txns.iter().enumerate() {
            for shadow in it.shadowed().iter().map(|of| Shadow { txn, of }) {
                let epochs = 1..=self.controller(state).planned;
                let targets: Set =
                    epochs.flat_map(|epoch| self.epochs.covering(shadow.of, epoch).iter()).collect();
                let length = self.container(state, state.home(shadow.of)).mark(shadow.of, shadow);
                for target in targets.iter().filter(|&target| target > shadow.of) {
                    actions.extend((0..length).map(|from| Action::Copy { shadow, target, from }));
                }
            }
        }
    }

    pub(super) fn obey(&self, state: &mut State, container: ContainerId, number: u8) -> Option<()> {
        let obeyed = state.containers[container].proposed().obeyed;
        require(number >= obeyed || !self.has(Rule::RepeatsChangeNothing))?;
        require(number <= obeyed || !self.has(Rule::GapsAreRefused))?;
        let controller = self.controller(state);
        let (order, logged) =
            (controller.queues[container][number as usize].clone(), controller.logged[container]);
        let container = state.containers[container].propose();
        container.kept.take_if(|(number, _)| *number < logged);
        container.apply(number, &order);
        container.obeyed = obeyed.max(number + 1);
        Some(())
    }

    /// Accounts for one event of a shadow in a piece, and copies it if its key belongs there.
    pub(super) fn copy(&self, state: &mut State, shadow: Shadow, target: SegmentId, from: u8) -> Option<()> {
        let event =
            self.container(state, state.home(shadow.of)).run(shadow.of, shadow)?.events[from as usize];
        let log = &mut state.containers[state.home(target)];
        let mark = log.proposed().mark(target, shadow);
        require(from == mark || from < mark && !self.has(Rule::CarryFromTheMark))?;
        let piece = log.propose().run_mut(target, shadow)?;
        piece.mark = mark.max(from + 1);
        piece.events.extend(self.epochs.covers(target, event.key).then_some(event));
        Some(())
    }
}

impl State {
    pub(super) fn fail_container_over(&mut self, container: ContainerId) {
        self.containers[container].fail_over();
        self.failovers += 1;
    }
}
