//! One log: its servers, its record in the registry, its first writer and those who take it over.
//!
//! There is no network. A request that its sender could have sent may arrive at any later time, or never, and
//! what a reply says is remembered beside the server and acted on at any later time, or never. That covers
//! delay, loss, repeats, pauses and the death of an owner. An entry's bytes are the epoch of its author.

mod confirmation;
mod promises;
mod server;
mod takeover;
mod writer;

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};

use crate::{Set, require};
pub use promises::*;
use server::{Disk, Server, Standing};

type Lsn = u8;
/// An owner's epoch, which is also its index in [`State::owners`].
type Epoch = usize;
/// An index in [`State::ledgers`].
type LedgerId = usize;
/// An index in [`State::servers`].
type ServerId = usize;

const MAX_OWNERS: usize = 3;
const MAX_LEDGERS: usize = 5;

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A server refuses writes from epochs below the highest that it has heard of.
    Fence,
    /// The reply to a fence waits for, and counts, the writes accepted before it.
    FenceWaitsForSync,
    /// A restarted server takes no appends for older ledgers.
    BootBinding,
    SyncBeforeAcknowledging,
    /// Every write to the registry requires the writer's epoch.
    EpochInRegistry,
    /// While a roll's outcome is unknown, an entry needs a quorum of the old ledger…
    OldLedgerWhileRolling,
    /// …and of the new.
    NewLedgerWhileRolling,
    /// A takeover never opens a ledger under a number that a failed roll may have used.
    FreshNumbers,
    WriteBack,
    /// Each server gets its copies in order.
    WriteBackInOrder,
    /// Servers with empty or old disks prove nothing absent, even if every member lacks the entry…
    EmptyIsNotAbsence,
    /// …let alone if all but one do.
    NoMajorityOfDoubted,
    /// Nor does a server that reports damage.
    DamageIsNotAbsence,
    /// Once the silent members are declared lost, what a restarted server of the same lineage lacks counts.
    Belief,
    /// If every member has answered, there is nobody to wait for.
    NoWaitOnceAllAnswer,
    /// Belief never overrules a member that answered with the entry…
    BeliefYieldsToACopy,
    /// …unless that member has itself been declared lost since, or been away for the whole wait.
    WholeWaitForEach,
    /// A disk that is behind its mark loses its lineage.
    Mark,
    /// A disk that once failed the test of the mark stays in doubt, however it fares at later starts.
    Lineage,
    /// A member that has restarted, and so forgotten its fence, cannot confirm an owner.
    ConfirmationNeedsSameBoot,
    /// While a roll's outcome is unknown, an owner is confirmed by a quorum of the old ledger…
    ConfirmationNeedsOldLedger,
    /// …and of the new.
    ConfirmationNeedsNewLedger,
}

#[derive(Clone, Copy, Debug)]
pub struct Ledgers {
    pub copies: usize,
    /// Servers beyond `copies`.
    pub spares: usize,
    /// Whether ledgers may be opened with unbound members.
    pub unbound: bool,
    /// Whether other steps can come between a write and its fsync.
    pub slow_sync: bool,
    pub entries: Lsn,
    pub rolls: u8,
    pub takeovers: usize,
    /// Restarts, in all.
    pub restarts: u8,
    /// Wipes, roll-backs and damaged entries, in all. The first two come with a restart.
    pub disk_faults: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    servers: Vec<Server>,
    /// Every ledger that was ever proposed, oldest first.
    ledgers: Vec<Ledger>,
    /// The registry names the last as the owner.
    owners: Vec<Owner>,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Budget {
    rolls: u8,
    restarts: u8,
    disk_faults: u8,
}

/// Its members are in [`Server::standing`].
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Ledger {
    /// The name that servers know it by.
    number: u8,
    writer: u8,
    first: Lsn,
    /// The writer has acknowledged the entries from `first` up to this.
    acknowledged: Lsn,
    /// It is in the registry, where it closes the one before it at `first`.
    listed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Owner {
    Fencing { ledger: LedgerId },
    WritingBack { ledger: LedgerId, hint: Lsn, end: Lsn },
    Writing { ledger: LedgerId },
    Rolling { old: LedgerId, new: LedgerId },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Append { ledger: LedgerId, server: ServerId, lsn: Lsn, hint: Lsn },
    Acknowledge { owner: Epoch },
    ProposeRoll { owner: Epoch, members: Set },
    RollLands { owner: Epoch },
    LearnOfRoll { owner: Epoch },
    RaiseEpoch,
    Fence { owner: Epoch, server: ServerId },
    GiveUpOn { owner: Epoch, server: ServerId },
    ChooseEnd { owner: Epoch, out_of_patience: bool },
    WriteBack { owner: Epoch, server: ServerId, lsn: Lsn },
    CloseAndOpen { owner: Epoch, members: Set },
    Sync { server: ServerId },
    NoteMark { server: ServerId },
    Damage { server: ServerId, position: usize },
    Restart { server: ServerId, disk: Disk },
}

impl Ledgers {
    pub const SMALLEST: Self = Self {
        copies: 3,
        spares: 0,
        unbound: false,
        slow_sync: false,
        entries: 1,
        rolls: 0,
        takeovers: 1,
        restarts: 0,
        disk_faults: 0,
        without: None,
    };

    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn quorum(&self) -> usize {
        self.copies / 2 + 1
    }

    /// The sets of servers that a ledger can be opened on.
    fn ensembles(&self) -> impl Iterator<Item = Set> {
        let sizes = if self.unbound { self.quorum() } else { self.copies }..=self.copies;
        (0..1u8 << (self.copies + self.spares)).map(Set).filter(move |set| sizes.contains(&set.len()))
    }

    /// Makes a ledger, which is not in the registry yet, and binds it to its members' boots.
    fn propose(&self, state: &mut State, writer: Epoch, first: Lsn, members: Set) -> LedgerId {
        let id = state.ledgers.len();
        let number = if self.has(Rule::FreshNumbers) { id } else { state.listed().count() };
        state.ledgers.push(Ledger {
            number: number as u8,
            writer: writer as u8,
            first,
            acknowledged: first,
            listed: false,
        });
        for (index, server) in state.servers.iter_mut().enumerate() {
            if members.contains(index as u8) {
                server.standing[id] = Some(Standing::Unrestarted);
            }
        }
        id
    }

    /// The compare-and-set that closes the open ledger and opens `ledger`.
    fn list(&self, state: &mut State, owner: Epoch, ledger: LedgerId) -> Option<()> {
        require(owner + 1 == state.owners.len() || !self.has(Rule::EpochInRegistry))?;
        state.ledgers[ledger].listed = true;
        Some(())
    }
}

impl Model for Ledgers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        assert!(self.takeovers < MAX_OWNERS && self.takeovers + (self.rolls as usize) < MAX_LEDGERS);
        let start = |members| {
            let mut state = State {
                servers: vec![Server::default(); self.copies + self.spares],
                ledgers: Vec::new(),
                owners: vec![Owner::Writing { ledger: 0 }],
                left: Budget { rolls: self.rolls, restarts: self.restarts, disk_faults: self.disk_faults },
            };
            self.propose(&mut state, 0, 0, members);
            state.ledgers[0].listed = true;
            state
        };
        // Servers are alike, so only the size of the first ensemble matters.
        self.ensembles().filter(|set| (set.0 + 1).is_power_of_two()).map(start).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.writers_actions(state, actions);
        self.takeovers_actions(state, actions);
        self.servers_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let state = &mut next;
        match action {
            Action::Append { ledger, server, lsn, hint } => self.append(state, ledger, server, lsn, hint)?,
            Action::Acknowledge { owner } => self.acknowledge(state, owner)?,
            Action::ProposeRoll { owner, members } => self.propose_roll(state, owner, members)?,
            Action::RollLands { owner } => self.land_roll(state, owner)?,
            Action::LearnOfRoll { owner } => state.learn_of_roll(owner)?,
            Action::RaiseEpoch => state.raise_epoch()?,
            Action::Fence { owner, server } => self.fence(state, owner, server)?,
            Action::GiveUpOn { owner, server } => self.give_up_on(state, owner, server)?,
            Action::ChooseEnd { owner, out_of_patience } => self.choose_end(state, owner, out_of_patience)?,
            Action::WriteBack { owner, server, lsn } => self.write_back(state, owner, server, lsn)?,
            Action::CloseAndOpen { owner, members } => self.close_and_open(state, owner, members)?,
            Action::Sync { server } => state.servers[server].sync(),
            Action::NoteMark { server } => state.servers[server].note_mark(),
            Action::Damage { server, position } => state.damage(server, position),
            Action::Restart { server, disk } => self.restart(state, server, disk),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}

impl State {
    /// The log, as the registry has it.
    fn listed(&self) -> impl Iterator<Item = (LedgerId, &Ledger)> {
        self.ledgers.iter().enumerate().filter(|(_, ledger)| ledger.listed)
    }

    fn count(&self, test: impl Fn(&Server) -> bool) -> usize {
        self.servers.iter().filter(|server| test(server)).count()
    }
}

/// Nothing in a state names a server, so states that differ only in the order of their servers are one.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut servers: Vec<_> = self.servers.iter().collect();
        servers.sort_unstable();
        (servers, &self.ledgers, &self.owners, self.left).hash(hasher);
    }
}
