//! A takeover without a witness, on a registry that has lost the coming of servers which it does not wait for.
//!
//! The registry goes back to a time when some servers were declared lost, or had yet to join. They have come since, and the
//! log has gone on with any two servers. One disk may then fail. A server that remembers any of that time refuses the
//! registry, and so is silent.

use stateright::{Model, Property};

use crate::stale_registry::{Disk, subsets};
use crate::{Set, require};

pub const NOTHING_LOST: &str = "no takeover goes on from a ledger that the log has left";
pub const DECLARATION_COUNTS: &str = "a declaration ends the wait, unless a server has restarted since";

pub const FORGOTTEN: &str = "only servers that the registry does not wait for remember the later ledger";

const QUORUM: usize = 2;

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A declaration counts only if no server that answers has restarted since…
    RestartsEndDeclarations,
    /// …even with a disk that is not empty.
    OldDisksAreDoubted,
    /// A declared server that starts again waits until another has noted that…
    ReturnIsNoted,
    /// …which has not itself been declared lost since it started.
    DeclaredServersNoteNoReturn,
    /// A new server waits for two others, even if there are only two.
    JoinIsNotedTwice,
}

/// Why the stale registry does not wait for a server.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Absence {
    New,
    DeclaredWhileOff,
    /// It returns without a start, and so without anyone's leave.
    DeclaredWhileCutOff,
}

#[derive(Clone, Debug)]
pub struct AbsentServers {
    /// The first servers.
    pub absent: Vec<Absence>,
    /// How many others there are.
    pub present: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The servers that can acknowledge entries.
    serving: Set,
    acknowledged_by: Set,
    /// The servers whose disks have a mark that the stale registry lacks.
    remembering: Set,
    /// Since the declarations.
    restarted: Set,
    /// What the one disk that has failed came back as.
    failed: Option<Disk>,
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Come { server: u8, noted_by: Set },
    GoOn(Set),
    RegistryGoesBack,
    Restart(u8, Disk),
}

impl AbsentServers {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn servers(&self) -> u8 {
        self.absent.len() as u8 + self.present
    }

    fn present(&self) -> Set {
        (self.absent.len() as u8..self.servers()).collect()
    }

    fn may_come(&self, state: &State, server: u8, noted_by: Set) -> bool {
        let counts = |witness: u8| {
            self.absent.get(usize::from(witness)) != Some(&Absence::DeclaredWhileCutOff)
                || !self.has(Rule::DeclaredServersNoteNoReturn)
        };
        match self.absent[usize::from(server)] {
            Absence::New if self.has(Rule::JoinIsNotedTwice) => noted_by.len() >= QUORUM,
            Absence::New => noted_by.len() >= QUORUM.min(state.serving.len() - 1),
            Absence::DeclaredWhileOff => noted_by.iter().any(counts) || !self.has(Rule::ReturnIsNoted),
            Absence::DeclaredWhileCutOff => true,
        }
    }

    /// Whether a takeover takes the open ledger for the last, if the present servers answer, but for the `silent` ones.
    fn goes_on(&self, state: &State, silent: Set) -> bool {
        let declared = self.absent.iter().filter(|it| **it != Absence::New).count();
        let has_restarted = state.restarted.without(silent).len() > 0;
        let is_doubted = match self.without {
            Some(Rule::RestartsEndDeclarations) => false,
            Some(Rule::OldDisksAreDoubted) => state.failed == Some(Disk::Empty),
            _ => has_restarted,
        };
        silent.len() + declared + usize::from(has_restarted) < QUORUM || (silent.len() == 0 && !is_doubted)
    }
}

impl Model for AbsentServers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { serving: self.present(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_stale {
            for disk in [Disk::Own, Disk::Old, Disk::Empty] {
                actions.extend(self.present().iter().map(|it| Action::Restart(it, disk)));
            }
            return;
        }
        actions.push(Action::RegistryGoesBack);
        for servers in subsets(self.servers()).filter(|it| it.without(state.serving).len() == 0) {
            actions.push(Action::GoOn(servers));
            let away = (0..self.servers()).filter(|it| !state.serving.contains(*it));
            actions.extend(away.map(|server| Action::Come { server, noted_by: servers }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Come { server, noted_by } => {
                require(self.may_come(&state, server, noted_by))?;
                state.serving.insert(server);
                noted_by.iter().for_each(|it| state.remembering.insert(it));
            }
            Action::GoOn(servers) => {
                require(servers.len() == QUORUM && state.acknowledged_by.len() == 0)?;
                state.acknowledged_by = servers;
                servers.iter().for_each(|it| state.remembering.insert(it));
            }
            Action::RegistryGoesBack => {
                require(state.acknowledged_by.len() > 0)?;
                state.is_stale = true;
            }
            Action::Restart(server, disk) => {
                if disk != Disk::Own {
                    require(state.failed.replace(disk).is_none())?;
                    state.remembering = state.remembering.without(Set::from_iter([server]));
                }
                state.restarted.insert(server);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |model, state| {
                let refusing = model.present().iter().filter(|it| state.remembering.contains(*it));
                !(state.is_stale && model.goes_on(state, refusing.collect()))
            }),
            Property::<Self>::always(DECLARATION_COUNTS, |model, state| {
                state.restarted.len() > 0 || model.goes_on(state, Set::default())
            }),
            Property::<Self>::sometimes(FORGOTTEN, |model, state| {
                let remembers = |it| model.present().contains(it) && state.remembering.contains(it);
                state.is_stale && !state.acknowledged_by.iter().any(remembers)
            }),
        ]
    }
}
