//! The controller: one order of commits, scales, cuts, opening and deletion, and a queue of it for each container.

use std::cmp::Reverse;

use super::container::Lengths;
use super::stream::{Epoch, SegmentId};
use super::{Action, CUT, Commits, ContainerId, Opens, Rule, Shadow, State, TxnId};
use crate::{Set, require};

const MAX_TXNS: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Controller {
    /// The latest, which may not be published yet.
    pub epoch: Epoch,
    /// The latest whose segments have been ordered. It is `epoch`, or the next.
    pub planned: Epoch,
    pub open: bool,
    pub deleted: bool,
    pub statuses: Vec<Status>,
    commits: u8,
    pub cut: Option<Cut>,
    pub queues: [Vec<Queued>; 2],
}

/// What is only in the leader's memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) struct Leader {
    /// The transactions whose pulls the planned scale began to wait for. It is empty if no scale waits.
    pub scale_waits_for: Set,
    /// For each undecided transaction, the epochs whose scales have held it.
    pub held_by: [Set; MAX_TXNS],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum Status {
    Open,
    /// The receipt is in.
    Preparing {
        vouched: bool,
    },
    /// `epoch` is the latest in which one of its targets was created.
    Committed {
        number: u8,
        epoch: Epoch,
        in_open_stream: bool,
    },
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) struct Cut {
    pub epoch: Epoch,
    pub lengths: Lengths,
    pub refused: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct Queued {
    pub order: Order,
    pub complete: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) enum Order {
    Create {
        segments: Set,
        epoch: Epoch,
        open: bool,
    },
    /// Only the promises read `in_open_stream`.
    Seal {
        segments: Set,
        epoch: Epoch,
        in_open_stream: bool,
    },
    Merge {
        txn: TxnId,
        pieces: Vec<Piece>,
        pulls: bool,
    },
    Measure {
        segments: Set,
    },
    Open {
        segments: Set,
    },
    Delete,
}

/// The events among a shadow's first `length` whose keys belong in `target`.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) struct Piece {
    pub shadow: Shadow,
    pub target: SegmentId,
    pub length: u8,
}

impl Controller {
    pub fn new(txns: usize, open: bool) -> Self {
        Self { statuses: vec![Status::Open; txns], open, ..Self::default() }
    }

    /// The orders whose completion is not in the log.
    pub fn pending(&self) -> impl Iterator<Item = &Order> {
        self.queues.iter().flatten().filter(|it| !it.complete).map(|it| &it.order)
    }

    pub fn is_merging(&self, txn: TxnId) -> bool {
        self.pending().any(|order| matches!(*order, Order::Merge { txn: of, .. } if of == txn))
    }

    /// The transactions that may have pieces yet to be pulled.
    pub fn pulling(&self) -> Set {
        let pulling = |order: &Order| match *order {
            Order::Merge { txn, pulls: true, .. } => Some(txn as u8),
            _ => None,
        };
        self.pending().filter_map(pulling).collect()
    }

    /// The orders whose completion could be logged next. A reply, however old, shows every accepted order that was
    /// not waiting, so an order is passed over only if it or an earlier one has pulls.
    fn reportable(&self, container: ContainerId) -> impl Iterator<Item = u8> {
        let queue = &self.queues[container];
        let first_pull = queue.iter().position(|it| matches!(it.order, Order::Merge { pulls: true, .. }));
        let next = queue.iter().position(|it| !it.complete).unwrap_or(queue.len());
        let end = if first_pull.is_some_and(|first| first <= next) { queue.len() } else { next + 1 };
        (0..).zip(queue).take(end).filter(|(_, it)| !it.complete).map(|(number, _)| number)
    }
}

impl Commits {
    pub(super) fn controllers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let controller = state.controller.proposed();
        actions.extend(state.controller.lags().then_some(Action::SyncController));
        for container in 0..2 {
            let accepted = self.container(state, container).accepted;
            let orders = controller.reportable(container).filter(|&order| order < accepted);
            actions.extend(orders.map(|order| Action::LogCompletion { container, order }));
        }
        if !controller.deleted {
            let step = if controller.planned > controller.epoch { Action::Scale } else { Action::PlanScale };
            actions.extend((controller.epoch < self.epochs.last()).then_some(step));
            actions.extend((self.cut && controller.cut.is_none()).then_some(Action::Cut));
            actions.extend((self.opens == Opens::AtAnyTime && !controller.open).then_some(Action::Open));
            actions.extend(self.deletion.then_some(Action::Delete));
        }
        for (txn, status) in controller.statuses.iter().enumerate() {
            let preparing = matches!(status, Status::Preparing { .. });
            let abortable = preparing || *status == Status::Open || !self.has(Rule::OneOutcome);
            actions.extend((self.aborts && abortable).then_some(Action::Abort(txn)));
            actions.extend(preparing.then_some(Action::Decide(txn)));
        }
        let matters = state.controller.lags() || state.leader != Leader::default();
        actions.extend((matters && state.failovers < self.failovers).then_some(Action::ControllerFailsOver));
    }

    pub(super) fn decide(&self, state: &mut State, txn: TxnId) {
        let Controller { deleted, planned, ref statuses, .. } = *state.controller.proposed();
        let forged = statuses[txn] == Status::Preparing { vouched: false };
        if deleted || forged && self.has(Rule::VouchersAreMandatory) {
            return state.abort(txn);
        }
        let pieces = self.pieces(state, txn);
        let adds_pulls = pieces.iter().any(|&piece| !state.is_in_place(piece));
        let scale_waits = state.leader.scale_waits_for.len() > 0
            && (self.has(Rule::HoldsLastUntilTheSeals) || state.controller.proposed().pulling().len() > 0);
        if adds_pulls && scale_waits && self.has(Rule::WaitingScalesHoldCommits) {
            return state.leader.held_by[txn].insert(planned);
        }
        for container in 0..2 {
            let pieces: Vec<_> =
                pieces.iter().copied().filter(|it| state.home(it.target) == container).collect();
            if !pieces.is_empty() {
                let pulls = pieces.iter().any(|&piece| !state.is_in_place(piece));
                state.queue(container, Order::Merge { txn, pieces, pulls });
            }
        }
        let epoch = pieces.iter().map(|piece| self.epochs.created(piece.target)).max().unwrap_or(0);
        let controller = state.controller.propose();
        controller.statuses[txn] =
            Status::Committed { number: controller.commits, epoch, in_open_stream: controller.open };
        controller.commits += 1;
        state.leader.held_by[txn] = Set::default();
    }

    fn pieces(&self, state: &State, txn: TxnId) -> Vec<Piece> {
        let latest = state.controller.proposed().epoch;
        let mut pieces = Vec::new();
        for (shadow, length) in self.receipt(state, txn) {
            let epoch = if self.has(Rule::TargetsInLatestEpoch) {
                latest
            } else {
                self.epochs.created(shadow.origin)
            };
            let targets = self.epochs.covering(shadow.origin, epoch);
            pieces.extend(targets.iter().map(|target| Piece { shadow, target, length }));
        }
        match self.without {
            Some(Rule::OlderOriginsFirst) => pieces.sort_by_key(|it| Reverse(it.shadow.origin)),
            Some(Rule::EarlierPartsFirst) => {
                pieces.sort_by_key(|it| (it.shadow.origin, Reverse(it.shadow.part)))
            }
            _ => {}
        }
        pieces
    }

    pub(super) fn plan_scale(&self, state: &mut State) {
        let controller = state.controller.propose();
        controller.planned += 1;
        let (epoch, open) = (controller.planned, controller.open && self.has(Rule::LaterSegmentsAreBornOpen));
        let successors = self.epochs.segments(epoch).without(self.epochs.segments(epoch - 1));
        state.queue_for(successors, |segments| Order::Create { segments, epoch, open });
    }

    /// The real one also waits for the creations, but no promise depends on that.
    pub(super) fn scale(&self, state: &mut State) {
        let controller = state.controller.proposed();
        let (epoch, in_open_stream, pulling) = (controller.planned, controller.open, controller.pulling());
        if in_open_stream && pulling.len() > 0 && self.has(Rule::SealsWaitForPulls) {
            if state.leader.scale_waits_for.len() == 0 {
                state.leader.scale_waits_for = pulling;
            }
            return;
        }
        let predecessors = self.epochs.segments(epoch - 1).without(self.epochs.segments(epoch));
        state.queue_for(predecessors, |segments| Order::Seal { segments, epoch, in_open_stream });
        state.controller.propose().epoch = epoch;
        state.leader.scale_waits_for = Set::default();
        for txn in 0..self.txns.len() {
            if state.leader.held_by[txn].len() > 0 && self.has(Rule::HeldCommitsFollowTheSeals) {
                self.decide(state, txn);
            }
        }
    }

    pub(super) fn cut(&self, state: &mut State) {
        state.after[CUT as usize] = self.answered(state);
        let epoch = state.controller.proposed().epoch;
        state.queue_for(self.epochs.segments(epoch), |segments| Order::Measure { segments });
        state.controller.propose().cut = Some(Cut { epoch, lengths: Lengths::default(), refused: false });
    }

    /// A container's request to open may be as late as any message, so this needs no write to be waiting.
    pub(super) fn open(&self, state: &mut State) {
        let controller = state.controller.propose();
        controller.open = true;
        let last =
            if self.has(Rule::PlannedSegmentsAreOpened) { controller.planned } else { controller.epoch };
        let segments =
            (controller.epoch..=last).flat_map(|epoch| self.epochs.segments(epoch).iter()).collect();
        state.queue_for(segments, |segments| Order::Open { segments });
    }

    pub(super) fn delete(&self, state: &mut State) {
        let unanswered = self.cut_answer(state).is_none();
        let controller = state.controller.propose();
        controller.deleted = true;
        if let Some(cut) = &mut controller.cut {
            cut.refused = unanswered && self.has(Rule::DeletionRefusesCuts);
        }
        state.leader = Leader::default();
        (0..2).for_each(|container| state.queue(container, Order::Delete));
    }

    /// Logs that an order is complete, from any reply that shows it.
    pub(super) fn log_completion(&self, state: &mut State, id: ContainerId, number: u8) -> Option<()> {
        let container = self.container(state, id);
        require(container.has_completed(number) || !self.has(Rule::CompletionIsNotAcceptance))?;
        let lengths = match state.controller.proposed().queues[id][number as usize].order {
            Order::Measure { .. } if self.has(Rule::ResultsAreKept) => Some(container.kept),
            Order::Measure { segments } => Some(std::array::from_fn(|it| {
                segments.contains(it as u8).then(|| container.length(it as u8))
            })),
            _ => None,
        };
        let controller = state.controller.propose();
        controller.queues[id][number as usize].complete = true;
        if let Some((cut, lengths)) = controller.cut.as_mut().zip(lengths) {
            cut.lengths = std::array::from_fn(|segment| cut.lengths[segment].or(lengths[segment]));
        }
        Some(())
    }
}

impl State {
    fn queue(&mut self, container: ContainerId, order: Order) {
        self.controller.propose().queues[container].push(Queued { order, complete: false });
    }

    /// Queues an order for each container that has any of `segments`.
    fn queue_for(&mut self, segments: Set, order: impl Fn(Set) -> Order) {
        for container in 0..2 {
            let here = self.among(segments, container);
            if here.len() > 0 {
                self.queue(container, order(here));
            }
        }
    }

    pub(super) fn abort(&mut self, txn: TxnId) {
        self.controller.propose().statuses[txn] = Status::Aborted;
        self.leader.held_by[txn] = Set::default();
    }

    pub(super) fn fail_controller_over(&mut self) {
        self.controller.fail_over();
        self.leader = Leader::default();
        self.failovers += 1;
    }
}
