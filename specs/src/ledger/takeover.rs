//! Taking a log over: fence, find the end, write back, close.

use super::server::{Record, Standing, Tail};
use super::{Action, Epoch, Ledger, LedgerId, Ledgers, Lsn, Owner, Rule, ServerId, State};
use crate::{Set, require};

/// The tails that a takeover has, with one for each unbound member.
pub(super) struct Answers(Vec<Tail>);

impl Answers {
    fn lacking(&self, lsn: Lsn, counts: impl Fn(&Tail) -> bool) -> usize {
        self.0.iter().filter(|tail| tail.end <= lsn && counts(tail)).count()
    }

    pub fn hold(&self, lsn: Lsn) -> bool {
        self.0.iter().any(|tail| tail.held.contains(lsn))
    }

    pub fn hint(&self) -> Lsn {
        self.0.iter().map(|tail| tail.hint).max().unwrap_or(0)
    }
}

impl Ledgers {
    pub(super) fn answers(
        &self,
        state: &State,
        ledger: LedgerId,
        tails: impl Iterator<Item = Tail>,
    ) -> Answers {
        let unbound = self.copies - state.count(|server| server.standing[ledger].is_some());
        let empty = Tail { standing: Standing::Unrestarted, damaged: false, held: Set(0), end: 0, hint: 0 };
        Answers(tails.chain(std::iter::repeat_n(empty, unbound)).collect())
    }

    /// The lowest entry that cannot have been acknowledged, and never will be.
    ///
    /// `out_of_patience` stands for an operator who declares the silent members lost, or for `--believe-after`.
    pub(super) fn end(&self, answers: &Answers, first: Lsn, out_of_patience: bool) -> Option<Lsn> {
        let all = self.copies - usize::from(!self.has(Rule::NoMajorityOfDoubted));
        let trusts_doubted = [Rule::EmptyIsNotAbsence, Rule::DamageIsNotAbsence, Rule::NoMajorityOfDoubted]
            .into_iter()
            .any(|rule| !self.has(rule));
        (first.max(answers.hint())..=self.entries).find(|&lsn| {
            let unrestarted = answers.lacking(lsn, |tail| tail.standing == Standing::Unrestarted);
            let undamaged = answers.lacking(lsn, |tail| !tail.damaged || !self.has(Rule::DamageIsNotAbsence));
            let believed = answers.lacking(lsn, |tail| tail.standing != Standing::Doubted);
            let may_believe = (out_of_patience
                || answers.0.len() == self.copies && self.has(Rule::NoWaitOnceAllAnswer))
                && self.has(Rule::Belief)
                && !(answers.hold(lsn) && self.has(Rule::BeliefYieldsToACopy));
            unrestarted >= self.quorum()
                || trusts_doubted && undamaged >= all
                || may_believe && believed >= self.quorum()
        })
    }

    /// With a minority declared lost, and no doubt about the others, the ledger ends at the first entry that none holds.
    fn end_of_what_remains(&self, answers: &Answers, first: Lsn) -> Option<Lsn> {
        require((self.quorum()..self.copies).contains(&answers.0.len()))?;
        require(answers.0.iter().all(|tail| tail.standing != Standing::Doubted))?;
        (first.max(answers.hint())..=self.entries).find(|&lsn| !answers.hold(lsn))
    }

    pub(super) fn takeovers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.owners.len() <= self.takeovers).then_some(Action::RaiseEpoch));
        let servers = 0..state.servers.len();
        for (owner, role) in state.owners.iter().enumerate() {
            match *role {
                Owner::Fencing { .. } => {
                    actions.extend(servers.clone().map(|server| Action::Fence { owner, server }));
                    actions.extend(servers.clone().map(|server| Action::GiveUpOn { owner, server }));
                    actions.extend(
                        [false, true].map(|out_of_patience| Action::ChooseEnd { owner, out_of_patience }),
                    );
                }
                Owner::WritingBack { hint, end, .. } => {
                    for lsn in hint..end {
                        actions.extend(servers.clone().map(|server| Action::WriteBack {
                            owner,
                            server,
                            lsn,
                        }));
                    }
                    actions.extend(self.ensembles().map(|members| Action::CloseAndOpen { owner, members }));
                }
                Owner::Writing { .. } | Owner::Rolling { .. } => {}
            }
        }
    }

    pub(super) fn fence(&self, state: &mut State, owner: Epoch, server: ServerId) -> Option<()> {
        let Owner::Fencing { ledger } = state.owners[owner] else { return None };
        let server = &mut state.servers[server];
        let standing = server.standing[ledger]?;
        self.admit(server, owner)?;
        if self.has(Rule::FenceWaitsForSync) {
            server.sync();
        }
        server.tails[owner] = Some(server.tail(state.ledgers[ledger].number, standing));
        Some(())
    }

    /// A server answered, and then went away. What it had no longer stands in the way of belief.
    pub(super) fn give_up_on(&self, state: &mut State, owner: Epoch, server: ServerId) -> Option<()> {
        // Unless someone has restarted there is nothing to believe, and the states need not be searched.
        require(state.left.restarts < self.restarts)?;
        let server = &mut state.servers[server];
        server.tails[owner].as_mut().filter(|tail| tail.held != Set(0))?.held = Set(0);
        server.history.stayed_away |= self.has(Rule::WholeWaitForEach);
        Some(())
    }

    pub(super) fn choose_end(&self, state: &mut State, owner: Epoch, out_of_patience: bool) -> Option<()> {
        let Owner::Fencing { ledger } = state.owners[owner] else { return None };
        let answers =
            self.answers(state, ledger, state.servers.iter().filter_map(|server| server.tails[owner]));
        let first = state.ledgers[ledger].first;
        let remaining = self.end_of_what_remains(&answers, first).filter(|_| out_of_patience);
        let end = self.end(&answers, first, out_of_patience).into_iter().chain(remaining).min()?;
        require(!out_of_patience || self.end(&answers, first, false) != Some(end))?;
        let hint = answers.hint().max(first);
        for server in &mut state.servers {
            match server.tails[owner].take() {
                Some(tail) => {
                    server.copies[owner] = (hint..end).filter(|&lsn| tail.held.contains(lsn)).collect()
                }
                None => server.history.stayed_away |= out_of_patience && server.standing[ledger].is_some(),
            }
        }
        state.owners[owner] = Owner::WritingBack { ledger, hint, end };
        Some(())
    }

    /// Any server will do: one that is no member is a stand-in.
    pub(super) fn write_back(
        &self,
        state: &mut State,
        owner: Epoch,
        server: ServerId,
        lsn: Lsn,
    ) -> Option<()> {
        let Owner::WritingBack { ledger, hint, .. } = state.owners[owner] else { return None };
        let Ledger { number, writer: author, .. } = state.ledgers[ledger];
        // The entry was read at some time since its holder answered the fence.
        require(state.count(|server| server.copies[owner].contains(lsn)) > 0)?;

        let server = &mut state.servers[server];
        let in_order = (hint..lsn).all(|earlier| server.copies[owner].contains(earlier));
        require(!server.copies[owner].contains(lsn) && (in_order || !self.has(Rule::WriteBackInOrder)))?;
        self.admit(server, owner)?;
        if self.store(server, Record { number, lsn, author, hint, intact: true }) {
            server.copies[owner].insert(lsn);
        }
        Some(())
    }

    pub(super) fn close_and_open(&self, state: &mut State, owner: Epoch, members: Set) -> Option<()> {
        let Owner::WritingBack { hint, end, .. } = state.owners[owner] else { return None };
        let on_quorum = |lsn| state.count(|server| server.copies[owner].contains(lsn)) >= self.quorum();
        require((hint..end).all(on_quorum) || !self.has(Rule::WriteBack))?;
        let ledger = self.propose(state, owner, end, members);
        self.list(state, owner, ledger)?;
        state.owners[owner] = Owner::Writing { ledger };
        state.servers.iter_mut().for_each(|server| server.copies[owner] = Set(0));
        Some(())
    }
}

impl State {
    pub(super) fn raise_epoch(&mut self) -> Option<()> {
        let (ledger, _) = self.listed().last()?;
        self.owners.push(Owner::Fencing { ledger });
        Some(())
    }
}
