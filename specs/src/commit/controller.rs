//! The controller: one order of commits, scales and cuts, and a queue of it for each container.

use super::container::Lengths;
use super::stream::{Epoch, SegmentId};
use super::{Action, CUT, Commits, ContainerId, Rule, Shadow, State, TxnId};
use crate::{Set, require};

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Controller {
    /// The latest, which may not be published yet.
    pub epoch: Epoch,
    /// The latest whose segments have been ordered. It is `epoch`, or the next.
    pub planned: Epoch,
    pub statuses: Vec<Status>,
    commits: u8,
    swept: Set,
    pub cut: Option<Cut>,
    pub queues: [Vec<Order>; 2],
    /// How many of each queue's orders have their results in the log.
    pub logged: [u8; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum Status {
    Open,
    Closed,
    /// `epoch` is the latest in which one of its targets was created.
    Committed {
        number: u8,
        epoch: Epoch,
    },
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) struct Cut {
    pub epoch: Epoch,
    pub lengths: Lengths,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) enum Order {
    Create { segment: SegmentId, epoch: Epoch },
    Seal { segment: SegmentId, epoch: Epoch },
    Merge { txn: TxnId, pieces: Vec<Piece> },
    Measure { segments: Set },
    Sweep { ended: Set },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Piece {
    pub shadow: Shadow,
    pub segment: SegmentId,
    pub length: u8,
}

/// One try at gathering a commit's pieces.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Attempt {
    /// The epoch whose segments are the targets.
    epoch: Epoch,
    /// Shadows, by their segments, that are verified…
    verified: Set,
    /// …and that have all their pieces.
    gathered: Set,
    /// Older segments' shadows first.
    pieces: Vec<Piece>,
    pub times_sent_back: u8,
}

impl Attempt {
    pub fn at(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    fn gather(&mut self, shadow: Shadow, pieces: impl IntoIterator<Item = Piece>) {
        self.gathered.insert(shadow.of);
        self.pieces.extend(pieces.into_iter().filter(|piece| piece.length > 0));
        self.pieces.sort();
    }
}

impl Status {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Committed { .. } | Self::Aborted)
    }
}

impl Controller {
    pub fn new(txns: usize) -> Self {
        Self { statuses: vec![Status::Open; txns], ..Self::default() }
    }

    /// The orders whose results are not in the log.
    pub fn pending(&self) -> impl Iterator<Item = &Order> {
        self.queues.iter().zip(self.logged).flat_map(|(queue, logged)| &queue[logged as usize..])
    }
}

/// What clients are told.
impl Commits {
    pub(super) fn published(&self, state: &State, epoch: Epoch) -> bool {
        let controller = self.controller(state);
        let matters = |of: Epoch| of == epoch || of < epoch && self.has(Rule::PublishInOrder);
        let holds_it_up = |order: &Order| match *order {
            Order::Create { epoch, .. } => matters(epoch),
            Order::Seal { epoch, .. } => matters(epoch) && self.has(Rule::PublishAfterSeals),
            _ => false,
        };
        epoch <= controller.epoch && !controller.pending().any(holds_it_up)
    }

    pub(super) fn says_committed(&self, state: &State, txn: TxnId) -> bool {
        let controller = self.controller(state);
        let Status::Committed { epoch, .. } = controller.statuses[txn] else { return false };
        let merging =
            controller.pending().any(|order| matches!(*order, Order::Merge { txn: of, .. } if of == txn));
        (!merging || !self.has(Rule::CommittedAfterMerges))
            && (self.published(state, epoch) || !self.has(Rule::CommittedAfterPublishing))
    }

    pub(super) fn cut_answer(&self, state: &State) -> Option<Cut> {
        let controller = self.controller(state);
        let cut = controller.cut?;
        require(!controller.pending().any(|order| matches!(order, Order::Measure { .. })))?;
        require(self.published(state, cut.epoch) || !self.has(Rule::CutAfterPublishing))?;
        Some(cut)
    }
}

impl Commits {
    pub(super) fn controllers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let controller = state.controller.proposed();
        actions.extend(state.controller.lags().then_some(Action::SyncController));
        actions.extend((0..2).map(|container| Action::LogResult { container }));
        let step = if controller.planned > controller.epoch { Action::Scale } else { Action::PlanScale };
        actions.extend((controller.epoch < self.epochs.last()).then_some(step));
        actions.extend((self.cut && controller.cut.is_none()).then_some(Action::Cut));
        for (txn, attempt) in state.attempts.iter().enumerate() {
            let abortable = !controller.statuses[txn].has_ended() || !self.has(Rule::OneOutcome);
            actions.extend((self.aborts && abortable).then_some(Action::Abort(txn)));
            let Some(attempt) = attempt else { continue };
            let receipt = state.txns[txn].receipt();
            actions.extend((attempt.gathered == receipt).then_some(Action::Decide(txn)));
            for of in receipt.iter().filter(|&of| !attempt.gathered.contains(of)) {
                let step = if attempt.verified.contains(of) { Action::FinishCarry } else { Action::Verify };
                actions.push(step(Shadow { txn, of }));
                actions.extend(self.false_receipts.then_some(Action::TakeVoucher(Shadow { txn, of })));
            }
        }
        actions.extend(self.aborts.then_some(Action::Sweep));
        actions.extend((state.failovers < self.failovers).then_some(Action::ControllerFailsOver));
    }

    pub(super) fn verify(&self, state: &mut State, shadow: Shadow) -> Option<()> {
        let length = state.txns[shadow.txn].receipt_length(shadow.of);
        let stored = self.container(state, state.home(shadow.of)).mark(shadow.of, shadow);
        if stored != length && self.has(Rule::Verify) {
            state.abort(shadow.txn);
            return Some(());
        }
        let attempt = state.attempts[shadow.txn].as_mut()?;
        attempt.verified.insert(shadow.of);
        if self.epochs.segments(attempt.epoch).contains(shadow.of) {
            attempt.gather(shadow, [Piece { shadow, segment: shadow.of, length }]);
        }
        Some(())
    }

    /// A voucher proves only that the shadow is at least as long as the receipt says. For a true receipt that is
    /// the same step as verifying. A shadow that must be carried is verified all the same.
    pub(super) fn take_voucher(&self, state: &mut State, shadow: Shadow) -> Option<()> {
        let length = state.txns[shadow.txn].receipt_length(shadow.of);
        require(self.container(state, state.home(shadow.of)).mark(shadow.of, shadow) >= length)?;
        let attempt = state.attempts[shadow.txn].as_mut()?;
        require(self.epochs.segments(attempt.epoch).contains(shadow.of))?;
        attempt.verified.insert(shadow.of);
        attempt.gather(shadow, [Piece { shadow, segment: shadow.of, length }]);
        Some(())
    }

    pub(super) fn finish_carry(&self, state: &mut State, shadow: Shadow) -> Option<()> {
        let attempt = state.attempts[shadow.txn].as_ref()?;
        let scale_waits = attempt.times_sent_back > 0 && attempt.epoch < self.epochs.last();
        require(!scale_waits || self.has(Rule::CarryingIgnoresWaitingScales))?;
        let length = state.txns[shadow.txn].receipt_length(shadow.of);
        let mut pieces = Vec::new();
        for segment in self.epochs.covering(shadow.of, attempt.epoch).iter() {
            let run = self.container(state, state.home(segment)).run(segment, shadow)?;
            require(run.mark >= length)?;
            if run.mark > length && self.has(Rule::CarryMatchesReceipt) {
                state.abort(shadow.txn);
                return Some(());
            }
            pieces.push(Piece { shadow, segment, length: run.events.len() as u8 });
        }
        state.attempts[shadow.txn].as_mut()?.gather(shadow, pieces);
        Some(())
    }

    pub(super) fn decide(&self, state: &mut State, txn: TxnId) -> Option<()> {
        let Attempt { mut pieces, times_sent_back, .. } = state.attempts[txn].take()?;
        let latest = state.controller.proposed().epoch;
        let replaced = |piece: &Piece| !self.epochs.segments(latest).contains(piece.segment);
        if pieces.iter().any(replaced) && self.has(Rule::TargetsInLatestEpoch) {
            state.attempts[txn] =
                Some(Attempt { times_sent_back: times_sent_back + 1, ..Attempt::at(latest) });
            return Some(());
        }
        if !self.has(Rule::OlderShadowsFirst) {
            pieces.reverse();
        }
        for container in 0..2 {
            let pieces: Vec<_> =
                pieces.iter().copied().filter(|it| state.home(it.segment) == container).collect();
            if !pieces.is_empty() {
                state.queue(container, Order::Merge { txn, pieces });
            }
        }
        let epoch = pieces.iter().map(|piece| self.epochs.created(piece.segment)).max().unwrap_or(0);
        let controller = state.controller.propose();
        controller.statuses[txn] = Status::Committed { number: controller.commits, epoch };
        controller.commits += 1;
        Some(())
    }

    pub(super) fn plan_scale(&self, state: &mut State) {
        let epoch = state.controller.proposed().epoch + 1;
        let (old, new) = (self.epochs.segments(epoch - 1), self.epochs.segments(epoch));
        for segment in new.iter().filter(|&segment| !old.contains(segment)) {
            state.queue(state.home(segment), Order::Create { segment, epoch });
        }
        state.controller.propose().planned = epoch;
    }

    /// The real one also waits for the creations and for carrying ahead, but no promise depends on that.
    pub(super) fn scale(&self, state: &mut State) -> Option<()> {
        let sent_back = state.attempts.iter().flatten().any(|attempt| attempt.times_sent_back > 0);
        require(!sent_back || !self.has(Rule::ScalesWaitForSentBack))?;
        let epoch = state.controller.proposed().epoch + 1;
        let (old, new) = (self.epochs.segments(epoch - 1), self.epochs.segments(epoch));
        for segment in old.iter().filter(|&segment| !new.contains(segment)) {
            state.queue(state.home(segment), Order::Seal { segment, epoch });
        }
        state.controller.propose().epoch = epoch;
        Some(())
    }

    pub(super) fn cut(&self, state: &mut State) {
        state.after[CUT as usize] = self.answered(state);
        let epoch = state.controller.proposed().epoch;
        for container in 0..2 {
            let segments: Set =
                self.epochs.segments(epoch).iter().filter(|&id| state.home(id) == container).collect();
            if segments.len() > 0 {
                state.queue(container, Order::Measure { segments });
            }
        }
        state.controller.propose().cut = Some(Cut { epoch, lengths: Lengths::default() });
    }

    pub(super) fn sweep(&self, state: &mut State) -> Option<()> {
        let controller = state.controller.proposed();
        let ended: Set =
            (0..).zip(&controller.statuses).filter(|(_, it)| it.has_ended()).map(|(txn, _)| txn).collect();
        require(ended != controller.swept)?;
        state.controller.propose().swept = ended;
        for container in 0..2 {
            if self.has(Rule::SweepInOrder) {
                state.queue(container, Order::Sweep { ended });
            } else {
                state.containers[container].propose().sweep(ended);
            }
        }
        Some(())
    }

    /// Logs the next result in a queue, from a reply to its order or to any repeat.
    pub(super) fn log_result(&self, state: &mut State, id: ContainerId) -> Option<()> {
        let (controller, container) = (state.controller.proposed(), self.container(state, id));
        let number = controller.logged[id];
        require(number < container.obeyed)?;
        let lengths = match *controller.queues[id].get(number as usize)? {
            Order::Measure { .. } if self.has(Rule::ResultsAreKept) => container.kept?.1,
            Order::Measure { segments } => container.measure(segments),
            _ => Lengths::default(),
        };
        let controller = state.controller.propose();
        controller.logged[id] += 1;
        if let Some(cut) = &mut controller.cut {
            cut.lengths = std::array::from_fn(|segment| cut.lengths[segment].or(lengths[segment]));
        }
        Some(())
    }
}

impl State {
    fn queue(&mut self, container: ContainerId, order: Order) {
        self.controller.propose().queues[container].push(order);
    }

    pub(super) fn abort(&mut self, txn: TxnId) {
        self.controller.propose().statuses[txn] = Status::Aborted;
        self.attempts[txn] = None;
    }

    /// The new leader starts every closed transaction's commit afresh.
    pub(super) fn fail_controller_over(&mut self) {
        self.controller.fail_over();
        let Controller { epoch, statuses, .. } = self.controller.proposed();
        self.attempts =
            statuses.iter().map(|&it| (it == Status::Closed).then(|| Attempt::at(*epoch))).collect();
        self.failovers += 1;
    }
}
