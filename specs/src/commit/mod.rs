//! Commits, scales, carrying and a cut, on a controller and two containers that all fail over.
//!
//! There is no network. Whatever a node's durable state entitles it to send may arrive at any later time, any
//! number of times, so an order from a deposed controller needs no step of its own. Taking a reply is a separate
//! step from obeying, which covers lost replies. Clients are taken to hear each answer as soon as it can be given.

mod client;
mod container;
mod controller;
mod log;
mod promises;
mod stream;

use stateright::{Model, Property};

use crate::Set;
use client::Txn;
use container::Container;
use controller::{Attempt, Controller};
use log::Log;
pub use promises::*;
pub use stream::Epochs;
use stream::{Epoch, Key, SegmentId};

type TxnId = usize;
type ContainerId = usize;
/// Transactions come first, then direct writes, then [`CUT`].
type Author = u8;

const CUT: Author = 7;

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ControllerSpeaksWhenDurable,
    ContainersSpeakWhenDurable,
    RepeatsChangeNothing,
    GapsAreRefused,
    /// A container keeps an order's result, instead of working it out again when asked again.
    ResultsAreKept,
    /// Shadows are dropped by an order in the queue, not on hearing that their transaction has ended.
    SweepInOrder,
    Verify,
    /// A piece takes a copy only from where it has got to.
    CarryFromTheMark,
    /// A piece is used only if it accounts for exactly as much of its shadow as the receipt names.
    CarryMatchesReceipt,
    OlderShadowsFirst,
    TargetsInLatestEpoch,
    /// An abort or a timeout does nothing to a transaction that is decided.
    OneOutcome,
    CommittedAfterMerges,
    CommittedAfterPublishing,
    /// An epoch is published only once its predecessors are sealed…
    PublishAfterSeals,
    /// …and earlier epochs are published.
    PublishInOrder,
    CutAfterPublishing,
    ScalesWaitForSentBack,
    CarryingIgnoresWaitingScales,
}

#[derive(Clone, Copy, Debug)]
pub struct Commits {
    pub epochs: Epochs,
    /// The keys of each transaction's events.
    pub txns: &'static [&'static [Key]],
    /// Writes outside any transaction.
    pub writes: u8,
    pub cut: bool,
    /// Whether transactions may be aborted or time out, and their shadows swept.
    pub aborts: bool,
    /// Whether a receipt may name events that are not stored, or leave out the last one sent.
    pub false_receipts: bool,
    /// Whether other steps can come between proposing a record and its being durable.
    pub slow_logs: bool,
    pub failovers: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    controller: Log<Controller>,
    /// How far each commit has got. Only in the controller's memory.
    attempts: Vec<Option<Attempt>>,
    containers: [Log<Container>; 2],
    /// The segments in the second container.
    placement: Set,
    txns: Vec<Txn>,
    writes: u8,
    /// For each author, those that had been answered when it asked. Only the promises read this.
    after: [Set; 8],
    failovers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Event {
    author: Author,
    /// Its place among its author's events.
    index: u8,
    key: Key,
}

/// A transaction's shadow of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Shadow {
    txn: TxnId,
    of: SegmentId,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Append(Shadow),
    Write { key: Key, epoch: Epoch },
    AskToCommit(TxnId),
    Verify(Shadow),
    TakeVoucher(Shadow),
    Copy { shadow: Shadow, target: SegmentId, from: u8 },
    FinishCarry(Shadow),
    Decide(TxnId),
    Abort(TxnId),
    Sweep,
    PlanScale,
    Scale,
    Cut,
    Obey { container: ContainerId, order: u8 },
    LogResult { container: ContainerId },
    SyncController,
    SyncContainer(ContainerId),
    ControllerFailsOver,
    ContainerFailsOver(ContainerId),
}

impl Commits {
    pub const SMALLEST: Self = Self {
        epochs: Epochs::STEADY,
        txns: &[&[0, 1]],
        writes: 0,
        cut: false,
        aborts: false,
        false_receipts: false,
        slow_logs: false,
        failovers: 0,
        without: None,
    };

    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The controller, as others can know it.
    fn controller<'a>(&self, state: &'a State) -> &'a Controller {
        let log = &state.controller;
        if self.has(Rule::ControllerSpeaksWhenDurable) { log.durable() } else { log.proposed() }
    }

    /// A container, as others can know it.
    fn container<'a>(&self, state: &'a State, container: ContainerId) -> &'a Container {
        let log = &state.containers[container];
        if self.has(Rule::ContainersSpeakWhenDurable) { log.durable() } else { log.proposed() }
    }

    fn start(&self, placement: Set, txns: Vec<Txn>) -> State {
        let container = |second| {
            let here =
                self.epochs.segments(0).iter().filter(|&segment| placement.contains(segment) == second);
            Log::new(Container::with(here.collect()))
        };
        State {
            controller: Log::new(Controller::new(txns.len())),
            attempts: vec![None; txns.len()],
            containers: [false, true].map(container),
            placement,
            txns,
            writes: 0,
            after: Default::default(),
            failovers: 0,
        }
    }
}

impl State {
    fn home(&self, segment: SegmentId) -> ContainerId {
        self.placement.contains(segment).into()
    }
}

impl Model for Commits {
    type State = State;
    type Action = Action;

    /// Every placement of segments, with the first in the first container, and every way to write the events.
    fn init_states(&self) -> Vec<State> {
        let placements = (0..1u8 << self.epochs.all_segments().len()).step_by(2).map(Set);
        let start = |placement| self.all_txns().into_iter().map(move |txns| self.start(placement, txns));
        placements.flat_map(start).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.controllers_actions(state, actions);
        self.containers_actions(state, actions);
        self.clients_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let state = &mut next;
        match action {
            Action::Append(shadow) => self.append(state, shadow)?,
            Action::Write { key, epoch } => self.write(state, key, epoch)?,
            Action::AskToCommit(txn) => self.ask_to_commit(state, txn)?,
            Action::Verify(shadow) => self.verify(state, shadow)?,
            Action::TakeVoucher(shadow) => self.take_voucher(state, shadow)?,
            Action::Copy { shadow, target, from } => self.copy(state, shadow, target, from)?,
            Action::FinishCarry(shadow) => self.finish_carry(state, shadow)?,
            Action::Decide(txn) => self.decide(state, txn)?,
            Action::Abort(txn) => state.abort(txn),
            Action::Sweep => self.sweep(state)?,
            Action::PlanScale => self.plan_scale(state),
            Action::Scale => self.scale(state)?,
            Action::Cut => self.cut(state),
            Action::Obey { container, order } => self.obey(state, container, order)?,
            Action::LogResult { container } => self.log_result(state, container)?,
            Action::SyncController => state.controller.sync(),
            Action::SyncContainer(container) => state.containers[container].sync(),
            Action::ControllerFailsOver => state.fail_controller_over(),
            Action::ContainerFailsOver(container) => state.fail_container_over(container),
        }
        if !self.slow_logs {
            state.controller.sync();
            state.containers.iter_mut().for_each(Log::sync);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}
