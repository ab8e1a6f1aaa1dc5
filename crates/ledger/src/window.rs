//! The entries that an open ledger's members still need, and the rule for acknowledging them.
//!
//! An entry is acknowledged once a quorum of *every* open ledger has it. There are two open ledgers during a
//! roll, when the owner cannot know which of them a takeover would read.
//!
//! Only members that have been *admitted* count. A drain waits for the logs whose records name its server, so a member is
//! admitted once the record names it, if it is then found not to be draining. Either the drain sees the ledger, or the
//! owner sees the drain.

use std::collections::VecDeque;

use anabranch_model::{LedgerNumber, Lsn, NodeName};
use anabranch_registry::records::{Ledger, Member};
use anabranch_wire::calls::log_server::{ENTRY_CHARGE_BYTES, Entry, LogSpace, SpaceClass};
use bytes::Bytes;

use crate::settings::quorum;

/// Roughly what keeping an entry costs beyond its own bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// Data may take one part in this many of the free room at a time. Other logs are counting on the same room, and each
/// roll stores again what is unacknowledged.
const ALLOWANCE_SHARE: u64 = 4;

pub(crate) struct Window {
    /// The unacknowledged entries, and before them those that a slower member lacks.
    entries: VecDeque<Kept>,
    next: Lsn,
    acknowledged: Lsn,
    appended_bytes: u64,
    /// The latest entry of each space class above the lowest.
    last_control: Option<Lsn>,
    last_administration: Option<Lsn>,
    last_reclaim: Option<Lsn>,
    /// Oldest first. Never empty.
    ledgers: Vec<OpenLedger>,
    max_lag_bytes: u64,
    /// No takeover could replay as far as the next entry. See `hole`.
    pub takes_no_data: bool,
}

struct Kept {
    entry: Entry,
    space_class: SpaceClass,
    /// `appended_bytes` before this entry.
    offset_bytes: u64,
}

#[derive(Clone)]
pub(crate) struct OpenLedger {
    pub number: LedgerNumber,
    pub first: Lsn,
    pub quorum: usize,
    pub followers: Vec<Follower>,
}

/// A member, and how it is keeping up.
#[derive(Clone, Debug)]
pub(crate) struct Follower {
    pub member: Member,
    /// It has every entry of the ledger before this.
    pub durable: Lsn,
    pub room: LogSpace,
    pub health: Health,
    pub is_admitted: bool,
    /// The entry that it was waiting to store at the last tick.
    awaited: Option<Lsn>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Well,
    /// The last call to it failed. It may come back, and go on where it was.
    OutOfTouch,
    /// It has restarted, lost an entry or been refused admission, and takes no more of this ledger.
    Broken,
    /// It fell so far behind that the entries it lacks were dropped.
    LeftBehind,
}

impl Health {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Broken | Self::LeftBehind)
    }
}

impl Follower {
    pub fn set_health(&mut self, health: Health) {
        if !self.health.is_final() {
            self.health = health;
        }
    }
}

impl OpenLedger {
    fn new(ledger: &Ledger, rooms: Vec<LogSpace>) -> Self {
        let follower = |(member, room): (&Member, LogSpace)| Follower {
            member: member.clone(),
            durable: ledger.first,
            room,
            health: Health::Well,
            is_admitted: false,
            awaited: None,
        };
        let followers = ledger.members.iter().zip(rooms).map(follower).collect();
        Self { number: ledger.number, first: ledger.first, quorum: quorum(ledger.copies), followers }
    }

    /// A quorum has every entry before this.
    fn durable(&self) -> Lsn {
        let admitted = || self.followers.iter().filter(|follower| follower.is_admitted);
        let on_quorum = |lsn: &Lsn| admitted().filter(|other| other.durable >= *lsn).count() >= self.quorum;
        self.followers.iter().map(|follower| follower.durable).filter(on_quorum).max().unwrap_or(self.first)
    }

    fn well(&self) -> impl Iterator<Item = &Follower> {
        self.followers.iter().filter(|follower| follower.health == Health::Well)
    }
}

impl Window {
    pub fn new(ledger: &Ledger, rooms: Vec<LogSpace>, max_lag_bytes: u64) -> Self {
        Self {
            entries: VecDeque::new(),
            next: ledger.first,
            acknowledged: ledger.first,
            appended_bytes: 0,
            last_control: None,
            last_administration: None,
            last_reclaim: None,
            ledgers: vec![OpenLedger::new(ledger, rooms)],
            max_lag_bytes,
            takes_no_data: false,
        }
    }

    pub fn next(&self) -> Lsn {
        self.next
    }

    /// Every entry before this is acknowledged.
    pub fn acknowledged(&self) -> Lsn {
        self.acknowledged
    }

    pub fn oldest_unacknowledged(&self) -> Option<Lsn> {
        (self.acknowledged < self.next).then_some(self.acknowledged)
    }

    pub fn unacknowledged_bytes(&self) -> u64 {
        self.appended_bytes - self.offset_bytes(self.acknowledged)
    }

    pub fn kept_bytes(&self) -> u64 {
        self.entries.front().map_or(0, |oldest| self.appended_bytes - oldest.offset_bytes)
    }

    pub fn newest_ledger(&self) -> &OpenLedger {
        self.ledgers.last().expect("a ledger is always open")
    }

    pub fn open_ledgers(&self) -> &[OpenLedger] {
        &self.ledgers
    }

    pub fn has_quorum(&self) -> bool {
        self.ledgers.iter().all(|ledger| ledger.well().count() >= ledger.quorum)
    }

    /// How many members are out of touch, and how many are lost for good.
    pub fn trouble(&self) -> (usize, usize) {
        let healths = || self.newest_ledger().followers.iter().map(|follower| follower.health);
        (
            healths().filter(|health| *health == Health::OutOfTouch).count(),
            healths().filter(|health| health.is_final()).count(),
        )
    }

    /// The room on the fullest member, because keeping every copy is worth slowing down for.
    pub fn room(&self) -> LogSpace {
        self.newest_ledger()
            .well()
            .map(|follower| follower.room)
            .min_by_key(|room| room.free_bytes)
            .unwrap_or_default()
    }

    pub fn allowance(&self, unsent_bytes: u64) -> Option<u64> {
        let (room, waiting_bytes) = (self.room(), self.unacknowledged_bytes() + unsent_bytes);
        let share_bytes = room.free_bytes / ALLOWANCE_SHARE;
        // Servers ask for no truncation while half is free, so a large event that waited for more might never get it.
        let is_roomy = room.free_bytes >= room.total_bytes / 2;
        (waiting_bytes < share_bytes && !self.takes_no_data)
            .then(|| if is_roomy { room.free_bytes / 2 - waiting_bytes } else { share_bytes })
    }

    /// Whether, for want of room, no quorum would take one more entry of [`SpaceClass::Control`] after those that wait.
    pub fn is_full(&self) -> bool {
        self.is_full_for(SpaceClass::Control, 0)
    }

    /// The same for any class, and for an entry of `unsent_bytes`.
    pub fn is_full_for(&self, class: SpaceClass, unsent_bytes: u64) -> bool {
        let entries = self.next - self.acknowledged + 1;
        let needed_bytes = self.unacknowledged_bytes() + unsent_bytes + entries * ENTRY_CHARGE_BYTES;
        self.ledgers.iter().any(|ledger| {
            let short = ledger.well().filter(|it| it.room.free_bytes_for(class) < needed_bytes).count();
            short > 0 && ledger.well().count() - short < ledger.quorum
        })
    }

    pub fn append(&mut self, head: Bytes, body: Bytes, space_class: SpaceClass) -> Lsn {
        let entry = Entry::new(self.next, head, body);
        match space_class {
            SpaceClass::Data => {}
            SpaceClass::Control => self.last_control = Some(self.next),
            SpaceClass::Administration => self.last_administration = Some(self.next),
            SpaceClass::Reclaim => self.last_reclaim = Some(self.next),
        }
        let offset_bytes = self.appended_bytes;
        self.appended_bytes += entry.bytes() as u64 + ENTRY_OVERHEAD_BYTES;
        self.entries.push_back(Kept { entry, space_class, offset_bytes });
        let lsn = self.next;
        self.next = lsn.next();
        lsn
    }

    /// An entry to send. While unacknowledged ones behind it wait for it, it is as urgent as any of them.
    pub fn entry(&self, lsn: Lsn) -> Option<(&Entry, SpaceClass)> {
        let kept = self.kept(lsn)?;
        let space_class = match Some(lsn.max(self.acknowledged)) {
            _ if lsn < self.acknowledged && self.can_go_on_without_those_that_lack(lsn) => kept.space_class,
            this if this <= self.last_reclaim => SpaceClass::Reclaim,
            this if this <= self.last_administration => SpaceClass::Administration.max(kept.space_class),
            this if this <= self.last_control => SpaceClass::Control.max(kept.space_class),
            _ => kept.space_class,
        };
        Some((&kept.entry, space_class))
    }

    /// The quorum that acknowledged an entry may have lost a member since.
    fn can_go_on_without_those_that_lack(&self, lsn: Lsn) -> bool {
        let has_it = |follower: &&Follower| follower.health == Health::Well && follower.durable > lsn;
        self.ledgers.iter().all(|ledger| ledger.followers.iter().filter(has_it).count() >= ledger.quorum)
    }

    /// `None` once the ledger has been closed.
    pub fn follower(&mut self, ledger: LedgerNumber, server: &NodeName) -> Option<&mut Follower> {
        let ledger = self.ledgers.iter_mut().find(|open| open.number == ledger)?;
        ledger.followers.iter_mut().find(|follower| follower.member.server == *server)
    }

    /// Late answers of a member that has been left behind do not count, or they could leave the rest of the quorum behind too.
    pub fn note_durable(&mut self, ledger: LedgerNumber, server: &NodeName, lsn: Lsn, room: LogSpace) {
        if let Some(follower) = self.follower(ledger, server).filter(|it| it.health != Health::LeftBehind) {
            follower.durable = follower.durable.max(lsn.next());
            follower.room = room;
            follower.set_health(Health::Well);
        }
        self.advance();
    }

    /// Admits those of the newest ledger's members that are `staying`, and gives up the others that wait for that.
    pub fn admit(&mut self, staying: &[NodeName]) {
        let newest = self.ledgers.last_mut().expect("a ledger is always open");
        for follower in newest.followers.iter_mut().filter(|follower| !follower.is_admitted) {
            match staying.contains(&follower.member.server) {
                true => follower.is_admitted = true,
                false => follower.set_health(Health::Broken),
            }
        }
        self.advance();
    }

    /// Opens `ledger` beside the old one. Servers that are in both stay admitted.
    pub fn begin_roll(&mut self, ledger: &Ledger, rooms: Vec<LogSpace>) {
        assert!(
            self.ledgers.len() == 1 && ledger.first == self.acknowledged,
            "a roll starts at what is acknowledged"
        );
        let mut next = OpenLedger::new(ledger, rooms);
        for follower in &mut next.followers {
            let mut old = self.ledgers[0].followers.iter();
            follower.is_admitted = old.any(|it| it.is_admitted && it.member.server == follower.member.server);
        }
        self.ledgers.push(next);
    }

    /// The registry has the new ledger, so the old one no longer matters.
    pub fn finish_roll(&mut self) {
        assert!(self.ledgers.len() == 2, "a roll is under way");
        self.ledgers.remove(0);
        self.advance();
    }

    /// Gives the members that have had entries to store since the last tick, and have stored none.
    pub fn tick(&mut self) -> Vec<NodeName> {
        let mut stalled = Vec::new();
        for follower in self.ledgers.iter_mut().flat_map(|ledger| &mut ledger.followers) {
            if follower.health == Health::Well && follower.awaited == Some(follower.durable) {
                stalled.push(follower.member.server.clone());
            }
            follower.awaited = (follower.durable < self.next).then_some(follower.durable);
        }
        stalled
    }

    fn advance(&mut self) {
        let durable = self.ledgers.iter().map(OpenLedger::durable).min().expect("a ledger is always open");
        assert!((self.acknowledged..=self.next).contains(&durable), "acknowledgements only go forward");
        self.acknowledged = durable;

        let keep_from_bytes = self.offset_bytes(self.acknowledged).saturating_sub(self.max_lag_bytes);
        let too_old = self.entries.partition_point(|kept| kept.offset_bytes < keep_from_bytes);
        let oldest_allowed = self.entries.get(too_old).map_or(self.next, |kept| kept.entry.info.lsn);
        let mut needed = self.acknowledged;
        for follower in self.ledgers.iter_mut().flat_map(|ledger| &mut ledger.followers) {
            if follower.durable < oldest_allowed {
                follower.set_health(Health::LeftBehind);
            } else if !follower.health.is_final() {
                needed = needed.min(follower.durable);
            }
        }
        let unneeded = self.entries.partition_point(|kept| kept.entry.info.lsn < needed);
        self.entries.drain(..unneeded);
    }

    fn kept(&self, lsn: Lsn) -> Option<&Kept> {
        let oldest = self.entries.front()?.entry.info.lsn;
        self.entries.get(lsn.0.checked_sub(oldest.0)? as usize)
    }

    fn offset_bytes(&self, lsn: Lsn) -> u64 {
        self.kept(lsn).map_or(self.appended_bytes, |kept| kept.offset_bytes)
    }
}

#[cfg(test)]
mod tests;
