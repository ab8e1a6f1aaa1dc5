//! What readers must always find, and what the search must be seen to reach.

use stateright::{Model, Property};

use super::controller::{Cut, Status};
use super::stream::{KEYS, Key, SegmentId};
use super::{Action, Author, CUT, Commits, Event, Shadow, State, TxnId};

pub const ONLY_COMMITTED: &str =
    "a transaction's event appears only if its receipt names it and it is committed";
pub const AT_MOST_ONCE: &str = "no event appears twice";
pub const WHOLE: &str = "once a client hears \"committed\", all of the transaction can be read";
pub const KEY_ORDER: &str =
    "a key's events are in written and committed order, and after all that was answered before";
pub const ONE_ORDER: &str = "in every segment, transactions are unbroken and in the order of their numbers";
pub const SEALS_ARE_FINAL: &str = "a sealed segment never grows";
pub const CUT_SPLITS_NOTHING: &str = "a cut has all of a transaction or none";
pub const CUT_IS_A_MOMENT: &str = "a cut has what was answered before it, and nothing asked for after it";
pub const SAME_ANSWER: &str = "the result in the controller's log is the one that the order first had";
pub const NEVER_STUCK: &str = "until all is answered, some step other than a fault or a timeout can be taken";
pub const NO_NEEDLESS_ABORT: &str = "no scale or failover aborts a transaction";
pub const SENT_BACK_ONCE: &str = "one leader sends a commit back at most once";

pub const CARRIED: &str = "a carried event is merged";
pub const CARRIED_PAST_AN_EPOCH: &str = "an event is merged two epochs after its shadow's";
pub const SENT_BACK: &str = "a scale sends a commit back to carry";
pub const MERGED_BEFORE_PUBLISHING: &str = "a transaction is merged into an epoch that is not yet published";
pub const HALF_MERGED_AT_FAILOVER: &str = "after a failover, only one container has merged a transaction";
pub const CUT_BETWEEN: &str = "a cut has one author's events and not another's";
pub const WRITE_AFTER_COMMIT: &str = "a write is asked for after a commit was answered";
pub const ABORTED_WITH_PIECES: &str = "a transaction is aborted after some of it was carried";

type Promise = Property<Commits>;

pub(super) fn all() -> Vec<Promise> {
    let promises = [
        Promise::always(ONLY_COMMITTED, only_committed),
        Promise::always(AT_MOST_ONCE, |_, state| {
            state.events().all(|(_, event)| state.events().filter(|(_, other)| *other == event).count() == 1)
        }),
        Promise::always(WHOLE, |model, state| {
            let mut committed = (0..model.txns.len()).filter(|&txn| model.says_committed(state, txn));
            committed.all(|txn| model.named(state, txn).all(|event| model.readable(state, event)))
        }),
        Promise::always(KEY_ORDER, |model, state| KEYS.into_iter().all(|key| in_order(model, state, key))),
        Promise::always(ONE_ORDER, one_order),
        Promise::always(SEALS_ARE_FINAL, |model, state| {
            model.epochs.all_segments().iter().all(|segment| {
                state.sealed(segment).is_none_or(|length| state.segment(segment).count() == length as usize)
            })
        }),
        Promise::always(CUT_SPLITS_NOTHING, cut_splits_nothing),
        Promise::always(CUT_IS_A_MOMENT, cut_is_a_moment),
        Promise::always(SAME_ANSWER, same_answer),
        Promise::always(NEVER_STUCK, |model, state| finished(model, state) || can_go_on(model, state)),
        Promise::always(NO_NEEDLESS_ABORT, |model, state| {
            model.aborts
                || model.false_receipts
                || !state.controller.proposed().statuses.contains(&Status::Aborted)
        }),
        Promise::always(SENT_BACK_ONCE, |_, state| {
            state.attempts.iter().flatten().all(|it| it.times_sent_back <= 1)
        }),
    ];
    promises.into_iter().chain(paths()).collect()
}

fn paths() -> [Promise; 8] {
    [
        Promise::sometimes(CARRIED, |model, state| model.epochs_carried(state) >= 1),
        Promise::sometimes(CARRIED_PAST_AN_EPOCH, |model, state| model.epochs_carried(state) >= 2),
        Promise::sometimes(SENT_BACK, |_, state| {
            state.attempts.iter().flatten().any(|it| it.times_sent_back > 0)
        }),
        Promise::sometimes(MERGED_BEFORE_PUBLISHING, |model, state| {
            state.events().any(|(segment, _)| !model.published(state, model.epochs.created(segment)))
        }),
        Promise::sometimes(HALF_MERGED_AT_FAILOVER, |_, state| {
            let merged = state.events().filter(|(_, event)| event.author == 0).count();
            state.failovers > 0 && (1..state.txns[0].named as usize).contains(&merged)
        }),
        Promise::sometimes(CUT_BETWEEN, |model, state| {
            let Some(cut) = model.cut_answer(state) else { return false };
            let inside = |(_, event): (_, Event)| model.in_cut(state, cut, event.author) > 0;
            state.events().any(inside) && !state.events().all(inside)
        }),
        Promise::sometimes(WRITE_AFTER_COMMIT, |model, state| state.after[model.txns.len()].contains(0)),
        Promise::sometimes(ABORTED_WITH_PIECES, |_, state| {
            state.controller.durable().statuses[0] == Status::Aborted
                && state.containers[state.home(2)].durable().mark(2, Shadow { txn: 0, of: 0 }) > 0
        }),
    ]
}

/// What readers can find: only what is durable.
impl State {
    fn events(&self) -> impl Iterator<Item = (SegmentId, Event)> {
        self.containers.iter().flat_map(|log| log.durable().events.iter().copied())
    }

    fn segment(&self, segment: SegmentId) -> impl Iterator<Item = Event> {
        self.containers[self.home(segment)].durable().segment(segment)
    }

    fn sealed(&self, segment: SegmentId) -> Option<u8> {
        self.containers[self.home(segment)].durable().sealed[segment as usize]
    }

    fn commit_number(&self, author: Author) -> Option<u8> {
        match self.controller.durable().statuses.get(author as usize)? {
            Status::Committed { number, .. } => Some(*number),
            _ => None,
        }
    }
}

impl Commits {
    fn named(&self, state: &State, txn: TxnId) -> impl Iterator<Item = Event> {
        self.events(txn).take(state.txns[txn].named.into())
    }

    /// A reader goes on to a key's next segment only from a sealed end.
    fn readable(&self, state: &State, event: Event) -> bool {
        let has_it = |segment| state.segment(segment).any(|other| other == event);
        let mut path = self.epochs.path(event.key).iter();
        path.find(|&segment| has_it(segment) || state.sealed(segment).is_none()).is_some_and(has_it)
    }

    /// How many of an author's events lie before a cut.
    fn in_cut(&self, state: &State, cut: Cut, author: Author) -> u8 {
        let segments = self.epochs.all_segments().iter().filter(|&it| self.epochs.created(it) <= cut.epoch);
        let events = segments
            .flat_map(|it| state.segment(it).take(cut.lengths[it as usize].unwrap_or(u8::MAX).into()));
        events.filter(|event| event.author == author).count() as u8
    }

    /// The furthest that a merged event of the first transaction has been carried.
    fn epochs_carried(&self, state: &State) -> u8 {
        let written = state.txns[0].shadowed().iter().map(|segment| self.epochs.created(segment)).max();
        let merged =
            state.events().filter(|(_, it)| it.author == 0).map(|(it, _)| self.epochs.created(it)).max();
        merged.unwrap_or(0).saturating_sub(written.unwrap_or(0))
    }
}

fn only_committed(model: &Commits, state: &State) -> bool {
    state.events().all(|(_, event)| {
        let txn = event.author as TxnId;
        txn >= model.txns.len()
            || state.commit_number(event.author).is_some() && event.index < state.txns[txn].named
    })
}

fn in_order(model: &Commits, state: &State, key: Key) -> bool {
    let read = || model.epochs.path(key).iter().flat_map(|it| state.segment(it)).filter(|it| it.key == key);
    read().enumerate().all(|(place, event)| {
        read().skip(place + 1).all(|later| {
            let overtaken = later.author == event.author && later.index < event.index;
            let numbers = state.commit_number(event.author).zip(state.commit_number(later.author));
            !overtaken
                && numbers.is_none_or(|(first, second)| first <= second)
                && !state.after[event.author as usize].contains(later.author)
        })
    })
}

fn one_order(model: &Commits, state: &State) -> bool {
    model.epochs.all_segments().iter().all(|segment| {
        let authors = || state.segment(segment).map(|event| event.author);
        let returns =
            |(place, author)| authors().skip(place).skip_while(|&it| it == author).any(|it| it == author);
        authors().filter_map(|author| state.commit_number(author)).is_sorted()
            && !authors().enumerate().any(returns)
    })
}

fn cut_splits_nothing(model: &Commits, state: &State) -> bool {
    let Some(cut) = model.cut_answer(state) else { return true };
    (0..).zip(&state.txns).all(|(author, txn)| [0, txn.named].contains(&model.in_cut(state, cut, author)))
}

fn cut_is_a_moment(model: &Commits, state: &State) -> bool {
    let Some(cut) = model.cut_answer(state) else { return true };
    let mut later = (0..CUT).filter(|&author| state.after[author as usize].contains(CUT));
    state.after[CUT as usize].iter().all(|author| model.in_cut(state, cut, author) > 0)
        && later.all(|author| model.in_cut(state, cut, author) == 0)
}

fn same_answer(_: &Commits, state: &State) -> bool {
    let Some(cut) = state.controller.durable().cut else { return true };
    let first_answer = |segment| state.containers[state.home(segment)].durable().measured[segment as usize];
    (0..).zip(cut.lengths).all(|(segment, length)| length.is_none() || length == first_answer(segment))
}

fn finished(model: &Commits, state: &State) -> bool {
    let statuses = &state.controller.durable().statuses;
    (0..model.txns.len()).all(|txn| statuses[txn] == Status::Aborted || model.says_committed(state, txn))
        && model.published(state, model.epochs.last())
        && model.cut == model.cut_answer(state).is_some()
}

/// Each of these steps uses up something finite, so a run that keeps taking them finishes.
fn can_go_on(model: &Commits, state: &State) -> bool {
    let mut actions = Vec::new();
    model.actions(state, &mut actions);
    actions.into_iter().any(|action| {
        let fault =
            matches!(action, Action::Abort(_) | Action::ControllerFailsOver | Action::ContainerFailsOver(_));
        !fault && model.next_state(state, action).is_some_and(|next| next != *state)
    })
}
