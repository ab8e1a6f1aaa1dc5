//! How a target comes by the pieces of a merge: in place, or by pulling them from their holders.

use super::container::{Container, Work};
use super::controller::{Piece, Status};
use super::stream::SegmentId;
use super::{Action, Commits, ContainerId, Event, Rule, Shadow, State};
use crate::require;

/// A piece of a merge that has been accepted.
#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct Gathering {
    pub piece: Piece,
    /// How much of the shadow is accounted for.
    offset: u8,
    pub events: Vec<Event>,
    pub done: bool,
    pub missing: bool,
}

impl Container {
    pub fn unpulled(&self) -> impl Iterator<Item = &Gathering> {
        let pieces = self.steps.iter().flat_map(|step| match &step.work {
            Work::Merge(pieces) => &pieces[..],
            _ => &[],
        });
        pieces.filter(|it| !it.done)
    }

    fn unpulled_mut(&mut self, shadow: Shadow, target: SegmentId) -> Option<&mut Gathering> {
        let mut pieces = self.steps.iter_mut().flat_map(|step| match &mut step.work {
            Work::Merge(pieces) => &mut pieces[..],
            _ => &mut [],
        });
        pieces.find(|it| !it.done && (it.piece.shadow, it.piece.target) == (shadow, target))
    }
}

impl Commits {
    pub(super) fn pulls_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for gathering in state.containers.iter().flat_map(|log| log.proposed().unpulled()) {
            let Piece { shadow, target, .. } = gathering.piece;
            let first = if self.has(Rule::PullsContinueThePiece) { gathering.offset } else { 0 };
            actions.extend((first..=gathering.offset).map(|from| Action::Pull { shadow, target, from }));
            actions.extend(self.has(Rule::DamageIsMerged).then_some(Action::FindMissing { shadow, target }));
        }
        if self.damage && !state.damaged {
            let shadows = state.containers.iter().flat_map(|log| log.durable().shadows.keys());
            let named = shadows.filter(|it| state.controller.durable().statuses[it.txn] != Status::Open);
            actions.extend(named.copied().map(Action::Damage));
        }
    }

    pub(super) fn begin_gathering(&self, state: &State, id: ContainerId, piece: Piece) -> Gathering {
        let mut gathering = Gathering { piece, offset: 0, events: Vec::new(), done: false, missing: false };
        if state.is_in_place(piece) {
            let stored = state.containers[id].proposed().stored(piece.shadow);
            let length =
                if self.has(Rule::OnlyNamedRangesAreTaken) { piece.length.min(stored) } else { stored };
            let contents = self.contents(state.txns[piece.shadow.txn], piece.shadow);
            gathering.events.extend(contents.take(length.into()));
            (gathering.done, gathering.missing) = (true, stored < piece.length);
        }
        gathering
    }

    /// Accounts for one event of a shadow, and logs it if its key belongs in the target.
    pub(super) fn pull(&self, state: &mut State, shadow: Shadow, target: SegmentId, from: u8) -> Option<()> {
        let stored = self.container(state, state.holder(shadow)).stored(shadow);
        let event = self.contents(state.txns[shadow.txn], shadow).take(stored.into()).nth(from.into())?;
        let container = state.containers[state.home(target)].propose();
        let gathering = container.unpulled_mut(shadow, target)?;
        let belongs = self.epochs.covers(target, event.key) || !self.has(Rule::OnlyTheTargetsKeysArePulled);
        gathering.events.extend(belongs.then_some(event));
        gathering.offset = gathering.offset.max(from + 1);
        let length = if self.has(Rule::OnlyNamedRangesArePulled) { gathering.piece.length } else { stored };
        gathering.done = gathering.offset >= length;
        self.run_ready_steps(container);
        Some(())
    }

    /// The holder answers a pull by saying that it should have the shadow, and has not.
    pub(super) fn find_missing(&self, state: &mut State, shadow: Shadow, target: SegmentId) -> Option<()> {
        let says_missing = |holder: &Container| {
            let deleted = holder.deleted && shadow.part == 0 && self.has(Rule::DeletedIsNotMissing);
            holder.stored(shadow) < state.txns[shadow.txn].length(shadow)
                && !holder.swept.contains(shadow.txn as u8)
                && !deleted
        };
        let holder = state.holder(shadow);
        let deposed = state.deposed[holder].as_ref();
        require(
            says_missing(self.container(state, holder))
                || deposed.is_some_and(|it| says_missing(it.durable())),
        )?;
        let container = state.containers[state.home(target)].propose();
        let gathering = container.unpulled_mut(shadow, target)?;
        (gathering.done, gathering.missing) = (true, true);
        self.run_ready_steps(container);
        Some(())
    }
}

impl State {
    pub(super) fn is_in_place(&self, Piece { shadow, target, .. }: Piece) -> bool {
        shadow.origin == target && self.holder(shadow) == self.home(target)
    }

    /// The shadow is lost for good: no late copy fills it again.
    pub(super) fn damage(&mut self, shadow: Shadow) {
        let log = &mut self.containers[self.holder(shadow)];
        log.propose().shadows.remove(&shadow);
        log.sync();
        self.damaged = true;
    }
}
