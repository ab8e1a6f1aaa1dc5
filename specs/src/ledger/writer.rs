//! Appending, acknowledging, and rolling without a pause.

use super::server::{Record, Standing};
use super::{Action, Epoch, LedgerId, Ledgers, Lsn, Owner, Rule, ServerId, State};
use crate::{Set, require};

impl Ledgers {
    pub(super) fn writers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (ledger, it) in state.ledgers.iter().enumerate() {
            for (server, member) in state.servers.iter().enumerate() {
                if member.standing[ledger].is_none() {
                    continue;
                }
                for lsn in it.first.max(member.confirmed[ledger])..self.entries {
                    // The append may have been sent at any time, so its hint may be any that was ever true.
                    let hints = it.first..=it.acknowledged.min(lsn);
                    actions.extend(hints.map(|hint| Action::Append { ledger, server, lsn, hint }));
                }
            }
        }
        for (owner, role) in state.owners.iter().enumerate() {
            match role {
                Owner::Writing { .. } => {
                    actions.push(Action::Acknowledge { owner });
                    if state.left.rolls > 0 {
                        actions
                            .extend(self.ensembles().map(|members| Action::ProposeRoll { owner, members }));
                    }
                }
                Owner::Rolling { .. } => actions.extend([
                    Action::Acknowledge { owner },
                    Action::RollLands { owner },
                    Action::LearnOfRoll { owner },
                ]),
                Owner::Fencing { .. } | Owner::WritingBack { .. } => {}
            }
        }
    }

    pub(super) fn append(
        &self,
        state: &mut State,
        id: LedgerId,
        server: ServerId,
        lsn: Lsn,
        hint: Lsn,
    ) -> Option<()> {
        let (ledger, server) = (state.ledgers[id], &mut state.servers[server]);
        require(server.standing[id] == Some(Standing::Unrestarted) || !self.has(Rule::BootBinding))?;
        require((ledger.first..lsn).all(|earlier| server.has(ledger.number, earlier)))?;
        self.admit(server, ledger.writer as Epoch)?;
        let record = Record { number: ledger.number, lsn, author: ledger.writer, hint, intact: true };
        if self.store(server, record) {
            server.confirmed[id] = lsn + 1;
        } else {
            server.unconfirmed[id] = server.unconfirmed[id].max(lsn + 1);
        }
        Some(())
    }

    pub(super) fn acknowledge(&self, state: &mut State, owner: Epoch) -> Option<()> {
        let (old, new) = match state.owners[owner] {
            Owner::Writing { ledger } => (ledger, ledger),
            Owner::Rolling { old, new } => (old, new),
            _ => return None,
        };
        let lsn = state.ledgers[new].acknowledged;
        let on_quorum = |id: LedgerId| state.count(|server| server.confirmed[id] > lsn) >= self.quorum();
        require(on_quorum(old) || old != new && !self.has(Rule::OldLedgerWhileRolling))?;
        require(on_quorum(new) || old != new && !self.has(Rule::NewLedgerWhileRolling))?;
        state.ledgers[old].acknowledged = lsn + 1;
        state.ledgers[new].acknowledged = lsn + 1;
        Some(())
    }

    pub(super) fn propose_roll(&self, state: &mut State, owner: Epoch, members: Set) -> Option<()> {
        let Owner::Writing { ledger: old } = state.owners[owner] else { return None };
        let new = self.propose(state, owner, state.ledgers[old].acknowledged, members);
        state.owners[owner] = Owner::Rolling { old, new };
        state.left.rolls -= 1;
        Some(())
    }

    pub(super) fn land_roll(&self, state: &mut State, owner: Epoch) -> Option<()> {
        let Owner::Rolling { new, .. } = state.owners[owner] else { return None };
        self.list(state, owner, new)
    }
}

impl State {
    pub(super) fn learn_of_roll(&mut self, owner: Epoch) -> Option<()> {
        let Owner::Rolling { new, .. } = self.owners[owner] else { return None };
        require(self.ledgers[new].listed)?;
        self.owners[owner] = Owner::Writing { ledger: new };
        Some(())
    }
}
