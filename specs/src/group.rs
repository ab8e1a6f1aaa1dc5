//! A stage: members of a reader group read one key range, and commit their output with its position.
//!
//! Workers are as careless as the calls allow. They read on while earlier transactions are undecided, go on after
//! they have lost the range, rewind when they like, and join any transaction, even twice. The controller alone must
//! keep the output exact. Its decision is one step here; `commit/` shows that all of it then appears.

use stateright::{Model, Property};

use crate::require;

pub const EXACTLY_ONCE: &str =
    "the committed output is the input up to the committed position, once, in order";
pub const NOBODY_LEFT_OUT: &str = "a committed transaction has a receipt from everyone who joined";
pub const ONLY_THE_HOLDER: &str = "only the member that holds a range moves its position";
pub const NO_WAIT_FOR_THE_DEAD: &str = "no undecided transaction has a participant that was replaced";

pub const HANDED_OVER: &str = "two members have each committed some of the range";
pub const SHARED: &str = "a transaction commits with two participants' output";
pub const REFUSED: &str = "a commit is refused for its position";

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An advance must start at the committed position…
    Continuity,
    /// …as the transaction's earlier advances leave it.
    AdvancesInTurn,
    HolderOnly,
    CommitClosesJoining,
    ReplacingAborts,
}

#[derive(Clone, Copy, Debug)]
pub struct Groups {
    pub input: u8,
    pub txns: usize,
    /// Participants of all transactions together.
    pub joins: usize,
    /// Releases and replacements together.
    pub handovers: u8,
    pub without: Option<Rule>,
}

/// A generation, which is also an index in [`State::members`].
type MemberId = usize;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    position: u8,
    holder: MemberId,
    members: Vec<Member>,
    txns: Vec<Txn>,
    /// Each input event that committed output was made from, with who made it, and who held the range then.
    output: Vec<(u8, MemberId, MemberId)>,
    handovers: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    /// The next event that it will read.
    cursor: u8,
    replaced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Txn {
    status: Status,
    participants: Vec<Participant>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Status {
    #[default]
    Open,
    Closed,
    /// The receipts of this many participants have gone to be verified.
    Verifying(usize),
    Committed,
    Aborted,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Participant {
    member: MemberId,
    /// Its receipt: it has turned the input `from..to` into output.
    advance: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Join { txn: usize, member: MemberId },
    HandIn { txn: usize, participant: usize, events: u8 },
    Rewind(MemberId),
    AskToCommit(usize),
    Verify(usize),
    Decide(usize),
    TimeOut(usize),
    Release { to: MemberId },
    Replace(MemberId),
}

impl Txn {
    fn is_undecided(&self) -> bool {
        matches!(self.status, Status::Open | Status::Closed | Status::Verifying(_))
    }

    fn has_all_receipts(&self) -> bool {
        self.participants.iter().all(|participant| participant.advance.is_some())
    }
}

impl Groups {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn join(&self, state: &mut State, txn: usize, member: MemberId) -> Option<()> {
        require(state.txns.iter().map(|txn| txn.participants.len()).sum::<usize>() < self.joins)?;
        require(state.txns[txn].status == Status::Open || !self.has(Rule::CommitClosesJoining))?;
        require(!state.members[member].replaced)?;
        state.txns[txn].participants.push(Participant { member, advance: None });
        Some(())
    }

    fn hand_in(&self, state: &mut State, txn: usize, participant: usize, events: u8) -> Option<()> {
        let participant = &mut state.txns[txn].participants[participant];
        let cursor = &mut state.members[participant.member].cursor;
        require(participant.advance.is_none() && *cursor + events <= self.input)?;
        participant.advance = Some((*cursor, *cursor + events));
        *cursor += events;
        Some(())
    }

    fn decide(&self, state: &mut State, txn: usize) -> Option<()> {
        let Status::Verifying(receipts) = state.txns[txn].status else { return None };
        let (mut position, mut output) = (state.position, Vec::new());
        for &Participant { member, advance } in &state.txns[txn].participants[..receipts] {
            let (from, to) = advance?;
            let expected = if self.has(Rule::AdvancesInTurn) { position } else { state.position };
            if from != expected && self.has(Rule::Continuity)
                || member != state.holder && self.has(Rule::HolderOnly)
            {
                state.txns[txn].status = Status::Refused;
                return Some(());
            }
            output.extend((from..to).map(|event| (event, member, state.holder)));
            position = to;
        }
        state.txns[txn].status = Status::Committed;
        state.position = position;
        state.output.extend(output);
        Some(())
    }

    fn replace(&self, state: &mut State, member: MemberId) {
        state.members[member].replaced = true;
        state.members.push(Member::default());
        for txn in state.txns.iter_mut().filter(|txn| txn.is_undecided()) {
            if txn.participants.iter().any(|it| it.member == member) && self.has(Rule::ReplacingAborts) {
                txn.status = Status::Aborted;
            }
        }
        let holder = if state.holder == member { state.members.len() - 1 } else { state.holder };
        state.hand_over(holder);
    }
}

impl State {
    fn hand_over(&mut self, to: MemberId) {
        if std::mem::replace(&mut self.holder, to) != to {
            self.members[to].cursor = self.position;
        }
        self.handovers += 1;
    }
}

impl Model for Groups {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (members, txns) = (vec![Member::default(); 2], vec![Txn::default(); self.txns]);
        vec![State { position: 0, holder: 0, members, txns, output: Vec::new(), handovers: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (txn, it) in state.txns.iter().enumerate().filter(|(_, txn)| txn.is_undecided()) {
            actions.extend((0..state.members.len()).map(|member| Action::Join { txn, member }));
            for participant in 0..it.participants.len() {
                actions.extend((1..=self.input).map(|events| Action::HandIn { txn, participant, events }));
            }
            match it.status {
                Status::Open if it.participants.is_empty() => break,
                Status::Open => actions.push(Action::AskToCommit(txn)),
                Status::Closed => actions.extend(it.has_all_receipts().then_some(Action::Verify(txn))),
                _ => actions.push(Action::Decide(txn)),
            }
            actions.push(Action::TimeOut(txn));
        }
        for (member, _) in state.members.iter().enumerate().filter(|(_, member)| !member.replaced) {
            actions.push(Action::Rewind(member));
            if state.handovers < self.handovers {
                actions.push(Action::Replace(member));
                actions.extend((member != state.holder).then_some(Action::Release { to: member }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let state = &mut next;
        match action {
            Action::Join { txn, member } => self.join(state, txn, member)?,
            Action::HandIn { txn, participant, events } => self.hand_in(state, txn, participant, events)?,
            Action::Rewind(member) => state.members[member].cursor = state.position,
            Action::AskToCommit(txn) => state.txns[txn].status = Status::Closed,
            Action::Verify(txn) => {
                state.txns[txn].status = Status::Verifying(state.txns[txn].participants.len())
            }
            Action::Decide(txn) => self.decide(state, txn)?,
            Action::TimeOut(txn) => state.txns[txn].status = Status::Aborted,
            Action::Release { to } => state.hand_over(to),
            Action::Replace(member) => self.replace(state, member),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Promise = Property<Groups>;
        vec![
            Promise::always(EXACTLY_ONCE, |_, state| {
                state.output.iter().map(|it| it.0).eq(0..state.position)
            }),
            Promise::always(NOBODY_LEFT_OUT, |_, state| {
                state.txns.iter().all(|txn| txn.status != Status::Committed || txn.has_all_receipts())
            }),
            Promise::always(ONLY_THE_HOLDER, |_, state| {
                state.output.iter().all(|(_, maker, holder)| maker == holder)
            }),
            Promise::always(NO_WAIT_FOR_THE_DEAD, |_, state| {
                let undecided = state.txns.iter().filter(|txn| txn.is_undecided());
                undecided.flat_map(|txn| &txn.participants).all(|it| !state.members[it.member].replaced)
            }),
            Promise::sometimes(HANDED_OVER, |_, state| {
                state.output.windows(2).any(|pair| pair[0].1 != pair[1].1)
            }),
            Promise::sometimes(SHARED, |_, state| {
                state.txns.iter().any(|txn| txn.status == Status::Committed && txn.participants.len() > 1)
            }),
            Promise::sometimes(REFUSED, |_, state| {
                state.txns.iter().any(|txn| txn.status == Status::Refused)
            }),
        ]
    }
}
