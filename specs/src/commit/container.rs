//! A container: its segments, the shadows that it holds, and each segment's queue of steps.
//!
//! Orders are accepted in sequence, and accepting never waits. Only a merge waits, for its pulls, and with it
//! the steps behind it in the same segment.

use std::collections::BTreeMap;

use super::controller::{Order, Status};
use super::pull::Gathering;
use super::stream::{MAX_SEGMENTS, SegmentId};
use super::{Action, Commits, ContainerId, Event, Rule, Shadow, State, TxnId};
use crate::{Set, require};

pub(super) type Lengths = [Option<u8>; MAX_SEGMENTS];

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Container {
    created: Set,
    /// The segments that take plain writes.
    pub open: Set,
    pub sealed: Lengths,
    /// By segment, then in the segment's order. A deletion leaves them here, for the promises to judge.
    pub events: Vec<(SegmentId, Event)>,
    /// The segments in which readers meet a marker of damage.
    pub marked: Set,
    /// How many events each shadow holds.
    pub shadows: BTreeMap<Shadow, u8>,
    pub swept: Set,
    pub deleted: bool,
    pub accepted: u8,
    /// The steps that wait, of all segments, in the order in which they were accepted.
    pub steps: Vec<Step>,
    /// The cut's result, until the controller has logged it.
    pub kept: Lengths,
    /// The cut's result as first worked out. Only the promises read this.
    pub measured: Lengths,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct Step {
    pub order: u8,
    pub segment: SegmentId,
    pub work: Work,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) enum Work {
    Merge(Vec<Gathering>),
    Measure,
    Seal { in_open_stream: bool },
    Open,
}

/// What a segment does with a plain write.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum WriteAnswer {
    Stored,
    /// The writer goes on to the segment's successors.
    Sealed,
    Deleted,
    /// There is no answer until the segment is opened.
    Held,
}

impl Container {
    pub fn segment(&self, segment: SegmentId) -> impl Iterator<Item = Event> {
        self.events.iter().filter(move |(id, _)| *id == segment).map(|(_, event)| *event)
    }

    pub fn length(&self, segment: SegmentId) -> u8 {
        self.segment(segment).count() as u8
    }

    pub fn stored(&self, shadow: Shadow) -> u8 {
        self.shadows.get(&shadow).copied().unwrap_or(0)
    }

    /// A sealed segment's shadows still grow. A detour needs no segment.
    pub fn append(&mut self, shadow: Shadow) -> Option<()> {
        require(shadow.part > 0 || self.created.contains(shadow.origin) && !self.deleted)?;
        require(!self.swept.contains(shadow.txn as u8))?;
        *self.shadows.entry(shadow).or_default() += 1;
        Some(())
    }

    pub fn has_completed(&self, order: u8) -> bool {
        order < self.accepted && self.steps.iter().all(|step| step.order != order)
    }

    fn push(&mut self, segment: SegmentId, event: Event) {
        self.events.insert(self.events.partition_point(|(id, _)| *id <= segment), (segment, event));
    }

    /// A step cannot be refused, so a merge takes what it has, and the promises judge the result.
    fn run(&mut self, Step { segment, work, .. }: Step) {
        let length = Some(self.length(segment));
        match work {
            Work::Merge(pieces) => {
                for piece in pieces {
                    if piece.missing {
                        self.marked.insert(segment);
                    }
                    piece.events.into_iter().for_each(|event| self.push(segment, event));
                }
            }
            Work::Measure => {
                (self.kept[segment as usize], self.measured[segment as usize]) = (length, length)
            }
            Work::Seal { .. } => self.sealed[segment as usize] = length,
            Work::Open => self.open.insert(segment),
        }
    }
}

impl Commits {
    pub(super) fn containers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (container, log) in state.containers.iter().enumerate() {
            let accepted = log.proposed().accepted;
            let orders = (0..self.controller(state).queues[container].len() as u8)
                .filter(|&order| order >= accepted || !self.has(Rule::RepeatsChangeNothing))
                .filter(|&order| order <= accepted || !self.has(Rule::GapsAreRefused));
            actions.extend(orders.map(|order| Action::Accept { container, order }));
            actions.extend(self.sweeps.then_some(Action::Sweep(container)));
            actions.extend(log.lags().then_some(Action::SyncContainer(container)));
            // A failover that loses nothing changes nothing, unless the old owner is believed.
            let matters = log.lags() || !self.has(Rule::OnlyOwnersSayMissing);
            if matters && state.failovers < self.failovers {
                actions.push(Action::ContainerFailsOver(container));
            }
        }
    }

    pub(super) fn create(&self, container: &mut Container, segments: Set, open: bool) {
        for segment in segments.iter() {
            container.created.insert(segment);
            if open || !self.has(Rule::BornClosed) {
                container.open.insert(segment);
            }
        }
    }

    pub(super) fn write_answer(&self, container: &Container, segment: SegmentId) -> WriteAnswer {
        match (container.open.contains(segment), container.sealed[segment as usize]) {
            _ if container.deleted => WriteAnswer::Deleted,
            (true, None) => WriteAnswer::Stored,
            (true, Some(_)) => WriteAnswer::Sealed,
            (false, Some(_)) if self.has(Rule::SealedBeforeClosed) => WriteAnswer::Sealed,
            (false, _) => WriteAnswer::Held,
        }
    }

    pub(super) fn store(&self, container: &mut Container, segment: SegmentId, event: Event) -> Option<()> {
        require(self.write_answer(container, segment) == WriteAnswer::Stored)?;
        container.push(segment, event);
        Some(())
    }

    pub(super) fn accept(&self, state: &mut State, id: ContainerId, number: u8) {
        let queue = &self.controller(state).queues[id];
        let result_is_logged =
            queue.iter().any(|it| it.complete && matches!(it.order, Order::Measure { .. }));
        let order = queue[number as usize].order.clone();
        let steps = self.steps(state, id, number, &order);
        let container = state.containers[id].propose();
        if result_is_logged {
            container.kept = Lengths::default();
        }
        container.accepted = container.accepted.max(number + 1);
        container.steps.extend(steps);
        match order {
            Order::Create { segments, open, .. } => self.create(container, segments, open),
            Order::Delete => {
                container.deleted = true;
                container.shadows.retain(|shadow, _| shadow.part > 0);
                container.steps.retain(|_| !self.has(Rule::DeleteCancelsSteps));
            }
            _ => {}
        }
        self.run_ready_steps(container);
    }

    fn steps(&self, state: &State, id: ContainerId, number: u8, order: &Order) -> Vec<Step> {
        let each = |segments: Set, work: &dyn Fn(SegmentId) -> Work| {
            segments.iter().map(|segment| Step { order: number, segment, work: work(segment) }).collect()
        };
        match *order {
            Order::Merge { ref pieces, .. } => {
                each(pieces.iter().map(|it| it.target).collect(), &|segment| {
                    let pieces = pieces.iter().filter(|it| it.target == segment);
                    Work::Merge(pieces.map(|&piece| self.begin_gathering(state, id, piece)).collect())
                })
            }
            Order::Measure { segments } => each(segments, &|_| Work::Measure),
            Order::Seal { segments, in_open_stream, .. } => {
                each(segments, &|_| Work::Seal { in_open_stream })
            }
            Order::Open { segments } => each(segments, &|_| Work::Open),
            Order::Create { .. } | Order::Delete => Vec::new(),
        }
    }

    pub(super) fn run_ready_steps(&self, container: &mut Container) {
        while let Some(place) = (0..container.steps.len()).find(|&place| self.ready(&container.steps, place))
        {
            let step = container.steps.remove(place);
            container.run(step);
        }
    }

    fn ready(&self, steps: &[Step], place: usize) -> bool {
        let Step { segment, work, .. } = &steps[place];
        let (queues, has_all) = match work {
            Work::Merge(pieces) => (Rule::MergesQueue, pieces.iter().all(|piece| piece.done)),
            Work::Measure => (Rule::MeasuresQueue, true),
            Work::Seal { .. } => (Rule::SealsQueue, true),
            Work::Open => (Rule::OpensQueue, true),
        };
        has_all && (steps[..place].iter().all(|step| step.segment != *segment) || !self.has(queues))
    }

    /// A sweep may arrive at any time after the controller could send it, which covers one that is an order.
    pub(super) fn sweep(&self, state: &mut State, id: ContainerId) -> Option<()> {
        let (controller, container) = (self.controller(state), state.containers[id].proposed());
        let has_ended = |txn: TxnId| match controller.statuses[txn] {
            Status::Committed { .. } if self.has(Rule::SweepAfterLastMerge) => !controller.is_merging(txn),
            // Without the rule, a sweep still comes after the orders that were queued before it.
            Status::Committed { .. } => usize::from(container.accepted) == controller.queues[id].len(),
            status => status == Status::Aborted,
        };
        let ended: Set = (0..self.txns.len()).filter(|&txn| has_ended(txn)).map(|txn| txn as u8).collect();
        require(ended.iter().any(|txn| !container.swept.contains(txn)))?;
        let container = state.containers[id].propose();
        ended.iter().for_each(|txn| container.swept.insert(txn));
        container.shadows.retain(|shadow, _| !ended.contains(shadow.txn as u8));
        Some(())
    }

    pub(super) fn fail_container_over(&self, state: &mut State, id: ContainerId) {
        if !self.has(Rule::OnlyOwnersSayMissing) {
            state.deposed[id] = Some(state.containers[id].clone());
        }
        state.containers[id].fail_over();
        state.failovers += 1;
    }
}
