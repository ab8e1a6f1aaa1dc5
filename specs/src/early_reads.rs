//! A container shows a merge to readers before its own log has it.
//!
//! The controller's orders are durable, and so are the shadows that they name. A new owner gets the same orders again,
//! and so makes the same segment, unless something else has a say in its bytes. Two things can: a writer's append, once
//! the stream is open, and a pull, which a later owner may have to replace by a marker of loss.

use stateright::{Model, Property};

use crate::require;

pub const READS_STAND: &str = "what a reader has seen at an offset is what every owner shows there";

pub const SHOWN_EARLY: &str = "a reader has seen a merge that a failover has then lost";
pub const SHOWN_AFTER_PULL: &str = "a merge is shown early behind one that was pulled";

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    OnlyWhileClosed,
    PullsAreDurable,
}

#[derive(Clone, Copy, Debug)]
pub struct EarlyReads {
    pub orders: usize,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Order {
    MergeInPlace,
    MergeByPull,
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Item {
    /// The events of the order with this number.
    Merged(usize),
    LossMarker,
    Appended,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Segment {
    items: Vec<Item>,
    accepted: usize,
    completed: usize,
    pulls: usize,
    is_open: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    orders: Vec<Order>,
    proposed: Segment,
    durable: Segment,
    /// How many items the owner lets readers see.
    visible: usize,
    seen: Vec<Item>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Decide(Order),
    Accept,
    Pull { is_given_up: bool },
    Append,
    Read,
    Sync,
    FailOver,
}

impl State {
    fn take_ready_steps(&mut self) {
        let segment = &mut self.proposed;
        while segment.completed < segment.accepted {
            match self.orders[segment.completed] {
                Order::MergeInPlace => segment.items.push(Item::Merged(segment.completed)),
                Order::MergeByPull => return,
                Order::Open => segment.is_open = true,
            }
            segment.completed += 1;
        }
    }
}

impl EarlyReads {
    fn may_show(&self, State { proposed, durable, .. }: &State) -> bool {
        (!proposed.is_open || self.without == Some(Rule::OnlyWhileClosed))
            && (proposed.pulls == durable.pulls || self.without == Some(Rule::PullsAreDurable))
    }
}

impl Model for EarlyReads {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Order::MergeInPlace, Order::MergeByPull, Order::Open].map(Action::Decide));
        actions.extend([false, true].map(|is_given_up| Action::Pull { is_given_up }));
        actions.extend([Action::Accept, Action::Append, Action::Read, Action::Sync, Action::FailOver]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let segment = &mut state.proposed;
        match action {
            Action::Decide(order) => {
                require(state.orders.len() < self.orders)?;
                state.orders.push(order);
            }
            Action::Accept => {
                require(segment.accepted < state.orders.len())?;
                segment.accepted += 1;
                state.take_ready_steps();
                if self.may_show(&state) {
                    state.visible = state.proposed.items.len();
                }
            }
            Action::Pull { is_given_up } => {
                require(segment.completed < segment.accepted)?;
                segment.items.push(if is_given_up {
                    Item::LossMarker
                } else {
                    Item::Merged(segment.completed)
                });
                (segment.completed, segment.pulls) = (segment.completed + 1, segment.pulls + 1);
                state.take_ready_steps();
            }
            Action::Append => {
                require(segment.is_open && !segment.items.contains(&Item::Appended))?;
                segment.items.push(Item::Appended);
            }
            Action::Read => state.seen.push(*segment.items[..state.visible].get(state.seen.len())?),
            Action::Sync => (state.visible, state.durable) = (segment.items.len(), segment.clone()),
            Action::FailOver => {
                (state.visible, *segment) = (state.durable.items.len(), state.durable.clone())
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Promise = Property<EarlyReads>;
        vec![
            Promise::always(READS_STAND, |_, state| {
                state.proposed.items[..state.visible]
                    .iter()
                    .zip(&state.seen)
                    .all(|(shown, seen)| shown == seen)
            }),
            Promise::sometimes(SHOWN_EARLY, |_, state| state.seen.len() > state.proposed.items.len()),
            Promise::sometimes(SHOWN_AFTER_PULL, |_, state| {
                state.durable.pulls > 0 && state.visible > state.durable.items.len()
            }),
        ]
    }
}
