//! A log's record, kept by most of a set of log servers that changes, beside a registry that cannot be trusted.
//!
//! The registry's members may have diverged in any way, so whoever asks it is told of any set that there has been, and
//! is granted any claim. Owners claim the log, read its record and store the next. Any server may restart, and one with
//! an old or empty disk. A *change* replaces the set, by a round of Paxos among its members.
//! An operator may declare a server lost. If it returns after all, the registry may go on showing the declaration.
//! A disk may hang, and its keeper then votes from memory.
//!
//! A server may also start on a keeper's files from another history. The registry is then sound, since it is what tells them apart.
//!
//! The ledger model shows how a ledger is ended, given that it is the last. This one shows that an owner knows the last.

use stateright::{Model, Property};

use crate::{Set, require};

pub const ONE_HISTORY: &str = "each record that an owner uses follows from every record that was used before";
pub const ONE_SUCCESSOR: &str = "a set is followed by only one other";

pub const OUTLIVES_A_CHANGE: &str = "an owner reads in one set what another stored in the last";
pub const OUTLIVES_A_POWER_CUT: &str = "it does so after most keepers have restarted, one with a bad disk";
pub const OUTLIVES_A_DECLARATION: &str = "a set is changed without a server that has been declared lost";
pub const OUTLIVES_A_HUNG_DISK: &str = "a set is changed after a restart, with a vote from memory";
pub const OUTLIVES_A_FOREIGN_SET: &str =
    "an owner goes on in a set that came from another history without harm";

const MOST_SERVERS: usize = 4;
/// An owner and a boot of another history. The owner is later than any of this one.
const FOREIGN: u8 = 7;
/// The keepers are alike, so it is always this one whose disk hangs.
const HANGS: u8 = 2;

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An owner goes by the keepers' record, and not by the registry's.
    KeepersAreAsked,
    /// A keeper stores nothing for an owner once a later one has claimed the log.
    ClaimsFence,
    /// A keeper that has restarted does not count until a set names its new boot.
    RestartsDoNotCount,
    /// Unless most keepers have kept running, a change must hear from them all.
    AllAnswerAfterRestarts,
    /// A keeper that has accepted a successor stores nothing more for owners.
    AcceptingSeals,
    /// A change carries the records over to the new set.
    RecordsAreHandedOver,
    /// A change goes on with any successor that a keeper has accepted.
    AcceptedSuccessorsStand,
    /// A declaration counts only if it is later than the start of each keeper that answers.
    DeclarationsAreDated,
    /// A set that has shrunk to two is not changed by one of them and the server that it has dropped.
    DroppedKeepersDoNotVote,
    /// Most keepers that have restarted do not do without the others, even if their disks hold the same.
    AgreeingDisksProveNothing,
    /// Votes from memory only tell what has been. Most keepers must still store the change.
    MostVotesAreStored,
    /// A keeper that has voted from memory counts as restarted if its process restarts before its disk has caught up.
    MemoryVoteVoidsTheMemo,
    /// A server refuses files that have a record of an owner that the registry does not know.
    UnknownOwnersAreRefused,
}

#[derive(Clone, Copy, Debug)]
pub struct Keepers {
    /// A fourth may take the place of a keeper.
    pub servers: u8,
    /// So many of them are the first set. With two, it has shrunk from three.
    pub first_keepers: u8,
    pub may_declare: bool,
    pub may_hang: bool,
    pub has_copy: bool,
    pub owners: u8,
    /// How many are attempted.
    pub changes: u8,
    pub restarts: u8,
    pub without: Option<Rule>,
}

/// A set of keepers. The first is numbered 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Members {
    number: u8,
    servers: Set,
    boots: [u8; MOST_SERVERS],
}

/// What a keeper has of the log. A record stands for the owners whose ledgers it lists, so a later owner's is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Kept {
    claim: u8,
    record: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Stored {
    set: Option<Members>,
    promised: u8,
    successor: Option<(u8, Members)>,
    log: Kept,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Server {
    boot: u8,
    /// As its memory has it.
    stored: Stored,
    hung: Option<Hung>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Hung {
    on_disk: Stored,
    has_voted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Owner {
    #[default]
    Idle,
    Storing(Set),
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Change {
    #[default]
    Idle,
    /// With the records of a vote from memory that has come before the others.
    Prepared(Members, Members, Option<Kept>),
    Chosen(Members, Kept),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Declaration {
    server: u8,
    /// At the time.
    boots: [u8; MOST_SERVERS],
    /// Until then the server takes no call, and is the one failed disk.
    has_returned: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    servers: [Server; MOST_SERVERS],
    /// In the order in which they were chosen.
    sets: Vec<Members>,
    owners: [Owner; 2],
    changes: [Change; 2],
    /// A copy of one server's disk, and whether that or an empty one has been put in its place.
    copy: Option<(u8, Stored)>,
    has_bad_disk: bool,
    declaration: Option<Declaration>,
    has_used_declaration: bool,
    has_hung: bool,
    has_used_memory: bool,
    /// A set from another history, once a server has started with it.
    foreign: Option<Members>,
    /// The records that owners have used, and in which set the last was read.
    used: [Set; 2],
    read_in: u8,
    stored_in: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Disk {
    Own,
    Old,
    Empty,
    /// It has a set that is later than any of this history, with this record.
    Foreign(Set),
}

/// Each call reaches some servers at once. One that gets too few answers may be made again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Claim {
        owner: u8,
        set: u8,
        reaches: Set,
    },
    Store {
        owner: u8,
        set: u8,
        reaches: Set,
    },
    Prepare {
        change: u8,
        set: u8,
        reaches: Set,
        leaves_out: u8,
    },
    Accept {
        change: u8,
        reaches: Set,
    },
    Install {
        change: u8,
        server: u8,
    },
    CopyDisk(u8),
    Restart(u8, Disk),
    Declare(u8),
    Return,
    Hang(u8),
    AcceptEarly(u8),
    /// The machine keeps running, and with it the memo.
    RestartProcess(u8),
    /// The server that has the foreign set gives it to another, as it would any later one.
    HandOver(u8),
}

impl Kept {
    fn merge(self, other: Self) -> Self {
        Self { claim: self.claim.max(other.claim), record: self.record.max(other.record) }
    }
}

impl Members {
    fn is_majority(self, servers: usize) -> bool {
        2 * servers > self.servers.len()
    }
}

impl State {
    fn stored(&mut self, server: u8) -> &mut Stored {
        &mut self.servers[usize::from(server)].stored
    }

    fn has_kept_running(&self, server: u8, set: Members) -> bool {
        self.servers[usize::from(server)].boot == set.boots[usize::from(server)]
    }

    /// Those that a call reaches, if all of them are in `set` and would take it.
    fn takers(&self, set: Members, reaches: Set, takes: impl Fn(u8, Stored) -> bool) -> Option<Set> {
        let is_taker = |server: u8| {
            let stored = self.servers[usize::from(server)].stored;
            self.away() != Some(server) && stored.set == Some(set) && takes(server, stored)
        };
        reaches.iter().all(is_taker).then_some(reaches)
    }

    /// Those of `servers` whose disks take writes.
    fn storing(&self, servers: Set) -> Set {
        servers.iter().filter(|it| self.servers[usize::from(*it)].hung.is_none()).collect()
    }

    fn note_vote(&mut self, server: u8) -> &mut Stored {
        self.servers[usize::from(server)].hung.iter_mut().for_each(|it| it.has_voted = true);
        self.stored(server)
    }

    /// The last record that has been used, which a sound registry has.
    fn registered(&self) -> Set {
        self.used[0].max(self.used[1])
    }

    fn away(&self) -> Option<u8> {
        self.declaration.filter(|it| !it.has_returned).map(|it| it.server)
    }

    fn restarts(&self) -> u8 {
        self.servers.iter().map(|it| it.boot).sum()
    }
}

impl Keepers {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn serve(&self, state: &State, set: Members, reaches: Set, owner: u8) -> Option<Set> {
        state.takers(set, reaches, |server, stored| {
            set.servers.contains(server)
                && state.servers[usize::from(server)].hung.is_none()
                && (state.has_kept_running(server, set) || !self.has(Rule::RestartsDoNotCount))
                && (stored.successor.is_none() || !self.has(Rule::AcceptingSeals))
                && (stored.log.claim <= owner || !self.has(Rule::ClaimsFence))
        })
    }

    /// Whether one of those that `answered` must remember all that most members have stored.
    fn remember_all(&self, state: &State, set: Members, answered: Set) -> bool {
        let stored = |it: u8| state.servers[usize::from(it)].stored;
        let is_trusted = |it: &u8| {
            let all_agree = answered.iter().all(|other| stored(other) == stored(*it));
            state.has_kept_running(*it, set)
                || !self.has(Rule::AllAnswerAfterRestarts)
                || (all_agree && !self.has(Rule::AgreeingDisksProveNothing))
        };
        let is_believed = |declaration: &Declaration| {
            let is_later = |it: u8| declaration.boots[usize::from(it)] == state.servers[usize::from(it)].boot;
            answered.iter().all(is_later) || !self.has(Rule::DeclarationsAreDated)
        };
        let lost = state.declaration.filter(is_believed).map(|it| it.server);
        set.is_majority(answered.iter().filter(is_trusted).count())
            || set.servers.iter().all(|it| answered.contains(it) || lost == Some(it))
    }

    fn is_quorum(&self, state: &State, set: Members, answered: Set) -> bool {
        let storing = state.storing(answered);
        let is_stored = set.is_majority(storing.len()) || !self.has(Rule::MostVotesAreStored);
        self.remember_all(state, set, storing) || (is_stored && self.remember_all(state, set, answered))
    }

    fn voters(&self, state: &State, set: Members, reaches: Set, change: u8) -> Option<Set> {
        state.takers(set, reaches, |server, stored| {
            stored.promised <= change
                && (set.servers.contains(server) || !self.has(Rule::DroppedKeepersDoNotVote))
        })
    }

    fn claim(&self, state: &mut State, owner: u8, set: Members, reaches: Set) -> Option<()> {
        require(state.owners[usize::from(owner)] == Owner::Idle)?;
        let mut record = Set::default();
        for server in self.serve(state, set, reaches, owner)?.iter() {
            let log = &mut state.stored(server).log;
            (log.claim, record) = (log.claim.max(owner), record.max(log.record));
        }
        if set.is_majority(reaches.len()) {
            record = if self.has(Rule::KeepersAreAsked) { record } else { Set::default() };
            record = if self.has_copy { record.max(state.registered()) } else { record };
            record.insert(owner);
            (state.owners[usize::from(owner)], state.read_in) = (Owner::Storing(record), set.number);
        }
        Some(())
    }

    fn store(&self, state: &mut State, owner: u8, set: Members, reaches: Set) -> Option<()> {
        let Owner::Storing(record) = state.owners[usize::from(owner)] else { return None };
        for server in self.serve(state, set, reaches, owner)?.iter() {
            let log = &mut state.stored(server).log;
            *log = log.merge(Kept { claim: owner, record });
        }
        // A sound registry refuses the record once a later owner has claimed the log.
        let is_superseded = self.has_copy && owner == 0 && state.owners[1] != Owner::Idle;
        if set.is_majority(reaches.len()) && !is_superseded {
            (state.owners[usize::from(owner)], state.used[usize::from(owner)]) = (Owner::Done, record);
            state.stored_in = if owner == 0 { set.number } else { state.stored_in };
        }
        Some(())
    }

    fn prepare(&self, state: &mut State, change: u8, set: Members, reaches: Set, out: u8) -> Option<()> {
        require(state.changes[usize::from(change)] == Change::Idle)?;
        let answered = self.voters(state, set, reaches, change)?;
        require(self.is_quorum(state, set, answered))?;
        let mut accepted = None;
        for server in answered.iter() {
            let stored = state.note_vote(server);
            (stored.promised, accepted) = (change, accepted.max(stored.successor));
        }
        let servers = (0..self.servers).filter(|it| *it != out).collect();
        let own = Members { number: set.number + 1, servers, boots: state.servers.map(|it| it.boot) };
        let next = accepted.filter(|_| self.has(Rule::AcceptedSuccessorsStand)).map_or(own, |it| it.1);
        state.changes[usize::from(change)] = Change::Prepared(set, next, None);
        Some(())
    }

    fn accept(&self, state: &mut State, change: u8, reaches: Set) -> Option<()> {
        let Change::Prepared(set, next, early) = state.changes[usize::from(change)] else { return None };
        let mut answered = self.voters(state, set, reaches, change)?;
        require(early.is_none() || !answered.contains(HANGS))?;
        let mut log = early.unwrap_or_default();
        for server in answered.iter() {
            let stored = state.note_vote(server);
            (stored.promised, stored.successor) = (change, Some((change, next)));
            log = log.merge(stored.log);
        }
        // The proposer goes by what an early voter was when it voted.
        let mut seen = state.clone();
        if early.is_some() {
            let hung = Some(Hung { on_disk: Stored::default(), has_voted: true });
            let voter = &mut seen.servers[usize::from(HANGS)];
            (voter.boot, voter.hung) = (set.boots[usize::from(HANGS)], hung);
            answered.insert(HANGS);
        }
        if self.is_quorum(&seen, set, answered) {
            state.has_used_memory |= !self.remember_all(&seen, set, seen.storing(answered));
            let log = if self.has(Rule::RecordsAreHandedOver) { log } else { Kept::default() };
            state.changes[usize::from(change)] = Change::Chosen(next, log);
            let running = answered.iter().filter(|it| state.has_kept_running(*it, set)).count();
            state.has_used_declaration |= !set.is_majority(running) && answered.len() < set.servers.len();
            if !state.sets.contains(&next) {
                state.sets.push(next);
            }
        }
        Some(())
    }

    /// A stored vote binds from then on, so it is enough to take those together. One from memory may be forgotten in between.
    fn accept_early(&self, state: &mut State, change: u8) -> Option<()> {
        let Change::Prepared(set, next, None) = state.changes[usize::from(change)] else { return None };
        self.voters(state, set, Set::from_iter([HANGS]), change)?;
        require(state.servers[usize::from(HANGS)].hung.is_some() && state.has_kept_running(HANGS, set))?;
        let stored = state.note_vote(HANGS);
        (stored.promised, stored.successor) = (change, Some((change, next)));
        state.changes[usize::from(change)] = Change::Prepared(set, next, Some(stored.log));
        Some(())
    }

    fn restart(&self, state: &mut State, server: u8, disk: Disk) -> Option<()> {
        require(state.restarts() < self.restarts)?;
        let Server { boot, stored, hung } = &mut state.servers[usize::from(server)];
        (*boot, *stored) = (*boot + 1, hung.take().map_or(*stored, |it| it.on_disk));
        require(
            disk == Disk::Own
                || (state.away().is_none() && !std::mem::replace(&mut state.has_bad_disk, true)),
        )?;
        let set = state.stored(server).set;
        match disk {
            Disk::Own => {}
            Disk::Old => *state.stored(server) = state.copy.take().filter(|it| it.0 == server)?.1,
            // Another member soon tells it of the set, and may know nothing more.
            Disk::Empty => *state.stored(server) = Stored { set, ..Stored::default() },
            Disk::Foreign(record) => {
                require(!record.contains(FOREIGN) || !self.has(Rule::UnknownOwnersAreRefused))?;
                require(record >= state.registered())?;
                let boots = [FOREIGN; MOST_SERVERS];
                let set = Members { number: self.changes + 1, servers: Set::from_iter(0..3), boots };
                let log = Kept { claim: 0, record };
                *state.stored(server) = Stored { set: Some(set), log, ..Stored::default() };
                state.foreign = Some(set);
                state.sets.push(set);
            }
        }
        Some(())
    }

    fn restart_process(&self, state: &mut State, server: u8) -> Option<()> {
        let Server { stored, hung, .. } = &mut state.servers[usize::from(server)];
        if hung.as_ref()?.has_voted && self.has(Rule::MemoryVoteVoidsTheMemo) {
            return self.restart(state, server, Disk::Own);
        }
        *stored = hung.take()?.on_disk;
        Some(())
    }
}

impl Model for Keepers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = Members { servers: Set::from_iter(0..self.first_keepers), ..Members::default() };
        let mut state = State { sets: vec![first], ..State::default() };
        (0..3).for_each(|server| state.stored(server).set = Some(first));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let leavers = if self.servers > 3 { vec![0, 3] } else { vec![3] };
        for reaches in (1..1 << self.servers).map(Set) {
            for set in 0..state.sets.len() as u8 {
                for owner in 0..self.owners {
                    actions.extend([
                        Action::Claim { owner, set, reaches },
                        Action::Store { owner, set, reaches },
                    ]);
                }
                for change in 0..self.changes {
                    actions.extend(leavers.iter().map(|&leaves_out| Action::Prepare {
                        change,
                        set,
                        reaches,
                        leaves_out,
                    }));
                }
            }
            actions.extend((0..self.changes).map(|change| Action::Accept { change, reaches }));
        }
        for server in 0..self.servers {
            actions.extend((0..self.changes).map(|change| Action::Install { change, server }));
        }
        // The keepers are alike, so it is always the second whose disk is bad.
        actions.extend([Action::CopyDisk(1), Action::Restart(1, Disk::Old), Action::Restart(1, Disk::Empty)]);
        actions.extend((0..3).map(|server| Action::Restart(server, Disk::Own)));
        if self.may_declare {
            actions.extend([Action::Declare(0), Action::Return]);
        }
        if self.may_hang {
            actions.extend([Action::Hang(HANGS), Action::RestartProcess(HANGS)]);
            actions.extend((0..self.changes).map(Action::AcceptEarly));
        }
        if self.has_copy {
            let records = [Set::default(), Set::from_iter([0]), Set::from_iter([FOREIGN])];
            let possible = records.into_iter().filter(|it| it.contains(FOREIGN) || *it <= state.registered());
            actions.extend(possible.map(|record| Action::Restart(1, Disk::Foreign(record))));
            actions.extend([0, 2].map(Action::HandOver));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (sets, mut state) = (&state.sets, state.clone());
        let set_at = |index: u8| sets[usize::from(index)];
        match action {
            Action::Claim { owner, set, reaches } => self.claim(&mut state, owner, set_at(set), reaches)?,
            Action::Store { owner, set, reaches } => self.store(&mut state, owner, set_at(set), reaches)?,
            Action::Prepare { change, set, reaches, leaves_out } => {
                self.prepare(&mut state, change, set_at(set), reaches, leaves_out)?;
            }
            Action::Accept { change, reaches } => self.accept(&mut state, change, reaches)?,
            Action::Install { change, server } => {
                let Change::Chosen(next, log) = state.changes[usize::from(change)] else { return None };
                let stored = state.stored(server);
                require(
                    next.servers.contains(server) && stored.set.is_none_or(|it| it.number < next.number),
                )?;
                *stored = Stored { set: Some(next), log, ..Stored::default() };
            }
            Action::CopyDisk(server) => {
                require(state.copy.is_none() && !state.has_bad_disk && state.restarts() < self.restarts)?;
                state.copy = Some((server, *state.stored(server)));
            }
            Action::Restart(server, disk) => self.restart(&mut state, server, disk)?,
            Action::Declare(server) => {
                require(state.declaration.is_none() && !state.has_bad_disk)?;
                let boots = state.servers.map(|it| it.boot);
                state.declaration = Some(Declaration { server, boots, has_returned: false });
            }
            Action::Return => state.declaration.as_mut().filter(|it| !it.has_returned)?.has_returned = true,
            Action::Hang(server) => {
                require(!std::mem::replace(&mut state.has_hung, true))?;
                let Server { stored, hung, .. } = &mut state.servers[usize::from(server)];
                *hung = Some(Hung { on_disk: *stored, has_voted: false });
            }
            Action::AcceptEarly(change) => self.accept_early(&mut state, change)?,
            Action::RestartProcess(server) => self.restart_process(&mut state, server)?,
            Action::HandOver(server) => {
                let (foreign, giver) = (state.foreign?, *state.stored(1));
                let stored = state.stored(server);
                require(giver.set == Some(foreign) && stored.set < giver.set)?;
                *stored = Stored { set: giver.set, log: giver.log, ..Stored::default() };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn outlives_a_change(state: &State) -> bool {
            state.used[1].len() == 2 && state.read_in > state.stored_in
        }
        vec![
            Property::<Self>::always(ONE_HISTORY, |_, State { used: [first, second], .. }| {
                let is_own = !first.contains(FOREIGN) && !second.contains(FOREIGN);
                is_own && (first.len() == 0 || second.len() == 0 || second.contains(0))
            }),
            Property::<Self>::always(ONE_SUCCESSOR, |_, state| {
                state.foreign.is_some()
                    || state.sets.iter().zip(0..).all(|(set, number)| set.number == number)
            }),
            Property::<Self>::sometimes(OUTLIVES_A_CHANGE, |_, state| outlives_a_change(state)),
            Property::<Self>::sometimes(OUTLIVES_A_DECLARATION, |_, state| {
                outlives_a_change(state) && state.has_used_declaration
            }),
            Property::<Self>::sometimes(OUTLIVES_A_HUNG_DISK, |_, state| {
                outlives_a_change(state) && state.has_used_memory
            }),
            Property::<Self>::sometimes(OUTLIVES_A_FOREIGN_SET, |_, state| {
                outlives_a_change(state) && state.foreign.is_some_and(|it| state.read_in > it.number)
            }),
            Property::<Self>::sometimes(OUTLIVES_A_POWER_CUT, |_, state| {
                let restarted =
                    state.sets.last().expect("there is a first").boots.iter().filter(|it| **it > 0);
                outlives_a_change(state) && state.has_bad_disk && restarted.count() >= 2
            }),
        ]
    }
}
