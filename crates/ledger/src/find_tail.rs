//! Where a fenced ledger ends: at the first entry that cannot have been acknowledged.
//!
//! What a server *has* always counts. What it *lacks* counts only as far as its disk can be trusted:
//!
//! | an entry is absent if | which is wrong only if |
//! | --- | --- |
//! | a quorum lacks it, all unrestarted or unbound | never |
//! | a quorum lacks it, all unbound or of unbroken lineage; nobody has it; and every member has answered or is declared lost | a quorum has lost its copies |
//! | nobody has it, and every member has answered with an unbroken lineage or is declared lost | the same |
//! | with `believe_after` only: the second, but for members that have been away for the whole wait (`recovery_timer`) | a quorum has lost its copies or stayed away |
//!
//! In each case so many servers are fenced, restarted or gone that the old owner has no quorum left. A server that has
//! not answered says nothing. Nor does what an empty, old or damaged disk lacks, since a better disk may yet be found.
//! An unbroken lineage is no proof either: a disk can lose its last second unnoticed, so the others must be heard too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anabranch_model::{Lsn, NodeName};
use anabranch_registry::records::{Ledger, Member};
use anabranch_wire::calls::log_server::Tail;

use crate::settings::quorum;

pub(crate) struct FenceReplies<'a> {
    ledger: &'a Ledger,
    /// Every entry before this is known to have been acknowledged.
    acknowledged: Lsn,
    tails: BTreeMap<NodeName, Tail>,
    given_up: BTreeSet<NodeName>,
    /// By an operator: see `lost_disk`.
    declared_lost: BTreeSet<NodeName>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReplicaTrust {
    Damaged,
    /// Its disk was empty, or behind its mark.
    Doubtful,
    Believable,
    Unrestarted,
}

fn standing(member: &Member, tail: &Tail) -> ReplicaTrust {
    match tail.identity {
        now if now.boot == member.identity.boot => ReplicaTrust::Unrestarted,
        now if now.lineage == member.identity.lineage => ReplicaTrust::Believable,
        _ if tail.damaged => ReplicaTrust::Damaged,
        _ => ReplicaTrust::Doubtful,
    }
}

impl<'a> FenceReplies<'a> {
    pub fn new(ledger: &'a Ledger, checkpoint: Lsn) -> Self {
        let acknowledged = ledger.first.max(checkpoint);
        let (tails, given_up, declared_lost) = Default::default();
        Self { ledger, acknowledged, tails, given_up, declared_lost }
    }

    pub fn add(&mut self, server: NodeName, tail: Tail) {
        self.acknowledged = self.acknowledged.max(tail.acknowledged);
        self.given_up.remove(&server);
        self.tails.insert(server, tail);
    }

    /// For a server that has stayed away. What it lacked still counts, but it may never deliver what it had.
    pub fn give_up_on(&mut self, server: &NodeName) {
        if let Some(tail) = self.tails.get_mut(server) {
            tail.held.clear();
        }
        self.given_up.insert(server.clone());
    }

    /// They are still asked, and whatever they answer with is kept. Each is done without once it has been given up on.
    pub fn set_declared_lost(&mut self, servers: BTreeSet<NodeName>) {
        self.declared_lost = servers;
    }

    pub fn is_declared_lost(&self, server: &NodeName) -> bool {
        self.declared_lost.contains(server)
    }

    pub fn tail(&self, server: &NodeName) -> Option<&Tail> {
        self.tails.get(server)
    }

    /// The entries that belong to the ledger but may lack a quorum. The ledger ends where they do.
    pub fn unsettled(&self, has_waited: bool) -> Option<Range<Lsn>> {
        let certain = self.lacked_by(quorum(self.ledger.copies), ReplicaTrust::Unrestarted);
        // A member that has gone since it answered has been heard all the same, so what it had is waited for.
        let unanimous = self.lacked_by(self.ledger.copies, ReplicaTrust::Believable);
        let is_heard = |Member { server, .. }: &Member| match self.given_up.contains(server) {
            true => self.is_declared_lost(server),
            false => self.tails.contains_key(server),
        };
        let all_heard = self.ledger.members.iter().all(is_heard);
        let believed = self.believed_end().filter(|_| has_waited || all_heard);
        // A member may have stored entries that it has since failed to read. They are waited for.
        let kept = self.tails.iter().filter(|(server, _)| !self.is_declared_lost(server));
        let stored = kept.map(|(_, tail)| tail.end).fold(self.acknowledged, Lsn::max);
        let remaining = (all_heard && !self.declared_lost.is_empty() && self.doubted().next().is_none())
            .then(|| self.first_unheld_from(stored));
        let ends = [certain, unanimous, believed, remaining];
        ends.into_iter().flatten().min().map(|end| self.acknowledged..end)
    }

    /// Where the ledger ends if restarted servers are believed.
    pub fn believed_end(&self) -> Option<Lsn> {
        self.lacked_by(quorum(self.ledger.copies), ReplicaTrust::Believable)
            .map(|end| self.first_unheld_from(end))
    }

    fn first_unheld_from(&self, mut lsn: Lsn) -> Lsn {
        while let Some(held) =
            self.tails.values().flat_map(|tail| &tail.held).find(|held| held.contains(&lsn))
        {
            lsn = held.end;
        }
        lsn
    }

    /// The members that have not answered with an unbroken lineage, and are not declared lost.
    fn doubted(&self) -> impl Iterator<Item = &Member> {
        self.ledger.members.iter().filter(|member| {
            let now = self.tails.get(&member.server).map(|tail| standing(member, tail));
            now < Some(ReplicaTrust::Believable) && !self.is_declared_lost(&member.server)
        })
    }

    /// The first entry that `witnesses` members of at least this standing all lack.
    fn lacked_by(&self, witnesses: usize, at_least: ReplicaTrust) -> Option<Lsn> {
        let unbound = std::iter::repeat_n(self.ledger.first, self.ledger.copies - self.ledger.members.len());
        let answered = self.ledger.members.iter().filter_map(|member| {
            self.tails
                .get(&member.server)
                .filter(|tail| standing(member, tail) >= at_least)
                .map(|tail| tail.end)
        });
        let mut ends: Vec<_> = unbound.chain(answered).collect();
        ends.sort_unstable();
        ends.get(witnesses - 1).map(|end| self.acknowledged.max(*end))
    }

    /// How each member stands, for an operator.
    pub fn describe(&self) -> String {
        let describe = |member: &Member| {
            let state = match self.tails.get(&member.server).map(|tail| standing(member, tail)) {
                _ if self.is_declared_lost(&member.server) => "is declared lost",
                None => "has not answered",
                Some(ReplicaTrust::Damaged) => "restarted with a damaged disk",
                Some(ReplicaTrust::Doubtful) => "restarted with an old or empty disk",
                Some(ReplicaTrust::Believable) => "restarted",
                Some(ReplicaTrust::Unrestarted) => "has answered",
            };
            format!("{} {state}", member.server)
        };
        self.ledger.members.iter().map(describe).collect::<Vec<_>>().join(", ")
    }
}

#[cfg(test)]
mod tests;
