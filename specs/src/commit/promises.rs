//! What clients and readers must always find.

use stateright::{Model, Property};

use super::container::{Work, WriteAnswer};
use super::controller::{Cut, Status};
use super::stream::{KEYS, Key, SegmentId};
use super::{Action, Author, CUT, Commits, Event, Opens, State, TxnId};

pub const ONLY_COMMITTED: &str =
    "a transaction's event appears only if its receipt names it and it is committed";
pub const AT_MOST_ONCE: &str = "no event appears twice";
pub const WHOLE: &str =
    "all of a transaction can be read once it is called readable, or is called committed in an open stream";
pub const OUTCOME_STANDS: &str = "an outcome that has been given is given ever after";
pub const NO_FALSE_DAMAGE: &str = "readers are told of damage only if something was damaged";
pub const KEY_ORDER: &str =
    "a key's events are in written and committed order, and after all that was answered before";
pub const ONE_ORDER: &str = "in every segment, transactions are unbroken and in the order of their numbers";
pub const SEALS_ARE_FINAL: &str = "a sealed segment never grows";
pub const CUT_SPLITS_NOTHING: &str = "a cut has all of a transaction or none";
pub const CUT_IS_A_MOMENT: &str = "a cut has all that was answered before it, and nothing asked for after it";
pub const SAME_ANSWER: &str = "the result in the controller's log is the one that the order first had";
pub const NEVER_STUCK: &str =
    "until all is answered and readable, some step other than a fault, a timeout or a deletion can be taken";
pub const NO_NEEDLESS_ABORT: &str = "no scale, detour or failover aborts a transaction";
pub const OPEN_SEALS_NEVER_WAIT: &str = "no seal that is logged in an open stream waits for a pull";
pub const SCALES_DO_NOT_STARVE: &str =
    "under one leader, a scale waits only for the pulls that it first found";
pub const COMMITS_DO_NOT_STARVE: &str = "under one leader, at most one scale holds a commit";

type Promise = Property<Commits>;

pub(super) fn all() -> Vec<Promise> {
    vec![
        Promise::always(ONLY_COMMITTED, only_committed),
        Promise::always(AT_MOST_ONCE, |_, state| {
            state.events().all(|(_, event)| state.events().filter(|(_, other)| *other == event).count() == 1)
        }),
        Promise::always(WHOLE, whole),
        Promise::always(OUTCOME_STANDS, |model, state| {
            let statuses = &model.controller(state).statuses;
            state.heard.committed.iter().all(|txn| model.says_committed(state, txn.into()))
                && state.heard.aborted.iter().all(|txn| statuses[txn as usize] == Status::Aborted)
        }),
        Promise::always(NO_FALSE_DAMAGE, |_, state| {
            state.damaged || state.containers.iter().all(|log| log.durable().marked.len() == 0)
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
            let controller = state.controller.proposed();
            model.aborts
                || model.false_receipts
                || controller.deleted
                || !controller.statuses.contains(&Status::Aborted)
        }),
        Promise::always(OPEN_SEALS_NEVER_WAIT, |_, state| {
            state.waiting().all(|work| *work != Work::Seal { in_open_stream: true })
        }),
        Promise::always(SCALES_DO_NOT_STARVE, |_, state| {
            let first_found = state.leader.scale_waits_for;
            first_found.len() == 0 || state.controller.proposed().pulling().without(first_found).len() == 0
        }),
        Promise::always(COMMITS_DO_NOT_STARVE, |_, state| {
            state.leader.held_by.iter().all(|it| it.len() <= 1)
        }),
    ]
}

/// What readers can find: only what is durable.
impl State {
    pub(super) fn events(&self) -> impl Iterator<Item = (SegmentId, Event)> {
        self.containers.iter().flat_map(|log| log.durable().events.iter().copied())
    }

    fn segment(&self, segment: SegmentId) -> impl Iterator<Item = Event> {
        self.containers[self.home(segment)].durable().segment(segment)
    }

    fn sealed(&self, segment: SegmentId) -> Option<u8> {
        self.containers[self.home(segment)].durable().sealed[segment as usize]
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = &Work> {
        self.containers.iter().flat_map(|log| &log.durable().steps).map(|step| &step.work)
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
        (0..state.txns[txn].named).map(move |index| self.event(txn, index.into()))
    }

    /// A reader goes on to a key's next segment only from a sealed end. A marker of damage stands for any event.
    fn readable(&self, state: &State, event: Event) -> bool {
        let marked = |segment| state.containers[state.home(segment)].durable().marked.contains(segment);
        let has_it =
            |segment| state.segment(segment).any(|it| it == event) || state.damaged && marked(segment);
        let mut path = self.epochs.path(event.key).iter();
        path.find(|&segment| has_it(segment) || state.sealed(segment).is_none()).is_some_and(has_it)
    }

    /// How many of an author's events lie before a cut.
    pub(super) fn in_cut(&self, state: &State, cut: Cut, author: Author) -> u8 {
        let segments = self.epochs.all_segments().iter().filter(|&it| self.epochs.created(it) <= cut.epoch);
        let events = segments
            .flat_map(|it| state.segment(it).take(cut.lengths[it as usize].unwrap_or(u8::MAX).into()));
        events.filter(|event| event.author == author).count() as u8
    }
}

fn only_committed(model: &Commits, state: &State) -> bool {
    state.events().all(|(_, event)| {
        let txn = event.author as TxnId;
        txn >= model.txns.len()
            || state.commit_number(event.author).is_some() && event.index < state.txns[txn].named
    })
}

fn whole(model: &Commits, state: &State) -> bool {
    let controller = model.controller(state);
    let promised = |&txn: &TxnId| {
        let in_open_stream =
            matches!(controller.statuses[txn], Status::Committed { in_open_stream: true, .. });
        model.says_readable(state, txn) || in_open_stream && model.says_committed(state, txn)
    };
    let mut events = (0..model.txns.len()).filter(promised).flat_map(|txn| model.named(state, txn));
    controller.deleted || events.all(|event| model.readable(state, event))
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
    let all_of = |author: Author| state.txns.get(author as usize).map_or(1, |txn| txn.named);
    state.after[CUT as usize].iter().all(|author| model.in_cut(state, cut, author) == all_of(author))
        && later.all(|author| model.in_cut(state, cut, author) == 0)
}

fn same_answer(_: &Commits, state: &State) -> bool {
    let Some(cut) = state.controller.durable().cut else { return true };
    let first_answer = |segment| state.containers[state.home(segment)].durable().measured[segment as usize];
    (0..).zip(cut.lengths).all(|(segment, length)| length.is_none() || length == first_answer(segment))
}

fn finished(model: &Commits, state: &State) -> bool {
    let controller = state.controller.durable();
    let has_ended = |txn: TxnId| match controller.statuses[txn] {
        // Its writes are refused.
        Status::Open => controller.deleted,
        Status::Aborted => true,
        _ => model.says_committed(state, txn) && model.says_readable(state, txn),
    };
    let answers_writes = |segment| {
        let answer = model.write_answer(state.containers[state.home(segment)].durable(), segment);
        matches!(answer, WriteAnswer::Stored | WriteAnswer::Sealed)
    };
    let stream_has_settled = || {
        model.published(state, model.epochs.last())
            && model.cut == model.cut_answer(state).is_some()
            && (model.opens == Opens::Never || model.epochs.all_segments().iter().all(answers_writes))
    };
    (0..model.txns.len()).all(has_ended)
        && controller.pending().next().is_none()
        && (controller.deleted || stream_has_settled())
}

/// Each of these steps uses up something finite, so a run that keeps taking them finishes.
fn can_go_on(model: &Commits, state: &State) -> bool {
    let mut actions = Vec::new();
    model.actions(state, &mut actions);
    actions.into_iter().any(|action| {
        let may_never_happen = matches!(
            action,
            Action::Abort(_)
                | Action::Delete
                | Action::Damage(_)
                | Action::ControllerFailsOver
                | Action::ContainerFailsOver(_)
        );
        !may_never_happen && model.next_state(state, action).is_some_and(|next| next != *state)
    })
}
