//! Request ids that no log entry records, across changes of the controller's leader.
//!
//! An id is its leader's epoch and a count. A leader that has been deposed does not know it, and goes on taking
//! requests. The ledger model shows that a check of ownership succeeds only if it began before a later leader had the
//! log, and this model takes that for granted.

use stateright::{Model, Property};

use crate::require;

pub const IN_ORDER: &str = "an id that is asked for after another was given is the higher";
pub const LEAVING_SUPERSEDES: &str = "a member that leaves supersedes every id that had been given";
pub const LATER_IDS_WORK: &str = "an id that is asked for after a member has left is not superseded by that";

pub const GIVEN_BY_BOTH: &str = "two leaders give ids";
pub const GIVEN_AFTER_DEPOSAL: &str = "a deposed leader gives an id that was asked for in time";

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader counts from its own epoch, and not from the last id that the log knows of.
    EpochInId,
    /// An id is given only once a check of ownership has succeeded…
    Confirm,
    /// …that began after the request came.
    CheckBeginsAfterRequest,
    /// A change is logged together with the highest id that its leader has issued.
    ChangesLogHighestId,
}

#[derive(Clone, Copy, Debug)]
pub struct Requests {
    pub leaders: usize,
    pub requests: usize,
    pub without: Option<Rule>,
}

type Id = (usize, u8);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The last one has the log.
    leaders: Vec<Leader>,
    requests: Vec<Request>,
    /// The highest id that the log knows of.
    logged: Id,
    /// The member's leaving has superseded the ids up to this.
    fence: Id,
    /// The highest id that had been given when it left. Only the promises read this.
    given_at_leaving: Id,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Leader {
    issued: Id,
    check: Option<OwnershipCheck>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct OwnershipCheck {
    will_succeed: bool,
    earlier_requests: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Request {
    leader: usize,
    id: Id,
    is_given: bool,
    /// Only the promises read these three.
    given_before: Id,
    fence_before: Id,
    is_given_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    TakeOver,
    Ask { leader: usize },
    BeginCheck { leader: usize },
    EndCheck { leader: usize },
    Leave,
}

impl Requests {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl State {
    fn given(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(|request| request.is_given)
    }

    fn highest_given(&self) -> Id {
        self.given().map(|request| request.id).max().unwrap_or_default()
    }
}

impl Model for Requests {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::TakeOver, Action::Leave]);
        for leader in 0..state.leaders.len() {
            actions.extend([
                Action::Ask { leader },
                Action::BeginCheck { leader },
                Action::EndCheck { leader },
            ]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, leaders) = (state.clone(), state.leaders.len());
        match action {
            Action::TakeOver => {
                require(leaders < self.leaders)?;
                let issued = if self.has(Rule::EpochInId) { (leaders + 1, 0) } else { state.logged };
                next.leaders.push(Leader { issued, check: None });
            }
            Action::Ask { leader } => {
                require(state.requests.len() < self.requests)?;
                next.leaders[leader].issued.1 += 1;
                next.requests.push(Request {
                    leader,
                    id: next.leaders[leader].issued,
                    is_given: !self.has(Rule::Confirm),
                    given_before: state.highest_given(),
                    fence_before: state.fence,
                    is_given_late: false,
                });
            }
            Action::BeginCheck { leader } => {
                let (will_succeed, earlier_requests) = (leader + 1 == leaders, state.requests.len());
                next.leaders[leader].check = Some(OwnershipCheck { will_succeed, earlier_requests });
            }
            Action::EndCheck { leader } => {
                let check = next.leaders[leader].check.take().filter(|check| check.will_succeed)?;
                let covered =
                    if self.has(Rule::CheckBeginsAfterRequest) { check.earlier_requests } else { usize::MAX };
                for request in next.requests.iter_mut().take(covered) {
                    if request.leader == leader && !request.is_given {
                        (request.is_given, request.is_given_late) = (true, leader + 1 < leaders);
                    }
                }
            }
            Action::Leave => {
                let leader = state.leaders.last()?;
                if self.has(Rule::ChangesLogHighestId) {
                    next.logged = leader.issued;
                }
                (next.fence, next.given_at_leaving) = (next.logged, state.highest_given());
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IN_ORDER, |_, state| state.given().all(|it| it.id > it.given_before)),
            Property::<Self>::always(LEAVING_SUPERSEDES, |_, state| state.fence >= state.given_at_leaving),
            Property::<Self>::always(LATER_IDS_WORK, |_, state| {
                state.given().all(|it| it.id > it.fence_before)
            }),
            Property::<Self>::sometimes(GIVEN_BY_BOTH, |_, state| {
                [0, 1].iter().all(|leader| state.given().any(|it| it.leader == *leader))
            }),
            Property::<Self>::sometimes(GIVEN_AFTER_DEPOSAL, |_, state| {
                state.given().any(|it| it.is_given_late)
            }),
        ]
    }
}
