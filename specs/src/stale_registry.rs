//! A takeover on a registry that may have gone back, among log servers that may have forgotten that.
//!
//! A log has one open ledger. It may go on in another, on any two servers, which the registry records first. The registry has
//! three members. It forgets that record if it is restored, or if a member that has lost it makes a quorum with one that never
//! had it. A server that remembers the later ledger refuses such a registry, and so is silent.
//!
//! The ledger model shows how a ledger is ended, given that it is the last. This one is about how a takeover knows that it is.

use stateright::{Model, Property};

use crate::{Set, require};

pub const NOTHING_LOST: &str = "no takeover goes on from a ledger that the log has left";
pub const SURVIVES_A_ZONE: &str =
    "a takeover needs only most of the registry and one member, if those kept running";
pub const SURVIVES_A_SERVER: &str = "a takeover can do without one log server, if none has restarted";

pub const FORGOTTEN: &str = "the registry and a log server both forget the later ledger";
pub const FORKED: &str = "a member that never restarted serves a registry that has gone back";

const REGISTRY_MEMBERS: u8 = 3;
const QUORUM: usize = 2;

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Most members of the registry must have kept running. One is not enough, since others can forget an election.
    MostMembersLast,
    /// Without a witness, a server may be silent only if no other has restarted…
    RestartedServersAreDoubted,
    /// …even with a disk that is not empty.
    OldDisksAreDoubted,
}

#[derive(Clone, Copy, Debug)]
pub struct StaleRegistry {
    pub servers: u8,
    /// The first so many servers are the open ledger's.
    pub members: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The servers that acknowledged an entry in the later ledger.
    acknowledged_by: Set,
    /// The one server whose disk has failed.
    failed: Option<(u8, Disk)>,
    /// The members of the registry whose disks have the later ledger.
    recorded_by: Set,
    /// Whether the registry's leader has it. There is none from the leader's restart until the next election.
    leader: Option<(u8, bool)>,
    since_word: SinceWord,
}

/// What has happened since the owner last said that the ledger is still open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct SinceWord {
    restarted_servers: Set,
    restarted_members: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Disk {
    Own,
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SayStillOpen,
    GoOn { servers: Set, recorded_by: Set },
    RestartServer(u8, Disk),
    RestartMember(u8, Disk),
    RestoreRegistry,
    Elect { leader: u8, voter: u8 },
}

pub(crate) fn subsets(of: u8) -> impl Iterator<Item = Set> {
    (0..1 << of).map(Set)
}

fn registry_quorums() -> impl Iterator<Item = Set> {
    subsets(REGISTRY_MEMBERS).filter(|it| it.len() >= QUORUM)
}

impl State {
    fn has_gone_on(&self) -> bool {
        self.acknowledged_by.len() > 0
    }

    fn is_stale(&self) -> bool {
        self.has_gone_on() && matches!(self.leader, Some((_, false)))
    }

    fn remembers(&self, server: u8) -> bool {
        self.acknowledged_by.contains(server) && self.failed.is_none_or(|(failed, _)| failed != server)
    }
}

impl StaleRegistry {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether a takeover takes the open ledger for the last, if these `servers` and members of the `registry` answer.
    fn goes_on(&self, state: &State, servers: Set, registry: Set) -> bool {
        let SinceWord { restarted_servers, restarted_members } = state.since_word;
        let needed = if self.has(Rule::MostMembersLast) { QUORUM } else { 1 };
        let has_word = servers.without(restarted_servers).iter().any(|it| it < self.members);
        let has_witness = has_word && registry.without(restarted_members).len() >= needed;
        let all_remember = match self.without {
            Some(Rule::RestartedServersAreDoubted) => true,
            Some(Rule::OldDisksAreDoubted) => !matches!(state.failed, Some((_, Disk::Empty))),
            _ => has_word && restarted_servers.len() == 0,
        };
        has_witness || usize::from(self.servers) - servers.len() + usize::from(!all_remember) < QUORUM
    }

    /// A member that has the later ledger follows no leader that lacks it.
    fn can_lose(&self, state: &State) -> bool {
        let servers = (0..self.servers).filter(|it| !state.remembers(*it)).collect();
        let registry = Set::from_iter(0..REGISTRY_MEMBERS).without(state.recorded_by);
        state.is_stale() && self.goes_on(state, servers, registry)
    }
}

impl Model for StaleRegistry {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { leader: Some((0, false)), ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::SayStillOpen, Action::RestoreRegistry]);
        for servers in subsets(self.servers).filter(|it| it.len() == QUORUM) {
            actions.extend(registry_quorums().map(|recorded_by| Action::GoOn { servers, recorded_by }));
        }
        for disk in [Disk::Own, Disk::Old, Disk::Empty] {
            actions.extend((0..self.servers).map(|it| Action::RestartServer(it, disk)));
            actions.extend((0..REGISTRY_MEMBERS).map(|it| Action::RestartMember(it, disk)));
        }
        for leader in 0..REGISTRY_MEMBERS {
            let voters = (0..REGISTRY_MEMBERS).filter(|it| *it != leader);
            actions.extend(voters.map(|voter| Action::Elect { leader, voter }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::SayStillOpen => {
                require(!state.has_gone_on())?;
                state.since_word = SinceWord::default();
            }
            Action::GoOn { servers, recorded_by } => {
                let (leader, _) = state.leader?;
                require(!state.has_gone_on() && recorded_by.contains(leader))?;
                (state.acknowledged_by, state.recorded_by) = (servers, recorded_by);
                state.leader = Some((leader, true));
            }
            Action::RestartServer(server, disk) => {
                if disk != Disk::Own {
                    require(state.has_gone_on() && state.failed.replace((server, disk)).is_none())?;
                }
                state.since_word.restarted_servers.insert(server);
            }
            Action::RestartMember(member, disk) => {
                if disk != Disk::Own {
                    state.recorded_by = state.recorded_by.without(Set::from_iter([member]));
                }
                state.leader.take_if(|(leader, _)| *leader == member);
                state.since_word.restarted_members.insert(member);
            }
            Action::RestoreRegistry => {
                (state.recorded_by, state.leader) = (Set::default(), None);
                state.since_word.restarted_members = Set::from_iter(0..REGISTRY_MEMBERS);
            }
            Action::Elect { leader, voter } => {
                require(state.recorded_by.contains(leader) || !state.recorded_by.contains(voter))?;
                state.leader = Some((leader, state.recorded_by.contains(leader)));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |model, state| !model.can_lose(state)),
            Property::<Self>::always(SURVIVES_A_ZONE, |model, state| {
                let SinceWord { restarted_servers, restarted_members, .. } = state.since_word;
                let mut registries = registry_quorums().filter(|it| it.without(restarted_members) == *it);
                restarted_servers.contains(0)
                    || registries.all(|registry| model.goes_on(state, Set::from_iter([0]), registry))
            }),
            Property::<Self>::always(SURVIVES_A_SERVER, |model, state| {
                let mut answering =
                    subsets(model.servers).filter(|it| it.len() + 1 == usize::from(model.servers));
                state.since_word.restarted_servers.len() > 0
                    || answering.all(|servers| model.goes_on(state, servers, Set::default()))
            }),
            Property::<Self>::sometimes(FORGOTTEN, |_, state| {
                state.is_stale() && state.acknowledged_by.iter().any(|it| !state.remembers(it))
            }),
            Property::<Self>::sometimes(FORKED, |_, state| {
                let has_lasted = |(leader, _)| !state.since_word.restarted_members.contains(leader);
                state.is_stale() && state.leader.is_some_and(has_lasted)
            }),
        ]
    }
}
