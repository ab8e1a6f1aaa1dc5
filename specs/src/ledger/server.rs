//! A log server, and all that can happen to its disk.

use super::{Action, Epoch, Ledgers, Lsn, MAX_LEDGERS, MAX_OWNERS, Rule, ServerId, State};
use crate::{Set, require};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Server {
    /// A position in the journal is a number of records.
    journal: Vec<Record>,
    synced: u8,
    /// The position last noted in the registry.
    mark: u8,
    /// In memory only.
    pub fence: u8,
    /// For each ledger, the reply that waits for the next sync.
    pub unconfirmed: [Lsn; MAX_LEDGERS],
    /// At this start it found damage, or a journal that ends before its mark. An empty disk is neither.
    damaged: bool,

    /// For each ledger of which it is a member, how its identity compares with the one in the ledger.
    pub standing: [Option<Standing>; MAX_LEDGERS],
    /// For each ledger, it has told the writer that it stored the entries before this.
    pub confirmed: [Lsn; MAX_LEDGERS],
    /// For each owner, its answer to the fence.
    pub tails: [Option<Tail>; MAX_OWNERS],
    /// For each owner, the entries that it is known to hold.
    pub copies: [Set; MAX_OWNERS],

    /// Only the promises read this.
    pub history: History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Record {
    pub number: u8,
    pub lsn: Lsn,
    pub author: u8,
    /// Every entry before this had been acknowledged.
    pub hint: Lsn,
    pub intact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Standing {
    /// The same boot.
    Unrestarted,
    /// Another boot, of the same lineage.
    Believed,
    Doubted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Tail {
    pub standing: Standing,
    pub damaged: bool,
    pub held: Set,
    pub end: Lsn,
    pub hint: Lsn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct History {
    /// It was wiped, rolled back or damaged.
    pub disk_failed: bool,
    /// It was rolled back, but not to before its mark.
    pub slipped: bool,
    /// A takeover did without it, on an operator's word or after `--believe-after`.
    pub stayed_away: bool,
}

/// What a server finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Unchanged,
    PowerLost,
    Wiped,
    RolledBackTo(u8),
}

impl History {
    pub fn failed(self) -> bool {
        self.disk_failed || self.stayed_away
    }
}

impl Server {
    /// The durable records of a ledger.
    pub fn records(&self, number: u8) -> impl Iterator<Item = &Record> {
        self.journal[..self.synced as usize].iter().filter(move |record| record.number == number)
    }

    /// Whether it has accepted an entry, synced or not.
    pub fn has(&self, number: u8, lsn: Lsn) -> bool {
        self.journal.iter().any(|record| (record.number, record.lsn) == (number, lsn) && record.intact)
    }

    pub fn held(&self, number: u8) -> Set {
        self.records(number).filter(|record| record.intact).map(|record| record.lsn).collect()
    }

    pub fn tail(&self, number: u8, standing: Standing) -> Tail {
        Tail {
            standing,
            damaged: self.damaged,
            held: self.held(number),
            end: self.records(number).map(|record| record.lsn + 1).max().unwrap_or(0),
            hint: self.records(number).map(|record| record.hint).max().unwrap_or(0),
        }
    }

    pub fn sync(&mut self) {
        self.synced = self.journal.len() as u8;
        for (confirmed, waiting) in self.confirmed.iter_mut().zip(std::mem::take(&mut self.unconfirmed)) {
            *confirmed = waiting.max(*confirmed);
        }
    }

    pub fn note_mark(&mut self) {
        self.mark = self.synced;
    }
}

impl Ledgers {
    /// Every request fences the epochs below its own.
    pub(super) fn admit(&self, server: &mut Server, owner: Epoch) -> Option<()> {
        require(owner as u8 >= server.fence || !self.has(Rule::Fence))?;
        server.fence = server.fence.max(owner as u8);
        Some(())
    }

    /// Writes a record, unless it is a repeat, and says whether the reply can go.
    pub(super) fn store(&self, server: &mut Server, record: Record) -> bool {
        if !server.has(record.number, record.lsn) {
            server.journal.push(record);
        }
        if !self.slow_sync {
            server.sync();
        }
        server.held(record.number).contains(record.lsn) || !self.has(Rule::SyncBeforeAcknowledging)
    }

    pub(super) fn servers_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (can_restart, can_fail) = (state.left.restarts > 0, state.left.disk_faults > 0);
        for (server, it) in state.servers.iter().enumerate() {
            let restart = |disk| Action::Restart { server, disk };
            let unsynced = it.journal.len() > it.synced as usize;
            actions.extend(unsynced.then_some(Action::Sync { server }));
            actions.extend(can_restart.then_some(restart(Disk::Unchanged)));
            actions.extend((can_restart && unsynced).then_some(restart(Disk::PowerLost)));
            if can_restart && can_fail {
                actions.extend((it.mark < it.synced).then_some(Action::NoteMark { server }));
                actions.push(restart(Disk::Wiped));
                actions.extend((0..it.synced).map(Disk::RolledBackTo).map(restart));
            }
            if can_fail {
                actions.extend((0..it.synced as usize).map(|position| Action::Damage { server, position }));
            }
        }
    }

    pub(super) fn restart(&self, state: &mut State, server: ServerId, disk: Disk) {
        let server = &mut state.servers[server];
        let (length, forgot) = match disk {
            Disk::Unchanged => (server.journal.len() as u8, false),
            Disk::PowerLost => (server.synced, false),
            Disk::Wiped => (0, true),
            Disk::RolledBackTo(position) => (position, true),
        };
        // An empty disk is behind every mark, even one noted before the first entry.
        let behind_mark = length < server.mark || disk == Disk::Wiped;
        state.left.restarts -= 1;
        state.left.disk_faults -= u8::from(forgot);
        server.history.disk_failed |= forgot;
        server.history.slipped |= forgot && !behind_mark;

        server.journal.truncate(length as usize);
        let is_broken =
            server.journal.iter().any(|record| !record.intact) || behind_mark && self.has(Rule::Mark);
        server.damaged = is_broken && disk != Disk::Wiped;
        server.journal.retain(|record| record.intact);
        server.fence = 0;
        server.unconfirmed = Default::default();
        server.sync();
        server.note_mark();

        for standing in server.standing.iter_mut().flatten() {
            let still_in_doubt = *standing == Standing::Doubted && self.has(Rule::Lineage);
            *standing = if is_broken || still_in_doubt { Standing::Doubted } else { Standing::Believed };
        }
        if state.left.restarts == 0 || state.left.disk_faults == 0 {
            // No disk can fall behind any more, so states need not differ by their marks.
            state.servers.iter_mut().for_each(|server| server.mark = 0);
        }
    }
}

impl State {
    /// A running server still knows of a damaged entry. After a restart it knows only that something is missing.
    pub(super) fn damage(&mut self, server: ServerId, position: usize) {
        self.left.disk_faults -= 1;
        self.servers[server].journal[position].intact = false;
        self.servers[server].history.disk_failed = true;
    }
}
