//! Commits, detours, scales, a cut, opening and deletion, on a controller and two containers that all fail over.
//!
//! There is no network. Whatever a node's durable state entitles it to send may arrive at any later time, any
//! number of times, so an order from a deposed controller needs no step of its own. Taking a reply is a separate
//! step from accepting an order, which covers lost replies. Clients are taken to hear each answer as soon as it
//! can be given.

mod answers;
mod client;
mod container;
mod controller;
mod log;
mod paths;
mod promises;
mod pull;
mod rule;
mod stream;

use stateright::{Model, Property};

use crate::Set;
use answers::Heard;
use client::Txn;
use container::Container;
use controller::{Controller, Leader};
use log::Log;
pub use paths::*;
pub use promises::*;
pub use rule::Rule;
pub use stream::Epochs;
use stream::{Epoch, Key, SegmentId};

type TxnId = usize;
type ContainerId = usize;
/// Transactions come first, then plain writes, then [`CUT`].
type Author = u8;

const CUT: Author = 7;

#[derive(Clone, Copy, Debug)]
pub struct Commits {
    pub epochs: Epochs,
    /// The keys of each transaction's events.
    pub txns: &'static [&'static [Key]],
    pub start: Start,
    /// How many detours each transaction may take.
    pub detours: u8,
    pub opens: Opens,
    /// Writes outside any transaction.
    pub writes: u8,
    pub cut: bool,
    /// Whether transactions may be aborted or time out.
    pub aborts: bool,
    pub sweeps: bool,
    pub deletion: bool,
    /// Whether a holder may lose one shadow that a receipt has named.
    pub damage: bool,
    /// Whether a receipt may name events that are not stored, or leave out the last one sent.
    pub false_receipts: bool,
    /// Whether other steps can come between proposing a record and its being durable.
    pub slow_logs: bool,
    pub failovers: u8,
    pub without: Option<Rule>,
}

/// How far the transactions have got when the search starts. A later start leaves room for more of the rest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    Empty,
    /// All that receipts will name is stored, in shadows of the first epoch.
    Written,
    /// So are the first copies of what was detoured, and the receipts are in.
    Asked,
}

/// When the stream is opened to plain writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Opens {
    Never,
    AtAnyTime,
    BeforeTheStart,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    controller: Log<Controller>,
    leader: Leader,
    containers: [Log<Container>; 2],
    /// Each container's last owner, which does not know that it is deposed. Kept only if it may be believed.
    deposed: [Option<Log<Container>>; 2],
    /// The segments in the second container.
    placement: Set,
    txns: Vec<Txn>,
    writes: u8,
    failovers: u8,
    /// Whether a holder has lost a shadow.
    damaged: bool,
    /// For each author, those that had been answered when it asked. Only the promises read this.
    after: [Set; 8],
    /// Only the promises read this.
    heard: Heard,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Event {
    author: Author,
    /// Its place among its author's events.
    index: u8,
    key: Key,
}

/// What a transaction writes for one segment, its origin. Parts after the first are detours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Shadow {
    txn: TxnId,
    origin: SegmentId,
    part: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Append(Shadow),
    Write { key: Key, epoch: Epoch },
    AskToCommit(TxnId),
    Decide(TxnId),
    Abort(TxnId),
    PlanScale,
    Scale,
    Cut,
    Open,
    Delete,
    Accept { container: ContainerId, order: u8 },
    Pull { shadow: Shadow, target: SegmentId, from: u8 },
    FindMissing { shadow: Shadow, target: SegmentId },
    LogCompletion { container: ContainerId, order: u8 },
    Sweep(ContainerId),
    SyncController,
    SyncContainer(ContainerId),
    ControllerFailsOver,
    ContainerFailsOver(ContainerId),
    Damage(Shadow),
}

impl Commits {
    pub const SMALLEST: Self = Self {
        epochs: Epochs::STEADY,
        txns: &[&[0, 1]],
        start: Start::Empty,
        detours: 0,
        opens: Opens::Never,
        writes: 0,
        cut: false,
        aborts: false,
        sweeps: false,
        deletion: false,
        damage: false,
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
        let open = self.opens == Opens::BeforeTheStart;
        let mut state = State {
            controller: Log::new(Controller::new(txns.len(), open)),
            leader: Leader::default(),
            containers: [(); 2].map(|()| Log::new(Container::default())),
            deposed: [None, None],
            placement,
            txns,
            writes: 0,
            failovers: 0,
            damaged: false,
            after: Default::default(),
            heard: Heard::default(),
        };
        for container in 0..2 {
            let segments = state.among(self.epochs.segments(0), container);
            self.create(state.containers[container].propose(), segments, open);
        }
        self.skip_to_the_start(&mut state);
        state.controller.sync();
        state.containers.iter_mut().for_each(Log::sync);
        state
    }
}

impl State {
    fn home(&self, segment: SegmentId) -> ContainerId {
        self.placement.contains(segment).into()
    }

    /// Those of `segments` that are in `container`.
    fn among(&self, segments: Set, container: ContainerId) -> Set {
        segments.iter().filter(|&segment| self.home(segment) == container).collect()
    }

    /// Each detour leads away from the container that has the part before it.
    fn holder(&self, shadow: Shadow) -> ContainerId {
        (self.home(shadow.origin) + usize::from(shadow.part)) % 2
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
        self.pulls_actions(state, actions);
        self.clients_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let state = &mut next;
        match action {
            Action::Append(shadow) => self.append(state, shadow)?,
            Action::Write { key, epoch } => self.write(state, key, epoch)?,
            Action::AskToCommit(txn) => self.ask_to_commit(state, txn)?,
            Action::Decide(txn) => self.decide(state, txn),
            Action::Abort(txn) => state.abort(txn),
            Action::PlanScale => self.plan_scale(state),
            Action::Scale => self.scale(state),
            Action::Cut => self.cut(state),
            Action::Open => self.open(state),
            Action::Delete => self.delete(state),
            Action::Accept { container, order } => self.accept(state, container, order),
            Action::Pull { shadow, target, from } => self.pull(state, shadow, target, from)?,
            Action::FindMissing { shadow, target } => self.find_missing(state, shadow, target)?,
            Action::LogCompletion { container, order } => self.log_completion(state, container, order)?,
            Action::Sweep(container) => self.sweep(state, container)?,
            Action::SyncController => state.controller.sync(),
            Action::SyncContainer(container) => state.containers[container].sync(),
            Action::ControllerFailsOver => state.fail_controller_over(),
            Action::ContainerFailsOver(container) => self.fail_container_over(state, container),
            Action::Damage(shadow) => state.damage(shadow),
        }
        if !self.slow_logs {
            state.controller.sync();
            state.containers.iter_mut().for_each(Log::sync);
        }
        self.hear_outcomes(state);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all().into_iter().chain(paths::all()).collect()
    }
}
